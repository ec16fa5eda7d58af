// Counts that passed at unknown moments of an interval, from real signallers to alerts, against their true times.
#include <gmock/gmock.h>

#include <deque>

#include "unit/detector/alerts/site.hpp"

namespace tallycast::detector {
namespace {

using testing::IsEmpty;

// The test is the oracle: each burst is as large as the window before it leaves room for. Its window is longer by the
// overhang that a tick overlooks, and its limit lower by the rounding of records.
TEST(Intervals, NothingIsFlaggedUnlessSomeWindowTrulyPassedTheLimit) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const Duration window = seed % 3 == 0 ? draw(random, kMinWindow, 500ms) / kBin * kBin : 20ms;
    Site site(any_datings(random, 2s), {.window = window, .rules = rules_with({kLimit})});
    const Duration longest_gap = draw(random, 1ms, 2 * window);
    const std::uint64_t bursts_in_turn = std::uint64_t{1} << (random() % 10);
    std::deque<std::pair<Time, double>> in_window;
    for (std::size_t ingress = 0; site.now() < kStart + 5s; site.wait(draw(random, longest_gap / 4, longest_gap))) {
      std::erase_if(in_window, [&](const auto& burst) { return burst.first < site.now() - window - 600us; });
      double room = 0.98 * bytes_in(window);
      std::ranges::for_each(in_window, [&](const auto& burst) { room = std::max(room - burst.second, 0.0); });
      ingress += random() % bursts_in_turn == 0 ? 1 : 0;
      site.pass(ingress, in_window.emplace_back(site.now(), room / static_cast<double>(1 + (random() % 2))).second);
    }
    site.wait(2s);
    ASSERT_THAT(site.detector.started, IsEmpty()) << seed;
  }
}

TEST(Intervals, AShortFloodAtTheSureRateIsFlaggedOnceItsIntervalsHaveEnded) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const Duration longest = draw(random, 2ms, 2s);
    Site site(any_datings(random, longest));
    const double usual = seed % 3 == 0 ? 0.4 : 0.001;
    site.carry(usual, draw(random, 3s, 4s));
    site.carry(site.sure(), 30ms, seed % 2 == 0 ? std::optional(random()) : std::nullopt);
    site.carry(usual, longest + 20ms);
    // A part that is held for longer than the alert of another part lasts may prove the flood again.
    ASSERT_FALSE(site.detector.started.empty()) << seed;
  }
}

TEST(Intervals, OfSamplesFlagNothingAtTheLimitAndAShortFloodAtTheSureRate) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Site site({held(1s, seed), in_batches(700ms)});
    site.sampling = 64U << (seed % 9);
    site.noise.seed(seed);
    site.carry(seed % 4 == 0 ? 0.99 : 0.5, 10s);
    ASSERT_THAT(site.detector.started, IsEmpty()) << seed;
    const double sure = site.sure();
    site.wait(5s);
    site.carry(sure, 30ms);
    site.wait(1020ms);
    ASSERT_EQ(site.detector.started.size(), 1U) << seed;
  }
}

TEST(Intervals, WeakenNothingWhereTheRulesAllowFiveTimesAsLongAndTheSureRateIsFlaggedByThen) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    const Duration longest = draw(random, 200ms, 2s);
    Rules rules = rules_with({kLimit});
    rules.within = 5 * longest;
    std::vector<Dating> datings = any_datings(random, longest);
    datings.push_back(seed % 4 == 0 ? in_batches(longest) : held(longest, random()));
    Site site(datings, {.rules = rules});
    site.carry(0.01, draw(random, 3s, 5s));
    ASSERT_THAT(site.detector.weaknesses(), IsEmpty()) << seed;
    site.carry(site.sure(), rules.within);
    ASSERT_EQ(site.detector.started.size(), 1U) << seed;
  }
}

TEST(Intervals, FromJustAfterOneBinsEdgeToJustAfterTheNextKeepBothMargins) {
  for (Duration begin = 1s; begin < 1010ms; begin += 300us) {
    Site site({in_batches(kBin, 40us), in_batches(kBin, 450us)});
    site.carry(0.9, begin);
    site.wait(20ms);
    ASSERT_TRUE(site.detector.started.empty() && site.detector.weaknesses().empty());
    site.carry(1.15, 30ms);
    site.wait(20ms);
    ASSERT_EQ(site.detector.started.size(), 1U);
  }
}

TEST(Intervals, OfASecondDelayAFlagByLittleMoreThanItsProofNeeds) {
  for (const auto& [times, delay] : {std::pair(10, 140ms), {2, 1100ms}}) {
    Site site({[](Time at) { return Period{at - 1s, at}; }});
    site.carry(times, delay * 3 / 4);
    EXPECT_THAT(site.detector.started, IsEmpty());
    site.carry(times, delay / 4);
    EXPECT_EQ(site.detector.started.size(), 1U) << times;
  }
}

TEST(Intervals, OfAnyLengthGiveAFloodOneAlertOfItsTrueSizeWhichThenEnds) {
  for (const Duration length : std::initializer_list<Duration>{10ms, 100ms, 3s, 120s}) {
    for (const auto& datings : {std::vector{in_batches(length)},
                                {in_batches(length), in_batches(length, length / 3), exactly},
                                {held(length, 2)}}) {
      Site site(datings);
      site.carry(1.5, 12 * length);
      EXPECT_THAT(site.detector.ended, IsEmpty()) << length.count();
      site.carry(0.8, (4 * length) + 1s);
      ASSERT_EQ(site.detector.started.size(), 1U) << length.count();
      ASSERT_EQ(site.detector.ended.size(), 1U) << length.count();
      EXPECT_THAT(site.detector.ended[0].peak.bits_per_s / kLimit, testing::AllOf(testing::Gt(1.2), testing::Lt(1.52)));
    }
  }
}

