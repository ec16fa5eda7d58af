// Decides which keys are busy enough to be followed exactly.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::detect {

/// A leaky bucket for each key that passed the Watch lately, in a table of fixed size. A note costs one cache line.
/// Levels are shares of what the key's limit allows in a window. What a flood loses before it overflows its bucket is
/// at most the depth, the leak over a window and a tick, and one step: see docs/detection.md.
class Sieve {
 public:
  static constexpr float kDepth = 0.05F;
  /// For each window.
  static constexpr float kLeak = 1.0F / 32;

  explicit Sieve(Duration window) : ns_per_share_(static_cast<float>(window.count()) / kLeak), sets_(kSets) {}

  void prefetch(Key key) const { __builtin_prefetch(&sets_[index(key)], 1); }

  /// Adds to the key's bucket at the time `when` that the traffic passed. True if it overflows.
  bool note(Key key, float share, Time when) {
    if (share > kDepth) {
      return true;
    }
    const std::int64_t now = when.time_since_epoch().count();
    Bucket& bucket = find(key, now);
    bucket.empty_at = std::max(bucket.empty_at, now) + static_cast<std::int64_t>(share * ns_per_share_);
    return static_cast<float>(bucket.empty_at - now) > kDepth * ns_per_share_;
  }

 private:
  static constexpr unsigned kSetBits = 10;
  static constexpr std::size_t kSets = std::size_t{1} << kSetBits;

  struct Bucket {
    std::int64_t empty_at = std::numeric_limits<std::int64_t>::min();
    Key key{std::numeric_limits<std::uint32_t>::max()};
  };
  struct alignas(64) Set {
    std::array<Bucket, 4> buckets;
  };

  static std::size_t index(Key key) { return (raw(key) * 0x9E3779B1U) >> (32 - kSetBits); }

  /// A new key replaces the emptiest of four. A flood's bucket is rarely that, and it passes again within a
  /// millisecond.
  Bucket& find(Key key, std::int64_t now) {
    auto& buckets = sets_[index(key)].buckets;
    Bucket* emptiest = buckets.data();
    for (Bucket& bucket : buckets) {
      if (bucket.key == key) {
        return bucket;
      }
      emptiest = bucket.empty_at < emptiest->empty_at ? &bucket : emptiest;
    }
    *emptiest = {now, key};
    return *emptiest;
  }

  float ns_per_share_;
  std::vector<Set> sets_;
};

}  // namespace tallycast::detect
