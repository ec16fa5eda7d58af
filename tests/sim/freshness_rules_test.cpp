// What keeps an answer from being fresh, beside its age. The mutants folder takes each rule away in turn.
#include <gtest/gtest-spi.h>

#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// An odd parameter makes the replicas take sums.
class FreshnessRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, FreshnessRules, testing::Values(1, 2, 3, 4));

using Publishers = std::vector<std::uint16_t>;

constexpr std::uint32_t kKeys = 400'000;

Plan plan_for(std::size_t replicas) {
  Plan plan = small_plan(replicas);
  plan.seed = FreshnessRules::GetParam();
  plan.cluster.variables[0].keys = kKeys;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{4} << 20U;
  plan.cluster.tuning.witness_log_bytes = std::size_t{16} << 20U;
  plan.inspections_per_read = 1000;
  return plan.seed % 2 == 1 ? with_sums(std::move(plan), 1) : plan;
}

Freshness answer_of(const Script& sim, NodeId replica) {
  return sim.hosts.replica(replica).ask().value_or(Freshness{});
}

/// A failure in the form that the mutants look for.
void require_stale_for(Script& sim, Duration length) {
  if (sim.run_until([&] { return sim.fresh(kR0); }, length)) {
    throw Violation("P4", "replica 0 gives a fresh answer");
  }
}

void add_keys(Script& sim, NodeId replica, std::uint32_t keys) {
  for (std::uint32_t key = kFloodKeys; key < kFloodKeys + keys; ++key) {
    sim.hosts.replica(replica).add(0, {Key{key}, {1000 + (key % 500), 1}});
  }
}

/// Gives the replica far more than its window takes in half a second.
void overfill(Script& sim, NodeId replica) { add_keys(sim, replica, kKeys - kFloodKeys); }

TEST_P(FreshnessRules, ThoseWhoHoldCountsBackAreMissingLikeTheSilent) {
  Script sim(plan_for(5));
  sim.hosts.kill(replica_id(4));
  sim.run_for(timers::kSilent);
  overfill(sim, kR1);
  sim.run_for(40ms);
  EXPECT_TRUE(sim.fresh(kR0)) << "two of five are missing";
  overfill(sim, kR2);
  sim.run_for(40ms);
  require_stale_for(sim, 50ms);
  EXPECT_EQ(answer_of(sim, kR0).holding_publishers, (Publishers{1, 2}));
  EXPECT_EQ(answer_of(sim, kR0).silent_publishers, Publishers{4});
  EXPECT_TRUE(sim.run_until([&] { return sim.fresh(kR0); }, kDrainBound));
}

/// Demands that answers are fresh for a while, and that each names replica 1.
void require_named_for(Script& sim, Duration length) {
  bool was_fresh = false;
  const auto lacks_name = [&] {
    const Freshness said = answer_of(sim, kR0);
    was_fresh = was_fresh || said.fresh;
    return said.fresh && said.holding_publishers.empty() && said.silent_publishers.empty();
  };
  if (sim.run_until(lacks_name, length)) {
    throw Violation("P4", "replica 0 lacks old counts of replica 1, and does not name it");
  }
  EXPECT_TRUE(was_fresh);
}

TEST_P(FreshnessRules, WithSumsAPublisherIsNamedUntilItsLateCountsAreSaved) {
  for (const bool was_silent : {true, false}) {
    Script sim(with_sums(plan_for(3), 1));
    sim.hosts.process(kR1).pause(was_silent);
    sim.run_for(500ms);
    add_keys(sim, kR1, was_silent ? 1 : 5000);
    sim.stall(kW1, 90ms);
    sim.stall(kW2, 90ms);
    sim.hosts.process(kR1).pause(false);
    sim.run_for(30ms);
    require_named_for(sim, 55ms);
    EXPECT_EQ(sim.metrics(kR1).held_keys, 0);
    EXPECT_TRUE(sim.run_until([&] { return sim.saved(kR1); }, 30ms));
    sim.run_for(30ms);
    EXPECT_EQ(answer_of(sim, kR0).holding_publishers, Publishers{});
    EXPECT_EQ(answer_of(sim, kR0).silent_publishers, Publishers{});
  }
}

