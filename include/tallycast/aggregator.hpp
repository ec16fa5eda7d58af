// A node that takes every update, so that replicas need take only sums.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "tallycast/cluster.hpp"
#include "tallycast/node.hpp"
#include "tallycast/observer.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {

class AggregatorDriver;

/// It answers the reads of replicas that take sums, and sends them rollups and rates. It publishes nothing, needs no
/// disk and has no vote. Observers get on_applied, on_snapshot and on_turn, as at a replica that takes updates,
/// for the keys of its shard.
class Aggregator final : public Node {
 public:
  /// Binds the socket and takes the memory. Nothing is sent before start().
  Aggregator(const Cluster& cluster, std::uint16_t id);
  ~Aggregator() override;

  /// The variable's position in Cluster::variables. Both throw Error for an unknown name.
  [[nodiscard]] std::uint32_t index_of(std::string_view variable) const;
  [[nodiscard]] Watch& watch(std::string_view variable) const&;
  void watch(std::string_view variable) const&& = delete;

  /// Call before start(). The observer must live until stop() has returned.
  void observe(Observer& observer);
  /// The same for a meter, which sees the keys of all shards.
  void observe(RateMeter& meter);
  void start();
  /// Ends its threads. Do not call it from an observer or inside exclusively().
  void stop();

  [[nodiscard]] bool caught_up() const;
  /// Of the updates that observers have seen.
  [[nodiscard]] Freshness freshness() const;

  /// Multicasts a RateMeter's report to the replicas. Call it from the meter's `on_report`.
  void send_rates(const RateReport& report, Time now);

  /// Runs `work` on the caller's thread while those that call observers and meters stand still.
  void exclusively(const std::function<void()>& work) const;

 private:
  ProcessBound<AggregatorDriver*> self_;
};

}  // namespace tallycast
