// For each rule of the fast lane that looks optional, the faults that need it. The mutants folder takes the rules away.
// The simulator itself fails a run that misses a flood, flags an innocent key, or flags late.
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

/// What the limit allows in one tick.
constexpr std::uint64_t kTickAtLimit = 1'250'000;

/// The parameter seeds the clocks and delays. With an odd one two aggregators meter, and otherwise every replica does.
class SignalRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, SignalRules, testing::Values(1, 2, 3, 4));

Plan plan_for(std::size_t replicas, std::uint8_t shards = 1) {
  Plan plan = with_shards(small_plan(replicas), shards);
  plan.seed = SignalRules::GetParam();
  plan.cluster.aggregators.resize(plan.seed % 2 == 1 ? 2 : 0);
  return plan;
}

TEST_P(SignalRules, ASignalLeavesWhileNothingIsSaved) {
  for (const bool disks_full : {false, true}) {
    Watched sim(busy(plan_for(3), 40));
    for (const NodeId witness : {kW0, kW1, kW2}) {
      sim.service.doubt(witness);
      disks_full ? void(sim.hosts.process(witness).disk()->full = true) : sim.hosts.kill(witness);
    }
    sim.run_for(3s);
    ASSERT_GT(sim.metrics(kR0).held_keys, 0) << "the window is shut";
    sim.expect_flags();
    sim.await_end_of_alerts();
  }
}

TEST_P(SignalRules, FlagsWaitForNoThreadOfTheExactLaneButTheIngress) {
  Watched sim(plan_for(3));
  for (const NodeId node : sim.hosts.nodes()) {
    if (role_of(node) != Role::kReplica) {
      sim.hosts.process(node).thread(Thread::Lane::kExact).stall_until(sim.world.now() + 1h);
    }
  }
  sim.run_for(2s);
  sim.expect_flags();
  sim.await_end_of_alerts();
}

