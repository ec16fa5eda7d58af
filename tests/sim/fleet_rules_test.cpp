// Among many switches and behind leaves, trouble must not multiply the datagrams that caused it.
#include "protocol/fast/lane/halves.hpp"
#include "protocol/nodes/ticker.hpp"
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

constexpr std::size_t kNeighbours = 8;
constexpr NodeId kL1 = node_id(Role::kLeaf, 1);

class FleetRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, FleetRules, testing::Values(1, 2));

bool is_behind_first_leaf(NodeId node) { return role_of(node) == Role::kReplica && index_of(node) < kNeighbours; }

Match pages() { return of_kind({Kind::kRollup}); }

void require(bool holds, const std::string& otherwise) {
  if (!holds) {
    throw Violation("P10", "{}", otherwise);
  }
}

class Counted : public SumsScript {
 public:
  using SumsScript::SumsScript;

  /// How many such datagrams are sent in that time.
  std::size_t count(const Match& match, Duration length) {
    std::size_t count = 0;
    const Fabric::RuleId counter = fabric.drop(match & [&count](const Packet&) { return ++count == 0; });
    run_for(length);
    fabric.lift(counter);
    return count;
  }
};

/// Eight replicas share the first leaf, and two the second.
class Fleet : public Counted {
 public:
  explicit Fleet(std::size_t entries) : Counted(plan_for(entries)) {}

  /// The first leaf loses every other page from now on.
  void lose_pages() {
    fabric.drop(pages() & to({kL0}) & [this](const Packet& one) { return is_fabric(one.from) && ++offered_ % 2 == 0; });
  }
  [[nodiscard]] std::size_t lost() const { return offered_ / 2; }

  void require_convergence(std::initializer_list<NodeId> replicas = {kR0, kR1}) {
    const std::uint64_t wholes = hosts.sum(&Metrics::snapshots_installed);
    world.publishing = false;
    run_for(50ms);
    const Time drained = world.now();
    run_for(kRecoveryBound);
    for (const NodeId replica : replicas) {
      require(hosts.process(replica).audit()->has_all_saved(drained), "a replica has stayed behind");
    }
    require(hosts.sum(&Metrics::snapshots_installed) == wholes, "a replica needed a whole rollup");
  }

 private:
  static Plan plan_for(std::size_t entries) {
    Plan plan = small_plan(kNeighbours + 2);
    plan.seed = FleetRules::GetParam();
    plan.cluster.switches.resize(8);
    plan.cluster.leaves.resize(2);
    plan.cluster.variables[0].keys = 200'000;
    plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{16} << 20U;
    plan.inspections_per_read = 1000;
    for (std::size_t index = 0; index < plan.topics.size(); ++index) {
      plan.cluster.replicas[index].leaf = index < kNeighbours ? 0 : 1;
    }
    return with_sums(busy(std::move(plan), entries), 3);
  }

  std::size_t offered_ = 0;
};

TEST_P(FleetRules, ThePagesThatALeafLosesAreFetchedAboutOnce) {
  Fleet sim(600);
  sim.lose_pages();
  const Match fetched = [](const Packet& one) {
    return is_behind_first_leaf(one.to) && !is_behind_first_leaf(one.from) && !is_fabric(one.from);
  };
  const std::size_t count = sim.count(pages() & fetched, 2s);
  EXPECT_GT(sim.lost(), 200U);
  require(2 * count < 3 * sim.lost(), fmt::format("{} pages were fetched for {} lost", count, sim.lost()));
  sim.require_convergence();
}

TEST_P(FleetRules, NeighboursTakeOverFromThoseThatAreDead) {
  Fleet sim(600);
  sim.lose_pages();
  for (std::size_t index = 2; index < kNeighbours; ++index) {
    sim.service.doubt(replica_id(index));
    sim.hosts.kill(replica_id(index));
  }
  sim.run_for(1s);
  sim.require_convergence();
}

TEST_P(FleetRules, NeighboursTakeOverFromThoseThatCannotFetch) {
  Fleet sim(600);
  sim.lose_pages();
  sim.fabric.drop(of_kind({Kind::kPageRequest}) & ~from({kR1, replica_id(5)}));
  sim.run_for(1s);
  sim.require_convergence({kR1, replica_id(5)});
}

