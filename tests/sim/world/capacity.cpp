#include "sim/world/capacity.hpp"

namespace tallycast::sim {
namespace {

/// How much faster than a subscriber's receiving each other kind of work is.
constexpr double kSendingSpeed = 3;
constexpr double kForwardingSpeed = 4;
constexpr double kFanOutSpeed = 40;

bool forwards(NodeId node) { return role_of(node) == Role::kSwitch || role_of(node) == Role::kLeaf; }

}  // namespace

double weight_of(Bytes datagram) {
  // These do not shrink with the cluster, as its machines do here, and are a far smaller part of a real one's load.
  constexpr std::array kSteady{Kind::kProgress,  Kind::kSaved,      Kind::kHello, Kind::kWelcome,
                               Kind::kDiskQuery, Kind::kDiskReport, Kind::kQuery, Kind::kReply};
  constexpr double kShareOfSteady = 0.1;
  // The same holds for a burst of a rollup, which a real node gets through in a fraction of a millisecond.
  constexpr double kShareOfRollup = 0.02;
  const Kind kind = Frame(datagram).kind();
  const double share = std::ranges::count(kSteady, kind) > 0 ? kShareOfSteady : 1;
  return static_cast<double>(datagram.size() + kNetworkOverhead) * (kind == Kind::kRollup ? kShareOfRollup : share);
}

Duration time_to_receive(const Capacity& capacity, NodeId node, Bytes datagram) {
  return bench::from_seconds(weight_of(datagram) / capacity.node_bytes_per_s / (forwards(node) ? kForwardingSpeed : 1));
}

Duration time_to_send(const Capacity& capacity, NodeId node, Bytes datagram) {
  return bench::from_seconds(weight_of(datagram) / capacity.node_bytes_per_s /
                             (forwards(node) ? kFanOutSpeed : kSendingSpeed));
}

std::optional<Duration> Links::cross(const Capacity& capacity, NodeId from, NodeId to, Bytes datagram, Time now) {
  const Duration takes = bench::from_seconds(weight_of(datagram) / capacity.link_bytes_per_s);
  Time through = now;
  for (const auto& [queues, node] : {std::pair(&outward_, from), std::pair(&inward_, to)}) {
    if (forwards(node)) {
      continue;
    }
    Time& empty_at = (*queues)[node];
    if (empty_at - now > capacity.link_queue) {
      return std::nullopt;
    }
    empty_at = std::max(empty_at, now) + takes;
    through = std::max(through, empty_at);
  }
  return through - now;
}

}  // namespace tallycast::sim
