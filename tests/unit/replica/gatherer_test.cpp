// The gatherer against a plain map.
#include "protocol/tick/gatherer.hpp"

#include <gtest/gtest.h>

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
    // Each width of key takes its own number of sorting passes, from none to four.
    const auto key_bits = static_cast<unsigned>(random.below(33));
    std::vector<Entry> entries(random.wide(12));
    std::ranges::generate(
        entries, [&] { return Entry{static_cast<Key>(random.wide(key_bits)), {random.wide(), random.wide()}}; });
    expect_sums(gatherer, entries);
  }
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
