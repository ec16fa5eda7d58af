// What is saved reaches every replica, whoever is left to say so. Each rule has a mutant in mutants/, which must fail
// here.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// Each runs under several timings.
class SpreadingRules : public testing::TestWithParam<std::uint64_t> {
 protected:
  /// Three replicas, of which these take updates and the rest sums.
  static Plan plan(const std::set<NodeId>& takers_of_updates) {
    Plan plan = with_sums(small_plan(3), 1);
    plan.seed = GetParam();
    for (const NodeId replica : takers_of_updates) {
      plan.cluster.replicas[index_of(replica)].takes = Takes::kUpdates;
    }
    return plan;
  }

  static void kill_all(Script& sim, std::initializer_list<NodeId> nodes) {
    for (const NodeId node : nodes) {
      sim.hosts.kill(node);
    }
  }

  static void require_everywhere(Script& sim) {
    sim.run_for(kRecoveryBound);
    for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
      if (sim.hosts.process(replica).running() && sim.total(replica) != kCounts) {
        throw Violation("P3", "{} lacks a saved update after 1 s", name_of(replica));
      }
    }
  }

  /// From now on the first witness gets updates, and no word of any other disk.
  static void keep_in_the_dark(Script& sim) {
    sim.fabric.drop(from({kW1, kW2}) & to({kW0}) & of_kind({Kind::kDisk, Kind::kVectorPage}));
    sim.fabric.drop(to({kW0}) & of_kind({Kind::kProgress}) & ~signed_by(kW0));
  }
};

INSTANTIATE_TEST_SUITE_P(, SpreadingRules, testing::Values(1, 2, 3, 4));

TEST_P(SpreadingRules, TheLastWitnessLearnsFromAPublisherWhatWasAcknowledged) {
  SumsScript sim(plan({}));
  keep_in_the_dark(sim);
  sim.fabric.drop(of_kind({Kind::kRollup}) & ~signed_by(kW0));
  sim.hosts.replica(kR0).add(0, {kKey, kCounts});
  ASSERT_TRUE(sim.run_until([&] { return sim.saved(kR0); }, 100ms));
  kill_all(sim, {kW1, kW2, kS0, kS1});
  require_everywhere(sim);
}

TEST_P(SpreadingRules, TheLastWitnessLearnsFromAnyTotalsWhatIsSaved) {
  for (const bool takes_updates : {false, true}) {
    SumsScript sim(plan(takes_updates ? std::set{kR1} : std::set<NodeId>{}));
    sim.fabric.drop(of_kind({Kind::kRollup}) & ~signed_by(kW0) & to({kR2}));
    // Replica 2 would otherwise take its peer's totals.
    sim.fabric.drop(of_kind({Kind::kVectorPage}) & from({kR1}) & to({kR2}));
    keep_in_the_dark(sim);
    sim.fabric.drop(of_kind({Kind::kDigest}) & to({kR0}));
    sim.publish(kR0);
    sim.hosts.kill(kR0);
    ASSERT_TRUE(sim.run_until([&] { return sim.total(kR1) == kCounts; }, 2s));
    kill_all(sim, {kW1, kW2});
    require_everywhere(sim);
  }
}

TEST_P(SpreadingRules, WithNoWitnessATakerOfSumsTakesAPeersTotals) {
  for (const bool takes_updates : {false, true}) {
    SumsScript sim(plan(takes_updates ? std::set{kR1} : std::set<NodeId>{}));
    sim.fabric.drop(of_kind({Kind::kRollup}) & to({kR0, kR2}));
    sim.publish(kR0);
    ASSERT_TRUE(sim.run_until([&] { return sim.total(kR1) == kCounts; }, kRecoveryBound));
    kill_all(sim, {kW0, kW1, kW2, kS0, kS1});
    require_everywhere(sim);
    sim.finish();
  }
}

TEST_P(SpreadingRules, WithNoWitnessATakerOfUpdatesTakesTheTotalsOfATakerOfSums) {
  SumsScript sim(plan({kR1}));
  const Fabric::RuleId deaf = sim.fabric.drop(to({kR1}) & counts());
  sim.publish(kR0);
  ASSERT_TRUE(sim.run_until([&] { return sim.total(kR2) == kCounts; }, kRecoveryBound));
  kill_all(sim, {kW0, kW1, kW2});
  sim.fabric.lift(deaf);
  require_everywhere(sim);
  sim.finish();
}

