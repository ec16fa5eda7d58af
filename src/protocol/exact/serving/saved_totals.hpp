// A witness's totals of saved updates, and the cuts that rollups are made from.
#pragma once

#include <array>
#include <span>

#include <functional>
#include "protocol/base/pages.hpp"
#include "protocol/exact/serving/feed.hpp"
#include "protocol/exact/serving/layer.hpp"
#include "protocol/exact/sums/saved_vector.hpp"
#include "protocol/exact/sums/segments.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast {

/// A cut takes no time: it only switches the array that updates are added to. The counts up to the cut are then swept
/// into the totals a segment at a time, while adding and reading go on.
class SavedTotals {
 public:
  /// It grows the segments when it meets a key that they lack. `finish_cut` must then sweep what is left of the last.
  SavedTotals(const Layout& layout, Segments& segments, std::function<void()> finish_cut);

  void add(const Update& update);
  /// Voids the last cut. The next rollup starts from the empty vector.
  void restart(const Recount& totals);
  [[nodiscard]] Counts get(std::uint32_t variable, Key key) const;
  /// Makes get() cheaper for these keys, if they are many.
  void prepare_read(std::uint32_t variable, std::span<const Key> keys);
  /// Rises whenever the totals change.
  [[nodiscard]] std::uint64_t version() const { return vector_.height(); }
  /// How many have been added.
  [[nodiscard]] std::uint64_t entries() const { return added_; }
  /// How many heartbeats of publishers that hold nothing back.
  [[nodiscard]] std::uint64_t empty_ticks() const { return empty_ticks_; }
  /// Of all keys together.
  [[nodiscard]] Counts sum() const { return sum_; }
  [[nodiscard]] const SavedVector& vector() const { return vector_; }

  /// Only once every segment of the last cut is swept. With `from_last_cut`, growth counts from there from now on.
  void cut(bool from_last_cut);
  /// Where a rollup for the last cut starts. It leads to vector() until the next update is added.
  [[nodiscard]] const SavedVector::Earlier& base() const { return base_; }

  struct Swept {
    /// At the cut.
    std::span<const Counts> totals;
    /// Since the base. The greatest value stands for any more.
    std::span<const Counts> growth;
  };
  /// Call once for each segment after a cut.
  Swept sweep(std::size_t segment);

  /// Holds the totals still for an image, and leaves no trace in the cuts. Only once the last cut is swept.
  void freeze();
  /// No cut may be made meanwhile.
  [[nodiscard]] bool is_frozen() const { return thawed_ < segments_->all().size(); }
  /// Appends the next segment, as it was frozen, to the image.
  void thaw(Buffer& image);

 private:
  void make_room(std::uint32_t variable, Key key);

  const Layout* layout_;
  Segments* segments_;
  std::function<void()> finish_cut_;
  Pages<Counts> totals_;
  Pages<Counts> growth_;
  std::array<Layer, 2> layers_;
  std::size_t live_ = 0;
  bool keeps_growth_ = false;
  /// The next segment to thaw.
  std::size_t thawed_ = SIZE_MAX;
  SavedVector vector_;
  SavedVector::Earlier cut_;
  /// By publisher: a life that `cut_` has, which spares the usual update a search.
  std::array<Life, kMaxReplicas> moved_{};
  SavedVector::Earlier base_;
  std::uint64_t added_ = 0;
  std::uint64_t empty_ticks_ = 0;
  Counts sum_;
  OwnColumns entries_;
};

}  // namespace tallycast
