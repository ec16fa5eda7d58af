#include "protocol/sync/standing_queue.hpp"

#include <gtest/gtest.h>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// The switch's clock runs slower than the node's, by nearly all that is allowed.
class Drifting : public testing::Test {
 protected:
  /// A frame every millisecond, each of which has queued for `wait`.
  void receive_for(Duration length, Duration wait) {
    for (const Duration end = elapsed + length; elapsed < end; elapsed += 1ms) {
      std::array<std::uint8_t, kHeaderBytes> header{};
      Frame::set_shape(header.data(), Kind::kUpdate, header.size());
      const auto time_us = static_cast<std::uint64_t>((elapsed - (elapsed / 1100) - wait) / 1us);
      Frame::set_stamp(header.data(), {.epoch = Epoch{1}, .time_us = time_us});
      queue.on_frame(node_id(Role::kSwitch, 0), Frame(header), Time(elapsed));
    }
  }
  [[nodiscard]] Duration delay() const { return queue.delay(Time(elapsed)); }

  StandingQueue queue;
  Duration elapsed = 1s;
};

TEST_F(Drifting, WhatTheClocksDriftInASilenceIsNoQueue) {
  receive_for(1s, 0ms);
  elapsed += 5s;
  receive_for(200ms, 0ms);
  EXPECT_LT(delay(), timers::kHarmlessQueue / 4);
  receive_for(100ms, 5ms);
  EXPECT_GT(delay(), 4ms);
}

}  // namespace
}  // namespace tallycast
