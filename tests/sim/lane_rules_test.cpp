// What the fast lane's fabric costs a replica, and the rules that keep it safe at that cost.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

class LaneRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, LaneRules, testing::Values(1, 2));

Match named() {
  return [](const Packet& packet) { return RecentRises::is_named(packet.frame()); };
}

/// Three aggregators meter, and the cluster has run for long enough to know that nothing is lost.
class Quiet : public Script {
 public:
  explicit Quiet(std::size_t switches) : Script(plan_for(switches)) {
    run_for(timers::kLossAssumed + timers::kFastLapse + 200ms);
    service.trust_all(world.now());
    service.overloaded = true;
  }

  /// How many such frames arrive while a flood is flagged and repeated.
  std::size_t count_in_flood(Key key, const Match& match) {
    std::size_t count = 0;
    const Fabric::RuleId counter = fabric.drop(match & [&count](const Packet&) { return ++count == 0; });
    const std::uint64_t before = service.figures.flags;
    flood(key, 1.15, 30ms, world.plan.topics.size());
    run_for(100ms);
    fabric.lift(counter);
    EXPECT_GT(service.figures.flags, before);
    return count;
  }

  /// Replica 1 must flag key 1 this soon after replica 0, with no help from a list.
  void require_second_flag_within(Duration most) {
    fabric.drop(to({kR1}) & reports() & ~named());
    ASSERT_TRUE(run_until([this] { return hosts.replica(kR0).has_flagged(Key{1}); }, 50ms));
    if (!run_until([this] { return hosts.replica(kR1).has_flagged(Key{1}); }, most)) {
      throw Violation("P8", "replica 1 has to wait for the last repeat");
    }
  }

 private:
  static Plan plan_for(std::size_t switches) {
    Plan plan = small_plan(5);
    plan.seed = LaneRules::GetParam();
    plan.cluster.switches.resize(switches);
    plan.cluster.aggregators.resize(3);
    return plan;
  }
};

TEST_P(LaneRules, AReplicaThatLosesNothingHearsFewCopiesFromTwoSwitches) {
  for (const std::size_t switches : {2U, 6U}) {
    Quiet sim(switches);
    EXPECT_EQ(sim.count_in_flood(Key{1}, to({kR0}) & of_kind({Kind::kRates})), 3 * 2U) << "trains, of two copies each";
    EXPECT_EQ(sim.count_in_flood(Key{6}, to({kR0}) & reports() & named()), 8U);
    EXPECT_EQ(sim.count_in_flood(Key{2}, to({kR0}) & of_kind({Kind::kRatesAgain})), 0U);
    // Hellos leave up to a tick early, so a window of one beat may hold two rounds. Their spacing is what is bounded.
    std::map<NodeId, Time> greeted;
    const Match too_soon = [&](const Packet& packet) {
      const Time before = std::exchange(greeted.try_emplace(packet.to, kLongAgo).first->second, sim.world.now());
      return sim.world.now() - before < timers::kFastBeat - timers::kFastDoze - 1ms;
    };
    for (const Key key : {Key{3}, Key{4}, Key{5}}) {
      EXPECT_EQ(sim.count_in_flood(key, from({kR0}) & of_kind({Kind::kFastHello}) & too_soon), 0U);
      EXPECT_EQ(greeted.size(), 2U);
    }
  }
}

TEST_P(LaneRules, AReplicaThatLosesAnAnswerGetsEveryRepeat) {
  Quiet sim(2);
  const Fabric::RuleId loss = sim.fabric.drop(to({kR0}) & of_kind({Kind::kFastWelcome}));
  sim.run_for(100ms);
  sim.fabric.lift(loss);
  sim.run_for(250ms);
  // Every first copy is lost, and the last repeat would come too late for the weakest flood.
  sim.fabric.drop(to({kR0}) & of_kind({Kind::kRates, Kind::kRatesLater}));
  sim.count_in_flood(Key{1}, reports());
}

TEST_P(LaneRules, OneLostAnswerBringsTheRepeatsBrieflyAndASecondForLong) {
  Quiet sim(2);
  const auto repeats_after_loss = [&sim](Key key, Duration wait) {
    bool has_lost = false;
    const Fabric::RuleId loss = sim.fabric.drop(to({kR0}) & of_kind({Kind::kFastWelcome}) &
                                                [&](const Packet&) { return !std::exchange(has_lost, true); });
    sim.run_for(wait);
    sim.fabric.lift(loss);
    return sim.count_in_flood(key, to({kR0}) & of_kind({Kind::kRatesAgain}));
  };
  EXPECT_GT(repeats_after_loss(Key{1}, 1s), 0U);
  sim.run_for(timers::kLossKept);
  EXPECT_EQ(repeats_after_loss(Key{2}, 3s), 0U);
  EXPECT_GT(repeats_after_loss(Key{3}, 9s), 0U);
}

TEST_P(LaneRules, TheLastRepeatReachesAReplicaThatHasLostNothingBefore) {
  Quiet sim(2);
  sim.flood(Key{1}, 4, 30ms, 5);
  const Fabric::RuleId burst = sim.fabric.drop(reports() & to({kR1}));
  sim.run_for(30ms);
  sim.fabric.lift(burst);
  sim.run_for(30ms);
}

TEST_P(LaneRules, AChanceLossOnEachPathDelaysNoFlag) {
  Quiet sim(2);
  std::set<NodeId> struck;
  sim.fabric.drop(to({kR1}) & reports() & named() & [&](const Packet& one) { return struck.insert(one.from).second; });
  sim.flood(Key{1}, 2, 30ms, 5);
  sim.require_second_flag_within(2ms);
}

