// How busy the whole machine is, with kernel threads and other programs.
#pragma once

#include "tallycast/types.hpp"

namespace tallycast::bench {

/// Measures from its construction. Throws Error if /proc/stat cannot be read.
class MachineLoad {
 public:
  /// The mean so far.
  [[nodiscard]] double busy_cores() const;

 private:
  struct Sample {
    Time at;
    unsigned cores = 0;
    double idle_seconds = 0;
  };
  static Sample sample();

  Sample first_ = sample();
};

}  // namespace tallycast::bench
