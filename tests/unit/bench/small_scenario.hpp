#pragma once

#include <chrono>

#include "bench/workload/scenario.hpp"

namespace tallycast::bench {

/// One second of four replicas, with no flood, no fault and no prefix near the threshold.
inline Scenario small_scenario() {
  return {.name = "small",
          .length = std::chrono::seconds(1),
          .cluster = {.replicas = 4, .subscribers = 4, .prefixes = 10'000, .topics = 2},
          .traffic = {.prefixes_per_tick = 50, .total_gbps = 1},
          .detect = {.threshold_gbps = 1}};
}

}  // namespace tallycast::bench
