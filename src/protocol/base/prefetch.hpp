// Fetching memory before it is needed.
#pragma once

#include <cstddef>
#include <span>

namespace tallycast {

inline constexpr std::size_t kCacheLine = 64;

/// A node wakes with cold caches. Asked for together, many lines take hardly longer than one.
template <typename T>
void prefetch_all(std::span<T> items) {
  const std::span<const std::byte> bytes = std::as_bytes(items);
  for (std::size_t at = 0; at < bytes.size(); at += kCacheLine) {
    __builtin_prefetch(&bytes[at]);
  }
}

}  // namespace tallycast
