// Other traffic must not crowd out the signals of a flood.

#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// Every tick of every replica also has 32 counts of this size, in a variable that has no limit.
std::uint64_t misses_beside_counts_of(std::uint64_t size) {
  constexpr std::size_t kReplicas = 16;
  constexpr std::uint32_t kKeys = 32;
  Plan plan = small_plan(kReplicas);
  plan.cluster.variables.push_back({.name = "other", .keys = kKeys});
  plan.cluster.tuning.aligned_ticks = true;
  plan.socket_room = 256;
  plan.background = [size](std::uint16_t /*replica*/, Time /*now*/, const auto& add) {
    for (std::uint32_t key = 0; key < kKeys; ++key) {
      add(1, Entry{Key{key}, {size, size}});
    }
  };
  Script sim(std::move(plan));
  sim.service.trust_all(sim.world.now());
  sim.service.overloaded = sim.service.swamped = true;
  for (std::uint32_t key = 1; key <= 4; ++key) {
    sim.flood(Key{key}, 1.15, 30ms, kReplicas);
    sim.run_for(60ms);
  }
  return sim.service.figures.misses;
}

// Each is split into a thousand records, whose frames would overflow the switches' sockets.
TEST(Crowding, HugeCountsOfAnotherVariableHideNoFlood) {
  EXPECT_EQ(misses_beside_counts_of(1ULL << 27U), 0);
  EXPECT_EQ(misses_beside_counts_of(1ULL << 50U), 0);
}

}  // namespace
}  // namespace tallycast::sim
