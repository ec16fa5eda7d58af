// What must go on working through particular faults, and at what cost.
#include <gmock/gmock.h>

#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

Plan with_keys(Plan plan, std::uint32_t keys, std::uint32_t topics = 1) {
  plan.cluster.variables[0].keys = keys;
  plan.cluster.variables[0].topics = topics;
  return plan;
}

double fresh_share(const Script& sim) {
  return static_cast<double>(sim.service.figures.fresh_reads) / static_cast<double>(sim.service.figures.reads);
}

/// Requests and repairs received, over bytes lost. An update that never reached a switch is lost for every subscriber.
double repair_ratio(const Script& sim, std::uint64_t repair_bytes_before) {
  const std::size_t subscribers = sim.world.plan.topics.size() + kWitnesses;
  const std::uint64_t lost = sim.fabric.lost_bytes + (sim.fabric.lost_before_switch * (subscribers - 1));
  return static_cast<double>(sim.hosts.sum(&Metrics::repair_bytes_received) - repair_bytes_before) /
         static_cast<double>(lost);
}

TEST(Faults, AnUpdateAfterASwitchRestartIsAppliedOnceAndAtOnce) {
  Plan plan = small_plan(2);
  plan.cluster.switches.resize(1);
  Script sim(std::move(plan));
  for (int update = 0; update < 10; ++update) {
    sim.publish(kR0);
  }
  sim.restart(kS0, Fate::kEmpty);
  sim.run_for(100ms);
  sim.publish(kR0);
  EXPECT_EQ(sim.total(kR1).packets, 11);
  EXPECT_TRUE(sim.saved(kR0));
  sim.finish();
}

TEST(Faults, RingsShorterThanALeafsFailoverStillRepairIt) {
  Plan plan = busy(forgetful(with_keys(small_plan(8), 4000, 4)), 2000);
  plan.cluster.leaves.resize(2);
  for (NodeSpec& witness : plan.cluster.witnesses) {
    witness.leaf = 1;
  }
  // Trimming comes in rounds, so the leaf dies at each point of one.
  for (Duration wait{}; wait < 40ms; wait += 5ms) {
    Script sim(plan);
    sim.run_for(wait);
    const std::uint64_t before = sim.hosts.sum(&Metrics::snapshots_installed);
    sim.hosts.kill(node_id(Role::kLeaf, 0));
    sim.run_for(100ms);
    EXPECT_EQ(sim.hosts.sum(&Metrics::snapshots_installed), before);
    sim.finish();
  }
}

TEST(Faults, ABackloggedReplicaResendsNothingUntilItsBacklogClears) {
  for (const bool backlogged : {false, true}) {
    Script sim(small_plan(2));
    const Fabric::RuleId loss = sim.fabric.drop(from({kR0}) & counts());
    sim.hosts.process(kR0).set_backlogged(backlogged);
    sim.publish(kR0);
    sim.run_for(200ms);
    EXPECT_EQ(sim.metrics(kR0).updates_resent == 0, backlogged);
    EXPECT_EQ(sim.metrics(kR0).switch_moves == 0, backlogged);
    sim.fabric.lift(loss);
    sim.hosts.process(kR0).set_backlogged(false);
    sim.run_for(timers::kHeartbeat + 50ms);
    EXPECT_TRUE(sim.saved(kR0));
    EXPECT_EQ(sim.total(kR1), kCounts);
    sim.finish();
  }
}

TEST(Faults, AReplicaWhoseBacklogNeverClearsStillResendsInTheEnd) {
  Script sim(small_plan(2));
  sim.hosts.process(kR0).set_backlogged(true);
  const Fabric::RuleId loss = sim.fabric.drop(from({kR0}) & counts());
  sim.publish(kR0);
  sim.fabric.lift(loss);
  sim.run_for(550ms);
  EXPECT_TRUE(sim.saved(kR0));
  EXPECT_EQ(sim.total(kR1), kCounts);
}

class SharedBurst : public testing::TestWithParam<Role> {};

