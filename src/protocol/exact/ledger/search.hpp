// Picking a few entries out of many, at a fraction of a nanosecond each.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "protocol/wire/entries.hpp"
#include "protocol/wire/small_counts.hpp"

namespace tallycast {

/// 2^32 divided by the golden ratio.
inline constexpr std::uint32_t kGolden = 0x9E37'79B9U;

/// Keys and their packed counts. Both may be read up to the next multiple of 16.
struct KeyRun {
  const std::uint32_t* keys = nullptr;
  const std::uint32_t* counts = nullptr;
  std::size_t size = 0;
};

/// A set of keys, with false positives. A key has one bit in each of two tables, and a table fills two vector
/// registers, so sixteen keys are tested with no gather.
struct KeyFilter {
  static constexpr unsigned kTables = 2;
  static constexpr unsigned kBits = 10;

  /// Table t takes its bit's number from the hash, starting at this bit.
  static constexpr unsigned shift_of(unsigned table) { return 32 - (kBits * (table + 1)); }
  static std::uint32_t bit_of(Key key, unsigned table) {
    return ((raw(key) * kGolden) >> shift_of(table)) % (1U << kBits);
  }

  void add(Key key) {
    for (unsigned table = 0; table < kTables; ++table) {
      words[table][bit_of(key, table) / 32] |= 1U << (bit_of(key, table) % 32);
    }
  }
  [[nodiscard]] bool may_have(Key key) const {
    const auto has = [&](unsigned table) {
      return (words[table][bit_of(key, table) / 32] >> (bit_of(key, table) % 32));
    };
    return (has(0) & has(1) & 1U) != 0;
  }

  alignas(64) std::array<std::array<std::uint32_t, (1U << kBits) / 32>, kTables> words{};
};

/// Limits on packed counts. By default nothing is above it.
struct Bar {
  std::uint32_t bytes = UINT32_MAX;
  /// Packed, with all the bits of the bytes set.
  std::uint32_t packets = UINT32_MAX;

  [[nodiscard]] bool is_below(std::uint32_t packed) const {
    return (static_cast<unsigned>((packed & small::kBytesField) > bytes) | static_cast<unsigned>(packed > packets)) !=
           0;
  }
};

/// Indexes into a slice, in order.
struct Hits {
  std::size_t size = 0;
  std::array<std::uint32_t, Columns::kRoom> room{};

  [[nodiscard]] std::span<const std::uint32_t> all() const { return std::span(room).first(size); }
};

struct Found {
  /// The entries that may be in the filter.
  Hits filtered;
  /// Those of the rest that are above the bar.
  Hits above;
};

/// The slice has at most kMaxBlockEntries.
void search(KeyRun slice, const KeyFilter& filter, Bar bar, Found& found,
            Instructions instructions = best_instructions());

}  // namespace tallycast
