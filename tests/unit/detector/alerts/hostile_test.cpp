// Loads and faults that are meant to blind the meter, or to raise a false flag.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "protocol/fast/signal/sum_groups.hpp"
#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Flow kTrickle{Key{1}, 0.1 * kLimit, 0ms, kForever};

/// Each ingress has flows, a phase and a lateness of its own.
struct Path {
  std::vector<Flow> flows;
  Duration phase{};
  Duration delay{};
};

void carry(Rig& rig, const std::vector<Path>& paths, Duration length) {
  std::vector<Tick> ticks;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const Path& path = paths[index];
    for (Tick& tick : ticks_of({.ingresses = 1, .delay = path.delay}, path.flows, path.phase, length)) {
      ticks.emplace_back(std::move(tick)).ingress = static_cast<std::uint16_t>(index);
    }
  }
  std::ranges::stable_sort(ticks, {}, &Tick::arrival);
  std::ranges::for_each(ticks, [&rig](const Tick& tick) { rig.apply(tick); });
}

TEST(Hostile, HoweverTrafficMovesBetweenIngressesOnlyAFloodIsFlagged) {
  std::mt19937_64 random(1);
  const auto up_to = [&random](Duration most) { return Duration(random() % most.count()); };
  for (int round = 0; round < 2000; ++round) {
    const bool is_flood = round % 2 == 1;
    std::vector<Path> paths(2 + (random() % 5));
    for (Path& path : paths) {
      path = {.phase = up_to(10ms), .delay = round % 4 < 2 ? up_to(1ms) : up_to(600ms)};
    }
    const Duration hop = std::array<Duration, 3>{2ms, 12ms, 40ms}.at(random() % 3);
    Duration at = 10ms + up_to(35ms);
    for (const Duration end = at + (is_flood ? 30ms : 120ms); at < end;) {
      const Duration length = std::min(up_to(hop) + 1us, end - at);
      paths[random() % paths.size()].flows.push_back({kVictim, (is_flood ? 1.15 : 0.9) * kLimit, at, length});
      at += length;
    }
    Rig rig;
    carry(rig, paths, 180ms);
    ASSERT_EQ(rig.started.size(), is_flood ? 1U : 0U) << round;
  }
}

TEST(Hostile, CountsWithNoDatesFromAStalledIngressProveAFloodOnlyOverAllOfTheStall) {
  for (const double strength : {0.9, 2.2}) {
    // The traffic moves on halfway through the stall.
    const std::vector<Flow> before{{kVictim, strength * kLimit, 0ms, 50ms}};
    Rig rig;
    rig.run({{kVictim, 0.9 * kLimit, 50ms, kForever}}, 100ms, {.ingresses = 2});
    rig.apply(unmarked({2, kStart, kStart + 100ms, kStart + 105ms, entries_of(before, kStart, kStart + 100ms, 1)}));
    EXPECT_EQ(rig.started.size(), strength > 1 ? 1U : 0U);
  }
}

