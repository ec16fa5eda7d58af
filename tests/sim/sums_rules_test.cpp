// One interleaving for each rule of rollups and reads. Each has a mutant in mutants/, which must fail here.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// Several rollups in a row start from the same vector.
constexpr Duration kUntilBaseMoves = 12 * sums::kRollupInterval;

/// Each runs under several timings.
class SumsRules : public testing::TestWithParam<std::uint64_t> {
 protected:
  static Plan plan(std::size_t replicas, std::size_t aggregators) {
    Plan plan = with_sums(small_plan(replicas), aggregators);
    plan.seed = GetParam();
    return busy(std::move(plan), 5);
  }
};

INSTANTIATE_TEST_SUITE_P(, SumsRules, testing::Values(1, 2, 3, 4));

TEST_P(SumsRules, ARollupAppliesOnlyOnTopOfItsFirstVector) {
  SumsScript sim(plan(2, 1));
  const Fabric::RuleId deaf = sim.fabric.drop(to({kR1}) & of_kind({Kind::kRollup}));
  sim.publish(kR0, Key{1});
  sim.run_for(kUntilBaseMoves);
  sim.fabric.lift(deaf);
  sim.run_for(2 * sums::kRollupInterval);
  sim.finish();
}

TEST_P(SumsRules, ALateRollupTakesNothingBack) {
  SumsScript sim(plan(2, 2));
  sim.fork();
  const Fabric::RuleId late = sim.fabric.hold(to({kR0}) & signed_by(kA1) & of_kind({Kind::kRollup}));
  sim.run_for(3 * sums::kRollupInterval);
  sim.fabric.lift(late);
  sim.run_for(50ms);
  sim.finish();
}

TEST_P(SumsRules, ALaterCutThatLacksAnUpdateDoesNotCoverAnEarlierOne) {
  SumsScript sim(plan(3, 2));
  sim.fork();
  sim.fabric.drop(to({kA1}) & (updates_of(kR2) | of_kind({Kind::kSnapshotPage})));
  sim.run_for(100ms);
  sim.hosts.kill(kR2);
  sim.run_for(kUntilBaseMoves);
  sim.finish();
}

TEST_P(SumsRules, AReadOfOwnTotalsSeesWholeRollups) {
  SumsScript sim(plan(1, 1));
  sim.publish(kR0, Key{1});
  sim.run_for(2 * sums::kRollupInterval);
  EXPECT_EQ(sim.total(kR0, Key{1}), kCounts);
}

TEST_P(SumsRules, ATotalThatWrapsIsRightOnEveryBranch) {
  Plan wide = plan(2, 2);
  wide.cluster.variables.push_back({.name = "wide", .keys = 16});
  wide.background = [](std::uint16_t replica, Time, const auto& add) {
    add(1, Entry{Key{replica}, {UINT64_MAX, 1}});
    for (const Key key : {Key{2}, Key{3U + replica}}) {
      add(1, Entry{key, {(std::uint64_t{1} << 63U) + 1, 1}});
    }
  };
  SumsScript sim(std::move(wide));
  sim.fork();
  sim.run_for(6 * sums::kRollupInterval);
  // The replicas must change branches, however the two senders' cuts are timed.
  for (const NodeId unheard : {kA0, kA1, kA0, kA1}) {
    const Fabric::RuleId rule = sim.fabric.drop(of_kind({Kind::kRollup}) & signed_by(unheard) & to({kR0, kR1}));
    sim.run_for(2 * sums::kRollupInterval);
    sim.fabric.lift(rule);
  }
  sim.finish();
}

TEST_P(SumsRules, SumsHoldOnlyWhatTwoDisksHave) {
  SumsScript sim(plan(2, 1));
  sim.fabric.drop(to({kW1, kW2}) & (updates_of(kR1) | of_kind({Kind::kSnapshotPage})));
  sim.publish(kR1, Key{1});
  sim.run_for(2 * sums::kRollupInterval);
  EXPECT_EQ(sim.total(kR0, Key{1}), Counts{});
  sim.finish();
  EXPECT_EQ(sim.total(kR0, Key{1}), kCounts);
}

TEST_P(SumsRules, UnsavedUpdatesAreTakenOutOfNewTotals) {
  SumsScript sim(forgetful(plan(2, 1)));
  sim.hosts.aggregator(kA0).second.stall_until(sim.world.now() + 600ms, true);
  sim.run_for(550ms);
  sim.fabric.drop(to({kW1, kW2}) & (updates_of(kR1) | of_kind({Kind::kSnapshotPage})));
  sim.run_for(300ms);
  sim.finish();
}

TEST_P(SumsRules, ARestartedReplicaWaitsForAllThatWasSaved) {
  SumsScript sim(plan(2, 1));
  sim.fabric.drop(to({kA0}) & counts());
  sim.run_for(50ms);
  sim.restart(kR1, Fate::kEmpty);
  sim.run_for(3 * sums::kRollupInterval);
  EXPECT_FALSE(sim.ready(kR1));
  sim.finish();
}

TEST_P(SumsRules, ARestartedReplicasFirstAnswerIsNotFromAnAggregatorThatLags) {
  SumsScript sim(plan(2, 2));
  sim.fabric.drop(to({kA1}) & counts());
  sim.run_for(50ms);
  sim.crash(kR1, Fate::kEmpty);
  sim.hosts.start(kR1);
  // Only the second aggregator answers its reads.
  sim.fabric.drop(from({kA0}) & to({kR1}) & of_kind({Kind::kReply}) & [&sim](const Packet&) { return sim.ready(kR1); });
  ASSERT_TRUE(sim.run_until([&] { return sim.ready(kR1); }, 3s));
  sim.run_for(100ms);
}

