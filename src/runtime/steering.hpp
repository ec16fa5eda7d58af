// The program by which the kernel chooses one of a node's sockets for each datagram.
#pragma once

#include <linux/filter.h>
#include <netinet/in.h>

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/wire/frame.hpp"

namespace tallycast {

/// A node has several sockets on its address, so that each datagram wakes only a thread that is waiting for it. A node
/// that has one of these has all before it.
enum class Queue : std::uint8_t {
  kUrgent,
  /// At all nodes but witnesses.
  kFast,
  /// At a replica: the fast lane's kinds that can wait for its next tick.
  kFastCanWait,
  /// At a replica that takes few updates: the same for the exact lane.
  kCanWait,
  /// These two are at a replica that takes sums.
  kRollups,
  kReplies,
};
inline constexpr std::size_t kQueues = 6;

/// At a node that has them all.
constexpr Queue queue_of(Kind kind) {
  if (kind == Kind::kRollup || kind == Kind::kReply) {
    return kind == Kind::kRollup ? Queue::kRollups : Queue::kReplies;
  }
  if (is_fast(kind)) {
    return can_wait(kind) ? Queue::kFastCanWait : Queue::kFast;
  }
  return can_wait(kind) ? Queue::kCanWait : Queue::kUrgent;
}

/// For SO_ATTACH_REUSEPORT_CBPF, on the first `queues` sockets. Only `fast_peers` reach those that the fast thread
/// waits for. It runs in real time, and would let a stranger take its core.
std::vector<sock_filter> steering_program(std::size_t queues, std::span<const sockaddr_in> fast_peers);

}  // namespace tallycast
