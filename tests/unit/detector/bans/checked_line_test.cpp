#include "detector/bans/checked_line.hpp"

#include <gtest/gtest.h>

namespace tallycast::detector {
namespace {

TEST(CheckedLine, OnlyTheLineThatWasWrittenIsSound) {
  const std::string object = R"({"prefix":"192.0.2.7/32","version":5})";
  const std::string whole = with_checksum(object);
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string flipped = whole;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1U << (bit % 8)));
    std::string cut = whole.substr(0, bit / 8);
    EXPECT_NE(take_checksum(flipped), LineCheck::kSound) << bit;
    EXPECT_NE(take_checksum(cut), LineCheck::kSound) << bit;
  }
  std::string line = whole;
  EXPECT_EQ(take_checksum(line), LineCheck::kSound);
  EXPECT_EQ(line, object);
  EXPECT_EQ(take_checksum(line), LineCheck::kUnchecked);
}

}  // namespace
}  // namespace tallycast::detector
