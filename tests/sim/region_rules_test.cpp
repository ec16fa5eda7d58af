// The way from a publisher to the witnesses and back, between regions.
#include "sim/on_a_map.hpp"

namespace tallycast::sim {
namespace {

constexpr Duration kAckBound = 500ms;
/// From a heal, or a restart.
constexpr Duration kCatchUpBound = 4s;

template <typename... Args>
void demand(bool holds, std::string_view promise, fmt::format_string<Args...> what, Args&&... args) {
  if (!holds) {
    throw Violation(promise, what, std::forward<Args>(args)...);
  }
}

void demand_prompt_acks(OnAMap& sim, Duration length) {
  const Duration worst = sim.lags_for(length).back();
  demand(worst < kAckBound, "P10", "a count waits {} ms for its acknowledgment", worst / 1ms);
}

void settle(OnAMap& sim) {
  sim.require("drain", kCatchUpBound, [&] { return sim.lag() < 300ms; });
}

/// Counts the datagrams that are sent from now on.
std::shared_ptr<std::size_t> count(OnAMap& sim, Match match) {
  auto seen = std::make_shared<std::size_t>();
  sim.world.fabric.drop([seen, match = std::move(match)](const Packet& packet) {
    *seen += match(packet) ? 1 : 0;
    return false;
  });
  return seen;
}

Match between_regions(const OnAMap& sim) {
  return [&sim](const Packet& packet) { return !sim.places.same_region(packet.from, packet.to); };
}

Match from_replicas() {
  return [](const Packet& packet) { return role_of(packet.from) == Role::kReplica; };
}

/// The parameter seeds the clocks, delays and losses.
class RegionRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, RegionRules, testing::Values(1));

Plan seeded(const Map& map, Takes takes, double frames) {
  Plan plan = plan_on(map, takes, frames);
  plan.seed = RegionRules::GetParam();
  return plan;
}

OnAMap on_the_world(double frames) { return {world_map(1), seeded(world_map(1), Takes::kSums, frames)}; }

TEST_P(RegionRules, DistanceAndALittleLossAreNoTrouble) {
  OnAMap sim = on_the_world(8);
  settle(sim);
  const auto total = [&](std::uint64_t Metrics::* metric) { return sim.hosts.sum(metric); };
  const auto troubles = [&] {
    return total(&Metrics::updates_resent) + total(&Metrics::stamps_fetched) + total(&Metrics::switch_moves) +
           total(&Metrics::window_shrinks) + total(&Metrics::ticks_held);
  };
  const std::uint64_t troubles_before = troubles();
  const auto far_hellos = count(sim, of_kind({Kind::kHello}) & from_replicas() & between_regions(sim));
  const auto detours = count(sim, of_kind({Kind::kDetour}));
  const auto digests = count(sim, of_kind({Kind::kDigest}) & to({kR0}));
  const auto requests = count(sim, of_kind({Kind::kRepairRequest, Kind::kRangeRequest}));
  const auto updates = count(sim, of_kind({Kind::kUpdate}) & between_regions(sim));
  const std::uint64_t published = total(&Metrics::updates_published);
  demand_prompt_acks(sim, 3s);
  demand(troubles() == troubles_before && *far_hellos + *detours == 0, "P10", "distance is taken for trouble");
  demand(*digests <= 310, "P10", "a replica gets {} digests in 300 ticks", *digests);
  demand(*requests <= *updates / 400, "P10", "{} repairs are asked for, where one in 1,000 of {} is lost", *requests,
         *updates);
  demand(*updates <= kWitnesses * (total(&Metrics::updates_published) - published), "P10", "updates cross too often");
  sim.finish();
}

TEST_P(RegionRules, PathsThatAreLongerThanDeclaredCostOnlyTheirTime) {
  Map map = world_map(1);
  std::ranges::for_each(map.round_trips, [](int& round_trip) { round_trip /= 10; });
  OnAMap sim(map, seeded(map, Takes::kSums, 4), 10);
  settle(sim);
  const std::uint64_t resent = sim.hosts.sum(&Metrics::updates_resent);
  demand_prompt_acks(sim, 2s);
  EXPECT_EQ(sim.hosts.sum(&Metrics::updates_resent), resent);
  sim.finish();
}

TEST_P(RegionRules, ASwitchsDeathCostsLessThanAnotherJourney) {
  OnAMap sim = on_the_world(4);
  settle(sim);
  for (const RegionId region : {kNetherlands, kSingapore}) {
    sim.hosts.kill(sim.nodes_in(region, Role::kSwitch).front());
  }
  const auto abroad = count(sim, of_kind({Kind::kUpdate}) & from_replicas() & between_regions(sim));
  const Duration worst = sim.lags_for(1500ms).back();
  demand(worst < 600ms && *abroad == 0, "P10", "a count waits {} ms, and {} updates go abroad", worst / 1ms, *abroad);
  sim.finish();
}

/// Whether the replicas take sums, and how many leaves two of the regions have.
class RegionShapeRules : public testing::TestWithParam<std::tuple<bool, std::size_t>> {};

INSTANTIATE_TEST_SUITE_P(, RegionShapeRules, testing::Combine(testing::Bool(), testing::Values(0, 2)));

TEST_P(RegionShapeRules, ARegionThatWasCutOffDrains) {
  const bool takes_sums = std::get<0>(GetParam());
  Map map = world_map(1);
  map.regions[kSingapore].leaves = std::get<1>(GetParam());
  OnAMap sim(map, takes_sums ? Takes::kSums : Takes::kUpdates, 6);
  settle(sim);
  sim.cut = kSingapore;
  sim.run_for(2s);
  for (const NodeId node : sim.hosts.nodes(Role::kReplica)) {
    EXPECT_EQ(sim.lag(node) > kAckBound, sim.places.region_of(node) == kSingapore) << name_of(node);
  }
  sim.cut.reset();
  sim.require("drain", takes_sums ? kCatchUpBound / 2 : kCatchUpBound, [&] { return sim.lag() < kAckBound; });
  sim.finish();
}

TEST_P(RegionShapeRules, ARegionThatLosesItsCoreTurnsToTheNearestAndReturns) {
  Map map = world_map(1);
  map.regions[kNetherlands].leaves = map.regions[kTokyo].leaves = std::get<1>(GetParam());
  OnAMap sim(map, std::get<0>(GetParam()) ? Takes::kSums : Takes::kUpdates, 1);
  settle(sim);
  std::vector<NodeId> core = sim.nodes_in(kNetherlands, Role::kSwitch);
  core.push_back(kW2);
  for (const NodeId node : core) {
    sim.crash(node, Fate::kEmpty);
  }
  sim.run_for(2s);
  const auto is_dutch = from({sim.nodes_in(kNetherlands, Role::kReplica).front()}) & of_kind({Kind::kUpdate});
  const auto in_virginia = count(sim, is_dutch & to({kS0, kS1}));
  const auto elsewhere = count(sim, is_dutch & ~to({kS0, kS1}));
  demand_prompt_acks(sim, 500ms);
  EXPECT_GT(*in_virginia, 0);
  EXPECT_EQ(*elsewhere, 0);

  std::ranges::for_each(core, [&](NodeId node) { sim.hosts.start(node); });
  sim.require("recover", kCatchUpBound, [&] { return sim.is_ready(); });
  sim.run_for(500ms);
  const auto abroad = count(sim, of_kind({Kind::kUpdate}) & from_replicas() & between_regions(sim));
  demand_prompt_acks(sim, 500ms);
  demand(*abroad == 0, "P10", "{} updates still go abroad", *abroad);
  sim.finish();
}

TEST_P(RegionRules, AnEmptyWitnessPullsItsSnapshotAtHalfThePaceOfTheStreamFromTheStart) {
  OnAMap sim = on_the_world(40);
  settle(sim);
  sim.crash(kW2, Fate::kEmpty);
  sim.run_for(1500ms);
  const auto pages = count(sim, of_kind({Kind::kSnapshotPage}) & to({kW2}));
  sim.hosts.start(kW2);
  sim.require("send a snapshot", 1s, [&] { return *pages > 20; });
  sim.run_for(86ms);
  demand(*pages > 300, "P10", "only {} pages come in the first round trip", *pages);
  sim.require("recover", 2s, [&] { return sim.is_ready(); });
  EXPECT_EQ(sim.hosts.process(kW2).status().metric("snapshots_installed"), 1U);
}

/// The far region has one witness, which must fetch two seconds of the other's updates, and a replica that takes them.
TEST_P(RegionRules, ARegionRepairsFromAFarOneInThreeRoundTrips) {
  const Map map{{{2, 2, 1}, {1, 1, 1}}, {500}};
  Plan plan = seeded(map, Takes::kUpdates, 0);
  plan.cluster.variables[0].keys = 100'000;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{64} << 20U;
  plan.background = [all = random_background(plan, 8000)](std::uint16_t replica, Time now, const auto& add) {
    if (replica != index_of(kR0)) {
      all(replica, now, add);
    }
  };
  OnAMap sim(map, std::move(plan));
  sim.run_for(1s);
  sim.cut = 1;
  sim.run_for(2s);
  sim.cut.reset();
  sim.run_for(500ms);
  sim.world.publishing = false;
  sim.require("drain", 1s, [&] { return sim.hosts.replica(kR1).drained() && sim.hosts.replica(kR2).drained(); });
  const Time drained = sim.world.now();
  sim.require("converge", 1500ms, [&] { return sim.hosts.process(kR0).audit()->has_all_saved(drained); });
}

/// The parameter seeds the map and the faults.
class FaultsOnAMap : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, FaultsOnAMap, testing::Range<std::uint64_t>(1, 13));

