// A switch's egress: bounded queues with strict priority and tail drop, and the threads that empty them.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "protocol/state/metrics.hpp"
#include "runtime/scheduling.hpp"
#include "runtime/udp.hpp"

namespace tallycast {

/// The bounds on what waits for one group of ports.
struct EgressLimits {
  std::size_t bytes = 22'000'000;
  Duration delay = std::chrono::milliseconds(5);
};

/// What waits for one group of ports. A frame is held once, however many ports it goes to.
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
  /// With no threads, the caller's own does all the sending, and otherwise what is not worth a wake-up.
  Egress(const Socket& socket, unsigned threads, Queue lane = Queue::kUrgent, Urgency urgency = Urgency::kSwitch);

  /// Call start() after the last push of a turn. Only then are as many threads woken as the work needs.
  void push(Fanout fanout, Metrics& metrics);
  void start();
  /// Waits until all updates have been sent, so that a switch which is short of processor time slows down as a whole.
  /// An update that it dropped after stamping would cost a repair for each port, and starve it further. It does not
  /// wait for the other classes, whose many ports must not hold up the updates on their way to the aggregators.
  void keep_pace();

 private:
  /// Each port belongs to one lane of each class, and one thread at a time serves a lane, which keeps its frames in
  /// order. There are more lanes than threads, so a thread that loses its core holds up only a few ports.
  struct Lane {
    EgressQueue queue;
    /// It is in `ready`, or a thread has it.
    bool taken = false;
  };
  struct Class {
    std::vector<Lane> lanes;
    std::deque<std::size_t> ready;
    std::size_t lanes_taken = 0;
    /// When its lanes last ceased to be idle.
    Time busy_since;
  };
  static constexpr std::size_t kLanesPerThread = 8;
  /// After this long the others go on without a thread that is stuck, and its lane overflows.
  static constexpr Duration kLongestPause = std::chrono::milliseconds(200);

  [[nodiscard]] std::size_t lane_of(NodeId port) const { return raw(port) % lanes_; }
  void enqueue(const std::shared_ptr<const Fanout>& fanout, Metrics& metrics);
  /// No frame of the class is queued or being sent, so a later one cannot overtake any.
  [[nodiscard]] bool is_idle(TrafficClass traffic_class);
  void wake_threads();
  /// The first class with a lane that waits for a thread, if any.
  [[nodiscard]] Class* most_urgent();
  void run(const Descriptor& sender, const std::stop_token& stop);
  /// With no lane, to all ports.
  void send(std::span<const std::shared_ptr<const Fanout>> fanouts, std::optional<std::size_t> lane, SendBatch& batch);

  const Socket* socket_;
  Descriptor own_sender_;
  SendBatch own_batch_;
  std::atomic<std::uint64_t> refused_{0};
  /// In bytes: queued since threads were last woken, and sent by the caller since the last start.
  std::size_t work_ = 0;
  std::size_t own_work_ = 0;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::condition_variable idle_;
  /// In each class.
  std::size_t lanes_;
  std::array<Class, raw(TrafficClass::kBulk) + 1> classes_;
  std::vector<std::jthread> threads_;
};

}  // namespace tallycast
