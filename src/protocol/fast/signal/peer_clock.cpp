#include "protocol/fast/signal/peer_clock.hpp"

#include <tuple>
#include <utility>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A path that has become longer is taken for a queue for one or two of these.
constexpr Duration kPeriod = 20s;
/// Whatever one way takes beyond this is a queue, even if no round trip has been quicker. So a path hides no more of a
/// frame's age, and that fits between timers::kTooOld and the second that P8 allows.
constexpr Duration kLongestPath = 300ms;
/// How far a clock's rate may stray from what was measured.
constexpr double kWander = 15e-6;
/// What P8 allows for a path's two directions, halved. A synchronised clock may be off by as much.
constexpr Duration kAssumed = 1ms;
constexpr unsigned kFewSamples = 8;

}  // namespace

void PeerClock::sample(const FastWelcome& welcome, const HostClock& own, Time now) {
  // The switch measures the wait on its wall clock, which may step.
  const Duration held = welcome.held > 0s && welcome.held < now - welcome.asked ? welcome.held : 0s;
  const Duration half = std::max((now - welcome.asked - held) / 2, Duration(1));
  const Sample sample{now - half, welcome.time.line.at - (now - half), half};
  const ClockLine expected = line_of(best_, sample.at);
  // Two samples that cannot both be true mean that one of the clocks has stood still.
  if (welcome.epoch != epoch_ ||
      std::chrono::abs(sample.offset - expected.offset) > half + expected.error + expected.span) {
    const Duration least = epoch_ == Epoch{} ? half : least_half(sample);
    const auto few = std::pair(second_least_, samples_);
    *this = {};
    std::tie(second_least_, samples_) = few;
    least_before_ = least;
    epoch_ = welcome.epoch;
    quickest_ = {sample, best_ = sample};
    period_began_ = now;
  }
  if (now - period_began_ > kPeriod) {
    quickest_ = {quickest_[1], sample};
    period_began_ = now;
    least_before_ = Duration::max();
    doubt_ += kWander;
  }
  if (samples_ > 0) {
    second_least_ =
        std::min(second_least_, std::max(half, std::min({quickest_[0].half, quickest_[1].half, least_before_})));
  }
  samples_ = std::min(samples_ + 1, kFewSamples);
  measure_rate(sample);
  queue_ = 2 * (half - least_half(sample));
  quickest_[1] = half < quickest_[1].half ? sample : quickest_[1];
  best_ = line_of(sample, now).error <= line_of(best_, now).error ? sample : best_;

  by_hosts_.reset();
  host_ = welcome.host;
  if (is_usable(own) && is_usable(welcome.host) && ClockLine::is_sane_span(own.offset - welcome.host.offset)) {
    by_hosts_ = {now, own.offset - welcome.host.offset, own.error + welcome.host.error, {}, rate_, doubt_};
    hosts_worst_error_ = own.worst_error + welcome.host.worst_error;
  }
}

Duration PeerClock::least_half(const Sample& sample) const {
  return std::min({sample.half, quickest_[0].half, quickest_[1].half, least_before_, kLongestPath});
}

void PeerClock::measure_rate(const Sample& sample) {
  const Duration least = least_half(sample);
  for (const Sample& earlier : quickest_) {
    const auto apart = static_cast<double>(std::max(sample.at - earlier.at, Duration(1)).count());
    const Duration unsure = sample.half + earlier.half - (2 * std::max(least - kAssumed, Duration{}));
    if (const double doubt = kWander + (static_cast<double>(unsure.count()) / apart); doubt < doubt_) {
      doubt_ = doubt;
      rate_ = static_cast<double>((sample.offset - earlier.offset).count()) / apart;
    }
  }
}

ClockLine PeerClock::line_of(const Sample& sample, Time now) const {
  Duration least = least_half(sample);
  // Among few round trips, the quickest may have had as much of a queue as the next had more.
  if (const Duration doubted = std::min(least, second_least_ - least); samples_ < kFewSamples && doubted > kAssumed) {
    least -= doubted;
  }
  return ClockLine{sample.at, sample.offset, sample.half - least, least, rate_, doubt_}.moved_to(now);
}

std::optional<bool> PeerClock::bears_out(const HostClock& own, Time now) const {
  if (!is_usable(own) || !is_usable(host_)) {
    return std::nullopt;
  }
  const ClockLine measured = line_of(best_, now);
  const Duration stated = std::min(own.error, kAssumedHostError) + std::min(host_.error, kAssumedHostError);
  return std::chrono::abs(own.offset - host_.offset - measured.offset) <=
         measured.error + measured.span + stated + (2 * kAssumed);
}

Duration PeerClock::error_of(const HostClock& own, Time now) const {
  if (!is_usable(own) || !is_usable(host_)) {
    return Duration::max();
  }
  const ClockLine measured = line_of(best_, now);
  return host_.error + measured.error + std::chrono::abs(own.offset - host_.offset - measured.offset);
}

ClockLine PeerClock::line(Time now) const {
  const ClockLine measured = line_of(best_, now);
  if (!by_hosts_) {
    return measured;
  }
  ClockLine told = by_hosts_->moved_to(now);
  const Duration bound = measured.error + measured.span;
  const Duration apart = std::chrono::abs(told.offset - measured.offset);
  // Where the path's delay is all in one direction, the truth is at the bound, and a good clock may be just past it.
  const bool is_allowed = apart <= bound + std::min(bound, kAssumed + told.error);
  const bool is_needed = told.error <= std::min(bound, kAssumed / 2) || apart > told.error + kAssumed;
  // Where a mere estimate overrules the round trip, either may be the one that is wrong.
  told.error = std::max(told.error, std::min(apart, hosts_worst_error_));
  told.offset = std::clamp(told.offset, measured.offset - bound, measured.offset + bound);
  return is_allowed && is_needed ? told : measured;
}

}  // namespace tallycast
