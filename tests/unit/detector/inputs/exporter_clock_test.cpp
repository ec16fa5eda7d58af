// Steady traffic through exporters and paths that delay it, in simulated time. Rates are in units of the true one.
#include "detector/inputs/exporter_clock.hpp"

#include <random>

#include "detector/inputs/exporter_hold.hpp"
#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1000s};
constexpr int kMs = 20'000;
constexpr std::optional<Duration> kUndeclared;
/// Traffic at 0.9 of a limit stays well under it.
constexpr double kHarmless = 1.06;

/// From the millisecond at which a sample was taken, to that of its arrival or to its uptime.
using Path = std::function<double(int)>;
using Uptime = std::function<std::uint32_t(int)>;

Time at(double ms) { return kStart + std::chrono::duration_cast<Duration>(ms * 1.0ms); }

/// The highest rate over the spans of that length, of the intervals that lie in one. Each has a millisecond's traffic.
double proven(const std::vector<Dating>& intervals, Duration span) {
  std::vector<std::pair<Time, bool>> edges;
  for (const auto& [from, to] : intervals) {
    if (to - from <= span) {
      edges.insert(edges.end(), {{to - span, false}, {from, true}});
    }
  }
  std::ranges::sort(edges);
  int most = 0;
  for (int held = 0; const auto& [start, leaves] : edges) {
    most = std::max(most, held += leaves ? -1 : 1);
  }
  return std::chrono::duration<double, std::milli>(most) / span;
}

double highest(const std::vector<Dating>& intervals) {
  double most = 0;
  for (const Duration span : {20ms, 150ms, 1100ms, 2100ms, 6000ms}) {
    most = std::max(most, proven(intervals, span));
  }
  return most;
}

struct Outcome {
  std::vector<Dating> intervals;
  /// Of the last 2 s, the part that has an interval, and the longest of those.
  double dated = 0;
  Duration longest{};
  bool was_late = false;
  ExporterClock clock;
};

Outcome run(const Path& path, const Uptime& uptime, std::optional<Duration> hold = 0s) {
  std::vector<std::pair<double, int>> arrivals(kMs);
  for (int taken = 0; taken < kMs; ++taken) {
    arrivals[taken] = {path(taken), taken};
  }
  std::ranges::sort(arrivals);
  Outcome outcome{.clock = ExporterClock(hold)};
  for (const auto& [arrival, taken] : arrivals) {
    const ExporterClock::Timing timing =
        outcome.clock.date(uptime(taken), taken == 0 ? std::nullopt : std::optional(uptime(taken - 1)), at(arrival));
    outcome.was_late = outcome.was_late || timing.is_late;
    if (timing.dating == Dating{}) {
      continue;
    }
    outcome.intervals.push_back(timing.dating);
    if (taken >= kMs - 2000) {
      outcome.dated += 1.0 / 2000;
      outcome.longest = std::max(outcome.longest, timing.dating.to - timing.dating.from);
    }
  }
  return outcome;
}

Uptime in_steps(int ms, std::uint32_t first = 123'000) {
  return [=](int sent) { return first + static_cast<std::uint32_t>(sent / ms * ms); };
}

Uptime at_pace(double pace) {
  return [=](int sent) { return 5000 + static_cast<std::uint32_t>(sent * pace); };
}

/// For an exporter that does the holding itself.
Uptime as_it_leaves(const Path& path) {
  return [=](int taken) { return 5000 + static_cast<std::uint32_t>(path(taken)); };
}

/// What is sent from `begin` on waits, and comes at `speed` times its pace from `release` until it has caught up.
Path held(int begin, int release, double speed) {
  return [=](int sent) { return sent < begin ? sent : std::max<double>(sent, release + (sent - begin) / speed); };
}

Path in_batches(int period, double speed) {
  return [=](int taken) { return taken - (taken % period) + period + (taken % period / speed); };
}

double halved(int sent) { return sent < 7300 ? std::max(sent, 2 * sent - 5300) : held(7300, 9300, 30)(sent); }
double punctual(int sent) { return sent; }
std::uint32_t no_uptime(int /*sent*/) { return 0; }

