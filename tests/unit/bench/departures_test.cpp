#include "bench/node/departures.hpp"

#include <gtest/gtest.h>

#include "protocol/base/pages.hpp"

namespace tallycast::bench {
namespace {

TEST(Departures, AnUpdateIsDatedByItsTickHoweverLateTheObserverIsTold) {
  const Pages<Record> memory(1, Touch::kLater);
  Record& record = memory[0];
  const Time start = Clock::now() - std::chrono::seconds(5);
  record.orders.start = start;
  Departures(Scenario{}, record).on_published({.end = start + kTick});
  ASSERT_EQ(record.streams[0].updates.items().size(), 1U);
  EXPECT_EQ(record.streams[0].updates.items()[0].sent, kTick);
}

}  // namespace
}  // namespace tallycast::bench