TEST_P(SignalRules, AFloodThroughADeafReplicaIsFlaggedAndItsAlertEnds) {
  Watched sim(plan_for(3));
  sim.flood(Key{0}, 0.9, 1h, 3);
  sim.service.doubt_hearing(kR1);
  sim.fabric.drop(to({kR1}));
  for (const auto& [key, deaf_for] : {std::pair(Key{1}, 100ms), {Key{2}, 3000ms}, {Key{3}, 20'000ms}}) {
    sim.run_for(deaf_for);
    sim.flood_through(kR1, key, 1.15, 30ms);
    sim.run_for(60ms);
    EXPECT_TRUE(sim.hosts.replica(kR0).has_flagged(key));
    sim.await_end_of_alerts();
  }
  sim.require_cause(kR1, "no_switch");
}

TEST_P(SignalRules, AFloodIsFlaggedWhenBothLeavesDieAtOnce) {
  Plan plan = busy(plan_for(3), 5);
  plan.cluster.leaves.resize(2);
  Watched sim(std::move(plan));
  for (const NodeId leaf : sim.hosts.nodes(Role::kLeaf)) {
    sim.hosts.kill(leaf);
  }
  sim.flood(kVictim, 2, 100ms, 3);
  sim.run_for(50ms);
  EXPECT_TRUE(sim.hosts.replica(kR0).has_flagged(kVictim));
  sim.run_for(100ms);
  sim.expect_flags(Key{2});
}

TEST_P(SignalRules, NobodyHasToNoticeADeadSwitch) {
  for (const NodeId dead : {kS0, kS1}) {
    Watched sim(plan_for(4));
    sim.service.doubt(dead);
    sim.hosts.kill(dead);
    sim.expect_flags();
  }
}

TEST_P(SignalRules, TheLargestEntriesOfLostTicksComeWithTheNext) {
  Watched sim(busy(plan_for(3), 5));
  sim.flood_through(kR1, kVictim, 1.15, 30ms);
  sim.run_for(10ms);
  const Fabric::RuleId burst = sim.fabric.drop(signals() & from({kR1}));
  sim.run_for(20ms);
  sim.fabric.lift(burst);
  sim.run_for(40ms);
  EXPECT_TRUE(sim.hosts.replica(kR0).has_flagged(kVictim));
}

TEST_P(SignalRules, ARefusedPublishIsInNoSignal) {
  Watched sim(plan_for(2));
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.service.doubt(witness);
    sim.hosts.kill(witness);
  }
  int refused = 0;
  for (int tick = 0; tick < 1000 && refused < 30; ++tick, sim.run_for(10ms)) {
    for (int tries = 0; tries < 3 && !sim.hosts.replica(kR0).publish({kVictim, {kTickAtLimit * 6 / 10, 1}}); ++tries) {
      ++refused;
    }
  }
  EXPECT_GE(refused, 30);
  sim.run_for(60ms);
}

TEST_P(SignalRules, ASignalCountsOnceHoweverOftenItComes) {
  Watched sim(plan_for(3));
  sim.fabric.weather = {.duplicate = 0.5, .reorder = 0.3, .jitter = 8ms};
  sim.flood(Key{0}, 0.9, 1h, 3);
  sim.run_for(1s);
}

TEST_P(SignalRules, TheTicksOfTwoRunsOfAReplicaNeverOverlap) {
  Watched sim(plan_for(2));
  sim.service.doubt(kR1);
  sim.flood_through(kR1, Key{0}, 0.9, 1h);
  sim.run_for(100ms);
  // The old run never hears of its successor, and both count the same traffic.
  ReplicaProcess& zombie = sim.hosts.replica(kR1);
  sim.hosts.make_zombie(kR1, Fate::kEmpty, 0);
  zombie.gets_floods = true;
  zombie.pause(false);
  sim.run_for(500ms);
}

TEST_P(SignalRules, TicksDoNotOverlapWhenAClockIsEstimatedAnew) {
  Watched sim(plan_for(2));
  sim.service.trust_all(kNever);
  sim.flood_through(kR1, Key{0}, 0.9, 1h);
  for (int round = 0; round < 6; ++round) {
    // A delay in one direction moves the estimate of each switch's new clock by half as much.
    sim.fabric.queueing = [round](const Packet& packet) {
      return std::optional<Duration>((round % 2 == 0 ? packet.to : packet.from) == kR1 ? 44ms : 0ms);
    };
    for (const NodeId node : {kS0, kS1}) {
      sim.restart(node, Fate::kEmpty);
    }
    sim.run_for(400ms);
  }
}

TEST_P(SignalRules, TrafficThatLeavesAStalledIngressIsNotCountedTwice) {
  for (const auto& [half, is_dated] : {std::pair(25ms, true), {125ms, true}, {25ms, false}, {125ms, false}}) {
    Watched sim(plan_for(3));
    sim.hosts.replica(kR0).dates_floods = sim.hosts.replica(kR1).dates_floods = is_dated;
    sim.flood_through(kR0, Key{0}, 0.9, 200ms);
    sim.run_for(200ms - half);
    sim.service.doubt(kR0);
    sim.hosts.process(kR0).pause(true);
    sim.run_for(half);
    sim.flood_through(kR1, Key{0}, 0.9, 1h);
    sim.run_for(half);
    sim.hosts.process(kR0).pause(false);
    sim.run_for(100ms);
  }
}

TEST_P(SignalRules, AFloodAtAStalledIngressIsStillFlagged) {
  for (const bool all_stall : {false, true}) {
    Watched sim(busy(plan_for(8), 5));
    sim.service.trust_all(kNever);
    all_stall ? sim.flood(kVictim, 2, 100ms, 8) : sim.flood_through(kR0, kVictim, 2, 100ms);
    for (const bool paused : {true, false}) {
      for (const NodeId replica : all_stall ? sim.hosts.nodes(Role::kReplica) : std::vector{kR0}) {
        sim.hosts.process(replica).pause(paused);
      }
      sim.run_for(110ms);
    }
    EXPECT_TRUE(sim.hosts.replica(kR1).has_flagged(kVictim)) << all_stall;
  }
}

TEST_P(SignalRules, NoRateIsCalledSureAfterAStopThatHidAFlood) {
  for (const bool all_stop : {false, true}) {
    Watched sim(plan_for(3));
    sim.service.trust_all(kNever);
    const std::vector<NodeId> stopped = all_stop ? sim.hosts.nodes() : std::vector{kR1};
    std::ranges::for_each(stopped, [&](NodeId node) { sim.hosts.process(node).pause(true); });
    sim.flood_through(kR1, kVictim, 20, 50ms);
    sim.run_for(800ms);
    std::ranges::for_each(stopped, [&](NodeId node) { sim.hosts.process(node).pause(false); });
    const auto gives_no_rate = [&] {
      return std::ranges::any_of(sim.hosts.process(kR0).status().weaknesses,
                                 [](const Weakness& one) { return one.cause == "late_signals" && !one.unseen; });
    };
    if (!sim.run_until(gives_no_rate, 1s)) {
      throw Violation("P9", "a rate is called sure, though a stop has hidden a flood");
    }
  }
}

TEST_P(SignalRules, AClockThatWasMisjudgedDuringAFaultIsPutRightAtOnce) {
  Watched sim(plan_for(2));
  sim.service.trust_all(kNever);
  sim.flood(Key{0}, 0.9, 1h, 2);
  sim.fabric.queueing = [](const Packet& packet) { return std::optional<Duration>(packet.to == kR1 ? 80ms : 0ms); };
  for (const NodeId node : {kS0, kS1}) {
    sim.restart(node, Fate::kEmpty);
  }
  sim.run_for(400ms);
  // The estimate's error goes from 40 ms to 19, and then to nothing.
  sim.fabric.queueing = [](const Packet& packet) { return std::optional<Duration>(packet.to == kR1 ? 38ms : 0ms); };
  sim.run_for(200ms);
  sim.fabric.queueing = nullptr;
  sim.run_for(200ms);
  sim.service.trust_all(sim.world.now());
  sim.expect_flags();
}

TEST_P(SignalRules, ARecordingRaisesNothingAtARestartedNode) {
  Watched sim(plan_for(2));
  std::vector<Packet> recording;
  const Fabric::RuleId recorder =
      sim.fabric.drop(~to({kS0, kS1}) & (signals() | reports()) & [&](const Packet& packet) {
        recording.push_back(packet);
        return false;
      });
  sim.flood_through(kR1, kVictim, 2, 200ms);
  sim.run_for(250ms);
  sim.fabric.lift(recorder);
  sim.service.trust_all(kNever);
  sim.run_for(1s);
  for (const NodeId node : sim.meters()) {
    sim.restart(node, Fate::kEmpty);
  }
  sim.restart(kR0, Fate::kEmpty);
  sim.await_recovery();
  sim.hosts.kill(kR1);
  sim.run_for(400ms);
  for (const Packet& packet : recording) {
    sim.fabric.send(packet);
    sim.run_for(250ms / std::ssize(recording));
  }
  sim.run_for(500ms);
  EXPECT_EQ(sim.hosts.replica(kR0).flags().alerts(), 0);
}

TEST_P(SignalRules, ANodeThatStartsWithNoWitnessSaysThatItIsBlind) {
  Watched sim(plan_for(2));
  sim.service.trust_all(kNever);
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.hosts.kill(witness);
  }
  sim.restart(kR0, Fate::kEmpty);
  sim.flood(kVictim, 2, 3s, 2);
  sim.run_for(2100ms);
  sim.service.require_weakened(kR0, sim.world.now() - 2100ms);
  EXPECT_TRUE(sim.hosts.replica(kR1).has_flagged(kVictim));
}