void expect_harmless(const Outcome& outcome) {
  EXPECT_LT(highest(outcome.intervals), kHarmless);
  EXPECT_GT(outcome.dated, 0.98);
}

/// A flood at its end would have been proven as soon as the clock says.
void expect_recovered(const Outcome& outcome) {
  expect_harmless(outcome);
  EXPECT_LE(outcome.longest, outcome.clock.shortest_interval() + 3ms);
}

TEST(ExporterClock, AnIntervalRunsFromOneHoldBeforeThePreviousDatagramToTheArrival) {
  for (const auto& [declared, hold] : {std::pair(kUndeclared, 1000), {0ms, 0}, {250ms, 250}}) {
    ExporterClock clock(declared);
    EXPECT_EQ(clock.date(7000, {}, at(0)).dating, Dating{});
    EXPECT_EQ(clock.date(7001, 7000, at(1)).dating, (Dating{at(-hold), at(1)}));
    EXPECT_EQ(clock.date(7010, 7001, at(10)).dating, (Dating{at(1 - hold), at(10)}));
    EXPECT_EQ(clock.date(7011, 7010, at(30)).dating, (Dating{at(10 - hold), at(30)}));
  }
}

TEST(ExporterClock, WithNoHoldAWindowProvesAllItsTraffic) {
  EXPECT_EQ(proven(run(punctual, in_steps(1)).intervals, 20ms), 1);
}

