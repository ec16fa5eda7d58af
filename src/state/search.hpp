// Picking a few entries out of many, at a fraction of a nanosecond each.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "state/residual.hpp"
#include "wire/entries.hpp"

namespace tallycast {

/// 2^32 divided by the golden ratio.
inline constexpr std::uint32_t kGolden = 0x9E37'79B9U;

/// Keys and their packed counts. Both may be read up to the next multiple of 16.
struct Slice {
  const std::uint32_t* keys = nullptr;
  const std::uint32_t* counts = nullptr;
  std::size_t size = 0;
};

/// A set of keys, with false positives.
struct KeyFilter {
  static constexpr unsigned kBits = 14;

  static std::uint32_t bit_of(Key key) { return (raw(key) * kGolden) >> (32 - kBits); }
  void add(Key key) { words[bit_of(key) / 32] |= 1U << (bit_of(key) % 32); }
  [[nodiscard]] bool may_have(Key key) const { return ((words[bit_of(key) / 32] >> (bit_of(key) % 32)) & 1U) != 0; }

  std::array<std::uint32_t, (1U << kBits) / 32> words{};
};

/// Limits on packed counts. By default nothing is above it.
struct Bar {
  std::uint32_t bytes = UINT32_MAX;
  /// Packed, with all the bits of the bytes set.
  std::uint32_t packets = UINT32_MAX;

  [[nodiscard]] bool is_below(std::uint32_t packed) const {
    return (packed & residual::kBytesField) > bytes || packed > packets;
  }
};

using Found = std::array<std::uint32_t, Columns::kRoom>;

/// The indexes of the entries that are above the bar or may be in the filter. The slice has at most kMaxBlockEntries.
std::span<const std::uint32_t> search(Slice slice, const KeyFilter& filter, Bar bar, Found& found,
                                      Instructions instructions = best_instructions());

}  // namespace tallycast
