#include "protocol/fabric/link/peers.hpp"

#include "protocol/fabric/link/leaf_choice.hpp"

namespace tallycast {

bool share_host(const Cluster& cluster, NodeId one, NodeId other) {
  const auto host = [&](NodeId node) {
    const std::string_view address = cluster.nodes(role_of(node)).at(index_of(node)).address;
    return address.substr(0, address.find(':'));
  };
  return host(one) == host(other);
}

Peers::Peers(Context& context, std::optional<NodeId> left_out) : context_(&context) {
  const Cluster& cluster = context.cluster;
  const bool has_leaf = role_of(context.self) == Role::kReplica && !usable_leaves(cluster, context.self).empty();
  for (const Role role : {Role::kWitness, Role::kReplica}) {
    const std::vector<NodeSpec>& nodes = cluster.nodes(role);
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const NodeId node = node_id(role, index);
      if (!nodes[index].serves_peers || nodes[index].takes == Takes::kSums || nodes[index].retired ||
          node == context.self || node == left_out) {
        continue;
      }
      all_.push_back(node);
      witnesses_ += role == Role::kWitness ? 1 : 0;
      beside_witness_ = beside_witness_ || (role == Role::kWitness && share_host(cluster, node, context.self));
      if (has_leaf && role == Role::kReplica && context.places.same_region(node, context.self) &&
          home_leaf(cluster, node) == home_leaf(cluster, context.self)) {
        neighbours_.push_back(node);
        rank_ += node < context.self || !cluster.replicas[index_of(context.self)].serves_peers ? 1 : 0;
      }
    }
  }
  const auto distance = [&context](NodeId node) { return context.places.round_trip(context.self, node); };
  for (std::size_t step = 0; step < witnesses_; ++step) {
    in_turn_.push_back(all_[(raw(context.self) + step) % witnesses_]);
  }
  std::ranges::stable_sort(in_turn_, {}, distance);
  const Duration least = distance(std::ranges::min(all_, {}, distance));
  std::ranges::copy_if(all_, std::back_inserter(nearest_), [&](NodeId node) { return distance(node) == least; });
}

bool Peers::takes_all_sums(NodeId node) const {
  const std::vector<NodeSpec>& replicas = context_->cluster.replicas;
  if (role_of(node) != Role::kReplica || index_of(node) >= replicas.size()) {
    return false;
  }
  const NodeSpec& spec = replicas[index_of(node)];
  return spec.takes == Takes::kSums && spec.serves_peers && !spec.retired;
}

bool Peers::lists_topics(NodeId node) const {
  const std::vector<NodeSpec>& replicas = context_->cluster.replicas;
  return role_of(node) == Role::kReplica && index_of(node) < replicas.size() &&
         !replicas[index_of(node)].serves_peers && !replicas[index_of(node)].retired;
}

std::vector<NodeId> Peers::last_resorts() const {
  std::vector<NodeId> picked;
  const auto pick = [&](bool (Peers::*fits)(NodeId) const) {
    const std::size_t replicas = context_->cluster.replicas.size();
    for (std::size_t step = 0, first = context_->random() % replicas; step < replicas; ++step) {
      if (const NodeId node = node_id(Role::kReplica, (first + step) % replicas);
          (this->*fits)(node) && node != context_->self) {
        picked.push_back(node);
        return;
      }
    }
  };
  pick(&Peers::takes_all_sums);
  if (lists_topics(context_->self)) {
    pick(&Peers::lists_topics);
  }
  return picked;
}

}  // namespace tallycast
