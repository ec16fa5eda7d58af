// Flags at a replica that takes the aggregators' rates.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>

#include "protocol/fast/rates/frames.hpp"
#include "unit/detector/alerts/sums_rig.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Sent = SumsRig::Sent;

/// From the first packet of a flood of twice the limit.
Duration time_to_flag(SumsRig& rig, Key key = kVictim) {
  const Time began = rig.replica_now() + 10ms;
  rig.run({{key, 2 * kLimit, 10ms, 100ms}}, 400ms);
  return !rig.started.empty() && rig.started.back().key == key ? rig.started.back().started - began : Duration::max();
}

TEST(Sums, AFloodIsFlaggedAtOnceAndEndsAfterItsHoldTime) {
  SumsRig rig(3);
  const Time flood_ends = rig.replica_now() + 110ms;
  EXPECT_LE(time_to_flag(rig), 16ms);
  rig.run({}, 300ms);
  ASSERT_EQ(rig.started.size(), 1U);
  EXPECT_TRUE(rig.started[0].fresh);
  EXPECT_EQ(rig.started[0].ingresses.size(), 5U);
  ASSERT_EQ(rig.ended.size(), 1U);
  EXPECT_NEAR(rig.ended[0].peak.bits_per_s, 2 * kLimit, 0.01 * kLimit);
  EXPECT_GE(rig.ended[0].ended, flood_ends + 200ms);
  EXPECT_THAT(rig.weaknesses(), IsEmpty());
}

TEST(Sums, TheDeathOfOneSwitchOrAggregatorCostsNoTime) {
  for (std::size_t dead = 0; dead < 5; ++dead) {
    SumsRig rig(3);
    if (dead < 2) {
      rig.switch_is_up.at(dead) = false;
    } else {
      rig.aggregators[dead - 2].paused = true;
    }
    EXPECT_LE(time_to_flag(rig), 16ms) << dead;
  }
}

TEST(Sums, ALoneAggregatorNeedNotNoticeADeadSwitch) {
  SumsRig rig(1);
  rig.switch_is_up[0] = false;
  EXPECT_LE(time_to_flag(rig), 16ms);
  rig.run({}, 300ms);
  EXPECT_LE(time_to_flag(rig, Key{8}), 16ms);
  rig.run({}, 300ms);
  EXPECT_EQ(rig.ended.size(), 2U);
}

TEST(Sums, TenLossesCostNoRoundTrip) {
  SumsRig rig(1);
  int lost = 0;
  rig.loses = [&, from = rig.now() + 20ms](const Sent& frame) { return frame.at > from && ++lost <= 10; };
  EXPECT_LE(time_to_flag(rig), 32ms);
}

TEST(Sums, FloodsThatGoOnAndBusyKeysCostFewFrames) {
  SumsRig rig(1);
  std::vector<Flow> flows = flows_on(keys_from(100, 20), 0.8 * kLimit);
  flows.push_back(kFlood);
  rig.sent.clear();
  rig.run(flows, 2s);
  const auto frames_of = [&](Kind kind) {
    return std::ranges::count(rig.sent, kind, [](const Sent& sent) { return Frame(sent.frame).kind(); });
  };
  EXPECT_LE(frames_of(Kind::kRates), 2 + 10 + 2) << "the flood through two switches, the lists and the surveys";
  EXPECT_EQ(frames_of(Kind::kRatesAgain), 2 * 9) << "the tenth repeat goes to all";
}

TEST(Sums, ThousandsOfFloodsAtOnceFitAndTheirListsStayLight) {
  SumsRig rig(1);
  const Time began = rig.replica_now();
  rig.run(flows_on(keys_from(100, 3000), 2 * kLimit), 1s, {.ingresses = 5});
  ASSERT_EQ(rig.started.size(), 3000U);
  EXPECT_LE(rig.started.back().started - began, 25ms);
  std::size_t bytes = 0;
  for (const Sent& frame : rig.sent) {
    ASSERT_LE(frame.frame.size(), kMaxDatagram);
    bytes += frame.at > rig.now() - 800ms ? frame.frame.size() : 0;
  }
  EXPECT_LE(bytes * 8, 0.8 * 6.7e6) << "three aggregators must fit into 20 Mbit/s";
  rig.run({}, 700ms);
  EXPECT_EQ(rig.ended.size(), 3000U);
}

TEST(Sums, SilenceIsNotCalmAndIsReported) {
  SumsRig rig(2);
  rig.run({kFlood}, 100ms);
  rig.loses = [](const Sent&) { return true; };
  rig.run({kFlood}, 1900ms);
  EXPECT_THAT(rig.ended, IsEmpty());
  EXPECT_THAT(rig.weaknesses(), ElementsAre(Pair("no_rates", INFINITY)));
}

