// A known breach of P3, which is expected to fail: journal/bugs/403-split-totals.md.
#include <gtest/gtest-spi.h>

#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

TEST(KnownIssues, TakersOfUpdatesAndOfSumsAgreeWhileTwoWitnessesAreDown) {
  Plan plan = with_sums(small_plan(2), 1);
  plan.cluster.replicas[1].takes = Takes::kUpdates;
  SumsScript sim(std::move(plan));
  sim.hosts.kill(kW1);
  sim.hosts.kill(kW2);
  sim.publish(kR0);
  sim.run_for(1s);
  ASSERT_EQ(sim.total(kR1), kCounts);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sim.total(kR0), kCounts), "kR0");
}

}  // namespace
}  // namespace tallycast::sim
