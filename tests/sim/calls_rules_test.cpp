// Calls of publish() that fall into one tick. The simulator checks their order, and a mutant mixes them.
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

/// The parameter is the number of topics.
class CallRules : public testing::TestWithParam<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(, CallRules, testing::Values(1, 3));

Plan plan_for() {
  Plan plan = small_plan(2);
  plan.cluster.variables[0] = {.name = "traffic", .keys = 10'000, .topics = CallRules::GetParam()};
  return plan;
}

TEST_P(CallRules, ALaterCallForALowerKeyWaitsForAllOfALargeOne) {
  Script sim(plan_for());
  std::vector<Entry> large;
  for (std::uint32_t key = 100; key < 2100; ++key) {
    large.push_back({Key{key}, {1000 + key, 1}});
  }
  ASSERT_TRUE(sim.hosts.replica(kR0).publish(0, large));
  ASSERT_TRUE(sim.hosts.replica(kR0).publish({kKey, kCounts}));
  sim.finish();
  EXPECT_EQ(sim.total(kR1), kCounts);
  EXPECT_EQ(sim.total(kR1, large.back().key), large.back().counts);
}

TEST_P(CallRules, RandomCallsKeepTheirOrderUnderLossAndAnOutage) {
  Plan plan = busy(plan_for(), 50);
  plan.cluster.variables.push_back({.name = "wide", .keys = 300, .topics = GetParam()});
  plan.makes_calls = true;
  Script sim(std::move(plan));
  sim.fabric.weather = {.loss = 0.05};
  sim.run_for(1s);
  sim.hosts.kill(kS0);
  sim.hosts.kill(kS1);
  sim.run_for(300ms);
  sim.finish();
  EXPECT_GT(sim.hosts.replica(kR0).calls_made, 20);
}

}  // namespace
}  // namespace tallycast::sim
