// Who sends digests, how many, and what a publisher may take from one. The mutants folder takes each rule away in turn.
#include "protocol/wire/digest.hpp"
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays.
class DigestRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, DigestRules, testing::Values(1, 2, 3, 4));

/// All replicas but the first only publish, so they learn their stamps only from digests.
Plan plan_for(std::size_t replicas) {
  Plan plan = small_plan(replicas);
  plan.seed = DigestRules::GetParam();
  for (std::size_t replica = 1; replica < replicas; ++replica) {
    plan.cluster.replicas[replica].serves_peers = false;
    plan.topics[replica].emplace();
  }
  return plan;
}

Plan ticking(Plan plan) {
  plan.background = [](std::uint16_t, Time, const auto& add) { add(0, Entry{kKey, kCounts}); };
  return plan;
}

Match digests() { return of_kind({Kind::kDigest}); }

/// For that long, no update of the second replica waits longer than `most`.
void require_acknowledgments(Script& sim, Duration most, Duration length) {
  if (sim.run_until([&] { return sim.hosts.replica(kR1).waiting_since() < sim.world.now() - most; }, length)) {
    throw Violation("P10", "an acknowledgment takes over {:.0f} ms", to_ms(most));
  }
}

std::size_t count(Script& sim, const Match& match, Duration length) {
  std::size_t seen = 0;
  const Fabric::RuleId watch = sim.fabric.drop(match & [&seen](const Packet&) { return ++seen == 0; });
  sim.run_for(length);
  sim.fabric.lift(watch);
  return seen;
}

TEST_P(DigestRules, TheNextWitnessSpeaksWithinTwoTicksOfAnyFailureOfTheFirst) {
  const std::vector<std::function<void(Script&)>> failures{
      [](Script& sim) { sim.hosts.kill(kW0); }, [](Script& sim) { sim.stall(kW0, 1h); },
      [](Script& sim) { sim.fabric.drop(from({kW0}) & digests()); },
      [](Script& sim) { sim.fabric.drop(to({kW0}) & counts()); },
      [](Script& sim) { sim.fabric.drop(from({kW0, kW1, kW2}) & to({kW0, kW1, kW2})); }};
  for (const auto& fail : failures) {
    Script sim(ticking(plan_for(3)));
    fail(sim);
    require_acknowledgments(sim, 31ms, 300ms);
    EXPECT_EQ(sim.metrics(kR1).updates_resent, 0);
    sim.finish();
  }
}

TEST_P(DigestRules, OnlyTheFirstWitnessSpeaksOnceItIsBack) {
  Script sim(ticking(plan_for(3)));
  sim.restart(kW0, Fate::kKept);
  sim.run_for(100ms);
  if (count(sim, digests() & from({kW1, kW2}), 300ms) > 0) {
    throw Violation("P10", "two witnesses go on speaking");
  }
  EXPECT_LE(count(sim, digests() & to({kR1}), 300ms), 31);
}

TEST_P(DigestRules, AnIdleReplicaGetsOneDigestForEachHeartbeat) {
  SumsScript sim(with_sums(plan_for(8), 1));
  EXPECT_LE(count(sim, digests() & to({kR1}), 1s), 1s / timers::kHeartbeat);
  EXPECT_LE(count(sim, of_kind({Kind::kProgress}) & from({kW0}), 1s), 1s / timers::kUnreadProgress);
}

TEST_P(DigestRules, ALoneUpdateWhoseDigestIsLostWaitsForOneProbeOnly) {
  Script sim(plan_for(2));
  sim.publish(kR1);
  sim.fabric.drop(digests() & to({kR1}) & [nth = 0](const Packet&) mutable { return ++nth == 1; });
  sim.hosts.replica(kR1).add(0, {kKey, kCounts});
  require_acknowledgments(sim, 31ms, 80ms);
}

TEST_P(DigestRules, TheDeathOfTheSwitchInUseCostsAFewTicks) {
  for (Duration moment{}; moment < Tuning{}.tick; moment += 1300us) {
    SumsScript sim(with_sums(ticking(plan_for(3)), 1));
    sim.run_for(moment);
    sim.hosts.kill(kS0);
    require_acknowledgments(sim, 51ms, 200ms);
  }
}

