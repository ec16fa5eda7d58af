// A replica's totals in all shards, as its readers see them.
#pragma once

#include <bitset>

#include "protocol/exact/replica/keeper_machine.hpp"
#include "protocol/exact/shards/sharded_replica.hpp"

namespace tallycast {

using ShardSet = std::bitset<kMaxShards>;

/// Totals of several shards, each read at one instant.
struct WholeAnswer {
  struct Part {
    std::uint8_t shard = 0;
    Standing standing;
    Time current;
    Time listed;
  };

  std::vector<Counts> totals;
  std::vector<Part> parts;

  [[nodiscard]] Freshness freshness(const Cluster& cluster, Duration bound, Time now) const;
};

/// It belongs to the first thread. At a replica that takes updates, it only reads the ShardedReplica. At any other, it
/// is that thread's machine, with a KeeperMachine for each shard. All keys and topics are the whole cluster's.
class ShardedTotals final : public Multiplexer {
 public:
  /// Takes the first thread's context for each shard. The replica's must have resumed their marks. All must outlive it.
  ShardedTotals(ShardedReplica& replica, std::span<Context* const> contexts, Observer& host, const Topics& topics);

  Time poll(Time now) override;

  [[nodiscard]] OwnTotals& shard(std::uint8_t shard) const { return *shards_[shard]; }
  /// Null if the replica takes updates.
  [[nodiscard]] KeeperMachine* keeper(std::uint8_t shard) { return keepers_.empty() ? nullptr : &keepers_[shard]; }

  /// These two never change.
  [[nodiscard]] bool takes_sums() const { return takes_sums_; }
  [[nodiscard]] bool subscribed(std::uint32_t variable, Key key) const;

  /// In every shard of which it keeps totals, and in at least one.
  [[nodiscard]] bool caught_up() const;
  [[nodiscard]] bool caught_up_in_part() const;
  [[nodiscard]] Freshness freshness(Time now) const { return freshness(ShardSet().set(), bound_of({}), now); }
  [[nodiscard]] std::vector<UpdateId> positions() const;

  /// A read concerns the shards of its keys, or with no keys, those that have any of the variable. It gives nothing
  /// unless they have all caught up.
  /// This one fills `totals`, and adds those shards to `shards`.
  [[nodiscard]] bool read_own(std::uint32_t variable, std::span<const Key> keys, std::span<Counts> totals,
                              ShardSet& shards, bool is_in_order = false);
  /// Does one short step of the decoding that read_own would do for these keys. Returns those that may need more.
  [[nodiscard]] std::span<const Key> prepare_read(std::uint32_t variable, std::span<const Key> keys);
  /// These two are for a replica that takes sums. Once its own totals in the shards of a read hold all that had been
  /// given when that began, the read `is_in_order`, and is never refused for a later answer.
  [[nodiscard]] std::vector<AnswerOrder> orders();
  [[nodiscard]] bool is_after(std::span<const AnswerOrder> orders, const ShardSet& shards);
  /// Of its own totals in those shards.
  [[nodiscard]] Freshness freshness(const ShardSet& shards, Duration bound, Time now) const;
  /// The freshness bound of a read whose caller may have named one. Throws Error unless it is positive.
  [[nodiscard]] Duration bound_of(std::optional<Duration> max_age) const;
  /// As SumsTaker::read, or unless `may_wait`, as read_without_waiting. `done` may be called before this returns.
  Time read_sums(std::uint32_t variable, std::span<const Key> keys, bool may_wait,
                 std::function<void(std::optional<WholeAnswer>)> done, Time now);
  void refuse_reads();

 private:
  /// The keys of a read that lie in one shard, by its own numbers, and the place of each in the read.
  struct Query {
    std::uint8_t shard = 0;
    std::vector<Key> keys;
    std::vector<std::size_t> places;
  };

  [[nodiscard]] const ShardMap& map() const { return *map_; }
  [[nodiscard]] std::optional<std::vector<Query>> plan_read(std::uint32_t variable, std::span<const Key> keys) const;
  /// For keys by the shard's own numbers.
  Time read_shard(std::uint8_t shard, std::uint32_t variable, std::span<const Key> keys, bool may_wait,
                  Reads::Done done, Time now);

  Observer* host_;
  const ShardMap* map_;
  /// As one shard sees it.
  const Cluster* cluster_;
  bool takes_sums_;
  std::deque<KeeperMachine> keepers_;
  std::vector<OwnTotals*> shards_;
  /// The shards of which it keeps totals, or takes sums.
  std::vector<std::uint8_t> followed_;
};

}  // namespace tallycast
