// What a cluster with no traffic costs, and that it gives nothing up for that.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays, and picks what the replicas take.
class RestRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, RestRules, testing::Range<std::uint64_t>(0, 4));

class Resting : public Script {
 public:
  Resting() : Script(plan_for(RestRules::GetParam())) {
    publish(kR0);
    run_for(timers::kCalmAfter + 500ms);
  }

  [[nodiscard]] Freshness ask(NodeId replica) const { return hosts.replica(replica).ask().value_or(Freshness{}); }
  /// Like run_until(), but takers of sums keep reading.
  bool watch(NodeId replica, const std::function<bool(const Freshness&)>& done, Duration limit) {
    const auto look = [&] {
      if (SumsClient* const client = hosts.replica(replica).client(); client != nullptr && ready(replica)) {
        client->read(0, {kKey});
      }
      return done(ask(replica));
    };
    return run_until(look, limit);
  }
  void require_whole(NodeId replica, Duration length) {
    const auto is_whole = [](const Freshness& told) { return told.fresh && told.silent_publishers.empty(); };
    if (!watch(replica, is_whole, 5ms) || watch(replica, std::not_fn(is_whole), length)) {
      throw Violation("P10", "{} is stale, or misses a publisher that runs", name_of(replica));
    }
  }
  /// In the next two seconds.
  std::uint64_t count_writes() {
    const std::uint64_t before = metrics(kW1).disk_syncs;
    require_whole(kR1, 1s);
    require_whole(kR2, 1s);
    return metrics(kW1).disk_syncs - before;
  }

 private:
  static Plan plan_for(std::uint64_t seed) {
    Plan plan = small_plan(3);
    plan.seed = seed;
    if (seed % 4 == 1) {
      plan.cluster.variables[0].topics = 4;
      plan.cluster.replicas[1].serves_peers = false;
      plan.topics[1] = {{Topic{3}}};
    }
    plan.cluster.leaves.resize(seed % 4 == 2 ? 2 : 0);
    return seed % 4 == 3 ? with_sums(plan, 3) : plan;
  }
};

TEST_P(RestRules, AnIdleWitnessWritesOnceASecondAndAllStayFresh) {
  Resting sim;
  const std::uint64_t saved = sim.metrics(kR0).updates_saved;
  const std::uint64_t writes = sim.count_writes();
  EXPECT_LE(writes, 2U);
  // The Prometheus rule for stopped saving needs both to move.
  EXPECT_GT(writes, 0U);
  EXPECT_GE(sim.metrics(kR0).updates_saved - saved, 20U);
}

TEST_P(RestRules, AnIdleReplicaSeldomStoresItsMark) {
  Resting sim;
  MarkKeeper& marks = sim.hosts.replica(kR0).marks();
  std::vector<ReplicaMark> stored;
  marks.resume(marks.mark(), [&stored](const ReplicaMark& mark) { stored.push_back(mark); });
  marks.on_registered({.id = marks.mark().history});
  sim.publish(kR0);
  sim.run_for(timers::kCalmAfter + 1500ms);
  ASSERT_FALSE(stored.empty());
  EXPECT_EQ(std::exchange(stored, {}).back(), marks.mark());
  sim.run_for(3s);
  EXPECT_TRUE(stored.empty());
}

TEST_P(RestRules, TheFirstCountsAreSavedAtOnce) {
  Resting sim;
  sim.hosts.replica(kR0).add(0, {kKey, kCounts});
  sim.require_whole(kR2, 30ms);
  EXPECT_TRUE(sim.saved(kR0));
  sim.finish();
}

TEST_P(RestRules, ADeadPublisherIsNamedAsSoonAsEver) {
  Resting sim;
  sim.hosts.kill(kR0);
  const auto names_it = [](const Freshness& told) { return told.silent_publishers == std::vector<std::uint16_t>{0}; };
  EXPECT_TRUE(sim.watch(kR1, names_it, timers::kSilent + 10ms));
}

TEST_P(RestRules, APublisherWhoseRepeatsAreLostIsNeverSilent) {
  Resting sim;
  sim.fabric.drop(from({kR0}) & to({kS0}) & of_kind({Kind::kUpdate}));
  sim.require_whole(kR2, 1s);
}

TEST_P(RestRules, ANodeThatIsDeafToThePublishersSwitchStillHearsThem) {
  for (const NodeId deaf : {kR2, kW2}) {
    Resting sim;
    sim.fabric.drop(from({kS0}) & to({deaf}));
    sim.run_for(1s);
    const std::uint64_t before = sim.metrics(kR0).updates_saved;
    sim.require_whole(kR2, timers::kCalmAfter);
    if (sim.metrics(kR0).updates_saved - before < timers::kCalmAfter / timers::kHeartbeat * 3 / 4) {
      throw Violation("P10", "heartbeats are repeated, though {} cannot fetch those", name_of(deaf));
    }
  }
}

TEST_P(RestRules, AnswersStayFreshThroughTheDeathOfASwitchOrWitness) {
  for (const NodeId dead : {kS0, kS1, kW0, kW1, kW2}) {
    SCOPED_TRACE(name_of(dead));
    Resting sim;
    sim.hosts.kill(dead);
    sim.require_whole(kR2, 500ms);
    sim.finish();
  }
}

TEST_P(RestRules, TheClusterRestsAgainAfterAnyRestart) {
  for (const NodeId node : {kS0, kW0, kR1}) {
    Resting sim;
    sim.restart(node, Fate::kEmpty);
    sim.await_recovery();
    sim.run_for(timers::kCalmAfter + 1s);
    EXPECT_LE(sim.count_writes(), 2U) << name_of(node);
  }
}

TEST_P(RestRules, CallsAreRefusedSoonAfterTwoDisksStall) {
  Resting sim;
  sim.stall(kW1, 10s);
  sim.stall(kW2, 10s);
  sim.run_for(3s);
  if (sim.hosts.replica(kR0).publish({kKey, kCounts})) {
    throw Violation("P6", "a call is taken, though nothing could be saved for 3 s");
  }
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
