// Joins a replica's machine to the application's threads.
#pragma once

#include <condition_variable>
#include <deque>
#include <optional>
#include <vector>

#include "protocol/shards/sharded_replica.hpp"
#include "runtime/driver.hpp"
#include "runtime/mark_file.hpp"
#include "runtime/tick_source.hpp"
#include "runtime/waiters.hpp"
#include "tallycast/replica.hpp"

namespace tallycast {

/// Public methods take the lock themselves.
class ReplicaDriver final : public Driver, private Observer {
 public:
  ReplicaDriver(const Cluster& cluster, std::uint16_t id, const ReplicaOptions& options);

  void observe(Observer& observer, Overrides overrides);
  [[nodiscard]] TickSource& ticks() { return ticks_; }
  std::future<PublishResult> publish(std::uint32_t variable, std::span<const Entry> entries,
                                     std::optional<Period> passed);
  /// Only at a replica that takes sums. It waits for a witness, unless that would hold up the replica's thread.
  std::optional<WholeAnswer> read_sums(std::uint32_t variable, std::span<const Key> keys);
  std::optional<Reading> read_own(std::uint32_t variable, std::span<const Key> keys);
  /// Replaces each key's unpublished counts. Empty entries and keys out of range are dropped.
  void revise_held(std::uint32_t variable, const std::function<Entry(const Entry&)>& revise);
  void exclusively(const std::function<void()>& work) override;
  /// Starts the thread, unless the replica has been stopped.
  void begin();
  bool stop(Duration limit);
  [[nodiscard]] bool is_stopping();
  [[nodiscard]] NodeStatus status() override;

  /// Only under the lock.
  ShardedReplica& machine() override { return machine_; }

 private:
  /// Someone who waits for an acknowledgment gets it at once.
  bool dozes() override { return machine_.dozes() && std::ranges::all_of(waiters_, &Waiters::empty) && !stopping_; }
  bool is_frozen() override { return is_frozen_; }
  bool takes_stand_in() override;
  bool polls_lightly() override { return !observes_rates_ && machine_.polls_lightly(); }
  bool stand_in(Time due);
  void before_poll() override;
  void on_tick(Time due, Time now) override;
  void on_published(const PublishedUpdate& update) override;
  void on_saved(const Ack& ack, Time now) override;
  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;
  void on_rollup(const AppliedRollup& rollup, Time now) override;
  void on_rates(const RateReport& report, Time now) override;
  void on_turn(Time now) override;

  /// Whether the caller, who has the lock, may let go of it and wait for the first thread.
  [[nodiscard]] bool may_wait() { return !stopping_ && !is_exclusive_ && loop().started() && !loop().is_own_thread(); }
  void collect();
  void abandon_calls();

  std::vector<Observer*> observers_;
  bool observes_rates_ = false;
  /// By shard.
  std::deque<Waiters> waiters_;
  /// Taken before the driver's lock. `stopping_` is written under both.
  std::mutex starting_or_stopping_;
  bool stopping_ = false;
  /// The largest since the stop began. The last counts join it only when they are published.
  std::size_t most_backlog_ = 0;
  /// The holder of the lock is inside exclusively().
  bool is_exclusive_ = false;
  std::condition_variable_any turned_;
  /// Held throughout a long read, and taken before the driver's lock.
  std::mutex reading_long_;
  /// A long read is under way, so the totals must stand still.
  bool is_frozen_ = false;
  /// The first thread has taken in its input since the last long read.
  bool has_thawed_ = true;
  /// Only if the replica has a folder.
  std::optional<MarkFile> mark_file_;
  TickSource ticks_;
  ShardedReplica machine_;
};

}  // namespace tallycast
