// The rules of the window, and that trouble never adds traffic. The mutants folder takes each away in turn.
#include <map>

#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays.
class WindowRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, WindowRules, testing::Values(1, 2));

constexpr std::uint32_t kKeys = 100'000;

/// A failure in the form that the mutants look for.
void require(bool holds, std::string_view what) {
  if (!holds) {
    throw Violation("P10", "{}", what);
  }
}

/// `entries` light ones in every tick of the first `ingresses`.
Background steady(std::size_t entries, std::size_t ingresses = SIZE_MAX) {
  return [=, dice = Dice(WindowRules::GetParam())](std::uint16_t replica, Time, const auto& add) mutable {
    for (std::size_t left = replica < ingresses ? entries : 0; left > 0; --left) {
      add(0, Entry{static_cast<Key>(kFloodKeys + dice.below(kKeys - kFloodKeys)), {64 + dice.below(1400), 1}});
    }
  };
}

/// Only the first replica subscribes.
Plan plan_for(std::size_t replicas, Background background) {
  Plan plan = small_plan(replicas);
  plan.seed = WindowRules::GetParam();
  plan.cluster.variables[0].keys = kKeys;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{4} << 20U;
  plan.cluster.tuning.witness_log_bytes = std::size_t{16} << 20U;
  for (std::size_t replica = 1; replica < replicas; ++replica) {
    plan.cluster.replicas[replica].serves_peers = false;
    plan.topics[replica].emplace();
  }
  plan.inspections_per_read = 1000;
  plan.background = std::move(background);
  return plan;
}

/// How much a metric of all nodes together rises in that time.
std::uint64_t rise(Script& sim, std::uint64_t Metrics::* metric, Duration length) {
  const std::uint64_t before = sim.hosts.sum(metric);
  sim.run_for(length);
  return sim.hosts.sum(metric) - before;
}

using Sent = std::map<std::pair<Role, Kind>, std::size_t>;

/// What each role sends in that time, by kind, of the datagrams that match.
Sent count_sent(Script& sim, Duration length, const Match& match = [](const Packet&) { return true; }) {
  Sent sent;
  const Fabric::RuleId watch = sim.fabric.drop(match & [&sent](const Packet& packet) {
    ++sent[{role_of(packet.from), packet.frame().kind()}];
    return false;
  });
  sim.run_for(length);
  sim.fabric.lift(watch);
  return sent;
}

/// Requests for what is missing, and their answers.
bool is_repair(Kind kind) {
  return (kind >= Kind::kRangeRequest && kind <= Kind::kSnapshotWait) || kind == Kind::kRepair ||
         kind == Kind::kAnswered || kind == Kind::kPageRequest || kind == Kind::kSummed;
}

/// Limits the datagrams that match to a rate, behind a queue that drops at its tail.
class Throttle {
 public:
  Throttle(Script& sim, Match match, int per_second, Duration queue = 5ms) {
    sim.fabric.queueing = [this, &sim, match = std::move(match), queue,
                           each = Duration(1s) / per_second](const Packet& packet) {
      const Time now = sim.world.now();
      if (!match(packet)) {
        return std::optional(Duration{});
      }
      if (free_at_ - now > queue) {
        ++dropped;
        return std::optional<Duration>();
      }
      ++passed;
      free_at_ = std::max(free_at_, now) + each;
      longest = std::max(longest, free_at_ - now);
      return std::optional(free_at_ - now);
    };
  }

  std::size_t passed = 0;
  std::size_t dropped = 0;
  Duration longest{};

 private:
  Time free_at_ = kLongAgo;
};

enum class Stall : std::uint8_t { kWitnesses, kSwitches, kLeaf, kAggregators, kDisks, kDeafWitnesses };

void begin(Script& sim, Stall stall) {
  if (stall == Stall::kDisks) {
    sim.stall(kW0, 1h);
    sim.stall(kW1, 1h);
  } else if (stall == Stall::kDeafWitnesses) {
    sim.fabric.drop(to({kW0, kW1, kW2}) & counts());
  } else {
    const std::vector<std::vector<NodeId>> dead{{kW0, kW1}, {kS0, kS1}, {kL0}, {kA0, kA1}};
    for (const NodeId node : dead.at(raw(stall))) {
      sim.hosts.kill(node);
    }
  }
}

