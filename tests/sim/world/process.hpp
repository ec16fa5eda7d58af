// One run of one node: the real state machines, each on a simulated thread.
#pragma once

#include <memory>
#include <optional>

#include "protocol/fast/lane/lane.hpp"
#include "sim/world/audit.hpp"
#include "sim/world/disk.hpp"
#include "sim/world/thread.hpp"

namespace tallycast::sim {

/// Scheduled events point at it, so it stays in place after it is killed.
class Process {
 public:
  Process(World& world, NodeId node, Medium files);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  Process(Process&&) = delete;
  Process& operator=(Process&&) = delete;
  virtual ~Process() = default;

  /// To the thread whose socket the kernel would choose.
  void deliver(const Packet& packet);
  /// A paused process's clock runs on, and its sockets fill.
  virtual void pause(bool paused);
  /// A witness's fast thread runs nothing. At a switch or a leaf, the fast lane's is the whole pipeline, and the exact
  /// lane's stands for its senders.
  [[nodiscard]] Thread& thread(Thread::Lane lane) {
    return (lane == Thread::Lane::kFast) != is_fabric(node_) ? fast_ : main_;
  }
  /// For the exact lane.
  void set_backlogged(bool backlogged);
  virtual void kill();
  [[nodiscard]] bool running() const { return main_.running(); }
  [[nodiscard]] bool awake() const { return main_.awake(); }

  /// As the cluster file numbers it, whatever its shard calls it.
  [[nodiscard]] NodeId node() const { return node_; }
  /// A witness has one shard. Any other node has them all, and this is the first.
  [[nodiscard]] std::uint8_t shard() const { return main_.contexts.front().shard(); }
  /// Of the exact lane in that shard.
  [[nodiscard]] Metrics metrics() const;
  /// One for each shard on each of its threads.
  [[nodiscard]] virtual std::vector<const Metrics*> all_metrics() const;
  /// Only while running.
  [[nodiscard]] virtual NodeStatus status() const;
  /// Null unless it is running and keeps totals of the shard.
  [[nodiscard]] Audit* audit(std::uint8_t of_shard) { return audits_[of_shard].get(); }
  [[nodiscard]] Audit* audit() { return audit(shard()); }
  /// Reads the totals, if it keeps any, and throws Violation if they are wrong.
  virtual void check_totals();
  /// The same for every key, and not only for those that have changed.
  virtual void check_all_totals();
  /// Its vectors, for a story.
  [[nodiscard]] std::string describe_totals() const;
  /// Null except at a witness.
  [[nodiscard]] virtual SimulatedDisk* disk() { return nullptr; }
  /// These two only at a running witness.
  virtual bool accept_loss() { return false; }
  [[nodiscard]] virtual bool has_on_disk(const UpdateId& /*id*/) const { return false; }

  Medium medium;

 protected:
  /// Sees each frame that leaves.
  virtual void on_sent(const Frame& /*frame*/) {}
  /// Starts the fast thread of a replica or an aggregator. The lane lives until the process is killed.
  FastLane& run_fast_lane();
  void audit_ledger(const Context& of_context, const Ledger& ledger);
  [[nodiscard]] Context& context() { return main_.contexts.front(); }
  [[nodiscard]] Time local_now() const { return clock_.local(world_->now()); }

  World* world_;
  NodeId node_;
  Time started_;
  LocalClock clock_;
  Thread main_;
  Thread fast_;
  /// By shard.
  std::vector<std::unique_ptr<Audit>> audits_;
};

/// A switch or a leaf.
std::unique_ptr<Process> make_switch(World& world, NodeId node);

}  // namespace tallycast::sim
