// Joins a replica's machine to the application's threads.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <optional>
#include <thread>
#include <vector>

#include "protocol/shards/sharded_replica.hpp"
#include "runtime/driver.hpp"
#include "runtime/folder.hpp"
#include "runtime/signal_path.hpp"
#include "runtime/waiters.hpp"
#include "tallycast/replica.hpp"

namespace tallycast {

/// Public methods take the lock themselves.
class ReplicaDriver final : public Driver, private Observer {
 public:
  ReplicaDriver(const Cluster& cluster, std::uint16_t id, const ReplicaOptions& options);

  void observe(Observer& observer);
  Adder& make_adder(std::uint32_t variable, std::size_t queue);
  void free_adder(std::uint32_t variable, Adder& adder);
  std::future<PublishResult> publish(std::uint32_t variable, std::span<const Entry> entries);
  /// Only at a replica that takes sums. It waits for an aggregator, unless that would hold up the replica's thread.
  std::optional<WholeAnswer> read_sums(std::uint32_t variable, std::span<const Key> keys);
  void exclusively(const std::function<void()>& work) override;
  void set_replicas(const std::vector<NodeSpec>& replicas) override;
  /// Starts the thread, unless the replica has been stopped.
  void begin();
  bool stop(Duration limit);
  [[nodiscard]] NodeStatus status() override;

  /// Only under the lock.
  ShardedReplica& machine() override { return machine_; }
  Signaller& signaller() { return signals_.signaller; }

 private:
  /// Someone who waits for an acknowledgment gets it at once.
  bool dozes() override { return machine_.dozes() && std::ranges::all_of(waiters_, &Waiters::empty) && !stopping_; }
  void on_tick(Time due, Time now) override;
  void on_published(const PublishedUpdate& update) override;
  void on_saved(const Ack& ack, Time now) override;
  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;
  void on_rollup(const AppliedRollup& rollup, Time now) override;
  void on_rates(const RateReport& report, Time now) override;
  void on_turn(Time now) override;

  std::span<std::uint8_t> open_spool();
  void collect();
  void abandon_calls();

  std::optional<Folder> folder_;
  std::optional<MappedFile> spool_;
  /// Why there is no spool, although the replica has a folder.
  std::string spool_failure_;
  std::vector<Observer*> observers_;
  std::vector<std::pair<std::uint32_t, std::unique_ptr<Adder>>> adders_;
  /// The replica's thread, while observers add the counts of a tick.
  std::atomic<std::thread::id> ticking_on_;
  /// By shard.
  std::deque<Waiters> waiters_;
  /// Taken before the driver's lock. `stopping_` is written under both.
  std::mutex starting_or_stopping_;
  bool stopping_ = false;
  /// The holder of the lock is inside exclusively().
  bool is_exclusive_ = false;
  std::condition_variable_any turned_;
  SignalPath signals_;
  ShardedReplica machine_;
};

}  // namespace tallycast
