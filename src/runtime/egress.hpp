// A switch's egress: one bounded buffer with tail drop, and the threads that empty it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "runtime/udp.hpp"
#include "state/metrics.hpp"

namespace tallycast {

/// The bounds on what waits for one group of ports.
struct EgressLimits {
  std::size_t bytes = 22'000'000;
  Duration delay = std::chrono::milliseconds(5);
};

/// What waits for one sending thread. A frame is held once, however many ports it goes to.
class EgressQueue {
 public:
  explicit EgressQueue(EgressLimits limits = {}) : limits_(limits) {}

  /// False if the queue is too large, or its head has waited too long.
  bool push(std::shared_ptr<const Fanout> fanout, Time now);
  /// Empties the queue.
  std::vector<std::shared_ptr<const Fanout>> take();
  [[nodiscard]] bool empty() const { return waiting_.empty(); }

 private:
  EgressLimits limits_;
  std::vector<std::shared_ptr<const Fanout>> waiting_;
  std::size_t bytes_ = 0;
  Time oldest_;
};

class Egress {
 public:
  /// With no threads, the caller's own does the sending.
  Egress(const Socket& socket, unsigned threads);

  void push(Fanout fanout, Metrics& metrics);

 private:
  /// Each port belongs to one lane, which keeps its frames in order.
  struct Lane {
    Descriptor sender;
    std::mutex mutex;
    std::condition_variable_any ready;
    EgressQueue queue;
    std::jthread thread;
  };

  void run(Lane& lane, std::size_t index, const std::stop_token& stop);
  void send(std::span<const std::shared_ptr<const Fanout>> fanouts, std::size_t lane, SendBatch& batch);

  const Socket* socket_;
  std::size_t lane_count_;
  SendBatch own_batch_;
  std::atomic<std::uint64_t> refused_{0};
  std::deque<Lane> lanes_;
};

}  // namespace tallycast
