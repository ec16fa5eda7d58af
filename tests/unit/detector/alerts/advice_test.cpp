// Recorded peaks, and the limits that they suggest.
#include "detector/alerts/advice.hpp"

#include <gtest/gtest.h>

#include "unit/detector/alerts/sums_rig.hpp"

namespace tallycast::detector {
namespace {

const std::vector<Flow> kBurst{{Key{1}, 1e8, 0ms, kForever}, {Key{1}, 3e8, 2500ms, 50ms}, {Key{2}, 5e7, 0ms, kForever}};

TEST(Peaks, WithNoLimitTheBusiestKeysAreRecordedAtTheWindow) {
  Rig rig({.survey = true});
  rig.run(kBurst, 3s, {.ingresses = 4});
  const std::vector<RecordedPeak> peaks = rig.detector.peaks(kStart + rig.elapsed);
  ASSERT_EQ(peaks.size(), 2U);
  EXPECT_NEAR(peaks[0].rate.bits_per_s, 4e8, 4e6);
  EXPECT_NEAR(peaks[0].rate.packets_per_s, 50'000, 500);
  EXPECT_NEAR(peaks[1].rate.bits_per_s, 5e7, 5e5);
  EXPECT_TRUE(rig.detector.peaks(kStart + rig.elapsed + kPeakKept).empty());
}

TEST(Peaks, AReplicaThatTakesSumsHasThemFarUnderTheLimit) {
  SumsRig rig(1);
  rig.run(kBurst, 3s);
  EXPECT_NEAR(rig.detector.peaks(rig.replica_now()).at(0).rate.bits_per_s, 4e8, 4e6);
}

TEST(Peaks, AShortBurstOfAQuietKeyIsRecorded) {
  Rig rig({.survey = true});
  std::vector<Flow> flows = flows_on(keys_from(100, 30), 1e8);
  flows.push_back({kVictim, 1e9, 2300ms, 40ms});
  rig.run(flows, 4s, {.ingresses = 4});
  EXPECT_NEAR(rig.detector.peaks(kStart + rig.elapsed).at(0).rate.bits_per_s, 1e9, 1e7);
}

TEST(Peaks, TheKeyWithTheMostPacketsIsRecordedBesideManyWithMoreBits) {
  Rig rig({.survey = true});
  for (; rig.elapsed < 3s; rig.elapsed += 10ms) {
    const Time begin = kStart + rig.elapsed;
    Tick tick{0, begin, begin + 10ms, begin + 10ms, {{kVictim, {30'000, 500}}}};
    for (const Key key : keys_from(100, 120)) {
      tick.entries.push_back({key, {60'000, 40}});
    }
    rig.apply(tick);
  }
  const std::vector<KeyRate> busiest = rig.detector.busiest(kBusiestKeys, kStart + rig.elapsed);
  EXPECT_EQ(std::ranges::count(busiest, kVictim, &KeyRate::key), 1);
  const Advice advice = advise(*rig.detector.rules(), rig.detector.peaks(kStart + rig.elapsed), {});
  EXPECT_GT(advice.suggestions.at(0).limit.packets_per_s, 50'000);
}

TEST(Peaks, RareSamplesSuggestNoLimitUnderTheirTraffic) {
  Rig rig({.survey = true});
  for (; rig.elapsed < 10s; rig.elapsed += 10ms) {
    const Time begin = kStart + rig.elapsed;
    Tick tick{0, begin, begin + 10ms, begin + 10ms, {}, {}, 4096};
    tick.entries.resize(rig.elapsed % 200ms == 0ms ? 1 : 0, {kVictim, {409'600, 4096}});
    rig.apply(tick);
  }
  const Advice advice = advise(*rig.detector.rules(), rig.detector.peaks(kStart + rig.elapsed), {});
  EXPECT_GT(advice.suggestions.at(0).limit.packets_per_s, 4096 * 5);
}

TEST(Peaks, TheLowestGiveWay) {
  PeakBook book;
  book.record({.subject = Subject{0}, .proven = {1, 1e9}, .at = kStart});
  for (std::uint64_t key = 1; key < 3 * kMostPeaks; ++key) {
    book.record({.subject = Subject{key}, .proven = {1e9 / static_cast<double>(key)}, .at = kStart});
  }
  const std::vector<RecordedPeak> peaks = book.peaks(kStart);
  EXPECT_LE(peaks.size(), kMostPeaks);
  EXPECT_EQ(peaks.front().subject, Subject{1});
  EXPECT_EQ(peaks.back().subject, Subject{0});
}

TEST(Advice, SuggestsForEachRuleAndSaysWhatItWouldFlag) {
  Rules rules = rules_with({kLimit});
  rules.each = {group("slow", {kLimit}, {Key{3}, Key{4}})};
  rules.each[0].rule.window = 200ms;
  const RuleTable table(rules, 20ms);
  const std::vector<RecordedPeak> peaks{{Subject{1}, 20ms, {9e10, 9e6}},
                                        {Subject{2}, 20ms, {1.234e9, 101'000}},
                                        {Subject{3}, 20ms, {3e10, 1}},
                                        {Subject{4}, 20ms, {3e9, 1}},
                                        {subject_of_sum("gone"), 20ms, {3e9, 1}}};
  const Advice advice = advise(table, peaks, std::vector{Subject{1}});
  ASSERT_EQ(advice.suggestions.size(), 2U);
  EXPECT_EQ(advice.suggestions[0].limit, (Rate{1.9e9, 160'000}));
  EXPECT_FALSE(advice.suggestions[0].other_window);
  EXPECT_TRUE(advice.suggestions[1].other_window);
  ASSERT_EQ(advice.flagged.size(), 3U);
  EXPECT_TRUE(advice.flagged[0].is_sure && advice.flagged[1].is_sure);
  EXPECT_FALSE(advice.flagged[2].is_sure);
}

TEST(Advice, SuggestsNoLimitForWhatIsAllowed) {
  Rules rules = rules_with({kLimit});
  rules.each = {group(kAllowName, {}, {Key{3}}), group("unset", {}, {Key{4}})};
  const RuleTable table(rules, 20ms);
  const std::vector<RecordedPeak> peaks{{Subject{3}, 20ms, {3e10, 1}}, {Subject{4}, 20ms, {3e9, 1}}};
  const Advice advice = advise(table, peaks, {});
  ASSERT_EQ(advice.suggestions.size(), 1U);
  EXPECT_EQ(advice.suggestions[0].rule->name, "unset");
}

}  // namespace
}  // namespace tallycast::detector
