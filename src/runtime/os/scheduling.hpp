// Asking the kernel to run a thread promptly.
#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

#include "tallycast/types.hpp"

namespace tallycast {

/// As a nice value, but for the last two.
enum class Urgency : std::int8_t {
  kUsual = 0,
  /// A replica that serves reads and peers, and so should not wait behind its host's other work.
  kSubscriber = -3,
  /// Witnesses. One that falls behind loses frames, and repairing those costs more than taking them.
  kWitness = -17,
  /// Everything waits for it.
  kSwitch = -19,
  /// The fast lane. A nice value gives a thread its share of a core, but lets it wait milliseconds for its turn.
  kRealTime = -20,
  /// The same at a switch or a meter, which must not wait behind the ticks of the replicas on its host.
  kRealTimeFirst = -21,
};

/// ThreadOptions::priority.
int chosen_priority();

/// Without the privilege for one it asks for the next, down to kSwitch, and without the privilege for that it does
/// nothing. Returns false if real time was refused.
inline bool prefer_this_thread(Urgency urgency) {
  if (chosen_priority() == 0) {
    return true;
  }
  for (sched_param level{chosen_priority() + raw(Urgency::kRealTime) - raw(urgency)};
       urgency <= Urgency::kRealTime && level.sched_priority > 0; --level.sched_priority) {
    if (sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &level) == 0) {
      return true;
    }
  }
  if (urgency == Urgency::kUsual) {
    return true;
  }
  setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), static_cast<int>(std::max(urgency, Urgency::kSwitch)));
  return urgency > Urgency::kRealTime;
}

/// For this thread and those that it starts. Each keeps its share of the cores, but those with short slices go first.
/// Zero is the usual length. Linux ignores the request before 6.12.
inline void set_time_slice(Duration slice) {
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice, priority;
    std::uint64_t slice_ns, deadline, period;
  } attributes{};
  if (chosen_priority() != 0 && syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) == 0 &&
      attributes.policy == SCHED_OTHER) {
    attributes.slice_ns = slice.count();
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

/// For a thread that works in bulk.
inline void let_short_work_pass() { set_time_slice(std::chrono::milliseconds(30)); }

/// For those that show a node's state. Where real time fills the cores, all ordinary threads share 50 ms in a second,
/// and one with the usual slice can wait several seconds for its turn.
inline constexpr Duration kSliceOfReports = std::chrono::microseconds(300);

}  // namespace tallycast
