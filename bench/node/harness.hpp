// The applications that the benchmark's replicas and aggregators run.
#pragma once

#include <optional>

#include "bench/node/arrivals.hpp"
#include "bench/node/departures.hpp"
#include "bench/node/deployed.hpp"
#include "bench/node/feeder.hpp"
#include "bench/node/reader.hpp"
#include "bench/node/record.hpp"
#include "tallycast/aggregator.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::bench {

/// Starts a replica that is fed its tape and, if it subscribes, runs the detector. For the process's main thread.
class ReplicaHarness {
 public:
  ReplicaHarness(const Scenario& scenario, const Cluster& cluster, Record& record);
  ReplicaHarness(const ReplicaHarness&) = delete;
  ReplicaHarness& operator=(const ReplicaHarness&) = delete;
  ReplicaHarness(ReplicaHarness&&) = delete;
  ReplicaHarness& operator=(ReplicaHarness&&) = delete;
  ~ReplicaHarness();

  [[nodiscard]] Replica& replica() { return replica_; }
  /// Null if it only publishes.
  [[nodiscard]] Reader* reader() { return reader_ ? &*reader_ : nullptr; }
  /// Whether it takes traffic and gives totals. After a heal, they must be proved to hold all that was saved by then.
  [[nodiscard]] bool serving(Duration healed) const;

 private:
  Record& record_;
  Replica replica_;
  Variable variable_;
  Feeder feeder_;
  Departures departures_;
  Arrivals arrivals_;
  Deployed deployed_;
  std::optional<Reader> reader_;
};

/// Starts an aggregator that reports rates, as a deployed one does.
class AggregatorHarness {
 public:
  AggregatorHarness(const Scenario& scenario, const Cluster& cluster, Record& record);
  AggregatorHarness(const AggregatorHarness&) = delete;
  AggregatorHarness& operator=(const AggregatorHarness&) = delete;
  AggregatorHarness(AggregatorHarness&&) = delete;
  AggregatorHarness& operator=(AggregatorHarness&&) = delete;
  ~AggregatorHarness() { aggregator_.stop(); }

  [[nodiscard]] Node& node() { return aggregator_; }

 private:
  Aggregator aggregator_;
  Deployed deployed_;
};

}  // namespace tallycast::bench
