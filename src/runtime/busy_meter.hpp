// How much of its time a thread spends working.
#pragma once

#include <ctime>

#include "protocol/state/machine.hpp"

namespace tallycast {

class BusyMeter {
 public:
  /// Call often, from the thread itself. Returns its share of a core in the last period.
  double share(Time now) {
    if (now - measured_at_ >= kPeriod) {
      timespec spent{};
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &spent);
      const Duration worked = std::chrono::seconds(spent.tv_sec) + Duration(spent.tv_nsec);
      share_ = std::chrono::duration<double>(worked - worked_) / (now - measured_at_);
      worked_ = worked;
      measured_at_ = now;
    }
    return share_;
  }

 private:
  /// Longer than the gap between two batches of merging under load.
  static constexpr Duration kPeriod = std::chrono::milliseconds(30);

  Time measured_at_ = kLongAgo;
  Duration worked_{};
  double share_ = 0;
};

}  // namespace tallycast
