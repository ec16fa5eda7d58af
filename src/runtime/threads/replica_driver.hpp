// Joins a replica's machines to the application's threads.
#pragma once

#include <condition_variable>
#include <optional>

#include "protocol/exact/shards/sharded_totals.hpp"
#include "runtime/disk/mark_file.hpp"
#include "runtime/threads/audience.hpp"
#include "runtime/threads/driver.hpp"
#include "runtime/threads/tick_source.hpp"
#include "tallycast/replica.hpp"

namespace tallycast {

/// Public methods take the lock themselves.
class ReplicaDriver final : public Driver, private Audience {
 public:
  ReplicaDriver(const Cluster& cluster, std::uint16_t id, const ReplicaOptions& options);

  void observe(Observer& observer, Overrides overrides);
  [[nodiscard]] TickSource& ticks() { return ticks_; }
  /// These two never change.
  [[nodiscard]] const ShardMap& map() const { return replica_.map(); }
  /// Under the lock. It has nothing to fetch from a shard in which it lists no topic.
  [[nodiscard]] bool caught_up_in_part() {
    return !lacks_memory() &&
           (totals_.caught_up_in_part() || (!fast().publishes() && replica_.only_publishes_somewhere()));
  }
  [[nodiscard]] Watch* watch(std::uint32_t variable) const { return replica_.watch(variable); }

  /// The keys must lie in one shard. `promise` gets the outcome, which for a lack of memory is a refusal.
  /// Returns whether the counts enter rates.
  bool publish(std::uint32_t variable, std::span<const Entry> entries, std::optional<Period> passed,
               std::promise<PublishResult>& promise);
  /// Whether all counts of the calling thread's last call of a Variable's publish or publish_in_parts entered rates.
  static bool& last_in_rates();
  /// Only at a replica that takes sums. It waits for a witness, unless that would hold up the replica's thread.
  std::optional<Reading> read_sums(std::uint32_t variable, std::span<const Key> keys, Duration bound);
  /// The same for more keys than a witness takes. It waits for the rollup that has all which was saved before the call,
  /// or half of `max_age` earlier.
  std::optional<Reading> read_rollup(std::uint32_t variable, std::span<const Key> keys,
                                     std::optional<Duration> max_age);
  /// `is_in_order` is as in ShardedTotals.
  std::optional<Reading> read_own(std::uint32_t variable, std::span<const Key> keys, Duration bound,
                                  bool is_in_order = false);
  /// Replaces each key's unpublished counts. Empty entries and keys out of range are dropped.
  void revise_held(std::uint32_t variable, const std::function<Entry(const Entry&)>& revise);
  /// Adds to them.
  void hold(std::uint32_t variable, std::span<const Entry> entries);
  /// By shard, and as in Publisher.
  [[nodiscard]] std::vector<std::vector<Buffer>> unsaved();
  void inherit(std::vector<std::vector<Buffer>> updates);
  /// Whether within `limit` each shard is seen to save, or to have nothing left to save.
  [[nodiscard]] bool is_saving(Duration limit);
  /// That of Replica.
  void release(std::uint8_t shard);
  /// Starts the threads, unless the replica has been stopped.
  void begin();
  bool stop(Duration limit);
  [[nodiscard]] bool is_stopping();
  [[nodiscard]] NodeStatus status() override;

  /// Only under the lock, but for what never changes.
  [[nodiscard]] ShardedTotals& totals() { return totals_; }

 private:
  Machine& machine() override { return fast().publishes() ? static_cast<Machine&>(totals_) : replica_; }
  bool is_frozen() override { return is_frozen_ || lacks_memory(); }
  bool naps() override { return !fast().publishes() && loop().is_dozing() && !is_awaited(); }
  void before_poll() override;
  void on_no_memory() override;
  void grow(std::uint32_t variable, std::uint32_t keys) override;
  void on_tick(Time due, Time now) override;
  void on_turn(Time now) override;

  /// The contexts of the thread that publishes, with their marks.
  std::vector<Context*> resume(const Cluster& cluster);
  /// Under the lock: has `work` done where `replica_` may be used. It must be short.
  void with_replica(const std::function<void()>& work);
  /// Under the lock: does `work`, unless the replica has run out of memory. If `work` does, the replica stops.
  void while_memory_lasts(const auto& work) { void(lacks_memory() || loop().has_memory_for(work)); }
  /// Waits until all is saved, or for as long as that comes nearer.
  void drain(std::unique_lock<std::mutex>& held, Duration limit);
  [[nodiscard]] bool may_wait(const std::unique_lock<std::mutex>& held) {
    return held.owns_lock() && !stopping_ && loop().started() && !lacks_memory();
  }
  void collect();
  /// Returns whether a turn has come that may make totals of this age fresh. It waits for no other node.
  bool refresh(std::unique_lock<std::mutex>& held, std::optional<Duration> age, Duration bound, Time now);

  Relay relay_{*this};
  bool observes_rates_ = false;
  /// Taken before the driver's lock. `stopping_` is written under both.
  std::mutex starting_or_stopping_;
  bool stopping_ = false;
  std::condition_variable turned_;
  Time turned_at_;
  /// Held throughout a long read, and taken before the driver's lock.
  std::mutex reading_long_;
  /// A long read is under way, so the totals must stand still.
  bool is_frozen_ = false;
  /// The first thread has taken in its input since the last long read.
  bool has_thawed_ = true;
  /// Only if the replica has a folder.
  std::optional<MarkFile> mark_file_;
  TickSource ticks_;
  /// The fast thread's if that publishes(), and otherwise under the lock.
  ShardedReplica replica_;
  ShardedTotals totals_;
};

}  // namespace tallycast
