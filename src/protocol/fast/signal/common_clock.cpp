#include "protocol/fast/signal/common_clock.hpp"

#include <utility>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/signal/peer_clock.hpp"
#include "protocol/fast/signal/signal.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// An era starts here, so that traffic from before its start has a date.
constexpr Duration kEraStart = 1h;
/// Frames have 48 bits for its microseconds.
constexpr Duration kLongestEra = std::chrono::years(8);
/// Of two lines within this error, the one over the shorter paths is better, since a long path may be lopsided.
constexpr Duration kSmallError = 800us;

/// The difference of two wall clocks within this cannot overflow.
constexpr Duration kLongestEpoch = std::chrono::years(140);

auto badness(const ClockLine& line) {
  return line.error <= kSmallError ? std::pair(false, line.error + line.span) : std::pair(true, line.error);
}

/// A line that came through a queue only bounds the time, so the time moves no farther than it must. That adds to
/// the error, so a line whose error is harmless is taken as it is.
ClockLine nearest(ClockLine line, Duration offset) {
  if (line.error > kMostClockError) {
    const Duration moved = std::clamp(offset - line.offset, -line.error, line.error);
    line.offset += moved;
    line.error += std::chrono::abs(moved);
  }
  return line;
}

}  // namespace

bool is_usable(const HostClock& host) {
  return host.synchronised && host.offset > -kLongestEpoch && host.offset < kLongestEpoch && host.error >= 0s &&
         host.error < 1s && ClockLine::is_sane_span(host.worst_error);
}

bool is_sure(const ClockLine& line) { return line.error + line.span <= kMostClockError; }

CommonClock::CommonClock(bool has_regions, std::uint64_t random, Time now)
    : has_regions_(has_regions),
      own_name_(static_cast<std::uint32_t>(random) | 1U),
      started_(now),
      held_{.era = static_cast<std::uint32_t>(random >> 32U), .line = {now, Time(kEraStart) - now}} {}

void CommonClock::read_host(const HostClock& host, Time now) {
  if (!has_regions_ || !is_usable(host)) {
    return;
  }
  // Each stretch of Unix time is an era, since frames have no room for all of it.
  const Duration wall = std::max(now.time_since_epoch() + host.offset, Duration{});
  const Duration period = kLongestEra - kEraStart;
  const Time time(kEraStart + (wall % period));
  const Duration error = std::min(host.error, kAssumedHostError);
  const Reckoning read{.term = 1,
                       .era = static_cast<std::uint32_t>(wall / period),
                       .keeper = Reckoning::kHosts,
                       .vouched = time,
                       .line = {.at = now, .offset = time - now, .error = error, .doubt = kMostDrift}};
  const Reckoning last = reckoning(now);
  if (error <= kMostClockError || follows_host() || read.rank() != last.rank() || error < last.line.error) {
    held_ = read;
    source_ = kOwnHost;
  }
}

void CommonClock::disown_host() {
  if (follows_host()) {
    held_ = {};
    source_.reset();
  }
}

void CommonClock::hear(std::uint64_t from, Reckoning heard, Time now) {
  const Reckoning last = reckoning(now);
  // Good clocks differ a little, and a node that took whichever was read last would step to and fro.
  const bool is_sure_of_host = follows_host() && last.line.error <= 2 * kMostClockError;
  if (!heard.is_sane() || heard.rank() < last.rank() || is_sure_of_host) {
    return;
  }
  heard.line.error += has_regions_ ? std::exchange(heard.line.span, {}) : Duration{};
  const bool outranks = heard.rank() > last.rank();
  const Time vouched = outranks ? heard.vouched : std::max(heard.vouched, held_.vouched);
  // A source's last word stands even if it is worse, because it may be putting right its word before.
  if (outranks || from == source_ || badness(heard.line.moved_to(now)) < badness(last.line)) {
    const bool goes_on = held_.term > 0 && held_.era == heard.era;
    held_ = heard;
    held_.line = goes_on ? nearest(heard.line.moved_to(now), last.line.offset) : heard.line;
    source_ = from;
  }
  held_.vouched = vouched;
}

void CommonClock::keep_if_unkept(std::uint32_t ended, Time now) {
  const Reckoning last = reckoning(now);
  const bool is_spent = now + last.line.offset > Time(kLongestEra);
  const Duration unkept = last.unkept_for();
  // Word of a keeper in another region takes longer than the shorter lapse to come.
  const bool hurries = !has_regions_ && unkept * last.line.doubt > kSmallError / 2;
  const Duration lapse = hurries ? timers::kLeastKeeperLapse : timers::kKeeperLapse;
  // Within a beat it has heard every node, so no better line will come.
  const bool is_stranded = last.keeper == ended && !is_sure(last.line) && now - started_ >= timers::kFastBeat;
  if (last.term == 0 || is_spent || unkept > lapse || is_stranded) {
    const ClockLine line{.at = now,
                         .offset = is_spent ? Time(kEraStart) - now : last.line.offset,
                         .rate = std::clamp(last.line.rate, -kMostDrift, kMostDrift)};
    held_ = {.term = last.term + 1, .era = last.era + (is_spent ? 1 : 0), .keeper = own_name_, .line = line};
    source_.reset();
  }
}

Reckoning CommonClock::reckoning(Time now) const {
  Reckoning present = held_;
  present.line = held_.line.moved_to(now);
  present.vouched = own_name_ != 0 && held_.keeper == own_name_ ? now + present.line.offset : held_.vouched;
  return present;
}

CommonTime CommonClock::common(Time now) const {
  if (held_.term == 0) {
    return {};
  }
  const ClockLine line = held_.line.moved_to(now);
  const bool is_by_hosts = has_regions_ ? follows_host() : line.span == Duration{};
  return {line.offset, line.error, is_by_hosts ? ClockBasis::kHosts : ClockBasis::kRoundTrip, held_.era,
          static_cast<std::uint16_t>(held_.keeper + held_.term)};
}

}  // namespace tallycast
