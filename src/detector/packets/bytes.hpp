// Big-endian fields in received bytes. The caller checks that they are there.
#pragma once

#include <endian.h>

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

using Bytes = std::span<const std::uint8_t>;

template <typename Word>
Word load_big_endian(Bytes bytes, std::size_t offset) {
  Word word{};
  std::memcpy(&word, bytes.subspan(offset, sizeof word).data(), sizeof word);
  return word;
}

inline std::uint16_t u16_at(Bytes bytes, std::size_t offset) {
  return be16toh(load_big_endian<std::uint16_t>(bytes, offset));
}
inline std::uint32_t u32_at(Bytes bytes, std::size_t offset) {
  return be32toh(load_big_endian<std::uint32_t>(bytes, offset));
}
inline Address ipv4_at(Bytes bytes, std::size_t offset) { return Address::ipv4(u32_at(bytes, offset)); }
inline Address ipv6_at(Bytes bytes, std::size_t offset) {
  return Address::ipv6(be64toh(load_big_endian<std::uint64_t>(bytes, offset)),
                       be64toh(load_big_endian<std::uint64_t>(bytes, offset + 8)));
}

}  // namespace tallycast::detector
