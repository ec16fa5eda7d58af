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
  /// At a replica: all that its fast thread receives and that can wait for the next tick.
  kCanWait,
  /// At a replica that takes no updates. Only such a one gets any of the exact lane in kCanWait.
  kReplies,
};
inline constexpr std::size_t kQueues = 4;

/// A switch or a leaf has all four, and puts them to other uses.
struct SwitchQueues {
  /// All of the exact lane. It can overflow.
  static constexpr Queue kUpdates = Queue::kUrgent;
  /// Only these cut a batch short.
  static constexpr Queue kRises = Queue::kFast;
  /// The rest of the fast lane, which no flood of updates can crowd out.
  static constexpr Queue kSignals = Queue::kCanWait;
  /// A switch runs in real time, so these never wake it, and it reads only a few in each turn.
  static constexpr Queue kStrangers = Queue::kReplies;
};

/// At a node that has them all.
constexpr Queue queue_of(Kind kind) {
  if (kind == Kind::kReply) {
    return Queue::kReplies;
  }
  if (can_wait(kind)) {
    return Queue::kCanWait;
  }
  return is_fast(kind) ? Queue::kFast : Queue::kUrgent;
}

/// For SO_ATTACH_REUSEPORT_CBPF, on the first `queues` sockets. Only `fast_peers` reach those that the fast thread
/// waits for. It runs in real time, and would let a stranger take its core.
std::vector<sock_filter> steering_program(std::size_t queues, std::span<const sockaddr_in> fast_peers);
/// The same for SwitchQueues.
std::vector<sock_filter> switch_steering_program(std::span<const sockaddr_in> peers);

}  // namespace tallycast
