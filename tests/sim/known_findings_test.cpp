// What the seeds have found now and then. The checks of known issues are expected to fail.
#include <gtest/gtest-spi.h>

#include "protocol/base/fast_timers.hpp"
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

/// A queue has passed for part of a path, and its replica finds that out only after the queue has gone. It then
/// states its step as an error for a while.
std::uint64_t misses_after_a_queue(Duration wait) {
  std::uint64_t misses = 0;
  for (Duration phase = 0ms; phase < 100ms; phase += 4ms) {
    Simulation sim(small_plan(2));
    for (const NodeId node : sim.hosts.nodes()) {
      sim.world.host_clocks.of(node) = {};
    }
    sim.world.fabric.queueing = [](const Packet& packet) { return packet.from == kR1 ? 20ms : 0ms; };
    sim.run_for(1200ms + phase);
    sim.world.fabric.queueing = nullptr;
    sim.run_for(wait);
    sim.service.trust_all(sim.world.now());
    sim.service.overloaded = sim.service.swamped = true;
    sim.flood(kVictim, 1.15, 30ms, 2);
    sim.run_for(60ms);
    misses += sim.service.figures.misses;
  }
  return misses;
}

TEST(Clocks, AFloodIsFlagged200MsAfterAQueueThatLastedSinceTheStart) { EXPECT_EQ(misses_after_a_queue(200ms), 0); }

// The seeds ask for this, which is sooner than P8 does.
TEST(Clocks, AFloodIsFlagged120MsAfterAQueueThatLastedSinceTheStart) { EXPECT_EQ(misses_after_a_queue(kSettling), 0); }

TEST(PausedSwitches, PassOnNoSignalThatHasWaitedLong) {
  Watched sim(small_plan(3));
  sim.service.trust_all(kNever);
  sim.flood(kVictim, 0.5, 2s, 3);
  const auto pause = [&sim](bool paused) {
    sim.hosts.process(kS0).pause(paused);
    sim.hosts.process(kS1).pause(paused);
  };
  pause(true);
  sim.run_for(1s);
  int relayed = 0;
  sim.fabric.drop(from({kS0}) & to({kR0}) & signals() & [&relayed](const Packet& packet) {
    split_trunk(packet.bytes, [&relayed](Bytes /*frame*/) { ++relayed; });
    return false;
  });
  pause(false);
  sim.run_for(5ms);
  EXPECT_NEAR(relayed, 3 * (timers::kFastSilence / Tuning{}.tick), 6);
}

// Nothing of its life has been saved yet, so saving looks as slow as at a distance.
TEST(Stalls, ANearPublisherSendsItsBacklogAgainAtItsUsualPace) {
  Script sim(small_plan(1));
  const Fabric::RuleId cut = sim.fabric.drop(to({kS0, kS1}) & of_kind({Kind::kUpdate}));
  sim.restart(kR0, Fate::kKept);
  for (int tick = 0; tick < 150; ++tick, sim.run_for(10ms)) {
    sim.hosts.replica(kR0).publish({kKey, kCounts});
  }
  sim.fabric.lift(cut);
  sim.fabric.weather = {.delay = 1ms};
  // At one frame a tick it takes 760 ms.
  EXPECT_TRUE(sim.run_until([&] { return sim.saved(kR0); }, 400ms));
}

// Gaps in the receipts have made the leaf doubt a sound switch again and again.
TEST(Doubts, ThoseThatWereIdleDelayNoAcknowledgmentWhenALeafLosesASwitch) {
  Plan plan = with_sums(small_plan(1), 1);
  plan.cluster.leaves.resize(2);
  plan.background = [](std::uint16_t, Time, const auto& add) { add(0, Entry{kKey, kCounts}); };
  SumsScript sim(std::move(plan));
  bool has_asked = false;
  sim.fabric.drop(from({kL0}) & to({kS0}) & of_kind({Kind::kHello}) & [&has_asked](const Packet& /*packet*/) {
    has_asked = true;
    return false;
  });
  for (int doubt = 0; doubt < 8; ++doubt, sim.run_for(11ms)) {
    const Fabric::RuleId gap = sim.fabric.drop(to({kL0}) & of_kind({Kind::kDigest, Kind::kProgress}));
    has_asked = false;
    ASSERT_TRUE(sim.run_until([&] { return has_asked; }, 200ms));
    sim.fabric.lift(gap);
  }
  sim.fabric.drop(from({kS0}) & to({kL0}));
  sim.run_for(10ms);
  const std::uint64_t saved = sim.metrics(kR0).updates_saved;
  EXPECT_TRUE(sim.run_until([&] { return sim.metrics(kR0).updates_saved > saved; }, 70ms));
}

// journal/bugs/164-queues-with-no-classes.md.
TEST(KnownIssues, ASprayThatFillsALongQueueWithNoClassesDelaysNoFlag) {
  Plan plan = small_plan(3);
  plan.cluster.variables[0].keys = 200'000;
  plan.inspections_per_read = 1000;
  Watched sim(std::move(plan));
  sim.fabric.set_path(kR1, {.bytes_per_s = 600e3, .queue_bytes = 90'000});
  sim.world.spray = [dice = Dice(1)](std::uint16_t replica, Time, const auto& add) mutable {
    for (int left = replica == 1 ? 5000 : 0; left > 0; --left) {
      add(0, Entry{static_cast<Key>(1000 + dice.below(199'000)), {64, 1}});
    }
  };
  sim.service.swamped = true;
  for (std::uint32_t key = 1; key <= 10; ++key, sim.run_for(10ms)) {
    sim.flood_through(kR1, Key{key}, 2, 30ms);
  }
  sim.run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sim.service.figures.misses, 0), "misses");
}

// Over a quarter of its reads lose the query or the answer. Repeating them all makes 1.48 times as many datagrams.
TEST(Reads, AReplicaThatMostlyReadsSendsNoMoreAtFifteenPercentLoss) {
  SumsScript sim(with_sums(small_plan(2), 2));
  double sent = 0;
  sim.fabric.drop(from({kR0}) & [&sent](const Packet& /*packet*/) {
    ++sent;
    return false;
  });
  const auto count = [&] {
    sent = 0;
    for (int reads = 0; reads < 2000; ++reads, sim.run_for(1ms)) {
      sim.hosts.replica(kR0).client()->read(0, {kKey});
    }
    return sent;
  };
  const double healthy = count();
  sim.fabric.weather = {.loss = 0.15};
  EXPECT_LE(count() / healthy, 1.25);
}

// journal/bugs/6705-unknown-publish-saved-in-part.md.
}  // namespace
}  // namespace tallycast::sim
