// Writing memory that will not be read soon.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include "protocol/base/prefetch.hpp"
#include "protocol/wire/bytes.hpp"

namespace tallycast {

constexpr std::size_t whole_lines(std::size_t bytes) { return (bytes + kCacheLine - 1) / kCacheLine * kCacheLine; }

/// Copies to the start of a cache line, and may overwrite the rest of the last one. Whole lines go straight to memory,
/// so they are not fetched first and push nothing out of the cache.
inline void uncached_copy(void* to, Bytes from) {
#ifdef __x86_64__
  auto* const out = static_cast<__m128i*>(to);
  const auto copy_line = [out](std::size_t line, const std::uint8_t* source) {
    for (std::size_t part = 0; part < 4; ++part) {
      _mm_stream_si128(out + (4 * line) + part, _mm_loadu_si128(reinterpret_cast<const __m128i*>(source) + part));
    }
  };
  const std::size_t whole = from.size() / kCacheLine;
  for (std::size_t line = 0; line < whole; ++line) {
    copy_line(line, &from[line * kCacheLine]);
  }
  if (from.size() % kCacheLine != 0) {
    std::array<std::uint8_t, kCacheLine> rest{};
    std::memcpy(rest.data(), &from[whole * kCacheLine], from.size() % kCacheLine);
    copy_line(whole, rest.data());
  }
#else
  std::memcpy(to, from.data(), from.size());
#endif
}

}  // namespace tallycast
