#include <gtest/gtest.h>

#include "protocol/sums/reads.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST(AnswerOrder, AProofFromOldDisksDoesNotAdmitALowerVector) {
  const Time start{1h};
  AnswerOrder order(start);
  EXPECT_FALSE(order.admit({.proven = start - 1ms, .source = 1, .version = 150, .obtained = start + 1s}));
  ASSERT_TRUE(order.admit({.proven = start, .source = 1, .version = 150, .obtained = start + 1s}));
  EXPECT_FALSE(order.admit({.proven = start + 2s, .source = 3, .version = 100, .obtained = start + 2s}));
  EXPECT_TRUE(order.admit({.proven = start + 2s, .source = 3, .version = 150, .obtained = start + 2s}));
  order.shown({.version = 200, .obtained = start + 3s});
  EXPECT_FALSE(order.admit({.proven = start + 4s, .source = 3, .version = 160, .obtained = start + 4s}));
}

}  // namespace
}  // namespace tallycast
