// The ways that signals, sums and rises take on a map, and the time that they are dated by.
#include <ranges>

#include "protocol/nodes/ticker.hpp"
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

class RegionalWaysRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, RegionalWaysRules, testing::Values(1, 2));

void insist(bool holds, const std::string& otherwise, std::string_view promise = "P8") {
  if (!holds) {
    throw Violation(promise, "{}", otherwise);
  }
}

constexpr RegionId kHome = 0;
constexpr RegionId kNear = 1;
constexpr RegionId kFar = 2;
constexpr std::size_t kInRegion = 3;
/// One way, from a core to its last replica.
constexpr Duration kReach = 15ms;
/// The last replica of kHome.
constexpr NodeId kOutpost = replica_id(kInRegion - 1);

/// Each region has two switches, a meter and three replicas, numbered region by region. The witnesses are in kNear.
class ThreeRegions : public Simulation {
 public:
  explicit ThreeRegions(const std::function<void(Cluster&)>& change = [](Cluster&) {})
      : Simulation(plan_for(change)), places_(world.plan.cluster) {
    service.overloaded = true;
    for (const NodeId node : hosts.nodes()) {
      world.host_clocks.of(node) = {true, world.dice.between(-500us, 500us)};
    }
    world.fabric.map = [this](const Packet& one) {
      const bool is_longer = region_of(one.from) == kNear && region_of(one.to) == kHome;
      return Way{reach_of(one.from) + reach_of(one.to) + (places_.round_trip(one.from, one.to) / 2) +
                 (is_longer ? lengthened : 0ms)};
    };
    await_ready();
    run_for(timers::kLossAssumed + timers::kFastLapse);
    run_for(world.dice.between(0ms, timers::kFastBeat));
  }

  void await_ready() {
    const auto is_ready = [this](NodeId node) { return hosts.process(node).status().ready; };
    ASSERT_TRUE(run_until([&] { return std::ranges::all_of(hosts.nodes(Role::kReplica), is_ready); }, 10s));
  }
  static Duration reach_of(NodeId node) {
    return role_of(node) == Role::kReplica ? kReach * (index_of(node) % 3) / 2 : Duration{};
  }
  [[nodiscard]] RegionId region_of(NodeId node) const { return places_.region_of(node); }
  [[nodiscard]] std::vector<NodeId> nodes(RegionId region, Role role) const {
    std::vector<NodeId> found = hosts.nodes(role);
    std::erase_if(found, [&](NodeId node) { return region_of(node) != region; });
    return found;
  }
  [[nodiscard]] Match crossing() const {
    return [this](const Packet& one) { return region_of(one.from) != region_of(one.to); };
  }
  void kill(RegionId region, std::initializer_list<Role> roles) {
    for (const Role role : roles) {
      std::ranges::for_each(nodes(region, role), [this](NodeId node) { hosts.kill(node); });
    }
  }
  void start(RegionId region, Role role) {
    std::ranges::for_each(nodes(region, role), [this](NodeId node) { hosts.start(node); });
  }

  /// Evenly through those replicas. Any flag is false if its strength is at most 0.9.
  Key attack(const std::vector<NodeId>& ingresses, double strength, Duration length, std::optional<Key> key = {}) {
    std::vector<std::uint16_t> pool(ingresses.size());
    std::ranges::transform(ingresses, pool.begin(), index_of);
    const Duration now = world.now().time_since_epoch();
    const auto count = static_cast<std::uint16_t>(pool.size());
    world.attacks.push_back({.begin = now,
                             .end = now + length,
                             .key = key.value_or(Key{floods_++}),
                             .ingresses = count,
                             .replicas = count,
                             .bytes_per_s = bench::gbps_to_bytes_per_s(world.plan.threshold_gbps) * strength / count,
                             .strength = strength,
                             .pool = std::make_shared<const std::vector<std::uint16_t>>(std::move(pool))});
    return world.attacks.back().key;
  }
  /// The weakest flood that is promised a flag, which needs all of the region's replicas.
  Key attack(RegionId region) { return attack(nodes(region, Role::kReplica), 1.15, 30ms); }
  [[nodiscard]] bool has_flagged(Key key, RegionId region) const {
    return std::ranges::all_of(nodes(region, Role::kReplica),
                               [&](NodeId node) { return hosts.replica(node).has_flagged(key); });
  }
  void require_flagged(Key key, RegionId region) const {
    insist(has_flagged(key, region), fmt::format("region {} has not flagged key {} in time", region, raw(key)));
  }
  void require_flags(Key key, RegionId region, Duration within) {
    run_until([&] { return has_flagged(key, region); }, within);
    require_flagged(key, region);
  }
  /// The same as light takes from any replica of one to any of the other, and the rest of P8's 50 ms.
  [[nodiscard]] Duration prompt(RegionId from, RegionId to) const {
    return (2 * kReach) + (places_.round_trip(from, to) / 2) + 45ms;
  }
  std::size_t count(const Match& match, Duration length) {
    std::size_t count = 0;
    const Fabric::RuleId counter = world.fabric.drop(match & [&count](const Packet&) { return ++count == 0; });
    run_for(length);
    world.fabric.lift(counter);
    return count;
  }
  [[nodiscard]] bool says(NodeId node, std::string_view words) const {
    return std::ranges::any_of(hosts.process(node).status().problems,
                               [words](const std::string& one) { return one.find(words) != std::string::npos; });
  }
  /// A flood of 0.9 times the limit moves between the two, so a misdated one overlaps the other.
  void move_a_crowd_between(NodeId one, NodeId other) {
    const Key key{floods_++};
    for (int turn = 0; turn < 12; ++turn) {
      attack({turn % 2 == 0 ? one : other}, 0.9, 70ms, key);
      run_for(70ms);
    }
    run_for(500ms);
  }

