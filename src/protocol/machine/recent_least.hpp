// The least of recent samples.
#pragma once

#include <algorithm>

#include "protocol/machine/machine.hpp"

namespace tallycast {

/// Samples are forgotten after two to four seconds of others, because clocks drift and routes change.
class RecentLeast {
 public:
  void observe(Duration sample, Time now) {
    if (now >= period_end_) {
      previous_least_ = least_;
      least_ = Duration::max();
      period_end_ = now + kPeriod;
    }
    least_ = std::min(least_, sample);
  }

  /// Adds to every sample so far.
  void raise(Duration by) {
    for (Duration* const least : {&least_, &previous_least_}) {
      *least = std::min(*least, Duration::max() - by) + by;
    }
  }

  /// The greatest duration, before any sample.
  [[nodiscard]] Duration least() const { return std::min(least_, previous_least_); }

 private:
  static constexpr Duration kPeriod = std::chrono::seconds(2);

  Duration least_ = Duration::max();
  Duration previous_least_ = Duration::max();
  Time period_end_ = kLongAgo;
};

}  // namespace tallycast
