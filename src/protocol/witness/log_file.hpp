// How the writes to a log lie in its file, which may have held an earlier log. docs/wire.md has the layout.
#pragma once

#include <cstdint>
#include <span>

#include "protocol/state/machine.hpp"

namespace tallycast {

/// Where a write goes. A file must never be used again under the same `segment`.
struct LogPlace {
  std::uint64_t segment = 0;
  std::uint64_t offset = 0;
};

/// Of its records alone.
std::size_t size_of(const LogWrite& write);

/// The room for a write. It shares no block with another, since a power cut may spoil each block that is being written.
std::size_t framed_size(std::size_t records, std::size_t block);

/// Fills `blocks`, whose size framed_size() gave.
void frame_write(const LogWrite& write, LogPlace place, std::span<std::uint8_t> blocks);

/// Reduces a log's file to the records of its own whole writes, up to the first that is not whole. A file from before
/// disk version 5 has only records, and is left as it is.
Ending unframe_log(Buffer& file, std::uint64_t segment);

}  // namespace tallycast
