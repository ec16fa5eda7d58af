#include "protocol/fabric/link/round_trip.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/timers.hpp"

namespace tallycast {

void RoundTrip::sample(Time sent, Time now) {
  Duration sample = now - sent;
  last_ = std::min(sample, timers::kLongestTimeout);
  if (!mean_) {
    mean_ = std::min(sample, declared_ + timers::kMostFirstRoundTrip);
    return;
  }
  // One pause of either side says little about the next round trip, however many answers it held up.
  if (sample > timeout()) {
    if (sent < slow_at_) {
      return;
    }
    // Two in a row show a distance, which steps of an eighth would take many seconds to reach.
    if (const Duration both = std::min(sample, std::exchange(slow_, sample)); both > timers::kMostFirstRoundTrip) {
      mean_ = std::max(*mean_, std::min(both, timers::kLongestRoundTrip));
    }
    slow_at_ = now;
    sample = std::min(sample, 2 * timeout());
  } else {
    slow_ = {};
  }
  deviation_ += (std::chrono::abs(sample - *mean_) - deviation_) / 8;
  *mean_ += (sample - *mean_) / 8;
  // An idle node has few samples, and must not take seconds to forget a slow spell.
  if (sample < *mean_ / 2) {
    *mean_ /= 2;
  }
  if (sample < deviation_) {
    deviation_ -= deviation_ / 4;
  }
  // Or it would still be slow to leave a dead leaf or switch, several Hellos after that spell.
  const bool is_outdated = timeout() > std::max(8 * sample, 2 * timers::kAssumedRoundTrip);
  outdated_since_ = is_outdated ? std::min(outdated_since_, now) : kNever;
  if (is_outdated && now - outdated_since_ >= timers::kHelloInterval) {
    *mean_ /= 4;
    deviation_ /= 4;
  }
}

Duration RoundTrip::timeout() const {
  const Duration margin = std::max(4 * deviation_, batch_ + timers::kLeastTimeoutMargin);
  return std::min(mean_.value_or(declared_ + timers::kAssumedRoundTrip) + margin, timers::kLongestRoundTrip);
}

}  // namespace tallycast