TEST_P(FleetRules, AReplicaThatAloneLosesPagesGetsThemFromItsNeighbours) {
  Fleet sim(600);
  sim.fabric.drop(pages() & from({kL0}) & to({kR1}) &
                  [offered = 0](const Packet&) mutable { return ++offered % 3 == 0; });
  const Match from_elsewhere = [](const Packet& one) {
    return !is_behind_first_leaf(one.from) && !is_fabric(one.from);
  };
  require(sim.count(pages() & to({kR1}) & from_elsewhere, 2s) == 0, "it has fetched pages over the link");
  sim.require_convergence();
}

TEST_P(FleetRules, AReplicaThatMissesASwitchTakesRatesFromOnlyOneMore) {
  Fleet sim(1);
  sim.run_for(timers::kFastLapse);
  sim.fabric.drop(from({kS0}) & to({kR0}) & of_kind({Kind::kFastWelcome}));
  sim.run_for(500ms);
  const Match with_the_rest = ~from({kS0, kS1, switch_id(2), kL0, kL1}) & ~to({kS0, kS1, switch_id(2), kL0, kL1});
  const Match fast = (reports() & to({kR0})) | (of_kind({Kind::kFastHello}) & from({kR0}));
  require(sim.count(fast & with_the_rest, 1s) == 0, "it deals with all the switches");
}

TEST_P(FleetRules, AnswersThatAreOnlyLateBringNoRepeats) {
  Fleet sim(1);
  sim.run_for(timers::kLossAssumed + 100ms);
  // At every other beat or so, the replica then greets a third switch.
  for (int spell = 0; spell < 10; ++spell) {
    const Fabric::RuleId queue = sim.fabric.hold(from({kS0}) & to({kR0}) & of_kind({Kind::kFastWelcome}));
    sim.run_for(190ms);
    sim.fabric.lift(queue);
  }
  sim.run_for(timers::kFastLapse);
  sim.flood(Key{1}, 2, 30ms, kNeighbours + 2);
  require(sim.count(of_kind({Kind::kRatesAgain}) & to({kR0}), 100ms) == 0, "it takes the repeats");
}

TEST_P(FleetRules, ALeafPassesEachRepeatOnceForAllMetersAndSwitches) {
  Fleet sim(1);
  sim.flood(Key{1}, 2, 30ms, kNeighbours + 2);
  const std::size_t count = sim.count(of_kind({Kind::kRatesAgain}) & from({kL0}) & to({kR0}), 100ms);
  EXPECT_GE(count, 8U);
  require(count <= 12, fmt::format("{} repeats woke the replica", count));
}

TEST_P(FleetRules, ALeafGathersPagesThatAQueueHasTakenApart) {
  Fleet sim(3000);
  sim.service.overloaded = true;
  sim.fabric.set_path(kL0, {.bytes_per_s = 4e6, .queue_bytes = 4'000'000});
  const std::uint64_t before = sim.hosts.process(kL0).metrics().trains_sent;
  const std::size_t count = sim.count(pages() & from({kL0}), 1s);
  const std::uint64_t trains = sim.hosts.process(kL0).metrics().trains_sent - before;
  require(2 * trains < count, fmt::format("{} pages took {} trains", count, trains));
}

TEST_P(FleetRules, AReplicaThatCannotCatchUpStillSleepsThroughMostOfEachTick) {
  Fleet sim(3000);
  sim.service.overloaded = true;
  sim.service.doubt(kR0);
  sim.fabric.set_path(kR0, {.bytes_per_s = 3e6, .queue_bytes = 4'000'000});
  sim.fabric.drop(pages() & to({kR0}) & [offered = 0](const Packet&) mutable { return ++offered % 9 == 0; });
  sim.fabric.drop(of_kind({Kind::kPageRequest}) & from({kR0}));
  sim.run_for(1s);
  const std::uint64_t& turns = sim.hosts.replica(kR0).thread(Thread::Lane::kFast).contexts.front().metrics.turns;
  const std::uint64_t before = turns;
  sim.run_for(1s);
  require(turns - before < 400, fmt::format("its fast thread woke {} times", turns - before));
}

