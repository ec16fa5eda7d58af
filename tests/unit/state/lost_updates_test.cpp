// How long a witness waits for what may be lost.
#include "protocol/witness/lost_updates.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kStart;

TEST(AcceptedLoss, IsGivenUpOnlyOnceNothingComesBackToAnyWitness) {
  rig::Holder fetching(rig::small_cluster());
  rig::Holder idle(rig::small_cluster());
  std::array waits{LostUpdates(fetching.peer.context, fetching.ledger), LostUpdates(idle.peer.context, idle.ledger)};
  for (LostUpdates& wait : waits) {
    wait.set_folders_lost(true);
    ASSERT_TRUE(wait.accept());
    wait.hold_up(false, kStart);
  }
  for (Time now = kStart; now < kStart + 10s; now += 100ms) {
    if (now < kStart + 5s) {
      waits[0].on_fetched(now);
    }
    for (const std::size_t from : {0, 1}) {
      waits[1 - from].on_vector(from, {.witness = {.refilling = waits[from].is_refilling(now)}}, now);
    }
    ASSERT_FALSE(waits[1].gives_up(now) && now < kStart + 6s);
  }
  EXPECT_TRUE(waits[0].gives_up(kStart + 10s));
  EXPECT_TRUE(waits[1].gives_up(kStart + 10s));
}

TEST(OldFolders, TheFarthestReplicaHasTimeToShowThem) {
  rig::Holder witness(rig::small_cluster());
  LostUpdates wait(witness.peer.context, witness.ledger);
  for (Time now = kStart; now <= kStart + 590ms; now += 10ms) {
    ASSERT_TRUE(wait.hold_up(true, now));
  }
  EXPECT_FALSE(wait.hold_up(true, kStart + 600ms));
}

TEST(OldFolders, ReplicasThatHaveRestartedAreWaitedForOnlyIfALossIsKnown) {
  rig::Holder witness(rig::small_cluster());
  LostUpdates wait(witness.peer.context, witness.ledger);
  for (std::size_t replica = 0; replica < witness.peer.context.cluster.replicas.size(); ++replica) {
    EXPECT_TRUE(wait.hold_up(true, kStart));
    wait.on_starting(static_cast<std::uint16_t>(replica));
  }
  EXPECT_FALSE(wait.hold_up(true, kStart));
  wait.set_folders_lost(true);
  EXPECT_TRUE(wait.hold_up(true, kStart + 1h));
}

}  // namespace
}  // namespace tallycast
