// A replica of a whole cluster: one ReplicaMachine for each shard, shown to the application as one.
#pragma once

#include <bitset>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "protocol/replica/replica_machine.hpp"
#include "protocol/shards/multiplexer.hpp"
#include "protocol/shards/whole_view.hpp"

namespace tallycast {

using ShardSet = std::bitset<kMaxShards>;

/// Totals of several shards, each read at one instant.
struct WholeAnswer {
  struct Part {
    std::uint8_t shard = 0;
    Standing standing;
    Time current;
  };

  std::vector<Counts> totals;
  std::vector<Part> parts;

  [[nodiscard]] Freshness freshness(const Cluster& cluster, Time now) const;
};

/// All keys and topics here are the whole cluster's.
class ShardedReplica final : public Multiplexer {
 public:
  /// The entries of one call that lie in one shard.
  struct Share {
    std::uint8_t shard = 0;
    std::vector<Entry> entries;
    /// As in PublishedUpdate.
    std::uint64_t call = 0;
  };

  /// Takes a context for each shard. Otherwise as ReplicaMachine.
  ShardedReplica(std::span<Context* const> contexts, Observer& host, const std::optional<std::vector<Topic>>& topics,
                 Time now);

  /// A Ticker has ended a tick. The next poll calls Observer::on_tick for its counts, and publishes them.
  void expect_tick(Time due) { tick_due_ = std::min(tick_due_, due); }
  Time poll(Time now) override;
  /// Only publishes the tick that is expected, and changes no total. The publishers' timers may run only if their input
  /// has been received.
  void poll_ticks(bool runs_timers, Time now);
  /// Whether the next tick has only its own counts to publish.
  [[nodiscard]] bool holds_nothing();
  /// As SumsTaker::polls_lightly, in every shard.
  [[nodiscard]] bool polls_lightly();

  [[nodiscard]] const ShardMap& map() const { return view_.map(); }
  [[nodiscard]] ReplicaMachine& shard(std::uint8_t shard) { return machines_[shard]; }
  /// Calls a method of every shard's Publisher.
  void tell_publishers(const auto& tell) {
    for (ReplicaMachine& machine : machines_) {
      std::invoke(tell, machine.publisher());
    }
  }

  void add(std::uint32_t variable, const Entry& entry) { add(variable, std::span(&entry, 1)); }
  void add(std::uint32_t variable, std::span<const Entry> entries);
  /// The same within a tick, as Publisher::lend.
  void lend(std::uint32_t variable, std::span<const Entry> entries);
  /// Puts all the entries into their shards' next ticks, or if any of those shards is not accepting, none of them.
  /// Returns the shares, of which a call with no entries has none.
  std::optional<std::vector<Share>> publish(std::uint32_t variable, std::span<const Entry> entries, Time now);
  /// Whether all that has been added is saved.
  [[nodiscard]] bool drained();
  /// As Publisher::backlog, in all shards.
  [[nodiscard]] std::size_t backlog();
  /// A later run has taken over in some shard.
  [[nodiscard]] bool superseded();

  /// These three never change.
  [[nodiscard]] bool takes_sums() const { return takes_sums_; }
  [[nodiscard]] bool subscribed(std::uint32_t variable, Key key) const;
  /// Null unless the replica takes updates.
  [[nodiscard]] Watch* watch(std::uint32_t variable) const { return view_.watch(variable); }

  /// In every shard of which it keeps totals, and in at least one.
  [[nodiscard]] bool caught_up() const;
  [[nodiscard]] bool caught_up_in_part() const;
  /// For FastLane::set_open. Once it has caught up in any shard, only a later run can stop its flags.
  [[nodiscard]] bool may_flag() const { return may_flag_; }
  [[nodiscard]] Freshness freshness(Time now) const { return freshness(ShardSet().set(), now); }
  [[nodiscard]] std::vector<UpdateId> positions() const;

  /// A read concerns the shards of its keys, or with no keys, those that have any of the variable. It gives nothing
  /// unless they have all caught up.
  /// This one fills `totals`, and adds those shards to `shards`.
  [[nodiscard]] bool read_own(std::uint32_t variable, std::span<const Key> keys, std::span<Counts> totals,
                              ShardSet& shards);
  /// Of its own totals in those shards.
  [[nodiscard]] Freshness freshness(const ShardSet& shards, Time now) const;
  /// As SumsTaker::read, or unless `may_wait`, as read_without_waiting. `done` may be called before this returns.
  Time read_sums(std::uint32_t variable, std::span<const Key> keys, bool may_wait,
                 std::function<void(std::optional<WholeAnswer>)> done, Time now);
  void refuse_reads();

 private:
  class Part final : public WholeView::Part {
   public:
    using WholeView::Part::Part;
    void on_turn(Time /*now*/) override {}
  };
  /// The keys of a read that lie in one shard, by its own numbers, and the place of each in the read.
  struct Query {
    std::uint8_t shard = 0;
    std::vector<Key> keys;
    std::vector<std::size_t> places;
  };

  [[nodiscard]] std::optional<std::vector<Query>> plan_read(std::uint32_t variable, std::span<const Key> keys) const;

  void tick(Time now);

  Observer* host_;
  /// As one shard sees it.
  const Cluster* cluster_;
  bool takes_sums_;
  WholeView view_;
  std::deque<Part> parts_;
  std::deque<ReplicaMachine> machines_;
  /// The shards of which it keeps totals, or takes sums.
  std::vector<std::uint8_t> followed_;
  Time tick_due_ = kNever;
  bool may_flag_ = false;
};

}  // namespace tallycast
