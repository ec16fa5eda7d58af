#include "detector/node/no_memory.hpp"

#include <gtest/gtest.h>

#include <system_error>
#include <thread>

namespace tallycast::detector {
namespace {

void fail_on_another_thread(const auto& error) {
  exit_when_memory_runs_out();
  std::jthread([&error] { throw error; }).join();
}

TEST(NoMemoryDeathTest, AThreadThatCannotHaveMemoryOrStartAnotherNamesTheCause) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const std::system_error no_thread(std::make_error_code(std::errc::resource_unavailable_try_again));
  EXPECT_EXIT(fail_on_another_thread(std::bad_alloc()), testing::ExitedWithCode(1), "has run out of memory");
  EXPECT_EXIT(fail_on_another_thread(no_thread), testing::ExitedWithCode(1), "cannot start a thread");
}

}  // namespace
}  // namespace tallycast::detector
