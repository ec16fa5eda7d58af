#include <atomic>
#include <ctime>

#include "tallycast/types.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

Duration read(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec);
}

/// Only suspension parts these two clocks.
Duration time_suspended() {
  while (true) {
    const Duration before = read(CLOCK_MONOTONIC);
    const Duration with_suspension = read(CLOCK_BOOTTIME);
    if (const Duration after = read(CLOCK_MONOTONIC); after - before < 50us) {
      return with_suspension - after;
    }
  }
}

}  // namespace

// A time daemon may run every other clock up to a twelfth fast or slow, which would understate the age of an answer.
// The raw clock stops during suspension, so that time is added.
Time Clock::now() noexcept {
  static std::atomic<Duration> suspended{};
  static std::atomic<Duration> known_skew{Duration::max() / 2};
  const Duration raw = read(CLOCK_MONOTONIC_RAW);
  if (const Duration skew = read(CLOCK_BOOTTIME) - raw; std::chrono::abs(skew - known_skew.load()) > 200us) {
    const Duration measured = time_suspended();
    for (Duration known = suspended; measured > known + 100us && !suspended.compare_exchange_weak(known, measured);) {
    }
    known_skew = skew;
  }
  return Time(raw + suspended.load());
}

}  // namespace tallycast
