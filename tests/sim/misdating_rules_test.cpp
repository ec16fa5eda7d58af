// Clocks that disagree may cost a flag, and must never raise one. The simulator fails a run that flags an innocent key.
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

constexpr std::size_t kIngresses = 4;

/// With an odd seed two aggregators meter, and otherwise every replica does.
class MisdatingRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, MisdatingRules, testing::Range<std::uint64_t>(1, 9));

/// No host is synchronised, and no flag is owed.
class Moving : public Watched {
 public:
  Moving() : Watched(plan()) {
    for (const NodeId node : hosts.nodes()) {
      world.host_clocks.of(node) = {};
    }
    service.trust_all(kNever);
    run_for(3s);
  }

  /// Starts traffic at 0.9 of the limit, which moves to any ingress every 25 ms.
  void move_traffic(Duration length) {
    for (Duration begin{}; begin < length; begin += 25ms) {
      world.scheduler.after(begin,
                            [this] { flood_through(replica_id(world.dice.below(kIngresses)), Key{0}, 0.9, 25ms); });
    }
  }
  void lose_switches() {
    hosts.kill(kS0);
    hosts.kill(kS1);
    run_for(2500ms);
  }
  void starve(NodeId node, Duration stopped, Duration period, Duration length) {
    for (const Time end = world.now() + length; world.now() < end; run_for(period - stopped)) {
      hosts.process(node).pause(true);
      run_for(stopped);
      hosts.process(node).pause(false);
    }
  }
  void queue_towards_switches(Duration wait) {
    fabric.queueing = [wait](const Packet& packet) { return std::optional(is_fabric(packet.to) ? wait : 0ms); };
  }
  void require_full_detection_again() {
    heal();
    await_recovery();
    await_full_detection();
    service.trust_all(world.now());
    expect_flags();
  }

 private:
  static Plan plan() {
    Plan plan = small_plan(kIngresses);
    plan.seed = MisdatingRules::GetParam();
    plan.cluster.aggregators.resize(plan.seed % 2 == 1 ? 2 : 0);
    return plan;
  }
};

TEST_P(MisdatingRules, ASwitchThatReturnsShortOfCpuRaisesNoFlag) {
  Moving sim;
  for (const auto& [stopped, period] : {std::pair(9ms, 10ms), {24ms, 25ms}, {58ms, 60ms}}) {
    sim.lose_switches();
    sim.hosts.start(kS0);
    sim.move_traffic(2s);
    sim.starve(kS0, stopped, period, 1500ms);
    sim.run_for(1s);
  }
  sim.require_full_detection_again();
}

// It knows no quicker round trip, so it could take the wait for the path.
TEST_P(MisdatingRules, AReplicaThatStartsWhileItsSwitchIsShortOfCpuRaisesNoFlag) {
  Moving sim;
  sim.hosts.kill(kS1);
  sim.run_for(2s);
  sim.move_traffic(4s);
  for (const NodeId replica : {kR1, kR2}) {
    sim.hosts.kill(replica);
    sim.hosts.start(replica);
    sim.starve(kS0, 49ms, 50ms, 1500ms);
  }
  sim.run_for(1s);
  sim.require_full_detection_again();
}

TEST_P(MisdatingRules, ASwitchThatReturnsBehindAQueueLeavesNoDeafReplicaBehind) {
  Moving sim;
  sim.lose_switches();
  sim.queue_towards_switches(40ms);
  sim.fabric.drop(to({kR1}));
  sim.hosts.start(kS0);
  sim.move_traffic(2s);
  sim.run_for(400ms);
  sim.fabric.queueing = nullptr;
  sim.run_for(1600ms);
  sim.require_full_detection_again();
}

// The new keeper's clock runs at another rate, which the deaf replica's own error knows nothing of.
TEST_P(MisdatingRules, AReplicaThatFollowsAnotherKeeperRaisesNoFlagAndIsReported) {
  Moving sim;
  sim.run_for(10s);
  sim.fabric.drop(to({kR1}));
  sim.lose_switches();
  sim.hosts.start(kS0);
  sim.run_for(10s);
  sim.move_traffic(2s);
  sim.run_for(2s);
  sim.require_cause(kR0, "clock_error");
  sim.require_full_detection_again();
}

// All have started behind one queue and taken it for the path. When it empties, each steps at its own next Hello.
TEST_P(MisdatingRules, AStepThatNoErrorForetoldRaisesNoFlag) {
  Moving sim;
  for (int round = 0; round < 4; ++round) {
    sim.queue_towards_switches(40ms);
    for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
      sim.restart(replica, Fate::kKept);
    }
    sim.run_for(2s);
    sim.move_traffic(500ms);
    sim.run_for(100ms);
    sim.fabric.queueing = nullptr;
    sim.run_for(1s);
  }
  sim.require_full_detection_again();
}

// The new keeper has its time from a replica that has misjudged its path. Replica 3 hears of it long after the others.
TEST_P(MisdatingRules, AReplicaThatIsLateToFollowANewKeeperRaisesNoFlag) {
  Moving sim;
  for (int round = 0; round < 3; ++round) {
    sim.fabric.queueing = [](const Packet& packet) { return std::optional(packet.from == kR1 ? 30ms : 0ms); };
    sim.restart(kR1, Fate::kKept);
    sim.run_for(300ms);
    sim.hosts.kill(kS0);
    sim.hosts.kill(kS1);
    sim.fabric.queueing = nullptr;
    sim.run_for(50ms);
    const Fabric::RuleId cut = sim.fabric.drop(~(from({kR1}) | to({kR1})));
    sim.hosts.start(kS0);
    sim.hosts.start(kS1);
    sim.run_for(1500ms);
    const Fabric::RuleId deaf = sim.fabric.drop(to({replica_id(3)}));
    sim.fabric.lift(cut);
    sim.run_for(100ms);
    sim.move_traffic(150ms);
    sim.run_for(180ms);
    sim.fabric.lift(deaf);
    sim.run_for(2s);
  }
  sim.require_full_detection_again();
}

TEST_P(MisdatingRules, AFloodThroughAnUnsureReplicaIsFlaggedOrReported) {
  Moving sim;
  sim.fabric.drop(to({kR1}));
  sim.lose_switches();
  sim.hosts.start(kS0);
  sim.hosts.start(kS1);
  sim.run_for(5s);
  sim.service.trust_all(sim.world.now());
  sim.service.doubt_hearing(kR1);
  sim.flood_through(kR1, kVictim, 2, 30ms);
  sim.run_for(60ms);
  EXPECT_TRUE(sim.hosts.replica(kR0).has_flagged(kVictim));
  sim.service.swamped = true;
  std::uint32_t key = raw(kVictim);
  for (const double strength : {1.15, 1.5, 3.0, 20.0}) {
    sim.flood(Key{++key}, strength, 30ms, kIngresses);
    sim.run_for(100ms);
  }
  sim.run_for(2100ms);
}

}  // namespace
}  // namespace tallycast::sim
