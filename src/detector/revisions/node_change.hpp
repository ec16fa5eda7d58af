// How much of new settings a running node can take.
#pragma once

#include <string>
#include <vector>

#include "detector/config/node_name.hpp"
#include "detector/config/settings.hpp"

namespace tallycast::detector {

struct NodeChange {
  /// The running cluster, with the other nodes' new addresses and the new list of replicas.
  Cluster cluster;
  /// The names of the parts that have changed, and that the node reads only when it starts.
  std::vector<std::string> needs_restart;

  /// `running` is the cluster of `started`, with the changes that the node has taken since. Throws Error if the
  /// node could take none of it.
  static NodeChange of(NodeName node, const Settings& started, Cluster running, const Settings& next);
};

}  // namespace tallycast::detector
