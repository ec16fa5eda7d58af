#include "protocol/exact/repair/page_pull.hpp"

#include <gtest/gtest.h>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST(PagePull, ItGivesUpItsLeastRateWhileNothingComesAndTakesItUpAgain) {
  PullPace pace;
  pace.set_least_rate(5000);
  PagePull pull(pace);
  for (std::uint32_t page = 0; page < 100'000; ++page) {
    pull.want(page);
  }
  Time now(1h);
  const auto pages_asked_in = [&](Duration length, bool are_answered) {
    std::size_t count = 0;
    for (const Time end = now + length; now < end;) {
      pull.expire(5ms, now);
      const std::vector<PageRun> runs = pull.next([](std::uint32_t) { return false; }, 5ms, now);
      now += 1ms;
      for (const PageRun& run : runs) {
        count += run.count;
        for (std::uint32_t page = run.first; are_answered && page < run.first + run.count; ++page) {
          pull.on_page(page, now);
        }
      }
    }
    return count;
  };
  EXPECT_GT(pages_asked_in(500ms, false), 256U);
  EXPECT_LT(pages_asked_in(1s, false), 500U);
  EXPECT_GT(pages_asked_in(100ms, true), 400U);
}

}  // namespace
}  // namespace tallycast
