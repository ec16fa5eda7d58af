#include <gtest/gtest.h>

#include <ctime>
#include <utility>

#include "runtime/os/host_clock.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

Duration read(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec);
}

TEST(Clock, IsTheUnslewedClockPlusTheTimeSuspended) {
  Time last = Clock::now();
  for (int round = 0; round < 10'000; ++round) {
    const Duration least = read(CLOCK_MONOTONIC_RAW);
    const Time now = Clock::now();
    const Duration monotonic = read(CLOCK_MONOTONIC);
    const Duration suspended = read(CLOCK_BOOTTIME) - monotonic;
    ASSERT_GE(now.time_since_epoch(), least);
    ASSERT_LE(now.time_since_epoch(), read(CLOCK_MONOTONIC_RAW) + suspended);
    ASSERT_GE(now, last);
    last = now;
  }
}

/// The test plays the kernel, which adds 500 us to `maxerror` in each second.
class HostsClock : public testing::Test {
 protected:
  HostClock after(Duration span) {
    HostClock clock;
    for (const Time end = now + span; now < end;) {
      const Time before = std::exchange(now, now + ClockEvidence::kLookEvery);
      kernel.maxerror += 500 * ((now.time_since_epoch() / 1s) - (before.time_since_epoch() / 1s));
      clock = evidence.look(TIME_OK, kernel, now);
    }
    return clock;
  }

  ClockEvidence evidence;
  timex kernel{};
  Time now{1000s};
};

TEST_F(HostsClock, IsNotTrustedIfItsDaemonStatesNoError) {
  for (int poll = 0; poll < 3; ++poll) {
    kernel = {.status = STA_PLL | STA_NANO};
    EXPECT_FALSE(after(1s).synchronised);
    EXPECT_FALSE(after(30s).synchronised);
  }
}

TEST_F(HostsClock, ErrsByItsDaemonsBoundAndNotByItsJitter) {
  kernel = {.maxerror = 40'000, .esterror = 50};
  EXPECT_GE(after(5s).worst_error, 40ms);
  kernel.maxerror = 20'000;
  EXPECT_GE(after(5s).error, 20ms);
}

TEST_F(HostsClock, ErrsByWhatIsYetToBeSlewed) {
  kernel = {.offset = -20'000'000, .maxerror = 100, .esterror = 50, .status = STA_PLL | STA_NANO};
  EXPECT_GE(after(1s).error, 20ms);
}

TEST_F(HostsClock, StaysGoodBetweenPollsButNotOnceItsDaemonHasDied) {
  kernel = {.maxerror = 9003};
  after(1s);
  kernel.maxerror = 3;
  const HostClock clock = after(64s);
  EXPECT_TRUE(clock.synchronised);
  EXPECT_LT(clock.error + clock.worst_error, 100us);
  EXPECT_GT(after(1h).error, 3ms);
}

}  // namespace
}  // namespace tallycast
