// The library's entry point: a replica that a network function embeds.
#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "tallycast/adder.hpp"
#include "tallycast/cluster.hpp"
#include "tallycast/node.hpp"
#include "tallycast/observer.hpp"
#include "tallycast/rates.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// Totals together with their freshness. Stale ones can be had only by asking for them by name. A temporary gives
/// values where a named one gives references, so nothing that it gives can dangle.
class Reading {
 public:
  Reading(Freshness freshness, std::vector<Counts> totals, Time at = Clock::now())
      : freshness_(std::move(freshness)), totals_(std::move(totals)), at_(at) {}

  [[nodiscard]] const Freshness& freshness() const& { return freshness_; }
  [[nodiscard]] Freshness freshness() const&& { return freshness_; }
  /// The moment at which freshness() held. Whoever passes the totals on later should add the time since to their age.
  [[nodiscard]] Time at() const { return at_; }
  /// One total for each key asked for, or null if they are stale.
  [[nodiscard]] const std::vector<Counts>* if_fresh() const& { return freshness_.fresh ? &totals_ : nullptr; }
  [[nodiscard]] std::unique_ptr<std::vector<Counts>> if_fresh() const&& {
    return freshness_.fresh ? std::make_unique<std::vector<Counts>>(totals_) : nullptr;
  }
  /// Stale totals are a lower bound.
  [[nodiscard]] const std::vector<Counts>& even_if_stale() const& { return totals_; }
  [[nodiscard]] std::vector<Counts> even_if_stale() const&& { return totals_; }

 private:
  Freshness freshness_;
  std::vector<Counts> totals_;
  Time at_;
};

/// A std::optional whose `->` keeps a temporary a temporary. With the standard's, `read(keys)->even_if_stale()` would
/// refer into a Reading that has gone.
class OptionalReading : public std::optional<Reading> {
 public:
  class Temporary {
   public:
    explicit Temporary(const Reading& reading) : reading_(&reading) {}

    const Temporary* operator->() const { return this; }
    [[nodiscard]] Freshness freshness() const { return reading_->freshness(); }
    [[nodiscard]] Time at() const { return reading_->at(); }
    [[nodiscard]] auto if_fresh() const { return static_cast<const Reading&&>(*reading_).if_fresh(); }
    [[nodiscard]] std::vector<Counts> even_if_stale() const { return reading_->even_if_stale(); }

   private:
    const Reading* reading_;
  };

  using optional::optional;
  explicit OptionalReading(optional reading) : optional(std::move(reading)) {}

  const Reading* operator->() const& { return &value(); }
  Temporary operator->() const&& { return Temporary(value()); }
};

enum class Outcome : std::uint8_t {
  kSaved,
  /// Never applied anywhere.
  kRefused,
  /// The replica stopped or ran out of memory first, or this is the child of a fork(). All of the counts end up at
  /// every subscriber, or none at any.
  kUnknown,
};

struct PublishResult {
  Outcome outcome = Outcome::kRefused;
  /// When saved: one for each update that carried some of the counts.
  std::vector<Ack> acks;
  /// False if the counts enter only the totals: they had no times, were over 650 ms old, or spanned over 5 minutes.
  bool in_rates = false;
};

/// The most entries in one publish. Each node holds a publisher's unfinished one in memory, which takes up to 0.5 MiB.
inline constexpr std::size_t kMaxPublishEntries = 16'384;

/// One of the publishes into which Variable::publish_in_parts has split a call.
struct PublishPart {
  std::uint8_t shard = 0;
  /// The positions of its entries in the call, rising.
  std::vector<std::size_t> entries;
  std::future<PublishResult> result;
};

/// The most keys in one read from a witness. A longer read waits for a rollup.
inline constexpr std::size_t kMaxReadKeys = 16'384;

class ReplicaDriver;

/// A handle on a named array of counters. Cheap to copy, and valid while its replica lives. In the child of a fork(),
/// every method but index() throws Error.
class Variable {
 public:
  [[nodiscard]] std::uint32_t index() const { return index_; }
  /// It rises with Node::declare and Node::refresh_variables, for the variable's adders too.
  [[nodiscard]] std::uint32_t keys() const;
  [[nodiscard]] Topic topic_of(Key key) const;
  [[nodiscard]] bool subscribed(Key key) const;

