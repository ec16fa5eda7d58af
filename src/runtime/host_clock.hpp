// The host's wall clock, as an input to the fast lane.
#pragma once

#include "protocol/fast/clock_line.hpp"

namespace tallycast {

/// For Context::host_clock. Once a second it asks the kernel whether the clock is synchronised.
class HostClockReader {
 public:
  HostClock operator()();

 private:
  HostClock last_;
  Time next_look_;
};

}  // namespace tallycast
