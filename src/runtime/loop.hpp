// A thread that drives one machine with a real socket and a real clock.
#pragma once

#include <atomic>
#include <bitset>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "protocol/state/context.hpp"
#include "runtime/impairer.hpp"
#include "runtime/scheduling.hpp"
#include "runtime/udp.hpp"

namespace tallycast {

/// A node has one for each lane, or a SwitchLoop for both.
class Loop : public Network {
 public:
  /// All calls are made under the lock.
  class Work {
   public:
    virtual Machine& machine() = 0;
    /// The machine's contexts. The first also has the loop's own counts.
    virtual std::deque<Context>& contexts() = 0;
    /// As Machine::dozes.
    virtual bool dozes() { return false; }
    /// Whether another thread may take the turn of a tick.
    virtual bool takes_stand_in() { return false; }
    /// Whether that thread may poll the machine too, which must then be short and call nothing that could wait.
    virtual bool polls_lightly() { return false; }
    /// While this holds, a turn is only before_poll, and input waits in the socket.
    virtual bool is_frozen() { return false; }
    /// Takes a datagram of the other lane. A network card may join datagrams of both into one train.
    virtual void pass_on(NodeId from, Bytes datagram) = 0;
    /// Between a turn's input and its poll.
    virtual void before_poll() = 0;
    virtual ~Work() = default;
  };

  /// It receives from `queue`, which is kUrgent or kFast, and from that lane's queue for what can wait. The socket
  /// and the work must outlive it.
  Loop(Socket& socket, Queue queue, Work& work);

  void start(Urgency urgency);
  /// Ends the thread. Safe to repeat.
  void halt();
  /// Makes the thread poll the machine. May be called from any thread.
  void wake() const;

  /// Whoever holds it may use the machine. It is recursive so that observers can read.
  [[nodiscard]] std::unique_lock<std::recursive_mutex> lock() const { return std::unique_lock(mutex_); }
  /// Sends what the machine has sent so far. Only under the lock.
  void flush() { metrics().dropped_send += outbox_.flush(); }
  [[nodiscard]] bool is_own_thread() const { return own_thread_ == std::this_thread::get_id(); }
  [[nodiscard]] bool started() const { return thread_.joinable(); }

  /// Waking the thread costs more than most of its turns, so these three let a thread that is awake stand in for it.
  /// Has the caller take in what can wait, and then calls `work`, all without waiting for anything. It does not call it
  /// if the loop is busy, or has more to do than that. At the end of each nap the caller takes the thread's turn too.
  void stand_in(const std::function<void(Time now)>& work);
  /// Waits for replies and takes them in, until `is_done` or `until`. It lets go of the lock meanwhile. Only one caller
  /// at a time listens, and any other returns at once.
  void listen(std::unique_lock<std::recursive_mutex>& held, const std::function<bool()>& is_done, Time until);
  /// Waits without the lock for a reply that a listener or the thread will take in. `wait` gives up at its argument.
  void await_reply(std::unique_lock<std::recursive_mutex>& held, const std::function<bool(Time until)>& wait,
                   Time overdue);

  void send(NodeId to, Bytes datagram) override {
    // A witness calls its own register too, and the kernel would hand that to the sending socket, which nobody reads.
    if (role_of(to) == Role::kWitness && to == work_->contexts().front().self) [[unlikely]] {
      strays_.emplace_back(to, Buffer(datagram.begin(), datagram.end()));
      wake();
    } else {
      outbox_.add(to, datagram);
    }
  }
  void multicast(Fanout /*fanout*/) override { throw std::logic_error("only a switch or a leaf can multicast"); }

 protected:
  virtual void run(const std::stop_token& stop);
  [[nodiscard]] Work& work() const { return *work_; }
  [[nodiscard]] Metrics& metrics() const { return work_->contexts().front().metrics; }
  /// The queues that end a wait, besides its deadline and wake().
  using Wakers = std::bitset<kQueues>;
  void wait_until(Time deadline, Wakers wakers);
  /// These two return true if they had to leave some.
  bool receive();
  bool receive(Queue queue, Time& limit);
  void end_receiving(bool unfinished);
  /// Delivers what the Impairer has delayed until now, and returns when more is due.
  Time release_delayed(Time now);

 private:
  [[nodiscard]] bool is_fast() const { return queue_ == Queue::kFast; }
  [[nodiscard]] Queue can_wait_queue() const { return is_fast() ? Queue::kFastCanWait : Queue::kCanWait; }
  [[nodiscard]] Duration tick() const { return work_->contexts().front().cluster.tuning.tick; }
  [[nodiscard]] Wakers wakers(bool dozing) const;
  /// For a stand-in. False if the turn needs the thread after all.
  bool take_turn_as_guest();
  /// For another thread: one batch. Kinds that do not belong in the queue are left for the loop's own.
  void receive_as_guest(Queue queue);
  /// When the machine is to take a delivery as having come.
  Time arrival_of(const Delivery& delivery, Queue queue, Time now);
  void deliver(const Delivery& delivery, Time now);

  Socket* socket_;
  Queue queue_;
  /// How long rollups may lie in their socket.
  Duration nap_;
  Work* work_;
  Descriptor wake_;
  Inbox inbox_;
  Outbox outbox_;
  /// The queues in which the last wait found nothing, and when it ended.
  Wakers empty_;
  Time looked_;
  /// What guests have left for the thread, and what the node has sent to itself.
  std::vector<std::pair<NodeId, Buffer>> strays_;
  bool has_listener_ = false;
  std::atomic<unsigned> awaited_replies_{0};
  /// The last turn left datagrams in the socket.
  bool unfinished_ = false;
  /// The latest time that the machine has been given.
  Time latest_ = kLongAgo;
  /// When another thread last stood in, and when any last polled the machine.
  Time stood_in_ = kLongAgo;
  Time polled_ = kLongAgo;
  mutable std::recursive_mutex mutex_;
  std::atomic<std::thread::id> own_thread_;
  std::jthread thread_;
};

}  // namespace tallycast