TEST_P(SignalRules, AMeterNeverWorksThroughABacklog) {
  Watched sim(plan_for(2));
  sim.service.trust_all(kNever);
  for (const NodeId node : sim.meters()) {
    sim.hosts.process(node).thread(Thread::Lane::kFast).stall_until(sim.world.now() + 1500ms);
  }
  sim.flood(kVictim, 2, 100ms, 2);
  sim.run_for(1700ms);
  sim.service.trust_all(sim.world.now());
  sim.expect_flags(Key{2});
}

TEST_P(SignalRules, RatesThatWereHeldUpRaiseNoLateFlag) {
  Watched sim(plan_for(2));
  sim.service.trust_all(kNever);
  const Fabric::RuleId late = sim.fabric.hold(to({kR0}) & (signals() | reports()));
  sim.flood(kVictim, 2, 100ms, 2);
  sim.run_for(1200ms);
  sim.fabric.lift(late);
  sim.run_for(500ms);
}

/// A node that first measures a switch through such a queue could take half of it for the offset of their clocks.
void flood_behind_queue(const Match& is_queued, bool restarts) {
  Plan plan = plan_for(2);
  plan.cluster.switches.resize(4);
  Watched sim(plan);
  sim.service.trust_all(kNever);
  for (const NodeId node : sim.hosts.nodes()) {
    sim.world.host_clocks.of(node) = {};
  }
  sim.fabric.queueing = [is_queued](const Packet& packet) { return is_queued(packet) ? 1150ms : 0ms; };
  if (restarts) {
    sim.hosts.kill(kR0);
    sim.hosts.start(kR0);
  }
  sim.run_for(10s);
  sim.fabric.drop(from({node_id(Role::kSwitch, 1)}) & to({kR0}));
  sim.run_for(3s);
  sim.flood_through(kR0, Key{1}, 200, 30ms);
  sim.flood_through(kR1, Key{2}, 200, 30ms);
  sim.run_for(2s);
}

