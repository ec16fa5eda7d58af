// The cluster as the fast lane sees it.
#pragma once

#include "tallycast/cluster.hpp"

namespace tallycast {

/// The fast lane has no shards and no witnesses. Every aggregator meters all keys, and goes by its place in the file.
inline Cluster fast_view(Cluster whole) {
  whole.shards = 1;
  whole.witnesses.clear();
  return whole;
}

}  // namespace tallycast
