// One interleaving for each rule of rollups and reads. Each has a mutant in mutants/, which must fail here.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// Several rollups in a row start from the same vector.
constexpr Duration kUntilBaseMoves = 12 * sums::kRollupInterval;

/// Each runs under several timings.
class SumsRules : public testing::TestWithParam<std::uint64_t> {
 protected:
  static Plan plan(std::size_t replicas) {
    Plan plan = with_sums(small_plan(replicas), 1);
    plan.seed = GetParam();
    return busy(std::move(plan), 5);
  }
};

INSTANTIATE_TEST_SUITE_P(, SumsRules, testing::Values(1, 2, 3, 4));

TEST_P(SumsRules, ARollupAppliesOnlyOnTopOfItsFirstVector) {
  SumsScript sim(plan(2));
  const Fabric::RuleId deaf = sim.fabric.drop(to({kR1}) & of_kind({Kind::kRollup}));
  sim.publish(kR0, Key{1});
  sim.run_for(kUntilBaseMoves);
  sim.fabric.lift(deaf);
  sim.run_for(2 * sums::kRollupInterval);
  sim.finish();
}

TEST_P(SumsRules, ALateRollupTakesNothingBack) {
  SumsScript sim(plan(2));
  sim.fork();
  const Fabric::RuleId late = sim.fabric.hold(to({kR0}) & signed_by(kW1) & of_kind({Kind::kRollup}));
  sim.run_for(3 * sums::kRollupInterval);
  sim.fabric.lift(late);
  sim.run_for(50ms);
  sim.finish();
}

TEST_P(SumsRules, ALaterCutThatLacksAnUpdateDoesNotCoverAnEarlierOne) {
  SumsScript sim(plan(3));
  sim.fork();
  sim.fabric.drop(to({kW1}) & (updates_of(kR2) | of_kind({Kind::kSnapshotPage})));
  sim.run_for(100ms);
  sim.hosts.kill(kR2);
  sim.run_for(kUntilBaseMoves);
  sim.finish();
}

TEST_P(SumsRules, AReadOfOwnTotalsSeesWholeRollups) {
  SumsScript sim(plan(1));
  sim.publish(kR0, Key{1});
  sim.run_for(2 * sums::kRollupInterval);
  EXPECT_EQ(sim.total(kR0, Key{1}), kCounts);
}

TEST_P(SumsRules, ATotalThatWrapsIsRightOnEveryBranch) {
  Plan wide = plan(2);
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
  for (const NodeId unheard : {kW0, kW1, kW0, kW1}) {
    const Fabric::RuleId rule = sim.fabric.drop(of_kind({Kind::kRollup}) & signed_by(unheard) & to({kR0, kR1}));
    sim.run_for(2 * sums::kRollupInterval);
    sim.fabric.lift(rule);
  }
  sim.finish();
}

TEST_P(SumsRules, SumsHoldOnlyWhatTwoDisksHave) {
  SumsScript sim(plan(2));
  sim.fabric.drop(to({kW1, kW2}) & (updates_of(kR1) | of_kind({Kind::kSnapshotPage})));
  sim.publish(kR1, Key{1});
  sim.run_for(2 * sums::kRollupInterval);
  EXPECT_EQ(sim.total(kR0, Key{1}), Counts{});
  sim.finish();
  EXPECT_EQ(sim.total(kR0, Key{1}), kCounts);
}

TEST_P(SumsRules, UnsavedUpdatesAreTakenOutOfASnapshot) {
  SumsScript sim(forgetful(plan(2)));
  const Fabric::RuleId withheld = sim.fabric.drop(to({kW0}) & counts());
  sim.run_for(550ms);
  // The second witness alone has these, and the first gets them with its snapshot.
  sim.fabric.drop(to({kW0, kW2}) & updates_of(kR1));
  sim.fabric.drop(of_kind({Kind::kSnapshotPage}) & (from({kW2}) | to({kW2})));
  sim.run_for(50ms);
  sim.stall(kW0, 2s);
  sim.fabric.lift(withheld);
  EXPECT_TRUE(sim.run_until([&] { return sim.metrics(kW0).snapshots_installed > 0; }, 1500ms));
  sim.run_for(100ms);
  sim.finish();
}

TEST_P(SumsRules, OneWitnessSendsThoughTwoCannotHearEachOther) {
  SumsScript sim(plan(2));
  sim.fabric.drop(from({kW0, kW1}) & to({kW0, kW1}));
  const std::uint64_t before = sim.rollups_sent_by(kW1) + sim.rollups_sent_by(kW2);
  sim.run_for(kUntilBaseMoves);
  if (sim.rollups_sent_by(kW1) + sim.rollups_sent_by(kW2) > before) {
    throw Violation("P10", "every replica gets two streams of rollups");
  }
  const std::uint64_t wholes = sim.hosts.sum(&Metrics::snapshots_served);
  sim.hosts.kill(kW0);
  sim.publish(kR0, Key{1});
  EXPECT_TRUE(sim.run_until([&] { return sim.total(kR1, Key{1}) == kCounts; }, kRecoveryBound));
  EXPECT_EQ(sim.hosts.sum(&Metrics::snapshots_served), wholes);
  sim.finish();
}

