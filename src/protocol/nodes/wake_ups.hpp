// How often trouble in the exact lane may wake a replica's fast thread between ticks.
#pragma once

#include "protocol/machine/budget.hpp"

namespace tallycast {

/// A failover or a fetch ends sooner if the thread wakes for each datagram. But waking is most of what it costs, and it
/// does so in real time. So if trouble that lasts kept it awake, a host that had fallen behind would stay behind.
class WakeUps {
 public:
  /// Whether the thread may be woken once more before its next tick.
  bool allow(Time now) { return budget_.spend(1, now); }

 private:
  static constexpr double kPerSecond = 100;
  static constexpr double kAtOnce = 64;

  Budget budget_{kPerSecond, kAtOnce};
};

}  // namespace tallycast