  /// A new adder for one packet thread, owned by the replica. It can hold `queue` adds between two ticks before it
  /// falls back to a slower table.
  [[nodiscard]] Adder& make_adder(std::size_t queue = std::size_t{1} << 18U) const;
  /// For a packet thread that ends. What it has added is still published. Throws Error for another variable's adder.
  void free_adder(Adder& adder) const;

  /// Says which rates the application watches for. This replica's signals then leave out only the entries that are too
  /// light to hide such a rate. Without limits they have the largest. Give every replica the same, at any time and
  /// from any thread. Throws Error for a negative figure or a key out of range.
  void set_limits(const Limits& limits) const;
  /// Says that the counts that are about to be added are estimates from samples, each standing for up to this many
  /// packets. It takes no lock.
  void note_sampled(std::uint32_t packets) const;
  /// The same, with the bytes of the largest sampled packet. Use it if that may have over 1,500.
  void note_sampled(std::uint32_t packets, std::uint32_t largest_sample) const;
  /// Says that some of the present traffic will be in no rate, so that no meter calls this replica heard. A refused
  /// publish does so by itself. It takes no lock.
  void note_omitted() const;
  /// By the latest list of a meter, here or at an aggregator. Zero until there has been one.
  [[nodiscard]] Shortfall shortfall() const;

  /// Gives the counts that adders have taken, and that are not yet published, the keys that `move` returns. Those for
  /// which it returns no key in range are dropped. It must not throw, and no adder may be in use meanwhile.
  void move_held(const std::function<std::optional<Key>(Key)>& move) const;
  /// Takes these out of the same counts, as far as they are there. No adder may be in use meanwhile.
  void withdraw_held(std::span<const Entry> entries) const;

  /// Sends the counts after those of earlier calls: at once if those are few and saved, and otherwise with the next
  /// tick. They are saved, and can be read, all together or not at all. Refused at once while the replica is not
  /// registered in the keys' shard, has a full window of unsaved updates there, has one that no switch answers or that
  /// has been unsaved for 1 s, or must slow down for a queue, and while half a million entries wait for its tick. A
  /// lack of memory refuses it or throws std::bad_alloc, and adds nothing. Throws Error for a key out of range, keys of
  /// several shards, over kMaxPublishEntries entries, or counts that are negative(). With no times, the counts enter
  /// the totals but no rate.
  [[nodiscard]] std::future<PublishResult> publish(std::span<const Entry> entries) const;
  /// The same for counts that passed at unknown moments between two times. They prove a rate only in spans that hold
  /// both. Times that are yet to come count as now.
  [[nodiscard]] std::future<PublishResult> publish(std::span<const Entry> entries, Time from, Time to) const;
  /// Takes any number of entries in any shards, and makes as few publishes of them as it can. Each has its own outcome,
  /// so some may be saved and others not. Throws Error for a bad key or bad counts. If it throws, it has published
  /// nothing.
  [[nodiscard]] std::vector<PublishPart> publish_in_parts(std::span<const Entry> entries,
                                                          std::optional<Period> passed = std::nullopt) const;

  /// The keys of each shard are read at one instant, and the answer has the age of the oldest of those shards. Empty
  /// until the replica has caught up in all of them.
  /// Throws Error for a key that is out of range or not subscribed to, or a `max_age` that is not positive.
  /// With `max_age`, that takes the place of the cluster's freshness bound: a fresh answer then has every update that
  /// was saved longer ago.
  ///
  /// A replica that takes sums asks a witness, for at most kMaxReadKeys, and waits for the answer. If none comes in
  /// time it gives its own totals with their true age, or nothing if those might lack what an earlier answer had.
  /// For more keys it waits up to 2.5 s for its own totals to have all that was saved before the call, or half of
  /// `max_age` earlier. Inside an observer or Replica::exclusively it never waits.
  [[nodiscard]] OptionalReading read(std::span<const Key> keys, std::optional<Duration> max_age = {}) const;
  /// Like read(), but always from the replica's own memory, so it never waits for another node. With sums these totals
  /// are up to about 0.7 s old, or 2 s under the heaviest load. It gives nothing while they lack something that read()
  /// has shown, in any of the variable's keys in these shards.
  [[nodiscard]] OptionalReading read_local(std::span<const Key> keys, std::optional<Duration> max_age = {}) const;

