// The counts that a witness has added between two cuts.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/exact/sums/segments.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast {

/// Adding each entry at once would miss the cache nearly every time. So entries wait in a bucket for their segment,
/// which a read searches. When it is full they go into packed residuals, and a full one spills into counts.
class Layer {
 public:
  explicit Layer(const Segments& segments);

  void add(std::uint32_t variable, const Columns& entries, Instructions instructions = best_instructions());
  [[nodiscard]] Counts get(std::uint32_t variable, Key key) const;
  /// Takes a segment's counts out, and adds them to `totals` and `growth`, which stops at the greatest value.
  void move(std::size_t segment, std::span<Counts> totals, std::span<Counts> growth);
  /// The same, but adds them to `totals` and to another layer.
  void move(std::size_t segment, std::span<Counts> totals, Layer& to);
  /// Makes the reading of many of a segment's keys cheaper.
  void empty_bucket(std::size_t segment);
  void clear();
  /// Follows a growth of the segments, before which every bucket must have been emptied.
  void grow(const Segments::Gap& gap);

 private:
  /// A block's keys mostly rise, so several in a row go to one bucket. `starts` ends with the number of entries.
  void add_runs(std::size_t first_segment, const Columns& entries, std::span<const std::uint32_t> starts);
  void spill(std::uint32_t place, Counts added);

  const Segments* segments_;
  std::size_t bucket_size_;
  /// The buckets, end to end: keys within their segments, and packed counts.
  Pages<std::uint16_t> waiting_keys_;
  Pages<std::uint32_t> waiting_counts_;
  /// By segment: where its bucket's next entry goes.
  std::vector<std::uint32_t> ends_;
  Pages<std::uint32_t> residuals_;
  Pages<Counts> counts_;
  /// Places at which the sum may have passed 2^64.
  absl::flat_hash_set<std::uint32_t> wrapped_;
};

}  // namespace tallycast
