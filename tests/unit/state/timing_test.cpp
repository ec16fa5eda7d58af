// Placing a publisher's ticks on the local clock, and rate limits.
#include <gtest/gtest.h>

#include <utility>

#include "protocol/exact/ledger/publisher_clock.hpp"
#include "protocol/machine/budget.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kStart;

constexpr Duration kTick = 10ms;
/// The publisher booted much earlier.
constexpr Duration kOffset = 9000h;

/// A tick that ended at `end` on the local clock arrives `delay` later.
PublisherClock::Placement arrive(PublisherClock& clock, Time end, Duration delay, Duration drift = {}) {
  clock.observe(end + kOffset + drift, end + delay);
  return clock.place(end + kOffset + drift);
}

TEST(PublisherClock, JitterAndABacklogDoNotMoveTicks) {
  rig::Random random(1);
  PublisherClock clock;
  for (int tick = 0; tick < 1000; ++tick) {
    const Time end = kStart + (tick * kTick);
    const bool held_up = tick > 500 && tick < 590;
    const Duration jitter = tick % 10 == 0 ? 0us : std::chrono::microseconds(random.below(5000));
    ASSERT_EQ(arrive(clock, end, 1ms + (held_up ? (590 - tick) * kTick : jitter)).end, end + 1ms) << tick;
  }
}

TEST(PublisherClock, FollowsDriftInBothDirectionsAndNeverPlacesInTheFuture) {
  for (const Duration per_tick : {5us, -5us}) {
    PublisherClock clock;
    for (int tick = 0; tick < 6000; ++tick) {
      const Time end = kStart + (tick * kTick);
      const Time placed = arrive(clock, end, 1ms, tick * per_tick).end;
      ASSERT_TRUE(placed <= end + 1ms && placed >= end - 2ms) << tick;
    }
  }
}

TEST(PublisherClock, TakesUpASlowerRouteAndAStoppedClock) {
  for (const Duration slower : {8ms, 5000ms}) {
    PublisherClock clock;
    Time placed = arrive(clock, kStart, 1ms).end;
    for (int tick = 1; tick <= 600; ++tick) {
      placed = arrive(clock, kStart + (tick * kTick), 1ms + slower).end;
    }
    EXPECT_EQ(placed, kStart + (600 * kTick) + 1ms + slower);
  }
}

TEST(PublisherClock, SaysHowFarEarlierTicksWerePlacedWhenItsEstimateMovesBack) {
  PublisherClock clock;
  const Time first = arrive(clock, kStart, 8ms).end;
  const PublisherClock::Placement second = arrive(clock, kStart + kTick, 2ms);
  EXPECT_EQ(second.end, kStart + kTick + 2ms);
  EXPECT_EQ(second.taken_until, first);
  // Another update of the same tick keeps the tick's place.
  EXPECT_EQ(arrive(clock, kStart + kTick, 3ms).end, second.end);
}

TEST(Budget, GivesItsBurstAndThenItsRate) {
  Budget budget(1000, 50);
  int spent = 0;
  for (Time now = kStart; now <= kStart + 2s; now += 100us) {
    while (budget.spend(1, now)) {
      ++spent;
    }
  }
  EXPECT_NEAR(spent, 2050, 1);
  EXPECT_FALSE(budget.spend(51, kStart + 1h));
}

}  // namespace
}  // namespace tallycast
