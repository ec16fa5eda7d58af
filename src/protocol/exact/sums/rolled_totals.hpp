// The totals of a replica that takes sums.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/exact/ledger/outlet.hpp"
#include "protocol/exact/sums/rollup.hpp"
#include "protocol/exact/sums/saved_vector.hpp"
#include "protocol/exact/sums/segments.hpp"
#include "protocol/machine/machine.hpp"

namespace tallycast {

/// A rollup is adopted in one instant, and stays coded. A read folds the pages of its segments into the totals first,
/// so it sees whole rollups only. Most rollups are never folded at all, because the next starts from the same vector
/// and so takes its place. The others are folded a segment at a time.
class RolledTotals {
 public:
  /// `taken` has a flag for each segment.
  RolledTotals(Segments& segments, std::vector<bool> taken);

  /// Makes room for a rollup's keys, and returns its number of pages for each of the segments here.
  std::vector<std::uint16_t> make_room(const RollupHead& head);

  [[nodiscard]] bool takes(std::size_t segment) const { return taken_[segment]; }
  [[nodiscard]] bool takes_all() const { return std::ranges::count(taken_, false) == 0; }
  [[nodiscard]] const SavedVector& vector() const { return vector_; }
  [[nodiscard]] PagePool& pool() { return pool_; }

  /// The vector must lie within the rollup's two, and the rollup must have all pages of the segments that are taken.
  void adopt(Rollup rollup, const RollupHead& head);
  /// For the totals of a vector that covers this one.
  void replace(const Layout& layout, const Recount& totals);
  /// A rollup that was adopted lately.
  [[nodiscard]] Rollup* find(std::uint64_t id);

  void read(std::uint32_t variable, std::span<const Key> keys, std::span<Counts> totals);
  /// Does the first part of what a read of this key must do, so that the caller may pause. False if there was none.
  bool fold_for(std::uint32_t variable, Key key);
  /// All totals of a segment that is taken.
  std::span<const Counts> read(std::size_t segment);
  /// Folds the segments whose turn has come. Call at least once in sums::kNap.
  void work(Time now);
  /// Call before a page is kept. Fresh memory costs far more than folding does, so as the pool runs out, this folds the
  /// rollups that wait for that. While a whole rollup comes, which needs more room, that includes the latest.
  void spare_pool(bool whole_comes);

  /// The added variables that it takes, even if it does not take all. Set these before it has any totals.
  std::bitset<kMaxVariables> added;

 private:
  struct Adopted {
    Rollup rollup;
    bool whole = false;
    std::uint64_t from_digest = 0;
    /// One more than there are segments.
    std::vector<std::uint32_t> first_page;
  };

  /// Between two segments, while there is a rollup to fold.
  [[nodiscard]] Duration pause() const;
  void make_room(std::uint32_t variable, Key key);
  void drop_adopted();
  /// Folds the oldest rollup into one more segment, and drops it after the last.
  void fold_next();
  /// Up to the rollup with this number.
  void fold(std::size_t segment, std::uint64_t end);
  [[nodiscard]] std::uint64_t end() const { return dropped_ + adopted_.size(); }

  Segments* segments_;
  std::vector<bool> taken_;
  Pages<Counts> totals_;
  PagePool pool_;
  SavedVector vector_;
  /// Oldest first. They are numbered from `dropped_`.
  std::deque<Adopted> adopted_;
  std::uint64_t dropped_ = 0;
  /// By segment: the number of the first rollup that it lacks.
  std::vector<std::uint64_t> unfolded_;
  /// The next segment to fold the oldest rollup into.
  std::size_t cursor_ = 0;
  Time fold_due_ = kLongAgo;
};

}  // namespace tallycast
