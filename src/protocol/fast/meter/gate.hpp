// Picks the keys whose coarse counts are worth keeping as evidence.
#pragma once

#include <algorithm>
#include <bit>

#include "protocol/base/pages.hpp"
#include "tallycast/types.hpp"

namespace tallycast::rates {

/// Counts that no window holds warm no cell, and evidence for every key would take too much memory. So each key has a
/// leaky bucket, kept as the time at which it will be empty. Keys that share one only pass sooner.
class Gate {
 public:
  /// Traffic under this part of its limit is never evidence. A flood that begins loses up to this part of what the
  /// limit allows in one interval, and a quarter of what it allows in a window.
  static constexpr int kLeakedPart = 16;

  /// While evidence is short of room, that part is this.
  static constexpr int kLeakedPartInCrowd = 2;

  /// No two of its keys differ only in the low `skipped_bits`.
  explicit Gate(std::uint32_t keys, unsigned skipped_bits = 0)
      : skipped_bits_(skipped_bits),
        empty_at_(std::bit_ceil(std::clamp(keys, kFewestBuckets, kMostBuckets)) >> skipped_bits, Touch::kInBulk) {}

  void prefetch(Key key) const { __builtin_prefetch(&bucket_of(key), 1); }
  /// For counts that are `share` of what the key's limit allows in one window.
  bool passes(Key key, float share, Duration window, Duration interval, Time now, int part = kLeakedPart) {
    return overflows(key, window * (double{share} * part), interval + (window * part / 4), now);
  }
  /// Pours in what takes the time of `load` to leak out, unless the bucket would then hold more than `depth`.
  bool overflows(Key key, std::chrono::duration<double> load, Duration depth, Time now) {
    Time& empty_at = bucket_of(key);
    const auto level = std::max(empty_at - now, Duration{}) + load;
    empty_at = level > depth ? empty_at : now + std::chrono::duration_cast<Duration>(level);
    return level > depth;
  }

 private:
  static constexpr std::uint32_t kFewestBuckets = 1U << 16U;
  static constexpr std::uint32_t kMostBuckets = 1U << 22U;

  [[nodiscard]] Time& bucket_of(Key key) const {
    return empty_at_[(raw(key) >> skipped_bits_) & (empty_at_.size() - 1)];
  }

  unsigned skipped_bits_;
  Pages<Time> empty_at_;
};

}  // namespace tallycast::rates
