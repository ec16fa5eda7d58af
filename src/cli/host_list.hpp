// The CSV files in which an operator lists hosts, and the paths between their regions.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "tallycast/cluster.hpp"

namespace tallycast::cli {

struct ListedHost {
  std::string host;
  /// Of its replica.
  std::string name;
  std::string region;
  std::string site;
  std::set<Role> roles;
  /// It may be given switches, leaves, witnesses and aggregators.
  bool is_core = false;
};

/// Both throw Error with the file, the line and the cause.
std::vector<ListedHost> read_hosts(const std::filesystem::path& file);
std::vector<PathSpec> read_paths(const std::filesystem::path& file);

}  // namespace tallycast::cli