TEST_P(FreshnessRules, APublisherIsNamedUntilAllOfALateTickHasCome) {
  Script sim(plan_for(3));
  add_keys(sim, kR1, 2000);
  sim.hosts.process(kR1).pause(true);
  sim.run_for(500ms);
  const std::uint64_t first = sim.metrics(kR1).updates_published + 1;
  sim.fabric.drop(updates_of(kR1) & [&](const Packet& packet) {
    return sim.world.histories[0].count_of(Update::open(packet.frame()).value().header.id.number) > first;
  });
  sim.hosts.process(kR1).pause(false);
  require_named_for(sim, 80ms);
  EXPECT_GT(sim.metrics(kR1).updates_published, first);
  sim.finish();
}

enum class Outage : std::uint8_t { kLosesAll, kLosesTheFirst, kQueuesAll };

/// Replica 1 is cut off while the switches and the reader restart. Then its old updates arrive, but it gets no
/// receipts, and so goes on holding counts back. Returns whether a fresh answer fails to name it.
bool goes_unnamed_after(Outage outage, Plan plan) {
  Script sim(std::move(plan));
  const NodeId reader = sim.world.plan.cluster.aggregators.empty() ? kR0 : kW0;
  const Match sent = from({kR1}) & counts();
  const Match queued = from({kR1}) & of_kind({Kind::kUpdate, Kind::kManifest, Kind::kRepair, Kind::kSnapshotPage});
  const Fabric::RuleId cut = outage == Outage::kQueuesAll ? sim.fabric.hold(queued) : sim.fabric.drop(sent);
  sim.publish(kR1);
  if (outage == Outage::kLosesTheFirst) {
    const std::uint64_t lost = sim.metrics(kR1).updates_published;
    sim.fabric.drop(sent & [&sim, lost, end = sim.world.now() + 1250ms](const Packet& packet) {
      return sim.world.now() < end &&
             sim.world.histories[0].count_of(Update::open(packet.frame()).value().header.id.number) <= lost;
    });
    sim.fabric.lift(cut);
  }
  for (std::uint32_t key = kFloodKeys; key < kFloodKeys + 4; ++key) {
    sim.publish(kR1, Key{key});
  }
  sim.fabric.drop(to({kR1}) & of_kind({Kind::kDigest}));
  sim.run_for(1s);
  sim.publish(kR1);
  for (const NodeId node : {kS0, kS1, reader}) {
    sim.restart(node, Fate::kKept);
  }
  sim.run_for(300ms);
  if (outage != Outage::kLosesTheFirst) {
    sim.fabric.lift(cut);
  }
  bool was_fresh = false;
  const bool is_unnamed = sim.run_until(
      [&] {
        const Freshness said = answer_of(sim, kR0);
        was_fresh = was_fresh || said.fresh;
        return said.fresh && said.holding_publishers.empty() && said.silent_publishers.empty();
      },
      500ms);
  EXPECT_TRUE(was_fresh);
  EXPECT_GT(sim.metrics(kR1).held_keys, 0);
  sim.finish();
  return is_unnamed;
}

TEST_P(FreshnessRules, ARestartedReaderNamesAPublisherThatResendsOldUpdates) {
  for (const Outage outage : {Outage::kLosesAll, Outage::kLosesTheFirst}) {
    SCOPED_TRACE(static_cast<int>(outage));
    Plan plan = small_plan(3);
    plan.seed = GetParam();
    if (plan.seed % 2 == 1) {
      plan = with_sums(std::move(plan), 1);
    }
    EXPECT_FALSE(goes_unnamed_after(outage, plan));
    plan.cluster.variables[0].topics = 2;
    plan.cluster.replicas[0].serves_peers = false;
    plan.topics[0] = {Topic{0}};
    EXPECT_FALSE(goes_unnamed_after(outage, plan)) << "with some of the topics";
  }
}

TEST_P(FreshnessRules, ARestartedReaderNamesAPublisherWhoseUpdatesWaitedOnTheWayToTheSwitch) {
  Plan plan = small_plan(3);
  plan.seed = GetParam();
  if (plan.seed % 2 == 1) {
    plan = with_sums(std::move(plan), 1);
  }
  EXPECT_FALSE(goes_unnamed_after(Outage::kQueuesAll, plan));
  plan.cluster.variables[0].topics = 2;
  plan.cluster.replicas[0].serves_peers = false;
  for (const Topic topic : {Topic{0}, Topic{1}}) {
    plan.topics[0] = {topic};
    EXPECT_FALSE(goes_unnamed_after(Outage::kQueuesAll, plan)) << "with topic " << raw(topic);
  }
}