  /// What the way from kNear to kHome takes beyond its half of the round trip.
  Duration lengthened{};

 private:
  static Plan plan_for(const std::function<void(Cluster&)>& change) {
    Plan plan = with_sums(small_plan(3 * kInRegion), 3);
    plan.seed = RegionalWaysRules::GetParam();
    Cluster& cluster = plan.cluster;
    cluster.switches.resize(6);
    const std::array names{"home", "near", "far"};
    for (std::vector<NodeSpec>* const role : {&cluster.switches, &cluster.aggregators, &cluster.replicas}) {
      for (std::size_t index = 0; index < role->size(); ++index) {
        (*role)[index].region = names.at(3 * index / role->size());
      }
    }
    std::ranges::for_each(cluster.witnesses, [](NodeSpec& witness) { witness.region = "near"; });
    cluster.paths = {{{"home", "near"}, 86ms}, {{"home", "far"}, 173ms}, {{"near", "far"}, 236ms}};
    change(cluster);
    return plan;
  }

  Places places_;
  std::uint32_t floods_ = 0;
};

TEST_P(RegionalWaysRules, EveryRegionFlagsAFloodAsSoonAsLightAllows) {
  ThreeRegions sim;
  for (const RegionId from : {kHome, kNear, kFar}) {
    for (const RegionId to : {kHome, kNear, kFar}) {
      sim.require_flags(sim.attack(from), to, sim.prompt(from, to));
    }
  }
}

TEST_P(RegionalWaysRules, AReplicaDealsOnlyWithItsOwnRegionAndIsNotLossyForItsDistance) {
  ThreeRegions sim;
  const Match of_replicas = [](const Packet& one) {
    return is_fast(one.kind()) && (role_of(one.from) == Role::kReplica || role_of(one.to) == Role::kReplica);
  };
  sim.attack(sim.hosts.nodes(Role::kReplica), 4, 1s);
  const Match repeats = of_kind({Kind::kRatesAgain}) & to({kOutpost});
  insist(sim.count(((of_replicas | reports()) & sim.crossing()) | repeats, 2s) == 0, "needless datagrams", "P10");
  // A replica that dozes greets its two switches up to a tick early.
  EXPECT_LE(sim.count(of_kind({Kind::kFastHello}) & from({kOutpost}), 1s), 24U);
  EXPECT_LE(sim.hosts.process(kOutpost).status().metric("clock_error_us"), 200U);
}

TEST_P(RegionalWaysRules, ASwitchOfEachRegionMayDieAtOnce) {
  ThreeRegions sim;
  for (const std::size_t index : {0U, 3U, 4U}) {
    sim.hosts.kill(switch_id(index));
  }
  sim.require_flags(sim.attack(kHome), kNear, sim.prompt(kHome, kNear));
  sim.require_flags(sim.attack(kNear), kFar, sim.prompt(kNear, kFar));
}

TEST_P(RegionalWaysRules, ARegionWithNoMeterOrNoSwitchUsesTheNearest) {
  for (const auto role : {&Cluster::aggregators, &Cluster::switches}) {
    ThreeRegions sim([role](Cluster& cluster) {
      std::erase_if(cluster.*role, [](const NodeSpec& node) { return node.region == "home"; });
    });
    sim.require_flags(sim.attack(kHome), kHome, sim.prompt(kHome, kNear) + 43ms);
    sim.require_flags(sim.attack(kHome), kFar, sim.prompt(kNear, kFar) + 43ms);
  }
}

TEST_P(RegionalWaysRules, WithNoAggregatorsEveryReplicaHearsTheWorld) {
  ThreeRegions sim([](Cluster& cluster) {
    cluster.aggregators.clear();
    std::ranges::for_each(cluster.replicas, [](NodeSpec& replica) { replica.takes = Takes::kUpdates; });
  });
  sim.require_flags(sim.attack(kHome), kFar, sim.prompt(kHome, kFar));
  sim.kill(kHome, {Role::kSwitch});
  sim.run_for(500ms);
  sim.require_flags(sim.attack(kHome), kHome, sim.prompt(kHome, kNear) + 43ms);
}

