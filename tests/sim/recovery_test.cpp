// Restarts that once left a cluster stuck, and what past lives may and may not cost.
#include "protocol/wire/records.hpp"
#include "sim/sums_script.hpp"
#include "unit/state/log_records.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks, the delays and the lives that are drawn.
class Recovery : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, Recovery, testing::Range<std::uint64_t>(1, 9));

Plan plan_for(std::size_t replicas) {
  Plan plan = small_plan(replicas);
  plan.seed = Recovery::GetParam();
  return plan;
}

void stall_disks(Simulation& sim, std::initializer_list<NodeId> witnesses) {
  for (const NodeId witness : witnesses) {
    sim.hosts.process(witness).disk()->stalled_until = kNever;
  }
}

void lose_witnesses(Simulation& sim) {
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.hosts.kill(witness);
  }
}

void start_witnesses(Simulation& sim) {
  for (const NodeId witness : {kW0, kW1, kW2}) {
    sim.hosts.start(witness);
  }
}

TEST_P(Recovery, ADamagedFolderThatHoldsOnlyALifeWhichNoOtherHasIsMended) {
  Script sim(plan_for(2));
  sim.publish(kR0);
  sim.hosts.process(kW1).pause(true);
  Medium& folder = sim.hosts.process(kW1).medium;
  Bytes checkpoint = folder.checkpoint;
  Buffer log;
  append_record(log, RecordType::kFormat, take_record(checkpoint).value().payload);
  append_record(log, RecordType::kPublisherLife, serialize(Mark{{1, life_after(sim.life(kR1), 1), 0}}));
  append_record(log, RecordType::kSynced, serialize(Synced{0, {true, true, true}}));
  sim.hosts.process(kW1).disk()->crash();
  folder = {.segments = {{0, log}}};
  sim.hosts.kill(kW1);
  sim.hosts.kill(kR1);
  sim.finish();
  EXPECT_EQ(sim.total(kR1), kCounts);
}

/// No witness has a checkpoint yet, and damage leaves witness 1 with no record of that.
bool begins_after_damage_in_the_first_start(bool has_life) {
  Simulation sim(plan_for(2));
  stall_disks(sim, {kW0, kW2});
  sim.run_for(50ms);
  sim.hosts.process(kW1).disk()->crash();
  Medium& folder = sim.hosts.process(kW1).medium;
  auto [segment, file] = *folder.segments.begin();
  unframe_log(file, segment);
  Bytes written = file;
  Buffer log;
  append_record(log, RecordType::kFormat, take_record(written).value().payload);
  if (has_life) {
    append_record(log, RecordType::kPublisherLife, serialize(Mark{{1, life_after(Life{}, 1), 0}}));
  }
  folder = {.checkpoint = {1}, .segments = {{0, log}}};
  lose_witnesses(sim);
  start_witnesses(sim);
  return sim.run_until([&] { return sim.hosts.process(kW0).status().ready; }, 1s);
}

TEST_P(Recovery, AFolderThatIsDamagedInTheFirstStartIsMended) {
  EXPECT_TRUE(begins_after_damage_in_the_first_start(false));
}

TEST_P(Recovery, AFolderThatIsDamagedInTheFirstStartIsMendedThoughItHoldsALife) {
  EXPECT_TRUE(begins_after_damage_in_the_first_start(true));
}

TEST_P(Recovery, NoNodeIsToldAnIdentityThatARestartCouldReplace) {
  Simulation sim(with_sums(plan_for(2), 1));
  stall_disks(sim, {kW0, kW1, kW2});
  sim.run_for(100ms);
  lose_witnesses(sim);
  start_witnesses(sim);
  sim.await_recovery();
}

TEST_P(Recovery, AnOldFolderFromAFirstStartThatWasCutShortDoesNotChangeTheIdentity) {
  Simulation sim(plan_for(2));
  sim.hosts.kill(kR0);
  sim.hosts.kill(kR1);
  stall_disks(sim, {kW1, kW2});
  sim.run_for(50ms);
  ASSERT_GT(sim.hosts.process(kW0).medium.log_bytes(), 0);
  sim.hosts.back_up(kW0);
  lose_witnesses(sim);
  sim.hosts.harm_disk(kW0, Fate::kEmpty);
  start_witnesses(sim);
  // The replicas learn the identity, and no folder gets a life of theirs.
  sim.world.fabric.drop(of_kind({Kind::kRegister}));
  sim.hosts.start(kR0);
  sim.hosts.start(kR1);
  sim.run_for(200ms);
  lose_witnesses(sim);
  sim.hosts.harm_disk(kW0, Fate::kOld);
  sim.heal();
  sim.await_recovery();
}

