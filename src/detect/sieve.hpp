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
/// Levels are shares of what the key's limit allows in a window.
///
/// What a key gathers before its bucket overflows is recalled afterwards, so the sieve can be coarse. Recall cannot
/// reach back through a long window, so there it is fine, and little is lost: see docs/detection.md.
class Sieve {
 public:
  explicit Sieve(Duration window)
      : depth_(window <= kRecalledWindow ? 0.2F : 0.05F),
        leak_(window <= kRecalledWindow ? 1.0F / 3 : 1.0F / 32),
        ns_per_share_(static_cast<float>(window.count()) / leak_),
        sets_(kSets) {}

  /// For each window.
  [[nodiscard]] float leak() const { return leak_; }

  /// Adds to the key's bucket at the time `when` that the traffic passed. True if it overflows.
  bool note(Key key, float share, Time when) {
    if (share > depth_) {
      return true;
    }
    const std::int64_t now = when.time_since_epoch().count();
    Bucket& bucket = find(key, now);
    bucket.empty_at = std::max(bucket.empty_at, now) + static_cast<std::int64_t>(share * ns_per_share_);
    return static_cast<float>(bucket.empty_at - now) > depth_ * ns_per_share_;
  }

 private:
  static constexpr Duration kRecalledWindow = std::chrono::milliseconds(40);
  static constexpr unsigned kSetBits = 8;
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

  float depth_;
  float leak_;
  float ns_per_share_;
  std::vector<Set> sets_;
};

}  // namespace tallycast::detect
