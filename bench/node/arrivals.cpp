#include "bench/node/arrivals.hpp"

#include <algorithm>

namespace tallycast::bench {
namespace {

/// Aims at a million samples in all, and at most a third of them from one node.
std::uint32_t sample_gap(const Scenario& scenario) {
  const ClusterShape& cluster = scenario.cluster;
  double entries = scenario.traffic.prefixes_per_tick;
  for (const FloodSpec& flood : scenario.floods) {
    const double running = to_seconds(flood.length) / to_seconds(flood.every.value_or(scenario.length));
    entries += running * flood.prefixes * flood.ingresses / cluster.replicas;
  }
  const double updates_a_tick = std::max(std::min<double>(cluster.topics, entries), entries / 250);
  const auto takers = static_cast<double>(cluster.takes_sums() ? kWitnesses : cluster.subscribers);
  const double samples = 1e6 / std::max(3.0, takers);
  return static_cast<std::uint32_t>(
      std::clamp(updates_a_tick * cluster.replicas * scenario.ticks() / samples, 1.0, 1e9));
}

}  // namespace

Arrivals::Arrivals(const Scenario& scenario, Record& record)
    : record_(record),
      takes_sums_(scenario.cluster.takes_sums()),
      samples_{Random(impairment_of(scenario, record.orders.node).seed), sample_gap(scenario)},
      sightings_(samples_) {}

bool Arrivals::Draw::takes_next() {
  if (countdown-- > 0) {
    return false;
  }
  countdown = random.below((2 * gap) - 1);
  return true;
}

void Arrivals::on_witnessed(const UpdateId& id, bool is_summed) {
  if (!is_summed && sightings_.takes_next()) {
    record_.sightings.push({id, record_.now()});
  } else if (is_summed && takes_sums_ && samples_.takes_next()) {
    record_.samples.push({id, record_.now()});
  }
}

void Arrivals::on_applied(const AppliedUpdate& update, Time now) {
  if (update.size == 0) {
    return;
  }
  const Duration elapsed = record_.since_start(now);
  if (elapsed <= record_.orders.length + kLatestWork) {
    record_.deliveries.store(++deliveries_, std::memory_order_relaxed);
  }
  record_.last_change.store(elapsed, std::memory_order_relaxed);
  if (samples_.takes_next()) {
    record_.samples.push({update.id, record_.now()});
  }
  // An update is stamped and saved after its span ends, so only one that ends this early was owed to an answer.
  const auto is_early = [&](const std::atomic<Time>& start) {
    return update.publisher_end - start.load(std::memory_order_relaxed) <
           record_.vouched_until.load(std::memory_order_relaxed);
  };
  if (is_early(record_.orders.latest_start) && is_early(record_.orders.publisher_starts[update.id.publisher]))
      [[unlikely]] {
    record_.latecomers.push({update.id, record_.now()});
  }
}

void Arrivals::on_snapshot(Time now) { record_.last_change = record_.since_start(now); }

void Arrivals::on_rollup(const AppliedRollup& rollup, Time now) {
  if (rollup.changed) {
    record_.last_change = record_.since_start(now);
  }
}

}  // namespace tallycast::bench
