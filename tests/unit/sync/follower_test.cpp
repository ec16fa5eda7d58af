// What a node takes for word of a publisher or for the time, whom it asks for repairs, and what it answers.
#include "protocol/exact/repair/follower.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kStart;

constexpr Mark update_number(std::uint64_t number) { return {{1, Life{1}, number}}; }

class Word : public testing::Test {
 protected:
  Word() {
    partial.accept(publisher.update({.id = update_number(1)}, Topic{0}, {}));
    partial.ledger.hear(1, kStart);
    partial.ledger.streams.open(update_number(1)).clock_is_settled = true;
  }
  /// Of one update in a topic that is not subscribed to.
  void announce(std::uint64_t number, bool holding, Time now, Duration waited = {}) {
    const auto end_us = static_cast<std::uint64_t>((now - waited - kStart) / 1us);
    partial.ledger.accept(Manifest{update_number(number), {Topic{1}}, holding, end_us}, now, now);
  }
  void save(std::uint64_t number, Time now) {
    partial.ledger.save(partial.ledger.streams.open(update_number(1)), number, now);
  }

  rig::Peer publisher{rig::small_cluster(), rig::replica(1)};
  rig::Holder partial{rig::small_cluster(), {true, false, false, false}};
};

TEST_F(Word, AManifestCountsOnlyOnceItsStreamAdvances) {
  announce(3, false, kStart + 1s);
  save(3, kStart + 1s);
  EXPECT_EQ(partial.ledger.heard(1), kStart);
  announce(2, false, kStart + 900ms);
  EXPECT_EQ(partial.ledger.heard(1), kStart + 1s);
}

TEST_F(Word, AManifestThatWaitedForItsStampIsAsOldAsItsTick) {
  announce(2, false, kStart + 2100ms, 2s);
  save(2, kStart + 2100ms);
  EXPECT_EQ(partial.ledger.heard(1), kStart + 100ms);
}

TEST_F(Word, AnUpdateThatIsPassedOverSaysWhetherCountsAreHeldBack) {
  for (const bool holding : {true, false}) {
    announce(holding ? 2 : 3, holding, kStart);
    save(holding ? 2 : 3, kStart);
    EXPECT_EQ(partial.ledger.holding(kStart).size(), holding ? 1U : 0U);
  }
}

TEST_F(Word, APublisherWhoseLastUpdatesCameInASnapshotIsSilent) {
  rig::Holder full(rig::small_cluster());
  full.accept(publisher.update({.id = update_number(1)}, Topic{0}, {}));
  full.accept(publisher.update({.id = update_number(2), .flags = UpdateHeader::kHolding}, Topic{0}, {}));
  ASSERT_TRUE(partial.install(full.image()));
  EXPECT_EQ(partial.ledger.heard(1), kLongAgo);
}

// Whoever holds up a Hello for 80 ms can then forge stamps that the switch's clock might seem to have reached.
TEST(SwitchTime, AForgedStampNeverPutsItAheadOfTheSwitch) {
  SwitchClock clock(Epoch{1});
  clock.sample(kStart - 80ms, 1'000'000, kStart);
  clock.see(1'070'000, kStart + 1ms);
  EXPECT_LE(clock.latest().time_us, 1'001'000U);
  clock.see(1'049'000, kStart + 50ms);
  EXPECT_EQ(clock.latest().time_us, 1'049'000U);
}

class Idle final : public Follower::Host {
  void on_applied(Stream& /*stream*/, const Update& /*update*/, Time /*now*/) override {}
  void on_vector(NodeId /*from*/, const PeerVector& /*vector*/, Target /*target*/, Time /*now*/) override {}
  void on_snapshot(Time /*now*/) override {}
  WitnessState describe_self(NodeId /*to*/, const VectorRequest& /*request*/) override { return {}; }
  [[nodiscard]] bool serves_snapshot(NodeId /*to*/) const override { return false; }
};

TEST(Peers, FollowTheReplicasThatAreAddedAndRetired) {
  Cluster cluster = rig::small_cluster(1000, 4, 2);
  rig::Peer self(cluster, rig::replica(0));
  const SwitchLink link(self.context, Interest::kAllTopics, {});
  Idle host;
  Follower follower(self.context, host, link, 4096, {});
  follower.poll(kStart);
  cluster.replicas[1].retired = true;
  cluster.replicas.emplace_back();
  self.context.set_replicas(cluster.replicas);
  follower.poll(kStart + 500ms);
  std::set<NodeId> asked;
  for (int draw = 0; draw < 200; ++draw) {
    asked.insert(follower.peers.any());
  }
  EXPECT_EQ(asked, (std::set{rig::witness(0), rig::witness(1), rig::witness(2), rig::replica(2)}));
}

TEST(RepairServer, OnlyAWitnessSaysGoneOfABodyThatNoLongerFitsADatagram) {
  Cluster cluster = rig::small_cluster();
  rig::Peer publisher(cluster, rig::replica(1));
  Buffer body = serialize(UpdateHeader{.id = update_number(1)});
  body.resize(kMaxBody);
  rig::Holder holder(cluster);
  holder.accept(publisher.sign(Kind::kUpdate, body));
  cluster.tuning.datagram_bytes = kMinDatagramBytes;
  const Buffer request = publisher.frame(RepairRequest{{{update_number(1), 1}}});
  for (const NodeId node : {rig::witness(0), rig::replica(0)}) {
    rig::Peer self(cluster, node);
    RepairServer(self.context, &holder.ledger)
        .serve(rig::replica(2), Frame(self.plain(request)), [](const UpdateId&) { return Bytes{}; }, kStart);
    EXPECT_EQ(Frame(self.take().at(0).bytes).kind(), node == rig::witness(0) ? Kind::kGone : Kind::kRepair);
  }
}

}  // namespace
}  // namespace tallycast
