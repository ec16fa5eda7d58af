// Replicas that take sums agree with those that take updates while nothing can be saved.
#include <gtest/gtest-spi.h>

#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

constexpr Counts kTwice{2 * kCounts.bytes, 2 * kCounts.packets};

/// Replica 1 takes updates, and the other two take sums.
Plan mixed(std::size_t aggregators) {
  Plan plan = with_sums(small_plan(3), aggregators);
  plan.cluster.replicas[1].takes = Takes::kUpdates;
  return plan;
}

void kill_all(Script& sim, std::initializer_list<NodeId> nodes) {
  for (const NodeId node : nodes) {
    sim.hosts.kill(node);
  }
}

/// What a client gets, which is nothing if it is refused.
std::optional<Counts> read_local(Script& sim, NodeId replica) {
  const auto totals = sim.hosts.replica(replica).client()->read_local(0, {kKey});
  return totals ? std::optional(totals->at(0)) : std::nullopt;
}

std::optional<Counts> read(Script& sim, NodeId replica) {
  const auto total = std::make_shared<std::optional<Counts>>();
  sim.hosts.replica(replica).client()->read(0, {kKey}, [total](const Answer& answer) { *total = answer.totals.at(0); });
  sim.run_for(100ms);
  return *total;
}

TEST(SplitTotals, TakersOfUpdatesAndOfSumsAgreeWhileTwoWitnessesAreDown) {
  SumsScript sim(mixed(1));
  kill_all(sim, {kW1, kW2});
  sim.publish(kR0);
  sim.run_for(kRecoveryBound - 20ms);
  for (const NodeId replica : {kR0, kR1, kR2}) {
    EXPECT_EQ(sim.total(replica), kCounts);
  }
  sim.finish();
  EXPECT_EQ(sim.total(kR0), kCounts);
}

TEST(SplitTotals, TheyAgreeWhileTwoDisksAreStalled) {
  SumsScript sim(mixed(2));
  sim.stall(kW1, 3s);
  sim.stall(kW2, 3s);
  sim.publish(kR0);
  sim.run_for(kRecoveryBound - 20ms);
  EXPECT_EQ(sim.total(kR1), kCounts);
  EXPECT_EQ(sim.total(kR2), kCounts);
  sim.finish();
}

// An aggregator cannot start without two witnesses.
TEST(SplitTotals, TheyAgreeWhenTheAggregatorRestartsMeanwhile) {
  for (const NodeId third : {kW0, kW1}) {
    SumsScript sim(mixed(1));
    sim.publish(kR0);
    kill_all(sim, {kW1, kW2, third});
    sim.restart(kA0, Fate::kKept);
    sim.publish(kR0);
    sim.run_for(kRecoveryBound - 20ms);
    for (const NodeId replica : {kR0, kR1, kR2}) {
      EXPECT_EQ(sim.total(replica), kTwice);
    }
    sim.finish();
    EXPECT_EQ(sim.total(kR0), kTwice);
  }
}

TEST(SplitTotals, TheLastWitnessLevelsTakersOfSumsThatHaveNoAggregator) {
  SumsScript sim(with_sums(small_plan(2), 1));
  sim.fabric.drop(of_kind({Kind::kRollup}) & to({kR1}));
  sim.publish(kR0);
  ASSERT_TRUE(sim.run_until([&] { return sim.total(kR0) == kCounts; }, kRecoveryBound));
  ASSERT_EQ(sim.total(kR1), Counts{});
  kill_all(sim, {kW1, kW2, kA0});
  sim.run_for(kRecoveryBound);
  EXPECT_EQ(sim.total(kR1), kCounts);
  sim.finish();
}

// One disk does not save it, so the replica must go on offering it.
TEST(SplitTotals, ATailFromOneWitnessDoesNotPassForSaved) {
  SumsScript sim(with_sums(small_plan(2), 1));
  kill_all(sim, {kW1, kW2, kA0});
  sim.publish(kR0);
  sim.run_for(kRecoveryBound);
  ASSERT_EQ(read_local(sim, kR1), kCounts);
  sim.crash(kR0, Fate::kEmpty);
  sim.crash(kW0, Fate::kEmpty);
  sim.finish();
  EXPECT_EQ(sim.total(kR0), kCounts);
}

