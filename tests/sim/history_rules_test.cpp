// Old and empty folders at several witnesses. Every check is on, so a receipt or an answer that lacks a saved update
// fails the test.
#include "sim/script.hpp"
#include "sim/world/old_folders.hpp"

namespace tallycast::sim {
namespace {

constexpr std::array kAllWitnesses{kW0, kW1, kW2};
constexpr std::array kAllReplicas{kR0, kR1, kR2};

/// The witnesses' folders are copied, and then kCounts is saved. The parameter is the seed.
class HistoryRules : public testing::TestWithParam<std::uint64_t> {
 protected:
  static Plan plan() {
    Plan plan = forgetful(small_plan(3));
    plan.seed = GetParam();
    return plan;
  }

  HistoryRules() {
    for (const NodeId witness : kAllWitnesses) {
      hidden[witness] = sim.hosts.process(witness).medium;
    }
  }
  void save() {
    sim.publish(kR0);
    sim.run_for(kUntilMarked);
  }
  void kill(std::span<const NodeId> nodes) {
    std::ranges::for_each(nodes, [this](NodeId node) { sim.hosts.kill(node); });
  }
  void start(std::span<const NodeId> nodes) {
    std::ranges::for_each(nodes, [this](NodeId node) { sim.hosts.start(node); });
  }
  void swap_folders(std::span<const NodeId> witnesses) {
    kill(kAllWitnesses);
    for (const NodeId witness : witnesses) {
      std::swap(hidden[witness], sim.hosts.folder(witness));
    }
    start(kAllWitnesses);
  }
  /// Only replica 1 is left with what witnesses 0 and 1 had saved.
  void lose_two_folders() {
    sim.hosts.kill(kW2);
    save();
    kill(std::array{kR0, kR2});
    hidden.clear();
    swap_folders(std::array{kW0, kW1});
  }
  bool accept_loss() {
    return sim.run_until([this] { return sim.hosts.process(kW0).accept_loss(); }, 1s);
  }
  [[nodiscard]] bool waits() const {
    return std::ranges::none_of(kAllWitnesses, [this](NodeId witness) { return sim.ready(witness); });
  }
  void expect_all_saved() {
    ASSERT_TRUE(sim.run_until([this] { return !waits(); }, 10s));
    kill(kAllReplicas);
    sim.finish();
    EXPECT_EQ(sim.total(kR2), kCounts);
  }

