// Overload in a whole cluster: what answers and status say while counts are held back, and what is flagged.
#include <gmock/gmock.h>

#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

constexpr std::uint32_t kKeys = 50'000;

Plan wide_plan(std::uint32_t topics) {
  Plan plan = small_plan(3);
  plan.cluster.variables[0].keys = kKeys;
  plan.cluster.variables[0].topics = topics;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{4} << 20U;
  plan.inspections_per_read = 1000;
  return plan;
}

void spray(Script& sim, NodeId replica, std::uint32_t step = 1) {
  for (std::uint32_t key = kFloodKeys; key < kKeys; key += step) {
    sim.hosts.replica(replica).add(0, {Key{key}, {64, 1}});
  }
}

std::set<std::string_view> causes(const Script& sim, NodeId node) {
  std::set<std::string_view> causes;
  for (const Weakness& weakness : sim.hosts.process(node).status().weaknesses) {
    causes.insert(weakness.cause);
  }
  return causes;
}

std::vector<std::string> problems(const Script& sim, NodeId node) { return sim.hosts.process(node).status().problems; }

TEST(Overload, AnswersStayFreshAndNameWhoHoldsCountsBackWhileAWeakFloodIsFlagged) {
  Script sim(wide_plan(1));
  sim.publish(kR0);
  sim.service.trust_all(sim.world.now());
  spray(sim, kR0);
  sim.flood(Key{0}, 1.15, 30ms, 3);
  sim.run_for(60ms);
  const Freshness during = sim.hosts.replica(kR1).ask().value();
  EXPECT_TRUE(during.fresh);
  EXPECT_EQ(during.holding_publishers, std::vector<std::uint16_t>{0});
  EXPECT_TRUE(causes(sim, kR0).empty());
  ASSERT_TRUE(sim.run_until([&] { return sim.saved(kR0); }, 2s));
  sim.run_for(20ms);
  EXPECT_TRUE(sim.hosts.replica(kR1).ask().value().holding_publishers.empty());
  EXPECT_EQ(sim.total(kR1, Key{kKeys - 1}), (Counts{64, 1}));
}

// The simulator fails a run that flags the crowd, or that misses the flood.
TEST(Overload, AfterAnOutageFloodsAreFlaggedDuringTheDrainAndTheBacklogIsNoFlood) {
  Script sim(busy(wide_plan(1), 300));
  sim.flood(Key{0}, 0.9, 1h, 3);
  sim.hosts.kill(kS0);
  sim.hosts.kill(kS1);
  sim.run_for(3s);
  EXPECT_TRUE(causes(sim, kR0).contains("no_switch"));
  EXPECT_LT(sim.metrics(kR0).unsaved_bytes, 32'000);
  // The backlog must pass a link of 200 updates a second, so that it lasts.
  spray(sim, kR0);
  sim.fabric.queueing = [&sim, free_at = Time{}, is_exact = from({kR0}) & counts()](const Packet& packet) mutable {
    return is_exact(packet) ? (free_at = std::max(free_at, sim.world.now()) + 5ms) - sim.world.now() : Duration{};
  };
  sim.hosts.start(kS0);
  sim.run_for(200ms);
  sim.service.trust_all(sim.world.now());
  sim.flood(Key{1}, 1.15, 30ms, 3);
  sim.run_for(60ms);
  EXPECT_GT(sim.metrics(kR0).held_keys, 0);
  sim.service.trust_all(kNever);
  sim.fabric.queueing = nullptr;
  sim.finish();
}

TEST(Overload, StalledDisksBlindNobodyAndAreToldFromMissingWitnesses) {
  Script sim(busy(wide_plan(1), 300));
  sim.stall(kW0, 3s);
  sim.stall(kW1, 3s);
  sim.run_for(1500ms);
  EXPECT_THAT(problems(sim, kR0), testing::Contains(testing::StartsWith("The witnesses answer but are far behind")));
  sim.flood(Key{0}, 2, 30ms, 3);
  sim.run_for(25ms);
  EXPECT_TRUE(sim.hosts.replica(kR1).has_flagged(Key{0}));
  sim.hosts.kill(kW0);
  sim.hosts.kill(kW1);
  sim.run_for(1s);
  EXPECT_THAT(problems(sim, kR0), testing::Contains(testing::StartsWith("Fewer than two witnesses")));
  EXPECT_TRUE(causes(sim, kR0).empty());
}

TEST(Overload, ManyTopicsShareFramesOfWhichAPartialSubscriberTakesOnlyItsOwnKeys) {
  Plan plan = wide_plan(kKeys);
  plan.cluster.replicas[2].serves_peers = false;
  plan.topics[2] = {Topic{raw(kKey)}};
  Script sim(std::move(plan));
  const std::uint64_t before = sim.metrics(kR0).updates_published;
  spray(sim, kR0, 25);
  sim.run_for(30ms);
  EXPECT_LT(sim.metrics(kR0).updates_published - before, 20);
  EXPECT_EQ(sim.metrics(kR1).entries_applied, 2000);
  EXPECT_EQ(sim.metrics(kR2).entries_applied, 1);
  EXPECT_EQ(sim.total(kR2), (Counts{64, 1}));
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
