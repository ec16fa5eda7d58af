// A switch's egress: bounded queues with strict priority and tail drop, and the threads that empty them.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "protocol/base/metrics.hpp"
#include "runtime/net/shared_train.hpp"
#include "runtime/net/udp.hpp"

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
  /// Only if it is not empty.
  [[nodiscard]] Time oldest() const { return oldest_; }

 private:
  EgressLimits limits_;
  std::vector<std::shared_ptr<const Fanout>> waiting_;
  std::size_t bytes_ = 0;
  Time oldest_;
};

/// Each port has one thread for each lane, which keeps the frames of a class in order.
///
/// Replicas and leaves are divided among the port senders. Any other port gets the fast lane from the caller and the
/// exact lane from sender 0. So does every port if there are no port senders, and sender 0 then keeps out of real time,
/// where it could starve a small host.
class Egress {
 public:
  /// The socket must outlive it.
  Egress(const Socket& socket, unsigned port_senders);

  void push(Fanout fanout, Metrics& metrics);
  /// Wakes the senders for all that has been pushed. The fast lane does not wait for this.
  void start();
  /// Updates are still waiting for a sender, so the switch should take no more, and slow down as a whole. An update
  /// that it dropped after stamping would cost a repair for each port, and starve it further.
  [[nodiscard]] bool is_behind(Time now);

 private:
  static constexpr std::size_t kClasses = raw(TrafficClass::kBulk) + 1;
  using Queues = std::array<EgressQueue, kClasses>;
  using Fanouts = std::vector<std::shared_ptr<const Fanout>>;

  struct Sender {
    Sender(const Socket& socket, const Descriptor& fast_socket, std::size_t nth);

    std::size_t index;
    Descriptor exact_socket;
    SendBatch fast_batch;
    SendBatch exact_batch;
    SharedTrain shared;
    std::mutex mutex;
    std::condition_variable_any has_work;
    Queues fast;
    Queues exact;
    /// Only for the caller of push(): it must be woken.
    bool has_news = false;
    std::jthread thread;
  };

  [[nodiscard]] std::size_t sender_of(NodeId port, const Fanout& fanout) const;
  void run(Sender& sender, const std::stop_token& stop);
  /// Empties the first class that has any. If that is the prompt one and no updates wait, `bulk` gets the last class.
  /// These two take the sender's lock.
  static Fanouts take(Sender& sender, Queues& queues, Fanouts* bulk = nullptr);
  void send_fast(Sender& sender);
  /// Returns false, and sends nothing, unless it has large trains for many of the sender's ports.
  bool send_shared(const Fanout& fanout, Sender& sender);
  /// To the ports of that sender. A port's first train of `bulk` comes right behind its first fanout, so that one send
  /// can take both, and the rest comes last. Calls `between` after every few sends.
  void send(const Fanouts& fanouts, const Fanouts& bulk, std::size_t sender, SendBatch& batch, const auto& between);

  std::size_t port_senders_;
  Descriptor fast_socket_;
  SendBatch own_batch_;
  std::atomic<std::uint64_t> refused_{0};
  /// By sender: how many of a fanout's ports it has.
  std::vector<std::size_t> shares_;
  std::deque<Sender> senders_;
};

}  // namespace tallycast
