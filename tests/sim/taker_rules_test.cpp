// A replica that takes a heavy stream of updates, in timed turns and in trunks.
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

class TakerRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, TakerRules, testing::Values(1, 2));

constexpr std::uint16_t kPublishersOfHeavyStream = 40;

/// Replicas 0 to 2 take updates, and the others only publish.
Plan heavy_plan() {
  Plan plan = small_plan(kPublishersOfHeavyStream);
  plan.seed = TakerRules::GetParam();
  plan.cluster.tuning.trunk_bytes = 9216;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{1} << 20U;
  for (std::size_t replica = 3; replica < kPublishersOfHeavyStream; ++replica) {
    plan.cluster.replicas[replica].serves_peers = false;
    plan.topics[replica].emplace();
  }
  plan.background = [](std::size_t /*replica*/, Time /*now*/, const auto& add) {
    add(0, {Key{kFloodKeys + 1}, kCounts});
  };
  return plan;
}

TEST_P(TakerRules, AHeavyStreamTakesTwoTurnsInATickAndStaysFresh) {
  Script sim(heavy_plan());
  const Metrics before = sim.metrics(kR0);
  EXPECT_FALSE(sim.run_until([&] { return !sim.fresh(kR0); }, 500ms));
  EXPECT_GE(sim.metrics(kR0).updates_applied - before.updates_applied, 48U * kPublishersOfHeavyStream);
  EXPECT_LE(sim.metrics(kR0).turns - before.turns, 110U);
  EXPECT_EQ(sim.metrics(kR0).updates_resent, before.updates_resent);
  sim.finish();
}

TEST_P(TakerRules, TimedTurnsEndForAGapAndThenBeginAgain) {
  Script sim(heavy_plan());
  const Fabric::RuleId gap = sim.fabric.drop(to({kR0}) & from({kS0, kS1}));
  sim.run_for(3ms);
  sim.fabric.lift(gap);
  sim.run_for(30ms);
  EXPECT_TRUE(sim.fresh(kR0));
  sim.restart(kS0, Fate::kKept);
  sim.restart(replica_id(5), Fate::kKept);
  sim.restart(kW1, Fate::kKept);
  sim.run_for(600ms);
  const std::uint64_t turns = sim.metrics(kR0).turns;
  EXPECT_FALSE(sim.run_until([&] { return !sim.fresh(kR0); }, 200ms));
  EXPECT_LE(sim.metrics(kR0).turns - turns, 46U);
  sim.finish();
}

TEST_P(TakerRules, ATakerWhoseTicksAreLateTakesOneTurnInEach) {
  Script sim(heavy_plan());
  sim.hosts.process(kR0).pause(true);
  sim.run_for(14ms);
  sim.hosts.process(kR0).pause(false);
  sim.run_for(30ms);
  const Metrics before = sim.metrics(kR0);
  sim.run_for(100ms);
  EXPECT_LE(sim.metrics(kR0).turns - before.turns, 12U);
  EXPECT_GE(sim.metrics(kR0).updates_applied - before.updates_applied, 9U * kPublishersOfHeavyStream);
  sim.finish();
}

TEST_P(TakerRules, AHeavyStreamIsSummedOnlyAsFarAsTwoDisksHaveIt) {
  Script sim(heavy_plan());
  sim.stall(kW1, 80ms);
  sim.stall(kW2, 80ms);
  sim.publish(kR1);
  sim.run_for(40ms);
  EXPECT_EQ(sim.total(kR0), Counts{});
  EXPECT_FALSE(sim.fresh(kR0));
  sim.run_for(60ms);
  EXPECT_EQ(sim.total(kR0), kCounts);
  sim.finish();
}

/// The others' heartbeats come after it, and are saved.
TEST_P(TakerRules, AnUnsavedUpdateIsPassedOverInTheRing) {
  Plan plan = small_plan(3);
  plan.seed = GetParam();
  Script sim(plan);
  sim.run_for(200ms);
  const Fabric::RuleId unsaved = sim.fabric.drop(counts() & to({kW1, kW2}));
  sim.publish(kR1);
  sim.run_for(250ms);
  EXPECT_EQ(sim.total(kR0), Counts{});
  sim.fabric.lift(unsaved);
  EXPECT_TRUE(sim.run_until([&] { return sim.total(kR0) == kCounts; }, 500ms));
  sim.finish();
}

/// Witness 0 has an update on disk and then loses it. A paused taker gets its receipt and its successor's in one turn.
TEST_P(TakerRules, AnUnreadReceiptGoesWithTheLifeOfItsWitness) {
  Plan plan = small_plan(2);
  plan.seed = GetParam();
  Script sim(plan);
  sim.fabric.drop(counts() & to({kW2}));
  const Fabric::RuleId second = sim.fabric.drop(counts() & to({kW1}));
  sim.hosts.process(kR1).pause(true);
  sim.publish(kR0);
  sim.fabric.drop(signed_by(kW0) & to({kR1}));
  sim.fabric.drop(counts() & to({kW0}) & ~from({kW2}));
  sim.restart(kW0, Fate::kEmpty);
  ASSERT_TRUE(sim.ready(kW0));
  sim.fabric.lift(second);
  sim.run_for(200ms);
  sim.hosts.process(kR1).pause(false);
  sim.run_for(20ms);
  EXPECT_EQ(sim.total(kR1), Counts{});
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
