// Many replicas behind one leaf, and the one link into their host late or too narrow.
#include "sim/storm.hpp"

namespace tallycast::sim {
namespace {

/// The parameter is the length of the link's queue, in milliseconds.
class NarrowLink : public testing::TestWithParam<int> {
 protected:
  Storm sim_{GetParam() * 1ms};
};

TEST_P(NarrowLink, RecoversFromAnOverloadWhileTheTrafficGoesOn) {
  sim_.capacity = 0.6;
  sim_.run_for(300ms);
  sim_.capacity = Storm::kUsualCapacity;
  sim_.expect_calm();
  EXPECT_LE(sim_.extra, (3 * sim_.lost) + sim_.usual_bytes(20ms));
  sim_.await_convergence(true);
}

TEST_P(NarrowLink, ConvergesAfterAnOverloadThatOutlastsTheRings) {
  sim_.capacity = 0.3;
  sim_.run_for(2500ms);
  sim_.capacity = Storm::kUsualCapacity;
  const Time began = sim_.world.now();
  sim_.await_convergence(true);
  sim_.report("converged", sim_.world.now() - began);
  EXPECT_LE(sim_.extra, 3 * sim_.lost);
  // A storm loses about as much as it sends, and so would meet that bound.
  EXPECT_LE(sim_.extra, 1.5 * sim_.usual_bytes(2500ms));
}

TEST_P(NarrowLink, CarriesWhatAllNeighboursLostAboutOnce) {
  const Fabric::RuleId burst = sim_.fabric.drop(to({kLeaf}) & from({kS0, kS1}) & counts());
  sim_.run_for(50ms);
  EXPECT_EQ(sim_.metrics(kR0).sequence_gaps, 0) << "only repairs have come, and those prove no gap";
  sim_.fabric.lift(burst);
  sim_.expect_calm();
  EXPECT_LE(sim_.extra, 2 * (sim_.usual_bytes(50ms) + sim_.lost));
}

INSTANTIATE_TEST_SUITE_P(Storms, NarrowLink, testing::Values(5, 50, 200), testing::PrintToStringParamName());

TEST(Storms, ALongQueueWithNoClassesHidesNoFloodInSilence) {
  Storm sim(200ms, busy(crowded_plan(), 20), false);
  sim.capacity = 0.6;
  sim.service.trust_all(sim.world.now());
  sim.service.overloaded = sim.service.swamped = true;
  for (std::uint32_t key = 1; key <= 8; ++key) {
    sim.flood(Key{key}, key % 2 == 0 ? 2 : 1.15, 30ms, 20);
    sim.run_for(60ms);
  }
  sim.capacity = Storm::kUsualCapacity;
  EXPECT_GT(sim.service.figures.misses, 0);
  EXPECT_TRUE(sim.run_until([&] { return sim.all_fresh(); }, kRecoveryBound));
  sim.await_full_detection();
}

TEST(Storms, FramesThatAreOnlyLateAreNotFetched) {
  Storm sim(500ms);
  for (const Duration length : {15ms, 30ms, 80ms}) {
    const Fabric::RuleId late = sim.fabric.hold(to({kLeaf}) & from({kS0, kS1}));
    sim.run_for(length);
    sim.fabric.lift(late);
    sim.expect_calm();
  }
  EXPECT_EQ(sim.lost, 0);
  EXPECT_LE(sim.extra, sim.usual_bytes(5ms));
}

void expect_no_storm_from_stalls(Plan plan, std::initializer_list<Duration> lengths) {
  Storm sim(50ms, with_second_leaf(std::move(plan)));
  for (const Duration length : lengths) {
    const std::uint64_t moves = sim.hosts.sum(&Metrics::leaf_moves);
    const double extra = sim.extra;
    sim.hosts.process(kLeaf).pause(true);
    sim.run_for(length);
    sim.hosts.process(kLeaf).pause(false);
    sim.expect_calm();
    EXPECT_LE(sim.hosts.sum(&Metrics::leaf_moves) - moves, kOnHost) << "each replica moves once";
    EXPECT_LE(sim.extra - extra, 1.5 * sim.usual_bytes(length));
  }
  EXPECT_EQ(sim.lost, 0);
  sim.await_convergence(true);
}

TEST(Storms, ALeafThatStallsStartsNone) { expect_no_storm_from_stalls(crowded_plan(), {30ms, 30ms, 60ms, 15ms, 30ms}); }

TEST(Storms, RepairsThatWaitInTheHostsQueueAreNotFetchedAgain) {
  for (const std::uint64_t seed : {4, 5, 6}) {
    Plan plan = crowded_plan();
    plan.seed = seed;
    expect_no_storm_from_stalls(std::move(plan), {30ms});
  }
}

void expect_flags_despite_a_dead_leaf(Script& sim) {
  sim.service.trust_all(sim.world.now());
  sim.flood(Key{0}, 1.15, 30ms, 20);
  sim.run_for(10ms);
  sim.service.doubt(kLeaf);
  sim.hosts.kill(kLeaf);
  sim.run_for(60ms);
  EXPECT_EQ(sim.service.figures.flags, kSubscribers);
}

TEST(Storms, AHostStillLeavesADeadLeafInTimeForAFlood) {
  Script sim(crowded_plan());
  expect_flags_despite_a_dead_leaf(sim);
}

TEST(Storms, AHostDoesNotTakeAnotherNodesPauseForAStallOfItsLeaf) {
  for (const std::vector<NodeId>& nodes : {std::vector{kS0, kS1}, std::vector{kR1}}) {
    Script sim(crowded_plan());
    for (const bool paused : {true, false}) {
      for (const NodeId node : nodes) {
        sim.hosts.process(node).pause(paused);
      }
      sim.run_for(paused ? 150ms : 1s);
    }
    expect_flags_despite_a_dead_leaf(sim);
  }
}

TEST(Storms, AHostDoesNotBlameItsLeafForAnAnswerThatLayUnread) {
  Script sim(crowded_plan());
  const Fabric::RuleId asleep =
      sim.fabric.drop(from({kLeaf}) & to({kR1}) & of_kind({Kind::kWelcome}) & [&sim](const Packet& /*packet*/) {
        sim.hosts.process(kR1).pause(true);
        return false;
      });
  sim.run_for(250ms);
  sim.fabric.lift(asleep);
  sim.hosts.process(kR1).pause(false);
  sim.run_for(1s);
  expect_flags_despite_a_dead_leaf(sim);
}

TEST(Storms, AHostDoesNotTakeAnEarlierDeathOfItsLeafForAStall) {
  Script sim(crowded_plan());
  for (int death = 0; death < 2; ++death) {
    sim.hosts.kill(kLeaf);
    sim.run_for(200ms);
    sim.restart(kLeaf, Fate::kEmpty);
    sim.run_for(500ms);
  }
  expect_flags_despite_a_dead_leaf(sim);
}

TEST(Storms, APeerThatIsDeadOrCutOffHoldsNobodyUp) {
  // At some moments a stream has a second hole by the time that its first is filled.
  for (const Duration moment : {0us, 29'410us, 46'710us, 79'580us}) {
    Storm sim(50ms);
    sim.run_for(moment);
    sim.hosts.kill(kR1);
    sim.fabric.drop(to({kR2}) & [](const Packet& packet) { return !on_host(packet.from); });
    const Fabric::RuleId burst = sim.fabric.drop(to({kLeaf}) & counts());
    sim.run_for(20ms);
    sim.fabric.lift(burst);
    sim.run_for(200ms);
    for (std::size_t replica = 3; replica < kOnHost; ++replica) {
      EXPECT_TRUE(sim.fresh(replica_id(replica))) << replica << " at " << moment / 1us;
    }
  }
}

TEST(Storms, AWitnessThatIsBehindOnEverythingIsNotToldSoInFull) {
  Script sim(crowded_plan());
  sim.fabric.drop(to({kW0}) & counts());
  sim.run_for(50ms);
  sim.world.publishing = false;
  std::size_t most_marks = 0;
  sim.fabric.drop(from({kR0}) & of_kind({Kind::kOffer}) & [&most_marks](const Packet& packet) {
    most_marks = std::max(most_marks, parse<Offer>(packet.frame().body()).value().marks.size());
    return false;
  });
  sim.run_for(200ms);
  EXPECT_EQ(most_marks, 16);
  sim.finish();
}

TEST(Storms, WitnessesTooFarBehindForRepairStillFetchWhatOnlyPublishersHave) {
  constexpr std::size_t kUpdatesEach = 12'000;
  Plan plan = small_plan(3);
  plan.cluster.variables[0].keys = plan.cluster.variables[0].topics = kUpdatesEach;
  plan.cluster.tuning.registers = kMaxRegisters;
  plan.cluster.tuning.witness_retain_bytes = plan.cluster.tuning.witness_log_bytes = std::size_t{16} << 20U;
  plan.inspections_per_read = 1000;
  Script sim(std::move(plan));
  const Fabric::RuleId lost =
      sim.fabric.drop(to({kW0, kW1, kW2}) & of_kind({Kind::kUpdate, Kind::kRepair, Kind::kOffer}));
  for (const NodeId replica : {kR0, kR1, kR2}) {
    for (std::uint32_t key = 0; key < kUpdatesEach; ++key) {
      sim.hosts.replica(replica).add(0, {Key{key}, {1, 1}});
    }
  }
  sim.run_for(900ms);
  sim.fabric.lift(lost);
  sim.await_convergence(true);
}

/// The parameters are the sender on the link that slows to a fifth of its load (into the first tier, or out of it), and
/// whether both switches are in use.
class CrawlingLink : public testing::TestWithParam<std::tuple<Role, bool>> {};

TEST_P(CrawlingLink, IsBypassedInTimeForAFlood) {
  constexpr NodeId kAbove = node_id(Role::kLeaf, 2);
  Plan plan = crowded_plan();
  plan.cluster.tuning.spread_over_switches = std::get<bool>(GetParam());
  plan.cluster.leaves.resize(3);
  plan.cluster.leaves[1].leaf = 2;
  Script sim(std::move(plan));
  sim.run_for(400ms);
  sim.service.trust_all(sim.world.now());
  sim.flood(Key{0}, 1.15, 30ms, 20);
  sim.run_for(10ms);
  sim.fabric.queueing = [&sim, began = sim.world.now()](const Packet& packet) {
    const bool crawls = std::get<Role>(GetParam()) == Role::kSwitch ? packet.from == kS0 && packet.to == kAbove
                                                                    : packet.from == kAbove && packet.to == kLeaf;
    return std::optional(crawls ? std::min<Duration>(4 * (sim.world.now() - began), 160ms) : Duration{});
  };
  // Long enough for the leaf above to get used to the delay, and to stop saying that it lacks the switch.
  sim.run_for(1500ms);
  EXPECT_EQ(sim.service.figures.flags, kSubscribers);
  EXPECT_EQ(sim.metrics(kAbove).subscribers, 0);
  EXPECT_EQ(sim.metrics(kLeaf).leaf_moves, 1);
  sim.fabric.queueing = nullptr;
  sim.run_for(500ms);
  EXPECT_EQ(sim.metrics(kAbove).subscribers, 1);
}

INSTANTIATE_TEST_SUITE_P(Storms, CrawlingLink,
                         testing::Combine(testing::Values(Role::kSwitch, Role::kLeaf), testing::Bool()),
                         [](const auto& from) {
                           return fmt::format("{}_{}", name_of(std::get<Role>(from.param)), std::get<bool>(from.param));
                         });

}  // namespace
}  // namespace tallycast::sim
