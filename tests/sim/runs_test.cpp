// Whole runs: a fixed set of seeds, and scenario files.
#include "sim/world/runs.hpp"

#include <gtest/gtest.h>

namespace tallycast::sim {
namespace {

constexpr std::uint64_t kShards = 8;
constexpr std::uint64_t kSeedsInShard = TALLYCAST_SEEDS / kShards;

class Seeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Seeds, KeepEveryPromise) {
  Report all;
  for (std::uint64_t seed = 1 + (GetParam() * kSeedsInShard); seed <= (GetParam() + 1) * kSeedsInShard; ++seed) {
    const Report report = run_seed(seed);
    ASSERT_EQ(report.violation, "") << "Replay it with: simulate --story --seed " << seed;
    all.add(report);
  }
  // Seeds that no longer reach the rare paths would pass for the wrong reason.
  for (const char* const path :
       {"flags", "evictions", "snapshots_installed", "damaged_files", "checkpoints", "receipts_unreadable",
        "leaf_moves", "switch_moves", "sequence_gaps", "rollups_adopted", "reads_refused"}) {
    EXPECT_GT(all.counts[path], 0) << path;
  }
  EXPECT_GE(all.counts["fresh_reads"] * 100, all.counts["reads"] * 98);
}

INSTANTIATE_TEST_SUITE_P(Runs, Seeds, testing::Range(std::uint64_t{0}, kShards));

TEST(Runs, OverloadsEndInACalm) {
  Report all;
  for (const Trial trial : {Trial::kOverload, Trial::kOverloadWithSums}) {
    for (std::uint64_t seed = 1; seed <= 1 + (kSeedsInShard / 150); ++seed) {
      const Report report = run_seed(seed, {trial});
      ASSERT_EQ(report.violation, "") << "seed " << seed;
      all.add(report);
    }
  }
  EXPECT_GT(all.counts["entries_drained"], 0);
}

TEST(Runs, ASeedReplaysExactly) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Report first = run_seed(seed);
    EXPECT_NE(run_seed(seed + 1).trace, first.trace);
    const Report again = run_seed(seed);
    EXPECT_EQ(again.trace, first.trace);
    EXPECT_EQ(again.counts, first.counts);
  }
}

TEST(Runs, AHundredReplicasThatTakeSumsKeepEveryPromise) { EXPECT_EQ(run_seed(1, {Trial::kSums, 100}).violation, ""); }

TEST(Runs, AHundredReplicasKeepEveryPromise) { EXPECT_EQ(run_seed(1, {Trial::kFaults, 100}).violation, ""); }

bench::Scenario scenario(const std::string& name) {
  return bench::load_scenario(TALLYCAST_SOURCE_DIR "/scenarios/" + name + ".toml");
}

TEST(Runs, TheSmokeScenarioKeepsEveryPromise) {
  Report report = run_scenario(scenario("smoke"));
  EXPECT_EQ(report.violation, "");
  EXPECT_GT(report.counts["flags"], 300);
  EXPECT_EQ(report.counts["fresh_reads"], report.counts["reads"]);
}

bench::Scenario on_fewer_nodes(const std::string& name) {
  bench::Scenario smaller = scenario(name);
  smaller.cluster.replicas = smaller.cluster.subscribers = 12;
  smaller.cluster.partial_subscribers = 2;
  smaller.cluster.prefixes = 20'000;
  smaller.traffic.prefixes_per_tick = 5;
  smaller.traffic.total_gbps = 0.1;
  for (bench::FloodSpec& flood : smaller.floods) {
    flood.ingresses = std::min(flood.ingresses, smaller.cluster.replicas);
  }
  for (bench::FaultSpec& fault : smaller.faults) {
    fault.count = std::min<std::uint16_t>(fault.count, 3);
  }
  return smaller;
}

TEST(Runs, ThePartitionsScenarioKeepsEveryPromiseOnFewerNodes) {
  Report report = run_scenario(on_fewer_nodes("partitions"));
  EXPECT_EQ(report.violation, "");
  EXPECT_GT(report.counts["flags"], 0);
}

TEST(Runs, AMapWithACutKeepsEveryPromiseOnFewerNodes) {
  bench::Scenario smaller = on_fewer_nodes("continent");
  smaller.length = 3s;
  for (bench::Region& region : smaller.regions) {
    region.replicas = 4;
  }
  for (bench::FloodSpec& flood : smaller.floods) {
    flood.ingresses = flood.regions.empty() ? 12 : 4;
  }
  smaller.faults = {{.at = 1500ms, .harm = bench::Harm::kCut, .length = 500ms, .region = 2}};
  Report report = run_scenario(smaller);
  EXPECT_EQ(report.violation, "");
  EXPECT_GT(report.counts["flags"], 0);
}

TEST(Runs, FarScenariosFlagInTimeOnFewerNodes) {
  for (const char* const name : {"regional", "far-sites"}) {
    bench::Scenario shorter = on_fewer_nodes(name);
    shorter.length = 3s;
    Report report = run_scenario(shorter);
    EXPECT_EQ(report.violation, "") << name;
    EXPECT_GT(report.counts["flags"], 0) << name;
  }
}

}  // namespace
}  // namespace tallycast::sim