TEST_P(SignalRules, AStandingQueueToANodeRaisesNoLateFlag) { flood_behind_queue(to({kR0}), false); }
TEST_P(SignalRules, AStandingQueueFromANodeRaisesNoLateFlag) { flood_behind_queue(from({kR0}), false); }
TEST_P(SignalRules, AStandingQueueToANewNodeRaisesNoLateFlag) { flood_behind_queue(to({kR0}), true); }
TEST_P(SignalRules, AStandingQueueFromANewNodeRaisesNoLateFlag) { flood_behind_queue(from({kR0}), true); }

/// To round trips alone, these two nodes would look like sites that are far from the switches.
TEST_P(SignalRules, SynchronisedClocksSeeThroughOppositeQueues) {
  Watched sim(plan_for(2));
  sim.service.trust_all(kNever);
  for (const NodeId node : sim.hosts.nodes()) {
    sim.world.host_clocks.of(node) = {.synchronised = true, .error = 100us};
  }
  sim.fabric.queueing = [is_queued = from({kR0}) | to({kR1})](const Packet& packet) {
    return is_queued(packet) ? 600ms : 0ms;
  };
  for (const NodeId node : {kR0, kR1}) {
    sim.hosts.kill(node);
    sim.hosts.start(node);
  }
  sim.run_for(10s);
  sim.flood_through(kR0, Key{1}, 200, 30ms);
  sim.run_for(2s);
}

TEST_P(SignalRules, AlertsEndThoughSignalsAreLost) {
  Watched sim(busy(plan_for(12), 5));
  sim.fabric.weather = {.loss = 0.15, .loss_burst = 4};
  sim.flood(kVictim, 2, 200ms, 12);
  sim.run_for(200ms);
  sim.await_end_of_alerts();
}