/// Replica 1 takes the updates of the first of two topics, and no node asks it for any.
Plan with_partial(Plan plan) {
  plan.cluster.variables[0].topics = 2;
  plan.cluster.replicas[1].serves_peers = false;
  plan.topics[1] = {Topic{0}};
  return plan;
}

TEST(SplitTotals, ATakerOfSomeTopicsFetchesFromAnAggregatorWhileAllWitnessesAreDown) {
  SumsScript sim(with_partial(mixed(1)));
  const Fabric::RuleId deaf = sim.fabric.drop(to({kR1}));
  sim.publish(kR0);
  sim.run_for(100ms);
  kill_all(sim, {kW0, kW1, kW2});
  sim.fabric.lift(deaf);
  sim.run_for(kRecoveryBound);
  EXPECT_EQ(sim.total(kR1), kCounts);
  sim.finish();
}

// These two are breaches of P3 that are expected to fail: journal/bugs/141-no-convergence-without-witnesses.md.
TEST(KnownIssues, ReplicasAgreeWhenOnlyDeadWitnessesHaveAnUpdateThatAPartialOnePassedOver) {
  Plan plan = with_partial(small_plan(3));
  const Key of_other_topic{plan.cluster.variables[0].keys - 1};
  Script sim(std::move(plan));
  const Fabric::RuleId deaf = sim.fabric.drop(to({kR0}));
  sim.publish(kR2, of_other_topic);
  sim.publish(kR2);
  kill_all(sim, {kW0, kW1, kW2, kR2});
  sim.fabric.lift(deaf);
  sim.run_for(kRecoveryBound);
  ASSERT_EQ(sim.total(kR1), kCounts);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sim.total(kR0), kCounts), "kR0");
  sim.finish();
}

TEST(KnownIssues, ReplicasAgreeWithoutWitnessesWhenEachHasDroppedAnUpdateThatTheOtherLacks) {
  Script sim(forgetful(small_plan(2)));
  const Fabric::RuleId first = sim.fabric.drop(updates_of(kR0) & to({kR1}));
  const Fabric::RuleId second = sim.fabric.drop(updates_of(kR1) & to({kR0}));
  const Fabric::RuleId images = sim.fabric.drop(of_kind({Kind::kSnapshotPage}));
  sim.publish(kR0);
  for (int round = 0; round < 50; ++round) {
    sim.publish(kR0);
    sim.publish(kR1);
  }
  kill_all(sim, {kW0, kW1, kW2});
  for (const Fabric::RuleId rule : {first, second, images}) {
    sim.fabric.lift(rule);
  }
  sim.run_for(kRecoveryBound);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sim.total(kR0), sim.total(kR1)), "kR0");
  sim.finish();
}

TEST(SplitTotals, ALargerTotalIsRefusedWhileOnlyTheDeadHaveAnUpdateThatAnAnswerHad) {
  for (const bool aggregator_restarts : {false, true}) {
    SumsScript sim(mixed(1));
    sim.fabric.drop(of_kind({Kind::kRollup}));
    sim.fabric.drop(updates_of(kR0) & to({kW0, kR1, kR2}));
    sim.publish(kR0);
    sim.run_for(20ms);
    ASSERT_EQ(read(sim, kR2), kCounts);
    kill_all(sim, {kW1, kW2, kA0, kR0});
    if (aggregator_restarts) {
      sim.restart(kA0, Fate::kKept);
    }
    sim.publish(kR1);
    sim.publish(kR1);
    sim.run_for(3 * kRecoveryBound);
    ASSERT_EQ(sim.total(kR2), kTwice);
    EXPECT_EQ(read_local(sim, kR2), std::nullopt);
    EXPECT_EQ(read(sim, kR2), std::nullopt);
  }
}

