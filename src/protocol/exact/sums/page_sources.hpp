// Whom a replica asks for the pages that it lacks.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/machine/context.hpp"

namespace tallycast {

/// Replicas behind one leaf are neighbours, and so are those of one region of several that has no leaves. They lose the
/// same pages, and what they fetch crosses the link that lost them. So they take turns to fetch a rollup from
/// elsewhere, and their hub, which is that leaf or the region's switch, copies each page to the rest.
class PageSources {
 public:
  /// `hub` is empty while the neighbours have none. Both must outlive it.
  PageSources(Context& context, const std::optional<NodeId>& hub);

  [[nodiscard]] bool has_neighbours() const { return hub_->has_value() && !neighbours_.empty(); }
  [[nodiscard]] NodeId neighbour() const { return neighbours_[context_->random() % neighbours_.size()]; }
  /// How long a neighbour's answer may take.
  [[nodiscard]] Duration timeout(Duration of_link) const;
  /// Any other replica of its region that takes all rollups, and no neighbour while they share the hub.
  [[nodiscard]] std::optional<NodeId> peer() const;
  /// How long it leaves a rollup that makes no progress to its neighbours.
  [[nodiscard]] Duration wait(std::uint64_t rollup, Duration timeout) const;
  /// For each new page.
  void pass_on(NodeId from, const Frame& page) const;

 private:
  Context* context_;
  const std::optional<NodeId>* hub_;
  /// Neighbours last.
  std::vector<NodeId> peers_;
  std::vector<NodeId> neighbours_;
};

}  // namespace tallycast
