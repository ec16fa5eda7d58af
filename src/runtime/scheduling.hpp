// Asking the kernel to run a thread promptly.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <cstdint>

namespace tallycast {

/// As a nice value.
enum class Urgency : std::int8_t {
  /// A replica that merges, and so must not wait behind its host's other work.
  kSubscriber = -3,
  /// A switch or witness, which every replica waits for.
  kShared = -18,
};

/// Without the privilege it does nothing.
inline void prefer_this_thread(Urgency urgency = Urgency::kShared) {
  setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), static_cast<int>(urgency));
}

}  // namespace tallycast
