// The coding of entries, for updates and snapshots alike. docs/wire.md has the layout.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>

#include "tallycast/types.hpp"
#include "wire/avx512.hpp"
#include "wire/bytes.hpp"

namespace tallycast {

inline constexpr std::size_t kMaxBlockEntries = 1024;
/// Any single entry fits in this.
inline constexpr std::size_t kMinBlockBytes = 32;

/// Appends a block of at most `room` bytes that holds as many of the first entries as fit, and returns how many.
/// The keys must rise.
std::size_t encode_block(std::span<const Entry> entries, std::size_t room, Buffer& out);

/// The half-open range in which a block's keys must lie.
struct KeyRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

/// A block's entries, in no set order. Vector instructions write past `size`, hence the slack.
struct Columns {
  static constexpr std::size_t kRoom = kMaxBlockEntries + 128;

  alignas(64) std::array<std::uint32_t, kRoom> keys{};
  alignas(64) std::array<std::uint64_t, kRoom> bytes{};
  alignas(64) std::array<std::uint64_t, kRoom> packets{};
  std::size_t size = 0;

  [[nodiscard]] Entry operator[](std::size_t index) const { return {Key{keys[index]}, {bytes[index], packets[index]}}; }
};

/// False if the block is malformed.
bool decode_block(Bytes block, KeyRange keys, Columns& out, Instructions instructions = best_instructions());

}  // namespace tallycast
