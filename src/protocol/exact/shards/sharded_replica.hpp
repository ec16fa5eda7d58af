// A replica of a whole cluster: one ReplicaMachine for each shard, shown to the application as one.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "protocol/base/handoff.hpp"
#include "protocol/exact/replica/replica_machine.hpp"
#include "protocol/exact/shards/multiplexer.hpp"
#include "protocol/exact/shards/whole_view.hpp"

namespace tallycast {

/// Such a replica has its ShardedReplica on the first thread, which merges what the switches send. Any other has it on
/// the fast thread, in its Ticker.
inline bool takes_updates(const NodeSpec& replica, const Topics& topics) {
  return replica.takes == Takes::kUpdates && (!topics || !topics->empty());
}

/// Those of the whole cluster's topics that one shard has, by its own numbers. To list them all is to take the
/// whole shard, with any added variables, so that the replica can stand in for lost witnesses.
Topics topics_in(const ShardMap& map, std::uint8_t shard, const Topics& topics);

/// It publishes, and merges any updates. ShardedTotals does the reading. All keys and topics are the whole cluster's.
class ShardedReplica final : public Multiplexer {
 public:
  /// How many entries may wait in a shard's calls for their updates. They would about fill the default window.
  static constexpr std::size_t kMostCalled = std::size_t{1} << 19U;
  /// A call itself takes the memory of so many.
  static constexpr std::size_t kEntriesForCall = 16;

  /// Takes a context for each shard. Otherwise as ReplicaMachine.
  ShardedReplica(std::span<Context* const> contexts, Observer& host, const Topics& topics, Time now);

  /// A tick's counts are added between these two calls, and the next poll sends them. See Publisher::begin_tick.
  void begin_tick(Time due, Time now, std::size_t spared = SIZE_MAX);
  void end_tick(Time now);
  /// In their place, where the Ticker is another thread's: the next poll calls Observer::on_tick for the counts.
  void expect_tick(Time due) { tick_due_ = std::min(tick_due_, due); }
  Time poll(Time now) override;
  /// It is not ready until publish() knows that it has registered, which takes a poll.
  [[nodiscard]] NodeStatus status(Time now) const override;
  /// As in Publisher, just before a poll. At a replica that takes updates, the poll does it.
  void publish_early(Time now);
  /// Only publishes the tick that is expected. It runs no timer, and changes no total.
  void poll_ticks(Time now);

  /// Lets the application use so many keys of the variable, which is one that it has or the next. If it throws,
  /// it may be repeated.
  void grow(std::uint32_t variable, std::uint32_t keys);
  [[nodiscard]] std::uint32_t variables() const { return variables_; }

  [[nodiscard]] const ShardMap& map() const { return view_.map(); }
  [[nodiscard]] ReplicaMachine& shard(std::uint8_t shard) { return shards_[shard].machine; }
  /// Null if the replica takes updates.
  [[nodiscard]] Board* board(std::uint8_t shard) { return takes_updates_ ? nullptr : &shards_[shard].board; }
  /// Sets the wakers of every board. Call it before either thread runs.
  void connect(const std::function<void()>& wake_keeper, const std::function<void()>& wake_publisher);
  /// Calls a method of every shard's Publisher.
  void tell_publishers(const auto& tell) {
    for (Shard& shard : shards_) {
      std::invoke(tell, shard.machine.publisher());
    }
  }

