// Turning all that a replica has yet to publish into the contents of one tick's updates.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "protocol/replica/gatherer.hpp"
#include "protocol/replica/held_counts.hpp"
#include "protocol/state/budget.hpp"
#include "protocol/state/context.hpp"

namespace tallycast {

/// What does not fit a tick's frames is held back. While a variable has counts held back, its new ones join them, and
/// the tick's frames are filled from all of them alike. Nothing is dropped, and memory is bounded by the number of
/// keys.
class PendingTick {
 public:
  /// The contents of one update.
  struct Piece {
    std::uint32_t variable = 0;
    Topic topic{};
    std::span<const Entry> entries;
    Buffer block;
    Time begin;
    /// The entries were held back, at some time since `begin`.
    bool drained = false;
  };
  struct Pieces {
    /// The largest come first: a switch sorts each batch that way, and would otherwise reorder them.
    std::vector<Piece> all;
    /// With more room there would have been more.
    bool wanted_more = false;
  };

  explicit PendingTick(Context& context);

  /// The tick whose counts are about to be added has room for this many frames.
  void prepare(std::size_t room) { room_ = room; }
  void add(std::uint32_t variable, std::span<const Entry> entries);
  /// Adds an entry that is never held back, and so keeps its place in the publisher's order.
  void add_in_order(std::uint32_t variable, const Entry& entry);
  /// Ends the tick that spans from `begin` to `now`. The pieces stay valid until the next call. Only entries in order
  /// make them more than the room.
  Pieces take(Time begin, Time now);

  [[nodiscard]] bool empty() const;
  /// How many keys have counts that are held back.
  [[nodiscard]] std::size_t held() const;
  [[nodiscard]] bool has_in_order() const;
  /// A topic for a heartbeat. While counts are held back, it is one that all who miss them get.
  [[nodiscard]] Piece heartbeat(Time begin) const;

 private:
  struct Variable {
    explicit Variable(std::uint32_t keys) : held(keys) {}
    [[nodiscard]] std::size_t size() const { return gathered.entries().size() + held.size(); }

    Gatherer gathered;
    bool has_in_order = false;
    HeldCounts held;
    Time held_since = kNever;
    /// What the last tick took out of `held`.
    std::vector<Entry> drained;
    Time served_at = kLongAgo;
  };

  /// The topic that all of a variable's subscribers get.
  [[nodiscard]] Topic shared_topic(std::uint32_t variable) const;
  /// Whether the entries may go under their own topics, which takes a frame for each.
  bool affords_topics(std::uint32_t variable, std::span<const Entry> entries, std::size_t room, Pieces& pieces,
                      Time now);
  /// These two append pieces that are like `model`, until there are `end` in all.
  void take_gathered(const Piece& model, std::size_t end, Pieces& pieces, Time now);
  void take_held(const Piece& model, std::size_t end, std::vector<Piece>& pieces);
  /// Puts as many of the first entries into the piece as a frame holds, and returns how many.
  std::size_t encode(std::span<const Entry> entries, Piece& piece) const;

  Context* context_;
  std::deque<Variable> variables_;
  std::size_t room_ = 0;
  /// Frames that are spent on keeping topics apart.
  Budget topic_frames_;
};

}  // namespace tallycast
