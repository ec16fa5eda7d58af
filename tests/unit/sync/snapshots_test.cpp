// How many clients a snapshot server takes at once.
#include "protocol/exact/repair/snapshots.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostClients = 12;

class FullSnapshotServer : public testing::Test {
 protected:
  void SetUp() override {
    for (std::size_t client = 1; client <= kMostClients; ++client) {
      ASSERT_TRUE(takes(rig::replica(client)));
    }
    while (server_.poll(now_) != kNever) {
    }
  }

  /// Whether a request is answered with a page or a promise of one, instead of being sent elsewhere.
  bool takes(NodeId client, std::uint64_t image = 0) {
    server_.serve(client, {.image = image, .runs = {{0, 1}}}, now_);
    const std::vector<rig::Datagram> sent = holder_.peer.take();
    EXPECT_EQ(sent.size(), 1U);
    EXPECT_EQ(sent.at(0).to, client);
    const Frame answer = sent.at(0).frame();
    if (answer.kind() == Kind::kSnapshotWait) {
      return parse<SnapshotWait>(answer.body()).value().coming;
    }
    image_ = parse<SnapshotPage>(answer.body()).value().image;
    return true;
  }

  rig::Holder holder_{rig::small_cluster(1000, 4, 40)};
  SnapshotServer server_{holder_.peer.context, [this] { return begin_image(holder_.ledger); }};
  Time now_ = rig::kStart;
  /// Of the last page sent.
  std::uint64_t image_ = 0;
};

TEST_F(FullSnapshotServer, SendsANewReplicaElsewhereAndServesItsClientsOneImage) {
  EXPECT_FALSE(takes(rig::replica(20)));
  EXPECT_FALSE(takes(rig::replica(20))) << "a refusal must not make it a client";
  for (std::size_t client = 1; client <= kMostClients; ++client) {
    EXPECT_TRUE(takes(rig::replica(client)));
  }
  EXPECT_EQ(holder_.metrics().snapshots_served, 1U);
}

TEST_F(FullSnapshotServer, StillTakesAWitness) { EXPECT_TRUE(takes(rig::witness(1))); }

TEST_F(FullSnapshotServer, MakesASecondImageOnlyIfItHasTheMemory) {
  ASSERT_TRUE(takes(rig::replica(1)));
  const std::size_t keys = server_.image(image_)->capacity() / kImageBytesOfKey;
  server_.abandon();
  holder_.peer.context.key_room = keys - 1;
  EXPECT_FALSE(takes(rig::witness(1)));
  holder_.peer.context.key_room = keys;
  EXPECT_TRUE(takes(rig::witness(1)));
  EXPECT_EQ(holder_.metrics().snapshots_served, 2U);
}

TEST_F(FullSnapshotServer, GivesAwayOnlyThePlacesOfClientsThatStoppedAsking) {
  now_ += 40ms;
  for (std::size_t client = 2; client <= kMostClients; ++client) {
    ASSERT_TRUE(takes(rig::replica(client), image_));
  }
  EXPECT_FALSE(takes(rig::replica(20)));
  now_ += 20ms;
  EXPECT_TRUE(takes(rig::replica(20)));
  EXPECT_FALSE(takes(rig::replica(21)));
  EXPECT_TRUE(takes(rig::replica(1), image_)) << "a transfer that has begun may always finish";
}

}  // namespace
}  // namespace tallycast
