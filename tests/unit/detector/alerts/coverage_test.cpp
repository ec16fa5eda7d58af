// What the lists prove, and what is reported, when meters or ingresses miss some of the time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/fast/rates/frames.hpp"
#include "unit/detector/alerts/sums_rig.hpp"

namespace tallycast::detector {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Pair;

class Lists : public testing::Test {
 protected:
  /// A list that a meter makes at `made`, which has run since `started`.
  void list(std::uint16_t source, Duration started, Duration made, const SignalHealth& health = {}) {
    const auto back = [&](Duration span) { return kStart + std::max(started, made - span); };
    detector.on_rates({.source = source,
                       .limit = detector.rules()->general(),
                       .digest = detector.rules()->plan().digest(),
                       .coverage = RateCoverage{.since = back(1s),
                                                .made = kStart + made,
                                                .peaks_since = back(200ms),
                                                .current_to = kStart + made,
                                                .health = health}},
                      kStart + made);
  }
  /// Meter 0 is away from 2 s to 2.2 s, and meter 1 runs until `other_stops`. True if that is reported within 2 s.
  bool reports_blindness(Duration other_stops) {
    bool is_blind = false;
    for (Duration now = 200ms; now < 4s; now += 200ms) {
      if (now != 2200ms) {
        list(0, now < 2200ms ? 0ms : 2200ms, now);
      }
      if (now <= other_stops) {
        list(1, 0ms, now);
      }
      is_blind = is_blind || weaknesses_of(detector, kStart + now)["late_rates"] == INFINITY;
    }
    return is_blind;
  }

