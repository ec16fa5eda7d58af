#include <sys/timex.h>

#include <atomic>
#include <ctime>

#include "runtime/host_clock.hpp"
#include "runtime/test_hooks.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

Duration read(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec);
}

/// How far `other` is ahead of `own`, by readings between which the thread did not lose its core.
Duration lead_of(clockid_t other, const auto& own) {
  while (true) {
    const Duration before = own();
    const Duration between = read(other);
    if (const Duration after = own(); after - before < 50us) {
      return between - after;
    }
  }
}

/// Set by TestHooks.
std::atomic<Duration>& forced_offset() {
  static std::atomic<Duration> offset{Duration::max()};
  return offset;
}

}  // namespace

// A time daemon may run every other clock up to a twelfth fast or slow, which would understate the age of an answer.
// The raw clock stops during suspension, so that time is added.
Time Clock::now() noexcept {
  static std::atomic<Duration> suspended{};
  static std::atomic<Duration> known_skew{Duration::max() / 2};
  const Duration raw = read(CLOCK_MONOTONIC_RAW);
  if (const Duration skew = read(CLOCK_BOOTTIME) - raw; std::chrono::abs(skew - known_skew.load()) > 200us) {
    // Only suspension parts these two clocks.
    const Duration measured = lead_of(CLOCK_BOOTTIME, [] { return read(CLOCK_MONOTONIC); });
    for (Duration known = suspended; measured > known + 100us && !suspended.compare_exchange_weak(known, measured);) {
    }
    known_skew = skew;
  }
  return Time(raw + suspended.load());
}

HostClock HostClockReader::operator()() {
  const auto own = [] { return Clock::now().time_since_epoch(); };
  if (const Duration forced = forced_offset(); forced != Duration::max()) {
    return {true, lead_of(CLOCK_REALTIME, own) + forced, {}};
  }
  if (const Time now = Clock::now(); now >= next_look_) {
    next_look_ = now + 1s;
    // With no modes it only reads, and needs no privilege.
    timex state{};
    const int verdict = adjtimex(&state);
    last_ = {verdict >= 0 && verdict != TIME_ERROR, {}, std::chrono::microseconds(state.esterror)};
  }
  last_.offset = last_.synchronised ? lead_of(CLOCK_REALTIME, own) : Duration{};
  return last_;
}

void TestHooks::offset_host_clock(Duration offset) { forced_offset() = offset; }

}  // namespace tallycast
