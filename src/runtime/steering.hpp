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
  /// At a replica that takes few updates: the same for the exact lane, rollups included.
  kCanWait,
  /// At a replica that takes sums.
  kReplies,
};
inline constexpr std::size_t kQueues = 5;

/// A switch or a leaf has the first four, and puts them to other uses.
struct SwitchQueues {
  /// All of the exact lane, and spare signals. It can overflow.
  static constexpr Queue kUpdates = Queue::kUrgent;
  /// Only these cut a batch short.
  static constexpr Queue kRises = Queue::kFast;
  /// The rest of the fast lane, which no flood of updates can crowd out.
  static constexpr Queue kSignals = Queue::kFastCanWait;
  /// A switch runs in real time, so these never wake it, and it reads only a few in each turn.
  static constexpr Queue kStrangers = Queue::kCanWait;
};

/// At a node that has them all.
constexpr Queue queue_of(Kind kind) {
  if (kind == Kind::kReply) {
    return Queue::kReplies;
  }
  if (is_fast(kind)) {
    return can_wait(kind) ? Queue::kFastCanWait : Queue::kFast;
  }
  return can_wait(kind) ? Queue::kCanWait : Queue::kUrgent;
}

/// For SO_ATTACH_REUSEPORT_CBPF, on the first `queues` sockets. Only `fast_peers` reach those that the fast thread
/// waits for. It runs in real time, and would let a stranger take its core.
std::vector<sock_filter> steering_program(std::size_t queues, std::span<const sockaddr_in> fast_peers);
/// The same for SwitchQueues.
std::vector<sock_filter> switch_steering_program(std::span<const sockaddr_in> peers);

}  // namespace tallycast
