// How long frames queue on their way from the switches to this node, which is what publishers' windows shrink for.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/state/recent_least.hpp"
#include "protocol/state/timers.hpp"

namespace tallycast {

/// As in CoDel, it is the delay of the quickest frame in a period. Bursts, jitter and loss all leave some frame quick.
/// Only a queue that never empties does not: at the switch, on the link or in this node's own socket.
class StandingQueue {
 public:
  /// Shows it every admitted frame.
  void on_frame(NodeId from, const Frame& frame, Time now) {
    if (role_of(from) == Role::kSwitch && is_multicast(frame.kind())) {
      switches_.at(index_of(from)).on_stamp(frame.stamp(), now);
    }
  }
  /// The longest, among the switches that send enough to tell.
  [[nodiscard]] Duration delay(Time now) const {
    Duration longest{};
    for (const Path& path : switches_) {
      longest = std::max(longest, now - path.measured_at < timers::kInFlight ? path.delay : Duration{});
    }
    return longest;
  }

 private:
  /// Of fewer, all might be late by jitter alone.
  static constexpr unsigned kLeastFrames = 24;
  /// Two clocks may run apart by one part in this many.
  static constexpr int kDriftDivisor = 1000;

  struct Path {
    void on_stamp(const Stamp& stamp, Time now) {
      if (stamp.epoch != epoch) {
        *this = {.epoch = stamp.epoch, .measured_at = now};
      }
      // The clocks may have run apart in a silence, so what came before it would make every later frame seem queued.
      if (now - std::exchange(heard_at, now) > timers::kSilent) {
        least = Duration::max();
        frames = 0;
      }
      least = std::min(least, now.time_since_epoch() - std::chrono::microseconds(stamp.time_us));
      if (++frames >= kLeastFrames && now - measured_at >= timers::kQueuePeriod) {
        usual.raise((now - measured_at) / kDriftDivisor);
        usual.observe(least, now);
        const Duration queue = std::exchange(least, Duration::max()) - usual.least();
        // A queue that was too long counts as such until it has emptied. One that merely stayed short would in time be
        // taken for the path's own delay, and so would creep up until it overflowed unseen.
        const bool stands = delay > timers::kHarmlessQueue && queue > timers::kHarmlessQueue / 4;
        delay = stands ? std::max(queue, timers::kHarmlessQueue * 9 / 8) : queue;
        frames = 0;
        measured_at = now;
      }
    }

    Epoch epoch{};
    /// Of the delays in this period, each with the difference between the two clocks in it.
    Duration least = Duration::max();
    unsigned frames = 0;
    Time heard_at = kLongAgo;
    Time measured_at = kLongAgo;
    RecentLeast usual;
    Duration delay{};
  };

  std::array<Path, kMaxSwitches> switches_;
};

/// As messages carry it.
inline std::uint32_t lag_in_us(Duration lag) {
  return static_cast<std::uint32_t>(std::min(lag, timers::kLongestTimeout) / std::chrono::microseconds(1));
}

}  // namespace tallycast
