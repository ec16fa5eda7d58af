#include "runtime/call_dating.hpp"

#include <gtest/gtest.h>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1h};

/// Refuses a call in each millisecond from kStart to `lasting` later.
CallDating after_refusals(Duration lasting) {
  CallDating dating;
  for (Time now = kStart; now <= kStart + lasting; now += 1ms) {
    dating.note_refused(now);
  }
  return dating;
}

TEST(CallDating, SteadyCallsDoNotPileUpOnTheTimeOfRefusals) {
  for (const Duration lasting : {0ms, 5ms, 20ms, 100ms, 500ms, 3000ms}) {
    CallDating dating = after_refusals(lasting);
    const Time resumed = kStart + lasting + 1ms;
    EXPECT_EQ(dating.accept(resumed), kStart);
    // The share of the steady rate that later calls add to that of the retry.
    double added = 0;
    for (Time now = resumed + 1ms; now < resumed + 1s; now += 1ms) {
      if (const Time from = dating.accept(now); from < resumed) {
        added += std::chrono::duration<double>(1ms) / (now - from);
      }
    }
    EXPECT_LT(0.9 * (1 + added), 1) << lasting.count();
  }
}

TEST(CallDating, ABacklogOfManyCallsIsSpreadOverALongOutage) {
  CallDating dating = after_refusals(3s);
  EXPECT_EQ(dating.accept(kStart + 3010ms), kStart);
  EXPECT_EQ(dating.accept(kStart + 3100ms), kStart);
  EXPECT_EQ(dating.accept(kStart + 3120ms), kStart + 3120ms);
}

TEST(CallDating, OneOldRefusalStretchesOnlyOneCall) {
  CallDating dating = after_refusals(0s);
  EXPECT_EQ(dating.accept(kStart + 9s), kStart);
  EXPECT_EQ(dating.accept(kStart + 9001ms), kStart + 9001ms);
}

TEST(CallDating, ACallLongAfterTheLastRefusalIsNoRetry) {
  EXPECT_EQ(after_refusals(3s).accept(kStart + 14s), kStart + 14s);
}

}  // namespace
}  // namespace tallycast
