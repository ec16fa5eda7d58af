#include "protocol/sync/peers.hpp"

#include <algorithm>

namespace tallycast {
namespace {

/// Each neighbour that is down costs a timeout.
constexpr std::size_t kMostNeighboursAsked = 3;

const NodeSpec& spec_of(const Cluster& cluster, NodeId node) { return cluster.nodes(role_of(node)).at(index_of(node)); }

}  // namespace

std::size_t home_leaf(const Cluster& cluster, NodeId node) {
  return spec_of(cluster, node).leaf.value_or(index_of(node) % cluster.leaves.size());
}

bool share_host(const Cluster& cluster, NodeId one, NodeId other) {
  const auto host = [&](NodeId node) {
    const std::string_view address = spec_of(cluster, node).address;
    return address.substr(0, address.find(':'));
  };
  return host(one) == host(other);
}

Peers::Peers(Context& context) : context_(&context) {
  for (const Role role : {Role::kWitness, Role::kReplica}) {
    const std::vector<NodeSpec>& nodes = context.cluster.nodes(role);
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const NodeId node = node_id(role, index);
      if (nodes[index].serves_peers && node != context.self) {
        all_.push_back(node);
        witnesses_ += role == Role::kWitness ? 1 : 0;
      }
      if (nodes[index].serves_peers && is_neighbour(node)) {
        line_.push_back(node);
      }
      if (role == Role::kWitness && share_host(context.cluster, node, context.self)) {
        far_from_witnesses_ = false;
      }
    }
  }
}

/// Everything waits for the witnesses, so they wait for no neighbour.
bool Peers::is_neighbour(NodeId node) const {
  const Cluster& cluster = context_->cluster;
  return !cluster.leaves.empty() && role_of(node) == Role::kReplica && role_of(context_->self) == Role::kReplica &&
         home_leaf(cluster, node) == home_leaf(cluster, context_->self);
}

std::size_t Peers::place(NodeId node, std::size_t publisher) const {
  const auto index = static_cast<std::size_t>(std::ranges::find(line_, node) - line_.begin());
  return index == line_.size() ? index : (index + line_.size() - (publisher % fetchers())) % line_.size();
}

std::optional<NodeId> Peers::neighbour() const {
  const std::size_t own = place(context_->self, 0);
  const std::size_t others = line_.size() - (own < line_.size() ? 1 : 0);
  if (others == 0) {
    return std::nullopt;
  }
  return line_[(own + 1 + (context_->random() % others)) % line_.size()];
}

std::optional<NodeId> Peers::ahead(std::size_t publisher, unsigned nth) const {
  if (nth >= std::min(place(context_->self, publisher), kMostNeighboursAsked)) {
    return std::nullopt;
  }
  return line_[((publisher % fetchers()) + nth) % line_.size()];
}

bool Peers::is_behind(NodeId node, std::size_t publisher) const {
  return is_neighbour(node) && place(node, publisher) > place(context_->self, publisher);
}

}  // namespace tallycast
