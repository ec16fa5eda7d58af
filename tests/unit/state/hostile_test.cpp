// Input that a correct peer on a steady clock never sends.
#include <gtest/gtest.h>

#include "protocol/exact/repair/follower.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kStart;
using rig::replica;

class Link : public testing::Test {
 protected:
  static constexpr Epoch kEpoch{5};

  /// Answers the Hello that is due at `now`, 100 microseconds later.
  void greet(Time now, Duration switch_clock) {
    link.poll(now);
    const Hello hello = parse<Hello>(node.take().at(0).frame().body()).value();
    const Buffer welcome =
        fabric.frame(Welcome{hello.run, hello.sent_ns, kEpoch, static_cast<std::uint64_t>(switch_clock / 1us)});
    link.observe(rig::kSwitch, Frame(node.plain(welcome)), now + 100us);
  }

  rig::Peer node{rig::small_cluster(), rig::witness(0)};
  rig::Peer fabric{rig::small_cluster(), rig::kSwitch};
  SwitchLink link{node.context, Interest::kAllTopics, {}};
};

// A hypervisor may run a guest's clock fast for a while, to make up for lost time.
TEST_F(Link, ASlewedSwitchClockLeavesNoLastingError) {
  Duration switch_clock{};
  for (int round = 0; round < 120; ++round) {
    const Time now = kStart + (round * 101ms);
    greet(now, switch_clock);
    ASSERT_LE((link.earliest(kEpoch, switch_clock / 1us).value() - now) / 1us, 100) << "round " << round;
    switch_clock += Duration(101ms) * 13 / 12;
  }
}

// The stamp is not signed, and a witness repeats its time in receipts that prove freshness.
TEST_F(Link, AStampFromTheFutureIsNotBelieved) {
  greet(kStart, 1s);
  Buffer frame = rig::Peer(rig::small_cluster(), replica(0)).update({}, {}, {});
  Frame::set_stamp(frame.data(), {kEpoch, Sequence{1}, 3'600'000'000});
  link.observe(rig::kSwitch, Frame(node.plain(frame)), kStart + 1ms);
  EXPECT_LT(link.latest(rig::kSwitch).time_us, 1'020'000U);
}

TEST_F(Link, ASnapshotFarLargerThanTheLayoutAllowsIsNotFetched) {
  const Peers peers(node.context);
  SnapshotClient client(node.context, link, peers);
  client.poll(true, kStart);
  const Buffer data(SnapshotPage::kDataBytes);
  client.on_page(node.take().at(0).to, {9, UINT32_MAX, 0, data}, kStart);
  client.poll(true, kStart + 1s);
  EXPECT_EQ(parse<SnapshotRequest>(node.take().at(0).frame().body()).value().image, 0U);
}

TEST(RepairServer, ARunOfNoUpdatesIsAnsweredWithNothing) {
  rig::Peer node(rig::small_cluster(), replica(0));
  const auto own = [](const UpdateId&) -> Bytes { throw Error("it looked for an update"); };
  const Buffer request = node.frame(RepairRequest{{{Mark{{0, Life{1}, 0}}, 0}}});
  EXPECT_NO_THROW(RepairServer(node.context).serve(replica(1), Frame(node.plain(request)), own, kStart));
  EXPECT_EQ(parse<Answered>(node.take().at(0).frame().body()).value().sent, 0);
}

TEST(Images, ABodyOfAnUnknownTopicIsNeverMerged) {
  rig::Holder holder(rig::small_cluster());
  const Mark id{{1, Life{1}, 1}};
  const Buffer body = holder.peer.update({id}, Topic{1'000'000}, {});
  Buffer image;
  Writer{image}(std::uint32_t{1}, id, std::array<std::uint8_t, 6>{}, std::vector<Bytes>{body});
  holder.install(image);
  // An empty image makes it merge again whatever it has kept.
  holder.install(Buffer(4));
  EXPECT_EQ(holder.metrics().pinned_bytes, 0U);
}

TEST(Tuning, AShareThatIsNotANumberIsRefused) {
  Cluster cluster = rig::small_cluster();
  cluster.tuning.max_silent_share = std::numeric_limits<double>::quiet_NaN();
  EXPECT_THROW(cluster.validate(), Error);
}

}  // namespace
}  // namespace tallycast
