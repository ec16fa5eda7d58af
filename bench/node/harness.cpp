#include "bench/node/harness.hpp"

#include "bench/node/network.hpp"

namespace tallycast::bench {

ReplicaHarness::ReplicaHarness(const Scenario& scenario, const Cluster& cluster, Record& record)
    : record_(record),
      replica_(cluster, record.orders.node.id, {topics_of(scenario, record.orders.node.id)}),
      variable_(replica_.variable(kVariable)),
      feeder_(scenario, replica_, variable_, record),
      departures_(scenario, record),
      arrivals_(scenario, record),
      deployed_(scenario, cluster, replica_, record.orders.node) {
  deployed_.set_limits(replica_);
  replica_.observe(departures_);
  if (subscription_of(scenario.cluster, record.orders.node.id) != Subscription::kNone) {
    deployed_.detect(replica_, [&record](Key key) { record.flags.push({key, record.now()}); });
    if (!scenario.cluster.takes_sums()) {
      variable_.watch().set_step(kNoEntries);
    }
    reader_.emplace(scenario, variable_, record);
    replica_.observe(arrivals_);
  }
  surround(replica_, scenario, record);
  replica_.start();
  deployed_.start_monitor(record);
}

ReplicaHarness::~ReplicaHarness() { replica_.stop(Duration{}); }

bool ReplicaHarness::serving(Duration healed) const {
  if (record_.feeds.items().empty() || !reader_) {
    return !record_.feeds.items().empty();
  }
  if (!replica_.caught_up() || healed <= Duration{}) {
    return replica_.caught_up();
  }
  const Duration asked = record_.now();
  const std::optional<Reading> reading = variable_.read({});
  const std::optional<Duration> age = reading ? reading->freshness().age : std::nullopt;
  return age && asked - *age >= healed;
}

AggregatorHarness::AggregatorHarness(const Scenario& scenario, const Cluster& cluster, Record& record)
    : aggregator_(cluster, record.orders.node.id), deployed_(scenario, cluster, aggregator_, record.orders.node) {
  deployed_.detect(aggregator_);
  surround(aggregator_, scenario, record);
  aggregator_.start();
  deployed_.start_monitor(record);
}

}  // namespace tallycast::bench
