// Many replicas on one host, whose leaf stalls, dies or is cut off.
#include "sim/storm.hpp"
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// A switch goes on sending to a dead leaf for 1 s.
constexpr double kThreeStreams = 3.3;

void kill(Script& sim, NodeId node) {
  sim.service.doubt(node);
  sim.hosts.kill(node);
}

void stall_leaf(Script& sim) {
  for (const Duration length : {30ms, 120ms, 15ms}) {
    sim.hosts.process(kLeaf).pause(true);
    sim.run_for(length);
    sim.hosts.process(kLeaf).pause(false);
    sim.run_for(150ms);
  }
}

/// Starts a flood, and returns how many replicas flagged it. Any sound one that is late ends the test.
std::uint64_t flags_despite(Script& sim, Duration wait, const std::function<void()>& fault) {
  const std::uint64_t before = sim.service.figures.flags;
  // Without one of its ingresses it is still 1.15 times the threshold.
  sim.flood(Key{0}, 1.18, 30ms, sim.world.plan.topics.size());
  sim.run_for(wait);
  fault();
  sim.run_for(60ms - wait);
  return sim.service.figures.flags - before;
}

/// Every answer must be fresh, and the link must carry one stream for the host and next to no repairs.
void expect_one_copy(Storm& sim, Duration length) {
  sim.run_for(100ms);
  const Service::Figures before = sim.service.figures;
  const double extra = sim.extra;
  const std::uint64_t requests = sim.hosts.sum(&Metrics::repair_requests_sent);
  sim.run_for(length);
  EXPECT_GT(sim.service.figures.reads, before.reads);
  EXPECT_EQ(sim.service.figures.fresh_reads - before.fresh_reads, sim.service.figures.reads - before.reads);
  EXPECT_LE((sim.extra - extra) / sim.usual_bytes(length), 1.1);
  EXPECT_EQ(sim.hosts.sum(&Metrics::repair_requests_sent), requests);
  EXPECT_EQ(sim.lost, 0);
}

/// The parameter is how many milliseconds into a flood the fault comes.
class MidFlood : public testing::TestWithParam<int> {
 protected:
  MidFlood() { sim_.capacity = kThreeStreams; }

  std::uint64_t flags(const std::function<void()>& fault) { return flags_despite(sim_, GetParam() * 1ms, fault); }

  Storm sim_{50ms, with_second_leaf(crowded_plan())};
};

TEST_P(MidFlood, ALeafThatHasStalledDies) {
  stall_leaf(sim_);
  sim_.service.trust_all(sim_.world.now());
  EXPECT_EQ(flags([this] { kill(sim_, kLeaf); }), kSubscribers);
  expect_one_copy(sim_, 200ms);
}

TEST_P(MidFlood, ALeafDiesWhileAReplicaOnItsHostIsDead) {
  sim_.service.trust_all(sim_.world.now());
  kill(sim_, kR0);
  EXPECT_EQ(flags([this] { kill(sim_, kLeaf); }), kSubscribers - 1);
  expect_one_copy(sim_, 200ms);
}

TEST_P(MidFlood, TheLeafThatTookOverDiesToo) {
  Storm sim(50ms, with_second_leaf(with_second_leaf(crowded_plan())));
  sim.capacity = kThreeStreams;
  sim.service.trust_all(sim.world.now());
  kill(sim, kLeaf);
  sim.run_for(100ms);
  const NodeId in_use = sim.metrics(kSecondLeaf).subscribers > 0 ? kSecondLeaf : kThirdLeaf;
  EXPECT_EQ(flags_despite(sim, GetParam() * 1ms, [&] { kill(sim, in_use); }), kSubscribers);
  EXPECT_TRUE(sim.all_fresh());
  EXPECT_EQ(sim.lost, 0);
}

TEST_P(MidFlood, ALeafLosesItsLinkFromASwitch) {
  sim_.service.trust_all(sim_.world.now());
  EXPECT_EQ(flags([this] { sim_.fabric.drop(from({kS0}) & to({kLeaf})); }), kSubscribers);
  sim_.run_for(500ms);
  EXPECT_TRUE(sim_.all_fresh());
  EXPECT_EQ(sim_.lost, 0);
}

INSTANTIATE_TEST_SUITE_P(Leaves, MidFlood, testing::Values(0, 10, 17, 24), testing::PrintToStringParamName());

