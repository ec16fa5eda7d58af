// Heavy first: what a tick sends, what it holds back, and what it says about that.
#include "protocol/replica/pending_counts.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kKeys = 10'000;
constexpr std::size_t kPublishers = 400;
/// 0.09 of a limit of 10 Gbit/s, for 10 ms, at one of 400 publishers.
constexpr std::uint64_t kBound = 2812;

class HeavyFirst : public testing::Test {
 protected:
  HeavyFirst() { limit({.general = {.bits_per_s = 10e9}}); }

  void limit(const Limits& limits) { pending.set_limits(KeyLimits(limits, kKeys)); }
  void add(std::uint32_t first, std::uint32_t count, Counts each) {
    for (std::uint32_t key = first; key < first + count; ++key) {
      pending.add(std::array{Entry{Key{key}, each}});
    }
  }
  PendingCounts::Tick cut(std::size_t paced, std::size_t heavy = 1000) {
    now += 10ms;
    pending.prepare({heavy, paced}, 10ms, kPublishers);
    return pending.cut({heavy, paced}, now - 10ms);
  }
  static double share_of_all(const PendingCounts::Tick& tick) { return tick.cut.shortfall().share * kPublishers; }

  PendingCounts pending{kKeys};
  Time now;
};

TEST_F(HeavyFirst, ATickThatFitsGoesWholeAndStatesNoCut) {
  add(0, 100, {64, 1});
  const PendingCounts::Tick tick = cut(100);
  EXPECT_EQ(tick.live.size(), 100U);
  EXPECT_FALSE(tick.holding);
  EXPECT_EQ(pending.size(), 0U);
}

TEST_F(HeavyFirst, EntriesJustOverTheBoundGoHoweverSmallTheAllowance) {
  add(0, 500, {kBound + 1, 2});
  add(500, 500, {kBound - 5, 3});
  const PendingCounts::Tick tick = cut(10);
  EXPECT_EQ(tick.live.size(), 500U);
  EXPECT_EQ(tick.live.back().key, Key{499});
  EXPECT_EQ(tick.drained.size(), 10U);
  EXPECT_TRUE(tick.holding);
  EXPECT_NEAR(tick.cut.shortfall().rate.bits_per_s, (kBound - 5) * 800, 8);
  EXPECT_NEAR(tick.cut.shortfall().rate.packets_per_s, 300, 1);
  EXPECT_NEAR(share_of_all(tick), kMostShortfall, 0.001);
  EXPECT_LE(share_of_all(tick), kMostShortfall);
}

TEST_F(HeavyFirst, TheAllowanceGoesToTheLargestAndLowersTheCut) {
  for (std::uint32_t key = 0; key < 1000; ++key) {
    add(key, 1, {key + 1, 1});
  }
  const PendingCounts::Tick tick = cut(100);
  EXPECT_EQ(tick.live.front().key, Key{900});
  EXPECT_NEAR(tick.cut.shortfall().rate.bits_per_s, 900 * 800, 8);
}

TEST_F(HeavyFirst, ALimitOnPacketsKeepsSmallPacketsFromBeingHeldBack) {
  // The bound is 2.25 packets.
  limit({.general = {.bits_per_s = 10e9, .packets_per_s = 1e6}});
  add(0, 50, {192, 3});
  add(50, 50, {2000, 2});
  const PendingCounts::Tick tick = cut(0);
  EXPECT_EQ(tick.live.size(), 50U);
  EXPECT_EQ(tick.live.back().key, Key{49});
}

TEST_F(HeavyFirst, KeysWithLowerLimitsHaveLowerCutsEvenInHundredsOfOverlappingGroups) {
  Limits limits{.general = {.bits_per_s = 10e9}};
  for (std::uint32_t key = 0; key < 300; ++key) {
    limits.groups.push_back({{.bits_per_s = 1e8 + key}, {Key{key}}});
    limits.groups.push_back({{.bits_per_s = 1e9 + (key * 1e6)}, {Key{key}}});
  }
  limit(limits);
  add(0, 600, {64, 1});
  const PendingCounts::Tick tick = cut(0);
  EXPECT_EQ(tick.live.size(), 300U);
  EXPECT_EQ(tick.live.back().key, Key{299});
}

TEST_F(HeavyFirst, OnlyTheHardCapPushesTheCutHigherAndTheLargestStillGo) {
  for (std::uint32_t key = 0; key < 2000; ++key) {
    add(key, 1, {(2 * kBound) + key, 4});
  }
  const PendingCounts::Tick tick = cut(0, 1000);
  EXPECT_EQ(tick.live.front().key, Key{1000});
  EXPECT_GT(share_of_all(tick), 2 * kMostShortfall);
}

TEST_F(HeavyFirst, APublishIsNeverHeldBack) {
  add(0, 100, {64, 1});
  pending.add_in_order({Key{7}, {1, 0}});
  const PendingCounts::Tick tick = cut(0, 0);
  EXPECT_TRUE(std::ranges::equal(tick.live, std::array{Entry{Key{7}, {65, 1}}}));
  EXPECT_EQ(pending.held(), 99U);
}

TEST_F(HeavyFirst, ABacklogStaysOutOfThePresentAndKeepsAShareOfEveryTick) {
  const Time began = now;
  add(0, 100, {1'000'000, 1000});
  EXPECT_TRUE(cut(0, 0).live.empty());
  for (std::uint32_t key = 0; key < 1000; ++key) {
    add(key, 1, {2000 - key, 1});
  }
  const PendingCounts::Tick tick = cut(100);
  EXPECT_EQ(tick.live.size(), 25U);
  EXPECT_EQ(tick.live.front(), (Entry{Key{0}, {2000, 1}}));
  EXPECT_EQ(tick.drained.size(), 75U);
  EXPECT_EQ(tick.held_since, began);
}

TEST_F(HeavyFirst, AFloodOfTinyPacketsInsideASprayLacksNoMoreThanTheStatedCut) {
  constexpr Key kVictim{kKeys - 1};
  pending.prepare({1000, 64}, 10ms, kPublishers);
  for (std::uint32_t round = 0; round < 100; ++round) {
    add(round * 99, 99, {64, 1});
    add(raw(kVictim), 1, {64, 1});
  }
  const PendingCounts::Tick tick = pending.cut({1000, 64}, now);
  EXPECT_LT(tick.live.size(), 100U);
  ASSERT_EQ(tick.live.back().key, kVictim);
  const auto lacking = static_cast<double>(6400 - tick.live.back().counts.bytes);
  EXPECT_GT(lacking, 0) << "the filter was not used";
  EXPECT_LE(lacking * 800, tick.cut.shortfall().rate.bits_per_s);
  EXPECT_LE(share_of_all(tick), kMostShortfall);
}

TEST(KeyLimits, RefusesBadFiguresAndKeys) {
  EXPECT_THROW(KeyLimits({.general = {.bits_per_s = -1}}, 10), Error);
  EXPECT_THROW(KeyLimits({.general = {.packets_per_s = NAN}}, 10), Error);
  EXPECT_THROW(KeyLimits({.groups = {{{.bits_per_s = 1}, {Key{10}}}}}, 10), Error);
}

}  // namespace
}  // namespace tallycast
