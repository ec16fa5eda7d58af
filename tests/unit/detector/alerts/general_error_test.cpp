// A meter among many ingresses whose clocks are a little unsure.
#include <gtest/gtest.h>

#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

/// Of 40 ingresses, the first `unsure` state errors of 1.5 to 3 ms until `until`, but the very first 20 ms.
void run(Rig& rig, const std::vector<Flow>& flows, unsigned unsure, Duration until, Duration length) {
  for (Tick& tick : ticks_of({}, flows, 0ms, rig.elapsed = length)) {
    if (tick.ingress < unsure && tick.end < kStart + until) {
      tick.clock_error = tick.ingress == 0 ? 20ms : 1500us + (500us * (tick.ingress % 4));
    }
    rig.apply(tick);
  }
}

TEST(GeneralError, AThinFloodOfOneAndAHalfTimesTheLimitIsFlaggedAndTheWeaknessIsReported) {
  Rig rig;
  run(rig, {{kVictim, 1.5 * kLimit, 700ms, 30ms}}, 30, kForever, 1s);
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_TRUE(rig.weaknesses().contains("clock_error"));
}

TEST(GeneralError, AFewUnsureClocksAShortSpellOrOneThatIsOverCostNoFlag) {
  for (const auto& [unsure, until, at] : {std::tuple(2U, 5000ms, 700ms), {30U, 300ms, 320ms}, {30U, 1000ms, 1100ms}}) {
    Rig rig;
    run(rig, {{kVictim, 1.15 * kLimit, at, 30ms}}, unsure, until, at + 100ms);
    EXPECT_EQ(rig.started.size(), 1U) << unsure << " until " << until.count();
  }
}

// Each key moves once, so some do just as the meter begins and ceases to thin all ingresses.
TEST(GeneralError, TrafficUnderTheLimitThatMovesBetweenWrongClocksIsNeverFlagged) {
  for (const auto& [late, early] : {std::pair(1ms, 4ms), {4ms, 1ms}, {4ms, 4ms}, {4ms, 20ms}}) {
    std::array<std::vector<Flow>, 2> flows;
    for (std::uint32_t key = 10; key < 900; ++key) {
      flows[0].push_back({Key{key}, 0.9 * kLimit, (key * 3ms) - 30ms + late, 30ms});
      flows[1].push_back({Key{key}, 0.9 * kLimit, (key * 3ms) - early, 30ms});
    }
    Rig rig;
    for (Tick& tick : ticks_of({}, {}, 0ms, 3s)) {
      if (tick.ingress < flows.size()) {
        tick.entries = entries_of(flows.at(tick.ingress), tick.begin, tick.end, 1, &tick.passed);
        tick.clock_error = tick.ingress == 0 ? late : early;
      } else if (tick.end < kStart + 1s) {
        tick.clock_error = 3ms;
      }
      rig.apply(tick);
    }
    EXPECT_EQ(rig.started.size(), 0U) << late.count() << " and " << early.count();
  }
}

}  // namespace
}  // namespace tallycast::detector
