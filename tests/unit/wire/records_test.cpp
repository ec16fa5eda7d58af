// Checksummed records.
#include "protocol/wire/records.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

class Records : public testing::Test {
 protected:
  void SetUp() override {
    rig::Random random(1);
    for (std::size_t index = 0; index < 12; ++index) {
      append_record(file, RecordType::kUpdate, payloads.emplace_back(random.bytes(index % 4 * random.below(40))));
      ends.push_back(file.size());
    }
  }
  /// The payloads of the records that end by `offset`.
  [[nodiscard]] std::vector<Buffer> before(std::size_t offset) const {
    return {payloads.begin(), payloads.begin() + (std::ranges::upper_bound(ends, offset) - ends.begin())};
  }
  static std::vector<Buffer> read(Bytes rest) {
    std::vector<Buffer> found;
    while (const std::optional<Record> record = take_record(rest)) {
      found.emplace_back(record->payload.begin(), record->payload.end());
    }
    return found;
  }

  Buffer file;
  std::vector<Buffer> payloads;
  std::vector<std::size_t> ends;
};

TEST_F(Records, AFileCutAnywhereGivesItsWholeRecords) {
  for (std::size_t size = 0; size <= file.size(); ++size) {
    ASSERT_EQ(read(Bytes(file).first(size)), before(size)) << size;
  }
}

TEST_F(Records, AnyFlippedBitEndsTheFileAtItsRecord) {
  for (std::size_t bit = 0; bit < file.size() * 8; ++bit) {
    Buffer damaged = file;
    damaged[bit / 8] ^= 1U << (bit % 8);
    ASSERT_EQ(read(damaged), before(bit / 8)) << bit;
  }
}

TEST_F(Records, ZerosAndOnesAreNoRecordAndAreLeftUnread) {
  for (const std::uint8_t fill : {0x00, 0xFF}) {
    const Buffer filled(4096, fill);
    Bytes rest = filled;
    EXPECT_FALSE(take_record(rest));
    EXPECT_EQ(rest.size(), filled.size());
  }
}

TEST_F(Records, HaveTheDocumentedBytes) {
  Buffer record;
  append_record(record, RecordType::kTrim, Buffer{'a', 'b', 'c'});
  // The checksum is zlib's crc32(0x105, "abc").
  EXPECT_EQ(record, (Buffer{0x68, 0xB2, 0xF4, 0x2A, 5, 3, 0, 0, 0, 'a', 'b', 'c'}));
}

}  // namespace
}  // namespace tallycast
