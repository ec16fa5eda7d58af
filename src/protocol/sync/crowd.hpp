// Which replicas stand in for a leaf that is away.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "protocol/state/context.hpp"

namespace tallycast {

/// Four or more replicas that share the only leaf on their host. If each went to another host's leaf, their link would
/// carry the stream once for each. So they stand in a line, and the first few pass it on to those behind them.
class Crowd {
 public:
  /// Empty unless the node is in one.
  Crowd(const Cluster& cluster, NodeId self);

  [[nodiscard]] bool empty() const { return line_.empty(); }
  [[nodiscard]] bool has(NodeId node) const { return std::ranges::find(line_, node) != line_.end(); }
  /// Those that this node may take its frames from, in the order to try them.
  [[nodiscard]] std::span<const NodeId> stand_ins() const {
    return std::span(line_).first(std::min(place_, kStandIns));
  }
  [[nodiscard]] bool is_stand_in(NodeId node) const { return std::ranges::count(stand_ins(), node) > 0; }
  /// Whether this node is one of the first few.
  [[nodiscard]] bool may_stand_in() const { return !empty() && place_ < kStandIns; }
  /// Frames go only down the line, and so never in a circle.
  [[nodiscard]] bool may_serve(NodeId node) const {
    return may_stand_in() && has(node) && node != line_[place_] && !is_stand_in(node);
  }

 private:
  /// Each that is down costs a timeout, and each that is wrongly thought so costs a copy of the stream.
  static constexpr std::size_t kStandIns = 3;

  std::vector<NodeId> line_;
  std::size_t place_ = 0;
};

}  // namespace tallycast
