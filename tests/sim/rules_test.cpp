// For each rule of the protocol that looks optional, the interleaving that needs it. The mutants folder takes the rules
// away, one at a time, and demands that these tests then break a promise.
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays, so that no test rests on one lucky timing.
class Rules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, Rules, testing::Values(1, 2, 3, 4));

Plan plan_for(std::size_t replicas) {
  Plan plan = small_plan(replicas);
  plan.seed = Rules::GetParam();
  return plan;
}

TEST_P(Rules, ADoubledUpdateCountsOnce) {
  Script sim(plan_for(2));
  sim.fabric.weather.duplicate = 1;
  sim.publish(kR0);
  sim.finish();
  EXPECT_EQ(sim.total(kR1), kCounts);
}

TEST_P(Rules, OneDiskSavesNothing) {
  Script sim(plan_for(2));
  sim.fabric.drop(counts() & to({kW1, kW2, kR1}));
  sim.publish(kR0);
  EXPECT_FALSE(sim.saved(kR0));
  sim.crash(kR0, Fate::kEmpty);
  sim.crash(kW0, Fate::kEmpty);
  sim.finish();
  EXPECT_EQ(sim.total(kR1), Counts{});
}

TEST_P(Rules, AnUpdateIsSavedOnlyOnceItIsSynced) {
  Script sim(plan_for(1));
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.stall(witness, 1h);
  }
  sim.publish(kR0);
  sim.publish(kR0);
  EXPECT_FALSE(sim.saved(kR0));
  for (const NodeId node : sim.hosts.nodes()) {
    sim.crash(node, node == kR0 ? Fate::kEmpty : Fate::kKept);
  }
  sim.finish();
}

TEST_P(Rules, ANewLifeWaitsForTheSavedEndOfTheLast) {
  Script sim(plan_for(2));
  sim.fabric.drop(updates_of(kR0, sim.life(kR0)) & to({kW2, kR1}));
  sim.publish(kR0);
  ASSERT_TRUE(sim.saved(kR0));
  // The witness that lacks the update is the first to have the new life on disk.
  sim.stall(kW0, 40ms);
  sim.stall(kW1, 40ms);
  sim.restart(kR0, Fate::kEmpty);
  sim.publish(kR0);
  EXPECT_EQ(sim.total(kR1), Counts{});
  sim.finish();
  EXPECT_EQ(sim.total(kR1).packets, 2);
}

TEST_P(Rules, ASupersededLifeGetsNoAcknowledgmentAndStops) {
  Script sim(plan_for(2));
  ReplicaProcess& zombie = sim.hosts.replica(kR0);
  sim.hosts.make_zombie(kR0, Fate::kEmpty, 1);
  sim.run_for(60ms);
  zombie.add(0, {kKey, kCounts});
  zombie.pause(false);
  sim.run_for(200ms);
  EXPECT_FALSE(zombie.drained());
  EXPECT_TRUE(zombie.status().failed);
  sim.finish();
}

TEST_P(Rules, AReceiptThatCannotBeRebuiltProvesNothing) {
  Script sim(plan_for(3));
  sim.hosts.kill(kR0);
  sim.run_for(20ms);
  // Replica 1 knows only the old life, and so takes the low bits of the new one for that.
  sim.fabric.drop(counts() & to({kR1}));
  sim.hosts.kill(kR2);
  sim.restart(kR0, Fate::kEmpty);
  sim.publish(kR0);
  ASSERT_TRUE(sim.saved(kR0));
  EXPECT_FALSE(sim.fresh(kR1));
  sim.finish();
}

TEST_P(Rules, AWitnessRecoversOnlyWithAllThatBothOthersHave) {
  Script sim(plan_for(1));
  sim.fabric.drop(counts() & to({kW2}));
  sim.publish(kR0);
  ASSERT_TRUE(sim.saved(kR0));
  sim.fabric.drop(counts() & to({kW0}) & ~from({kW2}));
  sim.restart(kW0, Fate::kEmpty);
  sim.run_for(200ms);
  EXPECT_FALSE(sim.ready(kW0));
  sim.finish();
}

TEST_P(Rules, AWitnessLearnsItsEarlierLives) {
  Script sim(plan_for(1));
  sim.restart(kW0, Fate::kKept);
  const Life before = sim.life(kW0);
  sim.restart(kW0, Fate::kEmpty);
  sim.finish();
  EXPECT_GT(sim.life(kW0), before);
}

TEST_P(Rules, AWitnessLifeCountsOnlyOnceTheOthersHaveSyncedIt) {
  Script sim(plan_for(1));
  sim.stall(kW1, 1h);
  sim.stall(kW2, 1h);
  sim.run_for(110ms);
  for (int restarts = 0; restarts < 3; ++restarts) {
    sim.restart(kW0, Fate::kKept);
  }
  EXPECT_FALSE(sim.ready(kW0));
  sim.publish(kR0);
  // Now nobody but the publisher remembers those lives, so it would not see the next one as their successor.
  sim.crash(kW0, Fate::kEmpty);
  sim.crash(kW1, Fate::kKept);
  sim.crash(kW2, Fate::kKept);
  sim.fabric.drop(from({kR0}) & to({kW0}));
  const Fabric::RuleId late = sim.fabric.drop(counts() & from({kR0}));
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.hosts.start(witness);
  }
  sim.run_for(100ms);
  sim.fabric.drop(counts() & to({kW0, kW2}));
  sim.fabric.lift(late);
  sim.run_for(200ms);
  EXPECT_FALSE(sim.saved(kR0));
  sim.finish();
}

