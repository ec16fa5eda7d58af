// A life's first updates have only their stamps to date them.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

class NewLifeRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, NewLifeRules, testing::Values(1, 2));

// Every Welcome of the switch's new run is held up with them.
TEST_P(NewLifeRules, FramesThatWereHeldUpAreNoSignOfLife) {
  Plan plan = small_plan(3);
  plan.seed = GetParam();
  Script sim(std::move(plan));
  sim.hosts.kill(kR1);
  sim.hosts.kill(kS1);
  sim.run_for(100ms);
  const Fabric::RuleId held = sim.fabric.hold(from({kS0}) & to({kR0}));
  sim.restart(kS0, Fate::kKept);
  sim.run_for(400ms);
  sim.fabric.drop(to({kR0}) & ~from({kS0}) & (updates_of(kR1) | of_kind({Kind::kSnapshotPage})));
  sim.restart(kR1, Fate::kKept);
  sim.publish(kR1);
  sim.hosts.kill(kR1);
  sim.run_for(500ms);
  sim.fabric.lift(held);
  sim.run_for(100ms);
  ASSERT_EQ(sim.total(kR0), kCounts);
  if (std::ranges::count(sim.hosts.replica(kR0).ask().value_or(Freshness{}).silent_publishers, 1) == 0) {
    throw Violation("P4", "replica 0 does not name replica 1 as silent");
  }
}

}  // namespace
}  // namespace tallycast::sim
