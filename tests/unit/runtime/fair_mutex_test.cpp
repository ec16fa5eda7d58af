// A thread that asks for the lock again at once passes nobody.
#include "runtime/os/fair_mutex.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

namespace tallycast {
namespace {

bool sleeps(pid_t thread) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), line);
  return line.find(") S ") != std::string::npos;
}

TEST(FairMutex, AllWhoWaitGetItInTurnBeforeItsHolderDoesAgain) {
  FairMutex mutex;
  std::vector<int> order;
  std::vector<std::jthread> waiters;
  std::unique_lock held(mutex);
  for (int nth = 0; nth < 4; ++nth) {
    std::atomic<pid_t> id = 0;
    waiters.emplace_back([&, nth] {
      id = ::gettid();
      const std::scoped_lock lock(mutex);
      order.push_back(nth);
    });
    for (int seen = 0; seen < 10; seen = id != 0 && sleeps(id) ? seen + 1 : 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
  held.unlock();
  held.lock();
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace tallycast