TEST_P(RegionalWaysRules, FloodsThatALostCoreTookWithItAreLateAndNotMissed) {
  for (const bool are_switches_lost : {true, false}) {
    for (const Duration after : {0ms, 35ms, 70ms}) {
      ThreeRegions sim;
      sim.run_for(after);
      // Its rise has passed the switches of kNear before anybody turns to those.
      const Key earlier = sim.attack(kNear);
      sim.run_for(50ms);
      are_switches_lost ? sim.kill(kHome, {Role::kSwitch, Role::kAggregator}) : sim.kill(kHome, {Role::kAggregator});
      const Key own = sim.attack(kHome);
      sim.require_flags(earlier, kHome, 150ms + 86ms + (2 * kReach) + 20ms);
      sim.require_flags(own, kHome, 5ms + (2 * kReach) + timers::kFastBeat);
      sim.require_flags(own, kFar, 118ms);
      EXPECT_TRUE(sim.says(kOutpost, are_switches_lost ? "No switch of home" : "No aggregator of home"));
    }
  }
}

TEST_P(RegionalWaysRules, AReplicaTurnsToAnotherRegionWithin150Milliseconds) {
  for (const Role lost : {Role::kSwitch, Role::kAggregator}) {
    ThreeRegions sim;
    for (int round = 0; round < 5; ++round) {
      sim.kill(kHome, {lost});
      insist(sim.count(signals() & from({kOutpost}) & sim.crossing(), 150ms) > 0, "it has not turned to another");
      sim.start(kHome, lost);
      sim.run_for(timers::kRecovered + 423ms);
      insist(sim.count(signals() & from({kOutpost}) & sim.crossing(), 200ms) == 0, "it has not returned", "P10");
    }
  }
}

TEST_P(RegionalWaysRules, ASecondAfterItsCoreReturnsAReplicaCostsWhatItDidBefore) {
  ThreeRegions sim;
  sim.kill(kHome, {Role::kAggregator});
  sim.run_for(500ms);
  const Fabric::RuleId loss =
      sim.world.fabric.drop(of_kind({Kind::kFastWelcome}) & from({switch_id(2)}) & to({kOutpost}));
  sim.run_for(timers::kFastBeat);
  sim.world.fabric.lift(loss);
  sim.run_for(300ms);
  sim.attack(kNear);
  const Match repeats = of_kind({Kind::kRatesAgain}) & to({kOutpost});
  insist(sim.count(repeats, 200ms) > 0, "a lossy stand-in sends no repeats");
  sim.start(kHome, Role::kAggregator);
  sim.run_for(1100ms);
  sim.attack(kNear);
  const Match from_abroad = reports() & to({kOutpost}) & sim.crossing();
  insist(sim.count([&](const Packet& one) { return repeats(one) || from_abroad(one); }, 500ms) == 0,
         "it still takes repeats, or another region's rates", "P10");
}

TEST_P(RegionalWaysRules, ACoreThatRestartsBeforeItIsMissedLosesNoFlood) {
  for (const Role lost : {Role::kSwitch, Role::kAggregator}) {
    ThreeRegions sim;
    for (int round = 0; round < 4; ++round) {
      sim.kill(kHome, {lost});
      const Key key = sim.attack(kHome);
      sim.run_for(45ms);
      sim.start(kHome, lost);
      sim.require_flags(key, kHome, 300ms);
      sim.run_for(timers::kRecovered + 237ms);
    }
  }
}

TEST_P(RegionalWaysRules, ASwitchWhoseOtherFramesComeIsNotLeftForOneLostAnswer) {
  ThreeRegions sim;
  Packet list;
  sim.count(
      reports() & from({kS0, kS1}) & to({kOutpost}) & [&list](const Packet& one) { return !(list = one).owner; }, 1s);
  std::size_t abroad = 0;
  const Time deaf_until = sim.world.now() + timers::kFastBeat;
  sim.world.fabric.drop(of_kind({Kind::kFastWelcome}) & to({kOutpost}) &
                        [&](const Packet&) { return sim.world.now() < deaf_until; });
  for (int tick = 0; tick < 50; ++tick) {
    sim.world.fabric.send(list);
    abroad += sim.count(of_kind({Kind::kFastHello}) & from({kOutpost}) & sim.crossing(), 10ms);
  }
  insist(abroad == 0, "it has turned to another region", "P10");
}

TEST_P(RegionalWaysRules, TheNextRegionStandsInIfTheNearestIsLostToo) {
  ThreeRegions sim;
  sim.kill(kNear, {Role::kSwitch, Role::kAggregator});
  sim.kill(kHome, {Role::kSwitch, Role::kAggregator});
  sim.require_flags(sim.attack(kHome), kHome, 550ms);
}

