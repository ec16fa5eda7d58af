// Remembering a fault for long enough to report it.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/fast/timers.hpp"
#include "protocol/state/machine.hpp"

namespace tallycast::rates {

/// One that comes again is remembered across the gaps, or a node would call itself sound just before the next.
class Trouble {
 public:
  /// `size` is how bad it was, and is above zero.
  void note(Duration size, Time now) {
    if (now > until_ || now - period_began_ > 2 * timers::kRecurrence) {
      earlier_worst_ = now > until_ ? Duration{} : worst_;
      worst_ = {};
      period_began_ = now;
    }
    worst_ = std::max(worst_, size);
    const Duration gap = now - std::exchange(last_, now);
    until_ = std::max({until_, now + timers::kLatenessShown, gap <= timers::kRecurrence ? now + (3 * gap / 2) : now});
  }
  /// Zero once it is forgotten.
  [[nodiscard]] Duration worst(Time now) const { return now > until_ ? Duration{} : std::max(worst_, earlier_worst_); }

 private:
  Time last_ = kLongAgo;
  Time until_ = kLongAgo;
  Time period_began_ = kLongAgo;
  Duration worst_{};
  Duration earlier_worst_{};
};

}  // namespace tallycast::rates
