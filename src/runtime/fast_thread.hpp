// Drives a replica's or an aggregator's part of the fast lane.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "protocol/tick/ticker.hpp"
#include "runtime/handoff.hpp"
#include "runtime/loop.hpp"

namespace tallycast {

/// It has its own thread and socket, and owns its machine. Other threads have it do their work, so it waits for none of
/// them, unless an application stops it on purpose with exclusively().
class FastThread final : private Loop::Work {
 public:
  struct FirstThread {
    std::function<void()> wake;
    /// Called on the first thread, with a datagram of the exact lane that came to this one.
    std::function<void(NodeId from, Bytes datagram)> receive;
  };

  /// Takes the whole cluster. The socket must outlive it. A replica must call make_ticker before anything else.
  FastThread(const Cluster& cluster, NodeId self, Socket& socket, FirstThread first);
  /// The host must last until halt().
  Ticker& make_ticker(Ticker::Host& host);

  void start();
  void halt();
  /// Has the thread do `work` between two turns, and waits for that. It must be short. Where the thread is not running,
  /// or is the caller, or is held by the caller, the caller does it.
  void run(const std::function<void()>& work);
  /// Does `work` on the caller's thread while this one stands still. Take the first thread's lock before.
  void exclusively(const std::function<void()>& work);
  /// For the thread itself: sends what the machine has sent so far.
  void flush() { loop_.flush(); }

  /// Use it inside run(), except for set_open.
  [[nodiscard]] FastLane& lane() { return *lane_; }
  /// These may be called from any thread.
  /// The first returns what takes the meter off again, for a caller that holds both threads still.
  [[nodiscard]] std::function<void()> add_meter(RateMeter& meter);
  void add_listener(RateCallback listener);
  /// Makes a callback that has the first thread call this one: at once if `wakes`, or else in its next turn.
  [[nodiscard]] RateCallback on_first_thread(RateCallback callback, bool wakes);
  /// As the last list said.
  [[nodiscard]] Shortfall shortfall(std::uint32_t variable) const;
  void add_status(NodeStatus& status);

  /// For the first thread: does the work that has been left for it.
  void run_tasks() { for_first_.run(); }
  /// For the first thread, with a datagram of the fast lane that came to it.
  void take(NodeId from, Bytes datagram);
  /// Only inside exclusively().
  void set_replicas(const std::vector<NodeSpec>& replicas) { contexts_.front().set_replicas(replicas); }

 private:
  struct SharedShortfall {
    std::atomic<double> bits_per_s;
    std::atomic<double> packets_per_s;
    std::atomic<double> share;
  };

  Machine& machine() override { return *machine_; }
  std::deque<Context>& contexts() override { return contexts_; }
  bool dozes() override { return machine_->dozes(); }
  void pass_on(NodeId from, Bytes datagram) override;
  void before_poll() override;

  [[nodiscard]] RateCallback noting_shortfall(RateCallback callback);

  FirstThread first_;
  std::deque<Context> contexts_;
  std::unique_ptr<Machine> machine_;
  FastLane* lane_ = nullptr;
  Handoff for_first_;
  Handoff from_first_;
  /// When a report last found the first thread's queue full.
  Time report_dropped_ = kLongAgo;
  std::vector<SharedShortfall> shortfalls_;

  /// Held by the one caller of run() whose turn it is, and while the thread starts or ends.
  std::mutex callers_;
  std::atomic<const std::function<void()>*> order_{nullptr};
  std::exception_ptr order_failure_;
  /// The thread that is inside exclusively().
  std::atomic<std::thread::id> holder_;

  Loop loop_;
};

}  // namespace tallycast