TEST(Sums, AnAggregatorThatHearsNothingEndsNoAlertAndIsReported) {
  SumsRig rig(1);
  rig.run({kFlood}, 100ms);
  rig.aggregators[0].deaf_to_signals = true;
  rig.run({}, 1900ms);
  EXPECT_THAT(rig.ended, IsEmpty());
  EXPECT_THAT(rig.weaknesses(), ElementsAre(Pair("no_signals", INFINITY)));
}

TEST(Sums, OnePageOfAListProvesNothingOfTheKeysOnOthers) {
  SumsRig rig(1);
  const std::vector<Flow> flows = flows_on(keys_from(100, 200), 2 * kLimit);
  rig.run(flows, 100ms, {.ingresses = 2});
  rig.loses = [last = Time{}](const Sent& frame) mutable { return std::exchange(last, frame.at) == frame.at; };
  rig.run(flows, 2s, {.ingresses = 2});
  EXPECT_THAT(rig.ended, IsEmpty());
}

TEST(Sums, AnAlertEndsAtAFarSiteThatLosesMostLists) {
  SumsRig rig(1, rules_with({kLimit}, 2s));
  rig.delay = 300ms;
  rig.run({kFlood}, 100ms);
  rig.run({}, 100ms);
  rig.loses = [](const Sent& frame) { return (frame.at - kStart) / 200ms % 4 != 0; };
  rig.run({}, 2100ms);
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_THAT(rig.ended, IsEmpty());
  rig.run({}, 1200ms);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Sums, APulseInsideLostListsStillRestartsTheHoldTime) {
  SumsRig rig(1, rules_with({kLimit}, 2s));
  rig.run({kFlood}, 100ms);
  rig.run({}, 1s);
  rig.loses = [](const Sent&) { return true; };
  rig.run({{kVictim, 2 * kLimit, 0ms, 40ms}}, 500ms);
  rig.loses = [](const Sent&) { return false; };
  rig.run({}, 1400ms);
  EXPECT_THAT(rig.ended, IsEmpty());
  rig.run({}, 600ms);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Sums, APausedAggregatorDoesNotRaiseAFinishedAlertAgain) {
  for (const Duration pause : {600ms, 3000ms}) {
    SumsRig rig(2);
    rig.aggregators[1].paused = true;
    rig.run({{kVictim, 2 * kLimit, 0ms, 40ms}}, pause);
    ASSERT_EQ(rig.ended.size(), 1U);
    rig.aggregators[1].paused = false;
    rig.run({}, 500ms);
    EXPECT_EQ(rig.aggregators[1].rig.started.size(), pause < timers::kTooOld ? 1U : 0U);
    EXPECT_EQ(rig.started.size(), 1U);
  }
}

TEST(Sums, AThreadThatStandsStillWithinAReportStartsNoLateAlert) {
  for (const Duration stall : {100ms, 1500ms}) {
    const Rig* self = nullptr;
    Rig rig({.rules = rules_with({kLimit}), .clock = [&] { return kStart + (self->started.empty() ? 40ms : stall); }});
    self = &rig;
    rig.run(flows_on(keys_from(100, 20), 2 * kLimit), 40ms);
    EXPECT_EQ(rig.started.size(), stall < timers::kTooOld ? 20U : 1U);
  }
}

TEST(Sums, AReportThatWasHeldUpOnItsWayStartsNothing) {
  SumsRig rig(1);
  rig.delay = 2s;
  rig.run({{kVictim, 2 * kLimit, 0ms, 40ms}}, 3s);
  EXPECT_THAT(rig.started, IsEmpty());
  EXPECT_THAT(rig.weaknesses(), ElementsAre(Pair("no_rates", INFINITY)));
}

TEST(Sums, NoRateIsSureAfterALossThatCouldHideAFlood) {
  for (const Duration loss : {300ms, 1300ms}) {
    SumsRig rig(1);
    const std::vector<Flow> busy = flows_on(keys_from(100, 20), 0.8 * kLimit);
    rig.run(busy, 2s);
    rig.loses = [until = rig.now() + loss](const Sent& frame) { return frame.at < until; };
    rig.run(busy, loss + 400ms);
    ASSERT_THAT(rig.weaknesses(), ElementsAre(Pair("late_rates", testing::_)));
    EXPECT_EQ(std::isinf(rig.weaknesses().begin()->second), loss > 1s);
    rig.run(busy, 2s);
    EXPECT_THAT(rig.weaknesses(), IsEmpty());
  }
}

TEST(Sums, AReplicaJudgesByItsOwnLimit) {
  for (const double own : {0.7, 3.0}) {
    SumsRig rig(1, rules_with({kLimit}), rules_with({own * kLimit}));
    const Flow steady{Key{1}, 0.9 * own * kLimit, 0ms, kForever};
    rig.run({steady, {kVictim, 1.2 * own * kLimit, 0ms, kForever}}, 400ms);
    ASSERT_EQ(rig.started.size(), 1U);
    EXPECT_EQ(rig.started[0].key, kVictim);
    rig.run({steady, {kVictim, 0.9 * own * kLimit, 0ms, kForever}}, 1600ms);
    EXPECT_EQ(rig.ended.size(), 1U);
    EXPECT_THAT(rig.weaknesses(), ElementsAre(testing::Key("other_rules")));
  }
}

