// Drives a node's part of the fast lane.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "protocol/fast/lane.hpp"
#include "runtime/loop.hpp"

namespace tallycast {

/// It has its own thread, socket and lock, and never waits for the first thread. Take the first thread's lock before
/// this one's.
class FastThread final : private Loop::Work {
 public:
  /// Work for the first thread.
  using Task = std::function<void()>;
  struct FirstThread {
    std::function<void()> wake;
    /// Called on the first thread, with a datagram of the exact lane that came to this one.
    std::function<void(NodeId from, Bytes datagram)> receive;
  };

  /// Takes the whole cluster. The socket must outlive it.
  FastThread(const Cluster& cluster, NodeId self, Socket& socket, std::optional<unsigned> egress_threads,
             FirstThread first);

  [[nodiscard]] Loop& loop() { return loop_; }
  /// Only at a replica or an aggregator. Use it under the loop's lock, except for set_open.
  [[nodiscard]] FastLane& lane() { return *lane_; }
  /// The rest may be called from any thread, and take the locks that they need.
  void add_meter(RateMeter& meter);
  void add_listener(RateCallback listener);
  /// Makes a callback that has the first thread call this one.
  [[nodiscard]] RateCallback on_first_thread(RateCallback callback);
  /// For the first thread: does the work that has been left for it.
  void run_tasks();
  /// Takes a datagram of the fast lane that came to the first thread.
  void take(NodeId from, Bytes datagram);
  /// As of the thread's last turn. It does not wait for a turn to end.
  [[nodiscard]] Ways ways() const;
  /// As the last list said.
  [[nodiscard]] Shortfall shortfall(std::uint32_t variable) const;
  void add_status(NodeStatus& status) const;
  void set_replicas(const std::vector<NodeSpec>& replicas) { contexts_.front().set_replicas(replicas); }

 private:
  Machine& machine() override { return *machine_; }
  std::deque<Context>& contexts() override { return contexts_; }
  void pass_on(NodeId from, Bytes datagram) override;
  void before_poll() override;

  void leave(Task task);
  [[nodiscard]] RateCallback noting_shortfall(RateCallback callback);

  FirstThread first_;
  std::deque<Context> contexts_;
  std::unique_ptr<Machine> machine_;
  /// Null at a switch or leaf.
  FastLane* lane_ = nullptr;

  /// Guards the three fields after it, and is never held for longer than it takes to copy them.
  mutable std::mutex mailbox_;
  std::vector<Task> tasks_;
  Ways ways_;
  std::vector<Shortfall> shortfalls_;

  Loop loop_;
};

}  // namespace tallycast
