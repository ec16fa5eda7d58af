// Tells the heavy keys of a large tick from the light ones, with no sort.
#pragma once

#include <cstdint>
#include <random>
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
  struct Hash {
    /// The factor spreads a range of keys evenly, whatever its stride.
    std::uint32_t operator()(Key key) const { return ((raw(key) ^ salt) * 0x9E37'79B1U) >> shift; }

    std::uint32_t salt = 0;
    unsigned shift = 0;
  };
  /// It is valid until the next call of weigh().
  struct Verdict {
    [[nodiscard]] bool keeps(Key key) const { return buckets[bucket_of(key)] > level; }

    const float* buckets = nullptr;
    Hash bucket_of;
    /// No key weighs more, unless it is kept.
    float level = 0;
  };

  void make_room(std::size_t adds);
  Verdict weigh(const AddWords& adds, const KeyLimits& limits, const Terms& terms);

 private:
  float choose_level(std::span<const float> buckets, const Terms& terms);

  std::vector<float> buckets_;
  /// The bits of some of those, which are in the order of their weights.
  std::vector<std::int32_t> sample_;
  /// Light keys that were kept together must part at the next call, or their buckets would only ever grow.
  std::minstd_rand salts_;
};

}  // namespace tallycast