  Script sim{plan()};
  std::map<NodeId, Medium> hidden;
};

INSTANTIATE_TEST_SUITE_P(, HistoryRules, testing::Range<std::uint64_t>(1, 5));

TEST_P(HistoryRules, MarksShowThreeOldFoldersAfterAPowerCut) {
  save();
  kill(kAllReplicas);
  swap_folders(kAllWitnesses);
  start(kAllReplicas);
  sim.run_for(3s);
  EXPECT_TRUE(waits());
  swap_folders(kAllWitnesses);
  expect_all_saved();
}

TEST_P(HistoryRules, TwoOldFoldersShowThoughTheThirdCoversEveryMark) {
  sim.run_for(kUntilMarked);
  sim.hosts.kill(kW2);
  sim.publish(kR0);
  kill(kAllReplicas);
  swap_folders(std::array{kW0, kW1});
  start(kAllReplicas);
  sim.run_for(3s);
  EXPECT_TRUE(waits());
  swap_folders(std::array{kW0});
  expect_all_saved();
}

TEST_P(HistoryRules, AReplicaWithNoMarkDoesNotSpeakForTheRest) {
  save();
  kill(kAllReplicas);
  swap_folders(kAllWitnesses);
  sim.restart(kR2, Fate::kEmpty);
  sim.run_for(10s);
  EXPECT_TRUE(waits());
}

TEST_P(HistoryRules, ExcusingSilentReplicasAtOneWitnessKeepsTheHistory) {
  save();
  kill(kAllReplicas);
  swap_folders({});
  sim.run_for(3s);
  ASSERT_TRUE(waits());
  ASSERT_TRUE(accept_loss());
  ASSERT_TRUE(sim.run_until([this] { return sim.ready(kW1) && sim.ready(kW2); }, 1s));
  EXPECT_EQ(sim.hosts.process(kW1).status().history.value().origin, "founded");
  // It holds for one start only.
  sim.run_for(100ms);
  kill(std::array{kW1, kW2});
  start(kAllWitnesses);
  sim.run_for(3s);
  EXPECT_FALSE(sim.ready(kW1));
  start(kAllReplicas);
  expect_all_saved();
}

TEST_P(HistoryRules, AnAcceptedLossWaitsForASlowFetchAndAStalledWitness) {
  const Fabric::RuleId slow = sim.fabric.drop(of_kind({Kind::kSnapshotPage}));
  lose_two_folders();
  ASSERT_TRUE(accept_loss());
  sim.run_for(5s);
  sim.hosts.process(kW0).pause(true);
  sim.run_for(5s);
  sim.hosts.process(kW0).pause(false);
  sim.run_for(1s);
  EXPECT_TRUE(waits());
  sim.fabric.lift(slow);
  expect_all_saved();
}

TEST_P(HistoryRules, AHolderThatStallsInAFetchIsNotGivenUp) {
  const Fabric::RuleId slow = sim.fabric.drop(of_kind({Kind::kSnapshotPage}));
  lose_two_folders();
  ASSERT_TRUE(accept_loss());
  sim.run_for(1s);
  sim.hosts.process(kR1).pause(true);
  sim.run_for(10s);
  sim.fabric.lift(slow);
  sim.hosts.process(kR1).pause(false);
  sim.run_for(1s);
  EXPECT_TRUE(waits());
  ASSERT_TRUE(accept_loss());
  expect_all_saved();
}

TEST(AbandonedHistory, ItsReplicasGiveNoTotalsAndAreNotReady) {
  for (const Plan& plan : {small_plan(2), with_sums(small_plan(2), 1)}) {
    Script sim(plan);
    sim.publish(kR0);
    sim.hosts.kill(kR0);
    sim.hosts.process(kR1).pause(true);
    for (const NodeId witness : kAllWitnesses) {
      sim.hosts.kill(witness);
      sim.hosts.folder(witness) = {};
      sim.hosts.start(witness);
    }
    sim.run_for(1s);
    ASSERT_TRUE(sim.hosts.process(kW0).accept_loss());
    // The new history owes nothing of the old one.
    sim.world.histories[0].saved.clear();
    ASSERT_TRUE(sim.run_until([&] { return sim.ready(kW0) && sim.ready(kW1); }, 10s));
    sim.hosts.process(kR1).pause(false);
    sim.run_for(1s);
    EXPECT_FALSE(sim.ready(kR1));
    EXPECT_FALSE(sim.hosts.replica(kR1).ask());
  }
}

TEST(PowerCut, HalfOfTheReplicasSufficeHoweverFewMayBeSilent) {
  Plan plan = small_plan(4);
  plan.cluster.tuning.max_silent_share = 0.1;
  Script sim(std::move(plan));
  std::ranges::for_each(sim.hosts.nodes(), [&](NodeId node) { sim.hosts.kill(node); });
  for (const NodeId node : {kS0, kS1, kW0, kW1, kW2, kR0}) {
    sim.hosts.start(node);
  }
  sim.run_for(2s);
  EXPECT_FALSE(sim.ready(kW0));
  sim.hosts.start(kR1);
  EXPECT_TRUE(sim.run_until([&] { return sim.ready(kW0) && sim.ready(kR0); }, 2s));
}

TEST_P(HistoryRules, AnAcceptanceThatIsCutShortAtAnyPointLosesNothing) {
  lose_two_folders();
  ASSERT_TRUE(accept_loss());
  ASSERT_TRUE(sim.run_until([this] { return sim.hosts.process(kW0).medium.log_bytes() > 0; }, 10s));
  sim.run_for((GetParam() - 1) * 5ms);
  swap_folders({});
  if (!sim.run_until([this] { return !waits(); }, 1s)) {
    ASSERT_TRUE(accept_loss());
  }
  expect_all_saved();
}

}  // namespace
}  // namespace tallycast::sim