/// The parameter is the first role that loses the burst. Witnesses that get it are the only holders.
TEST_P(SharedBurst, CostsAtMostThreeTimesTheBytesLost) {
  Script sim(busy(with_keys(small_plan(40), 10'000), 200));
  const std::uint64_t before = sim.hosts.sum(&Metrics::repair_bytes_received);
  for (const Duration length : {2ms, 10ms, 40ms}) {
    const Fabric::RuleId burst = sim.fabric.drop([](const Packet& packet) {
      return packet.from == kS0 && packet.frame().kind() == Kind::kUpdate && role_of(packet.to) >= GetParam();
    });
    sim.run_for(length);
    sim.fabric.lift(burst);
    sim.run_for(60ms);
  }
  sim.await_convergence(true);
  EXPECT_LE(repair_ratio(sim, before), 3);
  EXPECT_EQ(sim.hosts.sum(&Metrics::snapshots_installed), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, SharedBurst, testing::Values(Role::kWitness, Role::kReplica),
                         [](const auto& first) { return std::string(name_of(first.param)); });

TEST(Faults, SteadyLossCostsAtMostThreeTimesTheBytesLost) {
  Script sim(busy(with_keys(small_plan(40), 10'000), 200));
  const std::uint64_t before = sim.hosts.sum(&Metrics::repair_bytes_received);
  sim.service.trust_all(sim.world.now());
  sim.fabric.weather = {.loss = 0.02, .loss_burst = 4, .duplicate = 0.01, .reorder = 0.01};
  sim.run_for(500ms);
  sim.await_convergence(true);
  EXPECT_LE(repair_ratio(sim, before), 3);
  EXPECT_GE(fresh_share(sim), 0.98);
}

TEST(Faults, APausedReplicaSlowsNobodyAndWakesStale) {
  Script sim(busy(small_plan(4), 5));
  sim.service.trust_all(sim.world.now());
  sim.service.doubt(kR1);
  sim.hosts.process(kR1).pause(true);
  sim.run_for(5s);
  EXPECT_EQ(fresh_share(sim), 1);
  EXPECT_EQ(sim.metrics(kR0).updates_resent + sim.metrics(kR0).ticks_held, 0);
  sim.hosts.process(kR1).pause(false);
  EXPECT_FALSE(sim.fresh(kR1));
  sim.finish();
}

TEST(Faults, CountsCarryForwardThroughAnOutageInBoundedMemory) {
  Script sim(busy(small_plan(3), 20));
  sim.flood(Key{0}, 0.9, 1h, 3);
  sim.hosts.kill(kS0);
  sim.hosts.kill(kS1);
  sim.run_for(2s);
  const std::uint64_t unsaved = sim.metrics(kR0).unsaved_bytes;
  sim.run_for(10s);
  EXPECT_EQ(sim.metrics(kR0).unsaved_bytes, unsaved);
  EXPECT_FALSE(sim.fresh(kR0));
  sim.finish();
}

TEST(Faults, FrozenTotalsTurnStaleWhenTwoDisksStall) {
  Script sim(busy(small_plan(2), 5));
  sim.stall(kW0, 1h);
  sim.stall(kW1, 1h);
  sim.run_for(1s);
  EXPECT_FALSE(sim.fresh(kR0));
  sim.finish();
}

enum class Hindrance : std::uint8_t { kCutOff, kCutOffWhileRecovering, kStalled };
class LoneWitness : public testing::TestWithParam<Hindrance> {};

std::string name_of_test(const testing::TestParamInfo<Hindrance>& test) {
  return std::array{"cut_off", "recovering", "stalled"}.at(raw(test.param));
}

TEST_P(LoneWitness, KeepsItsMemoryAndLogBounded) {
  constexpr std::size_t kBound = std::size_t{5} << 19U;
  Script sim(busy(with_keys(small_plan(4), 10'000), 2000));
  if (GetParam() == Hindrance::kStalled) {
    sim.stall(kW0, 1h);
  } else {
    sim.fabric.drop(from({kW1, kW2}) & to({kW0}));
  }
  if (GetParam() == Hindrance::kCutOffWhileRecovering) {
    sim.restart(kW0, Fate::kKept);
  }
  const std::uint64_t before = sim.fabric.bytes_of_updates;
  ASSERT_TRUE(sim.run_until([&] { return sim.fabric.bytes_of_updates - before > 2 * kBound; }, 10s));
  EXPECT_LT(sim.metrics(kW0).pinned_bytes, kBound);
  EXPECT_LT(sim.hosts.process(kW0).medium.log_bytes(), kBound);
  sim.finish();
  EXPECT_EQ(sim.metrics(kW0).pinned_bytes, 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, LoneWitness,
                         testing::Values(Hindrance::kCutOff, Hindrance::kCutOffWhileRecovering, Hindrance::kStalled),
                         name_of_test);

TEST(Faults, AReplicaThatCannotHearTheFirstSwitchUsesTheSecond) {
  for (const std::size_t leaves : {0, 2}) {
    Plan plan = busy(small_plan(3), 5);
    plan.cluster.leaves.resize(leaves);
    plan.cluster.tuning.spread_over_switches = leaves > 0;
    Script sim(std::move(plan));
    sim.fabric.drop(from({kS0}) & to({leaves > 0 ? node_id(Role::kLeaf, 1) : kR1}));
    sim.service.trust_all(sim.world.now() + 500ms);
    sim.run_for(1500ms);
    EXPECT_GE(fresh_share(sim), 0.99);
    sim.finish();
  }
}

/// Nodes with even numbers are at home on the first leaf.
Plan behind_leaves(std::size_t leaves, bool spread) {
  Plan plan = busy(small_plan(4), 5);
  plan.cluster.leaves.resize(leaves);
  plan.cluster.tuning.spread_over_switches = spread;
  return plan;
}

TEST(Faults, NobodyLivesOnRepairsBehindALeafThatCannotHearASwitch) {
  for (const auto& [leaves, spread] : {std::pair{1, false}, {1, true}, {2, false}, {2, true}, {3, true}}) {
    Script sim(behind_leaves(leaves, spread));
    sim.run_for(300ms);
    sim.fabric.drop(from({kS0}) & to({kL0}));
    sim.run_for(400ms);
    const std::uint64_t repaired = sim.hosts.sum(&Metrics::repair_bytes_received);
    sim.service.trust_all(sim.world.now());
    sim.flood(Key{0}, 1.15, 30ms, 4);
    sim.run_for(1s);
    EXPECT_EQ(sim.service.figures.flags, 4);
    EXPECT_EQ(sim.hosts.sum(&Metrics::repair_bytes_received), repaired) << leaves << " leaves, spread " << spread;
    sim.finish();
  }
}

TEST(Faults, ALinkFromASwitchThatIsLostDuringAFloodDelaysNoFlagAndStopsNoSaving) {
  for (const std::size_t leaves : {0, 2}) {
    for (const bool spread : {false, true}) {
      for (Duration wait{}; wait < 30ms; wait += 7ms) {
        Script sim(behind_leaves(leaves, spread));
        sim.run_for(300ms);
        sim.service.trust_all(sim.world.now());
        sim.flood(Key{0}, 1.15, 30ms, 4);
        sim.run_for(wait);
        sim.fabric.drop(from({kS0}) & to({leaves > 0 ? kL0 : kR1}));
        sim.run_for(500ms);
        EXPECT_EQ(sim.service.figures.flags, 4);
        sim.finish();
      }
    }
  }
}

TEST(Faults, AnIdleSubscriberThatLosesASwitchFlagsInTime) {
  for (Duration wait{}; wait < 100ms; wait += 20ms) {
    Script sim(small_plan(3));
    sim.hosts.replica(kR1).gets_floods = false;
    sim.run_for(wait);
    sim.service.trust_all(sim.world.now());
    sim.flood(Key{0}, 2, 30ms, 3);
    sim.fabric.drop(from({kS0}) & to({kR1}));
    sim.run_for(60ms);
    EXPECT_EQ(sim.service.figures.flags, 3);
    sim.finish();
  }
}

TEST(Faults, AReplicaThatOnlyPublishesKeepsALeafThatBringsOthersReceipts) {
  Plan plan = behind_leaves(2, false);
  plan.cluster.replicas[1].serves_peers = false;
  plan.topics[1].emplace();
  Script sim(std::move(plan));
  sim.run_for(300ms);
  const std::uint64_t moves = sim.metrics(kR1).leaf_moves;
  sim.fabric.drop(updates_of(kR1) & to({kW0, kW1, kW2}));
  sim.run_for(200ms);
  EXPECT_EQ(sim.metrics(kR1).leaf_moves, moves);
  sim.finish();
}

TEST(Faults, SubscribersGoHomeOnceTheirLeafIsAsGoodAsTheOthers) {
  for (const bool switch_dies : {false, true}) {
    Script sim(behind_leaves(2, true));
    const Fabric::RuleId cut = sim.fabric.drop(from({kS0}) & to({kL0}));
    sim.run_for(600ms);
    EXPECT_EQ(sim.metrics(kL0).subscribers, 0);
    if (switch_dies) {
      sim.hosts.kill(kS0);
    } else {
      sim.fabric.lift(cut);
    }
    sim.run_for(600ms);
    EXPECT_EQ(sim.metrics(kL0).subscribers, 2);
    sim.finish();
  }
}

TEST(Faults, NoUpdateIsResentThroughTheSwitchThatLostIt) {
  Script sim(busy(small_plan(1), 5));
  sim.run_for(300ms);
  std::map<std::uint64_t, NodeId> sent_to;
  std::size_t resends = 0;
  sim.fabric.drop(updates_of(kR0) & to({kS0, kS1}) & [&](const Packet& packet) {
    const auto [last, is_new] = sent_to.try_emplace(Update::open(packet.frame()).value().header.id.number, packet.to);
    resends += is_new ? 0 : 1;
    EXPECT_TRUE(is_new || std::exchange(last->second, packet.to) != packet.to);
    return true;
  });
  sim.run_for(300ms);
  EXPECT_GT(resends, 10);
  sim.finish();
}

TEST(Faults, AReplicaNeedsNobodyToRepairItsOwnUpdate) {
  Script sim(small_plan(2));
  sim.fabric.drop(counts() & to({kR0}));
  sim.publish(kR0);
  EXPECT_EQ(sim.total(kR0), kCounts);
  sim.finish();
}

TEST(Faults, OneRegisterServesManyTopicsFromAfar) {
  Plan plan = busy(with_keys(small_plan(4), 400, 100), 10);
  plan.cluster.tuning.registers = kMinRegisters;
  plan.radius = 1ms;
  Script sim(std::move(plan));
  sim.service.trust_all(sim.world.now());
  sim.fabric.weather.duplicate = 0.2;
  sim.flood(Key{0}, 1.15, 30ms, 4);
  sim.run_for(500ms);
  EXPECT_EQ(sim.service.figures.flags, 4);
  EXPECT_GT(sim.metrics(kS0).evictions, 500);
  sim.finish();
}

TEST(Faults, ALoadBeyondTheControlPlaneSlowsDownAndStaysRight) {
  Plan plan = with_keys(small_plan(2), 20'000, 20'000);
  plan.cluster.switches.resize(1);
  // Publishers keep within the control plane's rate, so only a burst can exceed it.
  plan.cluster.tuning.tick = 40ms;
  plan.cluster.tuning.registers = kMinRegisters;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{4} << 20U;
  Script sim(std::move(plan));
  sim.world.plan.background = random_background(sim.world.plan, 1200);
  EXPECT_TRUE(sim.run_until([&] { return sim.metrics(kS0).dropped_control_plane > 100; }, 10s));
  sim.await_convergence(true);
}

TEST(Faults, AnswersThatOnePauseHeldUpDoNotSlowLaterRepairs) {
  Script sim(busy(small_plan(3), 5));
  const Fabric::RuleId paused = sim.fabric.hold(to({kR1}) & of_kind({Kind::kWelcome}));
  sim.fabric.drop(to({kR1}) & ~of_kind({Kind::kWelcome}));
  sim.run_for(2s);
  sim.fabric.lift(paused);
  sim.run_for(5ms);
  sim.hosts.kill(kS0);
  sim.hosts.kill(kS1);
  sim.fabric.lift_all();
  sim.fabric.weather.loss = 0.3;
  sim.await_convergence(false);
  EXPECT_TRUE(sim.hosts.process(kR1).audit()->has_all_saved());
}

TEST(Faults, ASlowSnapshotIsNotOvertakenByTheRing) {
  Script sim(busy(forgetful(small_plan(4)), 5));
  const Fabric::RuleId behind = sim.fabric.drop(updates_of(kR0) & to({kR1}));
  const Fabric::RuleId slow = sim.fabric.hold(of_kind({Kind::kSnapshotPage}));
  ASSERT_TRUE(sim.run_until([&] { return sim.hosts.sum(&Metrics::snapshots_served) > 0; }, 1s));
  sim.fabric.lift(behind);
  sim.run_for(200ms);
  sim.fabric.lift(slow);
  sim.run_for(2ms);
  EXPECT_EQ(sim.metrics(kR1).snapshots_refused, 0);
  sim.finish();
  EXPECT_GT(sim.metrics(kR1).snapshots_installed, 0);
}

TEST(Faults, AFasterRouteDoesNotMisplaceAPublishersTraffic) {
  Script sim(busy(small_plan(2), 5));
  sim.fabric.weather.delay = 15ms;
  sim.run_for(4200ms);
  // Only this one takes the new route before it has measured it.
  const Fabric::RuleId slower = sim.fabric.drop(updates_of(kR1));
  sim.fabric.weather = {};
  sim.run_for(150ms);
  sim.fabric.lift(slower);
  sim.await_recovery();
  sim.service.trust_all(sim.world.now());
  sim.flood(Key{0}, 1.15, 30ms, 2);
  sim.run_for(60ms);
  EXPECT_EQ(sim.service.figures.flags, 2);
}

TEST(Faults, TrafficThatCameOnlyByRepairKeepsItsPlaceInTime) {
  for (Duration wait = 14ms; wait < 24ms; wait += 2ms) {
    Script sim(small_plan(2));
    sim.hosts.kill(kR0);
    // Nothing of the new life reaches replica 1 on time, until the flood is half over.
    const Fabric::RuleId multicast = sim.fabric.drop(updates_of(kR0) & from({kS0, kS1}) & to({kR1}));
    const Fabric::RuleId repairs = sim.fabric.hold(updates_of(kR0) & to({kR1}));
    sim.restart(kR0, Fate::kEmpty);
    sim.service.trust_all(sim.world.now());
    sim.flood(Key{0}, 1.15, 30ms, 2);
    sim.run_for(wait);
    sim.fabric.lift(multicast);
    sim.fabric.lift(repairs);
    sim.run_for(40ms);
    EXPECT_EQ(sim.service.figures.flags, 2);
    sim.finish();
  }
}

TEST(Faults, AShortRingDoesNotHideAFloodThatComesInABunch) {
  Plan plan = small_plan(8);
  plan.cluster.variables[0].keys = 400;
  plan.cluster.tuning.replica_retain_bytes = 4096;
  Script sim(busy(std::move(plan), 1000));
  sim.service.trust_all(sim.world.now());
  const Fabric::RuleId held = sim.fabric.hold(to({kR0}));
  sim.flood(Key{0}, 1.15, 30ms, 8);
  sim.run_for(42ms);
  sim.fabric.lift(held);
  sim.run_for(20ms);
  EXPECT_EQ(sim.service.figures.flags, 8);
}

TEST(Faults, AWitnessWhoseDiskFailsIsReportedByThoseWhoWaitForIt) {
  Script sim(small_plan(1));
  sim.hosts.process(kW2).disk()->full = true;
  sim.restart(kW0, Fate::kKept);
  sim.run_for(1200ms);
  EXPECT_THAT(sim.hosts.process(kW0).status().problems, testing::Contains(testing::StartsWith("Witness 2")));
  sim.finish();
}

TEST(Faults, ARecoveryThatOutlastsTwoOthersStillCatchesUp) {
  Plan plan = small_plan(1);
  plan.cluster.tuning.max_silent_share = 1;
  Script sim(std::move(plan));
  sim.fabric.drop(counts() & to({kW1}));
  sim.publish(kR0);
  sim.hosts.kill(kR0);
  const Fabric::RuleId slow = sim.fabric.drop(counts() & to({kW2}));
  sim.restart(kW2, Fate::kEmpty);
  // Witness 1 now covers the empty vector of witness 2, and waits for what only witness 0 has.
  sim.restart(kW1, Fate::kKept);
  sim.fabric.lift(slow);
  ASSERT_TRUE(sim.run_until([&] { return sim.ready(kW2); }, 1s));
  sim.fabric.drop(counts() & to({kW0}));
  sim.restart(kW0, Fate::kEmpty);
  sim.run_for(1500ms);
  EXPECT_FALSE(sim.ready(kW1));
  sim.finish();
}

TEST(Faults, AWitnessLifeThatOnlyAReplicaHeardOfIsOutranked) {
  Script sim(small_plan(1));
  const Fabric::RuleId unannounced = sim.fabric.drop(from({kW0}) & to({kW1, kW2}) & [](const Packet& packet) {
    return packet.frame().kind() != Kind::kVectorRequest ||
           parse<VectorRequest>(packet.frame().body()).value().announce != Life{};
  });
  sim.restart(kW0, Fate::kKept);
  sim.restart(kW0, Fate::kKept);
  sim.restart(kR0, Fate::kKept);
  sim.fabric.lift(unannounced);
  sim.restart(kW0, Fate::kEmpty);
  sim.run_for(200ms);
  sim.hosts.kill(kW1);
  sim.publish(kR0);
  EXPECT_TRUE(sim.saved(kR0));
  EXPECT_TRUE(sim.fresh(kR0));
}

/// Asks a witness to take a life, and not only for the newest.
Match new_life() {
  return of_kind({Kind::kRegister}) &
         [](const Packet& packet) { return parse<Register>(packet.frame().body()).value().life != Life{}; };
}

TEST(Faults, APublisherLifeThatOnlyASubscriberHeardOfSilencesNobody) {
  Script sim(small_plan(2));
  const Fabric::RuleId lone = sim.fabric.drop(from({kW0}) & to({kW1, kW2}));
  const Fabric::RuleId unregistered = sim.fabric.drop(to({kW1, kW2}) & new_life());
  // Each of these lives registers at witness 0 alone, and the second has learned of the first there.
  const Fabric::RuleId unheard = sim.fabric.drop(from({kW2}) & to({kR0}));
  sim.restart(kR0, Fate::kEmpty);
  sim.restart(kR0, Fate::kEmpty);
  sim.hosts.kill(kR0);
  sim.restart(kR1, Fate::kEmpty);
  sim.crash(kW0, Fate::kEmpty);
  for (const Fabric::RuleId rule : {lone, unregistered, unheard}) {
    sim.fabric.lift(rule);
  }
  sim.heal();
  sim.run_for(500ms);
  EXPECT_THAT(sim.hosts.replica(kR1).ask().value().silent_publishers, testing::IsEmpty());
}

TEST(Faults, ARunThatDiedWhileRegisteringDelaysNoFlagWhenItTurnsUp) {
  // It turns up at each point of a tick and of the flood.
  for (Duration wait{}; wait < 30ms; wait += 3ms) {
    Plan plan = busy(with_keys(small_plan(3), 64, 2), 5);
    plan.cluster.replicas[2].serves_peers = false;
    plan.topics[2] = {Topic{0}};
    Script sim(std::move(plan));
    // Witness 0 keeps two dead runs to itself, and the second outranks the life that the others then give.
    const Fabric::RuleId secret =
        sim.fabric.drop(signed_by(kW0) & ~of_kind({Kind::kRegistered, Kind::kHello, Kind::kProgress}));
    const Fabric::RuleId unregistered = sim.fabric.drop(to({kW1, kW2}) & new_life());
    sim.restart(kR0, Fate::kEmpty);
    // The second must hear of the first before it chooses, or only random bits would rank it.
    const Fabric::RuleId unheard = sim.fabric.drop(from({kW2}) & to({kR0}));
    sim.restart(kR0, Fate::kEmpty);
    sim.hosts.kill(kR0);
    sim.fabric.lift(unheard);
    sim.fabric.lift(unregistered);
    const Fabric::RuleId unasked = sim.fabric.drop(from({kR0}) & to({kW0}));
    sim.restart(kR0, Fate::kEmpty);
    sim.await_recovery();
    sim.run_for(150ms);
    const Life outranked = sim.life(kR0);
    sim.service.trust_all(sim.world.now());
    sim.flood(Key{0}, 1.15, 30ms, 3);
    sim.run_for(wait);
    sim.fabric.lift(secret);
    sim.fabric.lift(unasked);
    sim.run_for(200ms);
    EXPECT_GT(sim.life(kR0), outranked);
    EXPECT_EQ(sim.service.figures.flags, 3);
    sim.finish();
  }
}

TEST(Faults, AnOldProcessGivesWayToASuccessorThatIsSlowToRegister) {
  Script sim(busy(small_plan(2), 5));
  ReplicaProcess& old = sim.hosts.replica(kR0);
  const Life life = sim.life(kR0);
  sim.stall(kW1, 400ms);
  sim.stall(kW2, 400ms);
  sim.hosts.make_zombie(kR0, Fate::kEmpty, 0.5);
  old.pause(false);
  sim.run_for(380ms);
  EXPECT_EQ(Life{old.status().run}, life);
  sim.run_for(300ms);
  EXPECT_TRUE(old.status().failed);
  EXPECT_FALSE(sim.hosts.process(kR0).status().failed);
  sim.finish();
}

TEST(Faults, AnOrphanThatTheWitnessesLackMakesNobodyStale) {
  Script sim(small_plan(3));
  sim.fabric.drop(updates_of(kR0, sim.life(kR0)) & to({kW0, kW1, kW2, kR2}));
  sim.publish(kR0);
  sim.restart(kR0, Fate::kEmpty);
  sim.run_for(100ms);
  EXPECT_EQ(sim.total(kR1), Counts{});
  EXPECT_TRUE(sim.fresh(kR1));
  sim.finish();
  EXPECT_EQ(sim.total(kR1), kCounts);
  EXPECT_EQ(sim.total(kR2), kCounts);
}

TEST(Faults, AnOrphanThatOneSubscriberHasReachesEveryone) {
  Script sim(small_plan(3));
  sim.fabric.drop(counts() & to({kW0, kW1, kW2, kR2}));
  sim.publish(kR0);
  sim.crash(kR0, Fate::kEmpty);
  sim.finish();
  EXPECT_EQ(sim.total(kR2), kCounts);
}

TEST(Faults, EarlierLivesStayOutOfTheWitnessesRoutineMessages) {
  Script sim(busy(small_plan(2), 5));
  for (int restarts = 0; restarts < 100; ++restarts) {
    sim.restart(kR0, Fate::kEmpty);
  }
  sim.await_recovery();
  sim.run_for(100ms);
  std::size_t largest = 0;
  sim.fabric.drop([&largest](const Packet& packet) {
    largest = std::max(largest, role_of(packet.to) == Role::kWitness ? packet.bytes.size() : 0);
    return false;
  });
  sim.run_for(100ms);
  EXPECT_LT(largest, 300);
  sim.finish();
}

TEST(Faults, HalfTheReplicasRestartTogether) {
  Script sim(busy(forgetful(with_keys(small_plan(60), 20'000)), 10));
  for (std::size_t replica = 0; replica < 30; ++replica) {
    sim.crash(replica_id(replica), Fate::kEmpty);
  }
  sim.run_for(100ms);
  sim.heal();
  sim.await_recovery();
  sim.await_convergence(true);
  EXPECT_GE(sim.hosts.sum(&Metrics::snapshots_installed), 30);
}

}  // namespace
}  // namespace tallycast::sim
