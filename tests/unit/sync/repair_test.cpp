// When a node gives up on repair and asks for a snapshot.
#include "sync/repair.hpp"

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
    repairer.on_gone(from, {{missing}});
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

}  // namespace
}  // namespace tallycast
