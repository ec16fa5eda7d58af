// How often a relay wakes the replicas for rises.
#include "protocol/fast/lane/relay.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class RelayedRises : public testing::Test {
 protected:
  static constexpr std::uint16_t kReplicas = 400;
  static constexpr NodeId kMeter = node_id(Role::kAggregator, 0);

  RelayedRises() {
    for (std::uint16_t index = 0; index < kReplicas; ++index) {
      rig::Peer node(cluster, rig::replica(index));
      relay.receive(rig::replica(index), node.context.send(rig::kSwitch, FastHello{.feeds = kRateFeed}).bytes(), now);
    }
    own.take();
  }

  static Cluster with_meter(Cluster cluster) {
    cluster.aggregators.resize(1);
    return cluster;
  }
  /// How many frames the first replica gets.
  std::size_t poll() {
    due = relay.poll(now);
    return std::ranges::count(own.take(), rig::replica(0), &rig::Datagram::to);
  }
  /// The same, once these have had their time to gather.
  std::size_t pass(Kind kind, std::size_t frames = 1, std::size_t bytes = 60) {
    for (; frames > 0; --frames) {
      relay.receive(kMeter, meter.sign(kind, Buffer(bytes)), now);
    }
    now += 100us;
    return poll();
  }
  /// Passes frames until one has to wait, and returns how many did not.
  std::size_t exhaust(Kind kind) {
    std::size_t prompt = 0;
    while (prompt < 100 && pass(kind) == 1) {
      ++prompt;
    }
    return prompt;
  }

  Time now{1h};
  Time due;
  Cluster cluster = with_meter(rig::small_cluster(1000, 4, kReplicas));
  rig::Peer own{cluster, rig::kSwitch};
  rig::Peer meter{cluster, kMeter};
  FastRelay relay{own.context, now};
};

TEST_F(RelayedRises, InAStormShareTheirSendsAndWaitFiveMillisecondsAtMost) {
  EXPECT_EQ(exhaust(Kind::kRates), 33U);
  std::size_t sends = 0;
  std::size_t frames = 0;
  for (const Time end = now + 50ms; now < end;) {
    now += 400us;
    const std::size_t passed = pass(Kind::kRates);
    sends += passed > 0 ? 1 : 0;
    frames += passed;
    EXPECT_TRUE(passed > 0 || due <= now + 5ms);
  }
  EXPECT_EQ(sends, 10U);
  now += 5ms;
  EXPECT_EQ(frames + poll(), 101U);
  now += 5ms;
  EXPECT_EQ(pass(Kind::kRates), 1U);
}

TEST_F(RelayedRises, OfACarpetNeverWait) {
  exhaust(Kind::kRates);
  EXPECT_EQ(pass(Kind::kRates, 8, 1100), 9U);
  EXPECT_EQ(pass(Kind::kRates, 8, 1100), 8U);
}

TEST_F(RelayedRises, DoNotWaitForAStormOfLaterCopies) {
  std::size_t sends = 0;
  for (const Time end = now + 200ms; now < end; now += 1ms) {
    sends += pass(Kind::kRatesLater) > 0 ? 1 : 0;
  }
  EXPECT_LE(sends, 33U + 20U);
  EXPECT_GE(pass(Kind::kRates), 1U);
  EXPECT_EQ(pass(Kind::kRates), 1U);
}

}  // namespace
}  // namespace tallycast
