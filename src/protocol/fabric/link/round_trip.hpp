// The retransmission timeout, estimated from round trips much as TCP does.
#pragma once

#include <optional>

#include "protocol/machine/machine.hpp"

namespace tallycast {

class RoundTrip {
 public:
  /// An answer may wait at its switch for as long as `batch`. The cluster file says that it travels for `declared`.
  explicit RoundTrip(Duration batch, Duration declared = {}) : batch_(batch), declared_(declared) {}

  void sample(Time sent, Time now);
  [[nodiscard]] Duration timeout() const;
  /// The latest sample, up to the longest timeout.
  [[nodiscard]] Duration last() const { return last_; }

 private:
  Duration batch_;
  Duration declared_;
  std::optional<Duration> mean_;
  Duration deviation_{};
  Duration last_{};
  /// When the last sample came that was slower than the timeout.
  Time slow_at_ = kLongAgo;
  /// That sample, unless one has been in time since.
  Duration slow_{};
  /// Since then every sample has been far below the timeout.
  Time outdated_since_ = kNever;
};

}  // namespace tallycast
