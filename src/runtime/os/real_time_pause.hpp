// Giving up real time for a while.
#pragma once

#include <sched.h>

#include <utility>

namespace tallycast {

/// What carries a host's traffic may be an ordinary thread, such as a tunnel's or ksoftirqd. Threads in real time push
/// it off its core even while others are idle, and wake the more often the further it is behind. So a replica whose
/// traffic queues runs as an ordinary thread. See journal/ordinary-datagrams.md.
class RealTimePause {
 public:
  /// For the calling thread. It does nothing to one that has no real time.
  void pause(bool is_wanted) {
    if (std::exchange(is_paused_, is_wanted) == is_wanted) {
      return;
    }
    if (is_wanted) {
      sched_getparam(0, &level_);
    }
    if (const sched_param none{}; level_.sched_priority > 0) {
      sched_setscheduler(0, (is_wanted ? SCHED_OTHER : SCHED_FIFO) | SCHED_RESET_ON_FORK, is_wanted ? &none : &level_);
    }
  }

 private:
  bool is_paused_ = false;
  /// From before the pause.
  sched_param level_{};
};

}  // namespace tallycast
