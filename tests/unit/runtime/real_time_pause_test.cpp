#include "runtime/os/real_time_pause.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace tallycast {
namespace {

std::pair<int, int> policy_and_priority() {
  sched_param level{};
  sched_getparam(0, &level);
  return {sched_getscheduler(0) & ~SCHED_RESET_ON_FORK, level.sched_priority};
}

void pause_twice(int policy, int priority, int paused_policy) {
  if (const sched_param level{priority}; sched_setscheduler(0, policy, &level) != 0) {
    GTEST_SKIP() << "that policy is not allowed here";
  }
  RealTimePause real_time;
  for (const bool is_paused : {false, true, true, false, true, false}) {
    real_time.pause(is_paused);
    EXPECT_EQ(policy_and_priority(), is_paused ? std::pair(paused_policy, 0) : std::pair(policy, priority));
  }
}

TEST(RealTimePause, TheThreadGetsItsPriorityBack) { std::jthread(pause_twice, SCHED_FIFO, 2, SCHED_OTHER).join(); }

TEST(RealTimePause, AThreadWithoutRealTimeIsLeftAlone) {
  std::jthread(pause_twice, SCHED_BATCH, 0, SCHED_BATCH).join();
}

}  // namespace
}  // namespace tallycast
