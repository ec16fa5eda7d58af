// How long a leaf may be silent before it is taken for dead.
#pragma once

#include <algorithm>

#include "state/machine.hpp"

namespace tallycast {

/// A stalled leaf looks like a dead one. When a crowd leaves the only leaf on its host, each takes a copy of the stream
/// over the host's link, which does more harm than most stalls. So a crowd waits well beyond the stalls that it has
/// seen.
class LeafPatience {
 public:
  /// Receipts come every few milliseconds.
  static constexpr Duration kLeast = std::chrono::milliseconds(8);

  explicit LeafPatience(bool in_crowd) : in_crowd_(in_crowd) {}

  [[nodiscard]] bool in_crowd() const { return in_crowd_; }

  /// The leaf was silent for this long, and was not dead.
  void on_silence(Duration length, Time now) {
    if (in_crowd_ && length > kLeast && length * kMargin > at(now)) {
      learned_ = std::min(length * kMargin, kMost);
      learned_at_ = now;
    }
  }

  [[nodiscard]] Duration at(Time now) const {
    const auto halvings = std::min<Duration::rep>((now - learned_at_) / kHalfLife, 16);
    return std::max(kLeast, learned_ / (1 << halvings));
  }

 private:
  static constexpr Duration kMost = std::chrono::milliseconds(500);
  static constexpr Duration kHalfLife = std::chrono::seconds(30);
  static constexpr int kMargin = 4;

  bool in_crowd_;
  Duration learned_{};
  Time learned_at_ = kLongAgo;
};

}  // namespace tallycast
