// Asking the kernel to run a thread promptly.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <cstdint>

namespace tallycast {

/// As a nice value.
enum class Urgency : std::int8_t {
  kUsual = 0,
  /// A replica that serves reads and peers, and so should not wait behind its host's other work.
  kSubscriber = -3,
  /// The fast lane of a replica that is one of many on its host.
  kFlags = -10,
  /// Witnesses and aggregators. One that falls behind loses frames, and repairing those costs more than taking them.
  kWitness = -17,
  /// Everything waits for it.
  kSwitch = -19,
};

/// Without the privilege it does nothing.
inline void prefer_this_thread(Urgency urgency) {
  if (urgency != Urgency::kUsual) {
    setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), static_cast<int>(urgency));
  }
}

}  // namespace tallycast
