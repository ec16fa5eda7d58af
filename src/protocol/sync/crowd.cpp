#include "protocol/sync/crowd.hpp"

#include "protocol/sync/peers.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kLeastCrowd = 4;

std::vector<NodeId> on_host_of(const Cluster& cluster, NodeId node, Role role) {
  std::vector<NodeId> found;
  for (std::size_t index = 0; index < cluster.nodes(role).size(); ++index) {
    if (share_host(cluster, node, node_id(role, index))) {
      found.push_back(node_id(role, index));
    }
  }
  return found;
}

}  // namespace

Crowd::Crowd(const Cluster& cluster, NodeId self) {
  if (role_of(self) != Role::kReplica || cluster.leaves.size() < 2) {
    return;
  }
  const std::vector<NodeId> leaves = on_host_of(cluster, self, Role::kLeaf);
  if (leaves.size() != 1 || index_of(leaves[0]) != home_leaf(cluster, self)) {
    return;
  }
  std::vector<NodeId> line = on_host_of(cluster, self, Role::kReplica);
  std::erase_if(line, [&](NodeId node) { return home_leaf(cluster, node) != index_of(leaves[0]); });
  if (line.size() >= kLeastCrowd) {
    // Those that receive everything anyway go first.
    std::ranges::stable_partition(line, [&](NodeId node) { return cluster.replicas[index_of(node)].serves_peers; });
    place_ = static_cast<std::size_t>(std::ranges::find(line, self) - line.begin());
    line_ = std::move(line);
  }
}

}  // namespace tallycast
