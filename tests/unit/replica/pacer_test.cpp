// The controller of light entries, and the lags that it follows.
#include "protocol/replica/pacer.hpp"

#include <gtest/gtest.h>

#include "protocol/state/lag.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class PacerTest : public testing::Test {
 protected:
  /// Runs ticks that each have `demand` entries, and returns how many the last one sent.
  std::size_t run(int ticks, std::size_t demand, std::size_t witnesses_behind = 0) {
    std::size_t sent = 0;
    for (; ticks > 0; --ticks) {
      now += 10ms;
      for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
        pacer.on_lag(witness, witness < witnesses_behind ? 20ms : 0ms, now);
      }
      sent = std::min(demand, pacer.begin_tick(10ms, late, false, now));
      held = sent == demand ? 0 : std::min<std::size_t>(held + demand - sent, 2'000'000);
      pacer.end_tick(sent, held, now);
    }
    return sent;
  }

  Cluster cluster{.replicas = std::vector<NodeSpec>(40)};
  Pacer pacer{cluster};
  std::size_t held = 0;
  Duration late{};
  Time now{1h};
};

TEST_F(PacerTest, TheFirstTicksOfASprayAreNoLargerThanThoseBefore) {
  EXPECT_EQ(run(100, 1000), 1000U);
  EXPECT_LE(run(1, 44'000), 1200U);
  EXPECT_LE(run(5, 44'000), 500U);
  EXPECT_EQ(run(500, 44'000), pacer.cap());
}

TEST_F(PacerTest, OneSlowWitnessHoldsNobodyUpAndTwoNeverStopTheDrain) {
  EXPECT_EQ(run(100, 1000, 1), 1000U);
  EXPECT_LT(run(10, 1000, 2), 500U);
  EXPECT_EQ(run(100, 1000, 2), 64U);
  EXPECT_EQ(run(300, 1000), 1000U);
}

TEST_F(PacerTest, TicksThatTurnLateLowerItButNotForGoodIfTheyStaySo) {
  EXPECT_EQ(run(100, 1000), 1000U);
  late = 3ms;
  EXPECT_LT(run(50, 1000), 500U);
  EXPECT_EQ(run(900, 1000), 1000U);
}

TEST(SubscriberLags, FollowTheFasterHalfAndForgetThoseThatHaveStopped) {
  SubscriberLags lags;
  Time now{1h};
  EXPECT_EQ(lags.median(now), 0ms);
  lags.on_report(node_id(Role::kReplica, 0), {100}, now);
  lags.on_report(node_id(Role::kReplica, 1), {900'000}, now);
  EXPECT_EQ(lags.median(now += 10ms), 100us);
  lags.on_report(node_id(Role::kAggregator, 0), {8000}, now);
  EXPECT_EQ(lags.median(now += 10ms), 8ms);
  EXPECT_EQ(lags.median(now += 2s), 0ms);
}

}  // namespace
}  // namespace tallycast
