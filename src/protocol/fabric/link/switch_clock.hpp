// A switch's clock as another node knows it. This is the arithmetic behind the proof of freshness.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/machine/machine.hpp"

namespace tallycast {

/// A switch reads its clock between a node's Hello and the arrival of its Welcome. Every later time on that clock
/// therefore comes after the sending of the Hello, by at least the difference less what two clocks can drift apart.
/// No clock needs to be set, and a delayed datagram only makes the bound more cautious.
class SwitchClock {
 public:
  /// The clock of one run of a switch. Epoch zero stands for a switch that has not answered yet.
  explicit SwitchClock(Epoch epoch = {}) : latest_{.epoch = epoch} {}

  /// The switch's clock showed `time_us` at some moment between `asked` and `now`.
  void sample(Time asked, std::uint64_t time_us, Time now);
  /// A frame bears this time. A stamp is not signed, so it counts only as far as the signed samples vouch for it.
  void see(std::uint64_t time_us, Time now);

  [[nodiscard]] Epoch epoch() const { return latest_.epoch; }
  /// The epoch, and the latest time that has been seen.
  [[nodiscard]] Stamp latest() const { return latest_; }
  /// A time on this node's clock that is surely no later than the moment when the switch's clock showed `time_us`.
  /// Empty for a time before the samples that are kept.
  [[nodiscard]] std::optional<Time> earliest(std::uint64_t time_us) const;
  /// False while every answer may have been held up together with the frames, which since() would then take for new.
  [[nodiscard]] bool is_checked() const { return is_checked_; }
  /// How long ago, at least, a frame with this time would have arrived straight from the switch.
  [[nodiscard]] Duration since(std::uint64_t time_us, Time now) const;

 private:
  struct Sample {
    Time asked = kLongAgo;
    std::uint64_t time_us = UINT64_MAX;
    Time came = kNever;
    [[nodiscard]] std::optional<Time> earliest(std::uint64_t later_us) const;
    /// The latest that a frame with that time would have come, had it been as quick as this answer.
    [[nodiscard]] Time arrival(std::uint64_t other_us) const;
  };

  Stamp latest_;
  /// The sample that gives the tightest bound, and the one before it, for stamps that are older than the best.
  Sample best_;
  Sample previous_best_;
  /// The one that came back soonest.
  Sample promptest_;
  bool is_checked_ = false;
};

}  // namespace tallycast