TEST_P(WindowRules, NoStallRaisesWhatANodeSends) {
  for (std::size_t nth = 0; nth <= raw(Stall::kDeafWitnesses); ++nth) {
    Plan plan = with_sums(plan_for(4, steady(500)), 2);
    plan.cluster.leaves.resize(1);
    SumsScript sim(std::move(plan));
    Sent usual = count_sent(sim, 1s);
    begin(sim, static_cast<Stall>(nth));
    // Finding out what has happened takes a few Hellos and queries more.
    for (const double times : {4.0, 1.15}) {
      for (const auto& [of, sent] : count_sent(sim, 1s)) {
        require(is_repair(of.second) || static_cast<double>(sent) <= (times * static_cast<double>(usual[of])) + 10,
                fmt::format("after fault {}, role {} sent {} of kind {}, and usually sends {}", nth, name_of(of.first),
                            sent, raw(of.second), usual[of]));
      }
    }
  }
}

TEST_P(WindowRules, AnUnansweredPublisherOnlyProbes) {
  Script sim(plan_for(2, steady(1000)));
  sim.fabric.drop(from({kR1}) & counts());
  sim.run_for(1s);
  const std::uint64_t resent = rise(sim, &Metrics::updates_resent, 1s);
  require(resent > 0 && resent <= 1s / timers::kHeartbeat + 1, "it resends faster than an idle one sends");
  sim.finish();
}

TEST_P(WindowRules, APublisherGetsOnlyTheDigestsOfItsBlock) {
  SumsScript sim(with_sums(plan_for(2, steady(10)), 1));
  const Match first = [](const Packet& packet) { return packet.frame().topic() == digest_topic_of(0); };
  require(!count_sent(sim, 100ms, first & to({kR0})).empty(), "a publisher gets no digest");
  require(count_sent(sim, 100ms, first & to({kR1, kA0})).empty(), "others get its digests");
}

TEST_P(WindowRules, AWindowThatLostItsReceiptsOpensWithoutAsking) {
  Script sim(plan_for(2, steady(1000)));
  const Fabric::RuleId lost = sim.fabric.drop(of_kind({Kind::kDigest}) & to({kR1}));
  sim.run_for(1500ms);
  sim.fabric.drop(from({kR1}) & ~of_kind({Kind::kHello}));
  sim.run_for(2 * timers::kDetourKept);
  const std::uint64_t before = sim.metrics(kR1).updates_saved;
  sim.fabric.lift(lost);
  sim.run_for(3 * timers::kDigestRepeat);
  require(sim.metrics(kR1).updates_saved > before, "no receipt was repeated");
  sim.finish();
}

TEST_P(WindowRules, ALostDigestAloneCausesNoResend) {
  Script sim(plan_for(2, steady(1000)));
  sim.fabric.drop(of_kind({Kind::kDigest}) & to({kR1}) & [nth = 0](const Packet&) mutable { return ++nth % 3 == 0; });
  require(rise(sim, &Metrics::updates_resent, 500ms) == 0, "updates that the witnesses have were sent again");
  require(sim.metrics(kR1).stamps_fetched == 0, "the next digest did not make up for it");
  EXPECT_GT(sim.hosts.replica(kR1).waiting_since(), sim.world.now() - 30ms);
  sim.finish();
}

TEST_P(WindowRules, DigestsThatAreLostAtRandomCauseNoResend) {
  Script sim(plan_for(2, steady(1000)));
  sim.fabric.drop(of_kind({Kind::kDigest}) & to({kR1}) & [&sim](const Packet&) { return sim.world.dice.chance(0.3); });
  require(rise(sim, &Metrics::updates_resent, 500ms) == 0, "updates that the witnesses have were sent again");
  EXPECT_GT(sim.hosts.replica(kR1).waiting_since(), sim.world.now() - 30ms);
  sim.finish();
}

