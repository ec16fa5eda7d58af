// Frames that share datagrams.
#include <gtest/gtest.h>

#include "protocol/fabric/switch/trains.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

TEST(Trunks, NeedTheRoutesOfBothEndsAndNeverGoToAReplica) {
  Cluster cluster = rig::small_cluster();
  rig::Peer fabric(cluster, rig::kSwitch);
  EXPECT_EQ(trunk_size(fabric.context, rig::witness(0), 8972), kMaxDatagram);
  fabric.context.route_bytes = UINT16_MAX;
  EXPECT_EQ(trunk_size(fabric.context, rig::witness(0), UINT16_MAX), 8972U);
  EXPECT_EQ(trunk_size(fabric.context, rig::witness(0), 4000), 4000U);
  EXPECT_EQ(trunk_size(fabric.context, rig::witness(0), kMaxDatagram), kMaxDatagram);
  EXPECT_EQ(trunk_size(fabric.context, rig::replica(0), UINT16_MAX), 0U);
  cluster.tuning.datagram_bytes = kMinDatagramBytes;
  rig::Peer narrow(cluster, rig::kSwitch);
  narrow.context.route_bytes = UINT16_MAX;
  EXPECT_EQ(trunk_size(narrow.context, rig::witness(0), UINT16_MAX), kMinDatagramBytes);
}

TEST(Trunks, LeaveInFewTrainsAndKeepEveryFrameInOrder) {
  rig::Random random(1);
  rig::Peer peer(rig::small_cluster(), rig::replica(0));
  std::vector<Buffer> sent(200);
  std::ranges::generate(sent, [&] { return peer.sign(Kind::kSignal, random.bytes(random.below(kMaxBody))); });
  const std::vector<Train> trains = make_trains(std::vector<Bytes>(sent.begin(), sent.end()), 10'000, 8972);
  EXPECT_EQ(trains.size(), 3U);
  std::vector<Buffer> got;
  for (const Train& train : trains) {
    for (std::size_t at = 0; at < train.bytes.size(); at += train.segment) {
      split_trunk(Bytes(train.bytes).subspan(at, std::min(train.segment, train.bytes.size() - at)), [&](Bytes one) {
        const Bytes frame = Frame::open(one).value().bytes();
        got.emplace_back(frame.begin(), frame.end());
      });
    }
  }
  EXPECT_EQ(got, sent);
}

TEST(Trunks, SmallFramesFillOrdinaryDatagramsAndALargerOneGoesAlone) {
  const Buffer small(300);
  const Buffer large(kMaxDatagram);
  std::vector<Bytes> frames(9, small);
  frames.insert(frames.begin(), large);
  const std::vector<Train> trains = make_trains(frames, 0, 1400);
  ASSERT_EQ(trains.size(), 2U);
  EXPECT_EQ(trains[0].datagrams() + trains[1].datagrams(), 4U);
  EXPECT_EQ(trains[0].bytes.size() + trains[1].bytes.size(), large.size() + (9 * small.size()));
}

}  // namespace
}  // namespace tallycast
