// How many receipts a replica gets, and how long it waits for them.
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

struct Receipted {
  /// For one replica.
  double per_tick = 0;
  /// From an update's first sending until the switch sends the replica its second receipt.
  double mean_wait_ms = 0;
  /// From the end of a witness's last sync until it first names an update in a receipt.
  double mean_hold_ms = 0;
};

/// Follows updates and their receipts through the fabric.
struct Watch {
  void see(const Packet& packet, Time now) {
    if (const std::optional<Update> update = Update::open(packet.frame()); update && is_fabric(packet.to)) {
      sent.try_emplace(update->header.id, now, std::set<NodeId>{});
    } else if (packet.frame().kind() == Kind::kDigest && seen_syncing.contains(packet.from)) {
      see_leave_witness(packet, now);
    } else if (packet.frame().kind() == Kind::kDigest && role_of(packet.to) == Role::kReplica) {
      see_reach_replica(packet, now);
    }
  }

  void see_leave_witness(const Packet& packet, Time now) {
    const Saved receipt = parse<Saved>(packet.frame().body()).value();
    for (const Mark& mark : receipt.marks) {
      if (sent.contains(mark) && named.emplace(mark, packet.from).second) {
        held_ms += to_ms(now - seen_syncing[packet.from]);
      }
    }
  }

  void see_reach_replica(const Packet& packet, Time now) {
    ++receipts;
    const Saved receipt = parse<Saved>(packet.frame().body()).value();
    for (const Mark& mark : receipt.marks) {
      const auto found = mark.publisher == index_of(packet.to) ? sent.find(mark) : sent.end();
      if (found != sent.end() && found->second.second.insert(packet.frame().sender()).second &&
          found->second.second.size() == 2) {
        waited_ms += to_ms(now - found->second.first);
        ++saved;
      }
    }
  }

  double receipts = 0;
  double waited_ms = 0;
  double saved = 0;
  double held_ms = 0;
  std::set<std::pair<UpdateId, NodeId>> named;
  std::map<NodeId, Time> seen_syncing;
  std::map<UpdateId, std::pair<Time, std::set<NodeId>>> sent;
};

/// 400 replicas that only publish, of which every `nth` has counts at every tick.
Receipted measure(std::uint16_t nth) {
  constexpr std::size_t kReplicas = 400;
  constexpr int kTicks = 30;
  Plan plan = small_plan(kReplicas);
  plan.cluster.tuning.registers = 1024;
  plan.cluster.tuning.spread_over_switches = true;
  plan.cluster.tuning.witness_retain_bytes = plan.cluster.tuning.witness_log_bytes = std::size_t{8} << 20U;
  std::ranges::fill(plan.topics, std::vector<Topic>{});
  std::ranges::for_each(plan.cluster.replicas, [](NodeSpec& replica) { replica.serves_peers = false; });
  plan.background = [nth](std::uint16_t replica, Time, const auto& add) {
    if (replica % nth == 0) {
      add(0, Entry{kKey, {1, 1}});
    }
  };
  Script sim(std::move(plan));
  Watch watch;
  sim.fabric.drop([&](const Packet& packet) {
    watch.see(packet, sim.world.now());
    return false;
  });
  for (const Time end = sim.world.now() + (kTicks * Tuning{}.tick); sim.world.now() < end; sim.run_for(20us)) {
    for (const NodeId witness : {kW0, kW1, kW2}) {
      if (sim.hosts.process(witness).disk()->syncing()) {
        watch.seen_syncing[witness] = sim.world.now();
      }
    }
  }
  return {watch.receipts / kReplicas / kTicks, watch.waited_ms / watch.saved,
          watch.held_ms / static_cast<double>(watch.named.size())};
}

/// A receipt after every sync makes 4.1 a tick, after 8.1 ms.
TEST(Receipts, EachWitnessSendsABlockOneATick) {
  const Receipted found = measure(1);
  EXPECT_LT(found.per_tick, 3.2);
  EXPECT_LT(found.mean_wait_ms, 9.5);
}

TEST(Receipts, NoneWaitsForAnIdlePublisher) { EXPECT_LT(measure(20).mean_hold_ms, 0.1); }

}  // namespace
}  // namespace tallycast::sim