/// Witness 0 acknowledges an update and then loses it, before witness 1 gets it. `late`: its receipt comes last.
void acknowledge_and_forget(bool late) {
  Script sim(plan_for(1));
  sim.fabric.drop(counts() & to({kW2}));
  const Fabric::RuleId second = sim.fabric.drop(counts() & to({kW1}));
  const Fabric::RuleId receipt = sim.fabric.hold(of_kind({Kind::kDigest}) & from({kW0}));
  sim.publish(kR0);
  if (!late) {
    sim.fabric.lift(receipt);
    sim.run_for(5ms);
  }
  sim.fabric.drop(counts() & to({kW0}) & ~from({kW2}));
  sim.restart(kW0, Fate::kEmpty);
  ASSERT_TRUE(sim.ready(kW0));
  sim.fabric.lift(second);
  sim.run_for(200ms);
  sim.fabric.lift(receipt);
  sim.run_for(20ms);
  EXPECT_FALSE(sim.saved(kR0));
  sim.finish();
}

TEST_P(Rules, ASupersededWitnessReceiptIsUncounted) { acknowledge_and_forget(false); }

TEST_P(Rules, ASupersededWitnessReceiptInFlightIsIgnored) { acknowledge_and_forget(true); }

TEST_P(Rules, ASupersededWitnessProvesNoFreshness) {
  Script sim(plan_for(2));
  const Fabric::RuleId unaware = sim.fabric.drop(to({kR1}) & ~of_kind({Kind::kWelcome}));
  Process* const zombie = sim.hosts.make_zombie(kW0, Fate::kKept, 1);
  sim.fabric.drop(updates_of(kR0) & to({kW2, kR1}));
  sim.run_for(60ms);
  sim.publish(kR0);
  ASSERT_TRUE(sim.saved(kR0));
  // Only the zombie speaks for witness 0 now, and it hears nothing that would tell it of its successor.
  sim.hosts.process(kW0).pause(true);
  sim.fabric.drop(to({kW0}) & ~of_kind({Kind::kWelcome, Kind::kProgress}));
  const Fabric::RuleId others = sim.fabric.drop(to({kR1}) & ~of_kind({Kind::kWelcome}) & ~signed_by(kW0));
  sim.fabric.lift(unaware);
  zombie->pause(false);
  sim.run_for(40ms);
  sim.fabric.drop(to({kR1}) & signed_by(kW1));
  sim.fabric.lift(others);
  sim.run_for(40ms);
  EXPECT_FALSE(sim.fresh(kR1));
  sim.finish();
}

TEST_P(Rules, TwoWitnessesNeverEachDropWhatTheOtherLacks) {
  Script sim(busy(forgetful(plan_for(2)), 5));
  sim.fabric.drop(updates_of(kR0) & to({kW1}));
  sim.fabric.drop(updates_of(kR1) & to({kW0}));
  sim.fabric.drop(of_kind({Kind::kGone}));
  sim.run_for(600ms);
  for (const NodeId node : {kW2, kR0, kR1}) {
    sim.crash(node, Fate::kEmpty);
  }
  sim.finish();
  EXPECT_GT(sim.metrics(kW2).snapshots_installed, 0);
}

TEST_P(Rules, ASnapshotThatLacksWhatWasDroppedIsRefused) {
  Script sim(busy(forgetful(plan_for(3)), 5));
  sim.fabric.drop(updates_of(kR2) & to({kW0}));
  sim.fabric.drop(of_kind({Kind::kSnapshotPage}) & ~from({kW0}));
  sim.run_for(200ms);
  sim.fabric.drop(updates_of(kR0) & to({kR1}));
  // It picks whom to ask at random, and only witness 0 is heard.
  EXPECT_TRUE(sim.run_until([&] { return sim.metrics(kR1).snapshots_refused > 0; }, 5s));
  sim.finish();
}

TEST_P(Rules, APartialSubscriberPassesOnlySavedUpdates) {
  constexpr Key kInSecondTopic{60};
  Plan plan = plan_for(3);
  plan.cluster.variables[0].topics = 2;
  plan.cluster.replicas[1].serves_peers = false;
  plan.topics[1] = {Topic{1}};
  Script sim(std::move(plan));
  sim.fabric.drop(updates_of(kR0) & [](const Packet& packet) { return packet.frame().topic() == Topic{0}; });
  sim.publish(kR0);
  sim.publish(kR0, kInSecondTopic);
  sim.crash(kR0, Fate::kEmpty);
  sim.heal();
  sim.await_convergence(true, true);
  EXPECT_EQ(sim.total(kR1, kInSecondTopic), Counts{});
  // It would go on offering the witnesses an update that nobody has.
  bool has_offered = false;
  sim.fabric.drop(from({kR1}) & of_kind({Kind::kOffer}) & [&](const Packet&) { return has_offered = true; });
  if (sim.run_until([&] { return has_offered; }, 1s)) {
    throw Violation("P10", "it offers an update that it has passed over");
  }
}

}  // namespace
}  // namespace tallycast::sim