TEST_P(RegionalWaysRules, ACoreThatHasJustReturnedHidesNoFloodThatALostStandInTook) {
  for (const RegionId from : {kHome, kFar}) {
    for (const Duration after : {0ms, 35ms, 70ms}) {
      ThreeRegions sim;
      sim.kill(kHome, {Role::kSwitch, Role::kAggregator});
      sim.run_for(600ms + after);
      // What is known of it is on its way to kNear as that dies, and has passed kHome before that is back.
      const Key key = sim.attack(from);
      sim.run_for(from == kHome ? 40ms : 130ms);
      sim.kill(kNear, {Role::kSwitch, Role::kAggregator});
      sim.run_for(from == kHome ? 30ms : 70ms);
      sim.start(kHome, Role::kSwitch);
      sim.start(kHome, Role::kAggregator);
      sim.require_flags(key, kHome, 500ms);
    }
  }
}

TEST_P(RegionalWaysRules, AStandInThatHasJustRestartedGivesTheFloodsThatPassedWhileItWasDown) {
  for (const Duration after : {0ms, 35ms, 70ms}) {
    ThreeRegions sim;
    sim.kill(kNear, {Role::kSwitch, Role::kAggregator});
    sim.run_for(600ms + after);
    // Its sums reach both other regions while those have no meter.
    const Key key = sim.attack(kFar);
    sim.run_for(100ms);
    sim.kill(kHome, {Role::kSwitch, Role::kAggregator});
    sim.run_for(120ms);
    sim.start(kNear, Role::kSwitch);
    sim.start(kNear, Role::kAggregator);
    sim.require_flags(key, kHome, 500ms);
  }
}

TEST_P(RegionalWaysRules, NoFloodIsMissedAndNoCrowdCountsTwiceWhileACoreIsLostAndReturns) {
  ThreeRegions sim;
  sim.attack(sim.nodes(kHome, Role::kReplica), 0.9, 5s);
  sim.run_for(500ms);
  sim.kill(kHome, {Role::kSwitch, Role::kAggregator});
  sim.run_for(1s);
  // A new switch takes its meter to be on the way.
  sim.start(kHome, Role::kSwitch);
  for (int flood = 0; flood < 60; ++flood, sim.run_for(35ms)) {
    if (flood == 16) {
      sim.start(kHome, Role::kAggregator);
    }
    const RegionId from = flood % 4 == 3 ? kFar : kHome;
    sim.world.scheduler.after(sim.prompt(from, kNear) + 43ms,
                              [&sim, key = sim.attack(from)] { sim.require_flagged(key, kHome); });
  }
  sim.run_for(300ms);
}

TEST_P(RegionalWaysRules, EachSideOfACutFlagsWhatEntersItAndSaysWhatItLacks) {
  ThreeRegions sim;
  const NodeId meter = sim.nodes(kHome, Role::kAggregator).front();
  const std::vector<RegionStatus> before = sim.hosts.process(meter).status().regions;
  ASSERT_EQ(before.size(), 3U);
  EXPECT_TRUE(std::ranges::all_of(before, &RegionStatus::heard));
  EXPECT_NEAR(to_ms(before[kFar].round_trip.value_or(0ms)), 173, 1);

  sim.world.fabric.drop(sim.crossing() & [&sim](const Packet& one) {
    return sim.region_of(one.from) == kFar || sim.region_of(one.to) == kFar;
  });
  for (const Duration wait : {0ms, 200ms, 2000ms}) {
    sim.run_for(wait);
    sim.require_flags(sim.attack(kFar), kFar, sim.prompt(kFar, kFar));
    sim.require_flags(sim.attack(kHome), kNear, sim.prompt(kHome, kNear));
  }
  sim.kill(kNear, {Role::kAggregator});
  sim.run_for(500ms);
  const std::vector<RegionStatus> after = sim.hosts.process(meter).status().regions;
  EXPECT_TRUE(after[kHome].heard && !after[kNear].heard && !after[kFar].heard);
  EXPECT_EQ(after[kNear].cause, "no_meter");
  EXPECT_EQ(after[kFar].cause, "no_switch");
}

TEST_P(RegionalWaysRules, ARestartedReplicasSignalsCountBeforeItHasCaughtUp) {
  ThreeRegions sim;
  sim.world.fabric.drop(to({kOutpost}));
  sim.hosts.kill(kOutpost);
  sim.run_for(500ms);
  sim.hosts.start(kOutpost);
  sim.run_for(20ms);
  const Key key = sim.attack(kHome);
  sim.require_flags(key, kNear, sim.prompt(kHome, kNear));
  EXPECT_FALSE(sim.hosts.process(kOutpost).status().ready);
}

TEST_P(RegionalWaysRules, ALopsidedPathMisdatesNothing) {
  ThreeRegions sim;
  const NodeId other = sim.nodes(kNear, Role::kReplica).back();
  sim.lengthened = 30ms;
  sim.move_a_crowd_between(kOutpost, other);
  sim.require_flags(sim.attack({kOutpost, other}, 1.2, 30ms), kHome, sim.prompt(kNear, kHome) + sim.lengthened);
}