/// As on a full host, its first thread seldom runs and completes no rollup. More of them would only fill the host.
TEST_P(SumsRules, AReplicaThatKeepsStandingStillAsksOneWitnessForWholeRollups) {
  SumsScript sim(plan(2));
  const Fabric::RuleId deaf = sim.fabric.drop(to({kR1}) & of_kind({Kind::kRollup}));
  const auto senders = [&] {
    return std::array{sim.served_by(kW0).snapshots_served, sim.served_by(kW1).snapshots_served,
                      sim.served_by(kW2).snapshots_served};
  };
  const auto before = senders();
  sim.hosts.kill(kR1);
  sim.hosts.start(kR1);
  for (int turn = 0; turn < 8; ++turn) {
    sim.run_for(100ms);
    sim.hosts.process(kR1).thread(Thread::Lane::kExact).stall_until(sim.world.now() + 700ms);
    sim.run_for(700ms);
  }
  const auto after = senders();
  if (after[0] != before[0] || after[1] != before[1]) {
    throw Violation("P10", "several witnesses send whole rollups for a replica that takes none");
  }
  EXPECT_GT(after[2], before[2]);
  sim.fabric.lift(deaf);
  sim.finish();
}

TEST_P(SumsRules, ADiskThatWasReplacedCountsForNothing) {
  SumsScript sim(plan(2));
  // All that follow its next update. The restarted witness needs the earlier ones to recover.
  std::optional<std::uint64_t> last;
  const Match its_counts = updates_of(kR1) & [&last](const Packet& packet) {
    const std::uint64_t number = Update::open(packet.frame())->header.id.number;
    last = last.value_or(number);
    return number > *last;
  };
  const Fabric::RuleId withheld = sim.fabric.drop(its_counts & to({kW0}));
  sim.fabric.drop(its_counts & to({kW2}));
  ASSERT_TRUE(sim.run_until([&] { return last.has_value(); }, 1s));
  sim.publish(kR1, Key{1});
  sim.fabric.drop(its_counts & to({kW1}));
  sim.restart(kW1, Fate::kEmpty);
  ASSERT_TRUE(sim.run_until([&] { return sim.ready(kW1); }, 1s));
  sim.fabric.drop(of_kind({Kind::kSnapshotPage}));
  sim.fabric.lift(withheld);
  sim.run_for(200ms);
  sim.finish();
}

TEST_P(SumsRules, ARestartedReplicaWaitsForAllThatWasSaved) {
  SumsScript sim(plan(2));
  sim.fabric.drop(to({kW0}) & counts());
  sim.fabric.drop(~signed_by(kW0) & to({kR1}) & of_kind({Kind::kRollup, Kind::kReply}));
  sim.run_for(50ms);
  sim.restart(kR1, Fate::kEmpty);
  sim.run_for(3 * sums::kRollupInterval);
  EXPECT_FALSE(sim.ready(kR1));
  sim.finish();
}

/// It does so before it is ready, which also takes a first list of rates.
bool serves_reads(const SumsScript& sim, NodeId replica) { return sim.hosts.replica(replica).Process::status().ready; }

TEST_P(SumsRules, ARestartedReplicasFirstAnswerIsNotFromAWitnessThatLags) {
  SumsScript sim(plan(2));
  sim.fabric.drop(to({kW1}) & counts());
  sim.run_for(50ms);
  sim.crash(kR1, Fate::kEmpty);
  sim.hosts.start(kR1);
  // Only the second witness answers its reads.
  sim.fabric.drop(from({kW0, kW2}) & to({kR1}) & of_kind({Kind::kReply}) &
                  [&sim](const Packet&) { return serves_reads(sim, kR1); });
  ASSERT_TRUE(sim.run_until([&] { return sim.ready(kR1); }, 3s));
  sim.run_for(100ms);
}

// A replica does not ask a witness that it knows to be stale. Under this bound, the one that lags is still current.
TEST_P(SumsRules, ARestartedReplicasFirstAnswerIsNotFromACurrentWitnessThatLags) {
  Plan lenient = plan(2);
  lenient.cluster.tuning.freshness_bound = 2s;
  SumsScript sim(std::move(lenient));
  sim.fabric.drop(to({kW1}) & counts());
  sim.run_for(50ms);
  sim.crash(kR1, Fate::kEmpty);
  sim.hosts.start(kR1);
  sim.fabric.drop(from({kW0, kW2}) & to({kR1}) & of_kind({Kind::kReply}) &
                  [&sim](const Packet&) { return serves_reads(sim, kR1); });
  ASSERT_TRUE(sim.run_until([&] { return sim.ready(kR1); }, 3s));
  sim.run_for(100ms);
}

