// How many receipts a replica gets, and how long it waits for them.
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

struct Receipted {
  /// For one replica.
  double per_tick = 0;
  /// From an update's first sending until the switch sends the replica its second receipt.
  double mean_wait_ms = 0;
};

/// 400 replicas that only publish, of which every `nth` has counts at every tick.
Receipted measure(std::uint16_t nth, std::uint64_t seed = 1) {
  constexpr std::size_t kReplicas = 400;
  constexpr int kTicks = 30;
  Plan plan = small_plan(kReplicas);
  plan.seed = seed;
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
  double receipts = 0;
  double waited_ms = 0;
  double saved = 0;
  std::map<UpdateId, std::pair<Time, std::set<NodeId>>> sent;
  sim.fabric.drop([&](const Packet& packet) {
    if (const std::optional<Update> update = Update::open(packet.frame()); update && is_fabric(packet.to)) {
      sent.try_emplace(update->header.id, sim.world.now(), std::set<NodeId>{});
    } else if (packet.frame().kind() == Kind::kSaved && role_of(packet.to) == Role::kReplica) {
      ++receipts;
      const Saved receipt = parse<Saved>(Frame::open(packet.bytes).value().body()).value();
      for (const Mark& mark : receipt.marks) {
        const auto found = mark.publisher == index_of(packet.to) ? sent.find(mark) : sent.end();
        if (found != sent.end() && found->second.second.insert(packet.frame().sender()).second &&
            found->second.second.size() == 2) {
          waited_ms += to_ms(sim.world.now() - found->second.first);
          ++saved;
        }
      }
    }
    return false;
  });
  sim.run_for(kTicks * Tuning{}.tick);
  return {receipts / kReplicas / kTicks, waited_ms / saved};
}

/// A receipt after every sync makes 4.1 a tick, after 8.1 ms.
TEST(Receipts, EachWitnessSendsABlockOneATick) {
  const Receipted found = measure(1);
  EXPECT_LT(found.per_tick, 3.2);
  EXPECT_LT(found.mean_wait_ms, 9.5);
}

/// One run's wait is from 6.5 to 8.1 ms, by how its ticks happen to lie among the syncs.
TEST(Receipts, NoneWaitsForAnIdlePublisher) {
  constexpr std::uint64_t kRuns = 8;
  double wait_ms = 0;
  for (std::uint64_t seed = 1; seed <= kRuns; ++seed) {
    wait_ms += measure(20, seed).mean_wait_ms / kRuns;
  }
  EXPECT_LT(wait_ms, 7.3);
}

}  // namespace
}  // namespace tallycast::sim
