// Frames that share datagrams.
#include <gtest/gtest.h>

#include "protocol/switch/multicast.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

TEST(Trunks, NeedTheRoutesOfBothEndsAndNeverGoToAReplica) {
  Cluster cluster = rig::small_cluster();
  rig::Peer fabric(cluster, rig::kSwitch);
  EXPECT_EQ(trunk_size(fabric.context, rig::witness(0), 8972), 0U);
  fabric.context.route_bytes = UINT16_MAX;
  EXPECT_EQ(trunk_size(fabric.context, rig::witness(0), UINT16_MAX), 8972U);
  EXPECT_EQ(trunk_size(fabric.context, rig::witness(0), 4000), 4000U);
  EXPECT_EQ(trunk_size(fabric.context, rig::witness(0), kMaxDatagram), 0U);
  EXPECT_EQ(trunk_size(fabric.context, rig::replica(0), UINT16_MAX), 0U);
  cluster.tuning.datagram_bytes = kMinDatagramBytes;
  rig::Peer narrow(cluster, rig::kSwitch);
  narrow.context.route_bytes = UINT16_MAX;
  EXPECT_EQ(trunk_size(narrow.context, rig::witness(0), UINT16_MAX), 0U);
}

TEST(Trunks, LeaveInFewTrainsAndKeepEveryFrameInOrder) {
  rig::Random random(1);
  rig::Peer peer(rig::small_cluster(), rig::replica(0));
  std::vector<Buffer> sent(200);
  std::ranges::generate(sent, [&] { return peer.sign(Kind::kSignal, random.bytes(random.below(kMaxBody))); });
  const std::vector<Train> trains = make_trunks(std::vector<Bytes>(sent.begin(), sent.end()), 0, 8972);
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

}  // namespace
}  // namespace tallycast
