// The common time steps when its keeper changes, or a host's clock is set.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

std::int64_t peak_memory_kib() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;  // NOLINT(cppcoreguidelines-pro-type-union-access): the C library's layout.
}

TEST(TimeStep, AMeterThatListsItsBusiestKeysDoesNotWalkTheTimeBetween) {
  constexpr Duration kStep = std::chrono::hours(600);
  constexpr std::int64_t kMostGrowthKib = 100 << 10U;
  Rig rig({.rules = Rules{}, .survey = true});
  rig.run({kFlood}, 2120ms, {.ingresses = 2});
  const std::int64_t before = peak_memory_kib();
  rig.common.offset += kStep;
  ++rig.common.era;
  for (Tick tick : ticks_of({.ingresses = 2}, {kFlood}, rig.elapsed, rig.elapsed + 3s)) {
    tick.begin += kStep;
    tick.end += kStep;
    tick.passed.clear();
    rig.apply(tick);
  }
  EXPECT_LT(peak_memory_kib() - before, kMostGrowthKib);
  EXPECT_EQ(rig.detector.busiest(1, kStart + rig.elapsed + 3s).at(0).key, kVictim);
}

}  // namespace
}  // namespace tallycast::detector
