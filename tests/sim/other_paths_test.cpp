// A part of the cluster is down or cut off, and a path around it remains.
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

constexpr NodeId kL1 = node_id(Role::kLeaf, 1);

Plan with_leaves(std::vector<NodeSpec> leaves, std::size_t switches = 2) {
  Plan plan = small_plan(4);
  plan.cluster.switches.resize(switches);
  plan.cluster.leaves = std::move(leaves);
  return plan;
}

/// The flood enters by every ingress, and is under its limit without any one of them.
bool flags_weakest_flood(Script& sim, NodeId replica, Key key = kVictim) {
  sim.flood(key, 1.15, 30ms, sim.world.plan.topics.size());
  return sim.run_until([&] { return sim.hosts.replica(replica).has_flagged(key); }, 50ms);
}

std::size_t count_in(Script& sim, Duration length, const Match& match) {
  std::size_t count = 0;
  const Fabric::RuleId counter = sim.fabric.drop(match & [&count](const Packet&) { return ++count == 0; });
  sim.run_for(length);
  sim.fabric.lift(counter);
  return count;
}

TEST(OtherPaths, AReplicaFlagsThoughItsLeavesAreCutFromSomeOrAllSwitches) {
  for (const std::size_t switches : {2U, 4U}) {
    SCOPED_TRACE(switches);
    Plan plan = with_leaves({{}, {}, {}}, switches);
    // With four switches, it has no other reason to greet the first two.
    plan.cluster.replicas[2].leaf = 0;
    Script sim(std::move(plan));
    const Fabric::RuleId cut = sim.fabric.drop(from({kS0, kS1}) & to({kL0, kL1}));
    sim.run_for(5s);
    EXPECT_TRUE(flags_weakest_flood(sim, kR2));

    sim.fabric.lift(cut);
    sim.run_for(timers::kFastLapse + 1s);
    sim.flood(Key{2}, 2, 30ms, 4);
    EXPECT_EQ(count_in(sim, 30ms, from({kS0, kS1}) & to({kR2}) & signals()), 0U);
    sim.finish();
  }
}

TEST(OtherPaths, ASwitchThatReturnsIsNotAskedForSignalsByEveryReplica) {
  Script sim(busy(with_leaves({{}, {}}), 10));
  sim.hosts.kill(kS0);
  sim.run_for(5s);
  sim.hosts.start(kS0);
  EXPECT_EQ(count_in(sim, 1s, from({kS0}) & ~to({kL0, kL1}) & signals()), 0U);
}

TEST(OtherPaths, TheSecondTierOfLeavesTurnsToTheSwitchesWhileTheFirstIsOfNoUse) {
  for (const bool is_dead : {true, false}) {
    SCOPED_TRACE(is_dead);
    Script sim(with_leaves({{}, {.leaf = 0}, {.leaf = 0}}));
    sim.fabric.drop(from({kS0, kS1}) & to({kL0}));
    if (is_dead) {
      sim.hosts.kill(kL0);
    }
    sim.publish(kR0);
    EXPECT_TRUE(sim.run_until([&] { return sim.saved(kR0) && sim.total(kR1) == kCounts && sim.fresh(kR1); }, 1s));
    sim.run_for(5s);
    EXPECT_TRUE(flags_weakest_flood(sim, kR0));

    sim.finish();
    sim.run_for(1s);
    EXPECT_EQ(count_in(sim, 500ms, from({kS0, kS1}) & to({kL1}) & of_kind({Kind::kProgress})), 0U);
  }
}

TEST(OtherPaths, ReplicasSaveThroughTheSwitchesWhileNoLeafIsOfUse) {
  for (const auto& [takes, switches, are_dead] : {std::tuple(Takes::kUpdates, 2U, true),
                                                  {Takes::kUpdates, 2U, false},
                                                  {Takes::kSums, 2U, false},
                                                  {Takes::kSums, 12U, true}}) {
    SCOPED_TRACE(testing::PrintToString(std::tuple(takes, switches, are_dead)));
    Plan plan = with_leaves({{}, {}}, switches);
    Script sim(takes == Takes::kSums ? with_sums(std::move(plan), 1) : std::move(plan));
    sim.fabric.drop(to({kL0, kL1}) & [](const Packet& packet) { return role_of(packet.from) == Role::kSwitch; });
    if (are_dead) {
      sim.hosts.kill(kL0);
      sim.hosts.kill(kL1);
      sim.restart(kR1, Fate::kKept);
    }
    sim.publish(kR0);
    EXPECT_TRUE(sim.run_until([&] { return sim.saved(kR0) && sim.fresh(kR1) && sim.total(kR1) == kCounts; }, 5s));
    sim.run_for(10s);
    sim.publish(kR2);
    EXPECT_TRUE(sim.run_until([&] { return sim.saved(kR2); }, 100ms));
    EXPECT_TRUE(flags_weakest_flood(sim, kR0));

    sim.finish();
    sim.run_for(1s);
    EXPECT_EQ(count_in(sim, 500ms, from({kS0, kS1}) & to({kR0, kR1}) & of_kind({Kind::kProgress, Kind::kDigest})), 0U);
  }
}

