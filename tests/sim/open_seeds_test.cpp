// Failures that the seeds have found and that are not fixed: journal/bugs/123-failing-seeds.md.
#include <gtest/gtest-spi.h>

#include "sim/sums_script.hpp"
#include "sim/world/runs.hpp"

namespace tallycast::sim {
namespace {

/// A change to the protocol draws a seed anew, and it then mostly passes by chance. That skips it, and proves nothing.
class OpenSeeds : public testing::TestWithParam<std::pair<std::uint64_t, std::string_view>> {};

TEST_P(OpenSeeds, AreExpectedToFail) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "These seeds are among the longest.";
#endif
  const auto [seed, failure] = GetParam();
  const std::string violation = run_seed(seed).violation;
  if (violation.empty()) {
    GTEST_SKIP() << "Seed " << seed << " passes with today's draws.";
  }
  EXPECT_TRUE(violation.starts_with(failure)) << violation;
}

INSTANTIATE_TEST_SUITE_P(KnownIssues, OpenSeeds,
                         testing::Values(std::pair(86111133, "bounds: replica"), std::pair(86132673, "P10: after")),
                         [](const auto& of) { return std::to_string(of.param.first); });

// The link carries twice the rollups, but their pages leave faster than that, and replies wait behind them.
TEST(KnownIssues, ALargeRollupKeepsNoReplicaOnANarrowLinkStale) {
  Plan plan = small_plan(2);
  plan.cluster.variables[0].keys = 400'000;
  plan.inspections_per_read = 1000;
  SumsScript sim(with_sums(busy(std::move(plan), 6000), 1));
  double bytes = 0;
  sim.fabric.drop(to({kR0}) & [&bytes](const Packet& packet) {
    bytes += static_cast<double>(packet.bytes.size());
    return false;
  });
  sim.run_for(2 * sums::kRollupInterval);
  sim.fabric.set_path(kR0, {.bytes_per_s = bytes / bench::to_seconds(sums::kRollupInterval), .queue_bytes = 4'000'000});
  int spells = 0;
  for (const Time end = sim.world.now() + 1s; sim.world.now() < end; sim.run_for(5ms)) {
    spells += sim.run_until([&] { return sim.fresh(kR0); }, kPatience) ? 0 : 1;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(spells, 0), "spells");
}

}  // namespace
}  // namespace tallycast::sim
