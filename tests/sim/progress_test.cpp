// Ways in which a recovery can be busy for ever, and gain nothing.
#include "sim/sums_script.hpp"
#include "unit/state/rig.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays.
class Gains : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, Gains, testing::Values(1, 2, 3));

Plan plan_for(std::size_t replicas) {
  Plan plan = small_plan(replicas);
  plan.seed = Gains::GetParam();
  return plan;
}

/// Every witness is told of far more updates of that life than any node has.
void offer_what_nobody_has(Script& sim, Life life) {
  rig::Peer sender(sim.world.plan.cluster, kR1);
  const Fabric::RuleId watch = sim.fabric.drop(of_kind({Kind::kDigest}) & [&](const Packet& packet) {
    sender.context.cluster_id = packet.frame().cluster();
    return false;
  });
  sim.run_for(100ms);
  sim.fabric.lift(watch);
  const auto frame = std::make_shared<const Buffer>(sender.frame(Offer{{Mark{{0, life, 40'000}}}}));
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.fabric.send({kR1, witness, *frame, frame, &sim.world.tap});
  }
}

TEST_P(Gains, WitnessesGiveUpALargeHoleThatNoSnapshotFillsAndSaveMeanwhile) {
  Script sim(plan_for(2));
  const Life past = sim.life(kR0);
  sim.restart(kR0, Fate::kKept);
  offer_what_nobody_has(sim, past);
  const std::uint64_t checkpoints = sim.hosts.sum(&Metrics::checkpoints);
  sim.run_for(3s);
  const std::uint64_t served = sim.hosts.sum(&Metrics::snapshots_served);
  EXPECT_GT(served, 0U);
  EXPECT_LT(sim.hosts.sum(&Metrics::checkpoints), checkpoints + 10);
  sim.run_for(1s);
  EXPECT_EQ(sim.hosts.sum(&Metrics::snapshots_served), served);
  sim.finish();
}

TEST_P(Gains, AWitnessOnANarrowLinkRecoversAfterHundredsOfRestartsOfAReplica) {
  Script sim(plan_for(1));
  for (int restarts = 0; restarts < 500; ++restarts) {
    sim.hosts.kill(kR0);
    sim.hosts.start(kR0);
    ASSERT_TRUE(sim.run_until([&] { return sim.metrics(kR0).updates_saved > 0; }, 1s));
  }
  sim.fabric.set_path(kW2, {.round_trip = 40ms, .bytes_per_s = 250'000, .queue_bytes = 12'500});
  sim.run_for(500ms);
  sim.restart(kW2, Fate::kKept);
  EXPECT_TRUE(sim.run_until([&] { return sim.ready(kW2); }, 3s));
}

TEST_P(Gains, AReplicaLeavesADeafLeafThoughTheOthersOfItsTierAreOutOfReach) {
  Plan plan = plan_for(2);
  for (std::uint16_t leaf = 0; leaf < 5; ++leaf) {
    plan.cluster.leaves.push_back({.address = fmt::format("192.0.2.{}:7400", leaf + 1),
                                   .leaf = leaf < 2 ? std::nullopt : std::optional<std::uint16_t>(leaf % 2)});
  }
  plan.cluster.replicas[0].address = "192.0.2.3:7401";
  plan.cluster.replicas[0].leaf = 2;
  plan.cluster.replicas[1].leaf = 0;
  Script sim(std::move(plan));
  const auto leaf = [](std::size_t index) { return node_id(Role::kLeaf, index); };
  sim.fabric.drop(from({kR0}) & to({leaf(3), leaf(4)}));
  sim.fabric.drop(from({leaf(0), leaf(1)}) & to({leaf(2)}));
  sim.run_for(2s);
  sim.publish(kR0);
  EXPECT_TRUE(sim.run_until([&] { return sim.saved(kR0) && sim.fresh(kR0); }, 200ms));
}

TEST_P(Gains, AnswersStayFreshThoughEachWitnessReachesOnlySomeSwitches) {
  Plan plan = with_sums(plan_for(2), 1);
  plan.cluster.switches.resize(3);
  SumsScript sim(std::move(plan));
  sim.fabric.drop((from({kW0, kW1, kW2}) & to({kS0})) | (from({kS0}) & to({kW0, kW1, kW2})));
  sim.fabric.drop(from({kA0, kW0, kS1}) & to({kA0, kW0, kS1}));
  sim.run_for(1s);
  for (int look = 0; look < 10; ++look) {
    sim.publish(kR0);
    EXPECT_TRUE(sim.run_until([&] { return sim.fresh(kR1); }, 50ms));
  }
}

}  // namespace
}  // namespace tallycast::sim
