// How long a witness waits for what may be lost.
#include "protocol/exact/witness/lost_updates.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kStart;

constexpr int kManyRounds = 1000;

/// Runs rounds in which the other two witnesses say these things, or nothing.
void run(LastChance& chance, int rounds, std::optional<Fetch> first, std::optional<Fetch> second = Fetch::kNone) {
  for (; rounds > 0; --rounds) {
    for (std::size_t witness = 0; const std::optional<Fetch> word : {first, second}) {
      if (++witness; word) {
        chance.on_witness(witness, *word, false);
      }
    }
    chance.next_round();
  }
}

TEST(AcceptedLoss, TakesEffectOnlyOnceBothOthersAreHeardWithNothingToFetch) {
  LastChance chance;
  run(chance, kManyRounds, Fetch::kNone);
  EXPECT_FALSE(chance.is_over());
  chance.accept();
  run(chance, kManyRounds, std::nullopt);
  EXPECT_FALSE(chance.is_over());
  run(chance, kManyRounds, Fetch::kUnderWay);
  EXPECT_FALSE(chance.is_over());
  run(chance, 19, Fetch::kNone);
  EXPECT_FALSE(chance.is_over());
  run(chance, 1, Fetch::kNone);
  EXPECT_TRUE(chance.is_over());
}

TEST(AcceptedLoss, IsWithdrawnWhenAFetchBreaksOffAndCanThenBeGivenAgain) {
  LastChance chance;
  chance.accept();
  run(chance, 1, Fetch::kUnderWay);
  run(chance, kManyRounds, Fetch::kBrokenOff);
  EXPECT_FALSE(chance.is_accepted());
  chance.accept();
  run(chance, 20, Fetch::kBrokenOff);
  EXPECT_TRUE(chance.is_over());
}

TEST(AcceptedLoss, IsNotHeldUpBySnapshotsThatBringNothing) {
  LastChance chance;
  chance.accept();
  for (int round = 0; round < 20; ++round) {
    chance.on_page(rig::witness(1), false);
    run(chance, 1, Fetch::kNone);
  }
  EXPECT_TRUE(chance.is_over());
}

TEST(AcceptedLoss, WaitsForTheVectorOfAHolderThatAnswers) {
  LastChance chance;
  chance.accept();
  for (int round = 0; round < kManyRounds; ++round) {
    chance.on_holder(rig::replica(1));
    run(chance, 1, Fetch::kNone);
  }
  EXPECT_FALSE(chance.is_over());
  EXPECT_EQ(chance.next_round(), rig::replica(1));
  chance.on_compared();
  run(chance, 20, Fetch::kNone);
  EXPECT_TRUE(chance.is_over());
}

class ReplicaMarks : public testing::Test {
 protected:
  static constexpr ClusterId kHistory{7};

  ReplicaMarks() {
    witness.peer.context.cluster_id = kHistory;
    witness.peer.context.history = {.id = kHistory, .generation = 100, .origin = History::Origin::kRestored};
  }
  void hear(std::size_t replica) { wait.on_published(rig::replica(replica), {}, {}, kStart); }

  rig::Holder witness{rig::small_cluster()};
  VectorExchange vectors{witness.peer.context, witness.ledger.streams};
  CellStore cells;
  KnownLives lives;
  Acceptor acceptor{witness.peer.context, cells, lives};
  LostUpdates wait{witness.peer.context, witness.ledger, vectors, acceptor};
};

TEST_F(ReplicaMarks, TheFarthestReplicaHasTimeToShowOne) {
  hear(0);
  hear(1);
  for (Time now = kStart; now <= kStart + 590ms; now += 10ms) {
    ASSERT_TRUE(wait.hold_up(true, now));
  }
  EXPECT_FALSE(wait.hold_up(true, kStart + 600ms));
}

TEST_F(ReplicaMarks, NoTimeEndsTheWaitForHalfOfTheReplicas) {
  hear(0);
  EXPECT_TRUE(wait.hold_up(true, kStart));
  EXPECT_TRUE(wait.hold_up(true, kStart + 24h));
  EXPECT_TRUE(wait.needs_replicas());
  hear(3);
  EXPECT_FALSE(wait.hold_up(true, kStart + 24h));
}

TEST_F(ReplicaMarks, ReplicasThatHaveRestartedAreWaitedForOnlyIfALossIsKnown) {
  for (std::size_t replica = 0; replica < witness.peer.context.cluster.replicas.size(); ++replica) {
    EXPECT_TRUE(wait.hold_up(true, kStart));
    hear(replica);
  }
  EXPECT_FALSE(wait.hold_up(true, kStart));
  wait.set_folders(LostUpdates::Folders::kTwoLost);
  EXPECT_TRUE(wait.hold_up(true, kStart + 1h));
}

TEST_F(ReplicaMarks, OnlyThoseOfEarlierGenerationsAreVoid) {
  EXPECT_TRUE(wait.on_mark({.history = ClusterId{8}, .generation = 99}, kStart));
  EXPECT_FALSE(wait.waits());
  EXPECT_FALSE(wait.on_mark({.history = ClusterId{8}, .generation = 101}, kStart));
  EXPECT_TRUE(wait.waits());
  EXPECT_EQ(wait.highest_generation(), 101U);
}

TEST_F(ReplicaMarks, AFoundingVoidsNone) {
  witness.peer.context.history.origin = History::Origin::kFounded;
  EXPECT_FALSE(wait.on_mark({.history = ClusterId{8}, .generation = 99}, kStart));
}

}  // namespace
}  // namespace tallycast
