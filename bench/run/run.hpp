// One run of a scenario.
#pragma once

#include "bench/judge/report.hpp"
#include "bench/run/options.hpp"

namespace tallycast::bench {

/// Runs this host's part. Every host gets the same report. Throws Error if the run cannot be made.
/// The running program must pass the arguments after `bench` to bench::main, as nodes are started that way.
Report run_scenario(const Options& options);

}  // namespace tallycast::bench
