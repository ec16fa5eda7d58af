// Whom to ask.
#pragma once

#include <vector>

#include "state/context.hpp"

namespace tallycast {

/// Picks at random, so that no node becomes a hot spot.
class Peers {
 public:
  explicit Peers(Context& context) : context_(&context) {
    for (const Role role : {Role::kWitness, Role::kReplica}) {
      const std::vector<NodeSpec>& nodes = context.cluster.nodes(role);
      for (std::size_t index = 0; index < nodes.size(); ++index) {
        if (nodes[index].serves_peers && node_id(role, index) != context.self) {
          all_.push_back(node_id(role, index));
          witnesses_ += role == Role::kWitness ? 1 : 0;
        }
      }
    }
  }

  /// Any other node that takes every topic.
  [[nodiscard]] NodeId any() const { return all_[context_->random() % all_.size()]; }
  [[nodiscard]] NodeId witness() const { return all_[context_->random() % witnesses_]; }
  /// Each in turn as `nth` rises, from a start that differs between nodes.
  [[nodiscard]] NodeId witness(unsigned nth) const { return all_[(raw(context_->self) + nth) % witnesses_]; }

 private:
  Context* context_;
  /// Witnesses first.
  std::vector<NodeId> all_;
  std::size_t witnesses_ = 0;
};

}  // namespace tallycast
