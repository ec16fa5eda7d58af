// Rollups, reads and catching up in six regions, whose paths lose one datagram in a thousand.
#include "sim/on_a_map.hpp"

namespace tallycast::sim {
namespace {

class SumsOnAMap : public OnAMap {
 public:
  /// The most pages that a rollup of all keys has.
  static constexpr std::size_t kPagesOfWhole = 120;

  /// Singapore has six replicas, and each other region one.
  explicit SumsOnAMap(int seed, double loss = 0.001, std::size_t entries = 200)
      : OnAMap(map_with(loss), plan_with(seed, entries)) {
    world.fabric.drop([this](const Packet& packet) {
      if (!places.same_region(packet.from, packet.to)) {
        requests += packet.kind() == Kind::kPageRequest ? 1 : 0;
        fetched += packet.kind() == Kind::kRollup && role_of(packet.to) == Role::kReplica ? 1 : 0;
      }
      return false;
    });
    run_for(1500ms + (seed * 100ms));
    requests = fetched = 0;
  }

  /// Until every replica is ready, and has all that was saved before now.
  void catch_up_within(Duration limit) {
    const auto is_level = [this, began = world.now()](NodeId node) {
      return hosts.process(node).status().ready && hosts.process(node).audit()->has_all_saved(began);
    };
    require("catch up", limit, [&] { return std::ranges::all_of(hosts.nodes(Role::kReplica), is_level); });
  }

  /// Stops the traffic.
  void converge_within(Duration limit) {
    world.publishing = false;
    const auto has_all = [this](NodeId node) {
      return hosts.replica(node).drained() && hosts.process(node).audit()->has_all_saved();
    };
    require("converge", limit, [&] { return std::ranges::all_of(hosts.nodes(Role::kReplica), has_all); });
    await_convergence(true);
  }

  /// As declared.
  [[nodiscard]] Duration to_nearest_witness(NodeId node) const {
    Duration least = Duration::max();
    for (const NodeId witness : {kW0, kW1, kW2}) {
      least = witness == node ? least : std::min(least, places.round_trip(node, witness));
    }
    return least;
  }

  /// These two count what has crossed between regions: requests for pages, and pages for one replica.
  std::size_t requests = 0;
  std::size_t fetched = 0;

