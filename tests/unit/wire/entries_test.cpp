// The coding of entries, through its two functions alone.
#include "protocol/wire/entries.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

constexpr KeyRange kAnyKey{0, kMaxKeys};

/// Also checks that the plain and the vector decoders agree.
std::optional<std::vector<Entry>> decoded(Bytes block, KeyRange keys) {
  // An exact copy lets a sanitizer see a read past either end.
  const Buffer exact(block.begin(), block.end());
  std::optional<std::vector<Entry>> entries = rig::decode(exact, keys, Instructions::kPlain);
  for (const Instructions instructions : rig::every_instructions()) {
    EXPECT_EQ(entries, rig::decode(exact, keys, instructions));
  }
  return entries;
}

void expect_round_trip(std::span<const Entry> entries, std::size_t room, KeyRange keys) {
  const Buffer before{7, 8, 9};
  while (!entries.empty()) {
    Buffer out = before;
    const std::size_t taken = encode_block(entries, room, out);
    Buffer plain = before;
    ASSERT_EQ(encode_block(entries, room, plain, Instructions::kPlain), taken);
    ASSERT_EQ(plain, out);
    ASSERT_TRUE(taken > 0 && taken <= std::min(entries.size(), kMaxBlockEntries)) << taken;
    ASSERT_TRUE(std::ranges::equal(Bytes(out).first(before.size()), before));
    const Bytes block = Bytes(out).subspan(before.size());
    ASSERT_LE(block.size(), room);
    ASSERT_TRUE(std::ranges::equal(decoded(block, keys).value(), entries.first(taken))) << "room " << room;
    entries = entries.subspan(taken);
  }
}

TEST(Entries, RoundTripInEveryRoom) {
  for (std::size_t room = kMinBlockBytes; room <= kMaxDatagram; ++room) {
    rig::Random random(room);
    const auto begin = static_cast<std::uint32_t>(random.wide(25));
    const KeyRange keys{begin, begin + 1 + static_cast<std::uint32_t>(random.wide(25))};
    const auto bits = static_cast<unsigned>(random.below(65));
    expect_round_trip(random.entries(1 + random.below(600), keys, bits, bits / 2), room, keys);
  }
}

TEST(Entries, RoundTripAtEveryPairOfWidths) {
  rig::Random random(1);
  for (unsigned bytes_bits = 0; bytes_bits <= 64; ++bytes_bits) {
    for (unsigned packets_bits = 0; packets_bits <= 64; ++packets_bits) {
      const KeyRange keys{0, 1U << random.below(27)};
      expect_round_trip(random.entries(1 + random.below(80), keys, bytes_bits, packets_bits), kMaxBody, keys);
    }
  }
}

TEST(Entries, ExtremeValuesFitInTheLeastRoom) {
  const std::array<std::uint64_t, 5> values{0, 1, UINT32_MAX, std::uint64_t{1} << 63U, UINT64_MAX};
  for (const std::uint64_t bytes : values) {
    for (const std::uint64_t packets : values) {
      const std::array entries{Entry{Key{0}, {bytes, packets}}, Entry{Key{kMaxKeys - 1}, {packets, bytes}}};
      expect_round_trip(entries, kMinBlockBytes, kAnyKey);
      expect_round_trip(entries, kMaxBody, kAnyKey);
    }
  }
}

TEST(Entries, LongRunsOfEqualEntriesAreSplitAtTheLimit) {
  for (const Counts counts : {Counts{}, Counts{64, 1}, Counts{UINT64_MAX, UINT64_MAX}}) {
    std::vector<Entry> entries(5 * kMaxBlockEntries);
    std::ranges::generate(entries, [counts, key = 0U]() mutable { return Entry{Key{key++}, counts}; });
    expect_round_trip(entries, 1U << 16U, kAnyKey);
  }
}

TEST(Entries, TrafficWithAFewGiantsRoundTrips) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    rig::Random random(seed);
    std::vector<Entry> entries = random.entries(1000, {0, 2'000'000});
    for (Entry& entry : entries) {
      const std::uint64_t packets = 1 + random.wide(random.below(50) == 0 ? 40 : 3);
      entry.counts = {packets * (40 + random.below(1461)), packets};
    }
    expect_round_trip(entries, kMaxBody - UpdateHeader::kMaxBytes, kAnyKey);
  }
}

TEST(Entries, AnEmptyBlockHasNoEntries) { EXPECT_EQ(decoded({}, kAnyKey), std::vector<Entry>{}); }

// Disks hold blocks, so this changes only with the disk version.
TEST(Entries, TheManualsExampleDecodes) {
  const Buffer block{5, 0, 0, 0, 7, 0, 0, 0, 2, 0, 6, 2, 0xD0, 0xF2, 0x02, 0x11};
  EXPECT_EQ(decoded(block, kAnyKey), (std::vector<Entry>{{Key{5}, {40, 1}}, {Key{12}, {60, 2}}}));
}

TEST(Entries, AKeyOutsideTheRangeRefusesTheBlock) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const std::vector<Entry> entries = rig::Random(seed).entries(1 + (seed % 40), {1, 100'000});
    const Buffer block = rig::block_of(entries);
    const KeyRange tight{raw(entries.front().key), raw(entries.back().key) + 1};
    EXPECT_EQ(decoded(block, tight), entries);
    EXPECT_FALSE(decoded(block, {tight.begin + 1, tight.end}));
    EXPECT_FALSE(decoded(block, {tight.begin, tight.end - 1}));
  }
}

TEST(Entries, DamagedBlocksAreRefusedOrStayInRange) {
  constexpr KeyRange kKeys{500, 9000};
  std::size_t refused = 0;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    rig::Random random(seed);
    Buffer block = rig::block_of(random.entries(1 + random.below(40), kKeys, 30, 12));
    block[random.below(block.size())] ^= 1U << random.below(8);
    block.resize(seed % 2 == 0 ? block.size() : random.below(block.size() + 20));
    const std::optional<std::vector<Entry>> entries = decoded(block, kKeys);
    refused += entries ? 0 : 1;
    for (const Entry& entry : entries.value_or(std::vector<Entry>{})) {
      ASSERT_TRUE(raw(entry.key) >= kKeys.begin && raw(entry.key) < kKeys.end) << seed;
    }
  }
  EXPECT_GT(refused, 0U);
}

}  // namespace
}  // namespace tallycast
