#include "runtime/os/real_time_turns.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

bool is_real_time() { return (sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO; }

/// Takes turns, with `rest` between them, until the thread's policy is the wanted one.
bool reaches(RealTimeTurns& turns, bool real_time, Duration rest) {
  for (const Time end = Clock::now() + 20s; is_real_time() != real_time && Clock::now() < end; turns.end_turn()) {
    std::this_thread::sleep_for(rest);
  }
  return is_real_time() == real_time;
}

void spin_and_rest() {
  RealTimeTurns turns(100us);
  if (!is_real_time()) {
    GTEST_SKIP() << "real time is not allowed here";
  }
  EXPECT_TRUE(reaches(turns, false, 0ms));
  EXPECT_TRUE(reaches(turns, true, 1ms));
}

TEST(RealTimeTurns, AThreadThatNeverRestsLosesRealTimeUntilItHasEarnedMore) { std::jthread(spin_and_rest).join(); }

void spin_until_it_sleeps() {
  RealTimeTurns turns(9ms);
  if (!is_real_time()) {
    GTEST_SKIP() << "real time is not allowed here";
  }
  rusage usage{};
  for (const Time end = Clock::now() + 5s; usage.ru_nvcsw < 30 && Clock::now() < end; turns.end_turn()) {
    getrusage(RUSAGE_THREAD, &usage);
  }
  EXPECT_GE(usage.ru_nvcsw, 30);
}

TEST(RealTimeTurns, LongWorkLeavesGapsForTheKernelsOwnThreads) { std::jthread(spin_until_it_sleeps).join(); }

TEST(RealTimeTurns, ASmallHostGivesNoneAndNoHostGivesAll) {
  EXPECT_EQ(RealTimeTurns::allowance(7), 0ms);
  EXPECT_GT(RealTimeTurns::allowance(8), 0ms);
  EXPECT_LT(RealTimeTurns::allowance(1024), 10ms);
}

}  // namespace
}  // namespace tallycast