// The longest absence outlasts what publishers keep, so it takes a replica's totals as well.
TEST_P(SpreadingRules, TakersOfSumsGiveBackAllThatTwoLostDisksHad) {
  for (const Duration absence : {0ms, 300ms, 4000ms}) {
    SumsScript sim(busy(plan({}), 20));
    sim.hosts.kill(kW2);
    sim.run_for(absence);
    sim.publish(kR0, Key{1});
    const Time published = sim.world.now();
    ASSERT_TRUE(sim.run_until([&] { return sim.hosts.replica(kR0).waiting_since() > published; }, 100ms));
    kill_all(sim, {kW0, kW1});
    sim.hosts.folder(kW0) = {};
    sim.hosts.folder(kW1) = {};
    sim.run_for(3s);
    for (const NodeId witness : {kW0, kW1, kW2}) {
      sim.hosts.start(witness);
    }
    if (!sim.run_until([&] { return sim.ready(kW0) && sim.ready(kW1) && sim.ready(kW2); }, 5s)) {
      throw Violation("P10", "saving does not resume");
    }
    sim.finish();
    EXPECT_EQ(sim.total(kR2, Key{1}), kCounts);
  }
}

TEST_P(SpreadingRules, NodesSayWhatIsSavedOnlyWhileSavingHasStoppedAndSeldom) {
  SumsScript sim(busy(plan({kR1}), 500));
  std::map<NodeId, int> sent;
  sim.fabric.drop(of_kind({Kind::kSummed}) & [&sent](const Packet& packet) {
    ++sent[packet.from];
    return false;
  });
  sim.run_for(1s);
  EXPECT_TRUE(sent.empty());
  kill_all(sim, {kW1, kW2});
  for (int second = 0; second < 3; ++second) {
    sim.run_for(1s);
    EXPECT_FALSE(sent.empty());
    // Five times a second a replica tells three witnesses and one peer, and a witness answers three replicas.
    for (const auto& [node, frames] : std::exchange(sent, {})) {
      EXPECT_LE(frames, role_of(node) == Role::kWitness ? 15 : 20) << name_of(node);
    }
  }
}

TEST(Spreading, TheLastWitnessAsksHundredsOfReplicasWhatIsSavedAtABoundedRate) {
  SumsScript sim(with_sums(small_plan(160), 1));
  sim.hosts.kill(kW1);
  sim.hosts.kill(kW2);
  int frames = 0;
  std::set<NodeId> asked;
  sim.fabric.drop(of_kind({Kind::kSummed}) & from({kW0}) & [&](const Packet& packet) {
    ++frames;
    asked.insert(packet.to);
    return false;
  });
  sim.run_for(400ms);
  EXPECT_EQ(asked.size(), 160);
  frames = 0;
  sim.run_for(2s);
  EXPECT_LE(frames, 2500);
}

TEST_P(SpreadingRules, ATakerOfUpdatesAddsOnlyWhatTwoDisksHave) {
  SumsScript sim(plan({kR0, kR1, kR2}));
  sim.stall(kW1, 300ms);
  sim.stall(kW2, 300ms);
  sim.publish(kR0);
  sim.run_for(100ms);
  EXPECT_EQ(sim.total(kR1), Counts{});
  sim.run_for(200ms);
  require_everywhere(sim);
}

TEST_P(SpreadingRules, ATakerOfUpdatesIsStaleWhileAStampedUpdateWaitsForTheDisks) {
  SumsScript sim(busy(plan({kR0, kR1, kR2}), 5));
  sim.world.flawless = true;
  sim.stall(kW1, 100ms);
  sim.stall(kW2, 100ms);
  sim.run_for(80ms);
  EXPECT_FALSE(sim.fresh(kR0));
}

TEST_P(SpreadingRules, ImagesLeaveNoTraceInTheRollups) {
  Plan logged = busy(plan({}), 20);
  logged.cluster.tuning.witness_log_bytes = 4096;
  SumsScript sim(std::move(logged));
  const std::uint64_t wholes = sim.hosts.sum(&Metrics::snapshots_installed);
  const std::uint64_t checkpoints = sim.metrics(kW0).checkpoints;
  sim.run_for(5s);
  EXPECT_GT(sim.metrics(kW0).checkpoints, checkpoints + 20);
  EXPECT_EQ(sim.hosts.sum(&Metrics::snapshots_installed), wholes);
  sim.restart(kW0, Fate::kKept);
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
