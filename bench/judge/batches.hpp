// When a publisher had sent all of each tick. It takes nobody's word for what is held back: a tick is out once the sum
// of the updates equals the sum of what was fed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "bench/judge/evidence.hpp"

namespace tallycast::bench {

/// The feeds after `before` and up to `feed`, which one update completed. Held counts leave in no set order, so the
/// ticks of a hold all end with it.
struct Batch {
  std::uint32_t before = 0;
  std::uint32_t feed = 0;
  /// That update's position.
  std::size_t last = 0;
};

std::vector<Batch> batches_of(const Stream& stream);

/// From each feed whose counts for the shard were not all out a tick later, until they were, or kNever.
std::vector<Interval> holds_of(const LifeEvidence& life, std::size_t shard);

}  // namespace tallycast::bench
