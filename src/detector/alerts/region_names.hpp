// Names the regions that reports give as bits.
#pragma once

#include <algorithm>
#include <bit>
#include <iterator>
#include <span>
#include <string>
#include <vector>

#include "protocol/machine/places.hpp"

namespace tallycast::detector {

/// In the order of RatePeak::regions.
inline std::vector<std::string> names_of_regions(const Cluster& cluster) {
  const Places places(cluster);
  std::vector<std::string> names(places.regions());
  for (RegionId region = 0; std::string & name : names) {
    name = places.name_of(region++);
  }
  return names;
}

/// What an alert's numbers stand for.
struct Names {
  /// By id. It may be shorter, and a name may be empty.
  std::vector<std::string> replicas;
  /// Empty in a cluster with none.
  std::vector<std::string> regions;

  static Names of(const Cluster& cluster) {
    Names names{.regions = cluster.paths.empty() ? std::vector<std::string>() : names_of_regions(cluster)};
    std::ranges::transform(cluster.replicas, std::back_inserter(names.replicas), &NodeSpec::name);
    return names;
  }
};

/// One that `all` lacks goes by its number.
inline std::vector<std::string> names_of_regions(std::uint64_t bits, std::span<const std::string> all) {
  std::vector<std::string> names;
  for (; bits != 0; bits &= bits - 1) {
    const auto region = static_cast<std::size_t>(std::countr_zero(bits));
    names.push_back(region < all.size() ? all[region] : "region " + std::to_string(region));
  }
  return names;
}

}  // namespace tallycast::detector
