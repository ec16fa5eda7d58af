// Asking the kernel to run a thread promptly.
#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace tallycast {

/// As a nice value, but for the last.
enum class Urgency : std::int8_t {
  kUsual = 0,
  /// A replica that serves reads and peers, and so should not wait behind its host's other work.
  kSubscriber = -3,
  /// Witnesses and aggregators. One that falls behind loses frames, and repairing those costs more than taking them.
  kWitness = -17,
  /// Everything waits for it.
  kSwitch = -19,
  /// The fast lane. A nice value gives a thread its share of a core, but lets it wait milliseconds for its turn.
  kRealTime = -20,
};

/// Without the privilege for real time it asks for kSwitch, and without the privilege for that it does nothing.
inline void prefer_this_thread(Urgency urgency) {
  const sched_param lowest{1};
  if (urgency == Urgency::kUsual ||
      (urgency == Urgency::kRealTime && sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &lowest) == 0)) {
    return;
  }
  setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), static_cast<int>(std::max(urgency, Urgency::kSwitch)));
}

}  // namespace tallycast
