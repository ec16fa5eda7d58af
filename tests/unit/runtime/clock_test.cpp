#include <gtest/gtest.h>

#include <ctime>

#include "tallycast/types.hpp"

namespace tallycast {
namespace {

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

}  // namespace
}  // namespace tallycast
