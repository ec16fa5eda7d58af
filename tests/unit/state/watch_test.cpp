// The queue behind the totals, and what a Watch samples.
#include <gtest/gtest.h>

#include <set>

#include "protocol/exact/ledger/totals.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

/// Entries with their update's distance from the newest.

/// Merges as many of the entries as make one block, and returns those.
std::vector<Entry> merge_some(Totals& totals, std::vector<Entry> entries) {
  Buffer block;
  entries.resize(encode_block(entries, kMaxBody, block));
  EXPECT_EQ(totals.merge(block, {0, totals.keys()}), entries.size());
  return entries;
}

// The totals use every key in the queue as an index.
TEST(EntryQueue, GivesEachEntryOnceFromThePartOfItsKey) {
  for (const std::uint32_t keys : {1U, 300U, 65'537U, 5'000'000U}) {
    rig::Random random(keys);
    EntryQueue queue(keys, random.engine());
    OwnColumns entries;
    std::uint64_t balance = 0;
    const auto empty = [&](std::size_t part) {
      for (const auto [key, counts] : queue.take(part)) {
        ASSERT_TRUE(key < keys && queue.part_of(key) == part) << key;
        balance -= (key + std::uint64_t{1}) * counts;
      }
    };
    for (int push = 0; push < 2000; ++push) {
      std::fill_n(entries.keys, Columns::kRoom, UINT32_MAX);
      entries.size = random.below(kMaxBlockEntries);
      for (std::size_t index = 0; index < entries.size; ++index) {
        entries.keys[index] = random.below(keys);
        entries.counts[index] = 1 + random.below(1000);
        balance += (entries.keys[index] + std::uint64_t{1}) * entries.counts[index];
      }
      queue.push(entries);
      while (const std::optional<std::size_t> part = queue.full_part()) {
        empty(*part);
      }
    }
    for (std::size_t part = 0; part < queue.parts(); ++part) {
      empty(part);
    }
    EXPECT_EQ(balance, 0U) << keys;
  }
}

TEST(Totals, EveryReadIsExactWheneverTheQueueIsWorkedOff) {
  for (const std::uint32_t keys : {1U, 300U, 5000U, 200'000U}) {
    rig::Random random(keys);
    Totals totals(keys, random.engine());
    std::vector<Counts> expected(keys);
    for (int turn = 0; turn < 4000; ++turn) {
      for (const Entry& entry : merge_some(totals, random.entries(random.wide(9), {0, keys}, 21, 11))) {
        expected[raw(entry.key)] += entry.counts;
      }
      // In some spells nothing but merge() empties the queue.
      const std::uint64_t choice = turn % 2000 < 1500 ? 9 : random.below(4);
      std::vector<Key> asked(choice == 1 ? random.wide(9) : 0);
      std::ranges::generate(asked, [&] { return static_cast<Key>(random.wide(18) % keys); });
      std::vector<Counts> read(asked.size());
      totals.read(asked, read);
      ASSERT_TRUE(std::ranges::equal(read, asked, {}, {}, [&](Key key) { return expected[raw(key)]; })) << turn;
    }
    for (std::uint32_t key = 0; key < keys; ++key) {
      ASSERT_EQ(totals.get(Key{key}), expected[key]) << key;
    }
  }
}

TEST(Totals, AKeyThatWasReadBeforeASnapshotIsReadAfresh) {
  Totals totals(10);
  std::array<Counts, 1> read{};
  merge_some(totals, {{Key{3}, {5, 1}}});
  totals.read(std::array{Key{3}}, read);
  merge_some(totals, {{Key{3}, {5, 1}}});
  totals.clear();
  merge_some(totals, {{Key{3}, {7, 1}}});
  totals.read(std::array{Key{3}}, read);
  EXPECT_EQ(read[0], (Counts{7, 1}));
}

TEST(Watch, PassesASteadyKeyAboutOnceAStepAtNearlyEvenIntervals) {
  constexpr Counts kStep{1U << 16U, 1U << 8U};
  constexpr int kUpdates = 20'000;
  for (const auto& [counts, interval] :
       {std::pair{Counts{256, 1}, 256}, {{1024, 1}, 64}, {{100, 32}, 8}, {{1U << 15U, 64}, 2}}) {
    Totals totals(10);
    totals.set_step(kStep);
    int passes = 0;
    int unseen = 0;
    for (int update = 0; update < kUpdates; ++update) {
      merge_some(totals, {{Key{1}, counts}, {Key{2}, {}}});
      passes += static_cast<int>(totals.passed().size());
      unseen = totals.passed().empty() ? unseen + 1 : 0;
      ASSERT_LT(unseen, 2 * interval);
    }
    EXPECT_NEAR(passes * interval, kUpdates, 0.03 * kUpdates);
  }
}

TEST(Search, AllInstructionSetsFindExactlyTheEntriesAboveTheBarOrInTheFilter) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    rig::Random random(seed);
    std::vector<std::uint32_t> keys(Columns::kRoom);
    std::vector<std::uint32_t> counts(Columns::kRoom);
    std::ranges::generate(keys, [&] { return static_cast<std::uint32_t>(random.wide(26)); });
    std::ranges::generate(counts, [&] { return small::pack(random.wide(21), random.wide(11)); });
    KeyFilter filter;
    for (std::uint64_t left = random.wide(8); left > 0; --left) {
      filter.add(Key{keys[random.below(keys.size())]});
    }
    const Bar bar = seed % 4 == 0 ? Bar{}
                                  : Bar{static_cast<std::uint32_t>(random.wide(20)),
                                        small::pack(0, random.wide(10)) | small::kBytesField};
    const KeyRun slice{keys.data(), counts.data(), seed % (kMaxBlockEntries + 1)};
    std::vector<std::uint32_t> filtered;
    std::vector<std::uint32_t> above;
    for (std::uint32_t index = 0; index < slice.size; ++index) {
      if (filter.may_have(Key{keys[index]})) {
        filtered.push_back(index);
      } else if (bar.is_below(counts[index])) {
        above.push_back(index);
      }
    }
    for (const Instructions instructions : rig::every_instructions()) {
      Found found;
      search(slice, filter, bar, found, instructions);
      ASSERT_TRUE(std::ranges::equal(found.filtered.all(), filtered)) << seed;
      ASSERT_TRUE(std::ranges::equal(found.above.all(), above)) << seed;
    }
  }
}

}  // namespace
}  // namespace tallycast