/// A host with two leaves, on a link with room for three streams. The first leaf has died.
class LeafIsDead : public testing::Test {
 protected:
  LeafIsDead() {
    sim_.capacity = kThreeStreams;
    sim_.service.trust_all(sim_.world.now());
    kill(sim_, kLeaf);
    sim_.run_for(100ms);
  }

  [[nodiscard]] std::uint64_t served_by(NodeId node) const { return sim_.metrics(node).subscribers; }

  Storm sim_{50ms, with_second_leaf(crowded_plan())};
};

TEST_F(LeafIsDead, ItsReplicasStayFreshAndGoHomeWithoutAGapWhenItIsBack) {
  expect_one_copy(sim_, 2200ms);
  EXPECT_EQ(served_by(kSecondLeaf), kOnHost);
  const std::uint64_t repairs = sim_.hosts.sum(&Metrics::repairs_served);
  sim_.restart(kLeaf, Fate::kEmpty);
  sim_.run_for(250ms);
  EXPECT_EQ(served_by(kLeaf), kOnHost);
  EXPECT_EQ(served_by(kSecondLeaf), 0);
  EXPECT_EQ(sim_.hosts.sum(&Metrics::repairs_served), repairs);
  sim_.expect_calm();
  sim_.finish();
}

/// The same with three leaves. Returns the one that has taken over.
NodeId lose_first_of_three(Storm& sim) {
  sim.capacity = kThreeStreams;
  sim.service.trust_all(sim.world.now());
  kill(sim, kLeaf);
  sim.run_for(100ms);
  return sim.metrics(kSecondLeaf).subscribers > 0 ? kSecondLeaf : kThirdLeaf;
}

TEST(Leaves, OneThatTookOverAndIsPausedIsReplaced) {
  Storm sim(50ms, with_second_leaf(with_second_leaf(crowded_plan())));
  const NodeId in_use = lose_first_of_three(sim);
  sim.service.doubt(in_use);
  sim.hosts.process(in_use).pause(true);
  sim.run_for(150ms);
  EXPECT_TRUE(sim.all_fresh());
  sim.hosts.process(in_use).pause(false);
  sim.run_for(500ms);
  expect_one_copy(sim, 200ms);
  sim.finish();
}

TEST(Leaves, OneThatTookOverAndCannotHearTheSwitchesIsLeft) {
  Storm sim(50ms, with_second_leaf(with_second_leaf(crowded_plan())));
  const NodeId in_use = lose_first_of_three(sim);
  sim.service.trust_all(kNever);
  sim.fabric.drop(from({kS0, kS1}) & to({in_use}));
  sim.run_for(800ms);
  EXPECT_TRUE(sim.all_fresh());
  sim.finish();
}

TEST_F(LeafIsDead, WhatTheSecondLeafLostCrossesTheLinkAboutOnce) {
  sim_.service.trust_all(kNever);
  const double before = sim_.extra;
  const Fabric::RuleId burst = sim_.fabric.drop(from({kS0, kS1}) & to({kSecondLeaf}) & counts());
  sim_.run_for(50ms);
  sim_.fabric.lift(burst);
  sim_.run_for(50ms);
  EXPECT_TRUE(sim_.all_fresh());
  EXPECT_LE(sim_.extra - before, 1.25 * sim_.usual_bytes(100ms));
}

TEST_F(LeafIsDead, NobodyBehindASecondLeafThatIsLateIsFreshOrFetches) {
  sim_.service.trust_all(kNever);
  const std::uint64_t requests = sim_.hosts.sum(&Metrics::repair_requests_sent);
  const Fabric::RuleId late = sim_.fabric.hold(from({kS0, kS1}) & to({kSecondLeaf}) & ~of_kind({Kind::kWelcome}));
  sim_.run_for(40ms);
  EXPECT_FALSE(sim_.fresh(kR1));
  sim_.fabric.lift(late);
  sim_.run_for(50ms);
  EXPECT_TRUE(sim_.all_fresh());
  EXPECT_EQ(sim_.hosts.sum(&Metrics::repair_requests_sent), requests);
}

