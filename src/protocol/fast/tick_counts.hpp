// The counts of one variable in one tick, as a signal needs them.
#pragma once

#include <span>
#include <vector>

#include "protocol/fast/key_limits.hpp"
#include "protocol/replica/gatherer.hpp"

namespace tallycast {

/// Adding up a spray by key would take the processor from the tick, and a late tick has more keys still. So past a few
/// thousand keys, adds only queue, and are weighed in one row of a count-min sketch. Those in light buckets are then
/// left out, and no key can lack more than such a bucket holds.
class TickCounts {
 public:
  explicit TickCounts(std::uint32_t keys) : keys_(keys) {}

  void set_limits(KeyLimits limits);
  [[nodiscard]] const KeyLimits& limits() const { return limits_; }

  /// `share` is the weight of this replica's even share of a limit in the tick.
  void add(std::span<const Entry> entries, float share);
  /// Ends the adding. Returns one entry for each key that may matter and for each sum, in no set order.
  std::span<const Entry> finish(float share);
  /// Starts the next tick.
  void clear();

  [[nodiscard]] bool empty() const { return gathered_.empty(); }
  [[nodiscard]] Counts totals() const { return totals_; }
  /// The most weight that any key's entry lacks.
  [[nodiscard]] float lacking() const { return lacking_; }

 private:
  void sift(float share);

  std::uint32_t keys_;
  KeyLimits limits_;
  Gatherer gathered_;
  Counts totals_;
  /// By position.
  std::vector<Counts> sums_;
  std::vector<Entry> queued_;
  std::vector<float> buckets_;
  float lacking_ = 0;
};

}  // namespace tallycast
