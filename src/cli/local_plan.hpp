// From the options of `up` to the files of a cluster on loopback.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "cli/deployment.hpp"
#include "detector/config/settings.hpp"
#include "process/ports.hpp"

namespace tallycast::cli {

inline constexpr std::string_view kNodeListName = "nodes.json";

/// What is left out comes from the cluster that is already in the folder, or else from the defaults.
struct LocalPlan {
  DeploymentOptions deployment;
  std::optional<std::uint16_t> replicas;
  std::optional<std::uint16_t> switches;
  std::optional<std::uint16_t> leaves;
  std::optional<std::uint16_t> aggregators;
  /// "sums" or "updates", for every replica.
  std::optional<std::string> takes;
  double loss = 0;
  std::filesystem::path pcap;
};

/// Writes the files and reads them back as a node would. A cluster that is already there keeps its files, folders and
/// tuning, and the ports that are still free. Throws Error if the plan would change what its saved totals mean.
detector::Settings lay_out(const LocalPlan& plan, process::Ports& ports);

}  // namespace tallycast::cli
