#include "protocol/fabric/link/switch_clock.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Two clocks may run apart by one part in this many.
constexpr std::int64_t kDriftDivisor = 1000;
/// An answer that comes this soon has not been held up for long enough to hide a publisher's silence.
constexpr Duration kPromptAnswer = 50ms;

}  // namespace

std::optional<Time> SwitchClock::Sample::earliest(std::uint64_t later_us) const {
  if (later_us < time_us) {
    return std::nullopt;
  }
  const Duration elapsed = std::chrono::microseconds(later_us - time_us);
  // The switch's clock is rounded down to a microsecond.
  return asked + elapsed - (elapsed / kDriftDivisor) - 1us;
}

Time SwitchClock::Sample::arrival(std::uint64_t other_us) const {
  const Duration elapsed = std::chrono::microseconds(static_cast<std::int64_t>(other_us - time_us));
  return came + elapsed + (std::chrono::abs(elapsed) / kDriftDivisor);
}

void SwitchClock::sample(Time asked, std::uint64_t time_us, Time now) {
  is_checked_ = is_checked_ || now - asked < kPromptAnswer || asked >= promptest_.came;
  const Sample last{asked, time_us, now};
  latest_.time_us = std::max(latest_.time_us, time_us);
  // One of the clocks has been slewed or stopped, so the earlier samples would understate every age from now on.
  if (earliest(time_us).value_or(kLongAgo) > now) {
    best_ = previous_best_ = promptest_ = {};
  }
  // An answer that waited in the socket through a pause would make all that waited with it look new.
  if (since(time_us, now) == Duration{} || asked > promptest_.arrival(time_us)) {
    promptest_ = last;
  }
  if (asked > best_.earliest(time_us).value_or(kLongAgo)) {
    previous_best_ = std::exchange(best_, last);
  }
}

void SwitchClock::see(std::uint64_t time_us, Time now) {
  if (time_us <= latest_.time_us || now < promptest_.came) {
    return;
  }
  const Duration passed = now - promptest_.came;
  const auto sure_us = static_cast<std::uint64_t>((passed - (passed / kDriftDivisor)) / 1us);
  latest_.time_us = std::max(latest_.time_us, std::min(time_us, promptest_.time_us + sure_us));
}

std::optional<Time> SwitchClock::earliest(std::uint64_t time_us) const {
  return std::max(best_.earliest(time_us), previous_best_.earliest(time_us));
}

Duration SwitchClock::since(std::uint64_t time_us, Time now) const {
  return promptest_.came == kNever ? Duration{} : std::max(now - promptest_.arrival(time_us), Duration{});
}

}  // namespace tallycast
