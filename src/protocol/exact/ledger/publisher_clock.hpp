// Places one publisher's traffic on this node's clock.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/base/timers.hpp"
#include "protocol/machine/recent_least.hpp"

namespace tallycast {

/// The offset between the clocks is the least delay that an update has had lately. One offset serves all of a
/// publisher's updates, so however late or bunched they arrive, their spans do not pile up.
class PublisherClock {
 public:
  struct Placement {
    Time end = kLongAgo;
    /// Earlier ticks have been placed up to here.
    Time taken_until = kLongAgo;
  };

  /// An update of the tick that ended at `publisher_end` arrived at `now`.
  void observe(Time publisher_end, Time now) { offset_.observe(now - publisher_end, now); }

  /// A time of the publisher's on this node's clock. Call after observe().
  [[nodiscard]] Time local(Time publisher_time) const { return publisher_time + offset_.least(); }

  /// Call in the stream's order, after observe().
  Placement place(Time publisher_end) {
    if (publisher_end != tick_end_) {
      tick_end_ = publisher_end;
      placed_ = {local(publisher_end), std::max(placed_.taken_until, placed_.end)};
    }
    return placed_;
  }

 private:
  RecentLeast offset_;
  Time tick_end_ = kLongAgo;
  Placement placed_;
};

/// A clock's first samples may all have waited long on their way to the switch, which no stamp shows. This takes the
/// frames whose stamps can be read, and tells when one was made after such a wait had ended.
class FirstSamples {
 public:
  /// An update shows that by calling the first one saved.
  bool are_over(std::uint64_t number, std::uint32_t unsaved) {
    number_ = std::min(number_, number);
    return number - number_ >= std::max(unsaved, 1U);
  }
  /// A manifest says nothing of saving, so it must be stamped after such a queue has had time to empty.
  bool are_over(Time stamped) {
    stamped_ = std::min(stamped_, stamped);
    return stamped - stamped_ >= timers::kHeartbeat / 2;
  }

 private:
  std::uint64_t number_ = UINT64_MAX;
  Time stamped_ = kNever;
};

}  // namespace tallycast
