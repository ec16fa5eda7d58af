// Whom to ask for updates, vectors and snapshots.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/machine/context.hpp"

namespace tallycast {

/// Whether two nodes have the same IP address.
bool share_host(const Cluster& cluster, NodeId one, NodeId other);

/// Picks at random among the nearest, so that no node becomes a hot spot.
class Peers {
 public:
  explicit Peers(Context& context, std::optional<NodeId> left_out = {});

  /// A witness, or another replica that takes every update, of the nearest region that has either.
  [[nodiscard]] NodeId any() const { return nearest_[context_->random() % nearest_.size()]; }
  /// In whichever region.
  [[nodiscard]] NodeId witness() const { return all_[context_->random() % witnesses_]; }
  /// One of those replicas, or a witness if there is none.
  [[nodiscard]] NodeId replica() const {
    const std::size_t first = all_.size() > witnesses_ ? witnesses_ : 0;
    return all_[first + (context_->random() % (all_.size() - first))];
  }
  /// For when no witness answers: another replica that takes all sums, and if this one lists its topics, another such.
  [[nodiscard]] std::vector<NodeId> last_resorts() const;
  [[nodiscard]] bool lists_topics(NodeId node) const;
  [[nodiscard]] bool takes_all_sums(NodeId node) const;
  /// Each in turn as `nth` rises, nearest first. Among equals, the start differs between nodes.
  [[nodiscard]] NodeId witness(unsigned nth) const { return in_turn_[nth % witnesses_]; }

  /// A replica's neighbours are the other peers with its home leaf. They tend to lose the same frames.
  [[nodiscard]] bool has_neighbours() const { return !neighbours_.empty(); }
  [[nodiscard]] NodeId neighbour() const { return neighbours_[context_->random() % neighbours_.size()]; }
  /// The first neighbour, if this is not it and a witness's snapshot would come from another host.
  [[nodiscard]] std::optional<NodeId> snapshot_neighbour() const {
    return rank_ > 0 && !beside_witness_ ? std::optional(neighbours_.front()) : std::nullopt;
  }
  [[nodiscard]] bool is_neighbour(NodeId node) const { return std::ranges::binary_search(neighbours_, node); }
  /// How many neighbours come before this node. All do if it does not take every update itself.
  [[nodiscard]] std::size_t rank() const { return rank_; }

 private:
  Context* context_;
  /// Witnesses first.
  std::vector<NodeId> all_;
  std::size_t witnesses_ = 0;
  std::vector<NodeId> in_turn_;
  std::vector<NodeId> nearest_;
  std::vector<NodeId> neighbours_;
  std::size_t rank_ = 0;
  bool beside_witness_ = false;
};

}  // namespace tallycast
