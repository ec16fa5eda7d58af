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
  /// They are valid until the next call of begin().
  struct Buckets {
    /// The factor spreads a range of keys evenly, whatever its stride.
    [[nodiscard]] float& of(Key key) const { return weights[((raw(key) ^ salt) * 0x9E37'79B1U) >> shift]; }
    [[nodiscard]] bool keeps(Key key) const { return of(key) > level; }

    std::span<float> weights;
    std::uint32_t salt = 0;
    unsigned shift = 0;
    /// No key weighs more, unless it is kept.
    float level = 0;
  };

  void make_room(std::size_t adds);
  /// Add the weights of so many adds to these, and then call set_level().
  Buckets begin(std::size_t adds);
  void set_level(Buckets& buckets, const Terms& terms);
  /// Does all three.
  Buckets weigh(const AddWords& adds, const KeyLimits& limits, const Terms& terms);

 private:
  std::vector<float> buckets_;
  /// The bits of some of those, which are in the order of their weights.
  std::vector<std::int32_t> sample_;
  /// Light keys that were kept together must part at the next call, or their buckets would only ever grow.
  std::minstd_rand salts_;
};

}  // namespace tallycast
