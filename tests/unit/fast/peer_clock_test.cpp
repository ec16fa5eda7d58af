// What a node's first round trips tell it of a switch's clock.
#include "protocol/fast/signal/peer_clock.hpp"

#include <gtest/gtest.h>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// The two clocks agree, so the offset that it finds is its true error.
ClockLine after_round_trips(const std::vector<std::pair<Duration, Duration>>& ways) {
  PeerClock clock;
  Time now(1h);
  for (const auto& [out, back] : ways) {
    FastWelcome welcome{.asked = now, .epoch = Epoch{1}};
    welcome.time.line.at = now + out;
    clock.sample(welcome, {}, now += out + back);
  }
  return clock.line(now);
}

TEST(PeerClock, TheQuickestOfAFewRoundTripsMayHaveHadAQueue) {
  for (const ClockLine& line : {after_round_trips({{20ms, 0ms}}), after_round_trips({{20ms, 0ms}, {22ms, 21ms}})}) {
    EXPECT_EQ(line.offset, 10ms);
    EXPECT_GE(line.error, 10ms);
  }
}

TEST(PeerClock, TwoRoundTripsThatAgreeShowThePath) {
  EXPECT_LT(after_round_trips({{10ms, 10ms}, {10ms, 10200us}}).error, 200us);
  EXPECT_EQ(after_round_trips({{300us, 300us}}).error.count() / 1000, 0);
}

}  // namespace
}  // namespace tallycast
