// The defaults that depend on a cluster's size. `init`, `up` and the benchmark all take them from here.
#pragma once

#include <cstddef>

#include "tallycast/cluster.hpp"

namespace tallycast {

/// How many aggregators a new cluster gets. Zero where taking every update costs less.
std::size_t default_aggregators(std::size_t replicas);

/// Sets how much each node retains for repairs. Call it once the nodes have their addresses, `takes` and
/// `serves_peers`, because replicas that share a host also share its memory.
void size_retention(Cluster& cluster);

}  // namespace tallycast
