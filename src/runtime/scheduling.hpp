// Asking the kernel to run a thread promptly.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <cstdint>

namespace tallycast {

/// As a nice value.
enum class Urgency : std::int8_t {
  kUsual = 0,
  /// A replica that merges, and so must not wait behind its host's other work.
  kSubscriber = -3,
  /// Acknowledgments wait for it, but it is busy enough to starve a subscriber that shares its core.
  kWitness = -9,
  /// Everything waits for it.
  kSwitch = -18,
};

/// Without the privilege it does nothing.
inline void prefer_this_thread(Urgency urgency) {
  setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), static_cast<int>(urgency));
}

}  // namespace tallycast