TEST_P(WindowRules, StampsThatNoDigestRepeatsAreFetched) {
  Script sim(plan_for(2, steady(8000)));
  sim.run_for(300ms);
  const Fabric::RuleId deaf = sim.fabric.drop(of_kind({Kind::kDigest}) & to({kR1}));
  sim.run_for(150ms);
  sim.fabric.lift(deaf);
  require(rise(sim, &Metrics::updates_resent, 100ms) <= 1, "more than a probe was sent again");
  require(sim.metrics(kR1).stamps_fetched > 20, "it did not ask for its stamps");
  sim.finish();
}

TEST_P(WindowRules, LossAloneHoldsNothingBackAtALargeIngress) {
  Script sim(plan_for(2, steady(8000, 1)));
  sim.run_for(300ms);
  sim.fabric.weather = {.loss = 0.05, .loss_burst = 2};
  const std::uint64_t held = rise(sim, &Metrics::ticks_held, 1s);
  EXPECT_GT(sim.metrics(kR0).updates_resent, 50);
  require(held + rise(sim, &Metrics::ticks_held, 1s) <= 5, "loss has shrunk the window");
  sim.finish();
}

TEST_P(WindowRules, BusyHostsHoldNothingBackThoughTheirLinksAreLossy) {
  for (const double loss : {0.0, 0.02}) {
    Script sim(plan_for(8, steady(900)));
    sim.fabric.weather = {.loss = loss};
    // The witnesses wait for a core for 12 ms in every 17.
    sim.fabric.queueing = [&sim](const Packet& packet) {
      const Duration wait = 12ms - (sim.world.now().time_since_epoch() % 17ms);
      return role_of(packet.to) == Role::kWitness ? std::max(wait, Duration{}) : Duration{};
    };
    require(rise(sim, &Metrics::ticks_held, 2s) == 0, "waits for a core have shrunk the windows");
  }
}

TEST_P(WindowRules, JitterHoldsNothingBackAndCausesFewResends) {
  Script sim(plan_for(8, steady(1300)));
  sim.fabric.weather = {.loss = 0.001, .jitter = 3ms};
  const std::uint64_t held = sim.hosts.sum(&Metrics::ticks_held);
  const std::uint64_t saved = rise(sim, &Metrics::updates_saved, 2s);
  const std::uint64_t resent = sim.hosts.sum(&Metrics::updates_resent);
  require(resent * 100 < saved, fmt::format("{} of {} were sent again", resent, saved));
  EXPECT_EQ(sim.hosts.sum(&Metrics::ticks_held), held);
}

TEST_P(WindowRules, ProbesForLateDigestsAreNoLosses) {
  Script sim(plan_for(8, steady(300)));
  for (int pauses = 0; pauses < 12; ++pauses) {
    for (const bool paused : {true, false}) {
      for (const NodeId node : {kW0, kW1, kW2}) {
        sim.hosts.process(node).pause(paused);
      }
      sim.run_for(paused ? 70ms : 237ms);
    }
  }
  EXPECT_GT(sim.hosts.sum(&Metrics::updates_resent), 50);
  require(sim.hosts.sum(&Metrics::window_shrinks) == 0, "pauses of the witnesses have shrunk the windows");
}

