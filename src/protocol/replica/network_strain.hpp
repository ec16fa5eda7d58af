// Publishing less often while the network below the switches is full.
#pragma once

#include <algorithm>
#include <bitset>
#include <utility>

#include "protocol/state/machine.hpp"
#include "protocol/state/witnesses.hpp"

namespace tallycast {

/// Sending on into a full network only builds a backlog of repairs and resends. Longer ticks merge repeated keys, and
/// so shrink the stream. But they delay flags everywhere, so no single fault may pass for a full network. It takes
/// three signs together, tick after tick:
/// - Echoes are overdue, which dead witnesses would not cause.
/// - Two witnesses say that they lack what came back long ago, which this node's own link would not cause.
/// - Echoes still arrive, which an outage would stop.
class NetworkStrain {
 public:
  void on_echo() { echoed_ = true; }
  /// The receipt lacks an update whose echo came `lag` before it.
  void on_receipt(std::size_t witness, Duration lag) { behind_[witness] = lag > kLate; }
  /// Call before postpones(). A witness that waits for a lost update sends no receipt unless it is asked.
  [[nodiscard]] bool needs_receipts() const { return echoed_ && signs_ >= kSignsNeeded / 2 && behind_.count() < 2; }

  /// Call for every tick, with the longest that any update has waited for its echo, and since then for two disks.
  /// True if the pending tick, which covers `span`, should be carried forward.
  bool postpones(Duration for_echo, Duration for_disks, Duration span, Time now) {
    const bool late = std::min(for_echo, for_disks) > kLate;
    const bool echoed = std::exchange(echoed_, false);
    signs_ = late ? std::min(signs_ + (echoed ? 1 : 0), kSignsNeeded) : std::max(signs_ - 1, 0);
    if ((signs_ == kSignsNeeded && behind_.count() >= 2) || (late && now < strained_until_)) {
      strained_until_ = now + kHold;
      signs_ = 0;
    }
    return now < strained_until_ && std::max(for_echo, for_disks) > kLate && span < kLongestTick;
  }

 private:
  static constexpr Duration kLate = std::chrono::milliseconds(40);
  static constexpr int kSignsNeeded = 10;
  static constexpr Duration kHold = std::chrono::milliseconds(500);
  static constexpr Duration kLongestTick = std::chrono::milliseconds(100);

  bool echoed_ = false;
  std::bitset<kWitnesses> behind_;
  int signs_ = 0;
  Time strained_until_ = kLongAgo;
};

}  // namespace tallycast
