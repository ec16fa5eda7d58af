// The set of updates that a node has applied, and the sums of those that are saved.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/exact/ledger/outlet.hpp"
#include "protocol/exact/ledger/retained.hpp"
#include "protocol/exact/ledger/streams.hpp"
#include "protocol/exact/ledger/totals.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// Applies each update once, in its publisher's order. The set only grows. An update that is applied is kept
/// whole, and is added to the totals only once two disks are known to hold it.
///
/// The updates of one call are applied together, once all have come. So no vector, disk or image ever has a part of a
/// call, and one that its publisher left unfinished is forgotten like any update behind a hole. model/calls.pml checks
/// it.
class Ledger {
 public:
  class Listener {
   public:
    virtual void on_applied(Stream& stream, const Update& update, Time now) = 0;
    /// Its `entries` have been added to `totals`. Only for subscribed topics, and not with an outlet.
    virtual void on_summed(Stream& /*stream*/, const Update& /*update*/, std::uint32_t /*entries*/, Time /*now*/) {}
    virtual ~Listener() = default;
  };

  /// `topics` has a flag for each topic, or is empty for all. With an outlet, which must outlive it, it has no
  /// `totals`.
  Ledger(Context& context, Listener& listener, std::size_t retain_bytes, std::vector<bool> topics,
         Outlet* to_outlet = nullptr);

  /// Starts fetching into the cache what the updates of a train will touch. Nothing in it need be valid.
  void anticipate(Bytes train, std::size_t segment) const;
  void anticipate(NodeId sender) const {
    const std::size_t publisher = std::min<std::size_t>(index_of(sender), heard_.size() - 1);
    streams.prefetch(publisher);
    __builtin_prefetch(&heard_[publisher], 1);
  }
  /// Applies the update if it is next in its stream, holds it if it is early, and drops it if it is old.
  /// A repaired update came at least `late` after its multicast did.
  void accept(const Update& update, Time now, Duration late = {});
  /// Notes which updates a partial subscriber need not wait for. It passes one only once that is saved. Otherwise it
  /// could apply the next, which a full subscriber never can if the publisher dies and the one between is lost.
  /// Only then does the manifest, which should have arrived at `when`, count as word from its publisher.
  void accept(const Manifest& manifest, Time now, Time when = kLongAgo);
  /// The stream exists up to `number`, and `source` has it.
  void want(Stream& stream, std::uint64_t number, std::optional<NodeId> source, Time now);
  /// Two disks hold the stream up to `number`. Any node but a witness may then drop those bodies.
  void save(Stream& stream, std::uint64_t number, Time now);
  /// The same, but it leaves the summing to sum_due().
  void save_soon(Stream& stream, std::uint64_t number) {
    if (number > stream.saved) {
      note_saved(stream, number);
      make_due(stream);
    }
  }
  /// Adds to the totals what has been left for it. It takes the updates in the order in which they came, which is that
  /// of their memory, and stops after `most_bytes` of them. Returns whether more is left.
  bool sum_due(Time now, std::size_t most_bytes = SIZE_MAX);
  /// Lets this much wait for its turn, if that is more than usual. The room shrinks again only when most is free.
  void make_room(std::size_t bytes);
  /// Forgets the early updates up to `number`.
  void drop_early(Stream& stream, std::uint64_t number);
  /// Forgets what the stream was waiting for.
  void give_up(Stream& stream);
  /// Applies whatever was held and now has its turn.
  void drain(Stream& stream, Time now);
  /// For after an image. It also sums all that is saved.
  void drain_all(Time now);
  /// Retires the past lives that are saved to their ends, and of which this node has nothing left to store or fetch.
  void retire_lives();

