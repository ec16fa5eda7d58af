// How the writes to a log lie in its file, which may have held an earlier log. docs/internals/wire.md has the layout.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "protocol/machine/machine.hpp"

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

/// Passes the blocks of a write to `put`, each once, with their place in the file. They are laid out in `room`, so a
/// write that is longer comes in pieces. That must be whole blocks, and three more than a datagram takes.
void frame_write(const LogWrite& write, LogPlace place, std::size_t block, std::span<std::uint8_t> room,
                 const std::function<void(Bytes blocks, std::uint64_t offset)>& put);

/// Gives a file's bytes from `offset` on, and fewer than `most` only at its end. They are valid until the next call.
using LogSource = std::function<Bytes(std::size_t offset, std::size_t most)>;

/// Passes on the records of each of a log's own writes, up to the first that is not whole, and then its ending. A file
/// from before disk version 5 has only records, and is passed on as it is.
void read_log(const LogSource& file, std::uint64_t segment, const std::function<void(Bytes records, Ending)>& take);

}  // namespace tallycast