TEST(OtherPaths, SignalsAndRatesFindTheSwitchesThatTheMetersReach) {
  for (const bool has_aggregator : {true, false}) {
    for (const bool is_one_way : {true, false}) {
      SCOPED_TRACE(testing::PrintToString(std::pair(has_aggregator, is_one_way)));
      Plan plan = with_leaves({}, 8);
      Script sim(has_aggregator ? with_sums(std::move(plan), 1) : std::move(plan));
      const NodeId meter = has_aggregator ? node_id(Role::kAggregator, 0) : kR0;
      const auto is_cut = [](NodeId node) { return role_of(node) == Role::kSwitch && index_of(node) < 6; };
      sim.fabric.drop([&](const Packet& packet) {
        return (is_cut(packet.from) && packet.to == meter) ||
               (!is_one_way && packet.from == meter && is_cut(packet.to));
      });
      sim.run_for(1s);
      EXPECT_TRUE(flags_weakest_flood(sim, kR0));
      sim.run_for(10s);
      EXPECT_TRUE(flags_weakest_flood(sim, kR0, Key{2}));
      sim.finish();
    }
  }
}

TEST(OtherPaths, AReplicaWhoseTopicsAreAllInADeadShardFlagsAfterARestart) {
  for (const Takes takes : {Takes::kUpdates, Takes::kSums}) {
    Plan plan = with_shards(small_plan(4), 2);
    plan.cluster.aggregators.resize(takes == Takes::kSums ? 1 : 0);
    plan.cluster.replicas[0].takes = takes;
    plan.topics[0] = {Topic{1}};
    plan.cluster.replicas[0].serves_peers = false;
    Script sim(std::move(plan));
    for (const NodeId witness : sim.hosts.nodes(Role::kWitness) | std::views::drop(kWitnesses)) {
      sim.hosts.kill(witness);
    }
    sim.restart(kR0, Fate::kKept);
    sim.run_for(1s);
    EXPECT_TRUE(flags_weakest_flood(sim, kR0, Key{0}));
    sim.finish();
  }
}

TEST(OtherPaths, AWitnessWithAFullDiskLeavesTheRollupsToTheOthers) {
  Plan plan = small_plan(4);
  plan.cluster.variables[0].keys = 20'000;
  SumsScript sim(with_sums(busy(std::move(plan), 500), 1));
  sim.run_for(1s);
  sim.hosts.process(kW0).disk()->full = true;
  sim.run_for(50ms);
  EXPECT_EQ(count_in(sim, 2s, from({kW0}) & of_kind({Kind::kRollup})), 0U);
  sim.finish();
}

TEST(OtherPaths, AFloodIsFlaggedWhileEachAggregatorIsCutFromAnotherPairOfSwitches) {
  // With four, no switch hears both.
  for (const std::size_t switches : {6U, 4U}) {
    SCOPED_TRACE(switches);
    Script sim(with_sums(with_leaves({}, switches), 2));
    for (const std::uint32_t nth : {0U, 1U}) {
      const std::set aggregator{node_id(Role::kAggregator, nth)};
      const std::set pair{switch_id(2 * std::size_t{nth}), switch_id((2 * std::size_t{nth}) + 1)};
      sim.fabric.drop(from(aggregator) & to(pair));
      sim.fabric.drop(from(pair) & to(aggregator));
      sim.run_for(2s);
      for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
        EXPECT_TRUE(flags_weakest_flood(sim, replica, Key{(4 * nth) + index_of(replica)}));
      }
    }
  }
}

}  // namespace
}  // namespace tallycast::sim
