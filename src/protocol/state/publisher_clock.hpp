// Places one publisher's traffic on this node's clock.
#pragma once

#include <algorithm>

#include "protocol/state/recent_least.hpp"

namespace tallycast {

/// The offset between the clocks is the least delay that an update has had lately. One offset serves all of a
/// publisher's updates, so however late or bunched they arrive, their spans do not pile up into a false rate.
class PublisherClock {
 public:
  struct Placement {
    Time end;
    /// Earlier ticks have been placed up to here.
    Time taken_until;
  };

  /// An update arrived at `now` that could have reached the switch at `earliest`, on the publisher's clock.
  void observe(Time earliest, Time now) { offset_.observe(now - earliest, now); }

  /// The delay to the switch that the publisher now states, or zero if it does not know. It learns of a faster route
  /// only after some updates have taken it, and those must not hold the offset down for seconds.
  void on_uplink(std::uint16_t uplink_us, std::uint64_t stated_at_us) {
    if (uplink_us == 0 || stated_at_us < stated_at_us_) {
      return;
    }
    stated_at_us_ = stated_at_us;
    if (uplink_us < uplink_us_) {
      offset_.raise(std::chrono::microseconds(uplink_us_ - uplink_us));
      raised_ = true;
    }
    uplink_us_ = uplink_us;
  }

  /// What to believe of the delay that an update states. One that was overtaken may state more than is now known.
  [[nodiscard]] std::uint16_t believed(std::uint16_t uplink_us) const { return std::min(uplink_us, uplink_us_); }

  [[nodiscard]] bool has_placed() const { return tick_end_ != kLongAgo; }
  /// Keeps this life's ticks clear of those of an earlier one, whose offset may be wrong by another amount.
  void follow(const PublisherClock& other) {
    taken_until_ = std::max({taken_until_, other.taken_until_, other.tick_placed_});
  }

  /// A time of the publisher's on this node's clock. Call after observe().
  [[nodiscard]] Time local(Time publisher_time) const { return publisher_time + offset_.least(); }

  /// Call in the stream's order, after observe().
  Placement place(Time publisher_end) {
    if (publisher_end != tick_end_) {
      taken_until_ = std::max(taken_until_, tick_placed_);
      tick_placed_ = next_place(publisher_end);
      tick_end_ = publisher_end;
      raised_ = false;
    }
    return {tick_placed_, taken_until_};
  }

 private:
  /// A rise of the offset is taken up at one part in this many, unless no change of route could explain it.
  static constexpr int kSlewDivisor = 50;
  static constexpr Duration kMostSlewed = std::chrono::milliseconds(50);

  /// In one step, a rise would leave a gap in the traffic of every publisher at once.
  [[nodiscard]] Time next_place(Time publisher_end) const {
    const Time due = local(publisher_end);
    if (!has_placed() || raised_) {
      return due;
    }
    const Duration span = publisher_end - tick_end_;
    const Time slewed = tick_placed_ + span + (span / kSlewDivisor);
    return due - slewed > kMostSlewed ? due : std::min(due, slewed);
  }

  RecentLeast offset_;
  Time tick_end_ = kLongAgo;
  Time tick_placed_ = kLongAgo;
  Time taken_until_ = kLongAgo;
  std::uint64_t stated_at_us_ = 0;
  std::uint16_t uplink_us_ = 0;
  /// An error has been taken back since the last tick, and that must not wait.
  bool raised_ = false;
};

}  // namespace tallycast
