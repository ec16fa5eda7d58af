// A switch's clock as the fast lane knows it.
#pragma once

#include <algorithm>

#include "protocol/fast/messages.hpp"
#include "protocol/fast/timers.hpp"
#include "protocol/state/machine.hpp"

namespace tallycast {

/// A switch reads its clock about halfway between a Hello and its Welcome. The sample with the least error stands, and
/// its error grows with its age.
class ClockEstimate {
 public:
  void sample(Time asked, const FastWelcome& welcome, Time now) {
    const Duration half = (now - asked) / 2;
    const Duration offset = std::chrono::microseconds(welcome.time_us) - (asked + half).time_since_epoch();
    // Two samples that cannot both be true mean that one of the clocks has been stopped or slewed.
    if (welcome.epoch != epoch_ || half <= error(now) || std::chrono::abs(offset - offset_) > half + error(now)) {
      epoch_ = welcome.epoch;
      offset_ = offset;
      error_ = half;
      sampled_ = now;
    }
    heard_ = now;
  }

  /// Zero until a switch has answered.
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] Duration error(Time now) const { return error_ + ((now - sampled_) / kDriftDivisor); }

  /// A deaf node takes the latest time that the clock can show. Its frames then count as new when they arrive, and
  /// never drift into the past.
  [[nodiscard]] Anchor anchor(Time at) const {
    using std::chrono::microseconds;
    const Duration drift = std::max(at - heard_ - timers::kFastSilence, Duration{}) / kDriftDivisor;
    return {epoch_, static_cast<std::uint64_t>((at.time_since_epoch() + offset_ + drift) / microseconds(1)),
            static_cast<std::uint16_t>(std::clamp<std::int64_t>(error(at) / microseconds(1), 0, UINT16_MAX))};
  }
  /// For an anchor of this epoch.
  [[nodiscard]] Time local(const Anchor& anchor) const {
    return Time(std::chrono::microseconds(anchor.time_us) - offset_);
  }

 private:
  /// Two clocks may run apart by one part in this many.
  static constexpr std::int64_t kDriftDivisor = 1000;

  Epoch epoch_{};
  /// The switch's time less this node's.
  Duration offset_{};
  Duration error_{};
  Time sampled_ = kLongAgo;
  Time heard_ = kLongAgo;
};

}  // namespace tallycast