TEST_P(DigestRules, TheDeathOfTheSwitchInUseHoldsNothingBack) {
  for (Duration moment{}; moment < 80ms; moment += 27ms) {
    Plan plan = plan_for(3);
    plan.cluster.variables[0].keys = 100'000;
    plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{4} << 20U;
    plan.cluster.tuning.witness_log_bytes = std::size_t{16} << 20U;
    plan.inspections_per_read = 1000;
    plan.background = [](std::uint16_t, Time, const auto& add) {
      for (std::uint32_t nth = 0; nth < 1500; ++nth) {
        add(0, Entry{Key{kFloodKeys + (60 * nth)}, {64 + nth, 1}});
      }
    };
    Script sim(std::move(plan));
    sim.run_for(moment);
    const std::uint64_t held = sim.hosts.sum(&Metrics::ticks_held);
    sim.hosts.kill(kS0);
    sim.run_for(250ms);
    if (sim.hosts.sum(&Metrics::ticks_held) > held) {
      throw Violation("P10", "what was lost with the switch has held counts back");
    }
  }
}

TEST_P(DigestRules, AnotherWitnessTakesADetourThatTheSpeakerHasNotHeardOf) {
  Script sim(ticking(plan_for(2)));
  sim.fabric.drop((from({kS0}) & to({kR1})) | (from({kR1}) & to({kW0})));
  sim.run_for(200ms);
  require_acknowledgments(sim, 75ms, 500ms);
  sim.finish();
}

TEST_P(DigestRules, ASpeakerOwesNothingThatRestedOnTheWordOfAWitnessWhichHasRestarted) {
  Script sim(ticking(plan_for(2)));
  sim.stall(kW0, 1h);
  sim.fabric.drop(to({kW0}) & (digests() | of_kind({Kind::kVectorPage})));
  // The word of the second witness comes just before that of its next life, and while the speaker waits for updates.
  const Fabric::RuleId late = sim.fabric.hold(from({kW1}) & to({kW0}) & of_kind({Kind::kDisk}));
  sim.run_for(20ms);
  sim.fabric.drop(to({kW0}) & counts());
  sim.run_for(30ms);
  sim.crash(kW1, Fate::kKept);
  sim.hosts.start(kW1);
  sim.fabric.lift(late);
  EXPECT_LE(count(sim, digests() & from({kW0}), 100ms), 30);
  sim.finish();
}

TEST_P(DigestRules, NoSpeakerPassesOnWordOfALifeThatTheOtherKnowsToBeSuperseded) {
  Script sim(plan_for(2));
  ReplicaProcess& zombie = sim.hosts.replica(kR1);
  const Match old = updates_of(kR1, sim.life(kR1));
  // Only the first witness speaks, and it hears nothing of the new life.
  sim.fabric.drop(digests() & from({kW1, kW2}));
  sim.fabric.drop(to({kW0}) & of_kind({Kind::kRegister, Kind::kVectorPage}));
  sim.fabric.drop(updates_of(kR1) & ~old);
  sim.hosts.make_zombie(kR1, Fate::kEmpty, 1);
  sim.run_for(60ms);
  ASSERT_NE(sim.life(kR1), Life{});
  zombie.add(0, {kKey, kCounts});
  zombie.pause(false);
  sim.run_for(100ms);
  if (zombie.drained()) {
    throw Violation("P2", "an update is acknowledged that lies past the end which the next life names");
  }
  sim.finish();
}

TEST_P(DigestRules, WhatASpeakerPassesOnFromASupersededWitnessIsIgnored) {
  Script sim(plan_for(1));
  // The first witness passes on the second one's word, and that is held up until the second has lost its disk.
  const Match with_entries = [](const Packet& packet) {
    const std::optional<Update> update = Update::open(packet.frame());
    return update && !update->block.empty();
  };
  sim.fabric.drop(with_entries & to({kW0}));
  const Fabric::RuleId third = sim.fabric.drop(with_entries & to({kW2}));
  sim.fabric.drop(digests() & from({kW1}));
  const Fabric::RuleId late = sim.fabric.hold(digests() & from({kW0}));
  sim.publish(kR0);
  sim.run_for(150ms);
  sim.fabric.drop(with_entries & to({kW1}));
  sim.restart(kW1, Fate::kEmpty);
  ASSERT_TRUE(sim.ready(kW1));
  sim.fabric.lift(third);
  sim.run_for(200ms);
  sim.fabric.lift(late);
  sim.run_for(20ms);
  EXPECT_FALSE(sim.saved(kR0));
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
