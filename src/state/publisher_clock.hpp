// Places one publisher's traffic on this node's clock.
#pragma once

#include <algorithm>

#include "state/machine.hpp"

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
  void observe(Time earliest, Time now) {
    if (now >= period_end_) {
      previous_least_ = least_;
      least_ = Duration::max();
      period_end_ = now + kPeriod;
    }
    least_ = std::min(least_, now - earliest);
  }

  /// Call in the stream's order, after observe().
  Placement place(Time publisher_end) {
    if (publisher_end != tick_end_) {
      tick_end_ = publisher_end;
      taken_until_ = std::max(taken_until_, tick_placed_);
      tick_placed_ = publisher_end + std::min(least_, previous_least_);
    }
    return {tick_placed_, taken_until_};
  }

 private:
  /// Old samples are forgotten, because clocks drift and routes change.
  static constexpr Duration kPeriod = std::chrono::seconds(2);

  Duration least_ = Duration::max();
  Duration previous_least_ = Duration::max();
  Time period_end_ = kLongAgo;
  Time tick_end_ = kLongAgo;
  Time tick_placed_ = kLongAgo;
  Time taken_until_ = kLongAgo;
};

}  // namespace tallycast
