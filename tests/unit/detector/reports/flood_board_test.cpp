// Which floods a full board keeps.
#include "detector/reports/flood_board.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace tallycast::detector {
namespace {

TEST(FloodBoard, KeepsTheLargestOnceEachInWhateverOrderTheyCome) {
  constexpr int kFloods = 401;
  const PrefixTable table({});
  FloodBoard board;
  std::map<std::string, double> largest;
  for (int nth = 0; nth < 2 * kFloods; ++nth) {
    const int size = 1 + (nth * 37 % kFloods);
    const std::string rule = std::to_string(nth * 113 % kFloods);
    board.note({.rule = rule, .limit = {.bits_per_s = 1}, .peak = {.bits_per_s = 1.0 * size}});
    if (size + kMostFloodSeries > kFloods) {
      largest[rule] = size;
    }
  }
  EXPECT_TRUE(std::ranges::equal(board.list(table, {}), largest, [](const FloodSeries& one, const auto& expected) {
    return one.rule == expected.first && one.peak.bits_per_s == expected.second;
  }));
}

}  // namespace
}  // namespace tallycast::detector
