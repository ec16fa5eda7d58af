// Turning all that a replica has yet to publish into the contents of one tick's updates.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "protocol/replica/pending_counts.hpp"
#include "protocol/state/budget.hpp"
#include "protocol/state/context.hpp"

namespace tallycast {

class PendingTick {
 public:
  /// The contents of one update.
  struct Piece {
    std::uint32_t variable = 0;
    Topic topic{};
    std::span<const Entry> entries;
    Buffer block;
    Time begin;
    /// As in its header.
    std::uint8_t flags = 0;
    Cut cut;
    std::uint32_t sampling = 1;
  };
  struct Pieces {
    /// The largest come first: a switch sorts each batch that way, and would otherwise reorder them.
    std::vector<Piece> all;
    /// How much of the quota's paced part they use.
    std::size_t paced = 0;
  };

  explicit PendingTick(Context& context);

  [[nodiscard]] PendingCounts& of(std::uint32_t variable) { return variables_[variable].counts; }
  [[nodiscard]] bool empty() const;
  /// How many keys have counts that are held back.
  [[nodiscard]] std::size_t held() const;
  [[nodiscard]] bool has_in_order() const;

  /// Call before the counts of a tick that lasted `span` are added.
  void prepare(const Quota& quota, Duration span);
  /// Ends the tick that spans from `begin` to `now`. The pieces stay valid until the next cut. A variable whose counts
  /// are held back has a piece that says so, even without entries, if the quota has a paced part or the tick `beats`.
  Pieces cut(const Quota& quota, bool beats, Time begin, Time now);

 private:
  struct Variable {
    explicit Variable(std::uint32_t keys) : counts(keys) {}
    PendingCounts counts;
    /// What its last update said.
    bool holding = false;
  };

  /// The topic that all of a variable's subscribers get.
  [[nodiscard]] Topic shared_topic(std::uint32_t variable) const;
  /// Whether the entries may go under their own topics, which takes a frame for each.
  bool affords_topics(std::uint32_t variable, std::span<const Entry> entries, Time now);
  /// Appends pieces that are like `model`.
  void encode(const Piece& model, std::span<const Entry> entries, bool shared, std::vector<Piece>& pieces) const;

  Context* context_;
  std::deque<Variable> variables_;
  /// Frames that are spent on keeping topics apart.
  Budget frames_;
};

}  // namespace tallycast
