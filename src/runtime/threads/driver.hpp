// Drives one node's machines with real sockets, a real clock and threads.
#pragma once

#include <deque>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>

#include "protocol/exact/shards/shard_map.hpp"
#include "runtime/threads/catalog_copy.hpp"
#include "runtime/threads/control_register_client.hpp"
#include "runtime/threads/fast_thread.hpp"
#include "runtime/threads/loop.hpp"

namespace tallycast {

inline constexpr const char* kNoMemory =
    "This node has run out of memory, or cannot start a thread, and has stopped. A variable may have grown while it "
    "was down. Give it more memory, and start it again.";

/// A subclass owns the first thread's machine, and must call halt() before it destroys it.
class Driver : protected Loop::Work {
 public:
  /// `fast_publishes` is as in FastThread.
  Driver(const Cluster& cluster, Role role, std::uint16_t id, bool fast_publishes = false);

  void start();
  /// Ends the threads. Safe to repeat.
  void halt();
  /// Makes the first thread poll the machine. May be called from any thread.
  void wake() const { loop_->wake(); }

  /// As Loop::lock, for the first thread's machine.
  [[nodiscard]] std::unique_lock<std::mutex> lock() const { return loop_->lock(); }
  /// That machine and its contexts.
  [[nodiscard]] Loop::Work& exact_lane() { return *this; }
  /// Runs `work` while both lanes stand still.
  void exclusively(const std::function<void()>& work);
  /// Only at a replica or an aggregator.
  [[nodiscard]] FastThread& fast() { return fast_.value(); }
  /// The meter runs here until either is destroyed.
  void add_meter(RateMeter& meter);
  /// See register_of().
  [[nodiscard]] RegisterClient& register_client(std::uint8_t shard);
  [[nodiscard]] virtual NodeStatus status();
  [[nodiscard]] const Socket& socket() const { return socket_; }
  /// See Node::set_replicas. A subclass with a further context must pass it on.
  virtual void set_replicas(const std::vector<NodeSpec>& replicas);
  void set_addresses(Cluster cluster);
  [[nodiscard]] std::vector<VariableSpec> variables() const;
  /// Throws Error if the node knows of none. It takes the lock only for one that was added.
  [[nodiscard]] std::uint32_t variable_named(std::string_view name) const;
  /// Takes up whatever these have more than its own. It waits for the first thread, which tells the observers.
  /// If it throws, a repeat takes up the rest.
  void take_variables(std::span<const VariableSpec> variables);
  /// Null unless it is a replica or an aggregator.
  [[nodiscard]] CatalogCopy* catalog() const { return catalog_.get(); }

  /// Under the lock.
  [[nodiscard]] bool lacks_memory() const override { return lacks_memory_ || (fast_ && fast_->has_given_up()); }

  /// That of the node's first shard, which also has the counts that belong to no shard.
  [[nodiscard]] const Context& context() const { return contexts_.front(); }

 protected:
  [[nodiscard]] Context& context() { return contexts_.front(); }
  /// One for each shard that the node works in. A switch's or a leaf's are followed by that of its fast lane.
  [[nodiscard]] std::deque<Context>& contexts() override { return contexts_; }
  [[nodiscard]] const NodeSpec& spec() const;
  [[nodiscard]] Loop& loop() { return *loop_; }
  void before_poll() override;
  void on_no_memory() override { lacks_memory_ = true; }
  /// Under the lock: does what take_variables() waits for.
  void grow_as_asked();
  /// Under the lock: the variable, which is one that the node has or the next, now has so many keys.
  virtual void grow(std::uint32_t /*variable*/, std::uint32_t /*keys*/) {}

 private:
  Driver(const Cluster& cluster, Role role, std::uint16_t id, bool fast_publishes, const Place& place);

  void tell_proposer(NodeId from, Bytes datagram) override;
  /// Under the lock: has the socket learn these nodes, and then changes each context on the thread that owns it.
  void change_nodes(const Cluster& nodes, const std::function<void(Context&)>& change);

  Socket socket_;
  std::unique_ptr<Loop> loop_;
  std::deque<Context> contexts_;
  /// By shard.
  std::map<std::uint8_t, RegisterClient> registers_;
  std::optional<FastThread> fast_;
  std::unique_ptr<CatalogCopy> catalog_;
  /// These four are under the lock.
  std::vector<VariableSpec> variables_;
  std::vector<std::packaged_task<void()>> growths_;
  bool is_running_ = false;
  bool lacks_memory_ = false;
  /// Tells meters whether the driver still exists.
  std::shared_ptr<Driver*> self_ = std::make_shared<Driver*>(this);
};

}  // namespace tallycast