TEST_P(SignalRules, AGapInItsSignalsDoesNotEndTheAlertOfAFloodThatGoesOn) {
  Watched sim(plan_for(3));
  sim.flood_through(kR1, kVictim, 2, 1h);
  for (int gaps = 0; gaps < 5; ++gaps) {
    sim.run_for(430ms);
    const Fabric::RuleId gap = sim.fabric.drop(signals() & from({kR1}));
    sim.run_for(250ms);
    sim.fabric.lift(gap);
  }
  if (sim.hosts.replica(kR0).flags().alerts() != 1 || sim.service.alerting().empty()) {
    throw Violation("P8", "an alert has ended before its flood");
  }
}

TEST_P(SignalRules, ASilentIngressIsReportedAndKeepsNoAlertAlive) {
  Watched sim(plan_for(3));
  sim.flood_through(kR1, kVictim, 2, 1h);
  sim.run_for(100ms);
  sim.service.doubt(kR1);
  sim.hosts.kill(kR1);
  sim.await_end_of_alerts();
  sim.require_cause(kR0, "silent_ingress");
}

TEST_P(SignalRules, LossIsReported) {
  Watched sim(busy(plan_for(4), 5));
  sim.fabric.weather = {.loss = 0.3, .loss_burst = 2};
  sim.require_cause(kR0, "lost_signals");
  sim.fabric.weather = {};
  sim.await_full_detection();
}

// The ingresses take turns to lose one tick in twelve.
TEST_P(SignalRules, SteadyLossIsReportedThoughItHasNoBurst) {
  Watched sim(busy(plan_for(4), 5));
  sim.fabric.drop(signals() & [&](const Packet& packet) {
    const std::int64_t tick = sim.world.now().time_since_epoch() / 10ms;
    return packet.from == replica_id(static_cast<std::size_t>(tick / 3 % 4)) && tick % 3 == 0;
  });
  sim.require_cause(kR0, "lost_signals");
}

TEST_P(SignalRules, CutsThatCouldHideAFloodAreReported) {
  Plan plan = plan_for(4);
  plan.cluster.variables[0].keys = 100'000;
  plan.inspections_per_read = 1000;
  Watched sim(std::move(plan));
  // At each ingress, a thousand keys have two fifths of an even share of the limit.
  sim.world.spray = [](std::uint16_t replica, Time, const auto& add) {
    for (std::uint32_t key = 0; key < 1000; ++key) {
      add(0, Entry{Key{kFloodKeys + (4 * key) + replica}, {kTickAtLimit / 10, 100}});
    }
  };
  sim.require_cause(kR0, "cuts");
  sim.service.swamped = false;
  sim.flood(kVictim, 2, 30ms, 4);
  sim.run_for(60ms);
}

// A CPU quota stops them for 160 ms in every 260.
TEST_P(SignalRules, ReplicasThatAreStoppedAgainAndAgainSaySo) {
  Watched sim(busy(plan_for(3), 5));
  sim.service.swamped = true;
  for (std::uint32_t stop = 1; stop < kFloodKeys; ++stop) {
    for (const bool paused : {true, false}) {
      for (const NodeId replica : {kR0, kR1, kR2}) {
        sim.hosts.process(replica).pause(paused);
      }
      sim.run_for(50ms);
      if (paused) {
        sim.flood(Key{stop}, 2, 60ms, 3);
      }
      sim.run_for(paused ? 110ms : 50ms);
    }
  }
  sim.require_cause(kR0, "late_signals");
  sim.await_full_detection();
}

