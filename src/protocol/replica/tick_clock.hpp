// When a replica's ticks fall, and what time each one covers.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/state/machine.hpp"

namespace tallycast {

/// Both lanes take the same ticks, and neither can hold one up.
class TickClock {
 public:
  TickClock(const Tuning& tuning, std::uint16_t replica, Time now)
      : length_(tuning.tick),
        // Steps of the golden ratio spread any run of ids evenly.
        phase_(tuning.tick * static_cast<std::uint16_t>(tuning.aligned_ticks ? 0 : replica * 40'503U) / 65'536),
        due_(after(now)) {}

  [[nodiscard]] Time due() const { return due_; }
  /// Begins a tick, and returns when it was due.
  Time begin(Time now) { return std::exchange(due_, after(now)); }

  /// The tick's counts were all in this long after it began. A steady delay only shifts all spans alike. If the process
  /// stalled, the tick may hold the traffic of the stall, and its span must cover that or it would show a false rate.
  void gathered_after(Duration delay) {
    usual_gathering_ = std::min({delay, usual_gathering_ + kGatheringCreep, kMostUsualGathering});
    stalled_ = delay - usual_gathering_;
  }
  /// When the span of the tick that began at `now` ends.
  [[nodiscard]] Time end_of_span(Time now) const { return now + stalled_; }

 private:
  static constexpr Duration kGatheringCreep = std::chrono::microseconds(100);
  static constexpr Duration kMostUsualGathering = std::chrono::milliseconds(3);

  [[nodiscard]] Time after(Time now) const {
    return now + length_ - ((now.time_since_epoch() + length_ - phase_) % length_);
  }

  Duration length_;
  Duration phase_;
  Time due_;
  Duration usual_gathering_{};
  Duration stalled_{};
};

}  // namespace tallycast