TEST_P(RegionalWaysRules, AClockThatIsNotSynchronisedIsNamedAndRaisesNoFalseFlag) {
  ThreeRegions sim;
  EXPECT_FALSE(sim.says(kOutpost, "clock"));
  // All of its round trip is in one direction.
  sim.world.fabric.queueing = [](const Packet& one) { return one.from == kOutpost ? 20ms : 0ms; };
  for (const NodeId node : {kR0, kOutpost}) {
    sim.world.host_clocks.of(node) = {.ahead = 3s};
    sim.hosts.kill(node);
    sim.hosts.start(node);
  }
  sim.await_ready();
  insist(sim.says(kR0, "not synchronised") && sim.says(kOutpost, "not synchronised"), "no clock is named", "P9");
  sim.move_a_crowd_between(kOutpost, kR1);
  // One that is beside its switches loses nothing, and a large flood shows through any.
  sim.require_flags(sim.attack({kR0, kR1}, 1.15, 30ms), kHome, sim.prompt(kHome, kHome));
  sim.require_flags(sim.attack({kOutpost}, 4, 100ms), kHome, 150ms);
}

TEST_P(RegionalWaysRules, AHostsClockThatBothSwitchesContradictIsNotBelieved) {
  for (const NodeId node : {kR0, kA0}) {
    ThreeRegions sim;
    sim.world.host_clocks.of(node).ahead = -1h;
    sim.run_for(500ms);
    sim.require_flags(sim.attack(kHome), kHome, sim.prompt(kHome, kHome));
    EXPECT_TRUE(sim.says(node, "contradict"));
  }
}

// A daemon's bound is half of the round trip to its time server, however good the clock is.
TEST_P(RegionalWaysRules, ATimeServerAtEachCoreIsEnoughForItsFarthestIngress) {
  ThreeRegions sim;
  for (const NodeId node : sim.hosts.nodes()) {
    sim.world.host_clocks.of(node) = {true, sim.world.dice.between(-100us, 100us),
                                      200us + ThreeRegions::reach_of(node)};
  }
  sim.run_for(2s);
  sim.require_flags(sim.attack(kHome), kFar, sim.prompt(kHome, kFar));
  sim.move_a_crowd_between(kOutpost, sim.nodes(kFar, Role::kReplica).back());
}

TEST_P(RegionalWaysRules, ATimeServerAcrossTheOceanHidesNoFloodOfTwiceTheLimit) {
  ThreeRegions sim;
  for (const NodeId node : sim.hosts.nodes()) {
    const RegionId region = sim.region_of(node);
    sim.world.host_clocks.of(node) = {true, (region - 1) * 2900us,
                                      5ms + (region * 44ms) + ThreeRegions::reach_of(node)};
  }
  sim.run_for(2s);
  sim.require_flags(sim.attack(sim.nodes(kFar, Role::kReplica), 2, 50ms), kFar, sim.prompt(kFar, kFar));
  sim.require_flags(sim.attack(sim.hosts.nodes(Role::kReplica), 2, 50ms), kHome, sim.prompt(kFar, kHome));
  sim.move_a_crowd_between(kOutpost, sim.nodes(kFar, Role::kReplica).back());
}

TEST_P(RegionalWaysRules, AClockThatIsAsWrongAsItsDaemonAllowsIsGivenUpWhereRoundTripsShowThat) {
  ThreeRegions sim;
  sim.world.host_clocks.of(kR0) = {true, 20ms, 44ms};
  sim.run_for(500ms);
  sim.move_a_crowd_between(kR0, kR1);
  EXPECT_TRUE(sim.says(kR0, "contradict"));
}

TEST_P(RegionalWaysRules, ASwitchesWrongClockMisleadsNobody) {
  ThreeRegions sim;
  sim.world.host_clocks.of(kS0).ahead = 1h;
  sim.run_for(500ms);
  sim.require_flags(sim.attack(kHome), kHome, sim.prompt(kHome, kHome));
}

TEST_P(RegionalWaysRules, ARegionGoesOnWhenNoHostIsSynchronisedAnyMore) {
  ThreeRegions sim(
      [](Cluster& cluster) { std::ranges::for_each(cluster.paths, [](PathSpec& path) { path.round_trip = 200us; }); });
  for (const NodeId node : sim.hosts.nodes()) {
    sim.world.host_clocks.of(node).synchronised = false;
  }
  sim.run_for(20s);
  sim.require_flags(sim.attack({kR0}, 2, 100ms), kFar, 100ms);
}

TEST_P(RegionalWaysRules, ARegionThatKeptItsOwnTimeDuringACutRaisesNoFalseFlagAsThatHeals) {
  ThreeRegions sim;
  for (const NodeId node : sim.hosts.nodes()) {
    sim.world.host_clocks.of(node).synchronised = sim.region_of(node) != kFar;
  }
  const Fabric::RuleId cut = sim.world.fabric.drop(sim.crossing() & [&sim](const Packet& one) {
    return sim.region_of(one.from) == kFar || sim.region_of(one.to) == kFar;
  });
  sim.run_for(20s);
  sim.world.scheduler.after(sim.world.dice.between(150ms, 300ms), [&] { sim.world.fabric.lift(cut); });
  const NodeId drifted = sim.nodes(kFar, Role::kReplica).front();
  sim.world.scheduler.after(400ms, [&] { sim.attack({drifted}, 4, 100ms, Key{1}); });
  sim.move_a_crowd_between(kR0, drifted);
  sim.require_flagged(Key{1}, kHome);
  sim.run_for(300ms);
  sim.require_flags(sim.attack(kHome), kFar, sim.prompt(kHome, kFar));
}

