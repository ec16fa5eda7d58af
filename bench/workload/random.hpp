// Seeded randomness that needs no stored state, so that any process can draw any part of a run again.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>

namespace tallycast::bench {

/// Keeps the draws for different purposes apart.
enum class Purpose : std::uint8_t {
  kTraffic,
  kRanking,
  kFloods,
  kFaults,
  kTopics,
  kNetwork,
  kReads,
  kSprays,
  kClocks,
  kRegions
};

/// The SplitMix64 generator.
class Random {
 public:
  using result_type = std::uint64_t;

  explicit constexpr Random(std::uint64_t state) : state_(state) {}
  constexpr Random(std::uint64_t seed, Purpose purpose, std::uint64_t item = 0)
      : state_(hash(hash(seed, static_cast<std::uint64_t>(purpose)), item)) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  constexpr result_type operator()() { return mix(state_ += kGolden); }

  /// From 0 to `bound` - 1.
  constexpr std::uint32_t below(std::uint32_t bound) {
    return static_cast<std::uint32_t>((((*this)() >> 32U) * bound) >> 32U);
  }
  /// From 0 up to 1.
  constexpr double share() { return static_cast<double>((*this)() >> 11U) * 0x1p-53; }

  static constexpr std::uint64_t hash(std::uint64_t salt, std::uint64_t item) {
    return mix(salt + ((item + 1) * kGolden));
  }

 private:
  static constexpr std::uint64_t kGolden = 0x9e3779b97f4a7c15;
  static constexpr std::uint64_t mix(std::uint64_t x) {
    x = (x ^ (x >> 30U)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27U)) * 0x94d049bb133111eb;
    return x ^ (x >> 31U);
  }

  std::uint64_t state_;
};

/// Where `item` lands in the shuffle of 0 to `size` - 1 that `salt` names.
constexpr std::uint32_t shuffled(std::uint32_t item, std::uint32_t size, std::uint64_t salt) {
  const auto bits = static_cast<unsigned>(std::bit_width(size - 1));
  const std::uint64_t mask = (std::uint64_t{1} << bits) - 1;
  const unsigned half = std::max(1U, bits / 2);
  std::uint64_t x = item;
  // Every step permutes the numbers of `bits` bits, so walking on until one is in range permutes the range.
  while (true) {
    x = ((x + salt) * 0x9e3779b1) & mask;
    x ^= x >> half;
    x = ((x + (salt >> 32U)) * 0x85ebca6b) & mask;
    x ^= x >> half;
    if (x < size) {
      return static_cast<std::uint32_t>(x);
    }
  }
}

}  // namespace tallycast::bench
