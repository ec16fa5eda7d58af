// The host's wall clock, as an input to the fast lane.
#pragma once

#include <sys/timex.h>

#include <optional>

#include "protocol/base/clock_line.hpp"

namespace tallycast {

/// Works out from the kernel's reports how wrong the wall clock can be.
///
/// A daemon's `esterror` is its jitter, which says nothing of a lopsided path to its server. Its bound is the
/// `maxerror` that it writes at each poll. The kernel then adds 500 us in each second, far more than a disciplined
/// clock drifts, so the bound can be read only just after a poll.
class ClockEvidence {
 public:
  /// Over a second however the clock is slewed, so that a `maxerror` which nobody writes is seen to grow.
  static constexpr Duration kLookEvery = std::chrono::milliseconds(1100);

  /// Takes what adjtimex() gave. The result has no offset.
  HostClock look(int verdict, const timex& state, Time now);

 private:
  struct Report {
    Time at;
    Duration max_error{};
  };

  std::optional<Report> last_look_;
  std::optional<Report> last_poll_;
};

/// For Context::host_clock.
class HostClockReader {
 public:
  HostClock operator()();

 private:
  ClockEvidence evidence_;
  HostClock last_;
  Time next_look_;
};

}  // namespace tallycast
