// How long frames queue on their way from a switch to this witness, which is what publishers' windows shrink for.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/state/recent_least.hpp"
#include "protocol/state/timers.hpp"

namespace tallycast {

/// As in CoDel, it is the delay of the quickest frame in a period. Bursts, jitter and loss all leave some frame quick.
/// Only a queue that never empties does not: at the switch, on the link or in this node's own socket.
class StandingQueue {
 public:
  /// For each frame that one switch has stamped.
  void on_frame(const Stamp& stamp, Time now) {
    if (stamp.epoch != epoch_) {
      *this = {};
      epoch_ = stamp.epoch;
      measured_at_ = now;
    }
    least_ = std::min(least_, now.time_since_epoch() - std::chrono::microseconds(stamp.time_us));
    if (++frames_ >= kLeastFrames && now - measured_at_ >= timers::kQueuePeriod) {
      usual_.raise((now - measured_at_) / kDriftDivisor);
      usual_.observe(least_, now);
      delay_ = std::exchange(least_, Duration::max()) - usual_.least();
      frames_ = 0;
      measured_at_ = now;
    }
  }
  /// Zero for a switch that sends too little to tell.
  [[nodiscard]] Duration delay(Time now) const { return now - measured_at_ < timers::kInFlight ? delay_ : Duration{}; }

 private:
  /// Of fewer, all might be late by jitter alone.
  static constexpr unsigned kLeastFrames = 24;
  /// Two clocks may run apart by one part in this many.
  static constexpr int kDriftDivisor = 1000;

  Epoch epoch_{};
  /// Of the delays in this period, each with the difference between the two clocks in it.
  Duration least_ = Duration::max();
  unsigned frames_ = 0;
  Time measured_at_ = kLongAgo;
  RecentLeast usual_;
  Duration delay_{};
};

}  // namespace tallycast
