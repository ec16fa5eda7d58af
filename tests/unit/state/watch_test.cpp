// The queue behind the totals, and what a Watch samples and a meter recalls.
#include <gtest/gtest.h>

#include <set>

#include "protocol/rates/ring.hpp"
#include "protocol/state/totals.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

/// Entries with their update's distance from the newest.
using Recalled = std::set<std::tuple<std::size_t, Key, std::uint64_t, std::uint64_t>>;

/// Merges as many of the entries as make one block, and returns those.
std::vector<Entry> merge_some(Totals& totals, std::vector<Entry> entries) {
  Buffer block;
  entries.resize(encode_block(entries, kMaxBody, block));
  EXPECT_EQ(totals.merge(block, {0, totals.keys()}), entries.size());
  return entries;
}

/// A ring whose pieces each end a nanosecond after the one before.
class History {
 public:
  History(std::uint32_t keys, std::size_t entries) : ring_(keys, entries + (2 * Columns::kRoom)) {}

  std::vector<Entry> push_some(std::vector<Entry> entries) {
    Buffer block;
    entries.resize(encode_block(entries, kMaxBody, block));
    ring_.push({.end = end_ += Duration(1)}, block);
    return entries;
  }
  [[nodiscard]] Recalled recall(std::span<const Key> keys, std::size_t updates) const {
    Recalled found;
    std::size_t last = SIZE_MAX;
    const Time since = end_ - Duration(std::min<std::size_t>(updates, INT32_MAX));
    ring_.recall(keys, since, [&](const rates::Piece& piece, const Entry& entry) {
      const auto distance = static_cast<std::size_t>((end_ - piece.end).count());
      EXPECT_LE(distance, std::exchange(last, distance));
      EXPECT_TRUE(found.emplace(distance, entry.key, entry.counts.bytes, entry.counts.packets).second);
    });
    return found;
  }

 private:
  rates::Ring ring_;
  Time end_ = rig::kStart;
};

Recalled latest_of(const std::vector<std::vector<Entry>>& history, std::span<const Key> keys, std::size_t updates) {
  Recalled found;
  for (std::size_t distance = 0; distance < std::min(updates, history.size()); ++distance) {
    for (const Entry& entry : history[history.size() - 1 - distance]) {
      if (entry.counts != Counts{} && std::ranges::count(keys, entry.key) > 0) {
        found.emplace(distance, entry.key, entry.counts.bytes, entry.counts.packets);
      }
    }
  }
  return found;
}

// The totals use every key in the queue as an index, even where its count is zero.
TEST(EntryQueue, NeverYieldsAKeyFromPastTheEndOfABlock) {
  EntryQueue queue(3 * Columns::kRoom);
  Columns entries;
  rig::Random random(1);
  for (int push = 0; push < 200; ++push) {
    std::uint64_t position = queue.end();
    queue.make_room(entries);
    std::fill_n(entries.keys, Columns::kRoom, UINT32_MAX);
    entries.size = random.below(kMaxBlockEntries);
    std::fill_n(entries.keys, entries.size, 7);
    queue.push(entries);
    while (position < queue.end()) {
      const Slice slice = queue.slice(position, queue.capacity());
      ASSERT_EQ(std::count(slice.keys, slice.keys + slice.size, UINT32_MAX), 0) << push;
      position += slice.size;
    }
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
      while (choice == 0 && totals.work()) {
      }
      std::vector<Key> asked(choice == 1 ? random.wide(9) : 0);
      std::ranges::generate(asked, [&] { return static_cast<Key>(random.wide(11) % keys); });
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

TEST(Ring, RecallsExactlyWithinItsHistoryAndNothingFalseBeyondIt) {
  constexpr std::size_t kHistory = 4000;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    rig::Random random(seed);
    History ring(500, kHistory);
    std::vector<std::vector<Entry>> history;
    for (int turn = 0; turn < 600; ++turn) {
      history.push_back(ring.push_some(random.entries(random.wide(8), {0, 500}, seed % 2 == 0 ? 64 : 21, 11)));
      std::vector<Key> keys(random.below(6));
      std::ranges::generate(keys, [&] { return static_cast<Key>(random.below(500)); });
      std::size_t reach = 0;
      for (std::size_t entries = 0; reach < history.size(); ++reach) {
        entries += history[history.size() - 1 - reach].size();
        if (entries > kHistory) {
          break;
        }
      }
      const std::size_t updates = turn % 2 == 0 ? reach : random.below(reach + 1);
      ASSERT_EQ(ring.recall(keys, updates), latest_of(history, keys, updates)) << seed << " " << turn;
      ASSERT_TRUE(turn % 20 != 0 ||
                  std::ranges::includes(latest_of(history, keys, SIZE_MAX), ring.recall(keys, SIZE_MAX)));
    }
  }
}

TEST(Ring, RecallsAtMost32768Updates) {
  History ring(1000, 100'000);
  for (int update = 0; update < 40'000; ++update) {
    ring.push_some({{Key{1}, {1, 1}}});
  }
  EXPECT_EQ(ring.recall(std::array{Key{1}}, SIZE_MAX).size(), 32'768U);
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
    const Slice slice{keys.data(), counts.data(), seed % (kMaxBlockEntries + 1)};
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
