// Telling light entries from the rest without adding them up by key.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "protocol/replica/key_limits.hpp"
#include "protocol/state/search.hpp"

namespace tallycast {

/// A spray brings so many keys that gathering them would take the processor from the tick. This one row of a count-min
/// sketch fits the cache, and bounds what it has let through of any key, however many adds brought that.
class LightFilter {
 public:
  /// The most that has passed of any key.
  struct Passed {
    Counts counts;
    float weight = 0;
  };

  /// Gives `light` each entry after which all that has passed of its key still weighs no more than `level`, and `other`
  /// the rest.
  void sort(std::span<const Entry> entries, const KeyLimits& limits, float level, const auto& light,
            const auto& other) {
    if (std::exchange(offered_, offered_ + entries.size()) == 0) {
      buckets_.assign(size_, 0);
    }
    const std::span buckets(buckets_);
    Passed passed = passed_;
    for (const Entry& entry : entries) {
      std::uint32_t& bucket = buckets[(std::uint32_t{raw(entry.key) * kGolden} * buckets.size()) >> 32U];
      const std::uint32_t packed = bucket + small::pack(entry.counts.bytes, entry.counts.packets);
      const Counts sum = small::unpack(packed);
      const float weight = limits.weight({entry.key, sum});
      if ((packed & small::kCarries) != 0 || weight > level) {
        other(entry);
        continue;
      }
      bucket = packed;
      passed = {{std::max(passed.counts.bytes, sum.bytes), std::max(passed.counts.packets, sum.packets)},
                std::max(passed.weight, weight)};
      light(entry);
    }
    passed_ = passed;
  }

  /// Starts afresh, with a size that suits as many entries as it was just offered.
  Passed reset() {
    if (offered_ > 0) {
      size_ = std::clamp(std::bit_ceil(std::exchange(offered_, 0) / 4), kFewestBuckets, kMostBuckets);
    }
    return std::exchange(passed_, {});
  }

 private:
  static constexpr std::size_t kFewestBuckets = 1024;
  static constexpr std::size_t kMostBuckets = 65'536;

  std::vector<std::uint32_t> buckets_;
  std::size_t size_ = 8192;
  std::size_t offered_ = 0;
  Passed passed_;
};

}  // namespace tallycast
