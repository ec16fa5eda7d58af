// How a thread waits for a node's sockets and reads them.
#pragma once

#include <array>
#include <atomic>
#include <bitset>

#include "runtime/net/interposer.hpp"
#include "runtime/net/udp.hpp"

namespace tallycast {

/// An Interposer lies below it. A delayed datagram counts as reaching its socket when the delay ends: it wakes only a
/// thread that waits for that socket, and is received no sooner. So an impaired node runs the same code as any other.
class Receiver {
 public:
  using Queues = std::bitset<kQueues>;
  struct Wakening {
    /// Those of the watched queues that have nothing.
    Queues empty;
    /// wake() was called.
    bool is_roused = true;
    Time at;
  };

  /// The socket must outlive it.
  Receiver(const Socket& socket, Touch touch);

  /// Calls `take(delivery, now)` for a batch of trains, and returns whether more may be waiting. Never blocks.
  /// With `room`, it is as in Inbox::receive, but some delayed trains lie elsewhere.
  bool receive(Queue queue, const auto& take, std::span<std::uint8_t> room = {}) {
    if (Interposer* between = socket_->interposer(); between != nullptr) [[unlikely]] {
      return receive_through(*between, queue, take, room);
    }
    const std::span<const Delivery> deliveries = inbox_.receive(queue, room);
    const Time now = deliveries.empty() ? kLongAgo : Clock::now();
    for (const Delivery& delivery : deliveries) {
      take(delivery, now);
    }
    return inbox_.was_full();
  }
  /// As Inbox::overflows.
  [[nodiscard]] std::uint32_t overflows() const { return inbox_.overflows(); }

  /// Waits for one of the queues or for wake(), and for at most half a second. Only one thread may call it.
  Wakening wait_until(Time deadline, Queues watched) { return wait(deadline, watched, wake_.fd()); }
  /// These two may be called from any thread. The first takes no notice of the second.
  void wait_for(Queue queue, Time deadline) const { wait(deadline, Queues().set(raw(queue)), -1); }
  void wake() const;

 private:
  bool receive_through(Interposer& between, Queue queue, absl::FunctionRef<void(const Delivery&, Time)> take,
                       std::span<std::uint8_t> room);
  Wakening wait(Time deadline, Queues watched, int wake) const;  // NOLINT(modernize-use-nodiscard): it also waits.

  const Socket* socket_;
  Descriptor wake_;
  /// By queue: when the next train that is known of may be due.
  std::array<std::atomic<Time>, kQueues> delayed_until_;
  /// By queue: what is still in the socket is not due before then, so a shorter wait need not watch that.
  std::array<std::atomic<Time>, kQueues> nothing_due_until_;
  Inbox inbox_;
};

}  // namespace tallycast
