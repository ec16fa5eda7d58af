#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <span>

#include "protocol/wire/bytes.hpp"

namespace tallycast {

using Digest = std::array<std::uint8_t, 32>;

/// Of the parts, one after another.
Digest sha256(std::initializer_list<std::span<const std::byte>> parts);
inline Digest sha256(Bytes bytes) { return sha256({std::as_bytes(bytes)}); }

}  // namespace tallycast
