// How much a node keeps of updates that have come before their turn. Publishers size their windows by it.
#pragma once

#include <algorithm>
#include <cstddef>

namespace tallycast {

/// What an early update costs beyond its bytes.
inline constexpr std::size_t kEarlyOverhead = 64;

/// For a node whose ring has `retain_bytes`.
constexpr std::size_t early_room(std::size_t retain_bytes) {
  // A switch may reorder a whole tick.
  constexpr std::size_t kLeast = std::size_t{64} << 10U;
  // Filling fresh memory is slower than the stream, so holding more would only put a node further behind.
  constexpr std::size_t kMost = std::size_t{96} << 20U;
  return std::clamp(2 * retain_bytes, kLeast, kMost);
}

}  // namespace tallycast
