// Changing a cluster's nodes by their role.
#pragma once

#include <array>
#include <vector>

#include "tallycast/cluster.hpp"

namespace tallycast {

/// The list of one role's nodes, for filling in.
inline std::vector<NodeSpec>& nodes_of(Cluster& cluster, Role role) {
  const std::array lists{&cluster.switches, &cluster.leaves, &cluster.witnesses, &cluster.replicas,
                         &cluster.aggregators};
  return *lists.at(raw(role));
}

}  // namespace tallycast