 private:
  static Map map_with(double loss) {
    Map map = world_map(1);
    map.regions[kSingapore].replicas = 6;
    map.loss = loss;
    return map;
  }
  static Plan plan_with(int seed, std::size_t entries) {
    Plan plan = plan_on(map_with(0), Takes::kSums, 0);
    plan.seed = seed;
    plan.cluster.variables[0].keys = 60'000;
    plan.inspections_per_read = 1000;
    return busy(std::move(plan), entries);
  }
};

class MapSums : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(, MapSums, testing::Range(1, 5));

TEST_P(MapSums, OwnTotalsStayYoungAndConvergeWithNoPageFetchedAcrossAnOcean) {
  SumsOnAMap sim(GetParam());
  Duration oldest{};
  for (const Time end = sim.world.now() + 2s; sim.world.now() < end; sim.run_for(10ms)) {
    for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
      oldest = std::max(oldest, sim.hosts.replica(replica).client()->own_freshness().age.value());
    }
  }
  EXPECT_LE(oldest, 1200ms);
  sim.converge_within(kRecoveryBound);
  EXPECT_EQ(sim.requests, 0);
}

TEST_P(MapSums, OnlyTheWitnessThatIsNearestToAllSends) {
  SumsOnAMap sim(GetParam(), 0.001, 10);
  std::set<NodeId> senders;
  sim.world.fabric.drop(of_kind({Kind::kRollup}) & [&](const Packet& packet) {
    senders.insert(Frame(packet.bytes).sender());
    return false;
  });
  sim.run_for(4s);
  EXPECT_EQ(senders, std::set{kW1});
}

TEST_P(MapSums, AProofThatWaitsForTwoRepairsBringsNoSecondSender) {
  SumsOnAMap sim(GetParam(), 0);
  sim.run_for(1s);
  std::set<NodeId> senders;
  sim.world.fabric.drop([&senders](const Packet& packet) {
    if (packet.kind() == Kind::kRollup && role_of(packet.from) == Role::kWitness) {
      senders.insert(packet.from);
    }
    return false;
  });
  sim.run_for(sums::kRollupInterval + 100ms);
  ASSERT_EQ(senders.size(), 1U);
  for (int stall = 0; stall < 4; ++stall) {
    const Fabric::RuleId cut = sim.world.fabric.drop(to({*senders.begin()}) & of_kind({Kind::kDisk}));
    sim.run_for(400ms);
    sim.world.fabric.lift(cut);
    sim.run_for(700ms);
  }
  EXPECT_EQ(senders.size(), 1U);
}

TEST_P(MapSums, ARegionCatchesUpAfterACutBySharingWholeRollups) {
  SumsOnAMap sim(GetParam());
  sim.cut = kSingapore;
  sim.run_for(4s);
  sim.cut.reset();
  sim.fetched = 0;
  sim.catch_up_within(4s);
  EXPECT_LE(sim.fetched, 2 * SumsOnAMap::kPagesOfWhole);
  sim.converge_within(4s);
}

TEST_P(MapSums, ARegionThatRestartsSharesWholeRollups) {
  SumsOnAMap sim(GetParam());
  for (const NodeId replica : sim.nodes_in(kSingapore, Role::kReplica)) {
    sim.crash(replica, Fate::kEmpty);
    sim.hosts.start(replica);
    sim.run_for(20ms);
  }
  sim.catch_up_within(4s);
  EXPECT_LE(sim.fetched, 2 * SumsOnAMap::kPagesOfWhole);
}

TEST_P(MapSums, WhatARegionLosesTogetherCrossesTheOceanAboutOnce) {
  SumsOnAMap sim(GetParam());
  const std::uint64_t wholes = sim.hosts.sum(&Metrics::snapshots_installed);
  std::set<std::pair<std::uint64_t, std::uint32_t>> lost;
  sim.world.fabric.drop(of_kind({Kind::kRollup}) & [&](const Packet& packet) {
    const RollupPage page = parse<RollupPage>(packet.frame().body()).value();
    const bool is_lost = page.index % 4 == 3 && is_fabric(packet.from) && is_fabric(packet.to) &&
                         sim.places.region_of(packet.to) == kSingapore;
    return is_lost && (lost.emplace(page.rollup, page.index), true);
  });
  sim.run_for(2s);
  sim.converge_within(2s);
  EXPECT_GT(lost.size(), 50);
  EXPECT_LE(sim.fetched, 2 * lost.size());
  EXPECT_EQ(sim.hosts.sum(&Metrics::snapshots_installed), wholes);
}

TEST_P(MapSums, OwnTotalsGoOnWhenACoreIsLost) {
  SumsOnAMap sim(GetParam());
  for (const Role role : {Role::kSwitch, Role::kWitness, Role::kAggregator}) {
    for (const NodeId node : sim.nodes_in(GetParam() % 4, role)) {
      sim.hosts.kill(node);
    }
  }
  sim.run_for(500ms);
  sim.catch_up_within(2s);
  sim.run_for(1s);
  sim.converge_within(kRecoveryBound);
}

/// Every replica reads 40 times, and each read must be asked only of a nearest witness, and be answered by it. Returns
/// by how much the oldest answer's age exceeds its two round trips.
Duration read_everywhere(SumsOnAMap& sim) {
  std::size_t farther = 0;
  const Fabric::RuleId watch = sim.world.fabric.drop(of_kind({Kind::kQuery}) & [&](const Packet& packet) {
    const auto part = parse<Fragment<Kind::kQuery>>(packet.frame().body());
    const auto query = part && part->count == 1 ? parse<Query>(part->data) : std::nullopt;
    const bool is_read = query && query->ticket.read != 0;
    farther += is_read && sim.places.round_trip(packet.from, packet.to) > sim.to_nearest_witness(packet.from) ? 1 : 0;
    return false;
  });
  Duration beyond_light{};
  std::size_t answers = 0;
  const auto read = [&](NodeId replica) {
    // Both of Singapore's nearest witnesses are 173 ms away, and California is nearer to the next.
    const Duration proof = sim.places.region_of(replica) == kNetherlands ? 86ms : 74ms;
    sim.hosts.replica(replica).client()->read(0, {kKey}, [&, proof, asked = sim.world.now()](const Answer& answer) {
      answers += answer.source != 0 ? 1 : 0;
      beyond_light = std::max(beyond_light, answer.obtained - answer.current - (sim.world.now() - asked) - proof);
    });
  };
  for (int round = 0; round < 40; ++round, sim.run_for(25ms)) {
    std::ranges::for_each(sim.hosts.nodes(Role::kReplica), read);
  }
  sim.run_for(1s);
  sim.world.fabric.lift(watch);
  EXPECT_EQ(answers, 40 * sim.hosts.nodes(Role::kReplica).size());
  EXPECT_EQ(farther, 0);
  return beyond_light;
}

TEST(MapReads, GoToTheNearestWitnessOnceAndProveWhatLightAllows) {
  SumsOnAMap sim(1, 0, 600);
  const std::uint64_t repeated = sim.hosts.sum(&Metrics::reads_repeated);
  EXPECT_LE(read_everywhere(sim), 40ms);
  EXPECT_EQ(sim.hosts.sum(&Metrics::reads_repeated), repeated);
}

TEST(MapReads, StayWithTheNearestWitnessThroughLoss) {
  SumsOnAMap sim(1, 0.001, 600);
  read_everywhere(sim);
}

TEST(MapReads, TurnToTheNextWitnessWhenTheNearestDies) {
  SumsOnAMap sim(1, 0, 10);
  sim.hosts.kill(kW2);
  std::size_t answers = 0;
  for (int round = 0; round < 20; ++round, sim.run_for(50ms)) {
    sim.hosts.replica(sim.nodes_in(kNetherlands, Role::kReplica)[0])
        .client()
        ->read(0, {kKey}, [&](const Answer& answer) { answers += answer.source != 0 ? 1 : 0; });
  }
  sim.run_for(500ms);
  EXPECT_GE(answers, 18);
}

}  // namespace
}  // namespace tallycast::sim
