// `tallycast init`: a cluster file for real machines.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cli/deployment.hpp"
#include "cli/load.hpp"

namespace tallycast::cli {

struct InitOptions {
  DeploymentOptions deployment;
  /// Stands in for each role that has no list: the first two are switches, the first three witnesses, all replicas.
  std::vector<std::string> hosts;
  std::map<Role, std::vector<std::string>> hosts_by_role;
  /// In place of those two.
  std::filesystem::path hosts_file;
  std::filesystem::path paths_file;
  /// With no prefixes in a tick, no load was given.
  PlannedLoad load;
  std::uint16_t first_port = kFirstPort;
  std::filesystem::path data_dir = "/var/lib/tallycast";
};

int init(const InitOptions& options);

}  // namespace tallycast::cli
