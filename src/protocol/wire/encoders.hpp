// The two passes of the block coder over its entries. The plan between them is in encode_block.cpp.
#pragma once

#include <array>
#include <span>

#include "protocol/wire/block_layout.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast::block {

inline constexpr std::size_t kWidths = 65;

/// The entries that may go into a block, by the width of their bytes. They are taken kStride at a time, until they
/// could not fit even if no bit were wasted.
struct Census {
  static constexpr std::size_t kStride = 16;

  std::size_t size = 0;
  /// No entry has a width outside these two.
  unsigned narrowest = 0;
  unsigned widest = 0;
  std::array<std::uint16_t, kWidths> counts{};
  std::array<std::uint8_t, kWidths> packets_bits{};
  /// By entry.
  std::array<std::uint8_t, kMaxBlockEntries> widths;

  [[nodiscard]] Group of_width(unsigned bits) const {
    return {counts[bits], static_cast<std::uint8_t>(bits), packets_bits[bits]};
  }
};

/// The entries of a census whose bytes have at least `least_bits`, and fit the group.
struct Members {
  const Census& census;
  unsigned least_bits;
  Group group;
  Shape shape;
};

#ifdef TALLYCAST_AVX512

/// Gives the same census and the same bytes as the plain coder.
class Avx512Writer {
 public:
  /// False if a count has over 32 bits.
  TALLYCAST_AVX512 bool take_census(std::span<const Entry> entries, std::size_t room, Census& census);
  /// After that, writes a group's records and bitmap. False if the records are too narrow or too wide.
  TALLYCAST_AVX512 bool write(const Members& members, std::uint8_t* to) const;

 private:
  struct alignas(sizeof(Sixteen)) Stride {
    Sixteen offsets;
    Sixteen bytes;
    Sixteen packets;
  };

  std::array<Stride, kMaxBlockEntries / Census::kStride> strides_;
};

#endif

}  // namespace tallycast::block