TEST(Leaves, ASecondLeafServesPartialSubscribersAndThoseThatOnlyPublish) {
  Plan plan = with_second_leaf(crowded_plan());
  plan.cluster.variables[0].topics = 2;
  plan.cluster.tuning.trunk_bytes = 9000;
  for (std::size_t replica = 0; replica < kOnHost; ++replica) {
    plan.cluster.replicas[replica].serves_peers = false;
    plan.topics[replica] = replica % 3 == 0 ? std::vector<Topic>{} : std::vector{static_cast<Topic>(replica % 2)};
  }
  Script sim(std::move(plan));
  sim.service.trust_all(sim.world.now());
  kill(sim, kLeaf);
  sim.run_for(400ms);
  EXPECT_EQ(sim.metrics(kSecondLeaf).subscribers, kOnHost);
  const std::uint64_t repaired = sim.hosts.sum(&Metrics::repairs_served);
  sim.run_for(300ms);
  EXPECT_EQ(sim.hosts.sum(&Metrics::repairs_served), repaired);
  EXPECT_TRUE(sim.fresh(kR1) && sim.fresh(kR2));
  sim.finish();
}

TEST(Leaves, APartialSubscriberIsSoonFreshAfterItsLeafLostUpdatesAndManifests) {
  constexpr NodeId kPartial = replica_id(kOnHost - 1);
  Plan plan = crowded_plan();
  plan.cluster.variables[0].topics = 2;
  plan.cluster.replicas[index_of(kPartial)].serves_peers = false;
  plan.topics[index_of(kPartial)] = {Topic{0}};
  Script sim(std::move(plan));
  sim.run_for(200ms);
  const Fabric::RuleId burst = sim.fabric.drop(from({kS0}) & to({kLeaf}) & of_kind({Kind::kUpdate, Kind::kManifest}));
  sim.run_for(30ms);
  sim.fabric.lift(burst);
  sim.run_for(20ms);
  EXPECT_TRUE(sim.fresh(kPartial));
}

TEST(Leaves, APartialSubscriberFetchesAnUnsavedUpdateOfAnotherTopicFromItsPublisher) {
  constexpr NodeId kPartial = replica_id(kOnHost - 1);
  for (const bool leaf_runs : {true, false}) {
    Plan plan = with_second_leaf(crowded_plan());
    plan.background = Plan{}.background;
    plan.cluster.variables[0].topics = 2;
    plan.cluster.replicas[index_of(kPartial)].serves_peers = false;
    plan.topics[index_of(kPartial)] = {Topic{0}};
    Script sim(std::move(plan));
    if (!leaf_runs) {
      kill(sim, kLeaf);
    }
    sim.run_for(200ms);
    sim.fabric.drop(updates_of(kR0) & to({kW0, kW1, kW2}));
    sim.fabric.drop(counts() & to({kPartial}) & ~from({kR0, kLeaf, kSecondLeaf}));
    bool has_fetched = false;
    const Match repair = of_kind({Kind::kRepair}) & from({kR0}) & to({kPartial});
    sim.fabric.drop([&](const Packet& packet) {
      has_fetched = has_fetched || (repair(packet) && packet.frame().topic() == Topic{1});
      return false;
    });
    sim.publish(kR0, Key{19'999});
    sim.publish(kR0);
    sim.run_for(500ms);
    EXPECT_TRUE(has_fetched) << leaf_runs;
    EXPECT_EQ(sim.total(kPartial), Counts{}) << leaf_runs;
    sim.finish();
    EXPECT_EQ(sim.total(kPartial), kCounts) << leaf_runs;
  }
}

/// Whether a host that has lost an update which nobody keeps is fresh again within the limit.
bool is_fresh_from_snapshots(std::uint64_t seed, Duration limit) {
  constexpr NodeId kPublisher = replica_id(kOnHost + 1);
  Plan plan = busy(forgetful(with_second_leaf(crowded_plan())), 5);
  plan.seed = seed;
  Script sim(std::move(plan));
  kill(sim, kLeaf);
  sim.run_for(400ms);
  const Match to_host = [](const Packet& packet) { return on_host(packet.to); };
  const Fabric::RuleId lost = sim.fabric.drop(updates_of(kPublisher) & to_host);
  sim.hosts.replica(kPublisher).add(0, {kKey, kCounts});
  // The update leaves with the next tick, and must be lost wherever that falls.
  sim.run_for(sim.world.plan.cluster.tuning.tick + 5ms);
  sim.fabric.lift(lost);
  const std::uint64_t installed = sim.metrics(kR0).snapshots_installed;
  sim.fabric.drop(updates_of(kPublisher) & of_kind({Kind::kRepair}) & to_host);
  sim.run_for(25ms);
  const auto is_fresh = [&sim](NodeId replica) { return !on_host(replica) || sim.fresh(replica); };
  return sim.run_until([&] { return std::ranges::all_of(sim.hosts.nodes(Role::kReplica), is_fresh); }, limit) &&
         sim.metrics(kR0).snapshots_installed > installed;
}

TEST(Leaves, AHostThatLostWhatNobodyKeepsIsSoonFreshFromSnapshots) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    EXPECT_TRUE(is_fresh_from_snapshots(seed, 100ms)) << seed;
  }
}

