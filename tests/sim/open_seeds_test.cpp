// Failures that are not fixed, most of which the seeds have found: journal/bugs/123-failing-seeds.md.
#include <gtest/gtest-spi.h>

#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

// Up to eight rollups share a base, and each repeats all keys that have grown since. Seeds that count a witness's
// datagrams in a trouble soon after a spray fail for that.
TEST(KnownIssues, RollupsShrinkWhenASprayHasEnded) {
  constexpr std::uint32_t kSprayed = 50'000;
  Plan plan = small_plan(2);
  plan.cluster.variables[0].keys = 4 * kSprayed;
  plan.inspections_per_read = 1000;
  SumsScript sim(with_sums(busy(std::move(plan), 200), 1));
  double pages = 0;
  sim.fabric.drop(from({kW0}) & of_kind({Kind::kRollup}) & [&pages](const Packet& /*packet*/) {
    ++pages;
    return false;
  });
  const auto pages_of_next = [&](std::uint64_t rollups) {
    const std::uint64_t last = sim.rollups_sent_by(kW0) + rollups;
    EXPECT_TRUE(sim.run_until([&] { return sim.rollups_sent_by(kW0) == last; }, 10s));
    return std::exchange(pages, 0);
  };
  pages_of_next(1);
  const double healthy = pages_of_next(4);
  // The first rollup of the spray moves the base, and the second is the first on the new one.
  for (int round = 0; round < 2; ++round) {
    for (std::uint32_t key = kFloodKeys; key < 4 * kSprayed; key += 4) {
      sim.hosts.replica(kR0).add(0, {Key{key}, {1 + sim.world.dice.below(60'000), 1}});
    }
    pages_of_next(1);
  }
  pages_of_next(1);
  const double after = pages_of_next(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(after, 1.25 * healthy), "after");
}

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
