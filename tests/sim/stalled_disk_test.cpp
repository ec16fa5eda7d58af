// What a witness says once its disk has stalled for so long that it stops listening.
#include <gmock/gmock.h>

#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

TEST(StalledDisk, IsTheOnlyThingThatItsWitnessBlames) {
  Plan plan = small_plan(4);
  plan.cluster.variables[0].keys = 10'000;
  Script sim(busy(std::move(plan), 2000));
  sim.stall(kW0, 1h);
  const auto problems = [&](NodeId node) { return sim.hosts.process(node).status().problems; };
  const auto is_missed = testing::Matches(testing::Contains(testing::StartsWith("Witness 0 does not answer")));
  ASSERT_TRUE(sim.run_until([&] { return is_missed(problems(kW1)); }, 10s));
  sim.run_for(200ms);
  EXPECT_THAT(problems(kW0), testing::ElementsAre(testing::StartsWith("The disk is stalled")));
}

}  // namespace
}  // namespace tallycast::sim
