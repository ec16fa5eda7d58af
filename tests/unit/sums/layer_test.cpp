#include "protocol/exact/serving/layer.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tallycast {
namespace {

/// Fills the columns with up to three groups of rising keys, as a block has, and adds them to `expected` too.
void draw(std::mt19937_64& random, std::span<Counts> expected, OwnColumns& entries) {
  entries.size = random() % 4 == 0 ? kMaxBlockEntries : random() % 100;
  entries.any_large = false;
  // Few distinct keys make residuals spill.
  const std::size_t step = random() % 2 == 0 ? 1 : 1 + (expected.size() / 7);
  std::generate_n(entries.keys, Columns::kRoom, [&] { return random() % expected.size() / step * step; });
  std::generate_n(entries.counts, Columns::kRoom, random);
  const std::size_t group = entries.size / 3;
  std::sort(entries.keys, entries.keys + group);
  std::sort(entries.keys + group, entries.keys + (2 * group));
  for (std::size_t index = 0; index < entries.size; ++index) {
    const Counts counts{random() >> (random() % 50 == 0 ? 20U : 45U), random() % 300};
    entries.counts[index] = small::pack(counts.bytes, counts.packets);
    entries.large[index] = counts;
    entries.any_large = entries.any_large || entries.counts[index] == small::kTooLarge;
    expected[entries.keys[index]] += counts;
  }
}

void check(std::uint32_t keys, Instructions instructions) {
  const Layout layout({{"first", 3}, {"second", keys}});
  const Segments segments(layout);
  Layer layer(segments);
  std::mt19937_64 random(keys);
  std::vector<Counts> expected(keys);
  OwnColumns entries;
  for (int block = 0; block < 1000; ++block) {
    draw(random, expected, entries);
    layer.add(1, entries, instructions);
    // Keys beyond a block's end are copied with its last run, and must not count.
    for (const std::uint32_t key : {entries.keys[0], entries.keys[entries.size], keys - 1}) {
      ASSERT_EQ(layer.get(1, Key{key}), expected[key]) << "key " << key << " after block " << block;
    }
  }
  std::vector<Counts> totals(segments.keys());
  std::vector<Counts> growth(segments.keys());
  for (std::size_t index = 0; index < segments.all().size(); ++index) {
    const Segment& segment = segments.all()[index];
    layer.move(index, std::span(totals).subspan(segment.offset), std::span(growth).subspan(segment.offset));
  }
  expected.insert(expected.begin(), 3, Counts{});
  EXPECT_TRUE(totals == expected);
}

TEST(Layer, KeepsExactSumsWithEitherInstructions) {
  for (const std::uint32_t keys : {1U, 40U, Segment::kMostKeys, Segment::kMostKeys + 1, 200'000U}) {
    SCOPED_TRACE(keys);
    check(keys, Instructions::kPlain);
    check(keys, std::min(Instructions::kAvx2, best_instructions()));
    check(keys, best_instructions());
  }
}

}  // namespace
}  // namespace tallycast
