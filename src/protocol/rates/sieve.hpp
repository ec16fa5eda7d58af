// Decides which keys are busy enough to be followed exactly.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::rates {

/// A leaky bucket for each key that passed the sampler lately, in a table that grows when it is crowded.
/// A note costs one cache line.
/// Levels are shares of what the key's limit allows in a window.
///
/// What a key gathers before its bucket overflows is recalled afterwards, so the sieve can be coarse. Recall cannot
/// reach back through a long window, so there it is fine, and little is lost: see docs/detection.md.
class Sieve {
 public:
  static constexpr Duration kRecalledWindow = std::chrono::milliseconds(40);

  explicit Sieve(Duration window)
      : depth_(window <= kRecalledWindow ? 0.2F : 0.05F),
        leak_(window <= kRecalledWindow ? 1.0F / 3 : 1.0F / 32),
        leak_per_ns_(leak_ / static_cast<float>(window.count())),
        sets_(std::size_t{1} << set_bits_) {}

  /// For each window.
  [[nodiscard]] float leak() const { return leak_; }

  void prefetch(Key key) const { __builtin_prefetch(&sets_[index(key)], 1); }

  /// Adds to the key's bucket for traffic that passed up to `when`. Returns its level if it overflows, and else zero.
  /// A tick that is `extra` longer than usual leaks for that long too, so a thin backlog does not look like a burst.
  float note(Key key, float share, Time when, Duration extra) {
    // Only time that is new to the bucket drains it, so a late tick adds its share and no more.
    const std::int64_t now = when.time_since_epoch().count();
    const std::int64_t begin = now - extra.count();
    if (++notes_ == kNotesCounted) [[unlikely]] {
      review(begin);
    }
    Bucket& bucket = find(key, begin);
    bucket.level = level_at(bucket, begin) + share;
    bucket.noted = std::max(bucket.noted, begin);
    bucket.level = level_at(bucket, now);
    bucket.noted = std::max(bucket.noted, now);
    return bucket.level > depth_ ? bucket.level : 0;
  }

  /// The key is followed exactly from now on, so its bucket is free for another.
  void forget(Key key) {
    for (Bucket& bucket : sets_[index(key)].buckets) {
      bucket = bucket.key == key ? Bucket{} : bucket;
    }
  }

 private:
  /// Four buckets for each track that a meter has by default.
  static constexpr unsigned kMostSetBits = 15;
  /// The table grows if more than kMostSpilled of this many notes each cost another key its level.
  static constexpr unsigned kNotesCounted = 256;
  static constexpr unsigned kMostSpilled = 16;

  struct Bucket {
    std::int64_t noted = 0;
    float level = 0;
    Key key{std::numeric_limits<std::uint32_t>::max()};
  };
  struct alignas(64) Set {
    std::array<Bucket, 4> buckets;
  };

  [[nodiscard]] std::size_t index(Key key) const { return (raw(key) * 0x9E3779B1U) >> (32 - set_bits_); }

  [[nodiscard]] float level_at(const Bucket& bucket, std::int64_t now) const {
    const float level =
        bucket.level - (static_cast<float>(std::max<std::int64_t>(now - bucket.noted, 0)) * leak_per_ns_);
    // As an integer, because compilers branch on a maximum of floats.
    return std::bit_cast<float>(std::max(std::bit_cast<std::int32_t>(level), 0));
  }

  /// A new key replaces the emptiest of four. A flood's bucket is rarely that, and it passes again within a
  /// millisecond.
  Bucket& find(Key key, std::int64_t now) {
    auto& buckets = sets_[index(key)].buckets;
    // With no branches, since which bucket it will be is anyone's guess.
    std::uint32_t least = UINT32_MAX;
    for (std::uint32_t way = 0; way < buckets.size(); ++way) {
      // Levels are not negative, so their bits sort as they do.
      const std::uint32_t rank = (std::bit_cast<std::uint32_t>(level_at(buckets[way], now)) & ~3U) + 4;
      least = std::min(least, (rank * static_cast<std::uint32_t>(buckets[way].key != key)) | way);
    }
    Bucket& bucket = buckets[least % 4];
    const bool is_new = std::exchange(bucket.key, key) != key;
    spilled_ += least >= 8 ? 1 : 0;
    bucket.noted += (now - bucket.noted) * static_cast<std::int64_t>(is_new);
    bucket.level *= static_cast<float>(!is_new);
    return bucket;
  }

  /// Thousands of floods at once would otherwise push each other out before any bucket overflowed.
  void review(std::int64_t now) {
    if (spilled_ > kMostSpilled && set_bits_ < kMostSetBits) {
      for (const Set& set : std::exchange(sets_, std::vector<Set>(std::size_t{1} << ++set_bits_))) {
        for (const Bucket& bucket : set.buckets) {
          if (level_at(bucket, now) > 0) {
            find(bucket.key, now) = bucket;
          }
        }
      }
    }
    notes_ = spilled_ = 0;
  }

  float depth_;
  float leak_;
  float leak_per_ns_;
  unsigned set_bits_ = 8;
  unsigned notes_ = 0;
  unsigned spilled_ = 0;
  std::vector<Set> sets_;
};

}  // namespace tallycast::rates