TEST_P(FreshnessRules, UpdatesFromBeforeARestartAreNoSignOfLife) {
  Script sim(plan_for(5));
  for (const NodeId replica : sim.hosts.nodes(Role::kReplica)) {
    sim.publish(replica);
  }
  for (const NodeId node : sim.hosts.nodes()) {
    sim.hosts.kill(node);
  }
  sim.run_for(1s);
  for (const NodeId node : sim.hosts.nodes()) {
    if (role_of(node) != Role::kReplica || node == kR0) {
      sim.hosts.start(node);
    }
  }
  // The witnesses would wait for more replicas.
  ASSERT_TRUE(sim.run_until([&] { return sim.hosts.process(kW0).accept_loss(); }, 1s));
  require_stale_for(sim, 1s);
  EXPECT_EQ(answer_of(sim, kR0).silent_publishers, (Publishers{1, 2, 3, 4}));
  sim.finish();
}

TEST_P(FreshnessRules, APublisherThatLivedAndDiedDuringAPauseIsSilent) {
  Script sim(plan_for(2));
  const NodeId reader = sim.world.plan.cluster.aggregators.empty() ? kR0 : kW0;
  sim.hosts.kill(kR1);
  sim.hosts.process(reader).pause(true);
  sim.hosts.start(kR1);
  sim.run_for(100ms);
  sim.publish(kR1);
  sim.hosts.kill(kR1);
  sim.run_for(500ms);
  sim.hosts.process(reader).pause(false);
  ASSERT_TRUE(sim.run_until([&] { return sim.fresh(kR0); }, 1s));
  EXPECT_EQ(answer_of(sim, kR0).silent_publishers, Publishers{1});
  sim.run_for(timers::kSilent);
}

TEST(SwitchClock, AnAnswerThatWaitedThroughAPauseDoesNotMakeOldFramesNew) {
  SwitchClock clock(Epoch{1});
  clock.sample(Time(1s), 5'000'100, Time(1s + 200us));
  clock.sample(Time(1100ms), 5'100'050, Time(1700ms));
  EXPECT_GT(clock.since(5'200'000, Time(1700ms)), 490ms);
}

TEST_P(FreshnessRules, FramesThatWereHeldUpAreNoSignOfLife) {
  // Either the reader restarts, so that its first Welcome is held up with them, or their switch does.
  for (const bool is_reader_new : {true, false}) {
    Plan plan = plan_for(3);
    // A partial subscriber also hears manifests.
    plan.cluster.variables[0].topics = 2;
    plan.cluster.replicas[0].serves_peers = false;
    plan.topics[0] = {Topic{0}};
    Script sim(std::move(plan));
    const NodeId reader = sim.world.plan.cluster.aggregators.empty() ? kR0 : kW0;
    const Fabric::RuleId held = sim.fabric.hold(from({kS0}) & to({reader}));
    if (is_reader_new) {
      sim.restart(reader, Fate::kKept);
    }
    sim.publish(kR1);
    sim.hosts.kill(kR1);
    const Time died = sim.world.now();
    if (!is_reader_new) {
      sim.restart(kS0, Fate::kKept);
    }
    sim.run_until([&] { return sim.world.now() > died + 500ms; }, 1s);
    sim.fabric.lift(held);
    // A live publisher is heard after one Hello has checked the switch's clock, and two heartbeats its own.
    const auto is_unnamed = [&] {
      const Freshness said = answer_of(sim, kR0);
      // A witness's answer always has an age. With none, the reader has had no answer lately.
      return (said.age || reader == kR0) && std::ranges::count(said.silent_publishers, 1) == 0;
    };
    EXPECT_FALSE(sim.run_until(is_unnamed, timers::kHelloInterval + timers::kHelloSlack + (2 * timers::kHeartbeat)));
    EXPECT_EQ(answer_of(sim, kR0).silent_publishers, Publishers{1});
  }
}