TEST_P(SumsRules, AnAnswerIsAsOldAsItsQuery) {
  SumsScript sim(plan(2, 1));
  for (int round = 0; round < 10; ++round) {
    const Fabric::RuleId slow = sim.fabric.hold(to({kR0}) & of_kind({Kind::kReply}));
    sim.run_for(22ms);
    sim.fabric.lift(slow);
    sim.run_for(10ms);
  }
}

TEST_P(SumsRules, AnAnswerThatIsOvertakenIsNotGiven) {
  SumsScript sim(plan(2, 1));
  sim.fabric.weather.jitter = 12ms;
  sim.run_for(1s);
}

TEST_P(SumsRules, AnotherAggregatorAnswersOnlyOnceItCoversTheLast) {
  SumsScript sim(plan(2, 2));
  sim.fabric.drop(to({kA1}) & counts());
  sim.run_for(50ms);
  sim.hosts.kill(kA0);
  sim.run_for(200ms);
  EXPECT_GT(sim.metrics(kR0).reads_refused, 0);
  sim.finish();
}

TEST_P(SumsRules, ALaterProofAloneDoesNotCoverTheLastAnswer) {
  // A reader asks a stale aggregator only until it knows that it is one, so each length gives one chance.
  for (const Duration unseen_for : {70ms, 110ms, 150ms, 200ms, 270ms}) {
    for (const bool dies : {true, false}) {
      SumsScript sim(plan(3, 2));
      // The first aggregator's proof stands still, while its totals go on to have more than that proof demands.
      sim.fabric.drop(to({kA0}) & (updates_of(kR2) | of_kind({Kind::kSnapshotPage})));
      sim.run_for(dies ? 30ms : 10ms);
      sim.fabric.drop(to({kA1}) & counts());
      const Fabric::RuleId unseen = sim.fabric.drop(from({kA1}) & to({kR0}));
      sim.run_for(unseen_for);
      sim.fabric.lift(unseen);
      if (dies) {
        sim.hosts.kill(kA0);
      }
      sim.run_for(200ms);
    }
  }
}

TEST_P(SumsRules, ALaterProofAndAHigherVectorDoNotCoverTheLastAnswer) {
  SumsScript sim(plan(3, 2));
  // Each aggregator lacks another publisher's updates, and the second lacks fewer.
  sim.fabric.drop(to({kA0}) & (updates_of(kR2) | of_kind({Kind::kSnapshotPage})));
  const Fabric::RuleId unseen = sim.fabric.drop(from({kA1}) & to({kR0}));
  sim.run_for(50ms);
  sim.fabric.drop(to({kA1}) & (updates_of(kR1) | of_kind({Kind::kSnapshotPage})));
  sim.run_for(100ms);
  sim.fabric.lift(unseen);
  sim.hosts.kill(kA0);
  sim.run_for(1500ms);
  EXPECT_GT(sim.metrics(kR0).reads_refused, 0);
}

TEST_P(SumsRules, OwnTotalsAnswerOnlyOnceTheyCoverTheLast) {
  SumsScript sim(plan(2, 1));
  sim.hosts.kill(kA0);
  sim.run_for(200ms);
  EXPECT_GT(sim.metrics(kR0).reads_refused, 0);
  sim.finish();
}

TEST_P(SumsRules, NoAggregatorAnswersUntilTheTailThatWasShownIsSaved) {
  SumsScript sim(plan(2, 1));
  sim.hosts.kill(kW1);
  sim.hosts.kill(kW2);
  sim.fabric.drop((updates_of(kR0) & to({kW0})) | of_kind({Kind::kOffer}));
  sim.publish(kR0, Key{1});
  sim.run_for(kRecoveryBound);
  ASSERT_EQ(sim.total(kR1, Key{1}), kCounts);
  sim.crash(kR0, Fate::kEmpty);
  sim.hosts.kill(kA0);
  for (const NodeId node : {kW1, kW2, kA0}) {
    sim.hosts.start(node);
  }
  sim.run_for(3s);
  ASSERT_TRUE(sim.ready(kA0));
  sim.finish();
  EXPECT_EQ(sim.total(kR0, Key{1}), kCounts);
}

TEST_P(SumsRules, WithAWitnessUnheardEitherOtherDiskMayHaveWhatIsSaved) {
  SumsScript sim(plan(2, 1));
  sim.fabric.drop(from({kW0}) & to({kA0}));
  sim.stall(kW1, 200ms);
  sim.run_for(300ms);
  sim.finish();
}

TEST_P(SumsRules, AnswersAreStaleWhileStampedUpdatesWaitForTheDisks) {
  SumsScript sim(plan(2, 1));
  sim.world.flawless = true;
  sim.stall(kW0, 300ms);
  sim.stall(kW1, 300ms);
  sim.run_for(200ms);
  EXPECT_FALSE(sim.fresh(kR0));
}

TEST_P(SumsRules, ASenderThatLagsIsReplacedThoughItIsNotSilent) {
  SumsScript sim(plan(3, 2));
  sim.fabric.drop(to({kA0}) & (updates_of(kR2) | of_kind({Kind::kSnapshotPage})));
  sim.run_for(2s);
  sim.publish(kR2, Key{1});
  if (!sim.run_until([&] { return sim.total(kR0, Key{1}) == kCounts; }, kRecoveryBound)) {
    throw Violation("P3", "a saved update is in no rollup after 1 s");
  }
}

}  // namespace
}  // namespace tallycast::sim
