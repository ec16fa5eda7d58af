// What faults cost a cluster whose replicas take sums: time, and traffic that must not grow with the replicas.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

constexpr std::size_t kReplicas = 24;

/// Each rollup has dozens of pages.
Plan many_keys() {
  Plan plan = with_sums(small_plan(kReplicas), 3);
  plan.cluster.variables[0].keys = 40'000;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{4} << 20U;
  plan.inspections_per_read = 100;
  return busy(std::move(plan), 30);
}

/// Counts the pages of rollups that go to switches, and those that go straight to one replica.
class Pages : public SumsScript {
 public:
  Pages() : SumsScript(many_keys()) {
    fabric.queueing = [this](const Packet& packet) {
      if (packet.frame().kind() == Kind::kRollup && role_of(packet.from) != Role::kSwitch) {
        ++(role_of(packet.to) == Role::kSwitch ? multicast : unicast);
      }
      return Duration{};
    };
    run_for(2 * sums::kRollupInterval);
    in_rollup = std::exchange(multicast, 0) / 2;
  }

  static std::set<NodeId> replicas(std::size_t parity) {
    std::set<NodeId> half;
    for (std::size_t index = parity; index < kReplicas; index += 2) {
      half.insert(replica_id(index));
    }
    return half;
  }

  std::uint64_t multicast = 0;
  std::uint64_t unicast = 0;
  /// When nothing is wrong.
  std::uint64_t in_rollup = 0;
};

TEST(Sums, AnOverdueRollupKeepsOnlyTheFirstThreadAwake) {
  Pages sim;
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.service.doubt(witness);
    sim.hosts.kill(witness);
  }
  sim.run_for(2 * sums::kRollupInterval);
  EXPECT_FALSE(sim.hosts.replica(kR0).thread(Thread::Lane::kExact).machine().dozes());
  EXPECT_TRUE(sim.hosts.replica(kR0).thread(Thread::Lane::kFast).machine().dozes());
}

TEST(Sums, OnlyOneWitnessSendsAndNothingIsRepaired) {
  Pages sim;
  const std::uint64_t at_start = sim.rollups_sent_by(kW1) + sim.rollups_sent_by(kW2);
  sim.run_for(2s);
  EXPECT_GT(sim.in_rollup, 10);
  EXPECT_EQ(sim.rollups_sent_by(kW1) + sim.rollups_sent_by(kW2), at_start);
  EXPECT_EQ(sim.unicast, 0);
}

TEST(Sums, AForkCostsMulticastsAndNoTransferForEachReplica) {
  Pages sim;
  sim.fork();
  const Match sums = of_kind({Kind::kRollup, Kind::kReply});
  sim.fabric.drop(sums & signed_by(kW0) & to(Pages::replicas(0)));
  sim.fabric.drop(sums & signed_by(kW1) & to(Pages::replicas(1)));
  sim.run_for(2s);
  sim.unicast = 0;
  const std::uint64_t wholes = sim.hosts.sum(&Metrics::snapshots_served);
  sim.heal();
  sim.run_for(2s);
  EXPECT_LE(sim.hosts.sum(&Metrics::snapshots_served) - wholes, 1);
  EXPECT_LE(sim.unicast, 2 * sim.in_rollup);
  const std::uint64_t sent = sim.rollups_sent_by(kW1);
  sim.run_for(1s);
  EXPECT_EQ(sim.rollups_sent_by(kW1), sent);
  sim.finish();
}

TEST(Sums, ATakeoverCostsNoWholeRollup) {
  Pages sim;
  const std::uint64_t wholes = sim.hosts.sum(&Metrics::snapshots_installed);
  for (const NodeId sender : {kW0, kW1}) {
    sim.hosts.kill(sender);
    sim.run_for(1500ms);
    sim.hosts.start(sender);
    sim.run_for(1500ms);
  }
  sim.await_convergence(true);
  EXPECT_EQ(sim.hosts.sum(&Metrics::snapshots_installed), wholes);
  EXPECT_EQ(sim.unicast, 0);
}

TEST(Sums, ARestartOfAllReplicasIsAnsweredByMulticast) {
  Pages sim;
  const std::uint64_t wholes = sim.hosts.sum(&Metrics::snapshots_served);
  for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
    sim.crash(replica, Fate::kEmpty);
  }
  for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
    sim.hosts.start(replica);
    sim.run_for(2ms);
  }
  sim.await_recovery();
  EXPECT_LE(sim.hosts.sum(&Metrics::snapshots_served) - wholes, 3);
  EXPECT_LE(sim.unicast, 4 * sim.in_rollup);
  sim.finish();
}

