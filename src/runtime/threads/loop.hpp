// A node's first thread, which drives one machine with a real socket and a real clock.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "protocol/machine/context.hpp"
#include "runtime/net/receiver.hpp"
#include "runtime/os/scheduling.hpp"

namespace tallycast {

class FastThread;

/// Sets Context::route_bytes.
void tell_route(const Socket& socket, Context& context);

/// It shares its machine with the application's threads, under one lock.
class Loop : public Network {
 public:
  /// All calls are made under the lock.
  class Work {
   public:
    virtual Machine& machine() = 0;
    /// The machine's contexts. The first also has the loop's own counts.
    virtual std::deque<Context>& contexts() = 0;
    /// While this holds, a turn is only before_poll, and input waits in the socket.
    virtual bool is_frozen() { return false; }
    /// While this holds, no datagram wakes the thread.
    virtual bool naps() { return false; }
    /// Takes a datagram that is for a Proposer, or that it overhears.
    virtual void tell_proposer(NodeId from, Bytes datagram) = 0;
    /// A frame that `node` has signed has come from an address that the cluster lacks.
    virtual void on_stranger(NodeId /*node*/, const sockaddr_in& /*address*/, Time /*now*/) {}
    /// Between a turn's input and its poll.
    virtual void before_poll() = 0;
    /// A turn has found no memory, and has left the machine half changed. Nobody has had the lock since.
    virtual void on_no_memory() = 0;
    /// The node has stopped for good since, and its totals must not be used.
    [[nodiscard]] virtual bool lacks_memory() const = 0;
    virtual ~Work() = default;
  };

  /// A read that waits for a witness. Whoever ends it calls finish(), under the lock.
  class Awaited {
   public:
    void finish() {
      is_finished_ = true;
      finished_.notify_one();
    }

   private:
    friend class Loop;
    bool is_finished_ = false;
    std::condition_variable finished_;
  };

  /// The socket and the work must outlive it.
  Loop(Socket& socket, Work& work);
  /// Before either starts: from now on, each passes the other's datagrams on.
  void pair_with(FastThread& fast) { fast_ = &fast; }

  void start(Urgency urgency);
  /// Ends the thread. Safe to repeat.
  void halt();
  /// These two may be called from any thread. The first makes the thread poll the machine.
  void wake() const { receiver_.wake(); }
  [[nodiscard]] bool is_dozing() const { return is_dozing_.load(std::memory_order_relaxed); }

  /// Whoever has called this may use the machine. The application's code that runs under the lock, in a turn or in
  /// call_out(), gets one that owns nothing, and must not wait for the thread.
  [[nodiscard]] std::unique_lock<std::mutex> lock() const;
  /// Between the parts of long work: lets a caller who waits have the lock first.
  void give_way(std::unique_lock<std::mutex>& held) const;
  /// Runs the application's code under the lock.
  void call_out(const std::function<void()>& work);
  /// Under the lock: takes in what has come and polls the machine, on the caller's thread. Returns false if the
  /// thread is in the middle of a turn.
  bool stand_in();
  /// Under the lock: the thread has let the caller in between two trains, and will go on with the rest.
  [[nodiscard]] bool is_receiving() const { return receiving_ != nullptr; }
  /// Sends what the machine has sent so far. Only under the lock.
  void flush() { metrics().dropped_send += outbox_.flush(); }
  [[nodiscard]] bool started() const { return thread_.joinable(); }
  /// Under the lock. Returns false if `work` ran out of memory, once the Work has been told.
  bool has_memory_for(const auto& work) try {
    work();
    return true;
  } catch (const std::bad_alloc&) {
    work_->on_no_memory();
    return false;
  }

  /// Lets go of the lock until the read is finished. One caller at a time takes in the replies itself, so that no
  /// other thread wakes unless the read is `overdue`.
  void await(std::unique_lock<std::mutex>& held, Awaited& read, Time overdue);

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
  using Wakers = Receiver::Queues;
  void wait_until(Time deadline, Wakers wakers) { wakening_ = receiver_.wait_until(deadline, wakers); }
  /// These two return true if they had to leave some.
  bool receive();
  bool receive(Queue queue, Time& limit);
  void end_receiving(bool unfinished);

 private:
  void call_inside(const std::function<void()>& work);
  void acquire(std::unique_lock<std::mutex>& held) const;
  /// Takes in the trains that the fast thread has passed on, and lets a caller who waits have the lock after each.
  void take_pages(std::unique_lock<std::mutex>& held);
  /// Returns whether it has left trains that have waited, so that the machine knows only a part of what has come.
  bool take_what_was_passed();
  void take_passed(std::size_t trains);
  /// Returns when the next is due.
  Time take_turn(std::unique_lock<std::mutex>& held);
  /// Whether it is the first thread of a replica that takes updates.
  [[nodiscard]] bool merges() const;
  void deliver_late(const Delivery& delivery, Time now);
  void listen(std::unique_lock<std::mutex>& held, const Awaited& read, Time until);
  void deliver(const Delivery& delivery, Time now);
  void deliver(NodeId from, Bytes datagram, Time now);

  Socket* socket_;
  Work* work_;
  /// The work's, from the start of the thread.
  Machine* machine_ = nullptr;
  Metrics* counts_ = nullptr;
  FastThread* fast_ = nullptr;
  mutable std::mutex mutex_;
  /// How many callers have had to wait for the lock, and how many of those have since got it.
  mutable std::atomic<unsigned> queued_{0};
  mutable std::atomic<unsigned> admitted_{0};
  /// The thread that has the lock, if it may be running the application's code.
  std::atomic<std::thread::id> inside_;
  /// Replies and pages do not wake the thread.
  std::atomic<bool> is_dozing_{false};
  /// While a reader takes in the replies: when its wait ends. After that it needs no reply to wake it.
  std::optional<Time> listened_until_;
  unsigned awaited_reads_ = 0;
  /// The last turn left datagrams in the socket.
  bool unfinished_ = false;
  /// The thread's lock, while it receives at a replica that takes updates.
  std::unique_lock<std::mutex>* receiving_ = nullptr;
  /// Large trains are received one by one into the same memory, which then stays in the cache.
  std::optional<Pages<std::uint8_t>> one_train_;
  /// Since the last large one.
  unsigned small_trains_ = 0;
  /// When it will next wake by itself.
  Time due_ = kLongAgo;
  /// The latest time that the thread has given the machine.
  Time latest_ = kLongAgo;
  Receiver::Wakening wakening_;
  /// What listeners have left for the thread, and what the node has sent to itself.
  std::vector<std::pair<NodeId, Buffer>> strays_;
  Outbox outbox_;
  Receiver receiver_;
  std::jthread thread_;
};

}  // namespace tallycast
