#include "protocol/wire/digest.hpp"

#include <gtest/gtest.h>

#include <tuple>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

constexpr std::uint64_t kLargest = (std::uint64_t{1} << 48U) - 1;

auto fields_of(const NumberedStamp& one) {
  return std::tuple(one.number, one.stamp.epoch, one.stamp.sequence, one.stamp.time_us);
}

TEST(Digest, EachPublisherFindsItsRowAndItsStamps) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    rig::Random random(seed);
    std::vector<std::pair<DigestRow, std::vector<NumberedStamp>>> made(5);
    Buffer rows;
    std::uint16_t publisher = 0;
    for (auto& [row, stamps] : made) {
      Buffer coded;
      StampWriter writer(coded);
      for (std::uint64_t left = random.below(9), number = 0; left > 0; --left) {
        number += 1 + random.wide(44);
        writer.add(stamps.emplace_back(
            number, Stamp{Epoch{1 + random.below(2)}, Sequence{random.wide(48)}, random.below(2) * random.wide(48)}));
      }
      row = {publisher++, Life{random.wide(63)}, {random.wide(48), random.wide(48), random.wide(48)}, coded};
      row.append_to(rows);
    }
    for (const auto& [row, stamps] : made) {
      Bytes rest = rows;
      const DigestRow found = DigestRow::take(rest, row.publisher).value();
      ASSERT_EQ(std::pair(found.life, found.disks), std::pair(row.life, row.disks));
      StampReader reader(found.stamps);
      for (const NumberedStamp& stamp : stamps) {
        ASSERT_EQ(fields_of(reader.next().value()), fields_of(stamp));
      }
      ASSERT_FALSE(reader.next());
      ASSERT_FALSE(DigestRow::take(rest, row.publisher));
    }
  }
}

TEST(Digest, TheLongestRowFitsTheSmallestDatagramAndNoPartOfItIsRead) {
  Buffer coded;
  StampWriter writer(coded);
  for (std::uint64_t nth = 1; nth <= DigestRow::kMaxStamps; ++nth) {
    const std::uint64_t far = nth % 2 * kLargest;
    writer.add({nth * (kLargest / DigestRow::kMaxStamps), {Epoch{nth}, Sequence{far}, far}});
  }
  Buffer rows;
  DigestRow{.disks = {kLargest, 0, kLargest}, .stamps = coded}.append_to(rows);
  EXPECT_EQ(serialize(BlockDigest{}).size(), BlockDigest::kOverhead);
  EXPECT_LE(serialize(BlockDigest{.rows = rows}).size(), kLeastMaxBody);
  for (std::size_t size = 0; size < rows.size(); ++size) {
    Bytes part = Bytes(rows).first(size);
    ASSERT_FALSE(DigestRow::take(part)) << size;
  }
}

}  // namespace
}  // namespace tallycast