TEST(ExporterClock, NoBacklogReadsAsMoreThanItWas) {
  for (const int grain : {1, 10, 100, 1000}) {
    SCOPED_TRACE(grain);
    for (const Path& path : {Path(punctual), Path(halved), held(5000, 6000, 10), held(5400, 6400, 10),
                             held(5000, 5500, 20), held(3000, 11'000, 100), held(3000, 4500, 1.5)}) {
      expect_recovered(run(path, in_steps(grain)));
    }
  }
}

// Otherwise the backlogs of several exporters would be laid on each other as they end.
TEST(ExporterClock, NoIntervalOfABacklogBeginsAfterItsTrafficPassed) {
  for (const Path& path : {held(1000, 2200, 5), held(1000, 1200, 2), held(1000, 4000, 50)}) {
    ExporterClock clock(0s);
    clock.date(7000, {}, at(0));
    for (std::uint32_t sent = 1; sent < 6000; ++sent) {
      const Dating dating = clock.date(7000 + sent, 6999 + sent, at(path(static_cast<int>(sent)))).dating;
      ASSERT_NE(dating, Dating{}) << sent;
      ASSERT_LE(dating.from, at(sent - 0.9)) << sent;
    }
  }
}

// As pmacct 1.7 sends: in bursts, which come more often in a flood, and whose last datagram alone has a fresh uptime.
TEST(ExporterClock, BurstsWithAStaleWholeSecondAreNotLateAndTheirFloodIsDated) {
  const auto period = [](int taken) { return taken < kMs - 2000 ? 1000 : 50; };
  const Path path = [=](int taken) { return in_batches(period(taken), 200)(taken); };
  for (int phase = 0; phase < 1000; phase += 111) {
    SCOPED_TRACE(phase);
    const Uptime uptime = [=](int taken) { return in_steps(1000)(taken + 1 - ((taken + 1) % period(taken)) + phase); };
    const Outcome outcome = run(path, uptime, kUndeclared);
    expect_harmless(outcome);
    EXPECT_FALSE(outcome.was_late);
  }
  const Uptime uptime = [](int taken) { return in_steps(1000)((taken + 1) / 630 * 630); };
  EXPECT_FALSE(run(in_batches(630, 200), uptime, kUndeclared).was_late);
}

TEST(ExporterClock, NorOneThatBuildsAndDrainsWithinAWholeSecondAtAnyPhase) {
  const Path brief = [](int ms) { return ms < 2400 ? std::max(ms, 2 * ms - 2100) : held(2400, 2700, 30)(ms); };
  for (int phase = 0; phase < 1000; phase += 111) {
    for (const Path& path : {brief, Path(halved)}) {
      SCOPED_TRACE(phase);
      expect_recovered(run(path, [=](int sent) { return in_steps(1000)(sent + phase); }));
    }
  }
}

TEST(ExporterClock, NorOneThatIsTheFirstThingHeard) {
  for (const int grain : {1, 10, 1000}) {
    for (const double speed : {1.5, 2.0, 10.0, 1000.0}) {
      for (const Duration hold : {0s, 1s}) {
        SCOPED_TRACE(testing::Message() << grain << " ms at " << speed << ", hold " << hold / 1ms);
        expect_harmless(run(held(0, 4000, speed), in_steps(grain), hold));
      }
    }
  }
}

TEST(ExporterClock, NorOneThatComesBesideNewerDatagramsOrBackwards) {
  const auto is_held = [](int sent) { return sent >= 5000 && sent < 8000; };
  expect_recovered(run([&](int sent) { return is_held(sent) ? 9000 + (sent - 5000) / 10.0 : sent; }, in_steps(1)));
  expect_recovered(run([&](int sent) { return is_held(sent) ? 8000 + (8000 - sent) / 10.0 : sent; }, in_steps(1)));
}

TEST(ExporterClock, NorOneThatGrowsForSoLongThatItPassesForASlowClock) {
  const Path path = [](int ms) { return ms < 6000 ? std::max(ms, 3 * ms - 2000) : held(6000, 16'000, 50)(ms); };
  expect_harmless(run(path, in_steps(1)));
}

TEST(ExporterClock, FollowsAnUptimeThatWrapsDriftsOrIsSetForward) {
  for (const Uptime& uptime : {in_steps(1, UINT32_MAX - 5000), at_pace(1.005), at_pace(0.995),
                               Uptime([](int sent) { return sent < 9000 ? sent : sent + 3'600'000; })}) {
    expect_recovered(run(punctual, uptime));
    expect_recovered(run(punctual, uptime, kUndeclared));
  }
}

TEST(ExporterClock, LosesNothingToJitterAndRecoversFromALongerPath) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const Outcome jittery = run([&](int sent) { return sent + static_cast<double>(random() % 20); }, in_steps(1));
  expect_harmless(jittery);
  EXPECT_FALSE(jittery.was_late);
  for (const int grain : {1, 1000}) {
    const Outcome longer = run([](int sent) { return sent < 5000 ? sent : sent + 2000; }, in_steps(grain), kUndeclared);
    expect_recovered(longer);
    EXPECT_TRUE(longer.was_late);
  }
}

TEST(ExporterClock, AnUptimeThatIsZeroStuckOrSlowDatesNothingUnlessAHoldIsDeclared) {
  for (const Uptime& uptime : {Uptime(no_uptime), at_pace(0), at_pace(0.001), at_pace(0.1), at_pace(0.5), at_pace(0.9),
                               Uptime([](int sent) { return std::min(sent, 3000); })}) {
    SCOPED_TRACE(uptime(10'000));
    const Outcome undeclared = run(punctual, uptime, kUndeclared);
    EXPECT_LT(highest(undeclared.intervals), kHarmless);
    EXPECT_EQ(undeclared.dated, 0);
    EXPECT_TRUE(undeclared.clock.dates_nothing());
    expect_recovered(run(punctual, uptime, 0s));
  }
}

TEST(ExporterClock, AnUptimeThatRunsFastProvesNoMoreThanThereWas) {
  for (const double pace : {1.024, 2.0, 1000.0}) {
    EXPECT_LT(highest(run(punctual, at_pace(pace)).intervals), kHarmless) << pace;
  }
}

TEST(ExporterClock, WithNoUptimeNoQueueProvesAnythingOrMoreThanItHadWithinADeclaredHold) {
  const Path slowing = [](int ms) { return ms < 15'000 ? ms * 1.1 : held(15'000, 16'500, 50)(ms); };
  for (const Path& path : {held(0, 2000, 2), held(300, 900, 50), Path(halved), slowing}) {
    EXPECT_THAT(run(path, no_uptime, kUndeclared).intervals, testing::IsEmpty());
    expect_harmless(run(path, no_uptime, 2s));
  }
}

TEST(ExporterClock, BatchesWithinTheHoldReadAsNoMoreThanTheyHad) {
  for (const Path& path :
       {held(5000, 5900, 10), in_batches(1000, 10), in_batches(1000, 2000), in_batches(400, 5), in_batches(25, 100)}) {
    expect_harmless(run(path, as_it_leaves(path), kUndeclared));
  }
  expect_harmless(run(in_batches(2000, 20), as_it_leaves(in_batches(2000, 20)), 2s));
}

TEST(ExporterClock, WithNoHoldTheSameDatagramsArePulsesAndEachIsProven) {
  const std::vector<Dating> all = run(in_batches(1000, 10), as_it_leaves(in_batches(1000, 10))).intervals;
  for (int pulse = 1000; pulse <= kMs; pulse += 1000) {
    std::vector<Dating> early;
    std::ranges::copy_if(all, std::back_inserter(early),
                         [=](const Dating& one) { return one.from >= at(pulse) && one.to <= at(pulse + 30); });
    EXPECT_GT(proven(early, 20ms), 9.5) << pulse;
  }
}

TEST(ExporterClock, TrafficThatMovesBetweenRoutersReadsAsNoMoreThanItWas) {
  std::minstd_rand random(2);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const unsigned longest_turn : {1, 3, 10, 60, 400}) {
    for (const std::size_t routers : {2, 4, 16}) {
      std::vector clocks(routers, ExporterClock(0s));
      std::vector<std::optional<std::uint32_t>> previous(routers);
      std::vector<Dating> intervals;
      for (std::uint32_t sent = 1, router = 0, leaves = 1; sent < 5000; ++sent) {
        if (sent == leaves) {
          leaves += 1 + random() % longest_turn;
          router = random() % routers;
        }
        const std::uint32_t uptime = sent + (7919 * router);
        intervals.push_back(clocks[router].date(uptime, std::exchange(previous[router], uptime), at(sent)).dating);
      }
      std::erase(intervals, Dating{});
      EXPECT_NEAR(highest(intervals), 1, kHarmless - 1) << longest_turn << " ms, " << routers << " routers";
    }
  }
}

/// What the check has said last, when each datagram has `samples`.
std::optional<Duration> needed_hold(const Path& path, Duration hold, std::size_t samples = 8) {
  HoldCheck check;
  std::optional<Duration> needed;
  for (int taken = 0; taken < kMs; ++taken) {
    const std::optional<Duration> said = check.add(at(path(taken)), samples, hold);
    needed = said ? said : needed;
  }
  return needed;
}

TEST(HoldCheck, NamesTheLeastHoldThatRepeatedRushesAllow) {
  EXPECT_NEAR(needed_hold(in_batches(1000, 10), 0s).value_or(0s) / 1.0ms, 900, 1);
  EXPECT_NEAR(needed_hold(in_batches(100, 100), 0s).value_or(0s) / 1.0ms, 99, 1);
  EXPECT_NEAR(needed_hold(in_batches(2000, 20), 1s).value_or(0s) / 1.0ms, 1900, 1);
  const Path streams_between = [](int ms) { return ms - (ms % 2000) + held(1000, 1900, 10)(ms % 2000); };
  EXPECT_NEAR(needed_hold(streams_between, 0s).value_or(0s) / 1.0ms, 900, 2);
}

TEST(HoldCheck, SaysNothingOfAHoldThatIsKeptOfOneLullOrOfChance) {
  EXPECT_FALSE(needed_hold(in_batches(1000, 1000), 1s));
  EXPECT_FALSE(needed_hold(held(5000, 5900, 10), 0s));
  std::minstd_rand random(3);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const double gap_ms : {1, 5, 10, 20, 50, 300}) {
    for (const std::size_t samples : {1, 8}) {
      double time = 0;
      EXPECT_FALSE(
          needed_hold([&](int) { return time += std::exponential_distribution(1 / gap_ms)(random); }, 0s, samples))
          << gap_ms;
    }
  }
}

}  // namespace
}  // namespace tallycast::detector