TEST_P(FleetRules, OnlyALastingQueueOnTheWayToAllSwitchesCostsAReplicaItsRealTime) {
  Fleet sim(1);
  sim.service.trust_all(kNever);
  const auto& ticker = dynamic_cast<const Ticker&>(sim.hosts.replica(kR0).thread(Thread::Lane::kFast).machine());
  const auto gives_way_after = [&](const Match& queued, Duration length) {
    sim.fabric.queueing = [&](const Packet& one) { return std::optional(queued(one) ? 15ms : 0ms); };
    sim.run_for(length);
    sim.fabric.queueing = nullptr;
    sim.run_for(200ms);
    return ticker.gives_way();
  };
  EXPECT_FALSE(gives_way_after(from({kS0}), 500ms));
  for (int spell = 0; spell < 5; ++spell) {
    require(!gives_way_after(from({kR0}), 30ms), "one pause was enough");
  }
  EXPECT_TRUE(gives_way_after(from({kR0}), 250ms));
  sim.run_for(timers::kLossKept);
  EXPECT_FALSE(gives_way_after(from({kR0}), 0ms));
}

TEST_P(FleetRules, AStallWhileHellosAreFrequentCostsNoRealTime) {
  Fleet sim(1);
  sim.service.trust_all(kNever);
  // A replica that has just started on so long a path greets every 25 ms.
  Duration wait = 3ms;
  sim.fabric.queueing = [&](const Packet& one) { return std::optional(from({kR0})(one) ? wait : 0ms); };
  sim.hosts.kill(kR0);
  sim.hosts.start(kR0);
  sim.run_for(500ms);
  wait = 18ms;
  sim.run_for(60ms);
  wait = 3ms;
  sim.run_for(200ms);
  const auto& ticker = dynamic_cast<const Ticker&>(sim.hosts.replica(kR0).thread(Thread::Lane::kFast).machine());
  require(!ticker.gives_way(), "one stall was enough");
}

TEST_P(FleetRules, AReplicaThatStarvesWithoutRealTimeTakesItBackForAWhile) {
  Fleet sim(1);
  sim.service.trust_all(kNever);
  const auto& ticker = dynamic_cast<const Ticker&>(sim.hosts.replica(kR0).thread(Thread::Lane::kFast).machine());
  sim.fabric.queueing = [](const Packet& one) { return std::optional(from({kR0})(one) ? 15ms : 0ms); };
  sim.run_for(500ms);
  require(ticker.gives_way(), "it kept real time");
  const auto gives_way_after = [&](Duration wait) {
    sim.hosts.process(kR0).pause(true);
    sim.run_for(wait);
    sim.hosts.process(kR0).pause(false);
    sim.run_for(500ms);
    return ticker.gives_way();
  };
  EXPECT_TRUE(gives_way_after(100ms));
  EXPECT_FALSE(gives_way_after(400ms));
  sim.run_for(timers::kLossKept);
  EXPECT_TRUE(ticker.gives_way());
}

TEST_P(FleetRules, AReplicaWhoseTicksWaitForACoreKeepsRealTimeBehindAQueue) {
  Fleet sim(1);
  sim.service.trust_all(kNever);
  const auto& ticker = dynamic_cast<const Ticker&>(sim.hosts.replica(kR0).thread(Thread::Lane::kFast).machine());
  sim.fabric.queueing = [](const Packet& one) { return std::optional(from({kR0})(one) ? 15ms : 0ms); };
  for (int spell = 0; spell < 20; ++spell) {
    sim.hosts.process(kR0).pause(true);
    sim.run_for(15ms);
    sim.hosts.process(kR0).pause(false);
    sim.run_for(85ms);
    require(!ticker.gives_way(), "it gave up real time on a full host");
  }
  sim.run_for(timers::kFastSilence);
  EXPECT_TRUE(ticker.gives_way());
}

TEST_P(FleetRules, ALongPathIsProbedOnlyWhileItMayBeAQueue) {
  Plan plan = small_plan(2);
  plan.seed = GetParam();
  Counted sim(with_sums(std::move(plan), 1));
  sim.service.trust_all(kNever);
  sim.world.host_clocks.of(kR0) = {};
  sim.fabric.set_path(kR0, {.round_trip = 6ms});
  sim.hosts.kill(kR0);
  sim.hosts.start(kR0);
  const Match hellos = of_kind({Kind::kFastHello}) & from({kR0}) & to({kS0});
  sim.run_for(18s);
  EXPECT_GE(sim.count(hellos, 1s), 35U);
  sim.run_for(2s);
  require(sim.count(hellos, 1s) <= 12, "it still probes");
}

