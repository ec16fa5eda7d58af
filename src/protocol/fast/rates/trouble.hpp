// Remembering a fault for long enough to report it.
#pragma once

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "protocol/base/fast_timers.hpp"
#include "protocol/machine/machine.hpp"

namespace tallycast::rates {

/// One that comes again is remembered across the gaps, or a node would call itself sound just before the next.
class Trouble {
 public:
  /// `size` is how bad it was, and is above zero. It is remembered for `longer` more than usual.
  void note(Duration size, Time now, Duration longer = {}) {
    if (now > until_ || now - period_began_ > 2 * timers::kRecurrence) {
      earlier_worst_ = now > until_ ? Duration{} : worst_;
      worst_ = {};
      period_began_ = now;
    }
    worst_ = std::max(worst_, size);
    const Duration gap = now - std::exchange(last_, now);
    until_ = std::max(
        {until_, now + longer + timers::kLatenessShown, gap <= timers::kRecurrence ? now + (3 * gap / 2) : now});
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

/// The longest interval that an ingress's counts have. Each is remembered until the next like it is overdue, however
/// many shorter ones come meanwhile.
class LongestInterval {
 public:
  void note(Duration interval, Time now) {
    const std::size_t octave = std::bit_width(static_cast<std::uint64_t>(interval / std::chrono::milliseconds(1)));
    by_octave_.resize(std::max(by_octave_.size(), octave + 1));
    by_octave_[octave].note(interval, now, interval);
  }
  [[nodiscard]] Duration at(Time now) const {
    Duration longest{};
    std::ranges::for_each(by_octave_, [&](const Trouble& one) { longest = std::max(longest, one.worst(now)); });
    return longest;
  }

 private:
  std::vector<Trouble> by_octave_;
};

}  // namespace tallycast::rates
