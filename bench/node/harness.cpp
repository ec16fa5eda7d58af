#include "bench/node/harness.hpp"

namespace tallycast::bench {
namespace {

/// As a deployed node's are, apart from the scenario's window and threshold.
detect::DetectorOptions detector_options(const Scenario& scenario) {
  detect::DetectorOptions options{.window = scenario.detect.window, .survey = true, .reserved_tracks = kReservedTracks};
  options.rules.fallback.limit.bits_per_s = scenario.detect.threshold_gbps * 1e9;
  return options;
}

}  // namespace

ReplicaHarness::ReplicaHarness(const Scenario& scenario, const Cluster& cluster, Record& record)
    : record_(record),
      replica_(cluster, record.orders.node.id, {topics_of(scenario, record.orders.node.id)}),
      variable_(replica_.variable(kVariable)),
      feeder_(scenario, variable_, record),
      arrivals_(scenario, record) {
  detect::DetectorOptions options = detector_options(scenario);
  variable_.set_limits(options.rules.limits());
  replica_.observe(feeder_);
  if (subscription_of(scenario.cluster, record.orders.node.id) != Subscription::kNone) {
    options.on_alert = [&record](const detect::Alert& alert) {
      if (alert.active() && alert.key) {
        record.flags.push({*alert.key, record.now()});
      }
    };
    options.meters = cluster.aggregators.empty();
    detector_.emplace(std::move(options)).attach(replica_);
    if (!scenario.cluster.takes_sums()) {
      variable_.watch().set_step(kNoEntries);
    }
    reader_.emplace(scenario, variable_, record);
    replica_.observe(arrivals_);
  }
  TestHooks::impair(replica_, impairment_of(scenario, record.orders.node));
  replica_.start();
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
    : aggregator_(cluster, record.orders.node.id), arrivals_(scenario, record) {
  detect::DetectorOptions options = detector_options(scenario);
  options.on_report = [this](const RateReport& report, Time now) { aggregator_.send_rates(report, now); };
  detector_.emplace(std::move(options)).attach(aggregator_);
  aggregator_.watch(kVariable).set_step(kNoEntries);
  aggregator_.observe(arrivals_);
  TestHooks::impair(aggregator_, impairment_of(scenario, record.orders.node));
  aggregator_.start();
}

}  // namespace tallycast::bench
