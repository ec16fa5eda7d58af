#include "protocol/exact/sums/page_sources.hpp"

#include <bit>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fabric/link/leaf_choice.hpp"
#include "protocol/fabric/link/peers.hpp"

namespace tallycast {

PageSources::PageSources(Context& context, const std::optional<NodeId>& hub) : context_(&context), hub_(&hub) {
  const Cluster& cluster = context.cluster;
  const Peers peers(context);
  for (std::size_t index = 0; index < cluster.replicas.size(); ++index) {
    if (const NodeId node = node_id(Role::kReplica, index);
        peers.takes_all_sums(node) && node != context.self && context.places.same_region(node, context.self)) {
      const bool is_neighbour = cluster.leaves.empty() ? context.places.regions() > 1
                                                       : home_leaf(cluster, node) == home_leaf(cluster, context.self);
      (is_neighbour ? neighbours_ : peers_).push_back(node);
    }
  }
  peers_.insert(peers_.end(), neighbours_.begin(), neighbours_.end());
}

Duration PageSources::timeout(Duration of_link) const {
  using namespace std::chrono_literals;
  // One of the region may be much farther from the switch than this replica is.
  return context_->cluster.leaves.empty() ? of_link + 50ms : 10ms;
}

std::optional<NodeId> PageSources::peer() const {
  const std::size_t count = peers_.size() - (has_neighbours() ? neighbours_.size() : 0);
  return count == 0 ? std::nullopt : std::optional(peers_[context_->random() % count]);
}

/// One begins at once. Twice as many join after each step, in which a peer and then the sender can have answered.
Duration PageSources::wait(std::uint64_t rollup, Duration timeout) const {
  const auto rank =
      static_cast<std::uint64_t>(std::ranges::lower_bound(neighbours_, context_->self) - neighbours_.begin());
  // A rollup's id is odd.
  const std::uint64_t turn = (rank + (rollup / 2)) % (neighbours_.size() + 1);
  return static_cast<int>(std::bit_width(turn)) * ((2 * timeout) + timers::kFastDoze);
}

void PageSources::pass_on(NodeId from, const Frame& page) const {
  const std::optional<NodeId> hub = *hub_;
  if (!hub || is_fabric(from) || std::ranges::binary_search(neighbours_, from)) {
    return;
  }
  if (role_of(*hub) == Role::kLeaf) {
    context_->network.send(*hub, page.bytes());
    return;
  }
  // Each neighbour takes its pages from one of these.
  for (const std::uint16_t index : context_->places.nodes_in(context_->places.region_of(*hub), Role::kSwitch)) {
    context_->network.send(node_id(Role::kSwitch, index), page.bytes());
  }
}

}  // namespace tallycast