  [[nodiscard]] Watch& watch() const;

 private:
  friend class Replica;
  Variable(ReplicaDriver& driver, std::uint32_t index) : driver_(&driver), index_(index) {}

  ProcessBound<ReplicaDriver*> driver_;
  std::uint32_t index_;
};

struct ReplicaOptions {
  /// The topics to subscribe to. Variable::topic_of gives that of an added variable. Absent: all, and those of
  /// variables that are added later. Empty: the replica only publishes, and keeps no totals.
  std::optional<std::vector<Topic>> topics;
  /// For an application that has yet to learn what its keys mean. What adders bring for a shard is held back, as in an
  /// outage, until Replica::release. Signals leave as usual.
  bool holds_counts = false;
};

/// How far a replica has applied one life of one publisher, with no hole.
using Position = UpdateId;

class Replica final : public Node {
 public:
  /// Binds the socket and takes the memory. Nothing is sent before start().
  Replica(const Cluster& cluster, std::uint16_t id, const ReplicaOptions& options = {});
  /// Unless stop() has been called, calls it with a limit of 2 s, and says on standard error if that gives false.
  ~Replica() override;

  /// Throws Error for an unknown name.
  [[nodiscard]] Variable variable(std::string_view name) const&;
  void variable(std::string_view name) const&& = delete;

  /// Call before start(). The observer must live until stop() has returned. Pass it as its own type, or it is taken to
  /// override on_tick.
  template <std::derived_from<Observer> Own>
  void observe(Own& observer) {
    add_observer(observer, Overrides::of(observer));
  }
  void observe(Observer& observer) { add_observer(observer, Overrides::of(observer)); }
  /// Call before start(). The replica then takes the signals of all replicas, and measures once it has caught up.
  /// Either may be destroyed first.
  void observe(RateMeter& meter);
  /// Gives `on_rates` each part of the aggregators' reports the moment it comes, once the replica has caught up,
  /// whether it takes sums or updates. Calls come from any of the replica's threads, one at a time. They must be short
  /// and must call nothing of the replica. Only exclusively() keeps them from running.
  void listen(RateCallback on_rates);
  /// Call before start(). `hook` is then called just before each tick ends, on the thread that sends the signals, for
  /// counts that must be fetched. It may use only adders and Variable::note_sampled, and must never wait.
  /// While some adder has never been marked, it is also called at the end of each 5 ms bin.
  void before_tick(std::function<void(Time due, Time now)> hook);
  void start();
  /// See ReplicaOptions::holds_counts. Throws Error for an unknown shard.
  void release(std::uint8_t shard);
  /// Says that the adders have all the counts that the application had by `time`. Once that is over 300 ms ago, answers
  /// name this replica as holding counts back. Until the first call they never do for this cause. It takes no lock.
  void note_added_until(Time time);
  /// Publishes what has been added, waits for it to be saved, and ends the threads. It gives up when a wait of `limit`
  /// has not made the backlog smaller. True if all was saved, including what adders took meanwhile, so end the packet
  /// threads first. From the start of the call no signal leaves, and neither on_tick nor before_tick is called.
  /// It is final. Do not call it from an observer or inside exclusively().
  bool stop(Duration limit);

  /// In every shard. Until then, only the keys of shards in which it has caught up can be read.
  [[nodiscard]] bool caught_up() const;
  [[nodiscard]] bool caught_up_in_any_shard() const;
  [[nodiscard]] Freshness freshness() const;
  /// The replica's vector, sorted. Full subscribers with equal vectors have equal totals.
  [[nodiscard]] std::vector<Position> positions() const;

  /// Runs `work` on the caller's thread while the replica's own stand still, so it may touch observers and meters.
  /// No signal leaves meanwhile, so keep it short and rare.
  void exclusively(const std::function<void()>& work) const;

 private:
  void add_observer(Observer& observer, Overrides overrides);

  ProcessBound<ReplicaDriver*> self_;
};

}  // namespace tallycast
