// Small counts packed into 32 bits, so that one addition and one test serve both.
#pragma once

#include <cstdint>

#include "tallycast/types.hpp"

namespace tallycast::small {

// From the low end: 20 bits of bytes, a carry bit, 10 bits of packets, and another carry bit.
inline constexpr unsigned kBytesBits = 20;
inline constexpr unsigned kPacketsBits = 10;
inline constexpr unsigned kPacketsAt = kBytesBits + 1;
inline constexpr std::uint32_t kBytesField = (1U << kPacketsAt) - 1;
/// Counts that do not fit are packed as the top carry bit alone.
inline constexpr std::uint32_t kTooLarge = 1U << 31U;
inline constexpr std::uint32_t kCarries = (1U << kBytesBits) | kTooLarge;

constexpr std::uint32_t pack(std::uint64_t bytes, std::uint64_t packets) {
  const bool fits = ((bytes >> kBytesBits) | (packets >> kPacketsBits)) == 0;
  return fits ? static_cast<std::uint32_t>(bytes | (packets << kPacketsAt)) : kTooLarge;
}

/// Takes the sum of two packed values too.
constexpr Counts unpack(std::uint32_t packed) { return {packed & kBytesField, packed >> kPacketsAt}; }

}  // namespace tallycast::small
