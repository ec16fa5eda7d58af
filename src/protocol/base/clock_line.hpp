// How one clock reads against another.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <type_traits>

#include "tallycast/types.hpp"

namespace tallycast {

/// Two clocks run apart by at most this much.
inline constexpr double kMostDrift = 1e-3;

/// The host's wall clock, as the kernel has it.
struct HostClock {
  /// A time daemon is keeping it within about `error` of the true time.
  bool synchronised = false;
  /// It reads this much more than the node's own Clock.
  Duration offset{};
  Duration error{};
  /// Set while `error` is only the daemon's estimate: the most that it can be.
  Duration worst_error{};
};

/// Writes or reads times, durations and real numbers as their 64 bits.
void wide_fields(auto& io, auto&... values) {
  const auto field = [&io]<typename T>(T& value) {
    auto bits = std::bit_cast<std::uint64_t>(value);
    io(bits);
    if constexpr (!std::is_const_v<T>) {
      value = std::bit_cast<T>(bits);
    }
  };
  (field(values), ...);
}

/// When this clock reads `at`, the other reads `offset` more.
struct ClockLine {
  Time at;
  Duration offset{};
  /// What has been measured: queues on the way, and drift since.
  Duration error{};
  /// What cannot be: the length of the paths that were taken to be alike in both directions. The offset is never off by
  /// more than the two together.
  Duration span{};
  /// How fast the offset grows, and the error.
  double rate = 0;
  double doubt = 0;

  [[nodiscard]] ClockLine moved_to(Time now) const {
    const auto passed = static_cast<double>((now - at).count());
    return {now,
            offset + Duration(std::llround(rate * passed)),
            error + Duration(std::llround(doubt * std::abs(passed))),
            span,
            rate,
            doubt};
  }
  /// From the other clock to this one.
  [[nodiscard]] ClockLine reversed() const { return {at + offset, -offset, error, span, -rate, doubt}; }
  /// Leads on to a third clock, by a line that starts at the other one.
  [[nodiscard]] ClockLine then(const ClockLine& onward) const {
    const ClockLine next = onward.moved_to(at + offset);
    return {at, offset + next.offset, error + next.error, span + next.span, rate + next.rate, doubt + next.doubt};
  }

  /// Arithmetic on such lines cannot overflow.
  [[nodiscard]] bool is_sane() const {
    return std::ranges::all_of(std::array{at.time_since_epoch(), offset, error, span}, is_sane_span) &&
           error >= Duration{} && span >= Duration{} && std::abs(rate) < 0.1 && doubt >= 0 && doubt < 0.1;
  }
  static bool is_sane_span(Duration span) { return span > -std::chrono::years(20) && span < std::chrono::years(20); }
  static void fields(auto& io, auto& m) { wide_fields(io, m.at, m.offset, m.error, m.span, m.rate, m.doubt); }
};

}  // namespace tallycast
