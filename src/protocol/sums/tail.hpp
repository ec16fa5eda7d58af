// The updates that a replica which takes sums holds beyond its last rollup, while nothing can be saved.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/state/context.hpp"
#include "protocol/state/pages.hpp"
#include "protocol/sums/saved_vector.hpp"
#include "protocol/sums/segments.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast {

/// An unsaved update may exist nowhere else, so each is kept whole until a rollup has it, and other nodes can fetch it.
/// Their counts stay apart from the rolled totals, to which the next rollup must still apply.
class Tail {
 public:
  /// `rolled` is the vector of the rolled totals. All three must outlive it.
  Tail(const Context& context, const Segments& segments, const SavedVector& rolled);

  /// Keeps an update until its turn. False if it is not new, or there is no room.
  bool hold(const Update& update);
  /// Adds those whose turn has come, in their publishers' order. Returns nothing if there were none, and otherwise
  /// whether they had any counts.
  std::optional<bool> advance(Time now);
  /// Whether advance() may find any.
  [[nodiscard]] bool has_news() const { return has_news_; }
  /// Forgets those that still wait for their turn.
  void drop_early();
  /// Call when the rolled vector has moved.
  void drop_rolled(Time now);
  /// These streams are saved up to these marks.
  void note_saved(std::span<const Mark> marks, Time now);

  /// How far the rolled totals and the tail together have the stream.
  [[nodiscard]] std::uint64_t reached(const UpdateId& stream) const;
  /// The vector of both together, sorted, and its height.
  [[nodiscard]] std::vector<UpdateId> positions() const;
  [[nodiscard]] std::uint64_t height() const { return rolled_->height() + height_; }
  /// The ends of the streams that are not known to be saved that far.
  [[nodiscard]] std::vector<Mark> unsaved() const;
  /// All that it has ever added was on two disks before this. kNever while that is not known.
  [[nodiscard]] Time saved_at() const { return saved_at_; }
  /// Empty if it does not have the update.
  [[nodiscard]] Bytes find(const UpdateId& id) const;
  void add_to(std::uint32_t variable, std::span<const Key> keys, std::span<Counts> totals) const;

 private:
  struct Row {
    /// Those up to `through` have been added.
    std::map<std::uint64_t, Buffer> bodies;
    std::uint64_t through = 0;
    std::uint64_t saved = 0;
  };
  enum class Sign : std::uint8_t { kAdd, kSubtract };

  [[nodiscard]] bool has_turn(const Update& update) const;
  /// Returns whether it has any counts.
  bool count(const Update& update, Sign sign);
  /// Brings the figures that sum up the rows up to date.
  void review(Time now);

  const Context* context_;
  const Segments* segments_;
  const SavedVector* rolled_;
  /// By stream, whose number is zero.
  std::map<UpdateId, Row> rows_;
  /// These two exist only while there are rows.
  std::optional<Pages<Counts>> counts_;
  std::optional<OwnColumns> entries_;
  std::size_t bytes_ = 0;
  /// What it adds to the height of the rolled vector.
  std::uint64_t height_ = 0;
  Time saved_at_ = kLongAgo;
  bool has_news_ = false;
};

}  // namespace tallycast
