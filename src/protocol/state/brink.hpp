// Telling a queue that is about to overflow from a lossy link and from a busy host.
#pragma once

#include <array>

#include "protocol/state/recent_least.hpp"

namespace tallycast {

/// How long frames queue on a path at the moments when it drops some. A lossy link drops them with no queue too, and a
/// busy host delays them and drops none. Sending less helps neither, and neither has a brink.
class Brink {
 public:
  /// It takes that many losses behind a queue to show a brink.
  explicit Brink(int losses) : needed_(losses) {}

  /// A frame took `delay` on the path. It must include little of the path's length.
  void on_passed(Duration delay, Time now);
  /// Frames were lost next to the last that passed.
  void on_loss(Time now);
  /// What seemed lost was only late.
  void forget() { evidence_ = 0; }
  /// When the queue was last close to the brink.
  [[nodiscard]] Time neared_at() const { return neared_at_; }

 private:
  /// The last few. A queue delays them all, and jitter seldom does.
  std::array<Duration, 3> delays_{};
  /// Their running mean, and its value in good times.
  Duration mean_{};
  RecentLeast usual_;
  Duration queue_{};
  /// Losses behind a queue add to it, and others take from it.
  int evidence_ = 0;
  int needed_;
  Duration brink_{};
  Time lost_at_ = kLongAgo;
  Time neared_at_ = kLongAgo;
};

}  // namespace tallycast
