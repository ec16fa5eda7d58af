// A node that takes every signal, so that replicas need take only rates.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "tallycast/cluster.hpp"
#include "tallycast/node.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {

class AggregatorDriver;

/// It meters the keys of all shards, and sends the rates to the replicas. It keeps no totals, needs no disk and has no
/// vote.
class Aggregator final : public Node {
 public:
  /// Binds the socket and takes the memory. Nothing is sent before start().
  Aggregator(const Cluster& cluster, std::uint16_t id);
  ~Aggregator() override;

  /// The variable's position in Cluster::variables. Throws Error for an unknown name.
  [[nodiscard]] std::uint32_t index_of(std::string_view variable) const;

  /// Call before start().
  void observe(RateMeter& meter);
  void start();
  /// Ends its threads. Do not call it from a meter or inside exclusively().
  void stop();

  /// Multicasts a RateMeter's report to the replicas. Call it from the meter's `on_report`.
  void send_rates(const RateReport& report, Time now);

  /// Runs `work` on the caller's thread while those that call meters stand still.
  void exclusively(const std::function<void()>& work) const;

 private:
  ProcessBound<AggregatorDriver*> self_;
};

}  // namespace tallycast