TEST_P(RegionalWaysRules, ARecordingRaisesNothingOnAMap) {
  ThreeRegions sim;
  std::vector<Packet> recording;
  const Fabric::RuleId recorder = sim.world.fabric.drop([&](const Packet& packet) {
    if (is_relayed(packet.kind())) {
      recording.push_back(packet);
    }
    return false;
  });
  sim.require_flags(sim.attack(kHome), kFar, sim.prompt(kHome, kFar));
  sim.world.fabric.lift(recorder);
  sim.run_for(1s);
  for (const Role role : {Role::kSwitch, Role::kAggregator, Role::kReplica}) {
    for (const NodeId node : sim.hosts.nodes(role)) {
      sim.hosts.kill(node);
      sim.hosts.start(node);
    }
  }
  sim.await_ready();
  std::ranges::for_each(recording, [&sim](const Packet& packet) { sim.world.fabric.send(packet); });
  sim.run_for(1s);
  EXPECT_EQ(sim.hosts.replica(kR0).flags().alerts(), 0U);
}

std::optional<Rumour> exchange(Simulation& sim, NodeId replica, const Rumour& own) {
  Thread& thread = sim.hosts.replica(replica).thread(Thread::Lane::kFast);
  return dynamic_cast<Ticker&>(thread.machine()).lane().exchange(own, thread.local_now());
}

/// Gives every replica routers, as far as the rumour goes.
void declare_routers(Simulation& sim, std::uint64_t revision = 1) {
  for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
    exchange(sim, replica, {.revision = revision});
  }
}

/// When rejoin_rivals() heals its cut.
constexpr Duration kRejoined = 5500ms;

/// While the cut lasts, the `rival` takes a router from the `owner`, which goes on signalling it until it hears of
/// that. The router has 0.7 of the limit, so the checker refuses any flag.
void rejoin_rivals(Simulation& sim, const Match& cut, NodeId owner, NodeId rival, const Rumour& news) {
  const auto signal_from_now = [&sim](NodeId replica) {
    const Duration now = sim.world.now().time_since_epoch();
    sim.world.attacks.push_back({.begin = now,
                                 .end = now + 1h,
                                 .key = Key{kFloodKeys - 1},
                                 .bytes_per_s = bench::gbps_to_bytes_per_s(sim.world.plan.threshold_gbps) * 0.7,
                                 .strength = 0.7,
                                 .pool = std::make_shared<const std::vector<std::uint16_t>>(1, index_of(replica))});
  };
  declare_routers(sim);
  sim.run_for(1s);
  const std::size_t of_owner = sim.world.attacks.size();
  signal_from_now(owner);
  const Fabric::RuleId rule = sim.world.fabric.drop(cut);
  Rumour told{.revision = 1};
  for (int poll = 0; poll < 80; ++poll, sim.run_for(100ms)) {
    told.merge({news.revision, told.stand_ins + news.stand_ins, told.forcings + (poll < 20 ? news.forcings : 0)});
    exchange(sim, rival, told);
    if (poll == 20) {
      signal_from_now(rival);
    } else if (poll == 45) {
      sim.world.fabric.lift(rule);
    }
    Duration& end = sim.world.attacks[of_owner].end;
    if (exchange(sim, owner, {}).value_or(Rumour{.revision = 1}) != Rumour{.revision = 1}) {
      end = std::min(end, sim.world.now().time_since_epoch());
    }
  }
  EXPECT_LT(Time(sim.world.attacks[of_owner].end), sim.world.now() - 2s) << "the rumour has not come";
}

constexpr std::array kNews{Rumour{.revision = 2}, Rumour{.stand_ins = 1}, Rumour{.forcings = 1}};

TEST_P(RegionalWaysRules, ARoutersTwoOwnersAreNotAddedUpWhenACutOfRegionsHeals) {
  for (const Rumour& news : kNews) {
    // One that loses only what goes to the owner's region lets its traffic out throughout.
    for (const bool is_one_way : {false, true}) {
      ThreeRegions sim;
      const Match cut = sim.crossing() & [&sim, is_one_way](const Packet& one) {
        return sim.region_of(one.to) == kHome || (!is_one_way && sim.region_of(one.from) == kHome);
      };
      rejoin_rivals(sim, cut, kOutpost, sim.nodes(kFar, Role::kReplica).back(), news);
      sim.require_flags(sim.attack(kHome), kFar, sim.prompt(kHome, kFar));
      sim.require_flags(sim.attack(kFar), kHome, sim.prompt(kFar, kHome));
    }
  }
}

