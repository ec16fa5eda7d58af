// Witnesses 0 and 1 outlive witness 2. Every check is on, so a receipt that lacks a saved update fails the test.
#include <gmock/gmock.h>

#include "sim/script.hpp"
#include "sim/world/lost_site.hpp"
#include "sim/world/old_folders.hpp"

namespace tallycast::sim {
namespace {

/// All that tells a witness which lives another knows.
Match news(NodeId sender, NodeId receiver) {
  return of_kind({Kind::kVectorPage, Kind::kDisk}) & from({sender}) & to({receiver});
}

Match between(NodeId one, NodeId other) { return from({one, other}) & to({one, other}); }

/// The parameter is the seed.
class SealRules : public testing::TestWithParam<std::uint64_t> {
 protected:
  static Plan plan() {
    Plan plan = small_plan(1);
    plan.seed = GetParam();
    return plan;
  }

  void demand(std::string_view what, const std::function<bool()>& done, Duration limit = 1s) {
    if (!sim.run_until(done, limit)) {
      throw Violation("liveness", "{} takes too long", what);
    }
  }
  void await_seal(Duration limit = 1s) {
    demand("the seal", [this] { return is_outlived(sim, kW2); }, limit);
  }
  void seal() {
    sim.hosts.kill(kW2);
    await_seal(3s);
  }
  void save() {
    sim.publish(kR0);
    demand("saving", [this] { return sim.saved(kR0); });
  }
  void restart_each_survivor() {
    for (const Fate fate : {Fate::kKept, Fate::kOld, Fate::kEmpty, Fate::kCorrupt}) {
      for (const NodeId witness : {kW0, kW1}) {
        sim.restart(witness, fate);
        save();
      }
    }
  }
  /// Whatever was saved on this witness and witness 2 is now only on the second, which is out of reach.
  void lose_disk(NodeId witness) {
    sim.crash(witness, Fate::kEmpty);
    sim.run_for(5ms);
    sim.fabric.lift_all();
    sim.fabric.drop(traffic_of(kW2, true, true));
    sim.fabric.drop(counts() & ~from({kW0, kW1}));
    sim.hosts.start(witness);
    sim.run_for(1s);
  }
  [[nodiscard]] std::vector<std::string> problems(NodeId node) const {
    return sim.hosts.process(node).status().problems;
  }

  Script sim{plan()};
};

INSTANTIATE_TEST_SUITE_P(, SealRules, testing::Range<std::uint64_t>(1, 5));

TEST(SealedWitnesses, KeepShorterLogs) {
  Plan plan = small_plan(1);
  plan.cluster.variables[0].keys = 2000;
  plan.cluster.tuning.witness_log_bytes = std::size_t{1} << 20U;
  Script sim(busy(std::move(plan), 1000));
  const auto checkpoints_in = [&sim](Duration span) {
    const std::uint64_t before = sim.metrics(kW0).checkpoints;
    sim.run_for(span);
    return sim.metrics(kW0).checkpoints - before;
  };
  const std::uint64_t usual = checkpoints_in(10s);
  sim.hosts.kill(kW2);
  ASSERT_TRUE(sim.run_until([&sim] { return is_outlived(sim, kW2); }, 3s));
  EXPECT_GE(checkpoints_in(10s), usual + 2);
}

TEST(SealedWitnesses, GoOnBesideASickOneInSeededRuns) {
  // --gtest_random_seed chooses others.
  const auto first = static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed));
  for (std::uint64_t seed = first; seed < first + 12; ++seed) {
    SCOPED_TRACE(seed);
    Script sim(draw_old_folders_plan(seed, 0));
    outlive_a_witness(sim, true);
    sim.await_recovery();
    sim.await_convergence(true);
  }
}

TEST_P(SealRules, EitherSurvivorRestartsWithAnyDisk) {
  sim.hosts.back_up(kW0);
  sim.hosts.back_up(kW1);
  seal();
  EXPECT_THAT(problems(kW0), testing::Contains(testing::HasSubstr("either may restart")));
  restart_each_survivor();
  sim.finish();
  EXPECT_EQ(sim.total(kR0).packets, 8);
}

