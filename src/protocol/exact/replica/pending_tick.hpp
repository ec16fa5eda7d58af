// Turning all that a replica has yet to publish into the contents of one tick's updates.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "protocol/exact/replica/held_counts.hpp"
#include "protocol/fast/ingress/gatherer.hpp"
#include "protocol/machine/budget.hpp"
#include "protocol/machine/context.hpp"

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
    /// Where its block is: see block_of().
    std::size_t block_at = 0;
    std::size_t block_bytes = 0;
    Time begin;
    /// The entries were held back, at some time since `begin`.
    bool drained = false;
    /// As in PublishedUpdate.
    std::uint64_t first_call = 0;
    std::uint64_t end_call = 0;
    /// As in UpdateHeader.
    std::uint16_t rest = 0;
  };
  struct Pieces {
    /// In the order in which they must be numbered.
    std::vector<Piece> all;
    /// With more room there would have been more.
    bool wanted_more = false;
  };

  explicit PendingTick(Context& context);

  /// Call it before giving it a key or a variable that the cluster was not founded with.
  void grow(std::uint32_t variable, std::uint32_t keys);
  /// The tick whose counts are about to be added has room for this many frames.
  void prepare(std::size_t room);
  void add(std::uint32_t variable, std::span<const Entry> entries);
  /// The same with no copy. The keys must rise, and the entries must stay valid as long as this tick's pieces.
  void lend(std::uint32_t variable, std::span<const Entry> entries);
  /// Adds the entries of a call, at most kMaxPublishEntries, which are never held back. Its pieces follow each other,
  /// and those of the variable's earlier calls. Returns its number.
  std::uint64_t add_call(std::uint32_t variable, std::span<const Entry> entries);
  void hold(std::uint32_t variable, std::span<const Entry> entries) { variables_[variable].held.add(entries); }
  /// Removes and returns what add() and hold() have brought and is in no piece yet, for up to `most` keys.
  std::vector<Entry> take_back(std::uint32_t variable, std::size_t most = SIZE_MAX);
  /// Ends the tick that spans from `begin` to `now`. The pieces stay valid until the next call. Only calls
  /// make them more than the room.
  Pieces& take(Time begin, Time now);
  /// The same for the calls alone, between two ticks.
  Pieces& take_only_calls(Time begin, Time now);
  [[nodiscard]] Bytes block_of(const Piece& piece) const {
    return Bytes(blocks_).subspan(piece.block_at, piece.block_bytes);
  }

  [[nodiscard]] bool empty() const;
  /// How many keys have counts that are held back.
  [[nodiscard]] std::size_t held() const;
  [[nodiscard]] bool holds_back(std::uint32_t variable) const { return variables_[variable].held.size() > 0; }
  [[nodiscard]] bool has_calls() const { return !calls_.empty(); }
  [[nodiscard]] std::size_t calls() const { return calls_.size(); }
  /// A topic for a heartbeat. While counts are held back, it is one that all who miss them get.
  [[nodiscard]] Piece heartbeat(Time begin) const;

 private:
  struct Variable {
    explicit Variable(std::uint32_t keys) : held(keys) {}
    [[nodiscard]] std::size_t size() const { return gathered.adds().size() + held.size(); }

    Gatherer gathered;
    HeldCounts held;
    Time held_since = kNever;
    /// What the last tick took out of `held`.
    std::vector<Entry> drained;
    Time served_at = kLongAgo;
  };

  struct Call {
    std::uint32_t variable = 0;
    /// Where its entries end in `called_`.
    std::size_t end = 0;
  };

  /// Holds back those that the tick cannot have room for, and returns the others.
  std::span<const Entry> hold_excess(Variable& variable, std::span<const Entry> entries) const;
  void take_calls(Time begin, Pieces& pieces, Time now);
  /// Appends pieces that are like `model`, until there are `end` in all, and returns the entries that are left.
  std::span<const Entry> cut_up(std::span<const Entry> entries, const Piece& model, std::size_t end, Pieces& pieces,
                                Time now);
  /// The topic that all of a variable's subscribers get.
  [[nodiscard]] Topic shared_topic(std::uint32_t variable) const;
  /// Whether the entries may go under their own topics, which takes a frame for each.
  bool affords_topics(std::uint32_t variable, std::span<const Entry> entries, std::size_t room, Pieces& pieces,
                      Time now);
  /// These two append pieces that are like `model`, until there are `end` in all.
  void take_gathered(const Piece& model, std::size_t end, Pieces& pieces, Time now);
  void take_held(const Piece& model, std::size_t end, std::vector<Piece>& pieces);
  /// Puts as many of the first entries into the piece as a frame holds, and returns how many.
  std::size_t encode(std::span<const Entry> entries, Piece& piece);

  Context* context_;
  std::deque<Variable> variables_;
  std::vector<Call> calls_;
  std::vector<Entry> called_;
  /// The number of the first of `calls_`.
  std::uint64_t next_call_ = 0;
  Gatherer call_gatherer_;
  /// What the last tick's pieces of calls point into.
  std::vector<Entry> taken_calls_;
  /// These three are kept for the sake of their memory.
  Pieces pieces_;
  Buffer blocks_;
  std::vector<std::uint32_t> order_;
  std::size_t room_ = 0;
  /// Frames that are spent on keeping topics apart.
  Budget topic_frames_;
};

}  // namespace tallycast
