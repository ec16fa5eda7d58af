// Telling a queue that is about to overflow from a lossy link and from a busy host.
#pragma once

#include <array>

#include "protocol/base/timers.hpp"
#include "protocol/machine/recent_least.hpp"

namespace tallycast {

/// How long frames queue on a path at the moments when it drops some. A lossy link drops them with no queue too, and a
/// busy host delays them and drops none. Sending less helps neither, and neither has a brink.
class Brink {
 public:
  /// It takes that many losses behind a queue to show a brink.
  explicit Brink(int losses) : needed_(losses) {}

  /// A frame took `delay` on the path. That may include the difference between two clocks.
  void on_passed(Duration delay, Time now);
  /// Frames were lost next to the last that passed.
  void on_loss(Time now);
  /// What seemed lost was only late.
  void forget();
  /// When the queue was last close to the brink.
  [[nodiscard]] Time neared_at() const { return neared_at_; }

 private:
  RecentLeast quickest_;
  Time passed_at_ = kLongAgo;
  /// How much longer the last few took. A queue delays them all, and jitter seldom does.
  std::array<Duration, 3> waits_{};
  /// The running mean of the change from one wait to the next, and its value in calm times.
  Duration step_ = timers::kHarmlessQueue;
  RecentLeast least_step_;
  /// Losses behind a queue add to it, and others take from it.
  int evidence_ = 0;
  int needed_;
  /// There has been enough, and some is left.
  bool is_known_ = false;
  Duration brink_{};
  Time lost_at_ = kLongAgo;
  Time neared_at_ = kLongAgo;
};

}  // namespace tallycast
