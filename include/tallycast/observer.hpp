// How an application follows a replica's work.
#pragma once

#include <concepts>
#include <cstdint>
#include <optional>
#include <span>
#include <type_traits>
#include <typeinfo>
#include <vector>

#include "tallycast/limits.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// How current a replica's totals are at the moment of an answer.
struct ShardAge {
  std::uint8_t shard = 0;
  std::optional<Duration> age;
};

struct Freshness {
  bool fresh = false;
  /// The totals hold every update that was saved longer ago than this. Empty when nothing can be proved.
  std::optional<Duration> age;
  /// Replicas that have published nothing lately, not even a heartbeat. Their traffic is not in the totals.
  std::vector<std::uint16_t> silent_publishers;
  /// Replicas that hold counts back, because of overload or after an outage. Those counts are not in the totals yet.
  std::vector<std::uint16_t> holding_publishers;
  /// In a cluster of several shards: those that make the answer stale, and the age of each that it draws on. The totals
  /// of keys in other shards are fresh. See Cluster::shard_of.
  std::vector<std::uint8_t> stale_shards;
  std::vector<ShardAge> shard_ages;
};

/// An update that is saved, and has just been merged into the totals.
struct AppliedUpdate {
  UpdateId id;
  /// The variable's position in Cluster::variables.
  std::uint32_t variable = 0;
  Topic topic{};
  /// When its traffic passed, on this node's clock, however late the update came. `begin` is before `end`.
  Time begin;
  Time end;
  /// Usually `begin`. Later if the estimate of the publisher's clock moved back: its earlier ticks have been placed up
  /// to here, so a rate should leave out the part of the span before it. May be past `end`.
  Time unseen_from;
  /// The end of the span on the publisher's own clock.
  Time publisher_end;
  /// How many entries were merged, and all of them added up.
  std::uint32_t size = 0;
  Counts sum;
  /// The entries that the variable's Watch lets through. Valid during the call.
  std::span<const Entry> entries;
  /// Its counts were held back, and passed at unknown times in the span. Only a rate over the whole span may include
  /// them, so `unseen_from` is at least `end`.
  bool drained = false;
  /// Its publish has further updates, which are merged before any other thread can read. A read from within this call
  /// lacks them.
  bool goes_on = false;
};

/// An update that has just been made. Only a replica that takes updates always tells of it before sending it.
struct PublishedUpdate {
  UpdateId id;
  std::uint32_t variable = 0;
  Topic topic{};
  Time begin;
  Time end;
  /// In key order. Every count that is added appears in exactly one update. A heartbeat has none.
  std::span<const Entry> entries;
  /// Its counts were held back at some time since `begin`.
  bool drained = false;
  /// The calls of Variable::publish in this shard are numbered from 0. Its counts are from this half-open range of
  /// them, which is empty for the counts of adders.
  std::uint64_t first_call = 0;
  std::uint64_t end_call = 0;
};

/// A rollup that a replica which takes sums has just adopted, or a peer's totals while no witness answers.
struct AppliedRollup {
  /// Whether the sum of all keys has changed, those that the replica does not take included. It is also set
  /// when the replica has just caught up in a shard, whose keys could not be read before.
  bool changed = false;
};

struct RateReport;

/// For Watch::set_step: no entry passes unless its key is marked.
inline constexpr Counts kNoEntries{UINT64_MAX, UINT64_MAX};

/// Chooses which entries of one variable reach Observer::on_applied. By default all do, which doubles a merge's cost.
/// Use it only inside an Observer's calls or Replica::exclusively.
class Watch {
 public:
  /// From now on, unmarked keys are sampled by size: an entry passes with a chance of its bytes over the step's, or its
  /// packets over the step's, whichever is more. So an entry as large as the step always passes, and a key passes about
  /// once for each step that it gathers, at nearly even intervals.
  virtual void set_step(Counts step) = 0;
  /// Every entry of a marked key is passed. Marks outlast a snapshot.
  virtual void mark(Key key) = 0;
  virtual void unmark(Key key) = 0;

  virtual ~Watch() = default;
};

/// All calls come from the replica's one thread, which merges nothing meanwhile: keep them short. They may use Adder,
/// Watch and the replica's const methods. They must not throw.
class Observer {
 public:
  /// A tick that was scheduled for `due` is being cut at `now`. Counts added during this call are part of it.
  /// Calls go on whatever the state of saving. Counts that cannot be published yet carry forward.
  /// Overriding this makes each signal wait for the replica's first thread, which Replica::before_tick does not.
  virtual void on_tick(Time /*due*/, Time /*now*/) {}
  virtual void on_published(const PublishedUpdate& /*update*/) {}
  /// Called once for each of this life's updates, in order.
  virtual void on_saved(const Ack& /*ack*/, Time /*now*/) {}
  /// Called for each update of a subscribed topic, heartbeats too, in each publisher's order, once caught up.
  virtual void on_applied(const AppliedUpdate& /*update*/, Time /*now*/) {}
  /// The totals jumped ahead by updates that are not reported one by one, so read them again. It is called when the
  /// replica has caught up in a shard, before any on_applied of that shard, and after each later snapshot. Keys of a
  /// shard that has yet to catch up cannot be read, and get a call of their own.
  virtual void on_snapshot(Time /*now*/) {}
  /// At a replica that takes sums, in place of on_applied and on_snapshot.
  virtual void on_rollup(const AppliedRollup& /*rollup*/, Time /*now*/) {}
  /// At a replica that takes sums: part of an aggregator's report. It comes with the next tick, and Replica::listen
  /// gets it at once.
  virtual void on_rates(const RateReport& /*report*/, Time /*now*/) {}
  /// Whether the observer does its job without on_applied. A replica that takes sums refuses one that does not.
  [[nodiscard]] virtual bool works_with_sums() const { return false; }
  /// If this is true of all its observers, a replica that takes no updates calls on_published, on_saved and on_turn
  /// on the real-time thread that publishes, which saves a wake-up in each tick. One that takes many may call them on a
  /// thread that reads, which keeps answers fresh. Calls still come one at a time. It is off because they must then
  /// never wait, and call nothing of the replica: turn it on if they do not. See journal/one-owner.md.
  [[nodiscard]] virtual bool is_prompt() const { return false; }
  /// Ends each turn of the replica's loop: at least once a tick, and after every batch of updates.
  virtual void on_turn(Time /*now*/) {}

  virtual ~Observer() = default;
};

/// The methods that an observer may override, of those that cost a replica work even if they do nothing.
struct Overrides {
  bool on_tick = true;
  bool on_rates = true;

  /// Only an observer's own type can rule a method out.
  template <std::derived_from<Observer> Own>
  static Overrides of([[maybe_unused]] const Own& observer) {
    constexpr bool kInheritsTick =
        requires { requires std::same_as<decltype(&Own::on_tick), decltype(&Observer::on_tick)>; };
    constexpr bool kInheritsRates =
        requires { requires std::same_as<decltype(&Own::on_rates), decltype(&Observer::on_rates)>; };
#ifdef __cpp_rtti
    const bool is_own_type = typeid(observer) == typeid(Own);
#else
    const bool is_own_type = std::is_final_v<Own>;
#endif
    return is_own_type ? Overrides{!kInheritsTick, !kInheritsRates} : Overrides{};
  }
};

}  // namespace tallycast
