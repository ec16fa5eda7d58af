// The interval in which a datagram's samples passed, on this host's clock.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "detector/inputs/tally.hpp"

namespace tallycast::detector {

/// The longest that the standard lets an exporter keep a sample.
inline constexpr Duration kStandardHold = std::chrono::seconds(1);

/// An interval begins one hold before the previous datagram left, by its uptime, and ends when this one arrives. So a
/// delay on the way lengthens it, and cannot make traffic look denser.
///
/// The uptime is laid on this host's clock by the quickest datagram so far. A quicker one shows that earlier intervals
/// began too late, and nothing is dated again until it lies clear of them. For IPFIX and NetFlow the time of export
/// serves as the uptime. It has no I/O and no clock.
class ExporterClock {
 public:
  enum class Uptime : std::uint8_t {
    /// It has not moved yet.
    kUntried,
    kUsable,
    /// It is zero, stands still or falls ever further behind. Arrivals take its place if a hold is declared.
    kUnusable,
  };

  struct Timing {
    Dating dating;
    /// When the datagram left, as far as that is known.
    Time sent;
    /// The earliest moment that its uptime can stand for. It is set only with a dating.
    Time earliest;
    /// It took too long for a flood in it to be flagged in time.
    bool is_late = false;
  };

  explicit ExporterClock(std::optional<Duration> declared_hold) : declared_hold_(declared_hold) {}

  void declare_hold(std::optional<Duration> hold) { declared_hold_ = hold; }

  /// For each datagram of one run that has flow samples, in the order of arrival. `previous_ms` is the uptime of the
  /// last such datagram that is known to have left before it. With none, its samples have no time.
  Timing date(std::uint32_t uptime_ms, std::optional<std::uint32_t> previous_ms, Time arrival);

  [[nodiscard]] Duration hold() const { return declared_hold_.value_or(kStandardHold); }
  [[nodiscard]] bool is_untried() const { return uptime_ == Uptime::kUntried; }
  [[nodiscard]] bool is_unusable() const { return uptime_ == Uptime::kUnusable; }
  [[nodiscard]] bool dates_nothing() const { return is_unusable() && !declared_hold_; }
  /// How much earlier an interval begins, because its uptime and that of the quickest datagram may be coarse.
  [[nodiscard]] Duration blur() const { return 2 * rounding(); }
  /// How long the intervals of a flood are, however often it fills a datagram.
  [[nodiscard]] Duration shortest_interval() const;
  /// Of the latest datagram, beyond that of the quickest.
  [[nodiscard]] Duration delay() const { return delay_; }

 private:
  /// How far an uptime may be behind the moment at which its datagram left.
  [[nodiscard]] Duration rounding() const;
  void advance(Duration step, Time arrival);
  /// True if the datagram is late, even if its uptime was read `staleness` before it left.
  bool follow_delay(Time apparent_boot, Time arrival, Duration staleness);
  /// True if the interval presses no span of uptime into a shorter one. `boot` is the time on which it rests.
  bool admit(const Dating& dating, Time boot, Time apparent_boot);

  std::optional<Duration> declared_hold_;
  Uptime uptime_ = Uptime::kUntried;
  /// The highest uptime, as it was written and without wrapping, and when it first came.
  std::optional<std::uint32_t> highest_ms_;
  Duration highest_{};
  Time advanced_;
  Time arrived_;
  Time boot_;
  /// That creeps later, in case the uptime is slow. This follows it only while datagrams are punctual.
  Time sure_boot_;
  /// The uptime ticks at least as often as the first, and seems to tick as seldom as the longer of the others.
  Duration least_step_ = std::chrono::seconds(1);
  Duration common_step_{};
  Duration longest_stand_{};
  Duration delay_{};
  /// Since when all datagrams have been late, or all in time, and the delay then.
  bool is_late_ = false;
  Time spell_began_;
  Duration spell_delay_{};
  /// The latest boot on which recent intervals rest, and their end.
  Time dated_boot_;
  Time dated_until_;
  /// That boot is unknown or has proved too late, and no interval has lain clear of them yet.
  bool overlaps_ = true;
};

}  // namespace tallycast::detector