TEST_P(RegionalWaysRules, ARoutersTwoOwnersAreNotAddedUpWhenTwoHalvesOfARegionRejoin) {
  for (const Rumour& news : kNews) {
    Plan plan = with_sums(small_plan(2), 2);
    plan.seed = GetParam();
    Watched sim(std::move(plan));
    sim.service.trust_all(kNever);
    const std::set half{kR0, kS0, kA0};
    rejoin_rivals(sim, (from(half) & ~to(half)) | (~from(half) & to(half)), kR0, kR1, news);
    sim.service.trust_all(sim.world.now());
    sim.expect_flags();
  }
}

TEST_P(RegionalWaysRules, NorAreTheyByAMeterThatStartsAsTheyRejoin) {
  for (const Rumour& news : kNews) {
    for (const Duration after : {-150ms, 0ms, 150ms}) {
      Plan plan = with_sums(small_plan(2), 2);
      plan.seed = GetParam();
      Watched sim(std::move(plan));
      sim.service.trust_all(kNever);
      sim.hosts.kill(kA0);
      sim.world.scheduler.after(kRejoined + after, [&sim] { sim.hosts.start(kA0); });
      const std::set half{kR0, kS0, kA0};
      rejoin_rivals(sim, (from(half) & ~to(half)) | (~from(half) & to(half)), kR0, kR1, news);
    }
  }
}

TEST_P(RegionalWaysRules, AMeterThatRestartsJustAfterAChangeCostsItsRegionNoFlood) {
  ThreeRegions sim;
  declare_routers(sim);
  sim.run_for(1s);
  declare_routers(sim, 2);
  sim.run_for(200ms);
  sim.hosts.kill(kA0);
  sim.hosts.start(kA0);
  for (int flood = 0; flood < 12; ++flood, sim.run_for(200ms)) {
    sim.require_flags(sim.attack(kHome), kHome, 300ms);
  }
}

TEST_P(RegionalWaysRules, WaitingForTheRumourCostsNoFlagUnlessThereWasNewsDuringACut) {
  ThreeRegions sim;
  declare_routers(sim);
  sim.run_for(1s);
  const Fabric::RuleId cut = sim.world.fabric.drop(sim.crossing());
  sim.run_for(3s);
  sim.world.fabric.lift(cut);
  sim.run_for(timers::kFastSilence);
  sim.require_flags(sim.attack(kFar), kHome, sim.prompt(kFar, kHome));

  // A deaf replica, one that restarts, and a whole region that turns to another, each just after a change.
  sim.world.fabric.drop(to({kR1}));
  sim.run_for(1s);
  std::uint64_t revision = 1;
  for (const NodeId lost : {kR0, kR0, kA0}) {
    exchange(sim, sim.nodes(kFar, Role::kReplica).back(), {.revision = ++revision});
    sim.run_for(600ms);
    sim.hosts.kill(lost);
    if (lost == kR0) {
      sim.run_for(2s);
      sim.hosts.start(lost);
      sim.run_for(20ms);
    }
    sim.require_flags(
        sim.attack(lost == kR0 ? sim.nodes(kHome, Role::kReplica) : std::vector{kR0, kOutpost}, 1.15, 30ms), kNear,
        250ms);
  }
}

/// Four switches in one region.
Plan with_four_switches(const std::array<const char*, 4>& sites) {
  Plan plan = with_sums(small_plan(4), 2);
  plan.seed = RegionalWaysRules::GetParam();
  plan.cluster.switches.resize(sites.size());
  for (std::size_t index = 0; index < sites.size(); ++index) {
    plan.cluster.switches[index].site = sites.at(index);
  }
  return plan;
}

TEST_P(RegionalWaysRules, ASiteOfTwoNeighbouringSwitchesMayDieAndNoFlagIsLate) {
  Watched sim(with_four_switches({"east", "east", "west", "west"}));
  for (const NodeId node : {kS0, kS1}) {
    sim.service.doubt(node);
    sim.hosts.kill(node);
  }
  sim.expect_flags();
}

TEST_P(RegionalWaysRules, EveryPairOfSitesGetsEveryList) {
  Watched sim(with_four_switches({"east", "east", "west", "west"}));
  sim.hosts.kill(kA1);
  std::map<NodeId, std::set<std::uint64_t>> lists;
  sim.fabric.drop(of_kind({Kind::kRatesLater}) & [&lists](const Packet& one) {
    lists[role_of(one.to) == Role::kReplica ? one.to : kA0].insert(Frame(one.bytes).tag());
    return false;
  });
  sim.run_for(2s);
  for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
    insist(lists[replica].size() + 1 >= lists[kA0].size(), "a replica misses lists");
  }
}

TEST_P(RegionalWaysRules, WithNoSitesFloodsAreLateAndNotMissedWhenTwoNeighboursDie) {
  Watched sim(with_four_switches({"", "", "", ""}));
  sim.service.trust_all(kNever);
  sim.hosts.kill(kS0);
  sim.hosts.kill(kS1);
  sim.flood(kVictim, 1.15, 30ms, 4);
  sim.run_for(250ms);
  for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
    insist(sim.hosts.replica(replica).has_flagged(kVictim), "the flood was missed");
  }
}

