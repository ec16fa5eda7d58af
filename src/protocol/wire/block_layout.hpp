// The shape of a block of entries, shared by its coder and its decoders.
//
// Entries are grouped by the size of their counts, so that a few heavy ones do not widen every record. Within a group,
// keys are in Elias-Fano form: the low bits lie in the records, and the high bits are a unary bitmap after them.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace tallycast::block {

constexpr unsigned width(std::uint64_t value) { return static_cast<unsigned>(std::bit_width(value)); }
constexpr std::uint64_t mask(unsigned bits) { return bits >= 64 ? ~std::uint64_t{0} : (std::uint64_t{1} << bits) - 1; }

struct Header {
  static constexpr std::size_t kBytes = 8;

  std::uint32_t first_key = 0;
  /// The last key, less the first.
  std::uint32_t span = 0;
  static void fields(auto& io, auto& m) { io(m.first_key, m.span); }
};

struct Group {
  static constexpr std::size_t kBytes = 4;

  std::uint16_t count = 0;
  std::uint8_t bytes_bits = 0;
  std::uint8_t packets_bits = 0;
  static void fields(auto& io, auto& m) { io(m.count, m.bytes_bits, m.packets_bits); }
};

/// The sizes that follow from a group's header. Its count must not be zero.
struct Shape {
  constexpr Shape(const Group& group, std::uint32_t span)
      : low_bits(width(span / group.count / 2)),
        record_bits(low_bits + group.bytes_bits + group.packets_bits),
        record_bytes(((std::size_t{group.count} * record_bits) + 7) / 8),
        bitmap_bytes((std::size_t{group.count} + (span >> low_bits) + 7) / 8) {}

  [[nodiscard]] constexpr std::size_t bytes() const { return Group::kBytes + record_bytes + bitmap_bytes; }

  unsigned low_bits;
  unsigned record_bits;
  std::size_t record_bytes;
  std::size_t bitmap_bytes;
};

}  // namespace tallycast::block