  /// It has been given all that the application had counted by `time`. If that is long ago, its updates say so.
  void note_added_until(Time time, Time now) {
    tell_publishers([&](Publisher& publisher) { publisher.set_holding(time < now - timers::kSilent); });
  }
  void add(std::uint32_t variable, const Entry& entry) { add(variable, std::span(&entry, 1)); }
  void add(std::uint32_t variable, std::span<const Entry> entries) { deal(&Publisher::add, variable, entries); }
  /// These two are as in Publisher.
  void lend(std::uint32_t variable, std::span<const Entry> entries) {
    deal(shards_.size() == 1 ? &Publisher::lend : static_cast<Give>(&Publisher::add), variable, entries);
  }
  void hold(std::uint32_t variable, std::span<const Entry> entries) { deal(&Publisher::hold, variable, entries); }
  /// Puts a call, whose keys all lie in that shard, into the shard's next tick, if that accepts() it. Returns its
  /// number, as PublishedUpdate has it. If it throws, nothing has changed. One thread at a time may call these two
  /// while another has the rest.
  [[nodiscard]] std::optional<std::uint64_t> publish(std::uint8_t shard, std::uint32_t variable,
                                                     std::span<const Entry> entries);
  /// Its publisher was accepting at the last poll, and the calls that are in no update yet leave room for another.
  [[nodiscard]] bool accepts(std::uint8_t shard) const {
    const Shard& own = shards_[shard];
    return own.called - own.published < kMostCalled && own.is_accepting;
  }
  /// For the caller of publish(): whether it should have the replica polled now, since its call may leave at once.
  [[nodiscard]] bool take_idle(std::uint8_t shard) { return shards_[shard].is_idle.exchange(false); }
  /// Whether the next tick has only its own counts to publish.
  [[nodiscard]] bool holds_nothing() { return calls_.size() == 0 && all_publishers(&Publisher::holds_nothing); }
  /// In any shard.
  [[nodiscard]] bool holds_back(std::uint32_t variable) {
    return !all_publishers([variable](const Publisher& publisher) { return !publisher.holds_back(variable); });
  }
  /// Whether all that has been added is saved.
  [[nodiscard]] bool drained() { return calls_.size() == 0 && all_publishers(&Publisher::drained); }
  /// As Publisher::backlog, in all shards.
  [[nodiscard]] std::size_t backlog();
  /// A later run has taken over in some shard.
  [[nodiscard]] bool superseded() { return !all_publishers(std::not_fn(&Publisher::superseded)); }

  /// Null unless the replica takes updates. This never changes.
  [[nodiscard]] Watch* watch(std::uint32_t variable) const { return view_.watch(variable); }
  /// For FastLane::set_open. Once it has caught up in any shard, only a later run can stop its flags. Where it keeps no
  /// totals, that takes only a life.
  [[nodiscard]] bool may_flag() const { return may_flag_; }
  /// It has a life in a shard of which it keeps no totals.
  [[nodiscard]] bool only_publishes_somewhere();

 private:
  using Give = void (Publisher::*)(std::uint32_t variable, std::span<const Entry>);
  struct Shard {
    Shard(ShardedReplica& whole, Context& context, const Topics& topics, Time now);

    WholeView::Part part;
    bool keeps_totals;
    /// For publish(): the Publisher's word at the last poll, and the number that it will give the next call.
    std::atomic<bool> is_accepting{false};
    std::atomic<bool> is_idle{false};
    bool had_life = false;
    std::uint64_t next_call = 0;
    /// The entries of all calls that publish() has taken, that the Publisher has been given, and that are in updates.
    std::size_t called = 0;
    std::size_t given = 0;
    std::atomic<std::size_t> published{0};
    /// For deal().
    std::vector<Entry> dealt;
    Board board;
    ReplicaMachine machine;
  };

  bool all_publishers(const auto& holds) {
    return std::ranges::all_of(shards_, [&](Shard& shard) { return std::invoke(holds, shard.machine.publisher()); });
  }
  void deal(Give give, std::uint32_t variable, std::span<const Entry> entries);
  void take_expected_tick(Time now);
  void end_turn(Time now);

  Observer* host_;
  bool takes_updates_;
  std::uint32_t variables_;
  WholeView view_;
  std::deque<Shard> shards_;
  Handoff calls_;
  Time tick_due_ = kNever;
  bool may_flag_ = false;
};

}  // namespace tallycast
