// The two threads of a replica that takes sums.
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

TEST(Owner, SignalsFlagsAndSavingGoOnWhileEveryFirstThreadIsStuck) {
  Watched sim(with_sums(busy(small_plan(3), 5), 3));
  for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
    sim.hosts.process(replica).thread(Thread::Lane::kExact).stall_until(sim.world.now() + 2s);
  }
  sim.run_for(1500ms);
  sim.expect_flags();
  EXPECT_GT(sim.hosts.replica(kR0).last_saved(), sim.world.now() - 30ms);
  EXPECT_EQ(sim.metrics(kR0).held_keys, 0);
  sim.run_for(500ms);
  sim.finish();
}

TEST(Owner, TheFirstThreadAdoptsEveryRollupAndSeldomWakes) {
  SumsScript sim(with_sums(busy(small_plan(3), 5), 3));
  const Metrics& first = sim.hosts.process(kR0).thread(Thread::Lane::kExact).contexts.front().metrics;
  const Metrics before = first;
  sim.run_for(10 * sums::kRollupInterval);
  EXPECT_GE(first.rollups_adopted - before.rollups_adopted, 9);
  EXPECT_EQ(first.repair_requests_sent, before.repair_requests_sent);
  EXPECT_LE(first.turns - before.turns, 80) << "in 400 ticks";
  sim.finish();
}

TEST(Owner, AReplicaThatCannotTakeItsPagesIsSentNoneUntilItCan) {
  SumsScript sim(with_sums(busy(small_plan(3), 5), 3));
  std::optional<Packet> page;
  sim.fabric.drop(of_kind({Kind::kRollup}) & from({kS0, kS1}) & to({kR0}) & [&page](const Packet& packet) {
    page = packet;
    return false;
  });
  ASSERT_TRUE(sim.run_until([&page] { return page.has_value(); }, 1s));
  sim.hosts.process(kR0).thread(Thread::Lane::kExact).stall_until(sim.world.now() + 3s);
  for (int copy = 0; copy < 5000; ++copy) {
    sim.hosts.deliver(page.value());
    sim.run_for(100us);
  }
  page.reset();
  sim.run_for(2s);
  EXPECT_FALSE(page.has_value());
  EXPECT_TRUE(sim.run_until([&page] { return page.has_value(); }, 1500ms));
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
