// Flags while a node takes a new way to the switches.
#include <gtest/gtest-spi.h>

#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays. With an odd one two aggregators meter, and otherwise every replica does.
class NewWays : public testing::TestWithParam<std::uint64_t> {
 protected:
  static Plan plan_with(std::size_t switches) {
    Plan plan = small_plan(2);
    plan.seed = GetParam();
    plan.cluster.switches.resize(switches);
    plan.cluster.aggregators.resize(plan.seed % 2 == 1 ? 2 : 0);
    return plan;
  }
};

INSTANTIATE_TEST_SUITE_P(, NewWays, testing::Values(1, 2, 3, 4));

// The checker refuses any flag that comes a second after its flood.
TEST_P(NewWays, OppositeQueuesDoNotPassForTheDistanceToASpareSwitch) {
  for (const Duration queue : {550ms, 600ms}) {
    Watched sim(plan_with(7));
    sim.service.trust_all(kNever);
    for (const NodeId node : sim.hosts.nodes()) {
      sim.world.host_clocks.of(node) = {};
    }
    sim.fabric.queueing = [queue, is_queued = from({kR0}) | to({kR1})](const Packet& packet) {
      return is_queued(packet) ? queue : 0ms;
    };
    sim.run_for(10s);
    for (std::size_t index = 0; index < 5; ++index) {
      sim.hosts.kill(node_id(Role::kSwitch, index));
    }
    sim.run_for(6s);
    sim.flood_through(kR0, Key{1}, 200, 30ms);
    sim.run_for(2s);
    EXPECT_FALSE(sim.hosts.replica(kR1).has_flagged(Key{1}));
  }
}

TEST_P(NewWays, EveryFloodIsFlaggedWhileALeafReturns) {
  for (Duration away = 2s; away < 2100ms; away += 23ms) {
    Plan plan = plan_with(6);
    plan.cluster.leaves.resize(2);
    Watched sim(busy(std::move(plan), 5));
    sim.service.doubt(kL0);
    sim.hosts.kill(kL0);
    sim.run_for(away);
    sim.hosts.start(kL0);
    for (std::uint32_t key = 0; key < 12; ++key) {
      sim.flood(Key{key}, 1.15, 30ms, 2);
      sim.run_for(50ms);
      EXPECT_TRUE(sim.hosts.replica(kR0).has_flagged(Key{key}) && sim.hosts.replica(kR1).has_flagged(Key{key})) << key;
    }
  }
}

// As on virtual machines that lose their cores to neighbours.
TEST_P(NewWays, NoFloodIsMissedWhileLeavesReturnAmongPausesAndLoss) {
  Plan plan = small_plan(8);
  plan.seed = GetParam();
  plan.cluster.switches.resize(6);
  plan.cluster.leaves.resize(2);
  Watched sim(with_sums(busy(std::move(plan), 5), 3));
  sim.service.trust_all(kNever);
  sim.fabric.weather.loss = 0.001;
  Dice& dice = sim.world.dice;
  const std::vector<NodeId> leaves = sim.hosts.nodes(Role::kLeaf);
  const std::span lost = std::span(leaves).first(1 + (GetParam() % 2));
  std::ranges::for_each(lost, [&sim](NodeId leaf) { sim.hosts.kill(leaf); });
  sim.run_for(dice.between(2s, 4s));
  std::ranges::for_each(lost, [&sim](NodeId leaf) { sim.hosts.start(leaf); });
  const std::vector<NodeId> nodes = sim.hosts.nodes();
  for (std::uint32_t key = 0; key < kFloodKeys; ++key) {
    sim.flood(Key{key}, 2, 100ms, 8);
    const NodeId paused = nodes[dice.below(nodes.size())];
    sim.hosts.process(paused).pause(true);
    sim.run_for(dice.between(0ms, 200ms));
    sim.hosts.process(paused).pause(false);
  }
  sim.run_for(1s);
  for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
    EXPECT_GE(sim.hosts.replica(replica).flags().alerts(), kFloodKeys);
  }
}

// Expected to fail: bugs 4001 and 4017 in journal/bugs.
TEST(KnownIssues, NoFlagComesLateThroughOppositeQueuesThatStandFromTheStart) {
  std::string breach;
  for (Duration queue = 520ms; queue < 700ms && breach.empty(); queue += 40ms) {
    Watched sim(small_plan(2));
    sim.service.trust_all(kNever);
    for (const NodeId node : sim.hosts.nodes()) {
      sim.world.host_clocks.of(node) = {};
    }
    sim.fabric.queueing = [queue, is_queued = from({kR0}) | to({kR1})](const Packet& packet) {
      return is_queued(packet) ? queue : 0ms;
    };
    for (const NodeId node : {kR0, kR1}) {
      sim.hosts.kill(node);
      sim.hosts.start(node);
    }
    sim.run_for(10s);
    sim.flood_through(kR0, Key{1}, 200, 30ms);
    try {
      sim.run_for(2s);
    } catch (const Violation& violation) {
      breach = violation.what();
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(breach, ""), "more than a second after its traffic");
}

}  // namespace
}  // namespace tallycast::sim
