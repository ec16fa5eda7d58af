// How a node makes room for keys that a variable has gained. It needs no word of that: the counts show it.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "protocol/wire/block_layout.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast {

/// How many keys to make room for, to hold `keys`. Nodes grow in the same few steps, and waste at most a fifth.
constexpr std::uint32_t room_for(std::uint32_t keys) {
  const std::uint32_t step = std::max(std::bit_floor(keys) / 4, 64U);
  return (keys + step - 1) / step * step;
}

/// One more than a block's last key. Zero if it is empty, or malformed for that range.
inline std::uint32_t keys_needed(Bytes block, KeyRange range) {
  OwnColumns entries;
  block::Header header;
  Reader{block}(header);
  return decode_block(block, range, entries) && entries.size > 0 ? header.first_key + header.span + 1 : 0;
}

}  // namespace tallycast
