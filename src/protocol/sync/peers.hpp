// Whom to ask.
#pragma once

#include <optional>
#include <vector>

#include "protocol/state/context.hpp"

namespace tallycast {

/// The leaf that a replica or witness tries first, or that a leaf of the second tier does. Only if there are leaves.
std::size_t home_leaf(const Cluster& cluster, NodeId node);
/// Whether two nodes have the same IP address.
bool share_host(const Cluster& cluster, NodeId one, NodeId other);

/// Picks at random, so that no node becomes a hot spot. But replicas with the same leaf are neighbours: they lose the
/// same frames, and share the link that repairs come by. So for each publisher they stand in a line, and each asks
/// those at its head before anyone else.
class Peers {
 public:
  explicit Peers(Context& context);

  /// Any other node that takes every topic.
  [[nodiscard]] NodeId any() const { return all_[context_->random() % all_.size()]; }
  [[nodiscard]] NodeId witness() const { return all_[context_->random() % witnesses_]; }
  /// Each in turn as `nth` rises, from a start that differs between nodes.
  [[nodiscard]] NodeId witness(unsigned nth) const { return all_[(raw(context_->self) + nth) % witnesses_]; }

  /// Any other neighbour that takes every topic.
  [[nodiscard]] std::optional<NodeId> neighbour() const;
  /// The `nth` in a publisher's line, if it is among the first few and ahead of this node.
  [[nodiscard]] std::optional<NodeId> ahead(std::size_t publisher, unsigned nth) const;
  /// Whether a node is a neighbour, and behind this one in a publisher's line.
  [[nodiscard]] bool is_behind(NodeId node, std::size_t publisher) const;
  /// How many share the fetching for this node's leaf. More would spread the work, but multiply the requests.
  [[nodiscard]] std::size_t fetchers() const { return std::clamp<std::size_t>(line_.size(), 1, 4); }
  /// Whether a witness's snapshot would come from another host.
  [[nodiscard]] bool far_from_witnesses() const { return far_from_witnesses_; }

 private:
  [[nodiscard]] bool is_neighbour(NodeId node) const;
  /// Those that do not take every topic come after all others.
  [[nodiscard]] std::size_t place(NodeId node, std::size_t publisher) const;

  Context* context_;
  /// Witnesses first.
  std::vector<NodeId> all_;
  std::size_t witnesses_ = 0;
  /// The neighbours that take every topic, and this node if it does. A line starts at one of the first few.
  std::vector<NodeId> line_;
  bool far_from_witnesses_ = true;
};

}  // namespace tallycast
