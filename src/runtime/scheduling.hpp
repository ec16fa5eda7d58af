// Asking the kernel to run a thread promptly.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

namespace tallycast {

/// For the threads of switches and witnesses, which every replica waits for. Without the privilege it does nothing.
inline void prefer_this_thread() {
  constexpr int kNice = -15;
  setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), kNice);
}

}  // namespace tallycast