  [[nodiscard]] const Layout& layout() const { return context_->layout; }
  [[nodiscard]] bool well_formed(const Update& update) const {
    return Streams::valid(update.header.id) && raw(update.frame.topic()) < context_->layout.all_topics();
  }
  /// Whether so much waits behind holes that repair is not keeping up.
  [[nodiscard]] bool is_clogged() const { return held_bytes_ > usual_room_ / 8; }
  [[nodiscard]] bool partial() const { return !topics_.empty(); }
  /// A variable's catch-all topic comes with any of its others.
  [[nodiscard]] bool subscribed(Topic topic) const { return topics_.empty() || topics_[raw(topic)]; }
  /// `when` is when its word should have arrived. What waited in a socket through a pause is no sign of life now.
  void hear(std::uint16_t publisher, Time when);
  /// A frame of the publisher's was stamped then. That shows that it has run, but not how lately.
  void glimpse(std::uint16_t publisher, Time when) { glimpsed_[publisher] = std::max(seen(publisher), when); }
  /// When it was last heard or glimpsed.
  [[nodiscard]] Time seen(std::size_t publisher) const {
    const auto found = glimpsed_.find(publisher);
    return std::max(heard(publisher), found == glimpsed_.end() ? kLongAgo : found->second);
  }
  /// When the publisher was last heard from. That is kLongAgo for all from heard_below() on.
  [[nodiscard]] Time heard(std::size_t publisher) const {
    return publisher < heard_.size() ? heard_[publisher] : kLongAgo;
  }
  [[nodiscard]] std::size_t heard_below() const { return heard_.size(); }
  /// A snapshot has brought updates whose flags are unknown, so the publisher counts as silent until its next.
  void forget_word(const Stream& stream);
  /// The publishers whose last update said that they hold counts back, unless they have been silent since.
  [[nodiscard]] std::vector<std::uint16_t> holding(Time now) const;
  /// Whether the update that is being applied has taken its publisher off that list.
  [[nodiscard]] bool has_ended_holding() const { return has_ended_holding_; }

  /// Makes them if the variable is new to this node. Not with an outlet.
  Totals& totals_of(std::uint32_t variable);

  Streams streams;
  Retained retained;
  /// By variable, up to the last that it has met.
  std::deque<Totals> totals;
  Outlet* const outlet;
  /// Streams that have had wanted > through. Whoever repairs them takes them off.
  std::vector<Stream*> lagging;
  /// When the room for early updates is full, the oldest go. They are the ones that a snapshot will bring.
  bool keeps_newest = false;
  /// The earlier updates that a new one calls saved are left to sum_due() as well.
  bool sums_in_turns = false;

 private:
  struct Word {
    Time when = kLongAgo;
    bool holding = false;
  };

  void set_holding(const Stream& stream, bool holding, Time now);
  void note_saved(Stream& stream, std::uint64_t number);
  void make_due(Stream& stream) {
    if (!std::exchange(stream.is_due, true)) {
      due_.push_back(&stream);
    }
  }
  /// Returns false if it had to stop.
  bool sum_in_order(std::size_t& bytes_left, Time now);
  /// Adds to the totals what is both applied and saved.
  void sum(Stream& stream, Time now);
  /// Where the totals may stop, once the stream is known to be saved up to `end`.
  std::uint64_t end_of_call(Stream& stream, std::uint64_t end);
  /// Whether all of the call has come, which is next in turn and ends at `last`.
  bool gather(Stream& stream, std::uint64_t last, Time now);
  void merge(Stream& stream, Bytes body, Time now);
  void pass_over(Stream& stream, Time now);
  bool has_turn(const Stream& stream, const Update& update, Time now);
  void apply(Stream& stream, const Update& update, Time now);
  void hold(Stream& stream, std::uint64_t number, Bytes frame, Time now);
  /// Returns whether the update may wait, once it has dropped what matters less.
  bool find_room(Stream& stream, std::uint64_t number, Bytes frame);
  void displace_later(Stream& stream, std::uint64_t number, std::size_t bytes);
  bool drain_one(Stream& stream, Time now);

  Context* context_;
  Listener* listener_;
  std::vector<bool> topics_;
  std::vector<Stream*> due_;
  /// Kept for its memory.
  Retained::Found bodies_;
  /// Of early updates.
  std::size_t held_bytes_ = 0;
  std::size_t usual_room_;
  std::size_t most_held_bytes_;
  std::vector<Time> heard_;
  /// By publisher: its latest manifest.
  std::map<std::uint16_t, Word> announced_;
  /// By publisher, and the latest of them all, which spares the usual update a look at its own.
  std::vector<Time> holding_until_;
  std::map<std::size_t, Time> glimpsed_;
  Time any_holding_until_ = kLongAgo;
  bool has_ended_holding_ = false;
};

}  // namespace tallycast
