// Places one publisher's traffic on this node's clock.
#pragma once

#include <algorithm>

#include "protocol/state/recent_least.hpp"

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

}  // namespace tallycast
