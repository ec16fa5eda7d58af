// Remembering a fault for long enough to report it.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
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

/// The longest interval that an ingress's counts have. Each is remembered until the next like it is overdue, however
/// many shorter ones come meanwhile.
class LongestInterval {
 public:
  void note(Duration interval, Time now) {
    auto& [longest, until] = by_octave_.at(std::bit_width(static_cast<std::uint64_t>(interval / kUnit)));
    longest = now > until ? interval : std::max(longest, interval);
    until = now + longest + timers::kLatenessShown;
    until_ = std::max(until_, until);
  }
  [[nodiscard]] Duration at(Time now) const {
    Duration found{};
    for (std::size_t octave = 0; now <= until_ && octave < by_octave_.size(); ++octave) {
      found = now <= by_octave_[octave].second ? std::max(found, by_octave_[octave].first) : found;
    }
    return found;
  }

 private:
  static constexpr Duration kUnit = std::chrono::microseconds(1024);

  Time until_ = kLongAgo;
  /// Enough for the 30 bits of microseconds in a signal.
  std::array<std::pair<Duration, Time>, 21> by_octave_{};
};

}  // namespace tallycast::rates
