// How many publishers may be silent under a fresh answer.
#pragma once

#include <algorithm>

#include "tallycast/cluster.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

inline bool has_enough_publishers(const Cluster& cluster, const Freshness& freshness) {
  if (freshness.silent_publishers.empty()) {
    return true;
  }
  const auto publishers = std::ranges::count(cluster.replicas, false, &NodeSpec::retired);
  return static_cast<double>(freshness.silent_publishers.size()) <=
         cluster.tuning.max_silent_share * static_cast<double>(publishers);
}

}  // namespace tallycast