TEST_P(Recovery, TheUnsavedEndOfARetiredLifeIsStillCountedOnceEverywhere) {
  Plan plan = with_sums(plan_for(3), 1);
  plan.cluster.replicas[1].takes = Takes::kUpdates;
  SumsScript sim(std::move(plan));
  const Life dead = sim.life(kR0);
  const Fabric::RuleId unsaved = sim.fabric.drop(updates_of(kR0, dead) & ~to({kS0, kS1, kR1}));
  sim.publish(kR0);
  const Fabric::RuleId cut_off = sim.fabric.drop(traffic_of(kR1, true, true));
  for (int restarts = 0; restarts < 3; ++restarts) {
    sim.restart(kR0, Fate::kEmpty);
    sim.run_for(500ms);
  }
  EXPECT_EQ(sim.total(kR2), Counts{});
  sim.fabric.lift(unsaved);
  sim.fabric.lift(cut_off);
  sim.finish();
  EXPECT_EQ(sim.total(kR2), kCounts);
}

TEST_P(Recovery, ASnapshotThatTakesSecondsIsEnoughThoughTheStreamGoesOnAndLosesUpdates) {
  for (const NodeId node : {kW0, kR1}) {
    Plan plan = plan_for(2);
    plan.cluster.variables[0].keys = 20'000;
    plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{32} << 10U;
    plan.background = [](std::uint16_t replica, Time, const auto& add) {
      if (replica == 0) {
        add(0, Entry{kKey, kCounts});
      }
    };
    Script sim(std::move(plan));
    const Fabric::RuleId deaf = sim.fabric.drop(to({node}));
    for (std::uint32_t key = kFloodKeys; key < 20'000; ++key) {
      sim.hosts.replica(kR0).add(0, {Key{key}, {key, 1}});
    }
    sim.run_for(3s);
    sim.fabric.lift(deaf);
    sim.fabric.drop(of_kind({Kind::kUpdate}) & to({node}) & [&](const Packet&) { return sim.world.dice.chance(0.05); });
    sim.fabric.drop(of_kind({Kind::kRangeRequest}));
    // However many pages the image has, they take 2.5 s.
    Time next_page = kLongAgo;
    sim.fabric.drop(of_kind({Kind::kSnapshotPage}) & [&](const Packet& packet) {
      const auto pages = parse<SnapshotPage>(packet.frame().body()).value().image_bytes / SnapshotPage::kDataBytes;
      const bool is_early = sim.world.now() < next_page;
      next_page = is_early ? next_page : sim.world.now() + (Duration(2500ms) / static_cast<std::int64_t>(pages));
      return is_early;
    });
    ASSERT_TRUE(sim.run_until([&] { return sim.metrics(node).snapshots_installed > 0; }, 5s));
    sim.run_for(200ms);
    EXPECT_TRUE(sim.hosts.process(node).audit()->has_all_saved(sim.world.now() - kPatience)) << name_of(node);
    sim.finish();
  }
}

TEST(PastLives, EveryRoleRetiresThemSoThatNoRoutineMessageNamesOne) {
  Plan plan = with_sums(small_plan(3), 1);
  plan.cluster.replicas[1].takes = Takes::kUpdates;
  SumsScript sim(std::move(plan));
  for (int restarts = 0; restarts < 20; ++restarts) {
    sim.restart(kR0, Fate::kKept);
    sim.publish(kR0);
  }
  sim.run_for(1s);
  // Without receipts, subscribers compare vectors as witnesses do.
  sim.fabric.drop(of_kind({Kind::kProgress}) & to({kR1}));
  std::map<NodeId, std::size_t> most_rows;
  sim.fabric.drop(of_kind({Kind::kVectorPage}) & [&](const Packet& packet) {
    most_rows[packet.to] = std::max(most_rows[packet.to], parse<VectorPage>(packet.frame().body()).value().rows.size());
    return false;
  });
  sim.run_for(500ms);
  EXPECT_EQ(most_rows, (std::map<NodeId, std::size_t>{{kW0, 3}, {kW1, 3}, {kW2, 3}, {kR1, 3}}));
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
