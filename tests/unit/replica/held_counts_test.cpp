// The table of held counts against a plain map.
#include "protocol/exact/replica/held_counts.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

void give_back_all(Instructions instructions) {
  rig::Random random(1);
  for (const std::uint32_t keys : {1U, 15U, 16U, 1000U, 1024U, 70'001U}) {
    HeldCounts held(keys, instructions);
    std::map<Key, Counts> expected;
    for (int tick = 0; tick < 500 || !expected.empty(); ++tick) {
      std::vector<Entry> entries(tick < 500 ? random.below(60) : 0);
      for (Entry& entry : entries) {
        entry = {static_cast<Key>(random.below(keys)), {1 + random.wide(tick % 50), random.wide(tick % 13)}};
        expected[entry.key] += entry.counts;
      }
      held.add(entries);
      ASSERT_EQ(held.size(), expected.size());
      const std::size_t most = random.below(tick % 100 == 99 ? 2000 : 50);
      std::vector<Entry> drained;
      held.take(most, true, drained);
      // It gives fewer only if it has reached the last key.
      ASSERT_LE(drained.size(), most);
      ASSERT_TRUE(drained.size() == std::min(most, expected.size()) ||
                  (!drained.empty() && drained.back().key == expected.rbegin()->first));
      ASSERT_TRUE(std::ranges::is_sorted(drained, {}, &Entry::key));
      for (const Entry& entry : drained) {
        ASSERT_EQ(entry.counts, expected.at(entry.key)) << keys << " keys, tick " << tick;
        expected.erase(entry.key);
      }
    }
  }
}

TEST(HeldCounts, GivesBackExactlyWhatWasAddedWhateverItsSize) {
  give_back_all(Instructions::kPlain);
  give_back_all(best_instructions());
}

TEST(HeldCounts, NoKeyStarvesWhileLowerOnesKeepComing) {
  HeldCounts held(4096);
  std::vector<Entry> low(100);
  for (std::uint32_t key = 0; key < 100; ++key) {
    low[key] = {Key{key}, {64, 1}};
  }
  const Entry last{Key{4095}, {64, 1}};
  held.add({&last, 1});
  std::vector<Entry> drained;
  for (int tick = 0; tick < 11; ++tick) {
    held.add(low);
    held.take(15, true, drained);
    if (drained.back() != last) {
      held.put_back(std::span(drained).last(5));
    }
  }
  EXPECT_EQ(std::ranges::count(drained, last), 1);
}

}  // namespace
}  // namespace tallycast
