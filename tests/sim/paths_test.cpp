// One lost or slow path, which must cost neither acknowledgments nor fresh answers, and never blind a node in silence.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays.
class OnePath : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, OnePath, testing::Range<std::uint64_t>(1, 5));

Plan plan_for(std::size_t replicas) {
  Plan plan = small_plan(replicas);
  plan.seed = OnePath::GetParam();
  return busy(std::move(plan), 5);
}

/// Both replicas are on the first leaf's host, and the second only publishes.
Plan behind_leaves() {
  Plan plan = plan_for(2);
  plan.cluster.leaves = {{.address = "192.0.2.1:7400"}, {.address = "192.0.2.2:7400"}};
  plan.cluster.replicas[0].address = "192.0.2.1:7401";
  plan.cluster.replicas[1].address = "192.0.2.1:7402";
  plan.cluster.replicas[0].leaf = plan.cluster.replicas[1].leaf = 0;
  plan.cluster.replicas[1].serves_peers = false;
  plan.topics[1].emplace();
  return plan;
}

TEST_P(OnePath, ALeafThatSaysItHearsNoSwitchIsLeftInTimeForAcknowledgments) {
  // Its word may come just while the publisher suspects it of being dead, and so end the suspicion.
  for (Duration delay{}; delay < 50ms; delay += 3ms) {
    Script sim(behind_leaves());
    sim.service.trust_all(sim.world.now() - kPatience);
    sim.service.doubt(kL0);
    sim.fabric.drop(to({kL0}));
    const Fabric::RuleId late = sim.fabric.hold(from({kL0}));
    sim.run_for(delay);
    sim.fabric.lift(late);
    sim.run_for(300ms);
    EXPECT_TRUE(sim.fresh(kR0));
  }
}

TEST_P(OnePath, AReplicaThatCannotReachTheWitnessesSwitchStaysFreshThoughItsLeafHearsIt) {
  Script sim(behind_leaves());
  sim.fabric.drop(from({kR0}) & to({kS0}));
  // What the replica knew of that switch's clock would otherwise take seconds to wear out.
  sim.restart(kS0, Fate::kKept);
  sim.run_for(1s);
  sim.service.trust_all(sim.world.now());
  sim.run_for(1s);
  EXPECT_TRUE(sim.fresh(kR0));
}

TEST_P(OnePath, WhatTheNeighboursHaveDroppedIsNotLeftToThemToFetch) {
  Plan plan = plan_for(10);
  plan.cluster.leaves.resize(1);
  plan.cluster.tuning.replica_retain_bytes = 4096;
  plan.cluster.tuning.repair_by_sequence = false;
  Script sim(std::move(plan));
  const Fabric::RuleId deaf = sim.fabric.drop(of_kind({Kind::kUpdate, Kind::kProgress}) & to({kR1}));
  sim.run_for(40ms);
  sim.fabric.lift(deaf);
  // A loss that all share makes the first neighbour fetch for the others, who then wait for it to fetch more.
  const Fabric::RuleId shared = sim.fabric.drop(updates_of(kR2) & of_kind({Kind::kUpdate}) & to({kL0}));
  const Fabric::RuleId unasked = sim.fabric.drop(of_kind({Kind::kRepairRequest}) & from({kR1}));
  sim.run_for(20ms);
  sim.fabric.lift(shared);
  sim.run_for(5ms);
  sim.fabric.lift(unasked);
  EXPECT_TRUE(sim.run_until([&] { return sim.fresh(kR1); }, 35ms));
}

TEST_P(OnePath, APublisherWhoseHostIsOftenBusyStillDrainsWhileItsTrafficGoesOn) {
  Plan plan = plan_for(2);
  plan.cluster.variables[0].keys = 20'000;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{1} << 20U;
  plan.inspections_per_read = 1000;
  Script sim(busy(std::move(plan), 1000));
  sim.hosts.process(kR0).pause(true);
  sim.run_for(200ms);
  sim.hosts.process(kR0).pause(false);
  for (int spell = 0; spell < 30; ++spell) {
    sim.hosts.process(kR0).set_backlogged(true);
    sim.run_for(40ms);
    sim.hosts.process(kR0).set_backlogged(false);
    sim.run_for(60ms);
  }
  EXPECT_EQ(sim.abnormal(), "");
}

TEST_P(OnePath, AHoleThatIsNotRepairedDelaysNoFlag) {
  Script sim(plan_for(3));
  const Fabric::RuleId loss = sim.fabric.drop(updates_of(kR1) & to({kR0}));
  sim.fabric.drop(of_kind({Kind::kRepair, Kind::kSnapshotPage}) & to({kR0}));
  sim.publish(kR1);
  sim.fabric.lift(loss);
  sim.flood(Key{0}, 1.15, 30ms, 3);
  sim.run_for(50ms);
  EXPECT_TRUE(sim.hosts.replica(kR0).has_flagged(Key{0}));
  sim.finish();
}

TEST_P(OnePath, RollupPagesThatFillAReplicasReceiveBufferDelayNoFlag) {
  Plan plan = with_sums(plan_for(2), 1);
  plan.socket_room = 64;
  SumsScript sim(std::move(plan));
  std::optional<Packet> page;
  sim.fabric.drop(of_kind({Kind::kRollup}) & to({kR0}) & [&page](const Packet& packet) {
    page = packet;
    return false;
  });
  ASSERT_TRUE(sim.run_until([&page] { return page.has_value(); }, 1s));
  sim.flood(Key{0}, 1.15, 30ms, 2);
  for (Duration passed{}; passed < 50ms; passed += 100us) {
    for (std::size_t copy = 0; copy < sim.world.plan.socket_room; ++copy) {
      sim.hosts.deliver(page.value());
    }
    sim.run_for(100us);
  }
  EXPECT_TRUE(sim.hosts.replica(kR0).has_flagged(Key{0}));
}

TEST_P(OnePath, AnAggregatorThatGetsEverythingTooLateForItsFlagsIsReported) {
  for (const Duration delay : {60ms, 100ms, 140ms}) {
    SumsScript sim(with_sums(plan_for(3), 1));
    // A queue that builds up on the way to it. Nothing is lost.
    const Time began = sim.world.now();
    sim.fabric.queueing = [&](const Packet& packet) {
      return packet.to == kA0 && is_fabric(packet.from) ? std::min(delay, sim.world.now() - began) : Duration{};
    };
    sim.run_for(delay + 2s);
    for (int checks = 0; checks < 20; ++checks) {
      ASSERT_FALSE(sim.hosts.process(kR0).status().weaknesses.empty()) << delay / 1ms << " ms late";
      sim.run_for(100ms);
    }
  }
}

// With no receipts, the publisher's window fills, and its last updates stay unsent.
TEST(DeafPublisher, KeepsNoPartialSubscriberStale) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Plan plan = forgetful(small_plan(4));
    plan.seed = seed;
    plan.cluster.variables[0].topics = 3;
    plan.cluster.variables[0].keys = 20'000;
    plan.cluster.replicas[0].serves_peers = false;
    plan.topics[0] = {Topic{0}};
    Script sim(busy(std::move(plan), 1000));
    sim.fabric.drop(to({kR1}));
    for (const Time end = sim.world.now() + 1s; sim.world.now() < end; sim.run_for(5ms)) {
      ASSERT_TRUE(sim.run_until([&] { return sim.fresh(kR0); }, 100ms)) << seed;
    }
  }
}

}  // namespace
}  // namespace tallycast::sim
