#include "protocol/fast/lane/halves.hpp"

#include <algorithm>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fabric/link/peers.hpp"

namespace tallycast {
namespace {

constexpr NodeId kEven = node_id(Role::kAggregator, 0);
constexpr NodeId kOdd = node_id(Role::kAggregator, 1);
constexpr NodeId kBoth = node_id(Role::kAggregator, 2);

}  // namespace

Halves::Halves(const Context& context) {
  const Cluster& cluster = context.cluster;
  if (role_of(context.self) != Role::kSwitch || cluster.replicas.size() < kFewestReplicas ||
      cluster.aggregators.size() <= index_of(kBoth)) {
    return;
  }
  const std::size_t last = cluster.switches.size() - 1;
  const bool is_even = index_of(context.self) % 2 == 0;
  // Of an odd number, the last and the first are a pair with no odd one.
  const bool is_of_both = last % 2 == 0 && (index_of(context.self) == 0 || index_of(context.self) == last);
  const bool may_be_left_alone = share_host(cluster, kEven, kBoth) != share_host(cluster, kOdd, kBoth);
  if (!is_of_both && !may_be_left_alone) {
    spared_ = is_even ? kOdd : kEven;
  }
}

void Halves::on_hello(NodeId from, const FastHello& hello, Time now) {
  agrees_until_.at(raw(from)) = (hello.feeds & kHearsNeighbours) != 0 ? now + timers::kMissedBeat : kLongAgo;
}

bool Halves::spares_signals_of(NodeId replica, Time now) const {
  const auto agrees = [&](NodeId node) { return now <= agrees_until_[raw(node)]; };
  return spared_ && agrees(replica) && std::ranges::all_of(std::array{kEven, kOdd, kBoth}, agrees);
}

}  // namespace tallycast
