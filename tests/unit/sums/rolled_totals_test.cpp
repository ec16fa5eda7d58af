// The pace at which a replica folds its rollups.
#include "protocol/exact/sums/rolled_totals.hpp"

#include <gtest/gtest.h>

#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class Folding : public testing::Test {
 protected:
  /// It takes that part of the pool, and replaces no other.
  void adopt(std::size_t part) {
    const auto pages = static_cast<std::uint32_t>(totals.pool().chunks() / part * PagePool::kPagesInChunk);
    RollupHead head;
    head.from_digest = ++adopted;
    head.pages.resize(segments.all().size());
    totals.adopt(Rollup(totals.pool(), adopted, pages, 1), head);
  }
  void pass(Duration span) {
    for (const Time end = now + span; now < end; now += 100ms) {
      totals.work(now);
    }
  }

  const Layout layout{{{.name = "traffic", .keys = 500'000}}};
  Segments segments{layout};
  RolledTotals totals{segments, std::vector(segments.all().size(), true)};
  std::uint64_t adopted = 0;
  Time now;
};

TEST_F(Folding, TakesItsTimeWhileThePoolHasRoom) {
  for (int count = 0; count < 4; ++count) {
    adopt(9);
  }
  pass(3s);
  EXPECT_EQ(totals.find(1), nullptr);
  EXPECT_NE(totals.find(2), nullptr);
  pass(7s);
  EXPECT_EQ(totals.find(3), nullptr);
}

TEST_F(Folding, KeepsAStreamOfRollupsWithinThePool) {
  for (const std::size_t part : {40, 20, 10, 6}) {
    for (int count = 0; count < 100; ++count) {
      adopt(part);
      // One more is on its way.
      ASSERT_EQ(totals.find(adopted + 1 - part), nullptr) << part;
      pass(sums::kRollupInterval);
    }
    pass(60s);
  }
}

}  // namespace
}  // namespace tallycast