TEST_P(SealRules, BothRestartWhenBothDisksHaveTheSeal) {
  seal();
  sim.hosts.back_up(kW1);
  for (const Fate fate : {Fate::kKept, Fate::kKept, Fate::kOld}) {
    sim.crash(kW0, Fate::kKept);
    sim.restart(kW1, fate);
    sim.hosts.start(kW0);
    save();
  }
  sim.finish();
  EXPECT_EQ(sim.total(kR0).packets, 3);
}

TEST_P(SealRules, APowerCutBehindASealMayCostAnyOneDisk) {
  for (const NodeId lost : {kW0, kW1, kW2}) {
    seal();
    save();
    sim.run_for(kUntilMarked);
    for (const NodeId node : {kW0, kW1, kW2, kR0}) {
      sim.crash(node, node == lost ? Fate::kEmpty : Fate::kKept);
    }
    sim.heal();
    demand("the recovery", [this] { return sim.ready(kR0) && sim.ready(kW0) && sim.ready(kW1) && sim.ready(kW2); }, 2s);
    save();
  }
  sim.finish();
  EXPECT_EQ(sim.total(kR0).packets, 6);
}

TEST_P(SealRules, OneThatIsCutOffIsOutlivedAndHelpsNoMore) {
  sim.fabric.drop(between(kW0, kW2));
  sim.fabric.drop(between(kW1, kW2));
  sim.fabric.drop(of_kind({Kind::kVectorRequest}) & to({kW2}));
  await_seal(11s);
  sim.crash(kW1, Fate::kEmpty);
  sim.publish(kR0);
  sim.run_for(300ms);
  ASSERT_TRUE(sim.ready(kW2));
  EXPECT_FALSE(sim.saved(kR0));
  sim.hosts.start(kW1);
  save();
  sim.finish();
}

TEST_P(SealRules, OneWhoseDiskHangsIsOutlived) {
  sim.stall(kW2, 1h);
  await_seal(11s);
  EXPECT_THAT(problems(kW0), testing::Contains(testing::StartsWith("Witness 2 answers but cannot save")));
  sim.run_for(1s);
  EXPECT_THAT(problems(kW2), testing::Contains(testing::StartsWith("The disk is stalled")));
  restart_each_survivor();
  sim.stall(kW2, 0s);
  demand("its return", [this] { return sim.ready(kW2); });
  sim.finish();
}

TEST_P(SealRules, AfterABriefStallItCanTakeThePlaceOfASurvivor) {
  sim.stall(kW2, 12s);
  sim.run_for(9s);
  sim.hosts.kill(kW1);
  sim.run_for(3s);
  save();
}

TEST_P(SealRules, OneWhoseDiskHangsHelpsToFenceNoOther) {
  sim.stall(kW2, 13s);
  sim.run_for(1s);
  sim.stall(kW1, 1h);
  sim.run_for(12s);
  save();
  demand("the seal", [this] { return is_outlived(sim, kW1); }, 11s);
  sim.finish();
}

TEST_P(SealRules, AStartOnASickDiskLeavesTheSeal) {
  seal();
  for (const bool is_full : {true, false}) {
    sim.hosts.start(kW2);
    sim.hosts.process(kW2).disk()->full = is_full;
    sim.stall(kW2, is_full ? 0h : 1h);
    sim.run_for(100ms);
    restart_each_survivor();
    sim.hosts.kill(kW2);
  }
  sim.finish();
}

TEST_P(SealRules, OneThatStartsBehindACutLinkIsOutlived) {
  sim.fabric.drop(between(kW1, kW2));
  sim.restart(kW2, Fate::kKept);
  await_seal(11s);
  restart_each_survivor();
  sim.finish();
}

TEST_P(SealRules, OneWhoseRecoveryLosesALinkIsOutlived) {
  sim.fabric.drop(of_kind({Kind::kCellReply}) & to({kW2}));
  sim.restart(kW2, Fate::kKept);
  sim.fabric.lift_all();
  sim.fabric.drop(between(kW1, kW2));
  await_seal(12s);
  restart_each_survivor();
  sim.finish();
}

TEST_P(SealRules, ASlowRecoveryIsNotFenced) {
  sim.fabric.drop(of_kind({Kind::kCellReply}) & to({kW2}));
  sim.restart(kW2, Fate::kKept);
  const Life life = sim.life(kW2);
  sim.run_for(12s);
  ASSERT_FALSE(sim.ready(kW2));
  sim.fabric.lift_all();
  demand("the recovery", [this] { return sim.ready(kW2); });
  EXPECT_EQ(sim.life(kW2), life);
}

