// The coding of a rollup's keys. docs/internals/wire.md has the layout.
//
// A page carries the low bits of each new total, as many as its growth since the rollup's first vector has. Whoever
// holds the total at any vector between the two can work out the rest: it is the least number, from theirs up, with
// those low bits.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "protocol/wire/bytes.hpp"
#include "protocol/wire/instructions.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// Codes one segment into pages of at most `room` bytes, all but the last exactly that. `growth` is at least how much
/// each total has grown, without wrapping. Keys that have not grown are left out.
std::vector<Buffer> encode_segment(std::span<const Counts> totals, std::span<const Counts> growth, std::size_t room);

/// Brings a segment's totals up to those of one of its pages. Eight bytes after the page must be readable.
/// False if the page is malformed.
bool apply_page(Bytes page, std::span<Counts> totals, Instructions instructions = best_instructions());

}  // namespace tallycast