  Detector detector{{.rules = rules_with({kLimit}), .meters = false, .started = kStart}};
};

TEST_F(Lists, ARestartOfTheOnlyMeterIsReported) { EXPECT_TRUE(reports_blindness(0ms)); }
TEST_F(Lists, ARestartOfOneMeterIsReportedIfTheOtherDiesWithIt) { EXPECT_TRUE(reports_blindness(2s)); }
TEST_F(Lists, ARestartOfOneMeterIsNoBlindnessWhileAnotherRuns) { EXPECT_FALSE(reports_blindness(kForever)); }

TEST_F(Lists, OnlyAMeterThatRanThroughAGapCanOverruleItsReport) {
  // Meter 0 reports a gap from 4.4 s to 5.2 s of each round. Meter 1 runs on, or is away from 4 s for some time.
  for (Duration round = 0s; const Duration away : {0ms, 200ms, 3000ms}) {
    bool is_blind = false;
    for (Duration at = 200ms; at <= 10s; at += 200ms) {
      list(0, 0s, round + at, {.longest_gap = at >= 4400ms && at <= 5200ms ? 250ms : 0ms});
      if (at < 4s || at > 4s + away || away == 0s) {
        list(1, at > 4s && away > 0s ? round + 4s + away : 0s, round + at);
      }
      is_blind = is_blind || weaknesses_of(detector, kStart + round + at)["late_signals"] == INFINITY;
    }
    EXPECT_EQ(is_blind, away > 0s) << away / 1ms;
    round += 10s;
  }
}

TEST(Coverage, AnIngressThatRestartsAtOnceIsReportedAsAGap) {
  Rig rig;
  for (std::uint64_t number = 1; rig.elapsed < 1500ms; rig.elapsed += 10ms) {
    const Time begin = kStart + rig.elapsed;
    if (rig.elapsed < 1s || rig.elapsed >= 1200ms) {
      rig.apply({0, begin, begin + 10ms, begin + 10ms}, ++number, rig.elapsed < 1s ? 1 : 2);
    }
  }
  EXPECT_THAT(rig.weaknesses(), Contains(Pair("late_signals", INFINITY)));
}

TEST(Coverage, AnIngressThatOmitsCountsIsNotCalledHeard) {
  Rig rig;
  rig.run({}, 1s);
  rig.apply({.begin = kStart + 1s, .end = kStart + 1010ms, .arrival = kStart + 1010ms, .omits = true});
  rig.elapsed += 10ms;
  rig.run({}, 200ms);
  EXPECT_THAT(rig.weaknesses(), Contains(testing::Key("silent_ingress")));
}

TEST(Coverage, AFloodWhoseRiseAndListsAreLostIsReportedAsBlindness) {
  for (const double times : {0.8, 5.0}) {
    SumsRig rig(1);
    rig.run({}, 2s);
    rig.loses = [](const SumsRig::Sent&) { return true; };
    rig.run({{kVictim, times * kLimit, 0ms, 30ms}}, 350ms);
    rig.loses = [](const SumsRig::Sent&) { return false; };
    rig.run({}, 500ms);
    ASSERT_THAT(rig.started, IsEmpty());
    EXPECT_EQ(rig.weaknesses().at("late_rates") == INFINITY, times > 1);
  }
}

TEST(Coverage, AFloodThatIsProvedTooLateForAnAlertIsReportedAsBlindness) {
  SumsRig rig(1);
  rig.delay = 400ms;
  const Network far{.ingresses = 20, .delay = 400ms};
  rig.run({}, 3s, far);
  EXPECT_LT(rig.weaknesses().at("late_rates"), INFINITY);
  rig.run({{kVictim, 5 * kLimit, 0ms, 30ms}}, 1s, far);
  ASSERT_THAT(rig.started, IsEmpty());
  EXPECT_EQ(rig.weaknesses().at("late_rates"), INFINITY);
}

TEST(Coverage, AWeaknessThatNobodyLookedAtIsRememberedForFiveMinutes) {
  Rig rig;
  const auto lapses = [&](Duration later) { return rig.detector.lapses({}, kStart + rig.elapsed + later); };
  rig.run({}, 1s);
  EXPECT_THAT(lapses(0s), IsEmpty());
  rig.elapsed += 800ms;
  rig.run({}, 5s);
  ASSERT_THAT(rig.weaknesses(), IsEmpty());
  EXPECT_THAT(lapses(290s), Contains(testing::FieldsAre("late_signals", true, testing::Gt(290s))));
  EXPECT_THAT(lapses(300s), IsEmpty());
}

TEST(Coverage, UnmarkedTrafficThatLeavesAnIngressDuringAShortStallIsNotFlagged) {
  Rig rig;
  const std::vector<Flow> before{{kVictim, 0.9 * kLimit, 0ms, 18ms}};
  const std::vector<Flow> after{{kVictim, 0.9 * kLimit, 18ms, kForever}};
  for (Tick tick : ticks_of({.ingresses = 1}, after, 0ms, 40ms)) {
    tick.ingress = 1;
    rig.apply(tick);
  }
  rig.apply(unmarked({0, kStart, kStart + 36ms, kStart + 40ms, entries_of(before, kStart, kStart + 36ms, 1)}));
  EXPECT_THAT(rig.started, IsEmpty());
  rig.elapsed = 40ms;
  rig.run({}, 500ms, {.ingresses = 2});
  EXPECT_TRUE(rig.weaknesses().contains("long_intervals")) << "the doubt is reported";
}

TEST(Coverage, OneGroupsLongWindowHoldsNoOtherAlertAfterAPause) {
  Rules rules = rules_with({kLimit});
  rules.each = {group("slow", {kLimit}, {Key{3}})};
  rules.each[0].rule.window = 60s;
  Rig rig({.rules = rules});
  rig.run({}, 500ms);
  rig.elapsed += 500ms;
  rig.run({kFlood}, 500ms);
  rig.run({}, 1s);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Coverage, AnAlertEndsAtAReplicaWhoseLimitIsUnderTheMetersFloor) {
  SumsRig rig(1, rules_with({4 * kLimit}), rules_with({kLimit}));
  rig.run({{kVictim, 5 * kLimit, 0ms, kForever}}, 100ms);
  rig.run({}, 4s);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Coverage, AKeyStaysListedWhileItsBurstIsInTheLatestWindow) {
  std::vector<std::size_t> sizes;
  Rules rules = rules_with({kLimit});
  rules.fallback.window = 10s;
  Rig rig({.rules = rules, .on_report = [&](const RateReport& report, Time) {
             if (report.coverage) {
               sizes.push_back(report.peaks.size());
             }
           }});
  rig.run({{kVictim, 500 * kLimit, 0ms, 100ms}}, 500ms, {.ingresses = 2});
  sizes.clear();
  rig.run({}, 9s, {.ingresses = 2});
  EXPECT_THAT(sizes, testing::AllOf(testing::Not(IsEmpty()), testing::Each(1)));
  rig.run({}, 7s, {.ingresses = 2});
  EXPECT_EQ(sizes.back(), 0U);
}

TEST(Coverage, OneLossyIngressEndsNoLiveAlertAndSetsTheSureRate) {
  Rules rules = rules_with({kLimit}, 2s);
  rules.fallback.window = 1s;
  Rig rig({.rules = rules});
  const auto carry = [&](double times, bool loses, Duration length) {
    for (const Duration end = rig.elapsed + length; rig.elapsed < end; rig.elapsed += 10ms) {
      const Time begin = kStart + rig.elapsed;
      for (std::uint16_t ingress = 0; ingress < 40; ++ingress) {
        Tick tick{ingress, begin, begin + 10ms, begin + 10ms};
        tick.entries.resize(ingress == 5 ? 1 : 0, {kVictim, {static_cast<std::uint64_t>(times * kLimit / 800), 1}});
        rig.loses = [&](const Signal&) { return loses && ingress == 5 && rig.elapsed % 30ms == 0ms; };
        rig.apply(tick);
      }
    }
  };
  carry(1.2, false, 2s);
  carry(1.2, true, 8s);
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_THAT(rig.ended, IsEmpty());
  EXPECT_THAT(rig.weaknesses(), Contains(Pair("lost_signals", testing::Gt(1.5 * kLimit))));
  carry(0.7, true, 6s);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST_F(Lists, ANodeIsNotReadyUntilAListHasProvedItsSight) {
  for (const bool has_list : {false, true}) {
    NodeStatus status{.ready = true};
    detector.add_status(status, kStart + 300ms);
    EXPECT_EQ(status.ready, has_list);
    list(0, 0ms, 200ms);
  }
  EXPECT_EQ(detector.proved_to(kStart + 1s), kStart + 200ms);
}

TEST(Coverage, AListNamesEveryBlindIngress) {
  RateReport report{.coverage = RateCoverage{.made = kStart, .current_to = kStart}};
  SignalHealth& health = report.coverage->health;
  std::set<std::uint16_t> blind;
  for (std::uint16_t ingress = 1; ingress < kMaxReplicas; ingress += 2) {
    blind.insert(ingress);
    for (SomeReplicas* const some : {&health.silent, &health.blind, &health.doubted, &health.late}) {
      some->add(ingress);
    }
  }
  Detector detector({.rules = rules_with({kLimit}), .meters = false, .started = kStart});
  detector.on_rates(rates::decode(rates::encode(report, kStart).at(0), kStart).value(), kStart);
  EXPECT_EQ(detector.heard(kStart).value_or(Heard{}).unheard, blind);
}

TEST(Coverage, ASprayOfMoreKeysThanALongWindowHasCellsHidesNoFlood) {
  constexpr std::uint32_t kKeys = 5'000'000;
  constexpr std::uint32_t kInTick = 10'000;
  Cluster cluster = any_ingresses();
  cluster.variables[0].keys = kKeys;
  Rig rig({.window = 10s, .rules = rules_with({kLimit})}, cluster);
  for (std::uint32_t key = 100; rig.elapsed < 10s; rig.elapsed += 10ms) {
    const Time begin = kStart + rig.elapsed;
    Tick tick{0, begin, begin + 10ms, begin + 10ms};
    tick.entries = entries_of({{kVictim, 1.3 * kLimit, 0ms, kForever}}, tick.begin, tick.end, 1);
    for (const std::uint32_t end = std::min(key + kInTick, kKeys); key < end; ++key) {
      tick.entries.push_back({Key{key}, {1000, 1}});
    }
    rig.apply(tick);
  }
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_FALSE(rig.weaknesses().contains("too_many_floods"));
}

}  // namespace
}  // namespace tallycast::detector
