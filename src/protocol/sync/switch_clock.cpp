#include "protocol/sync/switch_clock.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Two clocks may run apart by one part in this many.
constexpr std::int64_t kDriftDivisor = 1000;
/// A clock that is being corrected runs fast by at most one part in this many.
constexpr std::int64_t kSlewDivisor = 8;

}  // namespace

std::optional<Time> SwitchClock::Sample::earliest(std::uint64_t later_us) const {
  if (later_us < time_us) {
    return std::nullopt;
  }
  const Duration elapsed = std::chrono::microseconds(later_us - time_us);
  // The switch's clock is rounded down to a microsecond.
  return asked + elapsed - (elapsed / kDriftDivisor) - 1us;
}

void SwitchClock::sample(Time asked, std::uint64_t time_us, Time now) {
  last_ = {asked, time_us, now};
  latest_.time_us = std::max(latest_.time_us, time_us);
  // One of the clocks has been slewed or stopped, so the earlier samples would understate every age from now on.
  if (earliest(time_us).value_or(kLongAgo) > now) {
    best_ = previous_best_ = {};
  }
  if (asked > best_.earliest(time_us).value_or(kLongAgo)) {
    previous_best_ = std::exchange(best_, last_);
  }
}

void SwitchClock::see(std::uint64_t time_us, Time now) {
  if (time_us <= latest_.time_us || time_us < last_.time_us) {
    return;
  }
  const Duration passed = now - last_.asked;
  if (std::chrono::microseconds(time_us - last_.time_us) <= passed + (passed / kSlewDivisor)) {
    latest_.time_us = time_us;
  }
}

std::optional<Time> SwitchClock::earliest(std::uint64_t time_us) const {
  return std::max(best_.earliest(time_us), previous_best_.earliest(time_us));
}

Duration SwitchClock::since(std::uint64_t time_us, Time now) const {
  if (best_.came == kNever) {
    return {};
  }
  const Duration elapsed = std::chrono::microseconds(static_cast<std::int64_t>(time_us - best_.time_us));
  return std::max(now - (best_.came + elapsed + (std::chrono::abs(elapsed) / kDriftDivisor)), Duration{});
}

}  // namespace tallycast
