// One scenario over one broker and its summers.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "bench/judge/report.hpp"
#include "setup.hpp"

namespace tallycast::peers {

struct Options {
  Setup setup;
  std::filesystem::path scenario;
  std::optional<double> seconds;
  /// The server: a path, or a name to find in PATH.
  std::string program;
  /// The run's folder is made in this one.
  std::filesystem::path dir = std::filesystem::temp_directory_path();
};

/// The figures have the names and meanings of `tallycast bench`'s, with the servers as the switches and the summers as
/// the aggregators, and the same judge checks flags and totals. A broker that falls behind or loses a message gets a
/// report with problems. Throws Error if the run cannot be made.
bench::Report run_scenario(const Options& options);

}  // namespace tallycast::peers
