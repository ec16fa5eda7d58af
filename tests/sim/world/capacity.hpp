// Finite rates for processors, links and disks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "sim/world/fabric.hpp"
#include "testing/throttle.hpp"

namespace tallycast::sim {

/// A datagram of any kind takes the time of its bytes and that of one datagram, added up.
struct Speed {
  double bytes_per_s = 0;
  double datagrams_per_s = 0;
  /// The bytes that hold counts take this many times as long.
  double weight_of_counts = 1;

  [[nodiscard]] double bytes_of_counts_per_s() const { return bytes_per_s / weight_of_counts; }
  [[nodiscard]] Speed operator*(double times) const {
    return {bytes_per_s * times, datagrams_per_s * times, weight_of_counts};
  }
  [[nodiscard]] Duration time_for(Bytes datagram) const;
};

/// A simulated cluster usually has far fewer publishers than a real one, so its machines are slower in proportion. Each
/// publisher then has the share of them that it would really have, which is what the protocol's limits are made for.
struct Capacity {
  /// What the thread of a witness or subscriber receives. It sends faster than that, and so does a switch.
  Speed node;
  /// The same for the fast lane's thread.
  Speed fast;
  /// Each way. A switch or leaf has one link for all its ports.
  Speed link;
  Speed switch_link;
  double disk_bytes_per_s = 0;
  /// A link drops what would wait longer than this.
  Duration link_queue = 20ms;
  /// Links serve the fast lane before all else. Otherwise they have one queue.
  bool links_have_classes = true;
  /// Each thread's socket drops what does not fit in this.
  std::size_t socket_bytes = 0;
  std::size_t fast_socket_bytes = 0;
};

/// How long a node's thread takes to receive a datagram, and to send it to one port.
Duration time_to_receive(const Speed& thread, NodeId node, Bytes datagram);
Duration time_to_send(const Speed& thread, NodeId node, Bytes datagram);

/// Queues with tail drop in each direction of each node's link.
class Links {
 public:
  /// The datagram's wait at both ends, or nothing if a queue is full.
  std::optional<Duration> cross(const std::optional<Capacity>& capacity, const Packet& packet, Time now);
  /// The benchmark's fault of that name, on top of any capacity. Zero ends it.
  void throttle(NodeId node, double datagrams_per_s);

 private:
  struct Direction {
    /// When its queues will be empty: that of the highest class, and all of them.
    Time urgent_until;
    Time busy_until;
    Throttle throttle;

    /// When the datagram is through.
    std::optional<Time> pass(const std::optional<Capacity>& capacity, NodeId node, const Packet& packet, Time now);
  };

  absl::flat_hash_map<NodeId, Direction> outward_;
  absl::flat_hash_map<NodeId, Direction> inward_;
};

}  // namespace tallycast::sim
