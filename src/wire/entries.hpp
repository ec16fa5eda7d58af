// The coding of entries, for updates and snapshots alike: groups of bit-packed records of one width.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "tallycast/types.hpp"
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

/// Returns the entries, written to the start of `out` in no set order, or nothing if the block is malformed.
std::optional<std::span<Entry>> decode_block(Bytes block, KeyRange keys, std::span<Entry, kMaxBlockEntries> out);

}  // namespace tallycast
