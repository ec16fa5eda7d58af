#include "detector/inputs/sflow/sflow_sequence.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "detector/inputs/sequence_numbers.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;

/// How far behind a datagram may be where no uptime shows that it is older, or where it precedes all that were heard.
constexpr std::uint32_t kLargestReordering = 256;
constexpr std::uint32_t kFirstDetourMs = 5000;
constexpr Duration kLongestDetour = std::chrono::minutes(1);
constexpr std::size_t kMostGaps = 256;
/// An agent's threads may take their numbers in one order, and read the clock in another.
constexpr Duration kSkew = milliseconds(20);

}  // namespace

SflowSequence::Fit SflowSequence::fit(const SflowDatagram& datagram, Time arrival, Duration delay,
                                      bool is_same_socket) const {
  const std::uint32_t ahead = datagram.sequence - number_.value_or(0);
  if (ahead > kLargestGap) {
    return gap_of(datagram, arrival) != nullptr ? Fit::kOvertaken : Fit::kNone;
  }
  const Duration step = uptime_between(uptime_ms_, datagram.uptime_ms);
  if (step < -(is_same_socket ? kLongestTick : kSkew)) {
    return Fit::kNone;
  }
  if (step <= arrival - arrived_ + delay + kLongestTick && (ahead != 0 || datagram.sequence == 0)) {
    return ahead <= 1 ? Fit::kNext : Fit::kAfterGap;
  }
  return is_same_socket && ahead <= 1 ? Fit::kLoose : Fit::kNone;
}

bool SflowSequence::may_be_followed_by(const SflowDatagram& datagram, Time arrival) const {
  return datagram.sequence <= kLargestReordering &&
         milliseconds(datagram.uptime_ms) <= arrival - arrived_ + kLongestTick;
}

const SflowSequence::Gap* SflowSequence::gap_of(const SflowDatagram& datagram, Time arrival) const {
  if (datagram.uptime_ms == uptime_ms_ && number_.value_or(0) - datagram.sequence > kLargestReordering) {
    return nullptr;
  }
  const auto found = std::ranges::find_if(gaps_, [&](const Gap& gap) {
    return datagram.sequence - gap.after - 1 < gap.before - gap.after - 1 && arrival < gap.expires &&
           uptime_between(gap.from_ms, datagram.uptime_ms) >= -kSkew &&
           uptime_between(datagram.uptime_ms, gap.to_ms) >= -kSkew;
  });
  return found == gaps_.end() ? nullptr : &*found;
}

SflowSequence::Place SflowSequence::add(const SflowDatagram& datagram, Time arrival, Time deadline) {
  const std::uint32_t number = datagram.sequence;
  const std::uint32_t ahead = number - number_.value_or(number);
  if (!number_) {
    gaps_.push_front({number - kLargestReordering, number, datagram.uptime_ms - kFirstDetourMs, datagram.uptime_ms,
                      std::nullopt, arrival + milliseconds(kFirstDetourMs)});
  } else if (ahead > kLargestGap) {
    const Gap* const gap = gap_of(datagram, arrival);
    awaited_ -= std::min(awaited_, 1U);
    return {true, gap != nullptr ? gap->sampled_ms : std::nullopt};
  } else if (ahead > 1) {
    gaps_.push_front({*number_, number, uptime_ms_, datagram.uptime_ms, sampled_ms_, arrival + kLongestDetour});
    gaps_.resize(std::min(gaps_.size(), kMostGaps));
    awaited_until_ = awaited_ == 0 ? deadline : awaited_until_;
    awaited_ += ahead - 1;
    ++skips_;
  }
  number_ = number;
  uptime_ms_ = datagram.uptime_ms;
  arrived_ = arrival;
  return {false, datagram.samples.empty() ? sampled_ms_ : std::exchange(sampled_ms_, datagram.uptime_ms)};
}

std::uint32_t SflowSequence::take_missed(Time now) { return now >= awaited_until_ ? std::exchange(awaited_, 0) : 0; }

void SflowSequence::forget_past() {
  sampled_ms_.reset();
  gaps_.clear();
  awaited_ = 0;
}

}  // namespace tallycast::detector
