#include "bench/run/machine_load.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>

#include "bench/workload/scenario.hpp"

namespace tallycast::bench {

// The kernel times idleness exactly, but only samples work at its own tick, which can fall in step with the replicas'.
// So whatever was not idle counts as busy.
MachineLoad::Sample MachineLoad::sample() {
  constexpr std::size_t kIdle = 3;
  constexpr std::size_t kWaitingForDisk = 4;
  std::ifstream in("/proc/stat");
  std::string name;
  std::array<double, kWaitingForDisk + 1> times{};
  in >> name;
  std::ranges::for_each(times, [&](double& time) { in >> time; });
  if (!in) {
    throw Error("cannot read the machine's load from /proc/stat");
  }
  Sample now{.at = Clock::now(),
             .idle_seconds = (times[kIdle] + times[kWaitingForDisk]) / static_cast<double>(::sysconf(_SC_CLK_TCK))};
  for (std::string line; std::getline(in, line);) {
    now.cores += line.starts_with("cpu") ? 1 : 0;
  }
  return now;
}

double MachineLoad::busy_cores() const {
  const Sample now = sample();
  return std::max(0.0, now.cores - ((now.idle_seconds - first_.idle_seconds) / to_seconds(now.at - first_.at)));
}

}  // namespace tallycast::bench
