// Each test starts from the evidence of a flawless run, spoils one thing, and looks at the verdict.
#include "bench/judge/judge.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/judge/batches.hpp"
#include "bench/run/packing.hpp"
#include "unit/bench/judge_fixture.hpp"

namespace tallycast::bench {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(JudgeTest, PassesAFlawlessRun) {
  const Report report = verdict();
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_EQ(report.get("totals_checked"), 10'000);
  EXPECT_EQ(report.get("floods_judged"), 1);
  EXPECT_EQ(report.get("flag_worst_ms"), 15);
  EXPECT_EQ(report.get("apply_p99_ms"), 1);
  EXPECT_EQ(report.get("ack_p99_ms"), 3);
  EXPECT_EQ(report.get("fresh_share"), 1);
}

TEST_F(JudgeTest, FollowsEachShardOfADeadPublisherByItself) {
  brief.scenario.cluster.shards = 2;
  perform();
  EXPECT_THAT(verdict().problems, IsEmpty());
  LifeEvidence& life = evidence.lives[3];
  life.died = 315ms;
  life.streams[0].updates.resize(30);
  life.streams[1].updates.resize(29);
  bodies[3].resize(59);
  EXPECT_THAT(verdict().problems, IsEmpty());
  life.streams[0].updates.resize(29);
  life.streams[1].updates.resize(28);
  EXPECT_GT(verdict().get("wrong_totals"), 0);
}

TEST_F(JudgeTest, AcknowledgesATickWithItsLastShard) {
  brief.scenario.cluster.shards = 2;
  perform();
  delay_saving(5ms);
  EXPECT_EQ(verdict().get("ack_p50_ms"), 8);
}

TEST_F(JudgeTest, AnyAggregatorMustFlagTheFloodsOfAllShards) {
  brief.scenario.cluster.shards = 2;
  perform();
  evidence.lives[2].flags.clear();
  brief.scenario.cluster.aggregators = 2;
  fault(Role::kAggregator, 0, 400ms, 700ms, 700ms);
  EXPECT_EQ(verdict().get("missed_floods"), 1);
  fault(Role::kAggregator, 1, 400ms, 700ms, 700ms);
  EXPECT_EQ(verdict().get("floods_excused"), 1);
}

TEST_F(JudgeTest, CatchesADroppedUpdate) {
  const std::size_t keys = bodies[2][40].size();
  bodies[2].erase(bodies[2].begin() + 40);
  EXPECT_EQ(verdict().get("wrong_totals"), keys);
  EXPECT_THAT(verdict().problems, Contains(HasSubstr("wrong_totals")));
}

TEST_F(JudgeTest, CatchesADoubledUpdate) {
  bodies[2].push_back(bodies[2][40]);
  EXPECT_EQ(verdict().get("wrong_totals"), bodies[2][40].size());
}

TEST_F(JudgeTest, CatchesOneLostPacket) {
  --bodies[0][0].begin()->second.packets;
  EXPECT_EQ(verdict().get("wrong_totals"), 1);
}

TEST_F(JudgeTest, CatchesALivePublisherThatKeptCountsToItself) {
  evidence.lives[1].streams[0].updates.resize(190);
  bodies[1].resize(190);
  EXPECT_GT(verdict().get("wrong_totals"), 0);
}

TEST_F(JudgeTest, TellsTotalsOnTheirWayFromWrongOnesInARunThatWasStopped) {
  brief.came_to_rest = false;
  const std::size_t keys = bodies[2].back().size();
  bodies[2].pop_back();
  EXPECT_EQ(verdict().get("wrong_totals"), 0);
  EXPECT_EQ(verdict().get("totals_pending"), keys);
  EXPECT_THAT(verdict().problems, Contains(HasSubstr("had not come to rest")));
  ++bodies[0][0].begin()->second.packets;
  EXPECT_EQ(verdict().get("wrong_totals"), 1);
}

TEST_F(JudgeTest, TimesTheDrainAfterASprayUntilNobodyHoldsCountsBack) {
  EXPECT_EQ(verdict().get("drain_ms"), 0);
  brief.scenario.sprays = {{.at = 100ms, .length = 100ms}};
  evidence.lives[0].streams[0].holds = {{110ms, 300ms}, {600ms, 900ms}};
  evidence.lives[1].streams[0].holds = {{250ms, 450ms}};
  EXPECT_EQ(verdict().get("drain_ms"), 250);
  evidence.lives[2].streams[0].holds = {{990ms, kNever}};
  EXPECT_EQ(verdict().get("drain_ms"), std::nullopt);
}

TEST_F(JudgeTest, AcceptsAnyPrefixOfADeadPublishersUnknownUpdates) {
  for (const std::size_t applied : {50, 55, 60, 61}) {
    perform();
    kill_a_publisher(applied, applied);
    EXPECT_THAT(verdict().problems, IsEmpty()) << applied;
  }
}

TEST_F(JudgeTest, CatchesADeadPublishersLostSavedUpdate) {
  kill_a_publisher(49, 49);
  EXPECT_GT(verdict().get("wrong_totals"), 0);
}

TEST_F(JudgeTest, CatchesSubscribersThatDisagreeOnAnUnknownUpdate) {
  kill_a_publisher(55, 55);
  evidence.lives[1].positions = {{3, Life{7}, 56}};
  EXPECT_GT(verdict().get("wrong_totals"), 0);
}

TEST_F(JudgeTest, CatchesAnUpdateThatNobodyPublished) {
  kill_a_publisher(62, 62);
  EXPECT_THAT(verdict().problems, Contains(HasSubstr("never published")));
  EXPECT_GT(verdict().get("wrong_totals"), 0);
}

TEST_F(JudgeTest, TakesADeadPublishersWordOnlyForCountsThatItWasGiven) {
  kill_a_publisher(55, 55);
  std::ranges::for_each(std::span(evidence.lives[3].streams[0].updates).subspan(40),
                        [](Published& it) { it.complete = false; });
  EXPECT_THAT(verdict().problems, IsEmpty());
  Entry& entry = evidence.lives[3].streams[0].last_entries.front();
  entry.counts.packets += 1'000'000;
  bodies[3][40][entry.key].packets += 1'000'000;
  EXPECT_THAT(verdict().problems, testing::ElementsAre("replica 3 published counts that it was never given"));
}

TEST_F(JudgeTest, TheLastCountsOfACrashedPublisherAreNotTooHighButAnyMoreAre) {
  kill_a_publisher(61, 61);
  evidence.lives[3].streams[0].last_entries.clear();
  EXPECT_EQ(verdict().get("wrong_totals"), 0);
  EXPECT_THAT(verdict().problems, testing::ElementsAre(testing::HasSubstr("crashed")));
  ++bodies[3][60].begin()->second.bytes;
  EXPECT_EQ(verdict().get("wrong_totals"), 1);
}

// By 685 ms, 20 ms before the read, 68 ticks had been saved, and by the read 70 had been counted.
TEST_F(JudgeTest, CatchesAFreshTotalOfAnyKeyThatIsOneByteShortOrOver) {
  const Key cold = bodies[2][134].rbegin()->first;
  for (const Key key : {brief.probes[0], cold, brief.attacks[kFlood].key, brief.attacks[kCrowd].key}) {
    Read& read = read_with(key, 68);
    EXPECT_EQ(verdict().get("false_fresh"), 0);
    --read.bytes;
    EXPECT_EQ(verdict().get("false_fresh"), 1);
    read_with(key, 70);
    EXPECT_EQ(verdict().get("false_fresh"), 0);
    ++read.bytes;
    EXPECT_EQ(verdict().get("false_fresh"), 1);
  }
}

TEST_F(JudgeTest, HoldsEveryAnswerToItsProvenAge) {
  Read& read = read_with(brief.probes[0], 68);
  read.age = 10ms;
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  read.age = 21ms;
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  read_with(brief.probes[0], 60).answer = Answer::kStale;
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  read.age = 100ms;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  read_with(brief.probes[0], 0).age = kNever;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
}

TEST_F(JudgeTest, CatchesAnAnswerThatGoesDown) {
  evidence.lives[1].reads.push_back(read_with(brief.probes[0], 70));
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  read_with(brief.probes[0], 69);
  EXPECT_EQ(verdict().get("false_fresh"), 1);
}

TEST_F(JudgeTest, DemandsStampedUpdatesOnlyWhereNothingIsLostOrDown) {
  delay_saving(200ms);
  std::swap(evidence.lives[0].samples, evidence.lives[2].samples);
  std::swap(evidence.lives[1].samples, evidence.lives[3].samples);
  read_with(brief.probes[0], 67);
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  brief.scenario.cluster.aggregators = 1;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  read_with(brief.probes[0], 59);
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  evidence.lives[3].metrics["dropped_receive"] = 1;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  evidence.lives[3].metrics.clear();
  brief.faults = {{100ms, 200ms, Harm::kThrottle}};
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  brief.faults.clear();
  fault(Role::kSwitch, 0, 100ms, 200ms, 200ms);
  EXPECT_EQ(verdict().get("false_fresh"), 0);
}

TEST_F(JudgeTest, DemandsAStampedUpdateThatHasReachedAWitnessAndNoTotals) {
  delay_saving(200ms);
  brief.scenario.cluster.aggregators = 1;
  LifeEvidence witness;
  witness.node = {Role::kWitness, 0};
  for (LifeEvidence& life : evidence.lives) {
    std::ranges::copy(std::exchange(life.samples, {}), std::back_inserter(witness.sightings));
  }
  read_with(brief.probes[0], 59);
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  evidence.lives.push_back(witness);
  EXPECT_EQ(verdict().get("false_fresh"), 1);
}

TEST_F(JudgeTest, CatchesAFreshAnswerThatDoesNotNameASilentOrHoldingPublisher) {
  kill_a_publisher(55, 55);
  Read& read = evidence.lives[1].reads[0];
  read.asked = read.answered = 1400ms;
  read.publisher = 3;
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  read.named_silent = true;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  read.named_silent = false;
  read.publisher = 2;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  evidence.lives[2].streams[0].holds = {{100ms, 1500ms}};
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  read.named_holding = true;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
}

TEST_F(JudgeTest, CatchesAFreshAnswerThatDoesNotNameAMutedPublisher) {
  brief.faults = {{100ms, 1500ms, Harm::kMute, Disk::kKept, {{Role::kReplica, 3}}}};
  Read& read = evidence.lives[1].reads[0];
  read.publisher = 3;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  read.asked = read.answered = 1400ms;
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  read.named_silent = true;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
}

TEST_F(JudgeTest, NoAnswerIsFreshWhileOverHalfOfThePublishersAreSilentOrHoldCountsBack) {
  Read& read = evidence.lives[1].reads[0];
  read.named = 2;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  read.named = 3;
  EXPECT_EQ(verdict().get("false_fresh"), 1);

  read.named = 1;
  read.named_holding = true;
  read.asked = read.answered = 1400ms;
  brief.faults = {{100ms, 1500ms, Harm::kPause, Disk::kKept, {{Role::kReplica, 3}}}};
  evidence.lives[3].streams[0].holds = evidence.lives[0].streams[0].holds = {{100ms, 1500ms}};
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  evidence.lives[2].streams[0].holds = {{100ms, 1500ms}};
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  read.answer = Answer::kStale;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
}

TEST_F(JudgeTest, ChecksTheReadsOfASubscribersOwnMemoryAndReportsTheirAge) {
  read_with(brief.probes[0], 70);
  std::vector<Read>& local = evidence.lives[1].local_reads;
  local = {evidence.lives[1].reads[0]};
  local[0].answer = Answer::kStale;
  local[0].age = 600ms;
  local[0].bytes = totals(20)[raw(brief.probes[0])].bytes;
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  EXPECT_EQ(verdict().get("own_age_p99_ms"), 600);
  local[0].age = 590ms;
  EXPECT_EQ(verdict().get("false_fresh"), 1);
  local[0].age = kNever;
  EXPECT_EQ(verdict().get("own_age_p99_ms"), std::nullopt);
}

TEST_F(JudgeTest, ATickIsAppliedAndAcknowledgedOnlyWhenAllOfItIs) {
  for (LifeEvidence& life : evidence.lives) {
    std::ranges::for_each(std::span(life.streams[0].updates).first(199), [](Published& it) { it.complete = false; });
  }
  // Every tick had a part applied after 1 ms, and the rest with the last tick.
  EXPECT_EQ(verdict().get("apply_p50_ms"), 491);
  EXPECT_EQ(verdict().get("ack_p50_ms"), 493);
}

TEST_F(JudgeTest, FindsTheTimesThatCountsWaitedForLongerThanATick) {
  LifeEvidence& life = evidence.lives[0];
  std::vector<Published>& updates = life.streams[0].updates;
  std::ranges::for_each(updates, [](Published& it) { it.sent = it.saved; });
  EXPECT_THAT(holds_of(life, 0), IsEmpty());
  std::ranges::for_each(std::span(updates).subspan(20, 39), [](Published& it) { it.complete = false; });
  updates.resize(195);
  EXPECT_THAT(holds_of(life, 0),
              testing::ElementsAre(testing::FieldsAre(110ms, 303ms), testing::FieldsAre(980ms, kNever)));
}

TEST_F(JudgeTest, CountsAReplicasWakeUpsAndItsDatagramsOtherThanRollups) {
  evidence.lives[0].usage = {.elapsed = 1s, .waits = 150};
  evidence.lives[0].metrics = {{"datagrams_received", 6300}, {"received_rollups", 5800}};
  EXPECT_EQ(verdict().get("wakeups_per_tick"), 1.5);
  EXPECT_EQ(verdict().get("datagrams_per_tick"), 5);
}

TEST_F(JudgeTest, TimesEveryTickOfALateFeed) {
  LifeEvidence& life = evidence.lives[0];
  life.feeds = {{}, {10ms, 1000ms, 100, 1}};
  life.streams[0].updates = {{1, 1, true, 1003ms}};
  life.samples = {{{0, Life{7}, 1}, 1001ms}};
  // The slowest hundredth of 400 ticks are the four oldest of the late hundred.
  EXPECT_EQ(verdict().get("ack_p99_ms"), 953);
  EXPECT_EQ(verdict().get("tick_late_p99_ms"), 950);
  EXPECT_GT(verdict().get("apply_p99_ms"), 900);
}

TEST_F(JudgeTest, CountsOnlyTheEntriesThatTheSlowestSubscriberHadInTime) {
  for (LifeEvidence& life : evidence.lives) {
    life.timely_positions = {{0, Life{7}, 200}, {1, Life{7}, 200}};
  }
  evidence.lives[2].timely_positions[1].number = 100;
  EXPECT_EQ(verdict().get("entries_per_s"),
            evidence.lives[0].streams[0].entries_before(200) + evidence.lives[1].streams[0].entries_before(100));
}

TEST_F(JudgeTest, CatchesAFreshAnswerGivenWithoutAnOldUpdate) {
  evidence.lives[1].latecomers = {{{2, Life{7}, 137}, 710ms}, {{2, Life{7}, 136}, 704ms}};
  EXPECT_EQ(verdict().get("false_fresh"), 0);
  evidence.lives[1].latecomers[1].at = 706ms;
  EXPECT_EQ(verdict().get("false_fresh"), 1);
}

TEST_F(JudgeTest, SkippedAndRefusedReadsAreNotFreshUnlessTheNodeIsDown) {
  evidence.lives[0].reads[0].answer = Answer::kSkipped;
  evidence.lives[1].reads[0].answer = Answer::kRefused;
  EXPECT_EQ(verdict().get("fresh_share"), 0.5);
  EXPECT_EQ(verdict().get("fresh_share_worst"), 0);
  fault(Role::kReplica, 1, 650ms, 700ms, 720ms);
  EXPECT_EQ(verdict().get("fresh_share"), 2.0 / 3);
  EXPECT_EQ(verdict().get("catch_up_ms"), 20);
}

TEST_F(JudgeTest, TimesAFloodAtItsSlowestSubscriber) {
  evidence.lives[2].flags[0].at = 540ms;
  EXPECT_EQ(verdict().get("flag_p50_ms"), 40);
}

TEST_F(JudgeTest, CatchesAFloodThatOneSubscriberMissed) {
  evidence.lives[2].flags.clear();
  EXPECT_EQ(verdict().get("missed_floods"), 1);
  fault(Role::kReplica, 2, 400ms, 450ms, 510ms);
  EXPECT_EQ(verdict().get("missed_floods"), 0);
  EXPECT_EQ(verdict().get("floods_judged"), 1);
}

TEST_F(JudgeTest, ExcusesAFloodOnlyNearAnOutage) {
  evidence.lives[2].flags.clear();
  fault(Role::kSwitch, 0, 100ms, 700ms, 700ms);
  fault(Role::kSwitch, 1, 200ms, 290ms, 295ms);
  EXPECT_EQ(verdict().get("missed_floods"), 1);
  fault(Role::kSwitch, 1, 296ms, 298ms, 305ms);
  EXPECT_EQ(verdict().get("missed_floods"), 0);
  EXPECT_EQ(verdict().get("floods_excused"), 1);
}

TEST_F(JudgeTest, ExcusesAFloodThatFaultsPutUnderTheThreshold) {
  evidence.lives[2].flags.clear();
  fault(Role::kReplica, 0, 400ms, 700ms, 700ms);
  EXPECT_EQ(verdict().get("missed_floods"), 1);
  fault(Role::kReplica, 1, 400ms, 700ms, 700ms);
  EXPECT_EQ(verdict().get("missed_floods"), 0);
}

TEST_F(JudgeTest, ExcusesNoFloodForADeafIngressOrALateFault) {
  evidence.lives[2].flags.clear();
  fault(Role::kReplica, 0, 400ms, 700ms, 700ms);
  fault(Role::kReplica, 1, 400ms, 700ms, 700ms, Harm::kDeafen);
  fault(Role::kReplica, 3, 560ms, 700ms, 700ms);
  EXPECT_EQ(verdict().get("missed_floods"), 1);
}

TEST_F(JudgeTest, ExcusesAFloodWhileEveryAggregatorIsDown) {
  brief.scenario.cluster.aggregators = 2;
  evidence.lives[2].flags.clear();
  fault(Role::kAggregator, 0, 100ms, 700ms, 700ms);
  EXPECT_EQ(verdict().get("missed_floods"), 1);
  fault(Role::kAggregator, 1, 400ms, 450ms, 450ms);
  EXPECT_EQ(verdict().get("floods_excused"), 1);
}

TEST_F(JudgeTest, AFlagMoreThanASecondLateIsAMiss) {
  evidence.lives[2].flags[0].at = 1510ms;
  EXPECT_EQ(verdict().get("missed_floods"), 0);
  evidence.lives[2].flags[0].at = 1530ms;
  EXPECT_EQ(verdict().get("missed_floods"), 1);
  EXPECT_EQ(verdict().get("floods_judged"), 1);
  EXPECT_EQ(verdict().get("flag_worst_ms"), 1030);
}

TEST_F(JudgeTest, DeadWitnessesAndThrottlesExcuseNoFlood) {
  evidence.lives[2].flags.clear();
  for (const int witness : {0, 1, 2}) {
    fault(Role::kWitness, witness, 0ms, 1000ms, 1000ms);
  }
  brief.faults = {{.harm = Harm::kThrottle, .nodes = nodes_of(brief.scenario.cluster), .datagrams_per_s = 1}};
  const Report report = verdict();
  EXPECT_EQ(report.get("missed_floods"), 1);
  EXPECT_EQ(report.get("floods_excused"), 0);
  EXPECT_EQ(report.get("reads_judged"), 4);
}

TEST_F(JudgeTest, DeadSwitchesExcuseAHotPrefixAndDeadWitnessesDoNot) {
  brief.scenario.detect.threshold_gbps = 0.012;
  perform();
  evidence.lives[2].flags.clear();
  const Report healthy = verdict();
  ASSERT_GE(healthy.get("hot_prefixes"), 1);
  ASSERT_GE(healthy.get("missed_floods"), healthy.get("hot_prefixes"));
  for (const int witness : {0, 1, 2}) {
    fault(Role::kWitness, witness, 0ms, 1000ms, 1000ms);
  }
  EXPECT_EQ(verdict().get("missed_floods"), healthy.get("missed_floods"));
  fault(Role::kSwitch, 0, 0ms, 1000ms, 1000ms);
  fault(Role::kSwitch, 1, 100ms, 900ms, 900ms);
  EXPECT_EQ(verdict().get("missed_floods"), 0);
}

TEST_F(JudgeTest, TheExcuseEndsWithAPauseHoweverLongTheTotalsTakeToCatchUp) {
  brief.scenario.cluster.aggregators = 1;
  evidence.lives[2].flags.clear();
  for (const NodeId node : nodes_of(brief.scenario.cluster)) {
    fault(node.role, node.id, 100ms, 290ms, 900ms, Harm::kPause);
  }
  EXPECT_EQ(verdict().get("missed_floods"), 1);
  EXPECT_EQ(verdict().get("floods_excused"), 0);
  evidence.spells.back().healed = 310ms;
  EXPECT_EQ(verdict().get("floods_excused"), 1);
}

TEST_F(JudgeTest, ANodeThatIsStruckWhileItStartsWorksOnlyOnceItServes) {
  brief.scenario.cluster.aggregators = 1;
  evidence.lives[2].flags.clear();
  fault(Role::kAggregator, 0, 150ms, 200ms, 400ms, Harm::kPause);
  EXPECT_EQ(verdict().get("floods_excused"), 0);
  fault(Role::kAggregator, 0, 50ms, 100ms, 400ms);
  EXPECT_EQ(verdict().get("floods_excused"), 1);
}

TEST_F(JudgeTest, ReplicasThatTakeUpdatesNeedAggregatorsForFlagsAndNotForTotals) {
  brief.scenario.cluster.aggregators = 1;
  brief.scenario.cluster.prefers_updates = true;
  evidence.spells = {{{Role::kAggregator, 0}, 100ms}};
  evidence.lives[1].drained = false;
  EXPECT_EQ(verdict().get("floods_excused"), 1);
  EXPECT_THAT(verdict().problems, Contains(HasSubstr("did not get all of their counts saved")));
}

TEST_F(JudgeTest, TimesTheDrainFromTheEndOfEachKindOfOutage) {
  brief.scenario.cluster.aggregators = 3;
  evidence.lives[0].streams[0].holds = {{110ms, 600ms}};
  for (const auto& [role, too_many] : {std::pair(Role::kSwitch, 2), {Role::kWitness, 2}, {Role::kAggregator, 3}}) {
    evidence.spells.clear();
    for (int id = 0; id < too_many; ++id) {
      EXPECT_EQ(verdict().get("drain_ms"), 0);
      fault(role, id, 100ms, 200ms, 300ms);
    }
    EXPECT_EQ(verdict().get("drain_ms"), 400);
  }
}

TEST_F(JudgeTest, TimesTheDrainFromTheEndOfAThrottleAPauseAndTheTraffic) {
  evidence.lives[0].streams[0].holds = {{110ms, 600ms}};
  for (const Harm harm : {Harm::kThrottle, Harm::kPause}) {
    brief.faults = {{100ms, 250ms, harm}};
    EXPECT_EQ(verdict().get("drain_ms"), 350);
  }
  evidence.lives[1].streams[0].holds = {{1000ms, 1700ms}};
  EXPECT_EQ(verdict().get("drain_ms"), 700);
}

TEST_F(JudgeTest, TimesTheDrainOfAPublisherThatWakesLate) {
  brief.faults = {{100ms, 250ms, Harm::kPause}};
  LifeEvidence& life = evidence.lives[0];
  std::ranges::for_each(std::span(life.feeds).subspan(11, 20), [](Feed& feed) { feed.now = 300ms; });
  life.streams[0].holds = {{300ms, 600ms}};
  EXPECT_EQ(verdict().get("drain_ms"), 350);
}

TEST_F(JudgeTest, TimesReadsFromWhenTheyWereDue) {
  evidence.lives[0].reads[0].due = 698ms;
  EXPECT_EQ(verdict().get("read_p99_ms"), 7);
  evidence.lives[1].reads[0] = {.due = 600ms, .asked = 705ms, .answered = 705ms, .answer = Answer::kSkipped};
  EXPECT_EQ(verdict().get("read_p99_ms"), 105);
}

TEST_F(JudgeTest, CountsTheDatagramsOfStampingSwitchesAndListsThemByKind) {
  brief.scenario.length = 2s;
  for (const NodeId node : {NodeId{Role::kSwitch, 0}, {Role::kSwitch, 1}, {Role::kLeaf, 0}}) {
    LifeEvidence& life = evidence.lives.emplace_back();
    life.node = node;
    life.metrics = {{"datagrams_sent", 700}, {"sent_digests", 200}, {"sent_update", 500}};
  }
  const Report report = verdict();
  EXPECT_EQ(report.get("switch_datagrams_per_s"), 700);
  EXPECT_THAT(report.details, Contains("every switch sent: 700 datagrams a second, update 500.0, digests 200.0"));
}

TEST_F(JudgeTest, CatchesAFinishedFloodThatIsFlaggedAgain) {
  evidence.lives[2].flags.push_back({brief.attacks[kFlood].key, 900ms});
  EXPECT_EQ(verdict().get("false_flags"), 1);
}

// At twice the threshold, 0.9 of what a window of 20 ms may hold has passed after 9 ms.
TEST_F(JudgeTest, CatchesAFlagThatComesBeforeEnoughTrafficEvenIfARightOneFollows) {
  std::vector<Flag>& flags = evidence.lives[2].flags;
  flags.insert(flags.begin(), {brief.attacks[kFlood].key, 509ms});
  EXPECT_EQ(verdict().get("false_flags"), 0);
  flags.front().at -= 1us;
  EXPECT_EQ(verdict().get("false_flags"), 1);
}

TEST_F(JudgeTest, CatchesFlagsOnACrowdOnAColdPrefixAndBeforeAFlood) {
  const Key cold = Traffic(brief.scenario).shared_key(5000, 0);
  evidence.lives[1].flags = {{brief.attacks[kCrowd].key, 600ms}, {cold, 100ms}, {brief.attacks[kFlood].key, 499ms}};
  EXPECT_EQ(verdict().get("false_flags"), 3);
}

TEST_F(JudgeTest, DemandsHotPrefixesAndLeavesWarmOnesUnjudged) {
  brief.scenario.detect.threshold_gbps = 0.012;
  perform();
  const Traffic traffic(brief.scenario);
  evidence.lives[0].flags.push_back({traffic.shared_key(20, 50), 100ms});
  const Report report = verdict();
  EXPECT_EQ(report.get("false_flags"), 0);
  EXPECT_GE(report.get("hot_prefixes"), 1);
  for (LifeEvidence& life : evidence.lives) {
    life.flags.push_back({traffic.shared_key(0, 50), 20ms});
  }
  EXPECT_EQ(verdict().get("missed_floods"), *report.get("missed_floods") - 1);
  evidence.lives[3].flags.back().at = 1100ms;
  EXPECT_EQ(verdict().get("missed_floods"), report.get("missed_floods"));
}

TEST_F(JudgeTest, FailsANodeThatNeverServesAgain) {
  evidence.spells.push_back({{Role::kWitness, 1}, 100ms, 200ms});
  EXPECT_THAT(verdict().problems, Contains(HasSubstr("witness 1, back at 0.20 s, never served")));
}

TEST_F(JudgeTest, AWitnessThatIsGoneForGoodExcusesNoOther) {
  fault(Role::kWitness, 0, 50ms, kNever, kNever);
  evidence.spells.push_back({{Role::kWitness, 1}, 100ms, 200ms});
  evidence.lives[0].drained = false;
  EXPECT_THAT(verdict().problems, Contains(HasSubstr("witness 1, back at 0.20 s, never served")));
  EXPECT_THAT(verdict().problems, Contains(HasSubstr("did not get all of their counts saved")));
}

TEST_F(JudgeTest, ChargesTheRunOnlyItsShareOfALateMeasurement) {
  evidence.lives[0].usage = {.elapsed = 4s, .user = 1s, .system = 1s};
  evidence.lives[1].usage = {.elapsed = 500ms, .user = 250ms};
  EXPECT_EQ(verdict().get("total_cores"), 0.75);
}

TEST_F(JudgeTest, HoldsTheReportToItsExpectations) {
  brief.scenario.expect = {{"flag_p99_ms", true, 15}, {"ack_p99_ms", true, 2}, {"evictions", false, 1}};
  EXPECT_THAT(verdict().problems,
              testing::ElementsAre("ack_p99_ms is 3, expected at most 2", "evictions is 0, expected at least 1"));
}

TEST_F(JudgeTest, EvidenceIsTheSameAfterTravellingBetweenHosts) {
  kill_a_publisher(55, 55);
  evidence.lives[0].metrics = {{"evictions", 5}};
  const Report before = verdict();
  const std::string message = pack(evidence);
  evidence = unpack<RunEvidence>(message);
  EXPECT_EQ(unpack<Report>(pack(verdict())).figures, before.figures);
  EXPECT_THROW(unpack<RunEvidence>(message.substr(0, message.size() - 1)), Error);
}

}  // namespace
}  // namespace tallycast::bench
