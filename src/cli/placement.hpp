// Which hosts `init` gives each role, for the load that it is told of.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/init.hpp"

namespace tallycast::cli {

struct Placement {
  /// A replica's may be "NAME=HOST".
  std::map<Role, std::vector<std::string>> hosts;
  std::uint16_t shards = 1;
  /// How many leaves feed the others. Empty if no load was given.
  std::optional<std::size_t> first_tier;
  /// These are for a list of hosts. Each node has its region, its site and its leaf, in the order of `hosts`.
  std::map<Role, std::vector<NodeSpec>> specs;
  std::vector<PathSpec> paths;
  bool spreads = false;

  /// Once the cluster has its nodes: spreads them over the switches, and gives each its leaf.
  void connect(Cluster& cluster) const;
};

/// Throws Error, and says what is lacking, if the hosts cannot carry the load.
Placement place_nodes(const InitOptions& options, std::size_t prefixes);

}  // namespace tallycast::cli
