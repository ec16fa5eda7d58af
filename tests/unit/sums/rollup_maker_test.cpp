#include "protocol/exact/serving/rollup_maker.hpp"

#include <gtest/gtest.h>

#include "protocol/exact/sums/timing.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kStart;

TEST(RollupMaker, ACutThatASnapshotVoidsIsMadeAgainAtOnce) {
  Cluster cluster = rig::small_cluster();
  cluster.aggregators.resize(1);
  rig::Peer witness(cluster, node_id(Role::kWitness, 0));
  Segments segments(witness.context.layout);
  SavedTotals totals(witness.context.layout, segments, {});
  PagePool pool(0);
  RollupMaker maker(witness.context, segments, totals, pool, 1, kStart);
  Time now = kStart + 1s;
  const auto poll = [&] { maker.poll({1, to_ns(now), to_ns(now), to_ns(now)}, {}, false, now); };
  // It is on schedule from the moment of its first cut.
  for (Reply reply; !reply.on_schedule; now += 1ms) {
    ASSERT_LT(now, kStart + 2s);
    poll();
    maker.describe(rig::replica(0), reply, now);
  }
  maker.abandon_cut();
  for (const Time end = now + sums::kLull; now < end; now += 1ms) {
    poll();
  }
  EXPECT_EQ(witness.context.metrics.rollups_sent, 1);
}

}  // namespace
}  // namespace tallycast