TEST_P(WindowRules, AQueueShrinksTheWindowsUntilItStopsDropping) {
  // Each publisher wants two frames a tick. The queue is past the switch or before it, and has room for about one.
  // Only the widest has room for both.
  constexpr int kWide = 40'000;
  const Match past = from({kS0, kS1}) & of_kind({Kind::kUpdate, Kind::kProgress, Kind::kDigest, Kind::kEcho});
  for (const auto& [queued, rate] : {std::pair(past, kWide), {past, 23'000}, {to({kS0, kS1}) & counts(), 3000}}) {
    Script sim(with_sums(plan_for(32, steady(900)), 1));
    Throttle throttle(sim, queued, rate);
    sim.run_for(500ms);
    throttle.passed = throttle.dropped = 0;
    const std::uint64_t saved = rise(sim, &Metrics::updates_saved, 1s);
    require(throttle.dropped * 50 < throttle.passed,
            fmt::format("{} of {} were dropped", throttle.dropped, throttle.passed));
    EXPECT_GT(saved, 2000);
    EXPECT_TRUE(sim.hosts.sum(&Metrics::held_keys) > 0 || rate == kWide);
    sim.fabric.queueing = nullptr;
    require(sim.run_until([&] { return sim.abnormal().empty(); }, 2s), "the room that came free is not used");
  }
}

TEST_P(WindowRules, AQueueThatStaysFullDoesNotBeginToDropAgain) {
  Script sim(plan_for(8, steady(900)));
  Throttle throttle(sim, to({kS0, kS1}) & counts(), 1000, 10ms);
  sim.run_for(1s);
  throttle.passed = throttle.dropped = 0;
  sim.run_for(8s);
  require(throttle.dropped * 50 < throttle.passed,
          fmt::format("{} of {} were dropped", throttle.dropped, throttle.passed));
  EXPECT_GT(throttle.passed, 6400);
}

TEST_P(WindowRules, APolicerThatDropsMuchHalvesTheTicks) {
  Script sim(plan_for(2, steady(5000, 1)));
  // It passes three frames of a burst, and shows no queue.
  Throttle throttle(sim, from({kR0}) & counts(), 2000, 1ms);
  sim.run_for(500ms);
  throttle.passed = throttle.dropped = 0;
  sim.run_for(2s);
  require(throttle.dropped * 2 < throttle.passed,
          fmt::format("{} of {} were dropped", throttle.dropped, throttle.passed));
}

TEST_P(WindowRules, ASprayLeavesALongQueueOnTheUplinkShortEnoughForSignals) {
  Script sim(plan_for(2, steady(5000, 1)));
  Throttle throttle(sim, from({kR0}) & counts(), 400, 150ms);
  sim.run_for(1s);
  throttle.passed = 0;
  throttle.longest = {};
  sim.run_for(3s);
  require(throttle.longest < 60ms, fmt::format("frames queue for {:.0f} ms", to_ms(throttle.longest)));
  EXPECT_GT(throttle.passed, 3 * 400 / 2);
}

TEST_P(WindowRules, ASpraysBacklogGivesWayWhileTicksWaitForACore) {
  for (const bool is_spray : {true, false}) {
    Script sim(plan_for(2, steady(is_spray ? 6000 : 1000)));
    const auto updates = [&sim](Duration length) {
      return count_sent(sim, length, from({kR1}))[{Role::kReplica, Kind::kUpdate}];
    };
    const auto wait_for_core = [&sim](Duration length) {
      sim.hosts.process(kR1).pause(true);
      sim.run_for(length);
      sim.hosts.process(kR1).pause(false);
    };
    sim.run_for(500ms);
    const std::size_t usual = updates(600ms);
    const Fabric::RuleId outage = sim.fabric.drop(from({kR1}) & counts());
    sim.run_for(200ms);
    sim.fabric.lift(outage);
    std::size_t late = 0;
    for (int tick = 0; tick < 40; ++tick) {
      wait_for_core(14ms);
      late += updates(1ms);
    }
    // A backlog may leave faster than the usual pace, so a quarter of its pace is about a third of the usual one.
    require(is_spray ? late < usual * 3 / 8 && late > usual / 4 : late > usual * 9 / 10,
            fmt::format("{} updates in place of {}", late, usual));
    sim.run_for(1s);
    EXPECT_GT(updates(600ms), usual * 9 / 10);
  }
}

// Its drain would otherwise take the cores that the spray has left, and make flags late after it.
TEST_P(WindowRules, ASpraysBacklogStillGivesWayWhenTheSprayIsOver) {
  constexpr std::uint32_t kSprayed = 1'000'000;
  bool sprays = false;
  Plan plan = plan_for(2, [&sprays, dice = Dice(GetParam())](std::uint16_t replica, Time, const auto& add) mutable {
    for (int left = sprays && replica == 1 ? 30'000 : 1; left > 0; --left) {
      add(0, Entry{static_cast<Key>(kFloodKeys + dice.below(kSprayed - kFloodKeys)), {64 + dice.below(1400), 1}});
    }
  });
  plan.cluster.variables[0].keys = kSprayed;
  Script sim(std::move(plan));
  const auto updates = [&sim](Duration length) {
    return count_sent(sim, length, from({kR1}))[{Role::kReplica, Kind::kUpdate}];
  };
  sprays = true;
  sim.run_for(120ms);
  sprays = false;
  const std::size_t usual = updates(30ms) / 3;
  std::size_t late = 0;
  for (int tick = 0; tick < 5; ++tick) {
    sim.hosts.process(kR1).pause(true);
    sim.run_for(14ms);
    sim.hosts.process(kR1).pause(false);
    late += updates(1ms);
  }
  require(sim.metrics(kR1).held_keys > 0, "the late ticks have drained the whole backlog");
  require(late / 5 < usual * 3 / 4, fmt::format("{} updates a tick in place of {}", late / 5, usual));
}

TEST_P(WindowRules, PublishersThatReturnTogetherFitTheSockets) {
  constexpr std::size_t kPublishers = 24;
  Plan plan = plan_for(kPublishers, steady(900));
  // Each witness's thread takes a third more than the ordinary load, and its socket holds what it takes in 200 ms.
  constexpr Speed kThread{.bytes_per_s = 11e6, .datagrams_per_s = 1e6};
  plan.capacity = {.node = kThread,
                   .fast = kThread,
                   .link = kThread * 100,
                   .switch_link = kThread * 1000,
                   .disk_bytes_per_s = 1e9,
                   .socket_bytes = 2'200'000,
                   .fast_socket_bytes = 2'200'000};
  plan.socket_room = SIZE_MAX;
  Script sim(std::move(plan));
  sim.run_for(300ms);
  const Fabric::RuleId outage = sim.fabric.drop(to({kS0, kS1}) & counts());
  sim.run_for(2s);
  sim.fabric.lift(outage);
  require(rise(sim, &Metrics::dropped_receive, 1s) == 0, "a socket has overflowed");
  EXPECT_GT(sim.hosts.sum(&Metrics::entries_drained), kPublishers * 50'000);
  EXPECT_TRUE(sim.run_until([&] { return sim.hosts.sum(&Metrics::held_keys) == 0; }, 3s));
}

TEST_P(WindowRules, ATimeoutShutsAndShrinksTheWindow) {
  Script sim(plan_for(2, steady(8000, 1)));
  sim.run_for(300ms);
  const std::uint64_t frames = sim.metrics(kR0).window_frames;
  sim.hosts.kill(kW0);
  sim.hosts.kill(kW1);
  sim.run_for(600ms);
  require(sim.metrics(kR0).unsaved_bytes < 15 * frames * kMaxDatagram, "it goes on sending");
  require(sim.metrics(kR0).window_frames < frames / 4, "it would return at its old pace");
  EXPECT_EQ(sim.hosts.replica(kR0).ask().value().holding_publishers, std::vector<std::uint16_t>{0});
  sim.finish();
}

TEST_P(WindowRules, NothingThatComesBehindAHoleIsThrownAway) {
  // With the first, the credit alone keeps within the room.
  for (const std::size_t kib : {128, 64}) {
    Plan plan = plan_for(3, steady(4000));
    plan.cluster.tuning.witness_retain_bytes = kib << 10U;
    Script sim(std::move(plan));
    sim.run_for(300ms);
    std::map<std::uint16_t, std::uint64_t> holes;
    sim.fabric.drop(to({kW0, kW1, kW2}) & [&holes](const Packet& packet) {
      const std::optional<Update> update = Update::open(packet.frame());
      return update && holes.try_emplace(update->header.id.publisher, update->header.id.number).first->second ==
                           update->header.id.number;
    });
    require(rise(sim, &Metrics::dropped_early, 500ms) == 0, "a witness had no room for early updates");
    EXPECT_GT(sim.metrics(kW0).held_bytes, (kib * 200 / 128) << 10U);
    sim.finish();
  }
}

TEST_P(WindowRules, ABusyPublisherAmongManyIsNotHeldToAnEqualPartOfTheRoom) {
  Plan plan = plan_for(400, steady(30'000, 1));
  plan.cluster.tuning.witness_retain_bytes = plan.cluster.tuning.witness_log_bytes = std::size_t{48} << 20U;
  plan.longest_sync = 30ms;
  Script sim(std::move(plan));
  sim.run_for(600ms);
  require(rise(sim, &Metrics::ticks_held, 300ms) == 0, "it holds counts back while the others leave the room unused");
  sim.finish();
}

TEST_P(WindowRules, OneThatFallsBehindHoldsNobodyUpAndCatchesUpWhileTheLoadLasts) {
  for (const NodeId slow : {kW0, kW2}) {
    SumsScript sim(with_sums(plan_for(8, steady(900)), 2));
    const Throttle throttle(sim, to({slow}), 2500);
    require(rise(sim, &Metrics::ticks_held, 1s) == 0, "one slow node holds the publishers up");
    EXPECT_GT(throttle.dropped, 500);
    sim.fabric.queueing = nullptr;
    sim.run_for(1s);
    EXPECT_TRUE(sim.hosts.process(slow).audit()->has_all_saved(sim.world.now() - kPatience)) << name_of(slow);
    sim.finish();
  }
}

TEST_P(WindowRules, WindowsShrinkWhenNoWitnessKeepsUp) {
  SumsScript sim(with_sums(plan_for(24, steady(1300)), 2));
  Throttle throttle(sim, to({kW0, kW1, kW2}) & of_kind({Kind::kUpdate, Kind::kProgress}), 12'000);
  sim.run_for(500ms);
  throttle.passed = throttle.dropped = 0;
  sim.run_for(1s);
  require(throttle.dropped * 20 < throttle.passed, fmt::format("the witnesses lost {} updates", throttle.dropped));
  // The witnesses keep up with what is sent, and answers are stale only for what is not.
  const Freshness freshness = sim.hosts.replica(kR0).ask().value();
  EXPECT_LE(freshness.age.value(), sim.world.plan.cluster.tuning.freshness_bound);
  EXPECT_TRUE(freshness.silent_publishers.empty());
  EXPECT_GT(freshness.holding_publishers.size(), 12);
  EXPECT_FALSE(freshness.fresh);
}

TEST_P(WindowRules, AnswersAreStaleWhileNoWitnessKeepsUpAndFreshSoonAfter) {
  SumsScript sim(with_sums(plan_for(24, steady(1300)), 2));
  const Throttle throttle(sim, to({kW0, kW1, kW2}) & of_kind({Kind::kUpdate, Kind::kProgress, Kind::kRepair}), 12'000);
  sim.run_for(1500ms);
  EXPECT_GT(throttle.dropped, 1000);
  EXPECT_FALSE(sim.fresh(kR0));
  sim.fabric.queueing = nullptr;
  EXPECT_TRUE(sim.run_until([&] { return sim.fresh(kR0); }, kRecoveryBound));
}

TEST_P(WindowRules, NothingIsHeldBackSoonAfterAPause) {
  Script sim(plan_for(8, steady(900)));
  // Half of this is in use.
  const Throttle throttle(sim, to({kS0, kS1}) & counts(), 3200);
  for (const bool paused : {true, false}) {
    for (const NodeId node : {kS0, kS1, kW0, kW1, kW2}) {
      sim.hosts.process(node).pause(paused);
    }
    sim.run_for(paused ? 500ms : 2s);
  }
  require(rise(sim, &Metrics::ticks_held, 500ms) == 0, "counts are still held back");
}

TEST_P(WindowRules, RollupsHurryForEmptyTicksAndNotForAStall) {
  const auto time_to_next_rollup = [](bool stalls) {
    SumsScript sim(with_sums(plan_for(4, steady(4000)), 1));
    sim.run_for(1s);
    const std::uint64_t before = sim.rollups_sent_by(kW0);
    EXPECT_TRUE(sim.run_until([&] { return sim.rollups_sent_by(kW0) > before; }, 1s));
    sim.run_for(20ms);
    if (stalls) {
      sim.fabric.drop(from({kR0, kR1, kR2, replica_id(3)}) & counts());
    } else {
      sim.world.publishing = false;
    }
    const Time stopped = sim.world.now();
    EXPECT_TRUE(sim.run_until([&] { return sim.rollups_sent_by(kW0) > before + 1; }, 1s));
    return sim.world.now() - stopped;
  };
  EXPECT_LT(time_to_next_rollup(false), sums::kRollupInterval * 2 / 3);
  require(time_to_next_rollup(true) > sums::kRollupInterval * 3 / 4, "a stall brought the next rollup forward");
}

}  // namespace
}  // namespace tallycast::sim
