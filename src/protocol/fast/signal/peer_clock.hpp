// A switch's clock, as a node measures it.
#pragma once

#include <array>
#include <optional>

#include "protocol/fast/signal/messages.hpp"
#include "protocol/machine/machine.hpp"

namespace tallycast {

/// A daemon's bound on its error is half of the round trip to its time server, which is far more than a clock is off.
/// With regions, a synchronised host is assumed to be within this much. Meters allow for that in full.
inline constexpr Duration kAssumedHostError = std::chrono::milliseconds(3);

/// A switch reads its clock halfway between a Hello and its Welcome, unless the path is lopsided. No round trip can
/// show that, so the two hosts' clocks decide where they are synchronised and the round trip allows it.
class PeerClock {
 public:
  /// `own` is this host's clock at about `now`.
  void sample(const FastWelcome& welcome, const HostClock& own, Time now);

  /// Of the switch's run. Zero until it has answered.
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  /// From this node's clock to the switch's.
  [[nodiscard]] ClockLine line(Time now) const;
  /// Whether the round trips allow both hosts' clocks to be right. Empty unless both are synchronised.
  [[nodiscard]] std::optional<bool> bears_out(const HostClock& own, Time now) const;
  /// The error of `own`, if the switch's host is as good as it says and the path is not lopsided. Where the path is, a
  /// good clock disagrees with the round trip, and this is large.
  [[nodiscard]] Duration error_of(const HostClock& own, Time now) const;
  /// The quickest of late, without the wait in the switch's socket.
  [[nodiscard]] Duration round_trip() const { return 2 * std::min(quickest_[0].half, quickest_[1].half); }
  /// How much longer the last round trip took than the quickest.
  [[nodiscard]] Duration queue() const { return queue_; }

 private:
  struct Sample {
    Time at;
    Duration offset{};
    /// Half of the round trip.
    Duration half{};
  };

  /// What a round trip takes longer than the quickest is a queue, which may be all in one direction.
  [[nodiscard]] ClockLine line_of(const Sample& sample, Time now) const;
  [[nodiscard]] Duration least_half(const Sample& sample) const;
  void measure_rate(const Sample& sample);

  Epoch epoch_{};
  /// The sample with the least error by now.
  Sample best_;
  /// In the last period and in this one.
  std::array<Sample, 2> quickest_{};
  Time period_began_;
  /// The path outlives a run of the switch, so for one period its least half from before still counts.
  Duration least_before_ = Duration::max();
  /// The second least half since the switch first answered, and how many there have been, up to a few.
  Duration second_least_ = Duration::max();
  unsigned samples_ = 0;
  Duration queue_{};
  double rate_ = 0;
  double doubt_ = kMostDrift;
  /// The switch's, at the last sample.
  HostClock host_;
  /// By the hosts' clocks, at the last sample.
  std::optional<ClockLine> by_hosts_;
  Duration hosts_worst_error_{};
};

}  // namespace tallycast
