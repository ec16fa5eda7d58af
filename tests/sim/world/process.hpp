// One run of one node: the real state machine, driven as the runtime drives it.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "sim/world/audit.hpp"
#include "sim/world/disk.hpp"
#include "sim/world/world.hpp"

namespace tallycast::sim {

/// Scheduled events point at it, so it stays in place after it is killed.
class Process : public Network {
 public:
  Process(World& world, NodeId node, Medium files);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  Process(Process&&) = delete;
  Process& operator=(Process&&) = delete;
  ~Process() override = default;

  void deliver(const Packet& packet);
  /// A paused process's clock runs on, and its socket fills.
  virtual void pause(bool paused);
  /// For scripts whose plan has no capacity. With one, a process finds out as the runtime does.
  void set_backlogged(bool backlogged) { context_.backlogged = backlogged; }
  virtual void kill();
  [[nodiscard]] bool running() const { return machine_ != nullptr; }
  [[nodiscard]] bool awake() const { return running() && !paused_; }

  [[nodiscard]] NodeId node() const { return context_.self; }
  [[nodiscard]] const Metrics& metrics() const { return context_.metrics; }
  /// One for each of its threads.
  [[nodiscard]] virtual std::vector<const Metrics*> all_metrics() const { return {&metrics()}; }
  /// Only while running.
  [[nodiscard]] virtual NodeStatus status() const { return machine_->status(local_now()); }
  /// Null unless it is running and keeps totals.
  [[nodiscard]] Audit* audit() { return audit_ ? &*audit_ : nullptr; }
  /// Reads the totals, if it keeps any, and throws Violation if they are wrong.
  virtual void check_totals();
  /// Null except at a witness.
  [[nodiscard]] virtual SimulatedDisk* disk() { return nullptr; }
  /// Only at a running witness.
  [[nodiscard]] virtual bool has_on_disk(const UpdateId& /*id*/) const { return false; }

  Medium medium;

 protected:
  /// Sees each frame that leaves.
  virtual void on_sent(const Frame& /*frame*/) {}
  void run(std::unique_ptr<Machine> machine);
  void audit_ledger(const Ledger& ledger);
  void wake(Time when);
  [[nodiscard]] Time local_now() const { return clock_.local(world_->now()); }

  World* world_;
  Time started_;
  LocalClock clock_;
  Context context_;
  std::optional<Audit> audit_;

 private:
  void send(NodeId to, Bytes datagram) override;
  void multicast(Fanout fanout) override;
  void turn();
  /// False if the turn goes on with another batch, once this one's time has passed.
  bool receive_batch();
  void spend(Duration work) { rests_until_ = std::max(rests_until_, world_->now()) + work; }

  std::unique_ptr<Machine> machine_;
  /// With the local time at which each came, if it came without waking the process.
  std::deque<std::pair<Packet, std::optional<Time>>> inbox_;
  bool dozing_ = false;
  /// The latest time that the machine has been given.
  Time latest_ = kLongAgo;
  std::size_t inbox_bytes_ = 0;
  /// When the present turn began to receive, or kNever between turns.
  Time receiving_since_ = kNever;
  /// The last turn left datagrams waiting.
  bool unfinished_ = false;
  bool paused_ = false;
  Time rests_until_;
  Time turn_due_ = kNever;
  /// Turns in a row that had no input and asked for another at once.
  unsigned spins_ = 0;
};

/// A switch or a leaf.
std::unique_ptr<Process> make_switch(World& world, NodeId node);
std::unique_ptr<Process> make_witness(World& world, NodeId node, Medium medium);

}  // namespace tallycast::sim