TEST_P(LaneRules, AQueueThatIsFullForAMomentDelaysAFlagByATickAtMost) {
  Quiet sim(2);
  sim.fabric.drop(to({kR1}) & of_kind({Kind::kRates}));
  sim.flood(Key{1}, 2, 30ms, 5);
  sim.require_second_flag_within(12ms);
}

TEST_P(LaneRules, OneAggregatorWakesAReplicaThroughAnyOneSwitch) {
  for (std::size_t alive = 0; alive < 6; ++alive) {
    Quiet sim(2);
    for (const NodeId node : {node_id(Role::kAggregator, (alive + 1) % 3), node_id(Role::kAggregator, (alive + 2) % 3),
                              switch_id(alive / 3)}) {
      sim.service.doubt(node);
      sim.hosts.kill(node);
    }
    EXPECT_GT(sim.count_in_flood(Key{1}, to({kR0}) & of_kind({Kind::kRates})), 0U);
  }
}

TEST_P(LaneRules, AnyAggregatorAndAnySwitchMayDieAtOnce) {
  for (const std::size_t switches : {2U, 3U}) {
    for (std::size_t dead = 0; dead < 3 * switches; ++dead) {
      Quiet sim(switches);
      for (const NodeId node : {node_id(Role::kAggregator, dead % 3), switch_id(dead / 3)}) {
        sim.service.doubt(node);
        sim.hosts.kill(node);
      }
      EXPECT_GT(sim.count_in_flood(Key{1}, to({kR0}) & of_kind({Kind::kRates})), 0U);
    }
  }
}

TEST_P(LaneRules, AReplicaThatIsCutOffFromOneSwitchDozesAndRisesStillWakeIt) {
  for (std::size_t dead = 0; dead < 6; ++dead) {
    Quiet sim(2);
    for (const NodeId node : {node_id(Role::kAggregator, dead % 3), switch_id(dead / 3)}) {
      sim.service.doubt(node);
    }
    sim.hosts.kill(node_id(Role::kAggregator, dead % 3));
    sim.fabric.drop(from({switch_id(dead / 3)}) & to({kR0}));
    sim.run_for(2 * timers::kFastSilence);
    EXPECT_TRUE(sim.hosts.replica(kR0).thread(Thread::Lane::kFast).machine().dozes());
    EXPECT_GT(sim.count_in_flood(Key{1}, from({switch_id(1 - (dead / 3))}) & to({kR0}) & of_kind({Kind::kRates})), 0U);
  }
}

TEST_P(LaneRules, UpdatesThatAreStuckAtTheLastSwitchHoldUpNoSignal) {
  enum class Other : std::uint8_t { kNone, kDiesBefore, kDiesAtOnce, kDiesAfter };
  for (const Other other : {Other::kNone, Other::kDiesBefore, Other::kDiesAtOnce, Other::kDiesAfter}) {
    Quiet sim(other == Other::kNone ? 1 : 2);
    const auto kill = [&] {
      sim.service.doubt(kS1);
      sim.hosts.kill(kS1);
    };
    if (other == Other::kDiesBefore) {
      kill();
      sim.run_for(timers::kFastSilence);
    }
    sim.hosts.process(kS0).thread(Thread::Lane::kExact).stall_until(sim.world.now() + 1h);
    if (other >= Other::kDiesAtOnce) {
      sim.run_for(other == Other::kDiesAfter ? timers::kFastBeat + 20ms : 0ms);
      kill();
    }
    sim.count_in_flood(Key{1}, signals());
  }
}

TEST_P(LaneRules, AReplicaWhoseTwoSwitchesDieTurnsToTheOthers) {
  Quiet sim(5);
  for (const NodeId node : {kS0, kS1}) {
    sim.service.doubt(node);
    sim.hosts.kill(node);
  }
  sim.run_for(timers::kFastSilence + 20ms);
  sim.flood(Key{1}, 1.15, 30ms, 5);
  sim.run_for(50ms);
  if (!sim.hosts.replica(kR0).has_flagged(Key{1})) {
    throw Violation("P8", "replica 0 has not flagged the flood");
  }
}

// The new era starts at the same reading as the old one, so the recording is played when its dates are current.
TEST_P(LaneRules, ARecordingRaisesNothingAfterTheWholeClusterHasRestarted) {
  Plan plan = small_plan(2);
  plan.seed = GetParam();
  Script sim(std::move(plan));
  sim.run_for(1s);
  std::vector<std::pair<Duration, Packet>> recording;
  const Fabric::RuleId recorder = sim.fabric.drop(to({kR0}) & signals() & [&](const Packet& packet) {
    recording.emplace_back(sim.world.now().time_since_epoch(), packet);
    return false;
  });
  sim.flood(Key{1}, 4, 200ms, 2);
  sim.run_for(1500ms);
  sim.fabric.lift(recorder);
  for (const NodeId node : {kS0, kS1, kR0, kR1}) {
    sim.hosts.kill(node);
  }
  const Time restarted = sim.world.now();
  for (const NodeId node : {kS0, kS1, kR0}) {
    sim.hosts.start(node);
  }
  for (const auto& [at, packet] : recording) {
    sim.run_for(std::max(restarted + at - sim.world.now(), Duration{}));
    sim.fabric.send(packet);
  }
  if (sim.hosts.replica(kR0).flags().alerts() > 0) {
    throw Violation("P8", "a recording has raised an alert");
  }
}

}  // namespace
}  // namespace tallycast::sim
