// The real-time thread of a replica or an aggregator.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "protocol/base/handoff.hpp"
#include "protocol/fast/ingress/division.hpp"
#include "protocol/nodes/ticker.hpp"
#include "runtime/net/train_queue.hpp"
#include "runtime/threads/loop.hpp"

namespace tallycast {

/// It owns its machine and its sockets, and takes no lock. Other threads have it do their work, so it waits for none of
/// them, unless an application stops it on purpose with exclusively().
class FastThread final : private Network {
 public:
  /// Takes the whole cluster. It `publishes` at a replica that takes no updates. The socket and the first thread must
  /// outlive it. A replica must call make_ticker before anything else.
  FastThread(const Cluster& cluster, NodeId self, bool publishes, Socket& socket, Loop& first);
  /// The host must last until halt().
  Ticker& make_ticker(Ticker::Host& host);

  void start();
  void halt();
  /// Has the thread do `work` between two turns, and waits for that. It must be short. Where the thread is not running,
  /// or is the caller, or is held by the caller, the caller does it.
  void run(const std::function<void()>& work);
  /// Does `work` on the caller's thread while this one stands still. Take the first thread's lock before.
  void exclusively(const std::function<void()>& work);
  /// Does `work`, which a lack of memory would leave half done. The thread then gives up, and the exception goes on.
  void or_give_up(const auto& work) try { work(); } catch (const std::bad_alloc&) {
    give_up();
    throw;
  }
  /// For any thread. From now on it only does the work of run(), and the first thread stops the node.
  void give_up();
  [[nodiscard]] bool has_given_up() const { return has_given_up_.load(std::memory_order_relaxed); }
  /// These three are for the thread itself. The first sends what the machine has sent so far.
  void flush() { context_.metrics.dropped_send += outbox_.flush(); }
  /// The task is dropped, and this returns false, while the first thread is far behind.
  bool leave_for_first(std::function<void()> task);
  /// Once a turn has lasted for a tick, this answers a call of status(), and lets the host's other ticks go first.
  void interrupt_turn();

  /// Use these two inside run(), except for set_open.
  [[nodiscard]] FastLane& lane() { return *lane_; }
  /// If it publishes: its context for each shard.
  [[nodiscard]] std::deque<Context>& shards() { return shards_; }

  /// These may be called from any thread.
  [[nodiscard]] bool publishes() const { return publishes_; }
  [[nodiscard]] bool handles(Bytes datagram) const { return is_for_fast_thread(datagram, publishes_); }
  /// Returns what takes the meter off again, for a caller that holds both threads still.
  [[nodiscard]] std::function<void()> add_meter(RateMeter& meter);
  void add_listener(RateCallback listener);
  /// Makes a callback that has the first thread call this one.
  [[nodiscard]] RateCallback on_first_thread(RateCallback callback);
  /// As the last list said.
  [[nodiscard]] Shortfall shortfall(std::uint32_t variable) const;
  [[nodiscard]] NodeStatus status();
  /// Makes the thread poll all of its machine.
  void wake() const { receiver_.wake(); }

  /// The rest are for the first thread. This does the work that has been left for it.
  void run_tasks() { for_first_.run(); }
  [[nodiscard]] bool has_tasks() const { return for_first_.size() > 0; }
  /// Trains that came here. The datagrams in them that this thread handles() are done.
  [[nodiscard]] TrainQueue& passed() { return passed_; }
  /// Takes a datagram that it handles(), and that came to the first thread. False if there is no room.
  bool take(NodeId from, Bytes datagram, Time now);
  /// Only inside run().
  void change_contexts(const std::function<void(Context&)>& change);

 private:
  struct SharedShortfall {
    std::atomic<double> bits_per_s;
    std::atomic<double> packets_per_s;
    std::atomic<double> share;
  };

  void send(NodeId to, Bytes datagram) override { outbox_.add(to, datagram); }
  void multicast(Fanout /*fanout*/) override { throw std::logic_error("only a switch or a leaf can multicast"); }

  void take_turns(const std::stop_token& stop);
  void only_obey(const std::stop_token& stop);
  /// Returns the time for the turn's poll.
  Time take_input(const Receiver::Wakening& wakening, Time due);
  /// Returns true if it had to leave some.
  bool receive(Queue queue, Time began);
  /// Returns whether the first thread should wake for what it has been passed.
  bool deliver(const Delivery& delivery, Time not_before, Time now);
  void note_backlog(bool unfinished);
  /// For a caller that holds `callers_`.
  void give_order(const std::function<void()>& work);
  NodeStatus make_status();
  /// Returns whether there was one.
  bool obey_order();
  [[nodiscard]] bool is_callers_own() const;
  /// Between these two, exclusively() waits. The first waits for that to end.
  void begin_turn(Receiver::Wakening& wakening);
  void end_turn();
  [[nodiscard]] RateCallback noting_shortfall(RateCallback callback);

  Socket* socket_;
  Loop* first_;
  bool publishes_;
  /// The last turn left datagrams in a socket.
  bool unfinished_ = false;
  /// What can wait does not wake it.
  bool is_dozing_ = false;
  ArrivalDates dates_;
  /// All that waits in each queue has come since.
  std::array<Time, kQueues> emptied_{};
  /// Null at an aggregator.
  Ticker* ticker_ = nullptr;
  FastLane* lane_ = nullptr;
  TrainQueue passed_;
  PageLagMeter lag_;
  TrainQueue from_first_;
  Handoff for_first_;
  /// When a report last found the first thread's queue full.
  Time report_dropped_ = kLongAgo;
  std::vector<SharedShortfall> shortfalls_;
  /// Callers get a copy. One that freed this thread's memory would hold the lock of its heap, maybe without a core.
  NodeStatus status_;
  const std::function<void()> update_status_ = [this] { status_ = make_status(); };

  /// Held by the one caller of run() or exclusively() whose turn it is, and while the thread starts or ends.
  std::mutex callers_;
  std::atomic<const std::function<void()>*> order_{nullptr};
  std::exception_ptr order_failure_;
  /// The thread itself, and the one that is inside exclusively().
  std::atomic<std::thread::id> own_thread_;
  std::atomic<std::thread::id> holder_;
  std::atomic<bool> stands_still_{false};
  std::atomic<bool> is_in_turn_{false};
  std::atomic<bool> has_given_up_{false};

  Outbox outbox_;
  Receiver receiver_;
  Context context_;
  std::deque<Context> shards_;
  std::unique_ptr<Machine> machine_;
  std::jthread thread_;
};

}  // namespace tallycast
