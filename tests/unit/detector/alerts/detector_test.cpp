#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

TEST(Detector, AnAlertSaysWhatHappened) {
  Rig rig;
  const Time end = kStart + 10ms;
  rig.apply({3, kStart, end, end, {{kVictim, {2'000'000, 2000}}}});
  rig.apply({9, kStart, end, end + 1ms, {{kVictim, {6'000'000, 6000}}}});
  ASSERT_EQ(rig.started.size(), 1U);
  const Alert& alert = rig.started[0];
  EXPECT_EQ(alert.key, kVictim);
  EXPECT_EQ(alert.started, end + 1ms);
  EXPECT_NEAR(alert.rate.bits_per_s, 3.2e9, 3.2e6);
  EXPECT_NEAR(alert.rate.packets_per_s, 400'000, 3200);
  EXPECT_EQ(alert.limit, Rate{kLimit});
  EXPECT_TRUE(alert.fresh);
  EXPECT_EQ(alert.age, 1ms);
  ASSERT_EQ(alert.ingresses.size(), 2U);
  EXPECT_EQ(alert.ingresses[0].replica, 9);
  EXPECT_NEAR(alert.ingresses[0].share, 0.75, 1e-3);
}

TEST(Detector, PulsesWithinTheHoldTimeMakeOneAlert) {
  Rig rig;
  for (int pulse = 0; pulse < 5; ++pulse) {
    rig.run({kFlood}, 40ms);
    rig.run({}, 150ms);
  }
  EXPECT_EQ(rig.detector.active_alerts().size(), 1U);
  rig.run({}, 200ms);
  EXPECT_EQ(rig.started.size(), 1U);
  ASSERT_EQ(rig.detector.ended_alerts().size(), 1U);
  EXPECT_NEAR(rig.ended[0].peak.bits_per_s, 2 * kLimit, 0.01 * kLimit);
  rig.run({kFlood}, 40ms);
  EXPECT_EQ(rig.started.size(), 2U);
}

TEST(Detector, AnEndedAlertDoesNotComeBackFromOldWindows) {
  Rig rig({.rules = rules_with({kLimit}, 0ms)});
  rig.run({kFlood}, 40ms);
  rig.run({{kVictim, 0.5 * kLimit, 0ms, kForever}}, 600ms);
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Detector, NoAlertEndsWhileNothingIsHeardAndThatIsReported) {
  Rig rig;
  rig.run({kFlood}, 40ms);
  ASSERT_EQ(rig.started.size(), 1U);
  for (; rig.elapsed < 3s; rig.elapsed += 10ms) {
    rig.meter.poll(kStart + rig.elapsed + 10ms);
  }
  EXPECT_THAT(rig.weaknesses(), ElementsAre(testing::Pair("no_signals", INFINITY)));
  rig.run({}, 100ms);
  EXPECT_TRUE(rig.ended.empty());
  rig.run({}, 300ms);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Detector, AnAlertEndsAtAnyDistanceFromWhichItCanStart) {
  for (const Duration delay : {31ms, 400ms, 600ms}) {
    Rig rig;
    rig.run({kFlood}, 1s, {.delay = delay});
    EXPECT_FALSE(rig.started.at(0).fresh);
    rig.run({}, (delay / 10ms * 10ms) + 190ms, {.delay = delay});
    EXPECT_THAT(rig.ended, IsEmpty());
    rig.run({}, 200ms, {.delay = delay});
    EXPECT_EQ(rig.ended.size(), 1U);
    rig.run({kFlood}, 40ms, {.delay = delay});
    EXPECT_EQ(rig.started.size(), 2U);
  }
}

TEST(Detector, AnAlertEndsOnlyWhenTheRatePlusTheCutsIsUnderTheLimit) {
  const Network holding{.ingresses = 40, .cut = {.share = 0.08 / 40}};
  Rig rig;
  rig.run({kFlood}, 40ms);
  rig.run({{kVictim, 0.95 * kLimit, 0ms, kForever}}, 1s, holding);
  EXPECT_THAT(rig.ended, IsEmpty());
  EXPECT_THAT(rig.weaknesses(), IsEmpty());
  rig.run({{kVictim, 0.9 * kLimit, 0ms, kForever}}, 400ms, holding);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Outlook, CutsMayTakeMostOfWhatLossLeavesOfTheMargin) {
  for (const auto& [cuts, one_lost_in] : {std::pair(0.115, 0U), {0.125, 0U}, {0.115, 40U}}) {
    Rig rig;
    rig.loses = [every = one_lost_in, seen = 0U](const Signal&) mutable { return every > 0 && ++seen % every == 0; };
    rig.run({{kVictim, 0.5 * kLimit, 0ms, kForever}}, 2s, {.ingresses = 41, .cut = {.rate = {cuts * kLimit / 41}}});
    EXPECT_EQ(rig.weaknesses().contains("cuts"), cuts > 0.12 || one_lost_in > 0) << cuts << " " << one_lost_in;
  }
}

TEST(Detector, CutsThatCouldHideAFloodProveNoCalmAndAreReported) {
  for (const Duration hold : {200ms, 1500ms}) {
    Rig rig({.rules = rules_with({kLimit}, hold)});
    rig.run({kFlood}, 40ms);
    rig.run({}, 1s, {.ingresses = 40, .cut = {.rate = {3 * kLimit / 40}}});
    EXPECT_NEAR(rig.weaknesses().at("cuts"), 4 * kLimit, 0.01 * kLimit);
    rig.run({}, hold);
    EXPECT_EQ(rig.ended.size(), hold < 1s ? 1U : 0U);
    rig.run({}, 800ms);
    ASSERT_EQ(rig.ended.size(), 1U);
    EXPECT_EQ(rig.ended[0].lost_sight, hold < 1s);
    EXPECT_THAT(rig.weaknesses(), IsEmpty());
  }
}

TEST(Detector, AnAlertEndsUnderTheCutsOfAVeryLowLimit) {
  Rig rig;
  const Network cut_at_half{.cut = {.share = 0.5 / 40}};
  rig.run({kFlood}, 40ms);
  rig.run({{kVictim, 0.55 * kLimit, 0ms, kForever}}, 1s, cut_at_half);
  EXPECT_THAT(rig.ended, IsEmpty());
  rig.run({}, 400ms, cut_at_half);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Detector, SignalsThatComeLateAreReported) {
  const std::vector<Flow> flows{{kVictim, 0.1 * kLimit, 0ms, kForever}};
  for (const Duration delay : {25ms, 35ms, 300ms}) {
    Rig rig;
    rig.run(flows, 400ms, {.delay = delay});
    EXPECT_EQ(weaknesses_of(rig.detector, kStart + rig.elapsed + delay).contains("late_signals"), delay > 30ms);
  }
}

TEST(Detector, StopsThatRecurAreReportedThroughoutWithARateThatIsSure) {
  for (const auto& times : {std::pair(20ms, 50ms), {80ms, 900ms}, {160ms, 1500ms}}) {
    const auto stop = times.first;
    const auto period = times.second;
    Rig rig;
    std::vector<Flow> flows{{Key{1}, 0.1 * kLimit, 0ms, kForever}};
    const auto run_period = [&] {
      const Time begin = kStart + rig.elapsed;
      rig.apply(unmarked(
          {0, begin, begin + stop + 10ms, begin + stop + 10ms, entries_of(flows, begin, begin + stop + 10ms, 1)}));
      rig.elapsed += stop + 10ms;
      rig.run(flows, period - stop - 10ms, {.ingresses = 1});
    };
    while (rig.elapsed < 3s) {
      run_period();
    }
    for (std::uint32_t key = 2; key < 12; ++key) {
      const double sure = rig.weaknesses().at("long_intervals") + (0.15 * kLimit);
      flows.push_back({Key{key}, sure, rig.elapsed + (stop * (key - 2) / 10), 30ms});
      run_period();
      ASSERT_EQ(rig.started.size(), key - 1) << stop.count();
    }
  }
}

TEST(Detector, TheLargestFloodIsFlaggedAtOnceBesideMoreAlertsThanTracks) {
  Rig rig({.rules = rules_with({kLimit}), .max_tracks = 20'000});
  std::vector<Flow> flows = flows_on(keys_from(100, 34'000), 2 * kLimit);
  flows.push_back({kVictim, 3000 * kLimit, 600ms, 30ms});
  rig.run(flows, 630ms, {.ingresses = 2});
  ASSERT_EQ(rig.started.size(), 34'001U);
  EXPECT_EQ(rig.started.back().key, kVictim);
  EXPECT_LE(rig.started.back().started, kStart + 610ms);
  rig.run(flows, 300ms, {.ingresses = 2});
  EXPECT_THAT(rig.ended, IsEmpty());
  EXPECT_LT(rig.weaknesses().at("too_many_floods"), 6.1 * kLimit);
}

TEST(Detector, AFloodAtTheStatedRateIsFlaggedInTimeWhileTracksAreShort) {
  for (const double each : {0.7, 2.0, 50.0}) {
    Rig rig({.rules = rules_with({kLimit}), .max_tracks = 200});
    std::vector<Flow> flows = flows_on(keys_from(100, 1000), each * kLimit);
    rig.run(flows, 500ms, {.ingresses = 4});
    flows.push_back({kVictim, 1.15 * rig.weaknesses().at("too_many_floods"), 510ms, 30ms});
    rig.run(flows, 50ms, {.ingresses = 4});
    EXPECT_EQ(std::ranges::count(rig.started, kVictim, &Alert::key), 1) << each;
    EXPECT_THAT(rig.ended, IsEmpty());
    rig.run({}, 4s, {.ingresses = 4});
    EXPECT_EQ(rig.ended.size(), rig.started.size());
    EXPECT_THAT(rig.weaknesses(), IsEmpty());
  }
}

TEST(Detector, InACrowdAFloodThatIsMeasuredOnlyAtTimesKeepsItsAlertAndItsFigures) {
  Rig rig({.rules = rules_with({kLimit}, 0ms)});
  std::vector<Flow> flows = flows_on(keys_from(100, 1200), 1.2 * kLimit);
  rig.run(flows, 500ms, {.ingresses = 4});
  flows[1000].bits_per_s = 5 * kLimit;
  flows[1].bits_per_s = 0.9 * kLimit;
  rig.run(flows, 400ms, {.ingresses = 4});
  EXPECT_EQ(rig.started.size(), 1200U);
  ASSERT_EQ(rig.ended.size(), 1U);
  EXPECT_EQ(rig.ended[0].key, flows[1].key);
  for (const Alert& alert : rig.detector.active_alerts()) {
    EXPECT_NEAR(alert.peak.bits_per_s, (alert.key == flows[1000].key ? 5 : 1.2) * kLimit, 0.01 * kLimit);
    EXPECT_EQ(alert.ingresses.size(), 4U);
  }
}

// A meter that drops frames for lack of time must not get five times the work for it.
TEST(Detector, InACrowdAFloodThatLostFramesTakeUnderItsLimitIsStillMeasuredOnlyAtTimes) {
  Rig rig;
  const std::vector<Key> keys = keys_from(100, 1200);
  rig.run(flows_on(keys, 1.2 * kLimit), 500ms, {.ingresses = 4});
  const Network thinned{.ingresses = 4, .cut = {.share = 0.2F}};
  rig.run(flows_on(keys, 0.6 * kLimit), 500ms, thinned);
  rig.run(flows_on(keys, 5 * kLimit), 30ms, thinned);
  rig.run(flows_on(keys, 0.6 * kLimit), 300ms, thinned);
  const std::vector<Alert> alerts = rig.detector.active_alerts();
  ASSERT_EQ(alerts.size(), keys.size());
  const auto measured = std::ranges::count_if(alerts, [](auto& alert) { return alert.peak.bits_per_s > 2 * kLimit; });
  EXPECT_GT(measured, 0);
  EXPECT_LE(measured, 2 * 1200 / 5);
}

TEST(Detector, AnAlertHasTheDatedSumsOfItsFlood) {
  for (const Duration length : {30ms, 500ms, 1000ms}) {
    Rig rig({.rules = rules_with({kLimit}, 10s)});
    rig.run({{kVictim, 4 * kLimit, 13ms, length}}, length + 500ms, {.ingresses = 4});
    const Alert alert = rig.detector.active_alerts().at(0);
    DatedSum all;
    std::ranges::for_each(alert.metered.recent, [&](const DatedSum& sum) { all.add(sum); });
    const double passed = 4 * kLimit * std::chrono::duration<double>(length).count();
    EXPECT_LE(all.bits, 1.001 * passed);
    EXPECT_GT(all.bits, passed - 0.03 * kLimit);
    EXPECT_LE(all.to - all.from, length + 50ms);
  }
}

TEST(Detector, TheSmallestAlertsGiveWayWhenNoMoreCanBeKept) {
  Rig rig({.rules = rules_with({kLimit}), .max_alerts = 64});
  std::vector<Flow> flows = flows_on(keys_from(100, 100), 2 * kLimit);
  flows.push_back({Key{1}, 50 * kLimit, 0ms, kForever});
  flows.push_back({kVictim, 9 * kLimit, 300ms, kForever});
  rig.run(flows, 400ms, {.ingresses = 4});
  const std::vector<Alert> active = rig.detector.active_alerts();
  EXPECT_LE(active.size(), 64U);
  EXPECT_EQ(std::ranges::count(active, Key{1}, &Alert::key), 1);
  EXPECT_EQ(std::ranges::count(active, kVictim, &Alert::key), 1);
  EXPECT_LT(rig.weaknesses().at("too_many_alerts"), 2.1 * kLimit);
}

TEST(Detector, APauseDoesNotCountAsCalm) {
  Rig rig;
  rig.run({kFlood}, 40ms);
  rig.elapsed += 5s;
  rig.run({}, 200ms);
  EXPECT_TRUE(rig.ended.empty());
}

TEST(Detector, ALongTickIsJudgedByItsMeanRate) {
  for (const Duration span : {290ms, 3000ms}) {
    Rig rig;
    const std::vector<Flow> flows{{Key{1}, 0.9 * kLimit, 0ms, span}, {Key{2}, 1.2 * kLimit, 0ms, span}};
    for (std::uint16_t ingress = 0; ingress < 400; ++ingress) {
      rig.apply(
          unmarked({ingress, kStart, kStart + span, kStart + span, entries_of(flows, kStart, kStart + span, 400)}));
    }
    ASSERT_EQ(rig.started.size(), 1U);
    EXPECT_EQ(rig.started[0].key, Key{2});
    rig.elapsed = span;
    rig.run({}, 100ms, {.ingresses = 400});
    EXPECT_THAT(rig.weaknesses(), ElementsAre(testing::Pair("late_signals", span < 1s ? kLimit : INFINITY),
                                              testing::Key("long_intervals")));
  }
}

TEST(Detector, NoSpanIsCountedTwiceWhateverTheOrderOrRunOfTheTicks) {
  const std::vector<Entry> entries{{kVictim, {2'250'000, 1}}};
  std::array begins{0ms, 5ms, 10ms, 15ms, 22ms};
  do {
    Rig rig;
    for (const Duration begin : begins) {
      const auto step = static_cast<std::uint32_t>(begin / 5ms);
      rig.apply({0, kStart + begin, kStart + begin + 10ms, kStart + 40ms, entries}, 1 + step, 1 + (step % 2));
    }
    ASSERT_TRUE(rig.started.empty());
  } while (std::ranges::next_permutation(begins).found);
}

TEST(Detector, AMeterThatIsShortOfTimeHasTheSamePatienceForAllFrames) {
  Rig rig;
  rig.backlogged = true;
  std::vector<Flow> flows = flows_on(keys_from(100, 2000), 0.001 * kLimit);
  flows.push_back(kFlood);
  flows.push_back({Key{5000}, 2 * kLimit, 0ms, kForever});
  rig.run(flows, 40ms, {.ingresses = 2, .delay = 50ms});
  EXPECT_EQ(rig.started.size(), 2U);
  rig.run({{Key{8}, 2 * kLimit, 0ms, kForever}}, 40ms, {.ingresses = 2, .delay = 100ms});
  EXPECT_EQ(rig.started.size(), 2U);
}

TEST(Detector, ATickFromTheFutureHidesNothing) {
  Rig rig;
  rig.apply({0, kStart + 30s, kStart + 30010ms, kStart, {{kVictim, {1'000'000, 1}}}});
  rig.run({kFlood}, 40ms);
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(Detector, ATickOfOneMicrosecondCountsWhole) {
  Rig rig;
  rig.apply({0, kStart, kStart + 1us, kStart + 1ms, {{kVictim, {6'000'000, 1}}}});
  ASSERT_EQ(rig.started.size(), 1U);
  EXPECT_NEAR(rig.started[0].rate.bits_per_s, 2.4e9, 2.4e6);
}

TEST(Detector, OtherVariablesAreIgnored) {
  Rig rig({.variable = 1, .rules = rules_with({kLimit})});
  rig.run({kFlood}, 40ms);
  EXPECT_TRUE(rig.started.empty());
}

TEST(Detector, KeysThatCoolDownLoseTheirTracks) {
  Rig rig;
  rig.run({{kVictim, 0.7 * kLimit, 0ms, kForever}}, 60ms);
  EXPECT_EQ(rig.detector.stats().tracks, 1U);
  rig.run({}, 500ms);
  EXPECT_EQ(rig.detector.stats().tracks, 0U);
}

TEST(Detector, ASprayNeitherGrowsMemoryNorHidesAFlood) {
  for (const double each : {0.001, 0.02, 0.1}) {
    Rig rig({.rules = rules_with({kLimit}), .max_tracks = 1000});
    std::vector<Flow> flows = flows_on(keys_from(100, 44'000), each * kLimit);
    flows.push_back({kVictim, 2 * kLimit, 30ms, 40ms});
    rig.run(flows, 80ms, {.ingresses = 4});
    EXPECT_LE(rig.detector.stats().tracks, 1000U);
    ASSERT_EQ(rig.started.size(), 1U) << each;
    EXPECT_EQ(rig.started[0].key, kVictim);
  }
}

TEST(Detector, OnlyTheLastThousandEndedAlertsAreKept) {
  Rig rig;
  rig.run(flows_on(keys_from(0, 1500), 3 * kLimit), 30ms, {.ingresses = 2});
  EXPECT_EQ(rig.detector.stats().alerts_active, 1500U);
  rig.run({}, 500ms);
  EXPECT_EQ(rig.ended.size(), 1500U);
  EXPECT_EQ(rig.detector.ended_alerts().size(), kEndedAlertsKept);
  EXPECT_EQ(rig.detector.ended_alerts().back().id, rig.ended.back().id);
}

TEST(Rules, GroupsOverrideTheDefault) {
  Rules rules = rules_with({kLimit});
  rules.each = {group("strict", {1e6}, {Key{1}}), group("allowed", {}, {Key{2}})};
  Rig rig({.rules = rules});
  rig.run({{Key{1}, 1.2e6, 0ms, 1s}, {Key{2}, 9 * kLimit, 0ms, 1s}, {Key{3}, 1e8, 0ms, 1s}}, 100ms);
  ASSERT_EQ(rig.started.size(), 1U);
  EXPECT_EQ(rig.started[0].rule, "strict");
}

TEST(Rules, AGroupHasAWindowOfItsOwn) {
  Rules rules = rules_with({kLimit});
  rules.each = {group("slow", {kLimit}, {Key{1}, Key{2}})};
  rules.sums = {group("quick", {kLimit}, {Key{4}, Key{5}})};
  rules.each[0].rule.window = 1s;
  rules.sums[0].rule.window = kMinWindow;
  Rig rig({.rules = rules});
  rig.run({{Key{1}, 4 * kLimit, 0ms, 200ms}, {Key{2}, 1.3 * kLimit, 0ms, 2s}, {Key{3}, 4 * kLimit, 0ms, 200ms}}, 700ms);
  ASSERT_EQ(rig.started.size(), 1U);
  EXPECT_EQ(rig.started[0].key, Key{3});
  rig.run({{Key{2}, 1.3 * kLimit, 0ms, 2s}}, 300ms);
  ASSERT_EQ(rig.started.size(), 2U);
  EXPECT_EQ(rig.started[1].key, Key{2});
  rig.send(0, {Key{4}, {3'000'000, 1}});
  ASSERT_EQ(rig.started.size(), 3U);
  EXPECT_EQ(rig.started[2].rule, "quick");
}

TEST(Rules, ASumThatTheIngressesDoNotKnowGetsEveryEntryOfItsMembers) {
  Rules rules = rules_with({kLimit});
  rules.sums = {group("all", {kLimit}, keys_from(1000, 70'000))};
  Rig rig({.rules = rules});
  rig.run(flows_on(keys_from(0, 2000), 1.8 * kLimit / 2000), 60ms, {.ingresses = 4});
  EXPECT_TRUE(rig.started.empty());
  rig.run(flows_on(keys_from(1000, 2000), 1.2 * kLimit / 2000), 60ms, {.ingresses = 4});
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(Rules, ASumCatchesCarpetBombing) {
  const std::vector<Key> keys = keys_from(1000, 2000);
  Rules rules = rules_with({kLimit});
  rules.sums = {group("all", {kLimit}, keys), group("half", {kLimit}, keys_from(0, 2000))};
  Rig rig({.rules = rules});
  rig.run(flows_on(keys, 1.2 * kLimit / 2000), 60ms, {.ingresses = 4});
  ASSERT_EQ(rig.started.size(), 1U);
  EXPECT_EQ(rig.started[0].rule, "all");
  EXPECT_FALSE(rig.started[0].key);

  rig.detector.set_rules(rules);
  rig.run(flows_on(keys, 1.2 * kLimit / 2000), 60ms, {.ingresses = 4});
  EXPECT_EQ(rig.started.size(), 1U);
  rig.detector.set_rules(rules_with({kLimit}));
  rig.run({}, kDefaultHold + 500ms);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Rules, TheyCanBeReplacedWhileRunning) {
  Rig rig({.rules = rules_with({4 * kLimit})});
  rig.run({kFlood}, 100ms);
  EXPECT_TRUE(rig.started.empty());
  rig.detector.set_rules(rules_with({kLimit}));
  rig.run({kFlood}, 20ms);
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_THROW(rig.detector.set_rules(rules_with({-1})), Error);
  rig.run({kFlood}, 400ms);
  EXPECT_TRUE(rig.ended.empty());
  rig.detector.set_rules(rules_with({}));
  rig.run({kFlood}, 400ms);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Rules, OneHugeSampleRaisesNoAlertButSeveralDo) {
  Rules rules = rules_with({kLimit});
  rules.min_samples = 3;
  Rig rig({.rules = rules});
  const auto send_sample = [&rig](std::uint16_t ingress) {
    const Time begin = kStart + std::exchange(rig.elapsed, rig.elapsed + 10ms);
    Tick tick{ingress, begin, begin + 10ms, begin + 10ms, {{kVictim, {6'000'000'000, 4'000'000}}}};
    tick.passed = {{begin + 1ms, begin + 2ms}};
    rig.apply(tick);
  };
  const Flow ordinary{kVictim, 0.5 * kLimit, 0ms, kForever};
  rig.run({ordinary}, 100ms);
  send_sample(0);
  rig.run({ordinary}, 2s);
  send_sample(0);
  send_sample(1);
  EXPECT_TRUE(rig.started.empty());
  send_sample(2);
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(Rules, OneIngressCanMeetTheHighestMinimum) {
  Rules rules = rules_with({kLimit});
  rules.min_samples = kMaxMinSamples;
  Rig rig({.rules = rules});
  rig.run({kFlood}, 200ms, {.ingresses = 1});
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(Rules, BadOnesAreRefusedByName) {
  const auto refuses = [](const Rules& rules, const char* cause) {
    EXPECT_THAT([&] { rules.validate(); }, ThrowsMessage<Error>(HasSubstr(cause)));
  };
  refuses(rules_with({NAN}), "out of range");
  refuses(rules_with({1}, -1ms), "hold time");
  refuses({.min_samples = 0}, "min_samples");
  Rules overlapping;
  overlapping.each = {group("a", {}, {Key{1}}), group("b", {}, {Key{1}})};
  refuses(overlapping, "both rule 'a' and rule 'b'");
  Rules same_names;
  same_names.sums = {group("a", {}, {}), group("a", {}, {})};
  refuses(same_names, "named 'a'");
  EXPECT_THROW(Rig({.window = 0ms}), Error);
}

TEST(Survey, ThinsAHeavyLoadWithoutBias) {
  Rig rig({.rules = rules_with({kLimit}), .survey = true});
  std::vector<Flow> flows = flows_on(keys_from(100, 20), kLimit / 4);
  flows.push_back({Key{1}, kLimit / 2, 0ms, kForever});
  rig.run(flows, 2100ms, {.ingresses = 400});
  EXPECT_EQ(rig.detector.busiest(1, kStart + rig.elapsed).at(0).key, Key{1});
  EXPECT_NEAR(rig.detector.busiest(1, kStart + rig.elapsed).at(0).rate.bits_per_s, kLimit / 2, 0.05 * kLimit / 2);
}

TEST(Survey, RanksKeysAtAnyLoadWithOrWithoutLimits) {
  for (const double top : {1e6, 1e9, 1e11}) {
    Rig rig({.rules = top == 1e9 ? rules_with({kLimit}) : Rules{}, .survey = true});
    std::vector<Flow> flows = flows_on(keys_from(100, 100), top / 100);
    flows.push_back({Key{1}, top / 2, 0ms, kForever});
    flows.push_back({Key{2}, top, 0ms, kForever});
    rig.run(flows, 2100ms, {.ingresses = 10});
    const std::vector<KeyRate> busiest = rig.detector.busiest(3, kStart + rig.elapsed);
    ASSERT_EQ(busiest.size(), 3U);
    EXPECT_EQ(busiest[0].key, Key{2});
    EXPECT_EQ(busiest[1].key, Key{1});
    EXPECT_NEAR(busiest[0].rate.bits_per_s, top, 0.05 * top);
    EXPECT_NEAR(busiest[2].rate.bits_per_s, top / 100, 0.25 * top / 100);
    EXPECT_NEAR(rig.detector.network_rate(kStart + rig.elapsed).bits_per_s, 2.5 * top, 0.01 * top);
  }
}

}  // namespace
}  // namespace tallycast::detector
