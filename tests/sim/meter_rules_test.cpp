// For the meter's rules, the loads that need them. The mutants folder takes the rules away.
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays. With an odd one two aggregators meter, and otherwise every replica does.
class MeterRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, MeterRules, testing::Values(1, 2, 3, 4));

Plan plan_for(std::size_t replicas) {
  Plan plan = busy(small_plan(replicas), 2);
  plan.seed = MeterRules::GetParam();
  plan.cluster.aggregators.resize(plan.seed % 2 == 1 ? 2 : 0);
  plan.cluster.variables[0].keys = 1000;
  return plan;
}

TEST_P(MeterRules, TrafficUnderTheLimitIsNeverFlaggedAsItMoves) {
  Watched sim(plan_for(4));
  for (std::uint16_t move = 0; move < 200; ++move) {
    const Duration length = 3ms + (move * 137us);
    sim.flood_through(node_id(Role::kReplica, move % 4), Key{0}, 0.9, length);
    sim.run_for(length);
  }
  sim.expect_flags();
}

TEST_P(MeterRules, TheWeakestFloodIsFlaggedWheneverItBegins) {
  Watched sim(plan_for(7));
  for (std::uint32_t key = 0; key < kFloodKeys; ++key, sim.run_for(15'137us)) {
    sim.expect_flags(Key{key});
  }
}

TEST_P(MeterRules, UnmarkedCountsKeepBothMargins) {
  constexpr std::uint16_t kReplicas = 3;
  Watched sim(plan_for(kReplicas));
  for (std::uint16_t index = 0; index < kReplicas; ++index) {
    sim.hosts.replica(node_id(Role::kReplica, index)).dates_floods = false;
  }
  for (std::uint16_t move = 0; move < 100; ++move) {
    const Duration length = 3ms + (move * 137us);
    sim.flood_through(node_id(Role::kReplica, move % kReplicas), Key{0}, 0.9, length);
    sim.run_for(length);
  }
  for (std::uint32_t key = 1; key < kFloodKeys; ++key, sim.run_for(15'137us)) {
    sim.expect_flags(Key{key});
  }
}

TEST_P(MeterRules, AFloodIsFlaggedThoughHalfOfItsSignalsComeHalfASecondLate) {
  Watched sim(plan_for(2));
  sim.service.trust_all(kNever);
  sim.fabric.queueing = [](const Packet& packet) {
    return std::optional<Duration>((signals() & from({kR1}))(packet) && !is_fabric(packet.from) ? 500ms : 0ms);
  };
  sim.run_for(20ms);
  sim.flood(kVictim, 1.15, 30ms, 2);
  sim.run_for(600ms);
  if (!sim.hosts.replica(kR0).has_flagged(kVictim)) {
    throw Violation("P8", "the late half of a flood has found no trace of the first");
  }
}

// The simulator holds each miss against the rate that the replica then calls sure.
TEST_P(MeterRules, NoRateIsCalledSureAfterAGapThatHidAFlood) {
  Watched sim(plan_for(4));
  sim.service.swamped = true;
  const Fabric::RuleId gap = sim.fabric.drop(signals() & from({kR1}));
  sim.flood_through(kR1, kVictim, 100, 30ms);
  sim.run_for(100ms);
  sim.fabric.lift(gap);
  sim.run_for(2100ms);
  EXPECT_FALSE(sim.hosts.replica(kR0).has_flagged(kVictim));
}

TEST_P(MeterRules, AFloodIsFlaggedThoughItsIngressStopsFor25Ms) {
  Watched sim(plan_for(4));
  sim.service.swamped = true;
  for (std::uint32_t key = 0; key < 12; ++key, sim.run_for(4001ms)) {
    sim.flood_through(kR1, Key{key}, 1.15, 30ms);
    sim.run_for(key * 2500us);
    sim.hosts.process(kR1).pause(true);
    sim.run_for(25ms);
    sim.hosts.process(kR1).pause(false);
    sim.run_for(50ms);
    EXPECT_TRUE(sim.hosts.replica(kR0).has_flagged(Key{key}));
  }
}

// Whether such a stop makes a flag late depends on the phases of the ticks, so it must be reported in any case.
TEST_P(MeterRules, AStopOf25MsDuringAFloodIsReported) {
  Watched sim(plan_for(4));
  sim.service.swamped = true;
  sim.flood_through(kR1, Key{0}, 1.15, 30ms);
  sim.run_for(5ms);
  sim.hosts.process(kR1).pause(true);
  sim.run_for(25ms);
  sim.hosts.process(kR1).pause(false);
  sim.run_for(500ms);
  if (std::ranges::count(sim.hosts.replica(kR0).status().weaknesses, "late_signals", &Weakness::cause) == 0) {
    throw Violation("P9", "a stop of 25 ms is not reported");
  }
}

}  // namespace
}  // namespace tallycast::sim
