// Replicas that take sums, far from the aggregators.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

Plan many_pages() {
  Plan plan = small_plan(2);
  plan.cluster.variables[0].keys = 100'000;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{64} << 20U;
  plan.inspections_per_read = 1000;
  return with_sums(busy(std::move(plan), 300), 1);
}

/// Puts these nodes at a site of their own, this far from the rest each way.
void move_away(Script& sim, std::set<NodeId> site, Duration distance) {
  sim.fabric.queueing = [site = std::move(site), distance](const Packet& packet) {
    return site.contains(packet.from) == site.contains(packet.to) ? Duration{} : distance;
  };
}

TEST(FarSums, AReplicaBesideItsSwitchRestartsAndAdoptsRollups) {
  SumsScript sim(many_pages());
  move_away(sim, {kR0, kS0, kS1}, 150ms);
  sim.run_for(5s);
  sim.restart(kR0, Fate::kEmpty);
  ASSERT_TRUE(sim.run_until([&] { return sim.ready(kR0); }, 8s));
  // Only what is fetched from the aggregator is left.
  sim.fabric.drop(of_kind({Kind::kRollup}) & from({kS0, kS1, kR1}) & to({kR0}));
  sim.run_for(2s);
  const Time before = sim.world.now();
  EXPECT_TRUE(sim.run_until([&] { return sim.hosts.process(kR0).audit()->has_all_saved(before); }, 4s));
}

TEST(FarSums, AReadBesideTheSwitchWaitsForTheAggregator) {
  Plan plan = with_sums(small_plan(2), 1);
  plan.cluster.tuning.freshness_bound = 200ms;
  SumsScript sim(std::move(plan));
  move_away(sim, {kR0, kS0, kS1}, 25ms);
  sim.run_for(3s);
  int from_aggregator = 0;
  for (int read = 0; read < 10; ++read) {
    sim.hosts.replica(kR0).client()->read(0, {kKey},
                                          [&](const Answer& answer) { from_aggregator += answer.source != 0 ? 1 : 0; });
    sim.run_for(200ms);
  }
  EXPECT_EQ(from_aggregator, 10);
}

}  // namespace
}  // namespace tallycast::sim
