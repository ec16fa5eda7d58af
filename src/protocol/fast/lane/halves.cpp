#include "protocol/fast/lane/halves.hpp"

#include <algorithm>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fabric/link/peers.hpp"
#include "protocol/fast/lane/cores.hpp"

namespace tallycast {

Halves::Halves(const Context& context) {
  const Cluster& cluster = context.cluster;
  const Core core = core_of(context, context.places.region_of(context.self));
  if (role_of(context.self) != Role::kSwitch || core.meters.size() < meters_.size() ||
      context.places.nodes_in(core.region, Role::kReplica).size() < kFewestReplicas) {
    return;
  }
  meters_ = {core.meters[0], core.meters[1], core.meters[2]};
  const auto [of_even, of_odd, of_both] = meters_;
  const std::ptrdiff_t last = std::ssize(core.switches) - 1;
  const std::ptrdiff_t place = std::ranges::find(core.switches, context.self) - core.switches.begin();
  // Of an odd number, the last and the first are a pair with no odd one.
  const bool is_of_both = last % 2 == 0 && (place == 0 || place == last);
  const bool may_be_left_alone = share_host(cluster, of_even, of_both) != share_host(cluster, of_odd, of_both);
  if (!is_of_both && !may_be_left_alone) {
    spared_ = place % 2 == 0 ? of_odd : of_even;
  }
}

void Halves::on_hello(NodeId from, const FastHello& hello, Time now) {
  agrees_until_.at(raw(from)) = (hello.feeds & kHearsNeighbours) != 0 ? now + timers::kMissedBeat : kLongAgo;
}

bool Halves::spares_signals_of(NodeId replica, Time now) const {
  const auto agrees = [&](NodeId node) { return now <= agrees_until_[raw(node)]; };
  return spared_ && agrees(replica) && std::ranges::all_of(meters_, agrees);
}

}  // namespace tallycast
