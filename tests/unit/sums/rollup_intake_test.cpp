#include "protocol/sums/rollup_intake.hpp"

#include <gtest/gtest.h>

#include <set>

#include "protocol/aggregator/rollup_sender.hpp"
#include "protocol/sums/timing.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kStart;

TEST(RollupIntake, ASenderThatDoesNotAnswerHoldsUpNoOthersRollup) {
  Cluster cluster = rig::small_cluster();
  cluster.aggregators.resize(2);
  rig::Peer replica(cluster, rig::replica(0));
  const Segments segments(replica.context.layout);
  RolledTotals totals(segments, std::vector(segments.all().size(), true));
  RollupIntake intake(replica.context, segments, totals, {});
  for (const std::size_t index : {0, 1}) {
    rig::Peer sender(cluster, node_id(Role::kAggregator, index));
    // Each gets another id.
    for (std::size_t draws = 0; draws < index; ++draws) {
      sender.context.random();
    }
    RollupDraft draft({.whole = true});
    for (const Segment& segment : segments.all()) {
      draft.add(segment.lane, {Buffer(8)});
    }
    const Rollup rollup = draft.sign(sender.context, totals.pool(), false).value();
    intake.on_page(sender.context.self, Frame(rollup.frame(0)), kStart);
  }
  std::set<NodeId> asked;
  for (Time now = kStart; now < kStart + sums::kStalled; now += 1ms) {
    intake.poll(5ms, false, now);
    for (const rig::Datagram& datagram : replica.take()) {
      asked.insert(datagram.to);
    }
  }
  EXPECT_TRUE(asked.contains(node_id(Role::kAggregator, 1)));
}

/// Whether a replica wants a whole rollup when the next is overdue, if one came meanwhile that led from 5 to `reached`.
bool needs_whole_after(NodeId through, std::uint64_t reached) {
  Cluster cluster = rig::small_cluster();
  cluster.aggregators.resize(2);
  rig::Peer replica(cluster, rig::replica(0));
  rig::Peer ahead(cluster, node_id(Role::kAggregator, 0));
  rig::Peer stuck(cluster, node_id(Role::kAggregator, 1));
  const Segments segments(replica.context.layout);
  RolledTotals totals(segments, std::vector(segments.all().size(), true));
  RollupIntake intake(replica.context, segments, totals, [](NodeId, const RollupHead&, Time) {});
  // The rollups are of one stream.
  const auto bring = [&](NodeId by, rig::Peer& sender, std::uint64_t from, std::uint64_t to, Time now) {
    SavedVector vector;
    vector.advance({0, Life{1}, to});
    RollupDraft draft({.whole = from == 0, .streams = {{{{0, Life{1}, to}}, from}}, .digest = vector.digest()});
    for (const Segment& segment : segments.all()) {
      draft.add(segment.lane, {});
    }
    intake.on_page(by, Frame(draft.sign(sender.context, totals.pool(), false)->frame(0)), now);
    intake.poll(5ms, false, now);
  };
  bring(rig::kSwitch, stuck, 0, 5, kStart);
  bring(through, stuck, 5, reached, kStart + sums::kRollupInterval);
  EXPECT_EQ(replica.context.metrics.rollups_adopted, 1);
  bring(rig::kSwitch, ahead, 7, 9, kStart + sums::kRollupOverdue);
  return intake.needs_whole();
}

TEST(RollupIntake, ARollupThatAddsNothingDoesNotPutOffAWholeOne) { EXPECT_TRUE(needs_whole_after(rig::kSwitch, 5)); }

TEST(RollupIntake, NorDoesOneThatNoSwitchBrought) {
  EXPECT_FALSE(needs_whole_after(rig::kSwitch, 6));
  EXPECT_TRUE(needs_whole_after(node_id(Role::kAggregator, 1), 6));
}

}  // namespace
}  // namespace tallycast