TEST(Intervals, AtOneIngressDelayNoFloodWithExactTimesAtAnother) {
  Site site({held(1s, 2), exactly});
  site.carry(0.5, 3s, 0);
  site.carry(1.15, 30ms, 1);
  site.wait(10ms);
  EXPECT_EQ(site.detector.started.size(), 1U);
}

TEST(Intervals, AddUpWithExactCountsAndMakeUpMinSamples) {
  Rules rules = rules_with({kLimit});
  rules.min_samples = 4;
  for (const double exact : {0.0, 0.95}) {
    Site site({in_batches(1s), exactly}, {.rules = rules});
    for (; site.now() < kStart + 8s; site.wait(1ms)) {
      site.pass(0, (1.15 - exact) * bytes_in(1ms));
      site.pass(1, exact * bytes_in(1ms));
    }
    EXPECT_EQ(site.detector.started.size(), 1U) << exact;
  }
}

TEST(Intervals, TheDatedSumsOfTheListsHaveNearlyAllOfAFloodOnce) {
  for (const Dating& dating : {Dating(exactly), in_batches(12ms), in_batches(3s), held(1s, 2)}) {
    DatedSum sum;
    Site site({dating}, {.rules = rules_with({kLimit}), .on_report = [&](const RateReport& report, Time) {
                           std::ranges::for_each(report.peaks, [&](const RatePeak& peak) { sum.add(peak.passed); });
                         }});
    site.carry(10, 3s);
    site.wait(2s);
    EXPECT_THAT(sum.bits / (30 * kLimit), testing::AllOf(testing::Gt(0.95), testing::Lt(1.005)));
    EXPECT_TRUE(sum.from < kStart + 10ms && sum.from > kStart - 1100ms && sum.to > kStart + 2990ms);
  }
}

TEST(Intervals, OfFiveSecondsShowAtTheirMeanRateInEverySurveyAndAmongThePeaks) {
  std::vector<RateSurvey> surveys;
  Rate top;
  Site site({in_batches(5s)}, {.survey = true, .on_report = [&](const RateReport& report, Time now) {
                                 if (report.survey && now > kStart + 7s) {
                                   surveys.push_back(*report.survey);
                                 }
                                 std::ranges::for_each(report.peaks,
                                                       [&](auto& peak) { top = highest(top, peak.rate); });
                               }});
  site.carry(1, 20s);
  ASSERT_GE(surveys.size(), 12U);
  for (const RateSurvey& survey : surveys) {
    EXPECT_NEAR(survey.all_keys.bits_per_s / kLimit, 1, 0.02);
    EXPECT_NEAR(survey.busiest.at(0).rate.bits_per_s / kLimit, 1, 0.1);
  }
  EXPECT_NEAR(top.bits_per_s / kLimit, 1, 0.04);
}

TEST(Intervals, SamplesInTheSameTicksNeitherHideACapturedFloodNorPassForExactCounts) {
  for (const Dating& dating : {Dating(exactly), held(30ms, 1)}) {
    Site site({dating});
    site.sampling = 4096;
    for (Duration at{}; at < 3s; at += 1ms) {
      site.capture(0, Key{1}, (at >= 2s && at < 2030ms ? 1.15 : 0.5) * bytes_in(1ms));
      site.carry(0.9, 1ms);
      EXPECT_TRUE(at != 2050ms || site.detector.started.size() == 1);
    }
    ASSERT_EQ(site.detector.started.size(), 1U);
    EXPECT_EQ(site.detector.started[0].key, Key{1});
    site.carry(10, 1s);
    EXPECT_EQ(site.detector.started.size(), 2U);
  }
}

TEST(Intervals, MoreBusyKeysThanEvidenceHasRoomForHideNoFloodOfSmallRecords) {
  constexpr std::uint32_t kBusyInTick = 20;
  constexpr Duration kTimeout = 2s;
  Rig rig({.rules = rules_with({kLimit}), .max_tracks = 4096});
  for (std::uint32_t ticks = 0; rig.elapsed < 24s; rig.elapsed += 10ms, ++ticks) {
    const Time end = kStart + rig.elapsed + 10ms;
    Tick tick = unmarked({0, end - 10ms, end, end});
    for (std::uint32_t nth = 0; nth < kBusyInTick; ++nth) {
      const auto key = static_cast<Key>(100 + (ticks % (kTimeout / 10ms) * kBusyInTick) + nth);
      tick.entries.push_back({key, {static_cast<std::uint64_t>(0.3 * bytes_in(kTimeout)), 1}});
    }
    if (rig.elapsed >= 6s && rig.elapsed < 14s) {
      tick.entries.push_back({kVictim, {static_cast<std::uint64_t>(2 * bytes_in(10ms)), 1}});
    }
    tick.passed.assign(tick.entries.size(), {end - kTimeout, end});
    rig.apply(tick);
    ASSERT_TRUE(rig.elapsed < 3s || rig.weaknesses().contains("too_many_floods"));
  }
  ASSERT_EQ(rig.started.size(), 1U);
  ASSERT_EQ(rig.ended.size(), 1U);
  EXPECT_FALSE(rig.ended[0].lost_sight);
}

TEST(Intervals, AGapThatTakesOneRecordOfAFloodDoesNotEndItsAlert) {
  Site site({in_batches(2s)});
  site.carry(10, 5900ms);
  site.loss = 1;
  site.carry(10, 200ms);
  site.loss = 0;
  site.carry(10, 4s);
  EXPECT_EQ(site.detector.started.size(), 1U);
  EXPECT_THAT(site.detector.ended, IsEmpty());
}

}  // namespace
}  // namespace tallycast::detector
