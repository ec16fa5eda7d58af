#include "sim/world/capacity.hpp"

namespace tallycast::sim {
namespace {

/// How much faster than a subscriber's receiving each other kind of work is.
constexpr double kSendingSpeed = 3;
constexpr double kForwardingSpeed = 4;
constexpr double kFanOutSpeed = 40;

/// About what an update's body has besides its entries.
constexpr std::size_t kUpdateHeaderBytes = 40;

std::size_t bytes_of_counts(Bytes datagram) {
  const std::optional<Frame> frame = Frame::open(datagram);
  const bool has_counts = frame && (carries_update(frame->kind()) || frame->kind() == Kind::kSnapshotPage ||
                                    frame->kind() == Kind::kRollup);
  return has_counts
             ? std::max(frame->bytes().size() - kHeaderBytes - kSignatureBytes, kUpdateHeaderBytes) - kUpdateHeaderBytes
             : 0;
}

}  // namespace

Duration Speed::time_for(Bytes datagram) const {
  const double extra =
      weight_of_counts > 1 ? (weight_of_counts - 1) * static_cast<double>(bytes_of_counts(datagram)) : 0;
  return bench::from_seconds(((static_cast<double>(datagram.size() + kNetworkOverhead) + extra) / bytes_per_s) +
                             (1 / datagrams_per_s));
}

Duration time_to_receive(const Speed& thread, NodeId node, Bytes datagram) {
  return (thread * (is_fabric(node) ? kForwardingSpeed : 1)).time_for(datagram);
}

Duration time_to_send(const Speed& thread, NodeId node, Bytes datagram) {
  return (thread * (is_fabric(node) ? kFanOutSpeed : kSendingSpeed)).time_for(datagram);
}

std::optional<Time> Links::Direction::pass(const std::optional<Capacity>& capacity, NodeId node, const Packet& packet,
                                           Time now) {
  const Throttle::Passage passage = throttle.admit(1, now);
  if (passage.datagrams == 0) {
    return std::nullopt;
  }
  if (!capacity) {
    return passage.leaves;
  }
  const bool urgent = capacity->links_have_classes && Frame::is_for_fast_lane(packet.bytes);
  if ((urgent ? urgent_until : busy_until) - now > capacity->link_queue) {
    return std::nullopt;
  }
  const Duration takes = (is_fabric(node) ? capacity->switch_link : capacity->link).time_for(packet.bytes);
  busy_until = std::max(busy_until, now) + takes;
  if (urgent) {
    urgent_until = std::max(urgent_until, now) + takes;
  }
  return std::max(passage.leaves, urgent ? urgent_until : busy_until);
}

std::optional<Duration> Links::cross(const std::optional<Capacity>& capacity, const Packet& packet, Time now) {
  const std::optional<Time> sent = outward_[packet.from].pass(capacity, packet.from, packet, now);
  const std::optional<Time> received = sent ? inward_[packet.to].pass(capacity, packet.to, packet, now) : std::nullopt;
  return sent && received ? std::optional(std::max({*sent, *received, now}) - now) : std::nullopt;
}

void Links::throttle(NodeId node, double datagrams_per_s) {
  outward_[node].throttle.set_rate(datagrams_per_s);
  inward_[node].throttle.set_rate(datagrams_per_s);
}

}  // namespace tallycast::sim
