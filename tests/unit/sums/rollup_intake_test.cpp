#include "protocol/exact/sums/rollup_intake.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "protocol/exact/serving/rollup_sender.hpp"
#include "protocol/exact/sums/timing.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

constexpr std::optional<NodeId> kNoLeaf;

using namespace std::chrono_literals;
using rig::kStart;

TEST(RollupIntake, ASenderThatDoesNotAnswerHoldsUpNoOthersRollup) {
  Cluster cluster = rig::small_cluster();
  cluster.aggregators.resize(2);
  rig::Peer replica(cluster, rig::replica(0));
  Segments segments(replica.context.layout);
  RolledTotals totals(segments, std::vector(segments.all().size(), true));
  RollupIntake intake(replica.context, segments, totals, {replica.context, kNoLeaf}, {});
  for (const std::size_t index : {0, 1}) {
    rig::Peer sender(cluster, node_id(Role::kWitness, index));
    // Each gets another id.
    for (std::size_t draws = 0; draws < index; ++draws) {
      sender.context.random();
    }
    RollupDraft draft({.whole = true});
    for (const Segment& segment : segments.all()) {
      draft.add(segment.lane, {Buffer(8)});
    }
    Rollup rollup = draft.sign(sender.context, totals.pool(), false).value();
    intake.on_page(sender.context.self, Frame(rollup.frame(0)), kStart);
  }
  std::set<NodeId> asked;
  for (Time now = kStart; now < kStart + sums::kStalled; now += 1ms) {
    intake.poll(5ms, false, now);
    for (const rig::Datagram& datagram : replica.take()) {
      asked.insert(datagram.to);
    }
  }
  EXPECT_TRUE(asked.contains(node_id(Role::kWitness, 1)));
}

/// Whether a replica wants a whole rollup when the next is overdue, if one came meanwhile that led from 5 to `reached`.
bool needs_whole_after(NodeId through, std::uint64_t reached) {
  Cluster cluster = rig::small_cluster();
  cluster.aggregators.resize(2);
  rig::Peer replica(cluster, rig::replica(0));
  rig::Peer ahead(cluster, node_id(Role::kWitness, 0));
  rig::Peer stuck(cluster, node_id(Role::kWitness, 1));
  Segments segments(replica.context.layout);
  RolledTotals totals(segments, std::vector(segments.all().size(), true));
  RollupIntake intake(replica.context, segments, totals, {replica.context, kNoLeaf},
                      [](NodeId, const RollupHead&, Time) {});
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
  EXPECT_TRUE(needs_whole_after(node_id(Role::kWitness, 1), 6));
}

/// A replica that has two peers, and has taken a whole rollup of the first witness. All rollups are of one stream.
class LostPages : public testing::Test {
 protected:
  static constexpr NodeId kFirst = node_id(Role::kWitness, 0);
  static constexpr NodeId kSecond = node_id(Role::kWitness, 1);

  LostPages() { bring(kFirst, 0, 5, 0); }

  static Cluster with_sums() {
    Cluster made = rig::small_cluster(1000, 1, 3);
    made.aggregators.resize(2);
    for (NodeSpec& spec : made.replicas) {
      spec.takes = Takes::kSums;
    }
    return made;
  }
  Rollup make(NodeId sender, std::uint64_t from, std::uint64_t to, std::size_t pages) {
    rig::Peer maker(cluster, sender);
    // Each gets another id.
    for (std::uint64_t draws = 0; draws < (10 * from) + to; ++draws) {
      maker.context.random();
    }
    SavedVector vector;
    vector.advance({0, Life{1}, to});
    RollupHead head{.whole = from == 0, .digest = vector.digest()};
    if (from < to) {
      head.streams.push_back({{{0, Life{1}, to}}, from});
    }
    RollupDraft draft(std::move(head));
    for (const Segment& segment : segments.all()) {
      draft.add(segment.lane, std::vector(std::exchange(pages, 0), Buffer(8)));
    }
    std::optional<Rollup> rollup;
    while (!rollup) {
      rollup = draft.sign(maker.context, totals.pool(), from == 0);
    }
    return std::move(*rollup);
  }
  /// A switch brings only its head. Returns its id.
  std::uint64_t bring(NodeId sender, std::uint64_t from, std::uint64_t to, std::size_t lost_pages) {
    Rollup rollup = make(sender, from, to, lost_pages);
    intake.on_page(rig::kSwitch, Frame(rollup.frame(0)), now);
    intake.poll(5ms, false, now);
    return rollup.id();
  }
  /// All of it has come, and its sender has said so. The replica stands still when it has taken the first pages.
  void take_slowly(Rollup rollup, bool is_whole) {
    constexpr std::uint32_t kFirstPages = 100;
    for (std::uint32_t nth = 1; nth <= rollup.pages(); ++nth) {
      intake.on_page(rig::kSwitch, Frame(rollup.frame(nth % rollup.pages())), now);
      if (nth == kFirstPages) {
        if (!is_whole) {
          intake.on_announced(kFirst, {.id = rollup.id(), .multicast = true}, false, {}, now);
        }
        replica.context.backlogged = true;
        intake.poll(5ms, false, now += 1s);
        replica.context.backlogged = false;
      }
    }
    intake.poll(5ms, false, now);
  }
  /// Whom it asks for each rollup in that time. Nobody answers.
  std::map<std::uint64_t, std::set<NodeId>> asked_in(Duration length) {
    std::map<std::uint64_t, std::set<NodeId>> asked;
    replica.take();
    for (const Time end = now + length; now < end;) {
      intake.poll(5ms, false, now += 1ms);
      for (const rig::Datagram& datagram : replica.take()) {
        asked[parse<PageRequest>(datagram.frame().body()).value().rollup].insert(datagram.to);
      }
    }
    return asked;
  }