TEST(Hostile, AFloodThatIsThinAtEveryLatenessIsFlagged) {
  std::vector<Path> paths(120);
  for (std::size_t index = 0; index < paths.size(); ++index) {
    paths[index] = {{{kVictim, 1.15 * kLimit / 120, 20ms, 30ms}}, 0ms, 5ms * index};
  }
  Rig rig;
  carry(rig, paths, 700ms);
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(Hostile, ACrowdOfFloodsThroughNearAndFarIngressesKeepsItsAlerts) {
  const std::vector<Flow> half = flows_on(keys_from(100, 1500), 0.6 * kLimit);
  Rig rig({.rules = rules_with({kLimit}, 0ms)});
  carry(rig, {{half, 0ms, 0ms}, {half, 3ms, 200ms}}, 1500ms);
  EXPECT_EQ(rig.started.size(), 1500U);
  EXPECT_THAT(rig.ended, IsEmpty());
}

TEST(Hostile, EveryWindowFlagsAFloodAndNoCrowd) {
  for (const Duration window : std::initializer_list<Duration>{10ms, 11ms, 14ms, 15ms, 20ms, 45ms, 333ms, 7s, 60s}) {
    const Duration length = (window * 3 / 2) + 10ms;
    Rig rig({.window = window, .rules = rules_with({kLimit})});
    rig.run({{kVictim, 1.15 * kLimit, 13ms, length}, {Key{1}, 0.9 * kLimit, 0ms, kForever}},
            (length / 10ms * 10ms) + 40ms, {.ingresses = 2});
    EXPECT_THAT(rig.started, ElementsAre(testing::Field(&Alert::key, kVictim))) << window / 1ms;
    rig.run({{Key{1}, 0.9 * kLimit, 0ms, kForever}, {kVictim, 0.1 * kLimit, 0ms, kForever}},
            (window * 2 / 10ms * 10ms) + 500ms, {.ingresses = 2});
    EXPECT_EQ(rig.started.size(), 1U) << window / 1ms;
    EXPECT_EQ(rig.ended.size(), 1U) << window / 1ms;
  }
}

TEST(Hostile, KeysThatShareTheirLowBitsAreToldApart) {
  Cluster cluster = any_ingresses();
  cluster.variables[0].keys = 1U << 26U;
  std::vector<Flow> flows{{kVictim, 1.15 * kLimit, 20ms, 30ms}};
  for (std::uint32_t high = 1; high < 256; ++high) {
    flows.push_back({Key{raw(kVictim) + (high << 18U)}, 0.9 * kLimit, 0ms, kForever});
  }
  Rig rig({.rules = rules_with({kLimit})}, cluster);
  rig.run(flows, 100ms);
  EXPECT_THAT(rig.started, ElementsAre(testing::Field(&Alert::key, kVictim)));
}

Tick tick_of_sum(const Rules& rules, std::uint32_t keys, Duration from, double strength) {
  Tick tick{0, kStart + from, kStart + from + 10ms, kStart + from + 10ms};
  tick.entries = entries_of({{Key{keys}, strength * kLimit, 0ms, kForever}}, tick.begin, tick.end, 1);
  SumGroups groups;
  groups.add(rules.sums.at(0).keys);
  tick.sums_digest = groups.digest();
  return tick;
}

TEST(Hostile, TheSumOfAGroupIsFlaggedBesideTheMostKeys) {
  constexpr std::uint32_t kKeys = 1U << 26U;
  Cluster cluster = any_ingresses();
  cluster.variables[0].keys = kKeys;
  Rules rules = rules_with({kLimit});
  rules.sums = {group("all", {kLimit}, keys_from(0, 10))};
  Rig rig({.rules = rules}, cluster);
  rig.apply(tick_of_sum(rules, kKeys, 0ms, 2.2));
  EXPECT_THAT(rig.started, ElementsAre(testing::Field(&Alert::rule, "all")));
}

TEST(Hostile, ASumInheritsNothingFromTheGroupThatHadItsPlace) {
  Rules rules = rules_with({kLimit});
  rules.sums = {group("large", {100 * kLimit}, keys_from(0, 10))};
  Rig rig({.rules = rules});
  rig.apply(tick_of_sum(rules, kMaxKeys, 0ms, 50));
  rules.sums = {group("small", {kLimit}, keys_from(10, 10))};
  rig.detector.set_rules(rules);
  rig.apply(tick_of_sum(rules, kMaxKeys, 10ms, 0.5));
  EXPECT_THAT(rig.started, IsEmpty());
}

TEST(Hostile, AClockThatStepsBackCountsNoTimeTwice) {
  for (const Duration step : {3ms, 10ms, 40ms}) {
    Rig rig;
    for (Tick& tick : ticks_of({.ingresses = 1}, {{kVictim, 0.9 * kLimit, 0ms, kForever}}, 0ms, 300ms)) {
      const Duration back = tick.end > kStart + 100ms ? step : 0ms;
      rig.apply({0, tick.begin - back, tick.end - back, tick.arrival, tick.entries});
    }
    EXPECT_THAT(rig.started, IsEmpty());
    EXPECT_THAT(weaknesses_of(rig.detector, kStart + 300ms), Contains(Pair("late_signals", INFINITY)));
  }
}

TEST(Hostile, AClockThatStepsBackWithinItsStatedErrorHidesNoFloodAndRaisesNone) {
  for (const Duration step : {5ms, 9ms, 40ms, 250ms}) {
    Rig rig;
    const std::vector<Flow> flows{{kVictim, 0.9 * kLimit, 0ms, kForever}, {Key{8}, 2 * kLimit, 420ms, 30ms}};
    for (Tick& tick : ticks_of({.ingresses = 1}, flows, 0ms, 800ms)) {
      const Duration ahead = tick.end <= kStart + 400ms ? step : 0ms;
      rig.apply({.begin = tick.begin + ahead,
                 .end = tick.end + ahead,
                 .arrival = tick.arrival,
                 .entries = tick.entries,
                 .clock_error = ahead});
    }
    EXPECT_THAT(rig.started, ElementsAre(testing::Field(&Alert::key, Key{8}))) << step.count();
  }
}

TEST(Hostile, ANewEraStartsTheBinsAfresh) {
  Rig rig;
  const std::vector<Flow> crowd{{kVictim, 0.9 * kLimit, 0ms, kForever}};
  rig.run(crowd, 100ms, {.ingresses = 2});
  rig.common = {.offset = -40ms, .basis = ClockBasis::kHosts, .era = 1};
  for (Tick& tick : ticks_of({.ingresses = 2}, {crowd[0], {Key{8}, 2 * kLimit, 60ms, 30ms}}, 60ms, 200ms)) {
    tick.arrival += 40ms;
    rig.apply(tick);
  }
  EXPECT_THAT(rig.started, ElementsAre(testing::Field(&Alert::key, Key{8})));
}

TEST(Outlook, ALostFirstFrameIsLossThoughTheSecondComes) {
  Rig rig;
  rig.loses = [](const Signal& signal) { return signal.rank == 0 && signal.tick.number % 4 == 0; };
  rig.run(flows_on(keys_from(100, 1500), 0.01 * kLimit), 1s, {.ingresses = 2});
  EXPECT_THAT(rig.weaknesses(), Contains(testing::Key("lost_signals")));
}

TEST(Outlook, AfterAGapNoRateIsSure) {
  for (const std::uint64_t ticks : {3, 4, 20}) {
    Rig rig;
    rig.loses = [ticks](const Signal& signal) { return signal.tick.number - 150 < ticks; };
    rig.run({kTrickle}, 1900ms, {.ingresses = 1});
    EXPECT_EQ(rig.weaknesses().contains("late_signals") && std::isinf(rig.weaknesses().at("late_signals")), ticks > 3);
  }
}

TEST(Outlook, AFloodInOneShortStopIsFlaggedOrTheStopIsReported) {
  for (const bool is_dated : {true, false}) {
    for (Duration from = 80ms; from < 135ms; from += 1ms) {
      const std::vector<Flow> flows{kTrickle, {kVictim, 1.15 * kLimit, from, 30ms}};
      Rig rig;
      rig.run(flows, 100ms, {.ingresses = 1});
      Tick stop{0, kStart + 100ms, kStart + 135ms, kStart + 135ms};
      stop.entries = entries_of(flows, stop.begin, stop.end, 1, is_dated ? &stop.passed : nullptr);
      rig.apply(is_dated ? stop : unmarked(stop));
      rig.elapsed += 35ms;
      rig.run(flows, 100ms, {.ingresses = 1});
      ASSERT_TRUE(!is_dated || rig.started.size() == 1) << from / 1ms;
      ASSERT_THAT(rig.weaknesses(), Contains(Pair(is_dated ? "late_signals" : "long_intervals",
                                                  testing::Gt((is_dated ? 0.99 : 2) * kLimit))));
    }
  }
}

TEST(Outlook, AClockErrorOfOver1MsIsReportedWithARateThatIsSure) {
  for (const Duration error : {1ms, 2ms, 12ms}) {
    Rig rig;
    const auto run = [&](const std::vector<Flow>& flows, Duration length) {
      // Half of the clocks are as far ahead as they say, and half as far behind.
      for (Tick& tick : ticks_of({.ingresses = 2}, flows, rig.elapsed, rig.elapsed + length)) {
        const Duration shift = tick.ingress == 0 ? error : -error;
        tick = {tick.ingress, tick.begin + shift, tick.end + shift, tick.arrival, tick.entries, {}, 1, tick.passed,
                error};
        std::ranges::for_each(tick.passed, [shift](auto& span) { span = {span.first + shift, span.second + shift}; });
        rig.apply(tick);
      }
      rig.elapsed += length;
    };
    run({kTrickle}, 200ms);
    ASSERT_EQ(rig.weaknesses().contains("clock_error"), error > 1ms);
    run({{kVictim, error > 1ms ? rig.weaknesses().at("clock_error") : 1.15 * kLimit, 222ms, 30ms}}, 100ms);
    EXPECT_EQ(rig.started.size(), 1U);
  }
}

TEST(View, AReaderThatHoldsItDelaysNoFlagAndMissesNothing) {
  Rig rig;
  std::promise<void> held;
  std::promise<void> done;
  std::jthread reader([&] {
    rig.detector.hold([&] {
      held.set_value();
      done.get_future().wait();
    });
  });
  held.get_future().wait();
  rig.run({kFlood, {Key{8}, 2 * kLimit, 0ms, 30ms}}, 500ms);
  EXPECT_EQ(rig.started.size(), 2U);
  done.set_value();
  reader.join();
  rig.run({kFlood}, 50ms);
  EXPECT_THAT(rig.detector.active_alerts(), ElementsAre(testing::Field(&Alert::key, kVictim)));
  EXPECT_THAT(rig.detector.ended_alerts(), ElementsAre(testing::Field(&Alert::key, Key{8})));
  EXPECT_THAT(rig.weaknesses(), IsEmpty());
}

TEST(View, AnotherThreadMayReadAndChangeTheRulesAtAnyTime) {
  Rig rig;
  std::jthread other([&rig](const std::stop_token& stop) {
    for (int turn = 0; !stop.stop_requested(); ++turn) {
      rig.detector.set_rules(rules_with({kLimit + turn}));
      EXPECT_LE(rig.detector.active_alerts().size(), rig.detector.stats().alerts_started + 1);
      weaknesses_of(rig.detector, kStart);
    }
  });
  rig.run({kFlood}, 2s, {.ingresses = 4});
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(View, AnActiveAlertShowsTheLimitOfTheLastReload) {
  Rig rig;
  rig.run({kFlood}, 100ms);
  rig.detector.set_rules(rules_with({1.5 * kLimit}));
  rig.run({kFlood}, 60ms);
  EXPECT_THAT(rig.detector.active_alerts(), ElementsAre(testing::Field(&Alert::limit, Rate{1.5 * kLimit})));
}

}  // namespace
}  // namespace tallycast::detector