TEST(Sums, PagesThatAllHaveLostAreMulticastAgain) {
  Pages sim;
  // The echo reaches the sender, so only the replicas can tell.
  const auto lost = std::make_shared<std::set<std::pair<NodeId, std::uint32_t>>>();
  sim.fabric.drop(of_kind({Kind::kRollup}) & from({kS0, kS1}) & [lost](const Packet& packet) {
    const std::uint32_t index = parse<RollupPage>(packet.frame().body()).value().index;
    return index >= 3 && index < 8 && lost->emplace(packet.to, index).second;
  });
  sim.run_for(2 * sums::kRollupInterval);
  EXPECT_EQ(lost->size(), 5 * kReplicas);
  EXPECT_LE(sim.unicast, lost->size() / 3);
  sim.finish();
}

TEST(Sums, ReachEveryReplicaWithEverySwitchDown) {
  Pages sim;
  sim.publish(kR0, Key{1});
  sim.hosts.kill(kS0);
  sim.hosts.kill(kS1);
  sim.await_convergence(false, true);
  EXPECT_EQ(sim.total(kR1, Key{1}), kCounts);
}

TEST(Sums, AReplicaThatIsReadAllTheTimeCatchesUpAtOnceAfterAPause) {
  SumsScript sim(busy(with_sums(small_plan(2), 1), 5));
  sim.hosts.process(kR1).pause(true);
  sim.run_for(1s);
  // It wakes to old rollups that it can take, and has missed those that lead on from them.
  const Fabric::RuleId full = sim.fabric.drop(to({kR1}));
  sim.run_for(12 * sums::kRollupInterval);
  sim.publish(kR0, Key{1});
  sim.fabric.lift(full);
  sim.hosts.process(kR1).pause(false);
  EXPECT_TRUE(sim.run_until([&] { return sim.total(kR1, Key{1}) == kCounts; }, sums::kRollupInterval));
}

TEST(Sums, OneWitnessGetsTheLastUpdatesOfADeadPublisherSaved) {
  SumsScript sim(with_sums(small_plan(3), 1));
  sim.fabric.drop(to({kW0, kW1}) & (updates_of(kR1) | of_kind({Kind::kSnapshotPage})));
  sim.publish(kR1, Key{1});
  sim.crash(kR1, Fate::kEmpty);
  sim.finish();
  EXPECT_EQ(sim.total(kR0, Key{1}), kCounts);
}

TEST(Sums, AnAlertEndsAtAReplicaThatIsCutOffFromOneSwitch) {
  SumsScript sim(busy(with_sums(small_plan(2), 1), 5));
  sim.fabric.drop(from({kS0}) & to({kR1}));
  sim.run_for(300ms);
  sim.service.trust_all(sim.world.now());
  sim.flood(Key{1}, 2, 30ms, 2);
  sim.run_for(60ms);
  EXPECT_EQ(sim.service.figures.flags, 2);
  sim.await_end_of_alerts();
}

TEST(Sums, FloodsAreFlaggedWhileNoReadIsAnswered) {
  SumsScript sim(busy(with_sums(small_plan(4), 2), 5));
  sim.service.trust_all(sim.world.now());
  sim.service.overloaded = true;
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.hosts.witness(witness).second->stall_until(sim.world.now() + 1h, true);
  }
  sim.run_for(100ms);
  sim.flood(Key{1}, 1.15, 30ms, 4);
  sim.run_for(60ms);
  EXPECT_FALSE(sim.fresh(kR0));
  EXPECT_EQ(sim.service.figures.flags, 4);
}

TEST(Sums, AFetchThatBeganDuringABacklogGoesOnWhenThatEnds) {
  SumsScript sim(with_sums(busy(small_plan(1), 5), 1));
  int requests = 0;
  sim.fabric.drop(to({kR0}) & of_kind({Kind::kRollup}));
  sim.fabric.drop(of_kind({Kind::kPageRequest}) & [&requests](const Packet& /*packet*/) { return ++requests > 0; });
  sim.hosts.process(kR0).set_backlogged(true);
  ASSERT_TRUE(sim.run_until([&] { return requests > 0; }, 3s));
  sim.hosts.process(kR0).set_backlogged(false);
  const int before = requests;
  sim.run_for(50ms);
  EXPECT_GT(requests, before + 2);
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
