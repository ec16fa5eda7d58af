// The coding of entries, for updates and snapshots alike. docs/internals/wire.md has the layout.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "protocol/wire/bytes.hpp"
#include "protocol/wire/instructions.hpp"
#include "protocol/wire/small_counts.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

inline constexpr std::size_t kMaxBlockEntries = 1024;
/// Any single entry fits in this.
inline constexpr std::size_t kMinBlockBytes = 32;

/// Appends a block of at most `room` bytes that holds as many of the first entries as fit, and returns how many.
/// The keys must rise.
std::size_t encode_block(std::span<const Entry> entries, std::size_t room, Buffer& out,
                         Instructions instructions = best_instructions());

/// The half-open range in which a block's keys must lie.
struct KeyRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

/// A block's entries, in no set order.
struct Columns {
  /// Vector instructions write past `size`.
  static constexpr std::size_t kRoom = kMaxBlockEntries + 16;

  /// The owner points each of these at kRoom items. The counts are packed.
  std::uint32_t* keys = nullptr;
  std::uint32_t* counts = nullptr;
  std::size_t size = 0;
  Counts sum;
  /// Whether any of `counts` is small::kTooLarge. Such an entry has its counts in `large`.
  bool any_large = false;
  std::array<Counts, kMaxBlockEntries> large{};

  [[nodiscard]] Counts counts_at(std::size_t index) const {
    if (counts[index] == small::kTooLarge) [[unlikely]] {
      return large[index];
    }
    return small::unpack(counts[index]);
  }
  [[nodiscard]] Entry operator[](std::size_t index) const { return {Key{keys[index]}, counts_at(index)}; }
};

/// Columns with memory of their own.
class OwnColumns : public Columns {
 public:
  OwnColumns() : room_(std::make_unique<std::array<std::uint32_t, 2 * kRoom>>()) {
    keys = room_->data();
    counts = keys + kRoom;
  }

 private:
  std::unique_ptr<std::array<std::uint32_t, 2 * kRoom>> room_;
};

/// False if the block is malformed.
bool decode_block(Bytes block, KeyRange keys, Columns& out, Instructions instructions = best_instructions());

}  // namespace tallycast