TEST_P(SealRules, AfterABriefCutItCanTakeThePlaceOfASurvivor) {
  const Fabric::RuleId cut = sim.fabric.drop(traffic_of(kW2, true, true));
  sim.run_for(9s);
  EXPECT_THAT(problems(kW0), testing::Contains(testing::HasSubstr("no other witness can restart yet")));
  sim.hosts.kill(kW1);
  sim.run_for(3s);
  sim.fabric.lift(cut);
  save();
}

TEST_P(SealRules, AWitnessThatOneOtherHearsIsNotFenced) {
  sim.fabric.drop(between(kW0, kW2));
  sim.run_for(12s);
  sim.hosts.kill(kW0);
  save();
}

TEST_P(SealRules, AnOutageOfTheWholeNetworkIsNobodysSilence) {
  const Fabric::RuleId all = sim.fabric.drop([](const Packet&) { return true; });
  const Fabric::RuleId cut = sim.fabric.drop(traffic_of(kW2, true, true));
  sim.run_for(12s);
  sim.fabric.lift(all);
  sim.run_for(1s);
  sim.hosts.kill(kW1);
  sim.fabric.lift(cut);
  save();
}

TEST_P(SealRules, NoneSealsBeforeItHasAllThatTheOtherHas) {
  sim.fabric.drop(counts() & to({kW1}));
  save();
  sim.hosts.kill(kW2);
  sim.run_for(3s);
  lose_disk(kW0);
  EXPECT_FALSE(sim.ready(kW0));
  sim.finish();
}

TEST_P(SealRules, NoneSealsBeforeTheOtherKnowsTheFence) {
  sim.fabric.drop(between(kW0, kW2));
  sim.fabric.drop(between(kW1, kW2));
  sim.fabric.drop(from({kW0}) & ~of_kind({Kind::kVectorRequest, Kind::kCellRequest, Kind::kHello}));
  sim.run_for(5ms);
  sim.hosts.witness(kW0).on_port_closed(kW2);
  sim.hosts.witness(kW1).on_port_closed(kW2);
  sim.run_for(200ms);
  sim.fabric.drop(counts() & to({kW0}));
  save();
  lose_disk(kW1);
  EXPECT_FALSE(sim.ready(kW1));
  sim.finish();
}

TEST_P(SealRules, TheThirdsReturnVoidsTheSeal) {
  seal();
  sim.restart(kW2, Fate::kEmpty);
  sim.await_recovery();
  sim.run_for(100ms);
  sim.fabric.drop(counts() & to({kW1}));
  save();
  lose_disk(kW0);
  EXPECT_FALSE(sim.ready(kW0));
  sim.finish();
}

TEST_P(SealRules, TheThirdReturnsOnlyThroughBoth) {
  seal();
  sim.fabric.drop(traffic_of(kW1, true, true));
  sim.hosts.start(kW2);
  sim.run_for(500ms);
  EXPECT_FALSE(sim.ready(kW2));
  sim.publish(kR0);
  sim.run_for(200ms);
  lose_disk(kW0);
  sim.finish();
}

/// Witness 0 answers the new life of witness 2, and forgets it, before witness 1 does. `late`: its answer comes last.
class SealReturnRules : public SealRules {
 protected:
  void answer_and_forget(bool late) {
    const Life fence = life_after(sim.life(kW2), 0);
    seal();
    sim.fabric.drop(news(kW2, kW1));
    const Fabric::RuleId unaware = sim.fabric.drop(news(kW0, kW1));
    const Fabric::RuleId unasked =
        sim.fabric.drop(of_kind({Kind::kVectorRequest}) & from({kW2}) & to({kW1}) & [](const Packet& packet) {
          return parse<VectorRequest>(packet.frame().body()).value().announce != Life{};
        });
    const Fabric::RuleId answers = sim.fabric.hold(news(kW0, kW2) & [late, fence](const Packet& packet) {
      return late && packet.kind() == Kind::kVectorPage &&
             parse<VectorPage>(packet.frame().body()).value().witness.lives[2] > fence;
    });
    sim.restart(kW2, Fate::kKept);
    sim.fabric.drop(from({kW2}) & to({kW0}));
    sim.crash(kW0, Fate::kEmpty);
    sim.run_for(5ms);
    sim.fabric.lift(unaware);
    sim.hosts.start(kW0);
    await_seal();
    sim.fabric.drop(news(kW1, kW0));
    sim.fabric.lift(unasked);
    sim.run_for(50ms);
    sim.fabric.lift(answers);
    save_without_witness_0();
  }
  void save_without_witness_0() {
    sim.run_for(200ms);
    EXPECT_FALSE(sim.ready(kW2));
    sim.fabric.drop(counts() & to({kW0}));
    sim.publish(kR0);
    sim.run_for(200ms);
    sim.hosts.kill(kW1);
    sim.fabric.drop(traffic_of(kW2, true, true));
    sim.run_for(5ms);
    sim.hosts.kill_zombie(kW0);
    lose_disk(kW1);
    sim.finish();
  }
};

