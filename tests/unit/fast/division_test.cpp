// How the fast thread dates what it receives.
#include "protocol/fast/ingress/division.hpp"

#include <gtest/gtest.h>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A thread finds its socket empty, loses its core for 50 ms before it reads the clock, and then takes its turn.
class AfterAWaitForACore : public testing::Test {
 protected:
  static constexpr Time kEmptied{100h};
  static constexpr Time kPolled = kEmptied + 50ms;
  static constexpr Time kRead = kPolled + 10ms;

  AfterAWaitForACore() { dates.on_poll(kPolled); }
  Time date(Kind kind, Time stamped) {
    Buffer frame(kMaxDatagram);
    Frame::set_shape(frame.data(), kind, frame.size());
    return dates.date(frame, kRead - stamped, kEmptied, kRead);
  }

  ArrivalDates dates;
};

TEST_F(AfterAWaitForACore, AWelcomeHasTheKernelsStampSoThatTheWaitPassesForNoQueue) {
  date(Kind::kDigest, kPolled + 5ms);
  EXPECT_EQ(date(Kind::kFastWelcome, kEmptied + 100us), kEmptied + 100us);
}

TEST_F(AfterAWaitForACore, AStepOfTheWallClockDatesNoWelcomeBeforeItsSocketWasEmpty) {
  EXPECT_EQ(date(Kind::kFastWelcome, kEmptied - 1h), kEmptied);
}

TEST_F(AfterAWaitForACore, RatesAreNotDatedBackAndTheExactLanesTimeNeverRunsBackwards) {
  EXPECT_EQ(date(Kind::kRates, kEmptied + 100us), kRead);
  EXPECT_EQ(date(Kind::kDigest, kEmptied + 100us), kPolled);
  EXPECT_EQ(date(Kind::kDigest, kPolled + 5ms), kPolled + 5ms);
  EXPECT_EQ(date(Kind::kDigest, kPolled + 4ms), kPolled + 5ms);
}

}  // namespace
}  // namespace tallycast