TEST_P(FleetRules, ALeafLeavesOneThatKeepsPausingOnceAndThenOnlyIfItDies) {
  constexpr NodeId kBelow = node_id(Role::kLeaf, 2);
  Plan plan = small_plan(2);
  plan.seed = GetParam();
  plan.cluster.leaves = {{}, {}, {.leaf = 0}};
  std::ranges::for_each(plan.cluster.replicas, [](NodeSpec& replica) { replica.leaf = index_of(kBelow); });
  Counted sim(with_sums(busy(std::move(plan), 10), 1));
  sim.service.doubt(kL0);
  for (int spell = 0; spell < 8; ++spell) {
    sim.hosts.process(kL0).pause(true);
    sim.run_for(30ms);
    sim.hosts.process(kL0).pause(false);
    sim.run_for(300ms);
  }
  const std::uint64_t moves = sim.hosts.process(kBelow).metrics().leaf_moves;
  require(moves == 1, fmt::format("it has moved {} times", moves));
  sim.hosts.kill(kL0);
  const std::uint64_t published = sim.hosts.process(kR0).metrics().updates_published;
  EXPECT_TRUE(sim.run_until([&] { return sim.hosts.process(kR0).metrics().updates_saved > published; }, 100ms));
}

/// Enough replicas for the switches to halve the signals.
class Large : public Counted {
 public:
  explicit Large(std::size_t switches) : Counted(plan_for(switches)) {
    service.trust_all(world.now());
    service.overloaded = true;
  }

  void kill(std::initializer_list<NodeId> nodes) {
    for (const NodeId node : nodes) {
      service.doubt(node);
      hosts.kill(node);
    }
  }

  /// The weakest flood, so thin that no signal repeats it.
  void require_flag() {
    flood(Key{1}, 1.15, 30ms, world.plan.topics.size());
    run_for(50ms);
    if (!hosts.replica(kR0).has_flagged(Key{1})) {
      throw Violation("P8", "replica 0 has not flagged the flood");
    }
  }

 private:
  static Plan plan_for(std::size_t switches) {
    Plan plan = small_plan(Halves::kFewestReplicas);
    plan.seed = FleetRules::GetParam();
    plan.cluster.switches.resize(switches);
    return with_sums(std::move(plan), 3);
  }
};

TEST_P(FleetRules, TwoMetersOfALargeClusterGetOneCopyOfEachSignal) {
  Large sim(4);
  const auto copies = [&sim](NodeId meter) { return static_cast<double>(sim.count(signals() & to({meter}), 100ms)); };
  EXPECT_NEAR(copies(kA0), Halves::kFewestReplicas, 8);
  EXPECT_NEAR(copies(kA1), Halves::kFewestReplicas, 8);
  EXPECT_NEAR(copies(kA2), 2 * Halves::kFewestReplicas, 16);
}

TEST_P(FleetRules, AnyMeterAndAnySwitchOfALargeClusterMayDieAtOnce) {
  const std::size_t switches = 1 + GetParam();
  for (std::size_t dead = 0; dead < 3 * switches; ++dead) {
    Large sim(switches);
    sim.kill({aggregator_id(dead % 3), switch_id(dead / 3)});
    sim.require_flag();
  }
}

TEST_P(FleetRules, TheLastMeterOfALargeClusterGetsBothCopies) {
  Large sim(2);
  sim.kill({kA1, kA2});
  sim.run_for(timers::kMissedBeat + 10ms);
  sim.kill({kS0});
  sim.require_flag();
}

TEST_P(FleetRules, SignalsThatHaveOnlyOneWayGoToEveryMeter) {
  Large sim(2);
  sim.service.doubt(kS0);
  sim.service.doubt(kS1);
  sim.fabric.drop([](const Packet& one) {
    return role_of(one.from) == Role::kReplica && one.from != kR0 && one.to == switch_id(index_of(one.from) % 2);
  });
  sim.run_for(timers::kFastSilence);
  sim.kill({kA2});
  sim.require_flag();
}

}  // namespace
}  // namespace tallycast::sim
