// Tells the heavy keys of a large tick from the light ones, with no sort.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/fast/ingress/add_words.hpp"
#include "protocol/fast/signal/key_limits.hpp"

namespace tallycast {

/// It adds up the weights in buckets that fit the processor's cache, and keeps the fullest. No key weighs more than its
/// bucket, however many adds it came in. A light key that shares a bucket with a heavy one is merely kept too.
class Sieve {
 public:
  /// It keeps the buckets above `heavy` and about `most_light` others, but only about the fullest `most` in all.
  struct Terms {
    float heavy = 0;
    std::size_t most_light = 0;
    std::size_t most = 0;
  };
  /// It is valid until the next call of weigh().
  struct Verdict {
    [[nodiscard]] bool keeps(Key key) const { return buckets[bucket_of(key, shift)] > level; }

    const float* buckets = nullptr;
    unsigned shift = 0;
    /// No key weighs more, unless it is kept.
    float level = 0;
  };

  /// The factor spreads a range of keys evenly, whatever its stride.
  static std::uint32_t bucket_of(Key key, unsigned shift) { return (raw(key) * 0x9E37'79B1U) >> shift; }

  void make_room(std::size_t adds);
  Verdict weigh(const AddWords& adds, const KeyLimits& limits, const Terms& terms);

 private:
  float choose_level(std::span<const float> buckets, const Terms& terms);

  std::vector<float> buckets_;
  /// The bits of some of those, which are in the order of their weights.
  std::vector<std::int32_t> sample_;
  std::size_t samples_taken_ = 0;
};

}  // namespace tallycast