TEST_P(SumsRules, AnAnswerIsAsOldAsItsQuery) {
  SumsScript sim(plan(2));
  for (int round = 0; round < 10; ++round) {
    const Fabric::RuleId slow = sim.fabric.hold(to({kR0}) & of_kind({Kind::kReply}));
    sim.run_for(22ms);
    sim.fabric.lift(slow);
    sim.run_for(10ms);
  }
}

TEST_P(SumsRules, AnAnswerThatIsOvertakenIsNotGiven) {
  SumsScript sim(plan(2));
  sim.fabric.weather.jitter = 12ms;
  sim.run_for(1s);
}

Match replies_of(std::set<NodeId> witnesses) {
  return from(std::move(witnesses)) & to({kR0}) & of_kind({Kind::kReply});
}

TEST_P(SumsRules, AnotherWitnessAnswersOnlyOnceItCoversTheLast) {
  SumsScript sim(plan(2));
  sim.fabric.drop(to({kW1}) & counts());
  sim.run_for(50ms);
  sim.fabric.drop(replies_of({kW0, kW2}));
  sim.run_for(200ms);
  EXPECT_GT(sim.metrics(kR0).reads_refused, 0);
  sim.finish();
}

TEST_P(SumsRules, ALaterProofAloneDoesNotCoverTheLastAnswer) {
  // A reader asks a stale witness only until it knows that it is one, so each length gives one chance.
  for (const Duration unseen_for : {70ms, 110ms, 150ms, 200ms, 270ms}) {
    for (const bool dies : {true, false}) {
      SumsScript sim(plan(3));
      sim.fabric.drop(replies_of({kW2}));
      // The first witness's proof stands still, while its totals go on to have more than that proof demands.
      sim.fabric.drop(to({kW0}) & (updates_of(kR2) | of_kind({Kind::kSnapshotPage})));
      sim.run_for(dies ? 30ms : 10ms);
      sim.fabric.drop(to({kW1}) & counts());
      const Fabric::RuleId unseen = sim.fabric.drop(replies_of({kW1}));
      sim.run_for(unseen_for);
      sim.fabric.lift(unseen);
      if (dies) {
        sim.hosts.kill(kW0);
      }
      sim.run_for(200ms);
    }
  }
}

// About one timing in five brings the two answers together.
TEST_P(SumsRules, ALaterProofAndAHigherVectorDoNotCoverTheLastAnswer) {
  for (std::uint64_t later = 0; later < 32; later += 4) {
    Plan timed = plan(3);
    timed.seed += later;
    SumsScript sim(std::move(timed));
    sim.fabric.drop(replies_of({kW2}));
    // Two witnesses each lack another publisher's updates, and the second lacks fewer.
    sim.fabric.drop(to({kW0}) & (updates_of(kR2) | of_kind({Kind::kSnapshotPage})));
    const Fabric::RuleId unseen = sim.fabric.drop(replies_of({kW1}));
    sim.run_for(50ms);
    sim.fabric.drop(to({kW1}) & (updates_of(kR1) | of_kind({Kind::kSnapshotPage})));
    sim.run_for(100ms);
    sim.fabric.lift(unseen);
    sim.fabric.drop(replies_of({kW0}));
    sim.run_for(1500ms);
    EXPECT_GT(sim.metrics(kR0).reads_refused, 0);
  }
}

TEST_P(SumsRules, OwnTotalsAnswerOnlyOnceTheyCoverTheLast) {
  SumsScript sim(plan(2));
  sim.fabric.drop(replies_of({kW0, kW1, kW2}));
  sim.run_for(200ms);
  EXPECT_GT(sim.metrics(kR0).reads_refused, 0);
  sim.finish();
}

TEST_P(SumsRules, WithAWitnessUnheardEitherOtherDiskMayHaveWhatIsSaved) {
  SumsScript sim(plan(2));
  // The first replica reads from the first witness, whose own disk lags.
  sim.fabric.drop(from({kW2}) & to({kW0}));
  sim.stall(kW0, 200ms);
  sim.run_for(300ms);
  sim.finish();
}

TEST_P(SumsRules, AnswersAreStaleWhileStampedUpdatesWaitForTheDisks) {
  SumsScript sim(plan(2));
  sim.world.flawless = true;
  sim.stall(kW0, 300ms);
  sim.stall(kW1, 300ms);
  sim.run_for(200ms);
  EXPECT_FALSE(sim.fresh(kR0));
}

TEST_P(SumsRules, ASenderThatLagsIsReplacedThoughItIsNotSilent) {
  SumsScript sim(plan(3));
  sim.fabric.drop(to({kW0}) & (updates_of(kR2) | of_kind({Kind::kSnapshotPage})));
  sim.run_for(2s);
  sim.publish(kR2, Key{1});
  if (!sim.run_until([&] { return sim.total(kR0, Key{1}) == kCounts; }, kRecoveryBound)) {
    throw Violation("P3", "a saved update is in no rollup after 1 s");
  }
}

}  // namespace
}  // namespace tallycast::sim