TEST_P(FaultsOnAMap, LeaveExactTotals) {
  Dice dice(GetParam());
  Map map{.round_trips = {dice.pick({4, 74}), dice.pick({10, 86}), dice.pick({12, 153})},
          .spread = dice.pick<Duration>({0ms, 8ms}),
          .loss = dice.pick({0.0, 0.001, 0.02})};
  for (const std::size_t witnesses :
       dice.pick<std::array<std::size_t, 3>>({{1, 1, 1}, {1, 1, 1}, {2, 1, 0}, {3, 0, 0}})) {
    map.regions.push_back({1 + dice.below(2), witnesses, dice.pick({1U, 2U, 2U}), dice.pick({0U, 0U, 2U})});
  }
  Plan plan = plan_on(map, dice.pick({Takes::kSums, Takes::kUpdates}), 0.1);
  plan.seed = GetParam();
  OnAMap sim(map, std::move(plan));
  sim.cut = dice.chance(0.3) ? std::optional<RegionId>(dice.below(3)) : std::nullopt;
  Chaos chaos(sim);
  chaos.run(dice.between(200ms, 3s));
  sim.cut.reset();
  sim.heal();
  sim.require("recover", kCatchUpBound, [&] { return sim.is_ready() && sim.lag() < kAckBound; });
  sim.finish();
}

