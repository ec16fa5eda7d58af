// A thread that drives one machine with a real socket and a real clock.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "protocol/state/context.hpp"
#include "runtime/egress.hpp"
#include "runtime/impairer.hpp"
#include "runtime/scheduling.hpp"
#include "runtime/udp.hpp"

namespace tallycast {

/// A node has one for each lane.
class Loop final : public Network {
 public:
  /// All calls are made under the lock.
  class Work {
   public:
    virtual Machine& machine() = 0;
    /// The machine's contexts. The first also has the loop's own counts.
    virtual std::deque<Context>& contexts() = 0;
    /// As Machine::dozes.
    virtual bool dozes() { return false; }
    /// Takes a datagram of the other lane. A network card may join datagrams of both into one train.
    virtual void pass_on(NodeId from, Bytes datagram) = 0;
    /// Between a turn's input and its poll.
    virtual void before_poll() = 0;
    virtual ~Work() = default;
  };

  /// It receives from `queue`, which is kUrgent or kFast, and with kUrgent from kCanWait too. Only a loop with
  /// `egress_threads` can multicast. The socket and the work must outlive it.
  Loop(Socket& socket, Queue queue, std::optional<unsigned> egress_threads, Work& work);

  void start(Urgency urgency);
  /// Ends the thread. Safe to repeat.
  void halt();
  /// Makes the thread poll the machine. May be called from any thread.
  void wake() const;

  /// Whoever holds it may use the machine. It is recursive so that observers can read.
  [[nodiscard]] std::unique_lock<std::recursive_mutex> lock() const { return std::unique_lock(mutex_); }
  /// Sends what the machine has sent outside a turn. Only under the lock, and never in the fast lane.
  void flush() { metrics().dropped_send += outbox_.flush(); }
  [[nodiscard]] bool is_own_thread() const { return own_thread_ == std::this_thread::get_id(); }
  [[nodiscard]] bool started() const { return thread_.joinable(); }

  void send(NodeId to, Bytes datagram) override { outbox_.add(to, datagram); }
  void multicast(Fanout fanout) override { egress_.value().push(std::move(fanout), metrics()); }

 private:
  [[nodiscard]] bool is_fast() const { return queue_ == Queue::kFast; }
  [[nodiscard]] Metrics& metrics() const { return work_->contexts().front().metrics; }
  void run(const std::stop_token& stop);
  void wait_until(Time deadline, bool dozing) const;
  void receive();
  /// Returns true if it had to leave some.
  bool receive(Queue queue, Time& limit);
  void deliver(const Delivery& delivery, Time now);

  Socket* socket_;
  Queue queue_;
  /// Negative if it has no such queue.
  int can_wait_fd_;
  Work* work_;
  Descriptor wake_;
  Inbox inbox_;
  Outbox outbox_;
  std::optional<unsigned> egress_threads_;
  std::optional<Egress> egress_;
  /// The last turn left datagrams in the socket.
  bool unfinished_ = false;
  /// The latest time that the machine has been given.
  Time latest_ = kLongAgo;
  mutable std::recursive_mutex mutex_;
  std::atomic<std::thread::id> own_thread_;
  std::jthread thread_;
};

}  // namespace tallycast
