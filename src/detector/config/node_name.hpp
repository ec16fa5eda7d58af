// Naming a cluster's nodes.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tallycast/cluster.hpp"

namespace tallycast::detector {

struct NodeName {
  Role role{};
  std::uint16_t id = 0;

  /// By its id or its name. Throws Error if the cluster has no such node.
  static NodeName find(const Cluster& cluster, Role role, std::string_view text);

  /// As "replica 3".
  [[nodiscard]] std::string to_string() const;
  /// As "replica 3 (fra1)" or "witness 4 (shard 1)", where there is such a thing to say.
  [[nodiscard]] std::string in_full(const Cluster& cluster) const;
  /// Of a witness, in a cluster with several.
  [[nodiscard]] std::optional<std::size_t> shard_in(const Cluster& cluster) const;
  /// Throws Error if the cluster has no such node.
  [[nodiscard]] const NodeSpec& in(const Cluster& cluster) const;
  friend auto operator<=>(const NodeName&, const NodeName&) = default;
};

/// Both leave out retired replicas.
std::vector<NodeName> names_of(const Cluster& cluster, Role role);
std::vector<NodeName> names_of(const Cluster& cluster);

/// As "replica 1, replica 2 (fra1) and 7 more".
std::string list(std::span<const NodeName> nodes, const Cluster& cluster);

}  // namespace tallycast::detector
