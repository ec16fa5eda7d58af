// The cluster as the fast lane sees it.
#pragma once

#include <algorithm>

#include "tallycast/cluster.hpp"

namespace tallycast {

/// The fast lane has no shards and no witnesses. Every aggregator meters all keys, and goes by its place in the file.
inline Cluster fast_view(Cluster whole) {
  whole.shards = 1;
  whole.witnesses.clear();
  return whole;
}

/// Whether a few replicas meter for all. See MeterPool.
inline bool pools_meters(const Cluster& cluster) {
  constexpr std::ptrdiff_t kMostOwnMeters = 64;
  return cluster.aggregators.empty() &&
         std::ranges::count_if(cluster.replicas, &NodeSpec::serves_peers) > kMostOwnMeters;
}

}  // namespace tallycast