// It is refused, which is expected to fail: journal/bugs/1355-read-prefix-refused-with-no-aggregator.md.
TEST(KnownIssues, AKeyThatWasReadIsAnsweredWithNoAggregatorAndOneWitness) {
  SumsScript sim(mixed(1));
  sim.fabric.drop(of_kind({Kind::kRollup}));
  sim.publish(kR0);
  ASSERT_EQ(read(sim, kR2), kCounts);
  kill_all(sim, {kW1, kW2, kA0});
  sim.publish(kR0);
  sim.run_for(kRecoveryBound);
  ASSERT_EQ(sim.total(kR2), kTwice);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_local(sim, kR2), kTwice), "read_local");
}

// A known breach of P3, which is expected to fail: journal/bugs/2502-no-convergence-with-no-aggregator.md.
TEST(KnownIssues, TakersOfSumsConvergeWithNoAggregatorWhileSavingWorks) {
  SumsScript sim(mixed(1));
  sim.hosts.kill(kA0);
  sim.publish(kR0);
  sim.run_for(kRecoveryBound);
  ASSERT_EQ(sim.total(kR1), kCounts);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sim.total(kR2), kCounts), "sim.total(kR2)");
}

class BusySplitTotals : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(, BusySplitTotals, testing::Range(1, 9));

TEST_P(BusySplitTotals, TheyAgreeUnderLossWithTwoOrThreeWitnessesDown) {
  Plan plan = mixed(3);
  plan.seed = GetParam();
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{4} << 20U;
  SumsScript sim(busy(std::move(plan), 300));
  sim.fabric.weather = {.loss = 0.05, .loss_burst = 3, .jitter = 1ms};
  sim.run_for(GetParam() * 50ms);
  kill_all(sim, {kW1, kW2, GetParam() % 2 == 0 ? kW0 : kW1});
  sim.run_for(GetParam() * 20ms);
  sim.await_convergence(false, true);
  sim.finish();
}

TEST(SplitTotals, AnUpdateThatOnlyATakerOfSumsStillHasReachesAll) {
  SumsScript sim(mixed(1));
  kill_all(sim, {kW1, kW2});
  sim.fabric.drop(updates_of(kR0) & to({kW0, kR1}));
  sim.publish(kR0);
  sim.run_for(kRecoveryBound);
  ASSERT_EQ(sim.total(kR2), kCounts);
  ASSERT_EQ(sim.total(kR1), Counts{});
  sim.crash(kR0, Fate::kEmpty);
  sim.hosts.kill(kA0);
  sim.finish();
  for (const NodeId replica : {kR0, kR1, kR2}) {
    EXPECT_EQ(sim.total(replica), kCounts);
  }
}

TEST(SplitTotals, NoReadGoesBackToAnAggregatorThatLacksWhatALocalReadShowed) {
  SumsScript sim(mixed(2));
  kill_all(sim, {kW1, kW2});
  sim.publish(kR0);
  sim.run_for(kRecoveryBound);
  ASSERT_EQ(read_local(sim, kR2), kCounts);
  EXPECT_EQ(read(sim, kR2), kCounts);
  sim.finish();
}

// Replica 1 reads from the second aggregator, and has its rollups from the first.
TEST(SplitTotals, LocalAndOrdinaryReadsAreBothAnsweredInAnOutageOfSaving) {
  SumsScript sim(with_sums(small_plan(2), 2));
  sim.publish(kR0);
  kill_all(sim, {kW1, kW2});
  sim.publish(kR0);
  sim.run_for(kRecoveryBound);
  for (int round = 0; round < 3; ++round) {
    EXPECT_TRUE(read(sim, kR1).has_value());
    EXPECT_EQ(read_local(sim, kR1), kTwice);
    EXPECT_EQ(read(sim, kR1), kTwice);
  }
  sim.finish();
}

TEST(SplitTotals, NothingIsFetchedWhileSavingWorks) {
  SumsScript sim(with_sums(small_plan(2), 2));
  sim.hosts.kill(kW2);
  sim.run_for(2s);
  EXPECT_EQ(sim.metrics(kR0).vectors_fetched, 0U);
  kill_all(sim, {kA0, kA1});
  sim.run_for(2s);
  EXPECT_EQ(sim.metrics(kR0).vectors_fetched, 0U);
}

}  // namespace
}  // namespace tallycast::sim
