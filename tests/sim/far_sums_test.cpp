// Replicas that take sums, far from the aggregators.
#include <gtest/gtest-spi.h>

#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

Plan many_pages(std::size_t replicas = 2, std::size_t entries = 300) {
  Plan plan = small_plan(replicas);
  plan.cluster.variables[0].keys = 100'000;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{64} << 20U;
  plan.inspections_per_read = 1000;
  return with_sums(busy(std::move(plan), entries), 1);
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
  // Only what is fetched from the witness is left.
  sim.fabric.drop(of_kind({Kind::kRollup}) & from({kS0, kS1, kR1}) & to({kR0}));
  sim.run_for(2s);
  const Time before = sim.world.now();
  EXPECT_TRUE(sim.run_until([&] { return sim.hosts.process(kR0).audit()->has_all_saved(before); }, 4s));
}

TEST(FarSums, AReadBesideTheSwitchWaitsForTheWitness) {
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

/// The traffic stops at a point of the rollups' cycle that the seed picks.
class FarConvergence : public testing::TestWithParam<int> {
 protected:
  static Plan plan() {
    Plan plan = many_pages(4, 1000);
    plan.seed = GetParam();
    return plan;
  }

  /// Returns once all counts are saved.
  void stop_traffic() {
    sim_.run_for(5s + (GetParam() % 8 * 50ms));
    sim_.world.publishing = false;
    stopped_ = sim_.world.now();
    const auto has_drained = [this](NodeId replica) { return sim_.saved(replica); };
    ASSERT_TRUE(sim_.run_until([&] { return std::ranges::all_of(sim_.hosts.nodes(Role::kReplica), has_drained); }, 1s));
  }

  void expect_all_saved_after(Duration length) {
    const Time drained = sim_.world.now();
    sim_.run_for(length);
    for (const NodeId replica : sim_.hosts.nodes(Role::kReplica)) {
      EXPECT_TRUE(sim_.hosts.process(replica).audit()->has_all_saved(drained)) << index_of(replica);
    }
  }

  SumsScript sim_{plan()};
  Time stopped_;
};

INSTANTIATE_TEST_SUITE_P(, FarConvergence, testing::Range(101, 109));

TEST_P(FarConvergence, TakesUnderASecondWithTheSwitchesFarFromTheWitness) {
  move_away(sim_, {kR0, kS0, kS1}, 150ms);
  stop_traffic();
  expect_all_saved_after(stopped_ + kRecoveryBound - sim_.world.now());
}

TEST_P(FarConvergence, TakesUnderASecondWithEverySwitchDown) {
  move_away(sim_, {kR0, kR1}, 70ms);
  sim_.fabric.weather = {.loss = 0.01};
  stop_traffic();
  sim_.hosts.kill(kS0);
  sim_.hosts.kill(kS1);
  expect_all_saved_after(kRecoveryBound);
}

TEST(FarSums, BothKindsOfReplicaAgreeWithinASecondWhileTwoWitnessesAreDown) {
  for (const int seed : {101, 102, 103, 104, 105, 106}) {
    Plan plan = many_pages(4, 1000);
    plan.seed = seed;
    plan.cluster.replicas[1].takes = Takes::kUpdates;
    SumsScript sim(std::move(plan));
    move_away(sim, {kR0, kR1}, 70ms);
    sim.fabric.weather = {.loss = 0.01};
    sim.run_for(3s + (seed % 8 * 50ms));
    sim.hosts.kill(kW1);
    sim.hosts.kill(kW2);
    sim.run_for(200ms);
    sim.world.publishing = false;
    sim.run_for(kRecoveryBound);
    EXPECT_TRUE(sim.hosts.process(kR0).audit()->agrees_with(*sim.hosts.process(kR1).audit())) << seed;
  }
}

/// With `site` 250 ms away, `dead` are killed as the traffic stops. Whether the far replica 0, which takes sums, is
/// level with the near replica 1, which takes updates, a second later. Many runs are, so it tries up to 64.
bool converges_from_afar(const std::set<NodeId>& site, const std::set<NodeId>& dead) {
  constexpr std::array kPhases{50ms, 150ms, 250ms, 350ms, 0ms, 100ms, 200ms, 300ms};
  return std::ranges::all_of(std::views::iota(0U, 64U), [&](unsigned run) {
    const Duration phase = kPhases.at(run % kPhases.size());
    Plan plan = many_pages(4, 1000);
    plan.seed += run / kPhases.size();
    plan.cluster.replicas[1].takes = Takes::kUpdates;
    SumsScript sim(std::move(plan));
    move_away(sim, site, 250ms);
    sim.fabric.weather = {.loss = 0.01};
    sim.run_for(5s + phase);
    sim.world.publishing = false;
    for (const NodeId node : dead) {
      sim.hosts.kill(node);
    }
    sim.run_for(kRecoveryBound);
    return sim.hosts.process(kR0).audit()->agrees_with(*sim.hosts.process(kR1).audit());
  });
}

// A breach of P3 that is expected to fail: bug 1172 in journal/bugs.
TEST(KnownIssues, SumsConvergeWithinASecondWithTheSwitchesAtTheGreatestDistance) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(converges_from_afar({kR0, kS0, kS1}, {})), "converges_from_afar");
}

/// The far replica 0 takes sums, and the near replica 1 takes updates. The seed picks the point of the rollups' cycle.
class GreatestDistance : public testing::TestWithParam<int> {
 protected:
  static Plan plan() {
    Plan plan = many_pages(4, 1000);
    plan.seed += GetParam() / 8;
    plan.cluster.replicas[1].takes = Takes::kUpdates;
    return plan;
  }

  /// With `site` 250 ms away, kills `dead` as the traffic stops, and runs for a second.
  void stop(const std::set<NodeId>& site, const std::set<NodeId>& dead) {
    move_away(sim_, site, 250ms);
    sim_.fabric.weather = {.loss = 0.01};
    sim_.run_for(5s + (GetParam() % 8 * 50ms));
    sim_.world.publishing = false;
    for (const NodeId node : dead) {
      sim_.hosts.kill(node);
    }
    sim_.run_for(kRecoveryBound);
  }
  [[nodiscard]] bool agree() const {
    return sim_.hosts.process(kR0).audit()->agrees_with(*sim_.hosts.process(kR1).audit());
  }

  SumsScript sim_{plan()};
};

INSTANTIATE_TEST_SUITE_P(, GreatestDistance, testing::Range(16, 24));

// The last update takes half of the second to reach the witnesses. One that is lost on its way is saved later still.
TEST_P(GreatestDistance, WhatIsSavedCrossesToTheSwitchesInHalfASecond) {
  stop({kR0, kS0, kS1}, {});
  EXPECT_TRUE(sim_.hosts.process(kR0).audit()->has_all_saved(sim_.world.now() - 490ms));
}

TEST_P(GreatestDistance, SumsConvergeWithinASecondWithEverySwitchDown) {
  stop({kR0}, {kS0, kS1});
  EXPECT_TRUE(agree());
}

TEST_P(GreatestDistance, SumsConvergeWithinASecondWithTwoWitnessesDown) {
  stop({kR0}, {kW1, kW2});
  EXPECT_TRUE(agree());
}

}  // namespace
}  // namespace tallycast::sim