TEST(Sums, ARateUnderTheFloorIsNotTakenForCalm) {
  SumsRig rig(1, rules_with({4 * kLimit}), rules_with({kLimit}));
  rig.run({{kVictim, 5 * kLimit, 0ms, kForever}}, 100ms);
  rig.run({kFlood}, 2s);
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_THAT(rig.ended, IsEmpty());
  EXPECT_THAT(rig.weaknesses(), ElementsAre(Pair("other_rules", 4 * kLimit)));
  rig.aggregators[0].rig.detector.set_rules(rules_with({kLimit}));
  rig.run({}, 1500ms);
  EXPECT_EQ(rig.ended.size(), 1U);
  EXPECT_THAT(rig.weaknesses(), IsEmpty());
}

TEST(Sums, AShorterWindowThanTheRulesFlagsNothingAndIsReported) {
  Rules own = rules_with({kLimit});
  own.fallback.window = 1s;
  SumsRig rig(1, rules_with({kLimit}), own);
  rig.run({{kVictim, 2 * kLimit, 0ms, 50ms}}, 1500ms);
  EXPECT_THAT(rig.started, IsEmpty());
  EXPECT_THAT(rig.weaknesses(), ElementsAre(Pair("other_rules", INFINITY)));
}

TEST(Sums, GroupsSumsAndTheBusiestKeysArrive) {
  Rules rules = rules_with({kLimit});
  rules.each = {group("strict", {1e7}, {Key{1}})};
  rules.sums = {group("all", {kLimit}, keys_from(100, 50))};
  SumsRig rig(3, rules);
  std::vector<Flow> flows = flows_on(keys_from(100, 50), 1.2 * kLimit / 50);
  flows.push_back({Key{1}, 1.2e7, 50ms, kForever});
  flows.push_back({Key{2}, 0.2 * kLimit, 0ms, kForever});
  rig.run(flows, 1700ms);
  ASSERT_EQ(rig.started.size(), 2U);
  EXPECT_EQ(rig.started[0].rule, "all");
  EXPECT_EQ(rig.started[1].rule, "strict");
  EXPECT_EQ(rig.detector.busiest(1, rig.replica_now()).at(0).key, Key{2});
  EXPECT_NEAR(rig.detector.network_rate(rig.replica_now()).bits_per_s, 1.4 * kLimit, 0.03 * kLimit);
  rig.loses = [](const Sent&) { return true; };
  rig.run({}, 3100ms);
  EXPECT_THAT(rig.detector.busiest(1, rig.replica_now()), IsEmpty());
}

TEST(Frames, TheFullestPartsFitAndDamagedOnesAreRefusedOrHarmless) {
  const RatePeak peak{.limit = {{1}}, .rate = {2}, .last_over = kStart, .ingresses = std::vector<IngressShare>(5)};
  const RateReport report{.age = 1ms,
                          .peaks = {peak},
                          .coverage = RateCoverage{.current_to = kStart},
                          .survey = RateSurvey{.busiest = std::vector<KeyRate>(kBusiestKeys)}};
  const std::vector<Buffer> parts = rates::encode(report, kStart);
  EXPECT_LE(serialize(RatesFrame{.part = parts.at(0)}).size(), kMaxBody);
  const Buffer& part = parts.at(1);
  EXPECT_EQ(rates::decode(part, kStart + 1s).value().peaks.at(0).last_over, kStart + 1s);
  EXPECT_FALSE(rates::decode(std::span(part).first(part.size() - 1), kStart));
  Detector detector({.rules = rules_with({1}), .meters = false});
  for (std::size_t bit = 0; bit < part.size() * 8; ++bit) {
    Buffer damaged = part;
    damaged[bit / 8] ^= 1U << (bit % 8);
    if (const std::optional<RateReport> read = rates::decode(damaged, kStart)) {
      detector.on_rates(*read, kStart);
    }
  }
  EXPECT_EQ(detector.stats().alerts_started, 0U);
}

TEST(Sums, AnAlertStaysWhileNoMeterIsHeardAndEndsOnceOneIs) {
  SumsRig rig(1);
  rig.run({kFlood}, 100ms);
  ASSERT_EQ(rig.started.size(), 1U);
  rig.aggregators[0].paused = true;
  rig.run({}, 5s);
  EXPECT_TRUE(rig.ended.empty());
  rig.aggregators[0].paused = false;
  rig.run({}, 3s);
  EXPECT_EQ(rig.ended.size(), 1U);
}

}  // namespace
}  // namespace tallycast::detector
