// A replica with its application: traffic, the real detector, and a client that reads at every turn.
#pragma once

#include <deque>

#include "protocol/exact/shards/sharded_totals.hpp"
#include "protocol/nodes/ticker.hpp"
#include "sim/world/calls.hpp"
#include "sim/world/flags.hpp"
#include "sim/world/process.hpp"
#include "sim/world/sums_client.hpp"

namespace tallycast::sim {

class ReplicaProcess final : public Process, private Observer, private Ticker::Host {
 public:
  ReplicaProcess(World& world, NodeId node, Medium files);

  void kill() override;
  void check_totals() override;
  [[nodiscard]] NodeStatus status() const override;

  /// Puts counts into the next tick.
  void add(std::uint32_t variable, const Entry& entry);
  /// The same as one call in each shard. False if the replica refuses any. The second is for the first variable.
  bool publish(std::uint32_t variable, std::span<const Entry> entries);
  bool publish(const Entry& entry) { return publish(0, {&entry, 1}); }

  /// What a client would be told now, after checking it against P4 and P5. Empty until the replica has caught up.
  /// With sums, that is what the last read through a witness said.
  std::optional<Freshness> ask();
  /// That of the first shard. Null unless it takes sums.
  [[nodiscard]] SumsClient* client() { return shards_.front().client.get(); }
  /// These two hold only while it is running.
  [[nodiscard]] bool subscribes() const { return totals_->takes_sums() || replica_->watch(0) != nullptr; }
  [[nodiscard]] bool detects() const { return detector_.has_value(); }
  /// From its own memory, even if a client would be refused it. Only where it keeps totals.
  [[nodiscard]] Counts total(Key key) const;
  [[nodiscard]] bool has_flagged(Key key) const { return flags_.has_flagged(key); }
  [[nodiscard]] MarkKeeper& marks() { return replica_->shard(0).marks(); }
  [[nodiscard]] TargetSignaller& targets() { return ticker_->targets(local_now()); }
  [[nodiscard]] const Flags& flags() const { return flags_; }
  /// Whether all that was added is saved, by the checker's count.
  [[nodiscard]] bool drained() const;
  /// When all that had been added was last published, in the shard that has held counts back for longest.
  [[nodiscard]] Time last_complete() const;
  /// In the shard that has waited longest.
  [[nodiscard]] Time last_saved() const;
  [[nodiscard]] Time last_published() const { return last_published_; }
  /// When the oldest update that awaits its acknowledgment was published.
  [[nodiscard]] Time waiting_since() const;

  /// Floods enter by the process that has the node's address.
  bool gets_floods = true;
  /// Without, they are added as by an Adder that is never marked.
  bool dates_floods = true;
  std::size_t calls_made = 0;

 private:
  struct Unsaved {
    Time published;
    bool has_entries = false;
  };

  /// What is checked for each shard by itself.
  struct Shard {
    std::unique_ptr<SumsClient> client;
    /// The latest life that had published when this process started, and then its own.
    Life life{};
    Time last_saved = kLongAgo;
    absl::flat_hash_map<std::pair<std::uint32_t, Key>, Counts> unpublished;
    /// When that was last empty.
    Time last_complete;
    std::deque<Unsaved> unsaved;
    std::size_t with_entries = 0;
  };

  void start_detector();
  void follow(std::uint8_t in_shard);
  /// The shard's part of ask().
  Freshness ask(std::uint8_t in_shard);
  [[nodiscard]] Topic local_topic(std::uint8_t in_shard, Topic topic) const;
  /// As an application does that has learned of the key.
  void grow_to(std::uint32_t variable, Key key);
  void note_unpublished(std::uint32_t variable, const Entry& entry);
  void take_unpublished(const PublishedUpdate& update, const Entry& entry);
  void add(std::uint32_t variable, const Entry& entry, Period passed);
  [[nodiscard]] bool has_undated() const override { return !dates_floods; }
  void collect_undated(Time /*now*/) override { add_floods(); }
  void add_floods();
  void make_calls();
  bool publish_part(std::uint8_t shard, std::uint32_t variable, std::span<const Entry> entries);
  void on_due(Time due, Time now) override;
  [[nodiscard]] bool awaits_acknowledgment() const override { return has_caller_; }
  void on_tick(Time due, Time now) override;
  void on_published(const PublishedUpdate& update) override;
  void on_saved(const Ack& ack, Time now) override;
  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;
  void on_rollup(const AppliedRollup& rollup, Time now) override;
  void on_turn(Time now) override;
  void keep_reading();

  ShardedReplica* replica_ = nullptr;
  ShardedTotals* totals_ = nullptr;
  /// The one of those two that is not the first thread's machine.
  std::unique_ptr<Machine> other_;
  std::vector<Shard> shards_;
  Ticker* ticker_ = nullptr;
  /// By variable: the counts of the ticks that have ended and that the first thread has not yet taken.
  std::vector<std::vector<Entry>> ended_;
  std::vector<VariableSpec> known_ = world_->plan.cluster.variables;
  /// Counts have been added whose tick has not ended, and that the first thread has not taken.
  bool has_unended_ = false;
  bool has_untaken_ = false;
  bool has_caught_up_ = false;
  std::optional<Calls> calls_;
  /// Each caller waits until the next tick.
  bool has_caller_ = false;
  Flags flags_;
  std::optional<detector::Detector> detector_;
  Time collected_;
  Time last_published_ = kLongAgo;
};

}  // namespace tallycast::sim