TEST_P(RegionalWaysRules, AReplicaThatWasLateInfersNoLoss) {
  Watched sim(with_four_switches({"", "", "", ""}));
  sim.service.trust_all(kNever);
  sim.run_for(timers::kLossAssumed + timers::kFastLapse);
  std::size_t needless = 0;
  const Match spares = from({switch_id(2), switch_id(3)}) & reports();
  sim.fabric.drop(to({kR0}) & (of_kind({Kind::kRatesAgain}) | spares) & [&](const Packet&) { return ++needless == 0; });
  for (const Duration late : {70ms, 130ms, 190ms, 450ms}) {
    sim.hosts.process(kR0).pause(true);
    sim.run_for(late);
    sim.hosts.process(kR0).pause(false);
    sim.run_for(230ms);
  }
  sim.flood(kVictim, 2, 30ms, 4);
  sim.run_for(100ms);
  EXPECT_TRUE(sim.hosts.replica(kR0).has_flagged(kVictim));
  insist(needless == 0, "it takes the repeats, or rates from more switches", "P10");
}

TEST_P(RegionalWaysRules, AFloodIsAddedUpThoughOneOfItsIngressesUsesAnotherRegionsCore) {
  ThreeRegions sim;
  const std::set core{kS0, kS1};
  sim.world.fabric.drop((from({kR1}) & to(core)) | (from(core) & to({kR1})));
  sim.run_for(1s);
  const Key key = sim.attack(kHome);
  sim.run_for(400ms);
  for (const RegionId region : {kHome, kNear, kFar}) {
    sim.require_flagged(key, region);
  }
  sim.move_a_crowd_between(kR0, kR1);
}

TEST_P(RegionalWaysRules, ARevisionDuringAnOutageDelaysNoFlagAfterIt) {
  for (const bool has_routers : {false, true}) {
    Plan plan = with_sums(small_plan(3), 2);
    plan.seed = GetParam();
    Watched sim(std::move(plan));
    sim.service.trust_all(kNever);
    const auto revise = [&](std::uint64_t revision) {
      has_routers ? declare_routers(sim, revision) : void(exchange(sim, kR0, {.revision = revision}));
      sim.run_for(3s);
    };
    revise(1);
    const Fabric::RuleId outage = sim.fabric.drop(to({kS0, kS1}));
    sim.run_for(2s);
    revise(2);
    sim.fabric.lift(outage);
    sim.run_for(200ms);
    sim.flood_through(kR1, kVictim, 4, 100ms);
    sim.run_for(50ms);
    insist(sim.hosts.replica(kR2).has_flagged(kVictim), "the meters wait for a rumour that concerns no ingress");
  }
}

TEST_P(RegionalWaysRules, ClocksThatAllStepBackRaiseNoFalseFlag) {
  for (const Duration step : {240ms, 250ms, 260ms, 270ms, 280ms, 290ms}) {
    ThreeRegions sim;
    for (const NodeId node : sim.hosts.nodes()) {
      sim.world.host_clocks.of(node).ahead -= step;
    }
    const Key key{kFloodKeys - 1};
    for (std::size_t turn = 0; turn < 30; ++turn, sim.run_for(31ms)) {
      sim.attack({replica_id(turn % kInRegion)}, 0.89, 31ms, key);
    }
    sim.run_for(1s);
    sim.require_flags(sim.attack(kHome), kHome, sim.prompt(kHome, kHome));
  }
}

TEST_P(RegionalWaysRules, ARegionWithNoIngressIsHeard) {
  ThreeRegions sim([](Cluster& cluster) {
    std::ranges::for_each(cluster.replicas | std::views::drop(2 * kInRegion), [](NodeSpec& it) { it.region = "near"; });
  });
  const NodeStatus status = sim.hosts.process(kA0).status();
  insist(std::ranges::all_of(status.regions, &RegionStatus::heard), "a sound region is called cut off", "P9");
}

TEST_P(RegionalWaysRules, SumsThatAreThinnedForAnotherKeeperAreReported) {
  ThreeRegions sim;
  for (const NodeId node : sim.hosts.nodes()) {
    sim.world.host_clocks.of(node).synchronised = sim.region_of(node) != kFar;
  }
  const Fabric::RuleId cut = sim.world.fabric.drop(sim.crossing() & [&sim](const Packet& one) {
    return sim.region_of(one.from) == kFar || sim.region_of(one.to) == kFar;
  });
  sim.run_for(5s);
  sim.world.fabric.lift(cut);
  sim.run_for(500ms);
  const Key key = sim.attack(sim.nodes(kNear, Role::kReplica), 2.5, 100ms);
  const NodeId far = sim.nodes(kFar, Role::kReplica).front();
  sim.run_for(500ms);
  ASSERT_FALSE(sim.hosts.replica(far).has_flagged(key));
  insist(sim.says(far, "The clocks of replica 0, 1, 2, 3, 4, 5"), "the thinned regions are not named", "P9");
}

}  // namespace
}  // namespace tallycast::sim