INSTANTIATE_TEST_SUITE_P(, SealReturnRules, testing::Range<std::uint64_t>(1, 5));

TEST_P(SealReturnRules, AnAnswerOfAnEarlierLifeIsUncounted) { answer_and_forget(false); }

TEST_P(SealReturnRules, AnAnswerOfAnEarlierLifeInFlightIsIgnored) { answer_and_forget(true); }

TEST_P(SealReturnRules, AReplacedProcessDoesNotAnswerForItsSuccessor) {
  seal();
  Process* const zombie = sim.hosts.make_zombie(kW0, Fate::kKept, 1);
  sim.run_for(5ms);
  await_seal();
  // The zombie gets all datagrams. It learns of its successor, but cannot recover.
  sim.fabric.drop(of_kind({Kind::kVectorPage}) & to({kW0}));
  zombie->pause(false);
  sim.run_for(100ms);
  sim.hosts.start(kW2);
  save_without_witness_0();
}

/// Both survivors get old folders back, which is more than the promises allow for.
class SealedFolderRules : public SealRules {
 protected:
  void copy(NodeId witness) { copies_[witness] = sim.hosts.process(witness).medium; }
  void swap_folders() {
    for (auto& [witness, folder] : copies_) {
      sim.hosts.kill(witness);
      std::swap(folder, sim.hosts.folder(witness));
    }
    sim.hosts.start(kW0);
    sim.hosts.start(kW1);
  }
  void save_with_all_three() {
    sim.heal();
    sim.await_recovery();
    save();
    sim.run_for(kUntilMarked);
    sim.hosts.kill(kW2);
  }
  void expect_no_saving() {
    sim.run_for(3s);
    if (sim.ready(kW0) && sim.ready(kW1)) {
      throw Violation("P5", "two old folders go on without the third");
    }
  }

 private:
  std::map<NodeId, Medium> copies_;
};

INSTANTIATE_TEST_SUITE_P(, SealedFolderRules, testing::Range<std::uint64_t>(1, 5));

TEST_P(SealedFolderRules, ASealOnOneOfTwoStartingWitnessesIsNotEnough) {
  copy(kW0);
  seal();
  sim.hosts.back_up(kW1);
  save();
  // Witness 1 begins to recover on its old disk, but has fetched nothing when witness 0 gets an old one too.
  sim.fabric.drop(counts());
  sim.crash(kW0, Fate::kKept);
  sim.restart(kR0, Fate::kEmpty);
  sim.restart(kW1, Fate::kOld);
  sim.fabric.drop(of_kind({Kind::kCellReply}) & to({kW0}));
  sim.restart(kW0, Fate::kKept);
  swap_folders();
  sim.run_for(5ms);
  sim.fabric.lift_all();
  expect_no_saving();
  swap_folders();
  sim.finish();
}

TEST_P(SealedFolderRules, TwoFoldersThatAreKnownToBeOldWaitForTheThird) {
  seal();
  copy(kW0);
  copy(kW1);
  save_with_all_three();
  swap_folders();
  expect_no_saving();
  sim.finish();
}

TEST_P(SealedFolderRules, AMarkThatComesLateStopsThemWithoutTheThird) {
  seal();
  sim.run_for(kUntilMarked);
  sim.hosts.kill(kR0);
  sim.hosts.folder(kR0).marks.at(0).saved.number += 1000;
  sim.hosts.start(kR0);
  expect_no_saving();
}

}  // namespace
}  // namespace tallycast::sim
