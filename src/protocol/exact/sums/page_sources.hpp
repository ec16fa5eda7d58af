// Whom a replica asks for the pages that it lacks.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/machine/context.hpp"

namespace tallycast {

/// Replicas behind one leaf are neighbours. They lose the same pages, and what they fetch crosses the link that lost
/// them. So they take turns to fetch a rollup from elsewhere, and the leaf copies each page to the rest.
class PageSources {
 public:
  /// `leaf` is SwitchLink::shared_leaf. Both must outlive it.
  PageSources(Context& context, const std::optional<NodeId>& leaf);

  [[nodiscard]] bool has_neighbours() const { return leaf_->has_value() && !neighbours_.empty(); }
  [[nodiscard]] NodeId neighbour() const { return neighbours_[context_->random() % neighbours_.size()]; }
  /// Any other replica that takes all rollups, and no neighbour while they share the leaf.
  [[nodiscard]] std::optional<NodeId> peer() const;
  /// How long it leaves a rollup that makes no progress to its neighbours.
  [[nodiscard]] Duration wait(std::uint64_t rollup, Duration timeout) const;
  /// For each new page.
  void pass_on(NodeId from, const Frame& page) const;

 private:
  Context* context_;
  const std::optional<NodeId>* leaf_;
  /// Neighbours last.
  std::vector<NodeId> peers_;
  std::vector<NodeId> neighbours_;
};

}  // namespace tallycast
