#include "detector/config/distance.hpp"

#include <algorithm>

#include "protocol/machine/places.hpp"

namespace tallycast::detector {

bool has_region(const Cluster& cluster, const std::string& name) {
  const auto touches = [&](const PathSpec& path) { return std::ranges::count(path.between, name) != 0; };
  return std::ranges::any_of(cluster.paths, touches) ||
         std::ranges::count(cluster.replicas, name, &NodeSpec::region) != 0;
}

Duration longest_round_trip(const Cluster& cluster) { return Places({.paths = cluster.paths}).longest_round_trip(); }

// The proof goes to one witness, and rests on that one's word from another.
std::optional<Duration> usual_age(const Cluster& cluster) {
  constexpr Duration kTurns = std::chrono::milliseconds(100);
  const Duration longest = longest_round_trip(cluster);
  return cluster.paths.empty() ? std::nullopt : std::optional(cluster.tuning.freshness_bound + (2 * longest) + kTurns);
}

std::vector<NodeName> nearest_first(std::vector<NodeName> nodes, const Cluster& cluster, NodeName from) {
  const Places places(cluster);
  const NodeId start = node_id(from.role, from.id);
  std::ranges::stable_sort(nodes, {}, [&](NodeName to) { return places.round_trip(start, node_id(to.role, to.id)); });
  return nodes;
}

}  // namespace tallycast::detector