  Cluster cluster = with_sums();
  rig::Peer replica{cluster, rig::replica(0)};
  Segments segments{replica.context.layout};
  RolledTotals totals{segments, std::vector(segments.all().size(), true)};
  RollupIntake intake{
      replica.context, segments, totals, {replica.context, kNoLeaf}, [](NodeId, const RollupHead&, Time) {}};
  Time now = kStart;
};

TEST_F(LostPages, AreAskedOfAPeerWhenASlowSenderDoesNotAnswer) {
  intake.set_timeout(kFirst, 60ms);
  const std::uint64_t id = bring(kFirst, 5, 6, 2);
  EXPECT_EQ(asked_in(100ms)[id], std::set{kFirst});
  EXPECT_GT(asked_in(200ms)[id].size(), 1);
}

// The last rollup of the first sender was slow to complete, so the wait for its next would last until 550 ms from now.
TEST_F(LostPages, OfANewSenderAreAskedForOnceItBeginsItsSecondRollup) {
  const std::uint64_t first = bring(kSecond, 5, 6, 2);
  EXPECT_TRUE(asked_in(100ms).empty());
  bring(kSecond, 5, 7, 2);
  EXPECT_TRUE(asked_in(100ms).contains(first));
}

TEST_F(LostPages, OfRollupsThatAWholeOneReplacesLeaveItTheRoom) {
  intake.set_timeout(kFirst, 400ms);
  intake.set_timeout(kSecond, 400ms);
  const std::uint64_t next = bring(kFirst, 5, 6, 2);
  const std::uint64_t replaced = bring(kFirst, 6, 7, 100);
  while (!intake.needs_whole()) {
    ASSERT_LT(now, kStart + 10s);
    asked_in(1ms);
  }
  const std::uint64_t whole = bring(kSecond, 0, 8, 10);
  const auto asked = asked_in(1s);
  EXPECT_FALSE(asked.contains(next) || asked.contains(replaced));
  EXPECT_TRUE(asked.contains(whole));
}

// It was cut while nothing was saved, after one that the replica has missed.
TEST_F(LostPages, ARollupThatListsNoStreamCallsForOneWholeRollupOnly) {
  bring(kFirst, 7, 7, 0);
  EXPECT_TRUE(intake.needs_whole());
  bring(kSecond, 0, 8, 0);
  asked_in(1s);
  EXPECT_FALSE(intake.needs_whole());
  bring(kFirst, 7, 7, 0);
  EXPECT_FALSE(intake.needs_whole()) << "when it comes again";
  bring(kSecond, 9, 9, 0);
  EXPECT_TRUE(intake.needs_whole()) << "for one that is truly ahead";
}

TEST_F(LostPages, AfterAStandstillAWholeRollupTakesThePlaceOfALongFetch) {
  now += 1s;
  bring(kFirst, 5, 7, 600);
  EXPECT_TRUE(asked_in(100ms).empty());
  EXPECT_FALSE(intake.needs_whole()) << "the next may have the same base";
  bring(kFirst, 7, 9, 0);
  EXPECT_TRUE(intake.needs_whole());
}

TEST_F(LostPages, AShortFetchFollowsAStandstillAndALongOneAnyOtherLoss) {
  now += 1s;
  const std::uint64_t few = bring(kFirst, 5, 7, 100);
  EXPECT_TRUE(asked_in(4s).contains(few));
  const std::uint64_t many = bring(kFirst, 5, 8, 600);
  EXPECT_TRUE(asked_in(100ms).contains(many));
}

TEST_F(LostPages, ThatOnlyWaitForASlowThreadCostNoRollup) {
  take_slowly(make(kFirst, 5, 7, 700), false);
  EXPECT_EQ(totals.vector().height(), 7);
}

TEST_F(LostPages, ThatOnlyWaitForASlowThreadCostNoWholeRollup) {
  bring(kFirst, 7, 9, 0);
  ASSERT_TRUE(intake.needs_whole());
  take_slowly(make(kSecond, 0, 9, 700), true);
  EXPECT_FALSE(intake.needs_whole());
}

}  // namespace
}  // namespace tallycast
