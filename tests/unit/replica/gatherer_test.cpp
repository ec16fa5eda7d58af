// The gatherer against a plain map.
#include "protocol/fast/ingress/gatherer.hpp"

#include <gtest/gtest.h>

#include <set>
#include <tuple>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

/// Adds the entries, takes a tick, and compares it with their sums in key order.
void expect_sums(Gatherer& gatherer, const std::vector<Entry>& entries) {
  std::map<Key, Counts> sums;
  for (const Entry& entry : entries) {
    gatherer.add(entry);
    sums[entry.key] += entry.counts;
  }
  EXPECT_EQ(gatherer.empty(), entries.empty());
  EXPECT_TRUE(
      std::ranges::equal(gatherer.take(), sums, {}, {}, [](const auto& sum) { return Entry{sum.first, sum.second}; }));
  EXPECT_TRUE(gatherer.empty());
}

TEST(Gatherer, MatchesAMapAsTicksGrowAndShrink) {
  rig::Random random(1);
  Gatherer gatherer;
  for (int tick = 0; tick < 1000 && !HasFailure(); ++tick) {
    SCOPED_TRACE(tick);
    // Each width of key takes its own number of sorting passes, from none to five.
    const auto key_bits = static_cast<unsigned>(random.below(AddWords::kKeyBits + 1));
    std::vector<Entry> entries(random.wide(tick % 50 == 0 ? 15 : 12));
    std::ranges::generate(
        entries, [&] { return Entry{static_cast<Key>(random.wide(key_bits)), {random.wide(), random.wide()}}; });
    expect_sums(gatherer, entries);
  }
}

TEST(AddWords, KeepEachAddAndItsTagOnBothSidesOfEveryWidth) {
  using Add = std::tuple<std::uint64_t, std::uint64_t, std::uint32_t>;
  rig::Random random(2);
  const auto near_a_power = [&random](unsigned most) {
    return (std::uint64_t{1} << random.below(most)) - random.below(2);
  };
  AddWords words;
  for (int tick = 0; tick < 300; ++tick, words.clear()) {
    std::map<Key, std::multiset<Add>> added;
    const std::uint64_t keys = 1 + random.wide(AddWords::kKeyBits);
    for (std::uint64_t left = random.wide(11); left > 0; --left) {
      const Entry entry{static_cast<Key>(random.below(keys)), {near_a_power(32), near_a_power(16)}};
      const auto tag = static_cast<std::uint32_t>(near_a_power(11));
      words.add(std::array{entry}, tag);
      added[entry.key].emplace(entry.counts.bytes, entry.counts.packets, tag);
    }
    const std::span<const Entry> sums = words.sum();
    ASSERT_EQ(sums.size(), added.size());
    for (std::size_t nth = 0; nth < sums.size(); ++nth) {
      std::multiset<Add> kept;
      Counts sum;
      for (const AddWords::Word word : words.of_sum(nth)) {
        const auto [counts, tag] = words.open(word);
        kept.emplace(counts.bytes, counts.packets, tag);
        sum += counts;
      }
      ASSERT_EQ(kept, added.at(sums[nth].key));
      ASSERT_EQ(sum, sums[nth].counts);
    }
  }
}

// Runs of narrow adds, and of keys with one add, are taken many at a time.
TEST(AddWords, SumPackedAddsWhereverAWideOrRepeatedOneFalls) {
  rig::Random random(3);
  AddWords words;
  for (int tick = 0; tick < 1000; ++tick, words.clear()) {
    const auto tag = static_cast<std::uint32_t>(random.below(300));
    const std::uint64_t rarity = 1 + random.wide(9);
    std::vector<Counts> wide(1 + random.below(600));
    std::vector<PackedAdds::Word> packed;
    std::map<Key, std::pair<Counts, std::uint32_t>> expected;
    Counts total;
    Key key{};
    for (Counts& if_wide : wide) {
      key = random.below(rarity) == 0 ? key : static_cast<Key>(random.below(1U << AddWords::kKeyBits));
      const bool is_wide = random.below(rarity) == 0;
      const Counts counts{is_wide ? 1U << (19 + random.below(5)) : random.wide(19), random.wide(10)};
      if_wide = counts;
      packed.push_back(PackedAdds::pack(key, counts, packed.size()));
      expected[key].first += counts;
      ++expected[key].second;
      total += counts;
    }
    ASSERT_EQ(words.add(PackedAdds{packed, wide}, tag), total);
    const std::span<const Entry> sums = words.sum();
    ASSERT_EQ(sums.size(), expected.size());
    for (std::size_t nth = 0; const auto& [own_key, own] : expected) {
      ASSERT_EQ(sums[nth], (Entry{own_key, own.first}));
      const std::span of_sum = words.of_sum(nth++);
      ASSERT_EQ(of_sum.size(), own.second);
      for (const AddWords::Word word : of_sum) {
        ASSERT_EQ(std::pair(AddWords::key_of(word), words.open(word).tag), std::pair(own_key, tag));
      }
    }
  }
}

TEST(Gatherer, LentEntriesAreNotCopiedUnlessOthersJoinThem) {
  Gatherer gatherer;
  const std::array lent{Entry{Key{2}, {5, 1}}, Entry{Key{7}, {5, 1}}};
  const std::array joined{Entry{Key{2}, {10, 2}}, lent[1]};
  gatherer.lend(lent);
  EXPECT_EQ(gatherer.take().data(), lent.data());
  gatherer.lend(lent);
  gatherer.add(lent[0]);
  EXPECT_TRUE(std::ranges::equal(gatherer.take(), joined));
  gatherer.add(lent[0]);
  gatherer.lend(lent);
  EXPECT_TRUE(std::ranges::equal(gatherer.take(), joined));
  EXPECT_TRUE(gatherer.empty());
}

TEST(Gatherer, ATakenTickIsUntouchedByTheNextOnesEntries) {
  Gatherer gatherer;
  const Entry first{Key{7}, {5, 1}};
  gatherer.add(first);
  const std::span<const Entry> taken = gatherer.take();
  for (std::uint32_t key = 0; key < 1000; ++key) {
    gatherer.add({Key{key}, {1, 1}});
  }
  EXPECT_TRUE(std::ranges::equal(taken, std::array{first}));
}

}  // namespace
}  // namespace tallycast
