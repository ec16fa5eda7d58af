// Failures that are not fixed, most of which the seeds have found: journal/bugs/123-failing-seeds.md.
#include <gtest/gtest-spi.h>

#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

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

// It means to send one a millisecond. But it paces each publisher by itself, and all ask at once. Bug 6942.
TEST(KnownIssues, AWitnessSpreadsItsAnswersWhenSavingStops) {
  constexpr Duration kSpan = 100ms;
  SumsScript sim(with_sums(busy(small_plan(100), 2), 1));
  std::vector<Time> recent;
  std::int64_t most = 0;
  sim.fabric.drop(from({kW1}) & of_kind({Kind::kSummed}) & [&](const Packet& /*packet*/) {
    std::erase_if(recent, [&](Time sent) { return sim.world.now() - sent >= kSpan; });
    recent.push_back(sim.world.now());
    most = std::max(most, std::ssize(recent));
    return false;
  });
  sim.hosts.kill(kW0);
  sim.hosts.kill(kW2);
  sim.run_for(5 * kSpan);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(most, (kSpan / 1ms) * 5 / 4), "most");
}

/// A queue from one replica has passed for part of its path, and has put its clock ahead by half of that.
std::uint64_t misses_after(Duration queue, Duration wait) {
  std::uint64_t misses = 0;
  for (Duration phase = 0ms; phase < 100ms; phase += 20ms) {
    Simulation sim(small_plan(2));
    for (const NodeId node : sim.hosts.nodes()) {
      sim.world.host_clocks.of(node) = {};
    }
    sim.world.fabric.queueing = [queue](const Packet& packet) { return packet.from == kR1 ? queue : 0ms; };
    sim.run_for(2s + phase);
    sim.world.fabric.queueing = nullptr;
    sim.run_for(wait);
    sim.service.trust_all(sim.world.now());
    sim.service.overloaded = sim.service.swamped = true;
    sim.flood(Key{1}, 1.15, 30ms, 2);
    sim.run_for(60ms);
    misses += sim.service.figures.misses;
  }
  return misses;
}

// No time of an ingress counts twice, so it is unseen until the time has caught up with its old dates. Bug 6943.
TEST(KnownIssues, AFloodIsFlagged200MsAfterAClockWasFarAhead) {
  EXPECT_EQ(misses_after(560ms, 450ms), 0);
  const std::uint64_t misses = misses_after(560ms, 200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(misses, 0), "misses");
}

}  // namespace
}  // namespace tallycast::sim
