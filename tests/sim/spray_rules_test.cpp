// The rules that bound what a spray or a full host costs a tick. The mutants folder takes each away in turn.
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays, and is the number of shards.
class SprayRules : public testing::TestWithParam<std::uint8_t> {};

INSTANTIATE_TEST_SUITE_P(, SprayRules, testing::Values(1, 2));

constexpr std::uint32_t kSprayedKeys = 100'000;

Plan sprayed_plan(std::size_t replicas) {
  Plan plan = with_sums(with_shards(small_plan(replicas), SprayRules::GetParam()), 1);
  plan.seed = SprayRules::GetParam();
  plan.cluster.variables[0].keys = kSprayedKeys;
  plan.inspections_per_read = 1000;
  return plan;
}

TEST_P(SprayRules, ManySmallAddsToOneKeyAreAFloodAmongLargerAddsToMany) {
  constexpr Key kFlooded{kFloodKeys};
  // With 64 bytes each, two ingresses bring 1.15 times the limit.
  constexpr int kAddsOfFlood = 11'230;
  Plan plan = sprayed_plan(2);
  plan.popular.assign(kFloodKeys, false);
  plan.popular.push_back(true);
  Watched sim(std::move(plan));
  bool floods = false;
  sim.world.spray = [&, dice = Dice(1)](std::uint16_t, Time, const auto& add) mutable {
    for (int left = kAddsOfFlood; left > 0; --left) {
      add(0, Entry{static_cast<Key>(kFloodKeys + 1 + dice.below(kSprayedKeys - kFloodKeys - 1)), {1500, 1}});
      if (floods) {
        add(0, Entry{kFlooded, {64, 1}});
      }
    }
  };
  const Fabric::RuleId outage = sim.fabric.drop(counts());
  sim.run_for(30ms);
  ASSERT_GT(sim.metrics(kR0).held_keys, 0U);
  floods = true;
  sim.run_for(40ms);
  if (!sim.hosts.replica(kR0).flags().has_flagged(kFlooded)) {
    throw Violation("P8", "a flood of small packets was lost in a spray");
  }
  sim.world.spray = nullptr;
  sim.fabric.lift(outage);
  sim.finish();
}

TEST_P(SprayRules, AReplicaWhoseTicksKeepEndingLateNamesItsOwnHostFirst) {
  Watched sim(busy(sprayed_plan(2), 5));
  sim.service.swamped = true;
  const auto starve = [&sim](Duration length) {
    sim.hosts.process(kR1).pause(true);
    sim.run_for(length);
    sim.hosts.process(kR1).pause(false);
    sim.run_for(500us);
  };
  const auto overload_at = [&sim](NodeId replica) {
    const std::vector<Weakness> all = sim.hosts.process(replica).status().weaknesses;
    return !all.empty() && all.front().cause == "overloaded" ? std::optional(all.front()) : std::nullopt;
  };
  starve(60ms);
  EXPECT_FALSE(overload_at(kR1)) << "one pause is no overload";
  starve(60ms);
  if (!overload_at(kR1)) {
    throw Violation("P9", "a replica does not say that it is overloaded");
  }
  EXPECT_TRUE(overload_at(kR1).value().unseen) << "its floods are only late";
  starve(800ms);
  EXPECT_FALSE(overload_at(kR1).value().unseen);
  for (const std::string& problem : sim.hosts.process(kR1).status().problems) {
    EXPECT_FALSE(problem.starts_with("No switch") || problem.starts_with("Switch")) << problem;
  }
  EXPECT_FALSE(overload_at(kR0));
  sim.await_full_detection();
}

}  // namespace
}  // namespace tallycast::sim
