// What a witness that is behind adds to the trouble.
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

constexpr std::size_t kReplicas = 400;
constexpr int kTicks = 30;

/// The replicas only publish, and have counts at every tick.
Plan publishers() {
  Plan plan = small_plan(kReplicas);
  plan.seed = 1;
  plan.cluster.tuning.registers = 1024;
  plan.cluster.tuning.spread_over_switches = true;
  plan.cluster.tuning.witness_retain_bytes = plan.cluster.tuning.witness_log_bytes = std::size_t{8} << 20U;
  std::ranges::fill(plan.topics, std::vector<Topic>{});
  std::ranges::for_each(plan.cluster.replicas, [](NodeSpec& replica) { replica.serves_peers = false; });
  plan.background = [](std::uint16_t, Time, const auto& add) { add(0, Entry{kKey, {1, 1}}); };
  return plan;
}

/// A receipt after every sync that holds a repair makes 2.4 times as many.
TEST(Receipts, AWitnessThatLivesOnRepairsSendsNoMoreOfThem) {
  Script sim(publishers());
  double receipts = 0;
  sim.fabric.drop(from({kW0, kW1, kW2}) & of_kind({Kind::kDigest}) & [&](const Packet&) {
    ++receipts;
    return false;
  });
  const auto count = [&] {
    receipts = 0;
    sim.run_for(kTicks * Tuning{}.tick);
    return receipts;
  };
  const double healthy = count();
  sim.fabric.drop(to({kW0}) & counts() & [&](const Packet&) { return sim.world.dice.chance(0.5); });
  sim.fabric.queueing = [](const Packet& packet) { return packet.to == kW0 || packet.from == kW0 ? 2ms : 0ms; };
  sim.run_for(50ms);
  EXPECT_LT(count() / healthy, 1.25);
}

/// A copy of each digest would make twice as many.
TEST(Receipts, ADetourForAllBlocksAddsNone) {
  Plan plan = publishers();
  plan.cluster.leaves.resize(1);
  Script sim(std::move(plan));
  std::map<NodeId, double> receipts;
  sim.fabric.drop(from({kW0}) & of_kind({Kind::kDigest}) & [&](const Packet& packet) {
    ++receipts[packet.to];
    return false;
  });
  const auto count = [&] {
    receipts.clear();
    sim.run_for(kTicks * Tuning{}.tick);
    return receipts[kS0] + receipts[kS1];
  };
  const double healthy = count();
  sim.fabric.drop(from({kS0}) & to({kL0}));
  sim.run_for(100ms);
  EXPECT_LT(count() / healthy, 1.1);
  EXPECT_GT(receipts[kS1] / healthy, 0.3);
}

/// Repeating every block's receipts for it makes a quarter more, and under loss some publisher is always asking.
TEST(Receipts, APublisherThatAsksForADetourGetsOnlyItsOwn) {
  Script sim(publishers());
  std::set<Topic> detoured;
  sim.fabric.drop(from({kW0}) & to({kS1}) & of_kind({Kind::kDigest}) & [&](const Packet& packet) {
    detoured.insert(packet.frame().topic());
    return false;
  });
  sim.fabric.drop(from({kS0}) & to({kR0}));
  sim.run_for(400ms);
  EXPECT_EQ(detoured, std::set{digest_topic_of(0)});
}

}  // namespace
}  // namespace tallycast::sim