// Replica 1 has an uplink of 5 Mbit/s with a queue of 150 ms and no classes, which a spray would fill.
TEST_P(SignalRules, ASprayOnANarrowUplinkDelaysNoFlagInSilence) {
  Plan plan = plan_for(3);
  plan.cluster.variables[0].keys = 200'000;
  plan.inspections_per_read = 1000;
  Watched sim(std::move(plan));
  sim.fabric.queueing = [&sim, empty_at = Time{}](const Packet& packet) mutable -> std::optional<Duration> {
    if (packet.from != kR1) {
      return Duration{};
    }
    if (empty_at - sim.world.now() > 150ms) {
      return std::nullopt;
    }
    empty_at = std::max(empty_at, sim.world.now()) + ((packet.bytes.size() + kNetworkOverhead) * 1600ns);
    return empty_at - sim.world.now();
  };
  sim.world.spray = [dice = Dice(1)](std::uint16_t replica, Time, const auto& add) mutable {
    for (int left = replica == 1 ? 5000 : 0; left > 0; --left) {
      add(0, Entry{static_cast<Key>(1000 + dice.below(199'000)), {64, 1}});
    }
  };
  sim.service.swamped = true;
  for (std::uint32_t key = 1; key <= 40; ++key, sim.run_for(100ms)) {
    sim.flood_through(kR1, Key{key}, 2, 30ms);
  }
  sim.run_for(2s);
  EXPECT_GT(sim.service.figures.flags, 100) << "the window soon empties the queue";
}

// A shorter delay may be mere distance, which P8 allows for.
TEST_P(SignalRules, ADelayOfOver30MsIsReported) {
  for (const auto& [up, down] : {std::pair(35ms, 0ms), {100ms, 0ms}, {0ms, 35ms}, {0ms, 100ms}}) {
    Plan plan = plan_for(3);
    plan.cluster.variables[0].keys = 1000;
    Watched sim(std::move(plan));
    sim.fabric.queueing = [up, down](const Packet& packet) {
      return std::optional<Duration>((packet.from == kR1 ? up : 0ms) + (packet.to == kR0 ? down : 0ms));
    };
    sim.service.swamped = true;
    for (std::uint32_t key = 1; key <= 10; ++key, sim.run_for(101ms)) {
      sim.flood_through(kR1, Key{key}, 1.15, 30ms);
    }
    if (up > 0ms) {
      sim.require_cause(kR0, "late_signals");
    }
    sim.run_for(2100ms);
  }
}

TEST_P(SignalRules, AGapThatHidesAFloodIsReported) {
  for (const Duration length : {50ms, 60ms, 100ms, 250ms, 350ms}) {
    for (const bool at_ingress : {true, false}) {
      Watched sim(busy(plan_for(4), 5));
      sim.service.trust_all(kNever);
      sim.flood_through(kR1, kVictim, 2, 20ms);
      const Fabric::RuleId gap =
          sim.fabric.drop(at_ingress ? signals() & from({kR1}) : (signals() | reports()) & to({kR0}));
      sim.run_for(length);
      sim.fabric.lift(gap);
      sim.require_cause(kR0, at_ingress || sim.world.plan.cluster.aggregators.empty() ? "late_signals" : "late_rates");
    }
  }
}

TEST_P(SignalRules, TheSumOfAGroupThatSpansShardsIsAddedUp) {
  constexpr Key kInLastShard{62};
  for (const double each : {0.44, 0.6}) {
    Plan plan = plan_for(3, 2);
    plan.summed = {kVictim, kInLastShard};
    Watched sim(std::move(plan));
    sim.flood(kVictim, each, 30ms, 3);
    sim.flood(kInLastShard, each, 30ms, 2);
    sim.run_for(50ms);
    for (const NodeId replica : {kR0, kR1, kR2}) {
      EXPECT_EQ(sim.hosts.replica(replica).flags().has_flagged_sum(), each > 0.5);
    }
  }
}

TEST_P(SignalRules, ASprayBlindsNoShard) {
  Plan plan = plan_for(3, 3);
  plan.cluster.variables[0].keys = 300'000;
  plan.inspections_per_read = 1000;
  Watched sim(std::move(plan));
  sim.world.spray = [dice = Dice(1)](std::uint16_t, Time, const auto& add) mutable {
    for (int left = 20'000; left > 0; --left) {
      add(0, Entry{static_cast<Key>(1 + (2 * dice.below(150'000))), {64, 1}});
    }
  };
  sim.run_for(50ms);
  for (const Key key : {Key{2}, Key{150'000}, Key{299'998}}) {
    sim.expect_flags(key);
  }
}

TEST_P(SignalRules, ThousandsOfLargerFloodsHideNoWeakOne) {
  constexpr std::uint32_t kOthers = 3000;
  Plan plan = plan_for(4);
  plan.cluster.variables[0].keys = kFloodKeys + kOthers;
  plan.popular.assign(kFloodKeys, false);
  plan.popular.resize(kFloodKeys + kOthers, true);
  plan.inspections_per_read = 1000;
  Watched sim(std::move(plan));
  sim.flood(Key{0}, 0.9, 1h, 4);
  sim.world.spray = [](std::uint16_t, Time, const auto& add) {
    for (std::uint32_t key = kFloodKeys; key < kFloodKeys + kOthers; ++key) {
      add(0, Entry{Key{key}, {kTickAtLimit, 1000}});
    }
  };
  for (const Key key : {Key{1}, Key{2}, Key{3}}) {
    sim.expect_flags(key);
  }
  EXPECT_EQ(sim.hosts.replica(kR0).flags().alerts(), kOthers + 3);
}

TEST(ManySubscribers, EachMetersForItselfAndAdvisesAggregators) {
  constexpr std::size_t kReplicas = 66;
  Watched sim(busy(small_plan(kReplicas), 1));
  for (const NodeId deaf : {kR0, kR1, kR2, replica_id(3)}) {
    sim.service.doubt_hearing(deaf);
    sim.fabric.drop(to({deaf}));
  }
  sim.expect_flags();
  EXPECT_TRUE(std::ranges::any_of(sim.hosts.process(replica_id(4)).status().problems, [](const std::string& problem) {
    return problem.find("[[aggregator]]") != std::string::npos;
  }));
}

/// These concern the way from the aggregators.
class RateRules : public SignalRules {};

INSTANTIATE_TEST_SUITE_P(, RateRules, testing::Values(1, 3, 5, 7));

TEST_P(RateRules, ARiseIsRepeatedForLongerThanABurstOfLoss) {
  Watched sim(plan_for(4));
  sim.flood(kVictim, 2, 30ms, 4);
  const Fabric::RuleId burst = sim.fabric.drop(reports() & to({kR1}));
  sim.run_for(40ms);
  ASSERT_TRUE(sim.hosts.replica(kR0).has_flagged(kVictim));
  sim.fabric.lift(burst);
  sim.run_for(20ms);
}

TEST_P(RateRules, AFloodThroughManyIngressesIsFlaggedInTimeAtFifteenPercentLoss) {
  Plan plan = busy(plan_for(50), 2);
  plan.cluster.variables[0].keys = 1000;
  plan.cluster.aggregators.resize(3);
  for (std::size_t replica = 1; replica < plan.topics.size(); ++replica) {
    plan.cluster.replicas[replica].serves_peers = false;
    plan.topics[replica].emplace();
  }
  Watched sim(std::move(plan));
  sim.fabric.weather = {.loss = 0.15, .loss_burst = 2};
  for (std::uint32_t key = 1; key < kFloodKeys; ++key, sim.run_for(110ms)) {
    sim.flood(Key{key}, 2, 100ms, 50);
  }
  EXPECT_EQ(sim.service.figures.flags, 50 * (kFloodKeys - 1));
}

TEST_P(RateRules, OneAggregatorIsEnoughForAllShards) {
  Watched sim(plan_for(3, 2));
  sim.service.doubt(kA0);
  sim.hosts.kill(kA0);
  sim.expect_flags();
}

}  // namespace
}  // namespace tallycast::sim
