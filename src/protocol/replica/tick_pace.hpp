// Publishing less often under overload.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/state/machine.hpp"

namespace tallycast {

/// A replica that keeps being late for its ticks is short of processor time, and every other carries the same stream.
/// Longer ticks cost each subscriber less, so it publishes those until the load fits. Without this, a backlog grows
/// until no flood is flagged in time.
class TickPace {
 public:
  /// `random` keeps replicas from all resuming at once.
  TickPace(Duration tick, std::uint64_t random)
      : tick_(tick), hold_(kLeastHold + std::chrono::milliseconds(random % kHoldSpreadMs)) {}

  /// Call for every tick. True if the pending one, which covers `span`, should be carried forward.
  bool postpones(Duration late, Duration span, Time now) {
    // One long pause says nothing about the load, so it counts no more than a short one.
    lateness_ += (std::min(late, kMostLateness) - lateness_) / kTicksAveraged;
    if (lateness_ > kOverloaded) {
      slow_until_ = now + hold_;
    }
    return now < slow_until_ && span < std::max(tick_ * 3 / 2, lateness_ * kSpanPerLateness);
  }

 private:
  static constexpr Duration kOverloaded = std::chrono::milliseconds(3);
  static constexpr Duration kMostLateness = std::chrono::milliseconds(20);
  static constexpr int kTicksAveraged = 32;
  static constexpr int kSpanPerLateness = 5;
  static constexpr Duration kLeastHold = std::chrono::seconds(2);
  static constexpr std::uint64_t kHoldSpreadMs = 2000;

  Duration tick_;
  Duration hold_;
  Duration lateness_{};
  Time slow_until_ = kLongAgo;
};

}  // namespace tallycast
