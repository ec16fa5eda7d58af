#include "runtime/call_dating.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1h};
constexpr std::array kCall{Entry{Key{1}, {1500, 1}}};
constexpr std::array kOtherCall{Entry{Key{2}, {1500, 1}}};

/// Refuses a call in each millisecond from kStart to `lasting` later.
CallDating after_refusals(Duration lasting) {
  CallDating dating;
  for (Time now = kStart; now <= kStart + lasting; now += 1ms) {
    dating.note_refused(kCall, now);
  }
  return dating;
}

TEST(CallDating, SteadyCallsDoNotPileUpOnTheTimeOfRefusals) {
  for (const Duration lasting : {0ms, 5ms, 20ms, 100ms, 500ms, 3000ms}) {
    CallDating dating = after_refusals(lasting);
    const Time resumed = kStart + lasting + 1ms;
    EXPECT_EQ(dating.accept(kCall, resumed), kStart);
    // The share of the steady rate that later calls add to that of the retry.
    double added = 0;
    for (Time now = resumed + 1ms; now < resumed + 1s; now += 1ms) {
      if (const Time from = dating.accept(kCall, now); from < resumed) {
        added += std::chrono::duration<double>(1ms) / (now - from);
      }
    }
    EXPECT_LT(0.9 * (1 + added), 1) << lasting.count();
  }
}

TEST(CallDating, ABacklogOfManyCallsIsSpreadOverALongOutage) {
  CallDating dating = after_refusals(3s);
  EXPECT_EQ(dating.accept(kCall, kStart + 3010ms), kStart);
  EXPECT_EQ(dating.accept(kCall, kStart + 3100ms), kStart);
  EXPECT_EQ(dating.accept(kCall, kStart + 3120ms), kStart + 3120ms);
}

TEST(CallDating, OneOldRefusalStretchesOnlyOneCall) {
  CallDating dating = after_refusals(0s);
  EXPECT_EQ(dating.accept(kCall, kStart + 9s), kStart);
  EXPECT_EQ(dating.accept(kCall, kStart + 9001ms), kStart + 9001ms);
}

TEST(CallDating, ACallLongAfterTheLastRefusalIsNoRetry) {
  EXPECT_EQ(after_refusals(3s).accept(kCall, kStart + 14s), kStart + 14s);
}

TEST(CallDating, AfterQuietOnlyACallWithARefusedKeyIsARetry) {
  EXPECT_EQ(after_refusals(3s).accept(kOtherCall, kStart + 3010ms), kStart);
  EXPECT_EQ(after_refusals(3s).accept(kOtherCall, kStart + 3200ms), kStart + 3200ms);
  EXPECT_EQ(after_refusals(3s).accept(std::array{kOtherCall[0], kCall[0]}, kStart + 3200ms), kStart);
  CallDating probed;
  probed.note_refused({}, kStart);
  EXPECT_EQ(probed.accept(kOtherCall, kStart + 1s), kStart);
}

// These two show what is left of journal/bugs/510-retry-flagged-as-flood.md, and are expected to fail.
TEST(KnownIssues, ABacklogThatIsRetriedSlowlyIsSpreadOverItsOutage) {
  CallDating dating = after_refusals(3s);
  ASSERT_EQ(dating.accept(kCall, kStart + 3010ms), kStart);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dating.accept(kCall, kStart + 3300ms), kStart), "kStart");
}

TEST(KnownIssues, AFloodOfAKeyThatWasRefusedSecondsAgoIsDatedWhenItComes) {
  const std::array flood{Entry{kCall[0].key, {1'500'000'000, 1'000'000}}};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(after_refusals(3s).accept(flood, kStart + 8s), kStart + 8s), "kStart");
}

}  // namespace
}  // namespace tallycast
