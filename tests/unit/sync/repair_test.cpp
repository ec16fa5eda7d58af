// When a request for repair is over, and when a node gives up on repair and asks for a snapshot.
#include "protocol/exact/repair/repair.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class MissingUpdate : public testing::Test {
 protected:
  MissingUpdate() { holder.ledger.want(holder.ledger.streams.open(missing), missing.number, std::nullopt, now); }

  void ask_in_vain(std::uint64_t times) {
    for (; holder.metrics().repair_requests_sent < times; now += 1ms) {
      repairer.poll(now);
    }
  }
  bool needs_snapshot_after_gone_from(NodeId from) {
    repairer.on_gone(from, {{missing}}, now);
    repairer.poll(now);
    return repairer.needs_snapshot();
  }

  Mark missing{{1, Life{1}, 1}};
  Time now = rig::kStart;
  rig::Holder holder{rig::small_cluster()};
  SwitchLink link{holder.peer.context, Interest::kAllTopics, {}};
  Peers peers{holder.peer.context};
  Repairer repairer{holder.peer.context, holder.ledger, link, peers};
};

TEST_F(MissingUpdate, AtFirstTakesTheWordOfTwoWitnessesAndOfNoReplica) {
  ask_in_vain(1);
  EXPECT_FALSE(needs_snapshot_after_gone_from(rig::replica(2)));
  EXPECT_FALSE(needs_snapshot_after_gone_from(rig::witness(0)));
  EXPECT_TRUE(needs_snapshot_after_gone_from(rig::witness(1)));
}

TEST_F(MissingUpdate, TakesOneWitnessAtItsWordOnceOthersHaveNotAnswered) {
  ask_in_vain(5);
  EXPECT_TRUE(needs_snapshot_after_gone_from(rig::witness(0)));
}

TEST_F(MissingUpdate, IsAskedOfAnotherAsSoonAsItIsGoneFromOne) {
  ask_in_vain(1);
  repairer.on_gone(holder.peer.take().back().to, {{missing}}, now);
  repairer.poll(now);
  EXPECT_EQ(holder.metrics().repair_requests_sent, 2);
}

TEST_F(MissingUpdate, ThousandsOfEarlierLivesComeAsASnapshot) {
  const auto lack = [this](std::uint64_t lives) {
    for (std::uint64_t life = 1; life <= lives; ++life) {
      holder.ledger.want(holder.ledger.streams.open({1, Life{life}, 1}), 1, std::nullopt, now);
    }
    repairer.poll(now);
  };
  lack(kMaxReplicas);
  EXPECT_FALSE(repairer.needs_snapshot());
  lack(3000);
  EXPECT_TRUE(repairer.needs_snapshot());
}

TEST_F(MissingUpdate, ARequestThatIsFilledNeedsNoEndToItsAnswer) {
  RepairWindow window(holder.peer.context, link);
  const std::uint64_t room = window.room();
  window.add({.tag = 1, .to = rig::witness(0), .sent = now, .updates = 2});
  window.on_update(rig::witness(0), now + 1ms);
  window.on_update(rig::witness(1), now + 1ms);
  EXPECT_EQ(window.room(), room - 2);
  window.on_update(rig::witness(0), now + 1ms);
  EXPECT_EQ(window.room(), room);
  EXPECT_TRUE(window.expire(now + 1s).empty());
  EXPECT_FALSE(window.on_answered({.tag = 1, .sent = 2}, now + 1s));
  EXPECT_EQ(window.room(), room);
}

TEST_F(MissingUpdate, NorDoesOneWhoseUpdatesAreGone) {
  RepairWindow window(holder.peer.context, link);
  const std::uint64_t room = window.room();
  window.add({.tag = 1, .to = rig::witness(0), .sent = now, .updates = 2});
  EXPECT_FALSE(window.on_gone(rig::witness(1), now + 1ms));
  EXPECT_TRUE(window.on_gone(rig::witness(0), now + 1ms));
  EXPECT_TRUE(window.expire(now + 1s).empty());
  EXPECT_EQ(window.room(), room);
}

TEST_F(MissingUpdate, TheAnswerToAnEarlierRequestMakesNoLaterOneLookQueued) {
  RepairWindow window(holder.peer.context, link);
  const std::uint64_t size = window.size();
  window.add({.tag = 1, .to = rig::witness(0), .sent = now, .updates = 1});
  EXPECT_TRUE(window.on_update(rig::witness(0), now + 10us));
  for (std::uint64_t tag = 2; tag < 6; ++tag) {
    window.add({.tag = tag, .to = rig::witness(0), .sent = now, .updates = 1});
    window.on_update(rig::witness(0), now += 30ms);
    window.on_answered({.tag = tag, .sent = 1}, now);
  }
  EXPECT_EQ(window.size(), size);
}

TEST_F(MissingUpdate, UpdatesThatComeJustAfterTheEndOfTheirAnswerAreNoLoss) {
  for (const bool they_come : {true, false}) {
    RepairWindow window(holder.peer.context, link);
    const std::uint64_t size = window.size();
    window.add({.tag = 1, .to = rig::witness(0), .sent = now, .updates = 4});
    window.on_answered({.tag = 1, .sent = 4}, now + 30ms);
    for (int update = 0; they_come && update < 4; ++update) {
      window.on_update(rig::witness(0), now + 32ms);
    }
    window.expire(now + 40ms);
    EXPECT_EQ(window.size(), they_come ? size : size / 2);
  }
}

}  // namespace
}  // namespace tallycast
