// What the decoders of a block share. There is one for each set of instructions.
#pragma once

#include <algorithm>

#include "protocol/wire/block_layout.hpp"
#include "protocol/wire/entries.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::block {

/// One group, whose bytes are known to be there.
struct Source {
  Header header;
  Group group;
  Shape shape;
  /// From the records to the end of the block.
  Bytes records;
  Bytes bitmap;
};

/// Whether every count of the group can be packed.
inline bool is_small(const Group& group) {
  return group.bytes_bits <= small::kBytesBits && group.packets_bits <= small::kPacketsBits;
}

/// Writes any group's entries after those in `out`, and adds them to its sum. False if the group is malformed.
bool read_plain(const Source& source, Columns& out);

/// Checks each group's header, and has `read` add its entries.
[[gnu::always_inline]] inline bool read_groups(Bytes block, KeyRange keys, Columns& out, auto& read) {
  Reader reader(block);
  Header header;
  reader(header);
  if (header.first_key < keys.begin || std::uint64_t{header.first_key} + header.span >= std::min(keys.end, kMaxKeys)) {
    return false;
  }
  do {
    Group group;
    reader(group);
    if (!reader.ok() || group.count == 0 || group.count > kMaxBlockEntries - out.size || group.bytes_bits > 64 ||
        group.packets_bits > 64) {
      return false;
    }
    Source source{header, group, Shape(group, header.span), reader.rest()};
    reader.take(source.shape.record_bytes);
    source.bitmap = reader.take(source.shape.bitmap_bytes);
    if (!reader.ok() || !read(source, out)) {
      return false;
    }
    out.size += group.count;
  } while (!reader.rest().empty());
  return true;
}

/// A block's small counts cannot overflow 32 bits.
[[gnu::always_inline]] inline std::uint32_t sum_of(const auto& lanes) {
  std::uint32_t sum = 0;
  for (std::size_t lane = 0; lane < sizeof lanes / sizeof sum; ++lane) {
    sum += lanes[lane];
  }
  return sum;
}

/// As decode_block, for a block that is not empty and columns that are.
bool decode_avx2(Bytes block, KeyRange keys, Columns& out);
bool decode_avx512(Bytes block, KeyRange keys, Columns& out);

}  // namespace tallycast::block