/// Two witnesses stand beside the first replica, and the second replica is far from them.
Map lopsided(int round_trip_ms) { return {{{1, 2}, {1, 1}}, {round_trip_ms}}; }

/// The simulator's own check of P4 then covers stamped updates.
double share_fresh(const Map& map, Takes takes) {
  OnAMap sim(map, seeded(map, takes, 0.1));
  sim.world.flawless = true;
  const NodeId reader = sim.nodes_in(0, Role::kReplica).front();
  sim.run_for(500ms);
  int fresh = 0;
  for (int read = 0; read < 100; ++read, sim.run_for(7ms)) {
    fresh += sim.hosts.replica(reader).ask().value_or(Freshness{}).fresh ? 1 : 0;
  }
  return fresh / 100.0;
}

TEST_P(RegionRules, NoAnswerIsFreshThatLacksWhatAFarSwitchHasStamped) {
  EXPECT_EQ(share_fresh(lopsided(60), Takes::kUpdates), 0);
  EXPECT_EQ(share_fresh(lopsided(240), Takes::kSums), 0);
}

TEST_P(RegionRules, ANearRegionLeavesAnswersFresh) {
  EXPECT_GT(share_fresh(lopsided(4), Takes::kUpdates), 0.9);
  EXPECT_GT(share_fresh(lopsided(40), Takes::kSums), 0.9);
}

}  // namespace
}  // namespace tallycast::sim
