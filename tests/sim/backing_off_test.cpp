// How soon a publisher finds out that its receipts have lost their way, and how much a reader adds to any trouble.
#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

/// The parameter seeds the clocks and delays.
class BackingOff : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, BackingOff, testing::Values(1, 2));

/// The second replica only publishes, so it dozes, and receipts are all that a switch or leaf brings it.
Plan with_light_publisher(std::size_t leaves) {
  Plan plan = small_plan(2);
  plan.seed = BackingOff::GetParam();
  plan.cluster.leaves.resize(leaves);
  plan.cluster.replicas[1].serves_peers = false;
  plan.topics[1].emplace();
  plan.background = [](std::uint16_t, Time, const auto& add) { add(0, Entry{kKey, kCounts}); };
  return plan;
}

/// The longest that the second replica waits for an acknowledgment, over faults that come at many moments.
Duration longest_wait(const Plan& plan, const Match& lost) {
  Duration longest{};
  for (Duration moment{}; moment < timers::kHelloInterval; moment += 3100us) {
    Script sim(plan);
    sim.run_for(moment);
    sim.fabric.drop(lost);
    sim.run_until(
        [&] {
          const Time since = std::min(sim.hosts.replica(kR1).waiting_since(), sim.world.now());
          longest = std::max(longest, sim.world.now() - since);
          return false;
        },
        200ms);
  }
  return longest;
}

TEST_P(BackingOff, APublisherThatLosesItsLinkToTheWitnessesSwitchSoonHasReceiptsAgain) {
  EXPECT_LT(to_ms(longest_wait(with_light_publisher(0), from({kR1, kS0}) & to({kR1, kS0}))), 75);
}

/// How many updates a publisher sends while the switches carry a tenth of their load, against as long a healthy time.
double updates_under_a_throttle(std::uint64_t seed) {
  Plan plan = small_plan(4);
  plan.seed = seed;
  plan.background = [](std::uint16_t, Time, const auto& add) { add(0, Entry{kKey, kCounts}); };
  Script sim(std::move(plan));
  double sent = 0;
  sim.fabric.drop(from({kR0, kR1, kR2}) & of_kind({Kind::kUpdate}) & [&sent](const Packet& /*packet*/) {
    ++sent;
    return false;
  });
  sim.run_for(700ms);
  const double healthy = std::exchange(sent, 0);
  sim.world.throttle(kS0, 1760);
  sim.world.throttle(kS1, 1760);
  sim.run_for(700ms);
  return sent / healthy;
}

TEST(Throttles, ResendsDoNotMultiplyTheUpdatesAtThrottledSwitches) {
  constexpr std::uint64_t kRuns = 8;
  double mean = 0;
  for (std::uint64_t seed = 1; seed <= kRuns; ++seed) {
    mean += updates_under_a_throttle(seed) / kRuns;
  }
  EXPECT_LT(mean, 1.25);
}

TEST_P(BackingOff, AnothersDetourThatIsDeadKeepsNoReceiptFromAPublisher) {
  for (const int ticks : {2, 3, 5}) {
    Plan plan = with_light_publisher(0);
    plan.background = [ticks](std::uint16_t, Time now, const auto& add) {
      if (now.time_since_epoch() / Tuning{}.tick % ticks == 0) {
        add(0, Entry{kKey, kCounts});
      }
    };
    const Match lost = (from({kS0}) & to({kR0})) | (to({kS1}) & of_kind({Kind::kDigest}));
    EXPECT_LT(to_ms(longest_wait(plan, lost)), 40) << ticks;
  }
}

TEST_P(BackingOff, APublisherThatLosesItsLeafSoonHasReceiptsAgain) {
  Plan plan = with_light_publisher(2);
  plan.cluster.replicas[1].leaf = 0;
  EXPECT_LT(to_ms(longest_wait(plan, from({kL0}))), 55);
}

