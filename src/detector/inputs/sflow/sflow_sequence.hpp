// The numbers and uptimes of one run of an sFlow agent, from its start to its end.
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>

#include "detector/inputs/sflow.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Many uptimes count whole seconds.
inline constexpr Duration kLongestTick = std::chrono::milliseconds(1250);

/// Neither addresses nor sub-agents tell senders apart: two probes may share them, and one router may change them. So
/// a datagram belongs to the run whose numbers and uptime it continues.
class SflowSequence {
 public:
  /// From worst to best.
  enum class Fit : std::uint8_t {
    kNone,
    /// Its number follows or stands still, whatever its uptime has gained.
    kLoose,
    kAfterGap,
    kOvertaken,
    kNext,
  };

  /// `delay` is how late the last datagram was. One from another socket must fit more closely.
  [[nodiscard]] Fit fit(const SflowDatagram& datagram, Time arrival, Duration delay, bool is_same_socket) const;
  /// Whether this may be among the first datagrams of a run that began after the last of these.
  [[nodiscard]] bool may_be_followed_by(const SflowDatagram& datagram, Time arrival) const;

  struct Place {
    bool is_overtaken = false;
    /// The uptime of the last datagram with flow samples that is known to have left before it.
    std::optional<std::uint32_t> previous_ms;
  };
  /// The numbers that it skips are awaited until `deadline`.
  Place add(const SflowDatagram& datagram, Time arrival, Time deadline);
  /// How many datagrams have become overdue.
  std::uint32_t take_missed(Time now);
  [[nodiscard]] bool awaits_any() const { return awaited_ != 0; }
  /// How often its numbers have skipped some.
  [[nodiscard]] std::uint64_t skips() const { return skips_; }
  /// Keeps only the latest number and uptime.
  void forget_past();

 private:
  /// Datagrams that have not come lie strictly between two numbers, and between two uptimes.
  struct Gap {
    std::uint32_t after = 0;
    std::uint32_t before = 0;
    std::uint32_t from_ms = 0;
    std::uint32_t to_ms = 0;
    std::optional<std::uint32_t> sampled_ms;
    Time expires;
  };

  [[nodiscard]] const Gap* gap_of(const SflowDatagram& datagram, Time arrival) const;

  /// Of the latest datagram. An agent that does not number them has zero.
  std::optional<std::uint32_t> number_;
  std::uint32_t uptime_ms_ = 0;
  Time arrived_;
  /// The uptime of the latest that had flow samples.
  std::optional<std::uint32_t> sampled_ms_;
  std::deque<Gap> gaps_;
  std::uint32_t awaited_ = 0;
  Time awaited_until_;
  std::uint64_t skips_ = 0;
};

}  // namespace tallycast::detector
