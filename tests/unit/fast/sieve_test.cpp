// What thinning a tick keeps, what it gives the exact lane, and what it admits to.
#include <gtest/gtest.h>

#include <map>

#include "protocol/fast/ingress/tick_counts.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class Thinning : public testing::Test {
 protected:
  static constexpr std::uint32_t kKeys = 1'000'000;
  static constexpr Time kNow{100h};
  /// A byte weighs 1.
  static constexpr Rate kLimit{.bits_per_s = 8};
  static constexpr Sieve::Terms kTerms{.heavy = 100'000, .most_light = 700, .most = 20'000};

  void add(std::span<const Entry> entries, Duration ago = {}, Lanes lanes = Lanes::kBoth) {
    counts.add(entries, {kNow - ago, kNow - ago}, lanes, limits.sums());
    for (const auto& [key, added] : entries) {
      for_rates[key] += added;
      total += added;
      if (lanes == Lanes::kBoth) {
        for_totals[key] += added;
      }
    }
  }
  void thin() {
    counts.thin(sieve, limits, kTerms, [this](std::span<const Entry> light) { save(light); });
  }
  void save(std::span<const Entry> entries) {
    std::ranges::for_each(entries, [this](const Entry& entry) { saved[entry.key] += entry.counts; });
  }
  std::map<Key, Counts> finish() {
    std::map<Key, Counts> kept;
    for (const auto& [key, sum] : counts.finish({kNow + 1ms, SIZE_MAX})) {
      kept[key] = sum;
    }
    return kept;
  }
  std::vector<Entry> spray(std::size_t adds, std::uint64_t bytes) {
    std::vector<Entry> entries(adds);
    std::ranges::generate(entries, [&] { return Entry{static_cast<Key>(random.below(kKeys)), {bytes, 1}}; });
    return entries;
  }

  rig::Random random{1};
  KeyLimits limits{{kLimit}, kKeys};
  Sieve sieve;
  TickCounts counts{kKeys};
  std::map<Key, Counts> for_rates;
  std::map<Key, Counts> for_totals;
  std::map<Key, Counts> saved;
  Counts total;
};

TEST_F(Thinning, EveryCountIsSavedOnceAndNoKeyLacksMoreThanIsAdmitted) {
  limits = {{.general = kLimit, .sums = {{kLimit, {Key{0}, Key{250}}}}}, kKeys};
  for (int tick = 0; tick < 20; ++tick, for_rates.clear(), total = {}) {
    for (std::uint64_t runs = 1 + random.below(400); runs > 0; --runs) {
      std::vector<Entry> entries(1 + random.wide(9));
      for (Entry& entry : entries) {
        const unsigned bits = random.below(200) == 0 ? 22 : 11;
        entry = {static_cast<Key>(random.wide(12) * 240), {1 + random.wide(bits), 1}};
      }
      add(entries, 1us * runs, random.below(10) == 0 ? Lanes::kFastOnly : Lanes::kBoth);
      if (random.below(60) == 0 || runs == 1) {
        thin();
      }
    }
    std::map<Key, Counts> kept = finish();
    for (const auto& [key, added] : for_rates) {
      ASSERT_LE(kept[key].bytes, added.bytes);
      ASSERT_LE(static_cast<float>(added.bytes - kept[key].bytes), counts.most_lacking(0)) << raw(key);
    }
    ASSERT_EQ(counts.totals().first, total);
    save(counts.take());
    ASSERT_TRUE(saved == for_totals);
    ASSERT_EQ(counts.most_lacking(0), 0);
  }
}

TEST_F(Thinning, LittleOfASprayIsLeftToSortHoweverLongItIsAndAFloodInItStaysWhole) {
  const std::vector<Entry> flood(100, {Key{7}, {64, 1}});
  for (int round = 0; round < 30; ++round) {
    counts.add<std::span<const Entry>>(spray(100'000, 64), {kNow, kNow}, Lanes::kBoth, limits.sums());
    add(flood);
    counts.thin(sieve, limits, kTerms, [](std::span<const Entry>) {});
    ASSERT_LT(counts.size(), 10'000U);
  }
  EXPECT_GE(finish().at(Key{7}).packets, 3000U);
  EXPECT_LT(counts.most_lacking(0), 30 * 64 * 10);
}

TEST_F(Thinning, WhatIsKeptKeepsItsTimeThoughATickHasHundredsOfMarks) {
  for (std::uint32_t run = 0; run < 600; ++run) {
    add(spray(100, 64), 1ms * run);
    add(std::array{Entry{Key{kKeys - 600 + run}, {200'000, 100}}}, 1ms * run);
    if (run % 200 == 150) {
      thin();
    }
  }
  std::size_t floods = 0;
  for (std::size_t nth = 0; const auto& [key, sum] : finish()) {
    const TickCounts::Bins lone = counts.bins_if_lone(nth);
    const std::span by_bin = counts.split(nth++).by_bin;
    if (const std::size_t bin = (raw(key) - (kKeys - 600)) / 5; sum.bytes >= 200'000) {
      ASSERT_GE(by_bin[bin].bytes, 200'000);
      ASSERT_TRUE(lone.count == 0 || lone.newest == bin);
      ++floods;
    }
  }
  EXPECT_EQ(floods, 600U);
}

TEST_F(Thinning, AKeyWithALowLimitOfItsOwnIsKept) {
  limits = {{.general = kLimit, .groups = {{{.bits_per_s = 1e-4}, {Key{7}}}}}, kKeys};
  add(spray(50'000, 1500));
  add(std::array{Entry{Key{7}, {64, 1}}});
  thin();
  EXPECT_TRUE(finish().contains(Key{7}));
}

TEST_F(Thinning, ACarpetInASprayIsKeptWhole) {
  add(spray(80'000, 64));
  for (std::uint32_t key = 0; key < 15'000; ++key) {
    add(std::array{Entry{Key{key * 64}, {100'001, 100}}});
  }
  thin();
  const std::map<Key, Counts> kept = finish();
  EXPECT_EQ(std::ranges::count_if(kept, [](const auto& one) { return one.second.bytes > 100'000; }), 15'000);
}

TEST_F(Thinning, OfTooManyHeavyKeysTheLargestAreKeptEvenIfAllWeighTheSame) {
  for (const std::uint64_t step : {1U, 0U}) {
    for (std::uint32_t key = 0; key < 25'000; ++key) {
      add(std::array{Entry{Key{key}, {200'000 + (step * key), 100}}});
    }
    thin();
    const std::map<Key, Counts> kept = finish();
    EXPECT_GE(std::distance(kept.lower_bound(Key{7000}), kept.end()), 18'000);
    counts.take();
  }
}

}  // namespace
}  // namespace tallycast
