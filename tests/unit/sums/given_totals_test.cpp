#include "protocol/exact/sums/given_totals.hpp"

#include <gtest/gtest.h>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kBatch = 16'384;

class Given : public testing::Test {
 protected:
  /// A witness answers for a batch of keys, a millisecond after the last time.
  void answer(std::uint32_t first, Counts each) {
    std::vector<Key> keys(kBatch);
    std::ranges::generate(keys, [&first] { return Key{first++}; });
    given.note(keys, {.totals = std::vector(kBatch, each), .source = 1, .obtained = now += 1ms});
  }
  bool is_ahead(Time proven) {
    return given.is_ahead_of({.proven = proven}, [](Key) { return Counts{}; });
  }

  GivenTotals given;
  Time now{1s};
};

TEST_F(Given, AnswersThatShowedNothingNewHoldUpNoLocalReadWhileThereIsRoomForThem) {
  for (const std::size_t keys : {GivenTotals::kMostKeys, GivenTotals::kMostKeys + 1}) {
    const Time before = now;
    for (std::uint32_t first = 0; first < keys; first += kBatch) {
      answer(first, {});
      answer(first, {});
    }
    EXPECT_EQ(given.keys(), GivenTotals::kMostKeys);
    EXPECT_EQ(is_ahead(before), keys > GivenTotals::kMostKeys);
    EXPECT_FALSE(is_ahead(now));
  }
}

TEST_F(Given, AFollowerKeepsNoOtherAnswerInMemory) {
  answer(0, {1, 1});
  answer(kBatch, {1, 1});
  const Time swept = now;
  answer(0, {2, 2});
  given.forget_covered({.proven = swept});
  EXPECT_EQ(given.keys(), kBatch);
  EXPECT_TRUE(is_ahead(swept));
}

}  // namespace
}  // namespace tallycast
