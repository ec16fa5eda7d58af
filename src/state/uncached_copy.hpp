// Writing memory that will not be read soon.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include "wire/bytes.hpp"

namespace tallycast {

inline constexpr std::size_t kCacheLine = 64;

constexpr std::size_t whole_lines(std::size_t bytes) { return (bytes + kCacheLine - 1) / kCacheLine * kCacheLine; }

/// Copies to the start of a cache line, and may overwrite the rest of the last one. Whole lines go straight to memory,
/// so they are not fetched first and push nothing out of the cache.
inline void uncached_copy(void* to, Bytes from) {
#ifdef __x86_64__
  auto* const out = static_cast<__m128i*>(to);
  const std::size_t whole = from.size() / sizeof(__m128i);
  for (std::size_t index = 0; index < whole; ++index) {
    _mm_stream_si128(out + index, _mm_loadu_si128(reinterpret_cast<const __m128i*>(from.data()) + index));
  }
  __m128i rest{};
  std::memcpy(&rest, from.data() + (whole * sizeof rest), from.size() % sizeof rest);
  for (std::size_t index = whole; index < whole_lines(from.size()) / sizeof rest; ++index) {
    _mm_stream_si128(out + index, rest);
  }
#else
  std::memcpy(to, from.data(), from.size());
#endif
}

}  // namespace tallycast
