// Finite rates for processors, links and disks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "sim/world/basics.hpp"

namespace tallycast::sim {

/// A simulated cluster has far fewer publishers than a real one, so its machines are slower in proportion. Each
/// publisher then has the share of them that it would really have, which is what the protocol's limits are made for.
struct Capacity {
  /// The bytes a second that a witness or subscriber gets through. It sends faster than that, and so does a switch.
  double node_bytes_per_s = 0;
  /// Of each node's link, each way. A switch or leaf has a link for each of its ports.
  double link_bytes_per_s = 0;
  double disk_bytes_per_s = 0;
  /// A link drops what would wait longer than this.
  Duration link_queue = 20ms;
  /// A socket drops what does not fit in this.
  std::size_t socket_bytes = 0;
};

/// The bytes that a datagram counts for.
double weight_of(Bytes datagram);

/// How long a node's thread takes to receive a datagram, and to send it to one port.
Duration time_to_receive(const Capacity& capacity, NodeId node, Bytes datagram);
Duration time_to_send(const Capacity& capacity, NodeId node, Bytes datagram);

/// A queue with tail drop in each direction of each node's link.
class Links {
 public:
  /// The datagram's wait in both queues, or nothing if one of them is full.
  std::optional<Duration> cross(const Capacity& capacity, NodeId from, NodeId to, Bytes datagram, Time now);

 private:
  /// When each queue will be empty.
  absl::flat_hash_map<NodeId, Time> outward_;
  absl::flat_hash_map<NodeId, Time> inward_;
};

}  // namespace tallycast::sim
