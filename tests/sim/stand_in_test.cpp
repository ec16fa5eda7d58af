// A crowd whose leaf is away, and the replicas that stand in for it.
#include <map>

#include "sim/storm.hpp"

namespace tallycast::sim {
namespace {

/// A switch goes on sending to a dead leaf for 1 s, and so does a leaf to a dead stand-in.
constexpr double kThreeStreams = 3.3;

void kill(Script& sim, NodeId node) {
  sim.service.doubt(node);
  sim.hosts.kill(node);
}

void stall_leaf(Script& sim) {
  for (const Duration length : {30ms, 120ms, 15ms}) {
    sim.hosts.process(kLeaf).pause(true);
    sim.run_for(length);
    sim.hosts.process(kLeaf).pause(false);
    sim.run_for(150ms);
  }
}

/// Starts a flood, and returns how many replicas flagged it. Any sound one that is late ends the test.
std::uint64_t flags_despite(Script& sim, Duration wait, const std::function<void()>& fault) {
  const std::uint64_t before = sim.service.figures.flags;
  // Without one of its ingresses it is still 1.15 times the threshold.
  sim.flood(Key{0}, 1.18, 30ms, sim.world.plan.topics.size());
  sim.run_for(wait);
  fault();
  sim.run_for(60ms - wait);
  return sim.service.figures.flags - before;
}

/// Every answer must be fresh, and the link must carry one stream for the crowd and next to no repairs.
void expect_one_copy(Storm& sim, Duration length) {
  sim.run_for(100ms);
  const Service::Figures before = sim.service.figures;
  const double extra = sim.extra;
  const std::uint64_t requests = sim.hosts.sum(&Metrics::repair_requests_sent);
  sim.run_for(length);
  EXPECT_GT(sim.service.figures.reads, before.reads);
  EXPECT_EQ(sim.service.figures.fresh_reads - before.fresh_reads, sim.service.figures.reads - before.reads);
  EXPECT_NEAR((sim.extra - extra) / sim.usual_bytes(length), 1, 0.1);
  EXPECT_EQ(sim.hosts.sum(&Metrics::repair_requests_sent), requests);
  EXPECT_EQ(sim.lost, 0);
}

/// The parameter is how many milliseconds into a flood the fault comes.
class MidFlood : public testing::TestWithParam<int> {
 protected:
  MidFlood() { sim_.capacity = kThreeStreams; }

  std::uint64_t flags(const std::function<void()>& fault) { return flags_despite(sim_, GetParam() * 1ms, fault); }

  Storm sim_{50ms};
};

TEST_P(MidFlood, ALeafThatHasStalledDies) {
  stall_leaf(sim_);
  sim_.service.trust_all(sim_.world.now());
  EXPECT_EQ(flags([this] { kill(sim_, kLeaf); }), kSubscribers);
  expect_one_copy(sim_, 200ms);
}

TEST_P(MidFlood, ALeafDiesWhileTheFirstStandInIsDead) {
  sim_.service.trust_all(sim_.world.now());
  kill(sim_, kR0);
  EXPECT_EQ(flags([this] { kill(sim_, kLeaf); }), kSubscribers - 1);
  expect_one_copy(sim_, 200ms);
}

TEST_P(MidFlood, AStandInDies) {
  sim_.service.trust_all(sim_.world.now());
  kill(sim_, kLeaf);
  sim_.run_for(100ms);
  EXPECT_EQ(flags([this] { kill(sim_, kR0); }), kSubscribers - 1);
  EXPECT_TRUE(sim_.fresh(kR1) && sim_.fresh(replica_id(kNeighbours - 1)));
  EXPECT_EQ(sim_.lost, 0);
}

TEST_P(MidFlood, ALeafLosesItsLinkFromASwitch) {
  sim_.service.trust_all(sim_.world.now());
  EXPECT_EQ(flags([this] { sim_.fabric.drop(from({kS0}) & to({kLeaf})); }), kSubscribers);
  sim_.run_for(500ms);
  EXPECT_EQ(sim_.metrics(kR0).subscribers, kNeighbours - 1);
  EXPECT_EQ(sim_.lost, 0);
}

INSTANTIATE_TEST_SUITE_P(StandIns, MidFlood, testing::Values(0, 10, 17, 24), testing::PrintToStringParamName());

/// A crowd on a link with room for three streams, whose leaf has died.
class LeafIsDead : public testing::Test {
 protected:
  LeafIsDead() {
    sim_.capacity = kThreeStreams;
    sim_.service.trust_all(sim_.world.now());
    kill(sim_, kLeaf);
    sim_.run_for(100ms);
  }

