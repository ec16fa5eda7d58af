#include <atomic>
#include <ctime>
#include <utility>

#include "runtime/os/host_clock.hpp"
#include "runtime/os/test_hooks.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// What the kernel adds to `maxerror` in each second.
constexpr Duration kKernelGrowth = 500us;
/// Between polls a disciplined clock drifts by one part in this many, as chrony assumes too.
constexpr int kDriftParts = 1'000'000;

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

HostClock ClockEvidence::look(int verdict, const timex& state, Time now) {
  const Duration estimate = std::chrono::microseconds(state.esterror);
  const Duration max_error = std::chrono::microseconds(state.maxerror);
  const std::optional<Report> before = std::exchange(last_look_, Report{now, max_error});
  // systemd-timesyncd writes zero for both, however wrong the clock is.
  const bool states_no_error = estimate == 0s && max_error % kKernelGrowth == 0s;
  if (verdict < 0 || verdict == TIME_ERROR || states_no_error) {
    last_poll_.reset();
    return {};
  }
  if (before) {
    const Duration growth = max_error - before->max_error;
    if (growth <= 0s || growth % kKernelGrowth != 0s || growth / kKernelGrowth > ((now - before->at) / 1s) + 2) {
      last_poll_ = {now, max_error - kKernelGrowth};
    }
  }
  // The kernel has yet to slew this much away.
  const Duration pending = std::chrono::abs(state.offset * ((state.status & STA_NANO) != 0 ? 1ns : Duration(1us)));
  if (!last_poll_) {
    return {.synchronised = true, .error = estimate + pending, .worst_error = max_error + pending};
  }
  return {.synchronised = true,
          .error = std::max(estimate, last_poll_->max_error) + pending + ((now - last_poll_->at) / kDriftParts)};
}

HostClock HostClockReader::operator()() {
  const auto own = [] { return Clock::now().time_since_epoch(); };
  if (const Duration forced = forced_offset(); forced != Duration::max()) {
    return {true, lead_of(CLOCK_REALTIME, own) + forced, {}};
  }
  if (const Time now = Clock::now(); now >= next_look_) {
    next_look_ = now + ClockEvidence::kLookEvery;
    // With no modes it only reads, and needs no privilege.
    timex state{};
    const int verdict = adjtimex(&state);
    last_ = evidence_.look(verdict, state, now);
  }
  last_.offset = last_.synchronised ? lead_of(CLOCK_REALTIME, own) : Duration{};
  return last_;
}

void TestHooks::offset_host_clock(Duration offset) { forced_offset() = offset; }

}  // namespace tallycast
