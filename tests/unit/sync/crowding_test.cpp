#include "protocol/exact/witness/crowding.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// The switch's clock runs slower than the witness's, by nearly all that is allowed.
class Drifting : public testing::Test {
 protected:
  enum class Link : std::uint8_t { kClean, kLossy };

  /// A frame every millisecond, each of which has queued for `wait`.
  void receive_for(Duration length, Duration wait, Link link) {
    for (const Duration end = elapsed + length; elapsed < end; elapsed += 1ms) {
      std::array<std::uint8_t, kHeaderBytes> header{};
      Frame::set_shape(header.data(), Kind::kUpdate, header.size());
      const auto time_us = static_cast<std::uint64_t>((elapsed - (elapsed / 1100) - wait) / 1us);
      Frame::set_stamp(header.data(), {.epoch = Epoch{1}, .time_us = time_us});
      self.context.metrics.sequence_gaps += link == Link::kLossy ? 1 : 0;
      crowding.on_frame(node_id(Role::kSwitch, 0), Frame(header), Time(elapsed));
    }
  }
  [[nodiscard]] bool is_crowded() const { return crowding.is_here(Time(elapsed)); }

  Cluster cluster = rig::small_cluster();
  rig::Peer self{cluster, rig::witness(0)};
  Crowding crowding{self.context};
  Duration elapsed = 1s;
};

TEST_F(Drifting, WhatTheClocksDriftInASilenceIsNoQueue) {
  receive_for(1s, 0ms, Link::kClean);
  elapsed += 5s;
  receive_for(200ms, 0ms, Link::kLossy);
  EXPECT_FALSE(is_crowded());
  receive_for(100ms, 5ms, Link::kLossy);
  EXPECT_TRUE(is_crowded());
}

TEST_F(Drifting, AQueueCountsOnlyForSomeSecondsAfterItHasDropped) {
  receive_for(100ms, 0ms, Link::kClean);
  receive_for(100ms, 20ms, Link::kClean);
  EXPECT_FALSE(is_crowded());
  receive_for(100ms, 20ms, Link::kLossy);
  for (const bool is_remembered : {true, true, false}) {
    receive_for(is_remembered ? 1s : 3s, 0ms, Link::kClean);
    receive_for(50ms, 15ms, Link::kClean);
    EXPECT_EQ(is_crowded(), is_remembered);
  }
}

TEST_F(Drifting, AQueueThatWasNearItsBrinkCountsUntilItIsNearlyEmpty) {
  receive_for(100ms, 0ms, Link::kClean);
  receive_for(100ms, 20ms, Link::kLossy);
  receive_for(100ms, 8ms, Link::kClean);
  EXPECT_TRUE(is_crowded());
  receive_for(100ms, 3ms, Link::kClean);
  receive_for(100ms, 8ms, Link::kClean);
  EXPECT_FALSE(is_crowded());
}

TEST_F(Drifting, OneCrowdedWitnessHindersSavingOnlyWhileAnotherIsMissing) {
  receive_for(100ms, 0ms, Link::kClean);
  crowding.on_report(1, false, Time(elapsed));
  crowding.on_report(2, false, Time(elapsed));
  receive_for(200ms, 5ms, Link::kLossy);
  EXPECT_FALSE(crowding.hinders_saving(Time(elapsed)));
  crowding.on_report(1, false, Time(elapsed));
  receive_for(200ms, 5ms, Link::kLossy);
  EXPECT_TRUE(crowding.hinders_saving(Time(elapsed)));
}

}  // namespace
}  // namespace tallycast
