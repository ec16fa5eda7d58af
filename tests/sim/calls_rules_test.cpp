// Calls of publish() that fall into one tick, or leave between two. The simulator checks their order.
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

/// The parameter says whether the replicas take sums.
class EarlyCallRules : public testing::TestWithParam<bool> {
 protected:
  static Plan plan() {
    Plan plan = small_plan(2);
    plan.radius = 20us;
    plan.longest_sync = 300us;
    return GetParam() ? with_sums(std::move(plan), 1) : plan;
  }
};

INSTANTIATE_TEST_SUITE_P(, EarlyCallRules, testing::Bool());

TEST_P(EarlyCallRules, ALoneCallWaitsForNoTickAndNoTurnOfTheDisks) {
  Script sim(plan());
  sim.run_for(1s);
  for (const Duration pause : {Duration(3ms), Duration{}}) {
    std::vector<Duration> times;
    for (int call = 0; call < 41; ++call) {
      sim.run_for(pause);
      const Time began = sim.world.now();
      ASSERT_TRUE(sim.hosts.replica(kR0).publish({kKey, kCounts}));
      while (!sim.saved(kR0)) {
        sim.run_for(20us);
      }
      times.push_back(sim.world.now() - began);
    }
    std::ranges::sort(times);
    if (times[times.size() / 2] > 1500us) {
      throw Violation("P10", "a lone call usually takes {:.1f} ms", to_ms(times[times.size() / 2]));
    }
  }
  sim.finish();
}

TEST_P(EarlyCallRules, ManyCallsShareTheFramesOfTicks) {
  Script sim(plan());
  sim.run_for(1s);
  const std::uint64_t before = sim.metrics(kR0).updates_published;
  for (int call = 0; call < 1000; ++call) {
    ASSERT_TRUE(sim.hosts.replica(kR0).publish({kKey, kCounts}));
    sim.run_for(500us);
  }
  if (const std::uint64_t frames = sim.metrics(kR0).updates_published - before; frames > 100) {
    throw Violation("P10", "the calls of 50 ticks take {} frames", frames);
  }
  sim.finish();
}

TEST_P(EarlyCallRules, CallsBetweenTicksCountOnceUnderLossAndRestarts) {
  Script sim(busy(plan(), 20));
  sim.fabric.weather = {.loss = 0.02};
  for (const NodeId victim : {kS0, kW0, kR0, kS1, kW1}) {
    for (int call = 0; call < 100; ++call) {
      sim.hosts.replica(call % 3 == 0 ? kR1 : kR0).publish({kKey, kCounts});
      sim.run_for(sim.world.dice.pick<Duration>({100us, 1ms, 7ms}));
    }
    sim.hosts.kill(victim);
    sim.hosts.start(victim);
  }
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