  [[nodiscard]] std::uint64_t served_by(NodeId node) const { return sim_.metrics(node).subscribers; }

  Storm sim_{50ms};
};

TEST_F(LeafIsDead, TheCrowdStaysFreshAndGoesHomeWhenItIsBack) {
  expect_one_copy(sim_, 2200ms);
  EXPECT_EQ(served_by(kR0), kNeighbours - 1);
  sim_.restart(kLeaf, Fate::kEmpty);
  sim_.run_for(250ms);
  EXPECT_EQ(served_by(kLeaf), kNeighbours);
  EXPECT_EQ(served_by(kR0), 0);
  sim_.expect_calm();
  sim_.finish();
}

TEST_F(LeafIsDead, AStandInWithABriefBacklogStaysInUse) {
  sim_.service.doubt(kR0);
  const std::uint64_t moves = sim_.hosts.sum(&Metrics::stand_in_moves);
  for (const bool backlogged : {true, false, true, false}) {
    sim_.hosts.process(kR0).set_backlogged(backlogged);
    sim_.run_for(60ms);
  }
  EXPECT_EQ(sim_.hosts.sum(&Metrics::stand_in_moves), moves);
  EXPECT_TRUE(sim_.metrics(kR0).subscribers > 0 && sim_.all_fresh());
}

TEST_F(LeafIsDead, APausedOrBackloggedStandInIsReplacedUntilItRecovers) {
  for (const auto hinder : {&Process::pause, &Process::set_backlogged}) {
    sim_.service.doubt(kR0);
    (sim_.hosts.process(kR0).*hinder)(true);
    sim_.run_for(150ms);
    EXPECT_EQ(served_by(kR1), kNeighbours - 2);
    EXPECT_TRUE(sim_.fresh(kR1) && sim_.fresh(replica_id(kNeighbours - 1)));
    (sim_.hosts.process(kR0).*hinder)(false);
    sim_.run_for(500ms);
    expect_one_copy(sim_, 200ms);
  }
  sim_.finish();
}

TEST_F(LeafIsDead, AStandInThatCannotReachALeafIsLeft) {
  sim_.service.trust_all(kNever);
  sim_.fabric.drop(from({kL0}) & to({kR0}));
  sim_.run_for(800ms);
  for (std::size_t replica = 1; replica < kNeighbours; ++replica) {
    EXPECT_TRUE(sim_.fresh(replica_id(replica))) << replica;
  }
  EXPECT_EQ(served_by(kR0), 0);
  EXPECT_EQ(served_by(kR1), kNeighbours - 2);
  sim_.finish();
}

TEST_F(LeafIsDead, WhatTheStandInLostCrossesTheLinkAboutOnce) {
  sim_.service.trust_all(kNever);
  const double before = sim_.extra;
  const Fabric::RuleId burst = sim_.fabric.drop(from({kL0}) & to({kR0}) & counts());
  sim_.run_for(50ms);
  sim_.fabric.lift(burst);
  sim_.run_for(50ms);
  EXPECT_TRUE(sim_.all_fresh());
  EXPECT_LE(sim_.extra - before, 1.25 * sim_.usual_bytes(100ms));
}

TEST_F(LeafIsDead, NobodyBehindAStandInThatIsLateIsFreshOrFetches) {
  sim_.service.trust_all(kNever);
  const std::uint64_t requests = sim_.hosts.sum(&Metrics::repair_requests_sent);
  const Fabric::RuleId late = sim_.fabric.hold(from({kL0}) & to({kR0}) & ~of_kind({Kind::kWelcome}));
  sim_.run_for(40ms);
  EXPECT_FALSE(sim_.fresh(kR1));
  sim_.fabric.lift(late);
  sim_.run_for(50ms);
  EXPECT_TRUE(sim_.all_fresh());
  EXPECT_EQ(sim_.hosts.sum(&Metrics::repair_requests_sent), requests);
}

TEST(StandIns, ThatAreOfAnOlderReleaseArePassedOver) {
  Script sim(crowded_plan());
  sim.fabric.drop(to({kR0, kR1, kR2}) & of_kind({Kind::kHello}));
  sim.service.trust_all(sim.world.now());
  EXPECT_EQ(flags_despite(sim, 5ms, [&sim] { kill(sim, kLeaf); }), kSubscribers);
  sim.run_for(300ms);
  EXPECT_EQ(sim.metrics(kL0).subscribers, sim.world.plan.topics.size());
  sim.finish();
}

TEST(StandIns, ServeSubscriptionsWiderThanTheirOwn) {
  Plan plan = crowded_plan();
  plan.cluster.variables[0].topics = 2;
  plan.cluster.tuning.trunk_bytes = 9000;
  for (std::size_t replica = 0; replica < kNeighbours; ++replica) {
    plan.cluster.replicas[replica].serves_peers = false;
    plan.topics[replica] = replica % 3 == 0 ? std::vector<Topic>{} : std::vector{static_cast<Topic>(replica % 2)};
  }
  Script sim(std::move(plan));
  sim.service.trust_all(sim.world.now());
  kill(sim, kLeaf);
  sim.run_for(400ms);
  EXPECT_EQ(sim.metrics(kR0).subscribers, kNeighbours - 1);
  const std::uint64_t repaired = sim.hosts.sum(&Metrics::repairs_served);
  sim.run_for(300ms);
  EXPECT_EQ(sim.hosts.sum(&Metrics::repairs_served), repaired);
  EXPECT_TRUE(sim.fresh(kR1) && sim.fresh(kR2));
  sim.finish();
}

TEST(StandIns, AndLeavesCopyRepairsToPartialSubscribersOfOtherTopics) {
  constexpr NodeId kPartial = replica_id(kNeighbours - 1);
  for (const NodeId copier : {kLeaf, kR0}) {
    Plan plan = crowded_plan();
    plan.cluster.variables[0].topics = 2;
    plan.cluster.replicas[index_of(kPartial)].serves_peers = false;
    plan.topics[index_of(kPartial)] = {Topic{0}};
    Script sim(std::move(plan));
    if (copier != kLeaf) {
      kill(sim, kLeaf);
    }
    sim.run_for(200ms);
    std::array<std::size_t, 2> copied{};
    sim.fabric.drop(from({copier}) & to({kPartial}) & of_kind({Kind::kUpdate}) & [&](const Packet& packet) {
      copied.at(raw(packet.frame().topic())) += packet.frame().sender() == kR1 ? 1 : 0;
      return false;
    });
    const Fabric::RuleId burst =
        sim.fabric.drop(from({kS0, kL0}) & to({copier}) & of_kind({Kind::kUpdate, Kind::kManifest}));
    sim.run_for(30ms);
    sim.fabric.lift(burst);
    sim.run_for(20ms);
    EXPECT_GT(copied[1], copied[0] / 2);
    EXPECT_TRUE(sim.fresh(kPartial));
  }
}

TEST(StandIns, RepairTheirOwnUpdatesForPartialSubscribersOfOtherTopics) {
  constexpr NodeId kPartial = replica_id(kNeighbours - 1);
  for (const bool leaf_runs : {true, false}) {
    Plan plan = crowded_plan();
    plan.background = Plan{}.background;
    plan.cluster.variables[0].topics = 2;
    plan.cluster.replicas[index_of(kPartial)].serves_peers = false;
    plan.topics[index_of(kPartial)] = {Topic{0}};
    Script sim(std::move(plan));
    if (!leaf_runs) {
      kill(sim, kLeaf);
    }
    sim.run_for(200ms);
    // The first update is never saved, so its body must be fetched, and only its publisher can send it.
    sim.fabric.drop(updates_of(kR0) & to({kW0, kW1, kW2}));
    sim.fabric.drop(counts() & to({kPartial}) & ~from({kR0, kLeaf}));
    sim.publish(kR0, Key{19'999});
    sim.publish(kR0);
    sim.run_for(500ms);
    EXPECT_EQ(sim.total(kPartial), kCounts) << leaf_runs;
    sim.finish();
  }
}

TEST(StandIns, ThatAreNotInUseSendOnlyRepairs) {
  constexpr NodeId kLast = replica_id(kNeighbours - 1);
  Script sim(crowded_plan());
  sim.fabric.drop(from({kLeaf}) & to({kLast}) & counts());
  sim.run_for(100ms);
  EXPECT_GT(sim.metrics(kR0).repairs_served, 0);
  EXPECT_EQ(sim.metrics(kLast).sequence_gaps, 0) << "only repairs have come, and those prove no gap";
}

TEST(StandIns, DoNotWaitForANeighbourToFetchWhatIsGone) {
  Script sim(busy(forgetful(crowded_plan()), 5));
  kill(sim, kLeaf);
  sim.run_for(400ms);
  const std::uint64_t installed = sim.metrics(kR0).snapshots_installed;
  // The first stand-in heads the line for snapshots, but not the line for this publisher.
  const Fabric::RuleId lost = sim.fabric.drop(updates_of(replica_id(kNeighbours + 1)) &
                                              [](const Packet& packet) { return on_host(packet.to); });
  sim.hosts.replica(replica_id(kNeighbours + 1)).add(0, {kKey, kCounts});
  sim.run_for(10ms);
  sim.fabric.lift(lost);
  sim.fabric.drop(updates_of(replica_id(kNeighbours + 1)) & ~from({kL0}) &
                  [](const Packet& packet) { return on_host(packet.to) && !on_host(packet.from); });
  sim.run_for(25ms);
  EXPECT_FALSE(sim.fresh(kR0));
  const auto is_fresh = [&sim](NodeId replica) { return !on_host(replica) || sim.fresh(replica); };
  EXPECT_TRUE(sim.run_until([&] { return std::ranges::all_of(sim.hosts.nodes(Role::kReplica), is_fresh); }, 100ms));
  EXPECT_GT(sim.metrics(kR0).snapshots_installed, installed);
}

TEST(StandIns, AndTheirNeighboursDoNotPassRoundWhatNoneHasRoomToHold) {
  constexpr NodeId kPublisher = replica_id(kSubscribers);
  Plan plan = crowded_plan();
  plan.cluster.tuning.replica_retain_bytes = 4096;
  Script sim(std::move(plan));
  kill(sim, kLeaf);
  sim.run_for(100ms);
  // One update of each publisher never reaches the host, so that all later ones have to be held.
  std::map<std::uint16_t, std::uint64_t> withheld;
  std::map<std::uint64_t, std::size_t> copies;
  sim.fabric.drop(counts() & [&](const Packet& packet) {
    const std::optional<Update> update = Update::open(packet.frame());
    if (!update || !on_host(packet.to)) {
      return !update;
    }
    const Mark& id = update->header.id;
    copies[id.number] += id.publisher == index_of(kPublisher) && packet.to == replica_id(kNeighbours - 1) ? 1 : 0;
    return withheld.try_emplace(id.publisher, id.number).first->second == id.number;
  });
  sim.run_for(400ms);
  EXPECT_GT(sim.metrics(kR0).dropped_early, 0);
  EXPECT_GT(sim.metrics(kR1).dropped_early, 0);
  // It is asked for again, but seldom.
  EXPECT_LE(std::ranges::max_element(copies, {}, [](const auto& of) { return of.second; })->second, 40);
}

TEST(StandIns, CostTheLinkNothingWhenOnlyOneReplicaHasLostTheLeaf) {
  Storm sim(50ms);
  sim.fabric.drop(from({kLeaf}) & to({kR2}));
  sim.run_for(100ms);
  sim.expect_calm();
  EXPECT_EQ(sim.metrics(kR0).subscribers, 1);
}

}  // namespace
}  // namespace tallycast::sim
