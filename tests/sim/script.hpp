// The tools for tests that spell out one interleaving. Every check of the simulator stays on.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "sim/world/chaos.hpp"

namespace tallycast::sim {

inline constexpr NodeId kS0 = switch_id(0);
inline constexpr NodeId kS1 = switch_id(1);
inline constexpr NodeId kL0 = node_id(Role::kLeaf, 0);
inline constexpr NodeId kW0 = witness_id(0);
inline constexpr NodeId kW1 = witness_id(1);
inline constexpr NodeId kW2 = witness_id(2);
inline constexpr NodeId kR0 = replica_id(0);
inline constexpr NodeId kR1 = replica_id(1);
inline constexpr NodeId kR2 = replica_id(2);
inline constexpr Key kKey{kFloodKeys};
inline constexpr Counts kCounts{1500, 1};

inline Match operator&(Match first, Match second) {
  return [a = std::move(first), b = std::move(second)](const Packet& packet) { return a(packet) && b(packet); };
}
inline Match operator~(Match match) { return std::not_fn(std::move(match)); }

inline Match to(std::set<NodeId> nodes) {
  return [nodes = std::move(nodes)](const Packet& packet) { return nodes.contains(packet.to); };
}
inline Match from(std::set<NodeId> nodes) {
  return [nodes = std::move(nodes)](const Packet& packet) { return nodes.contains(packet.from); };
}
/// Signed by this node, whoever forwards it.
inline Match signed_by(NodeId node) {
  return [node](const Packet& packet) { return packet.frame().sender() == node; };
}
inline Match of_kind(std::set<Kind> kinds) {
  return [kinds = std::move(kinds)](const Packet& packet) { return kinds.contains(packet.kind()); };
}
/// Every way in which the counts in an update can travel.
inline Match counts() { return of_kind({Kind::kUpdate, Kind::kRepair, Kind::kSnapshotPage}); }
inline Match signals() { return of_kind({Kind::kSignal}); }
inline Match reports() { return of_kind({Kind::kRates, Kind::kRatesAgain, Kind::kRatesLater}); }
/// Multicast or repaired. With a life, only that life's.
inline Match updates_of(NodeId publisher, std::optional<Life> life = {}) {
  return [=](const Packet& packet) {
    const std::optional<Update> update = Update::open(packet.frame());
    return update && update->header.id.publisher == index_of(publisher) &&
           life.value_or(update->header.id.life) == update->header.id.life;
  };
}

/// With up to `entries` in each replica's tick.
inline Plan busy(Plan plan, std::size_t entries) {
  plan.background = random_background(plan, entries);
  return plan;
}

/// Rings that hold about 16 updates.
inline Plan forgetful(Plan plan) {
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = 4096;
  return plan;
}

/// A cluster that has started and settled.
class Script : public Simulation {
 public:
  explicit Script(Plan plan) : Simulation(std::move(plan)), fabric(world.fabric) {
    await_recovery();
    run_for(150ms);
  }

  /// Adds kCounts, and gives them time to be published and saved if they can be.
  void publish(NodeId replica, Key key = kKey) {
    hosts.replica(replica).add(0, {key, kCounts});
    run_for(20ms);
  }
  void crash(NodeId node, Fate fate) {
    hosts.kill(node);
    hosts.harm_disk(node, fate);
  }
  /// Gives the new process time to recover if it can.
  void restart(NodeId node, Fate fate) {
    crash(node, fate);
    hosts.start(node);
    run_for(60ms);
  }
  void stall(NodeId witness, Duration length) const {
    hosts.process(witness).disk()->stalled_until = world.now() + length;
  }

  [[nodiscard]] bool saved(NodeId replica) const { return hosts.replica(replica).drained(); }
  [[nodiscard]] bool fresh(NodeId replica) const { return hosts.replica(replica).ask().value_or(Freshness{}).fresh; }
  [[nodiscard]] bool ready(NodeId node) const { return hosts.process(node).status().ready; }
  [[nodiscard]] Life life(NodeId node) const { return Life{hosts.process(node).status().run}; }
  [[nodiscard]] Counts total(NodeId replica, Key key = kKey) const { return hosts.replica(replica).total(key); }
  [[nodiscard]] Metrics metrics(NodeId node) const { return hosts.process(node).metrics(); }

  /// Heals everything, and demands that the cluster recovers and converges.
  void finish() {
    heal();
    await_recovery();
    await_convergence(true, true);
  }

  Fabric& fabric;
};

}  // namespace tallycast::sim