TEST_P(FreshnessRules, AManifestThatWasHeldUpIsNoSignOfLifeEvenIfItIsNews) {
  Plan plan = small_plan(3);
  plan.seed = GetParam();
  plan.cluster.variables[0].topics = 2;
  plan.cluster.replicas[0].serves_peers = false;
  plan.topics[0] = {Topic{0}};
  Script sim(std::move(plan));
  const Fabric::RuleId held = sim.fabric.hold(to({kR0}) & of_kind({Kind::kManifest}));
  const Fabric::RuleId lost = sim.fabric.drop(to({kR0}) & counts());
  for (std::uint32_t key = kFloodKeys; key < kFloodKeys + 4; ++key) {
    sim.publish(kR1, Key{key});
  }
  sim.hosts.kill(kR1);
  sim.restart(kS0, Fate::kKept);
  sim.restart(kS1, Fate::kKept);
  sim.run_for(400ms);
  sim.fabric.lift(held);
  sim.run_for(5ms);
  sim.fabric.lift(lost);
  ASSERT_TRUE(sim.run_until([&] { return sim.fresh(kR0); }, 1s));
  EXPECT_EQ(answer_of(sim, kR0).silent_publishers, Publishers{1});
}

TEST_P(FreshnessRules, PublishersAreHeardThroughRepairsAloneWhenTheirSwitchIsOutOfReach) {
  Script sim(plan_for(5));
  const NodeId reader = sim.world.plan.cluster.aggregators.empty() ? kR0 : kW0;
  sim.fabric.drop(from({kS0, reader}) & to({kS0, reader}));
  sim.restart(reader, Fate::kKept);
  sim.run_for(1s);
  for (int look = 0; look < 20; ++look) {
    sim.run_for(37ms);
    EXPECT_EQ(answer_of(sim, kR0).silent_publishers, Publishers{});
  }
  EXPECT_TRUE(sim.run_until([&] { return sim.fresh(kR0); }, 100ms));
}

Plan with_updates(std::uint64_t seed) {
  Plan plan = small_plan(3);
  plan.seed = seed;
  return plan;
}

TEST_P(FreshnessRules, WhatAStalledSwitchGaveOnlyToTheWitnessesMakesAnswersStaleWhileTheirDisksSync) {
  Script sim(with_updates(GetParam()));
  sim.fabric.drop(to({kR0}) & counts());
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.stall(witness, 18ms);
  }
  sim.hosts.replica(kR1).publish({kKey, kCounts});
  sim.run_for(24ms);
  EXPECT_EQ(sim.total(kR0), Counts{});
  require_stale_for(sim, 5ms);
}

TEST_P(FreshnessRules, WhatAStalledSwitchGaveToNoWitnessMakesTheAnswersOfThoseWhoHaveItStale) {
  Script sim(with_updates(GetParam()));
  sim.fabric.drop(to({kW0, kW1, kW2}) & counts());
  sim.hosts.replica(kR1).publish({kKey, kCounts});
  sim.run_for(24ms);
  require_stale_for(sim, 50ms);
}

TEST_P(FreshnessRules, AnOldHoleMakesAnswersStaleUntilItsPublisherIsGone) {
  Script sim(plan_for(3));
  sim.publish(kR1);
  const Fabric::RuleId all = sim.fabric.drop(updates_of(kR1));
  sim.publish(kR1);
  const std::uint64_t lost = sim.metrics(kR1).updates_published;
  sim.fabric.lift(all);
  sim.fabric.drop(updates_of(kR1) & [&](const Packet& packet) {
    return sim.world.histories[0].count_of(Update::open(packet.frame()).value().header.id.number) <= lost;
  });
  sim.publish(kR1);
  sim.run_for(sim.world.plan.cluster.aggregators.empty() ? 15ms : kStampedBoundWithSums + 15ms);
  // Being named as silent does not excuse a publisher whose updates still come.
  for (int round = 0; round < 6; ++round) {
    sim.hosts.replica(kR1).publish({kKey, kCounts});
    require_stale_for(sim, 100ms);
  }
  sim.hosts.kill(kR1);
  ASSERT_TRUE(sim.run_until([&] { return sim.fresh(kR0); }, timers::kSilent));
  EXPECT_EQ(answer_of(sim, kR0).silent_publishers, Publishers{1});
}

}  // namespace
}  // namespace tallycast::sim
