#include "protocol/aggregator/rollup_maker.hpp"

#include <gtest/gtest.h>

#include "protocol/sums/timing.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kStart;

TEST(RollupMaker, ACutThatASnapshotVoidsIsMadeAgainAtOnce) {
  Cluster cluster = rig::small_cluster();
  cluster.aggregators.resize(1);
  rig::Peer aggregator(cluster, node_id(Role::kAggregator, 0));
  const Segments segments(aggregator.context.layout);
  SavedTotals totals(aggregator.context.layout, segments);
  PagePool pool(0);
  RollupMaker maker(aggregator.context, segments, totals, pool, 1, kStart);
  Time now = kStart + 1s;
  const auto poll = [&] { maker.poll({1, to_ns(now), to_ns(now), to_ns(now)}, {}, false, now); };
  // It is on schedule from the moment of its first cut.
  for (Reply reply; !reply.on_schedule; now += 1ms) {
    ASSERT_LT(now, kStart + 2s);
    poll();
    maker.describe(reply, now);
  }
  maker.abandon_cut();
  for (const Time end = now + sums::kLull; now < end; now += 1ms) {
    poll();
  }
  EXPECT_EQ(aggregator.context.metrics.rollups_sent, 1);
}

}  // namespace
}  // namespace tallycast