TEST_P(BackingOff, AFullSwitchDoesNotMultiplyALightPublishersUpdates) {
  Plan plan = small_plan(8);
  plan.seed = GetParam();
  plan.background = with_light_publisher(0).background;
  Script sim(std::move(plan));
  const auto count_updates = [&] {
    const auto sent = [&] {
      return sim.hosts.sum(&Metrics::updates_published) + sim.hosts.sum(&Metrics::updates_resent);
    };
    const std::uint64_t before = sent();
    sim.run_for(1200ms);
    return static_cast<double>(sent() - before);
  };
  const double healthy = count_updates();
  sim.world.throttle(kS0, 5000);
  sim.world.throttle(kS1, 5000);
  EXPECT_LT(count_updates() / healthy, 1.4);
}

/// A call that fills about `frames` updates.
void call(Script& sim, std::uint32_t frames) {
  std::vector<Entry> entries;
  entries.reserve(std::size_t{80} * frames);
  for (std::uint32_t key = 0; key < 80 * frames; ++key) {
    entries.push_back({Key{key}, {sim.world.dice.bits(), sim.world.dice.bits()}});
  }
  ASSERT_TRUE(sim.hosts.replica(kR1).publish(1, entries));
}

Plan with_wide_variable() {
  Plan plan = with_light_publisher(0);
  plan.cluster.variables.push_back({.name = "wide", .keys = 4000});
  return plan;
}

TEST_P(BackingOff, CallsThatExceedASmallWindowAreResentPromptly) {
  Script sim(with_wide_variable());
  sim.fabric.weather = {.loss = 0.1, .delay = 12ms};
  ASSERT_TRUE(sim.run_until([&] { return sim.metrics(kR1).window_shrinks >= 8; }, 3s));
  sim.fabric.weather = {};
  sim.run_for(200ms);
  const Fabric::RuleId lost = sim.fabric.drop(updates_of(kR1));
  call(sim, 12);
  sim.run_for(11ms);
  sim.fabric.lift(lost);
  const Time called = sim.world.now();
  EXPECT_TRUE(sim.run_until([&] { return sim.hosts.replica(kR1).waiting_since() > called; }, 70ms));
}

TEST_P(BackingOff, WaitingForRoomAtTheWitnessesIsNotTakenForABusyHost) {
  Plan plan = forgetful(with_wide_variable());
  plan.longest_sync = 3ms;
  Script sim(std::move(plan));
  for (int calls = 0; calls < 8; ++calls) {
    call(sim, 40);
  }
  sim.run_for(500ms);
  EXPECT_EQ(sim.metrics(kR1).window_shrinks, 0);
}

TEST_P(BackingOff, ResendsThroughTheOnlySwitchAreNotTakenForAQueue) {
  Plan plan = with_light_publisher(0);
  plan.cluster.switches.resize(1);
  Script sim(std::move(plan));
  const Fabric::RuleId lost = sim.fabric.drop(updates_of(kR1));
  sim.run_for(timers::kSavingStalled + 400ms);
  sim.fabric.lift(lost);
  const std::uint64_t before = sim.metrics(kR1).window_shrinks;
  sim.run_for(500ms);
  EXPECT_EQ(sim.metrics(kR1).window_shrinks, before);
}

/// What the first replica sends in two seconds.
double count_queries(Script& sim) {
  double queries = 0;
  const Fabric::RuleId watch = sim.fabric.drop(from({kR0}) & of_kind({Kind::kQuery}) & [&](const Packet&) {
    ++queries;
    return false;
  });
  sim.run_for(2s);
  sim.fabric.lift(watch);
  return queries;
}

TEST_P(BackingOff, ReadsAreSeldomRepeatedWhileEveryWitnessWaitsForItsProofs) {
  SumsScript sim(with_sums(with_light_publisher(0), 3));
  const double healthy = count_queries(sim);
  // Proofs come in bunches, so all witnesses turn stale and current again together.
  for (const Duration period : {35ms, 50ms}) {
    sim.fabric.queueing = [&](const Packet& packet) {
      return packet.frame().kind() == Kind::kDisk ? period - (sim.world.now().time_since_epoch() % period) : 0ms;
    };
    EXPECT_LT(count_queries(sim) / healthy, 1.5);
  }
}

}  // namespace
}  // namespace tallycast::sim
