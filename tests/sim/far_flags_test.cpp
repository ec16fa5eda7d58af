// P8 at the distances that it names.
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays. With an odd one two aggregators meter, and otherwise every replica does.
class FarFlags : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, FarFlags, testing::Range<std::uint64_t>(1, 5));

/// Every replica is this far from the switches, from its start.
void expect_flags_at(Duration distance) {
  Plan plan = busy(small_plan(4), 5);
  plan.seed = FarFlags::GetParam();
  plan.radius = 1us;
  Simulation sim(plan.seed % 2 == 1 ? with_sums(std::move(plan), 2) : std::move(plan));
  for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
    sim.world.fabric.set_path(replica, {.round_trip = 2 * distance});
  }
  sim.service.overloaded = true;
  sim.service.extra_delay = 2 * (distance - kPromisedDistance);
  sim.flood(Key{0}, 0.9, 1h, 4);
  sim.await_recovery(false);
  sim.run_for(kSettling);
  sim.service.trust_all(sim.world.now());
  for (std::uint32_t key = 1; key < kFloodKeys; ++key) {
    sim.flood(Key{key}, 1.15, 30ms, 1 + (key % 4));
    sim.run_for(sim.world.dice.between(20ms, 40ms));
  }
  sim.run_for(100ms);
  EXPECT_EQ(sim.service.figures.flags, 4 * (kFloodKeys - 1));
  sim.await_end_of_alerts();
}

TEST_P(FarFlags, ComeWithin50MsAt10Ms) { expect_flags_at(kPromisedDistance); }

// A delay of 24 ms is not reported, so it must cost no more than itself.
TEST_P(FarFlags, FartherReplicasAddOnlyTheirDelay) { expect_flags_at(24ms); }

}  // namespace
}  // namespace tallycast::sim
