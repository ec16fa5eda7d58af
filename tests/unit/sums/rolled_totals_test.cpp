// The pace at which a replica folds its rollups.
#include "protocol/exact/sums/rolled_totals.hpp"

#include <gtest/gtest.h>

#include "protocol/exact/sums/rollup_code.hpp"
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
  /// Receives and adopts one in which every key has grown by one, in about a third of the pool.
  void receive(std::uint64_t base, bool whole_comes = false) {
    ++adopted;
    RollupHead head;
    head.from_digest = base;
    std::vector<Buffer> frames;
    for (const Segment& segment : segments.all()) {
      const std::vector total(segment.keys, Counts{adopted, adopted});
      const std::vector<Buffer> pages = encode_segment(total, std::vector(segment.keys, Counts{1 << 16, 255}), 1360);
      head.pages.push_back(static_cast<std::uint16_t>(pages.size()));
      for (const Buffer& page : pages) {
        Buffer& frame = frames.emplace_back(kHeaderBytes);
        Writer{frame}(RollupPage{.data = page});
        frame.resize(frame.size() + kSignatureBytes);
        Frame::set_shape(frame.data(), Kind::kRollup, frame.size(), kPlainVersion);
      }
    }
    Rollup rollup(totals.pool(), adopted, static_cast<std::uint32_t>(frames.size()), 0);
    for (std::uint32_t page = 0; page < frames.size(); ++page) {
      totals.spare_pool(whole_comes);
      ASSERT_GT(totals.pool().free_chunks(), 0U);
      rollup.keep(page, frames[page]);
    }
    totals.adopt(std::move(rollup), head);
  }
  void expect_totals() {
    for (std::size_t segment = 0; segment < segments.all().size(); ++segment) {
      EXPECT_EQ(std::ranges::count(totals.read(segment), Counts{adopted, adopted}), segments.all()[segment].keys);
    }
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

TEST_F(Folding, RollupsThatComeFasterThanItsPaceStillFitThePool) {
  for (std::uint64_t base = 0; base < 10; ++base) {
    receive(base);
    EXPECT_NE(totals.find(adopted), nullptr);
  }
  expect_totals();
}

TEST_F(Folding, TheLatestMakesRoomForAWholeRollupAndMayBeReplacedMeanwhile) {
  for (std::size_t taken = totals.pool().chunks() / 4; taken < totals.pool().chunks() / 2; ++taken) {
    std::vector<PagePool::Lease> whole(taken);
    std::ranges::generate(whole, [this] { return totals.pool().take(); });
    const std::uint64_t base = adopted;
    receive(base, true);
    receive(base, true);
    whole.clear();
    receive(adopted);
    pass(10s);
    expect_totals();
  }
}

}  // namespace
}  // namespace tallycast
