// Places a replica's ticks on the common clock.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/fast/ingress/tick_counts.hpp"
#include "protocol/machine/machine.hpp"

namespace tallycast {

/// A bin never reopens. If the estimate of the common time stepped back, traffic would be dated into bins that already
/// have their own, and 0.9 times a limit would read as 1.35. But a lost clock shuts only those that it has surely
/// passed.
class TickDater {
 public:
  struct Date {
    SignalClock clock;
    BinGrid grid;
    /// The bin in which the tick ends.
    std::uint64_t newest_bin = 0;
  };

  Date date(const CommonTime& common, Time now) {
    follow(common, now);
    const Duration end = std::max(now.time_since_epoch() + offset_, kBin * std::int64_t{TickCounts::kMostBins});
    const std::int64_t newest = end / kBin;
    const Duration error = common.error + (offset_ - common.offset);
    shuts_to_ = std::max(shuts_to_, end - open_part(error));
    return {.clock = {{common.era, static_cast<std::uint64_t>(end / kMicrosecond)},
                      static_cast<std::uint32_t>(std::clamp<std::int64_t>(error / kMicrosecond, 0, UINT32_MAX)),
                      common.basis,
                      common.keeper},
            .grid = {now + kBin - (end % kBin),
                     shut_ < 0 ? SIZE_MAX : static_cast<std::size_t>(std::max<std::int64_t>(newest - shut_, 0)),
                     std::clamp(kMostClockError - error - BinGrid::kHeadStart, kLeastOverhang, kMostOverhang)},
            .newest_bin = static_cast<std::uint64_t>(newest)};
  }

 private:
  static constexpr Duration kMicrosecond = std::chrono::microseconds(1);
  /// A small step back is followed at one part in this many of the time that passes, which adds 2% to a rate.
  static constexpr int kSlewDivisor = 50;
  static constexpr Duration kMostSlewed = std::chrono::milliseconds(2);

  /// No thread wakes exactly at the edge of a bin, and edges move a little. Overlooking that is like an error of the
  /// clock, so it gets what the clock leaves of a harmless one.
  static constexpr Duration kLeastOverhang = std::chrono::microseconds(100);
  static constexpr Duration kMostOverhang = std::chrono::microseconds(500);
  static_assert(9 * (BinGrid::kHeadStart + kMostOverhang) < kBin);

  void follow(const CommonTime& common, Time now) {
    const Duration passed = now - std::exchange(dated_, now);
    const bool is_new_era = std::exchange(era_, common.era) != common.era;
    const bool was_lost = std::exchange(basis_, common.basis) == ClockBasis::kNone;
    const Duration back = is_new_era || was_lost ? Duration{} : offset_ - common.offset;
    if (is_new_era || back > timers::kTooOld) {
      // No meter has kept bins of another era, or so far ahead of its own time.
      shut_ = -1;
      shuts_to_ = {};
    } else if (back > kMostSlewed) {
      shut_ = std::max(shut_, shuts_to_ / kBin);
    }
    offset_ =
        back > Duration{} && back <= kMostSlewed ? offset_ - std::min(back, passed / kSlewDivisor) : common.offset;
  }

  Duration offset_{};
  ClockBasis basis_ = ClockBasis::kNone;
  std::uint32_t era_ = 0;
  Time dated_ = kLongAgo;
  /// Nothing more is dated into this bin or an earlier one.
  std::int64_t shut_ = -1;
  /// How far a step back would shut them, on the common clock.
  Duration shuts_to_{};
};

}  // namespace tallycast