TEST(Leaves, OneReplicaThatHasLostItsLeafCostsTheLinkOneCopy) {
  Storm sim(50ms, with_second_leaf(crowded_plan()));
  sim.capacity = kThreeStreams;
  sim.service.trust_all(sim.world.now());
  sim.service.doubt(kR2);
  sim.fabric.drop(from({kLeaf}) & to({kR2}));
  expect_one_copy(sim, 200ms);
}

// Without its leaf, the link would have to carry a stream for each replica. So meanwhile they owe only flags.
TEST(Leaves, AHostWithOneLeafAndANarrowLinkRecoversWhenTheLeafIsBack) {
  Storm sim(50ms);
  sim.service.trust_all(sim.world.now());
  sim.service.overloaded = true;
  EXPECT_EQ(flags_despite(sim, 10ms, [&] { kill(sim, kLeaf); }), kSubscribers);
  sim.run_for(150ms);
  sim.hosts.start(kLeaf);
  sim.expect_calm();
  sim.finish();
}

/// The same hosts with sums. Nothing but the light stream may enter the crowded one.
Plan crowded_with_sums() {
  Plan plan = busy(with_sums(crowded_plan(), 3), 20);
  plan.cluster.tuning.spread_over_switches = true;
  return plan;
}

/// The parameter is what happens to the host's only leaf, ten milliseconds into a flood.
class SumsBehindOneLeaf : public testing::TestWithParam<std::string_view> {};

TEST_P(SumsBehindOneLeaf, FlagInTimeAndConverge) {
  SumsScript sim(crowded_with_sums());
  std::size_t updates = 0;
  sim.fabric.drop(of_kind({Kind::kUpdate}) & [&updates](const Packet& packet) {
    updates += on_host(packet.to) ? 1 : 0;
    return false;
  });
  sim.service.trust_all(sim.world.now());
  const std::uint64_t usual = flags_despite(sim, 10ms, [] {});
  EXPECT_GE(usual, kSubscribers);
  sim.run_for(1500ms);
  const auto fault = [&sim] {
    sim.service.doubt(kLeaf);
    if (GetParam() == "dies") {
      sim.hosts.kill(kLeaf);
    } else if (GetParam() == "stalls") {
      sim.hosts.process(kLeaf).pause(true);
    } else {
      sim.fabric.hold(from({kS0, kS1}) & to({kLeaf}) & of_kind({Kind::kRates}));
    }
  };
  EXPECT_EQ(flags_despite(sim, 10ms, fault), usual);
  sim.run_for(500ms);
  EXPECT_EQ(updates, 0);
  sim.finish();
}

INSTANTIATE_TEST_SUITE_P(Leaves, SumsBehindOneLeaf, testing::Values("dies", "stalls", "is_late"),
                         [](const auto& fault) { return std::string(fault.param); });

TEST(Datagrams, NoneExceedsTheSettingWithUpdatesOrSumsThroughRestarts) {
  for (const bool sums : {false, true}) {
    Plan plan = small_plan(70);
    plan.cluster.variables[0].keys = 20'000;
    plan.cluster.tuning.datagram_bytes = kMinDatagramBytes;
    plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{2} << 20U;
    plan.inspections_per_read = 100;
    Script sim(busy(sums ? with_sums(std::move(plan), 2) : std::move(plan), 400));
    std::size_t largest = 0;
    sim.fabric.drop([&largest](const Packet& packet) {
      largest = std::max(largest, packet.bytes.size());
      return false;
    });
    sim.flood(Key{0}, 2, 30ms, 70);
    sim.restart(kW0, Fate::kEmpty);
    sim.restart(kR0, Fate::kEmpty);
    sim.finish();
    EXPECT_LE(largest, kMinDatagramBytes);
    EXPECT_GT(largest, kMinDatagramBytes - 100);
  }
}

}  // namespace
}  // namespace tallycast::sim
