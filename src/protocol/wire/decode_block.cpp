// Decoding a block with no vector instructions, and the choice of decoder.
#include <bit>

#include "protocol/wire/decoders.hpp"

namespace tallycast {
namespace block {
namespace {

/// Up to eight bytes.
std::uint64_t word_at(Bytes from, std::size_t at) {
  std::uint64_t word = 0;
  if (at + 8 <= from.size()) {
    return load<8>(&from[at]);
  }
  std::memcpy(&word, from.data() + at, from.size() - at);
  return word;
}

std::uint64_t read_bits(Bytes from, std::size_t at, unsigned bits) {
  const std::uint64_t spill = bits + (at % 8) > 64 ? std::uint64_t{from[(at / 8) + 8]} << (64 - (at % 8)) : 0;
  return ((word_at(from, at / 8) >> (at % 8)) | spill) & mask(bits);
}

}  // namespace

[[gnu::noinline]] bool read_plain(const Source& source, Columns& out) {
  std::uint32_t* const keys = out.keys + out.size;
  std::uint32_t* const counts = out.counts + out.size;
  const std::size_t count = source.group.count;
  std::size_t ones = 0;
  for (std::size_t at = 0; at < source.bitmap.size(); at += 8) {
    for (std::uint64_t word = word_at(source.bitmap, at); word != 0 && ones <= count; word &= word - 1, ++ones) {
      keys[ones] = static_cast<std::uint32_t>((at * 8) + static_cast<unsigned>(std::countr_zero(word)) - ones);
    }
  }
  if (ones != count) {
    return false;
  }
  const unsigned low_bits = source.shape.low_bits;
  const unsigned bytes_bits = source.group.bytes_bits;
  const unsigned packets_bits = source.group.packets_bits;
  const std::size_t step = source.shape.record_bits;
  const Bytes records = source.records;
  // One load fetches a whole small record, or any field of up to 57 bits, unless it would run past the block.
  const bool is_wide = !is_small(source.group);
  const std::size_t reach = 8 + (is_wide ? (low_bits + bytes_bits + 7) / 8 : 0);
  const bool by_words = step > 0 && std::max(bytes_bits, packets_bits) <= 57 && records.size() >= reach;
  const std::size_t quick = by_words ? std::min(count, ((records.size() - reach) * 8 / step) + 1) : 0;
  const std::array masks{mask(low_bits), mask(bytes_bits), mask(packets_bits)};
  const Header header = source.header;
  std::uint64_t highest = 0;
  Counts sum;
  const auto put = [&](std::size_t nth, std::uint64_t low, Counts entry, std::uint32_t packed) {
    const std::uint64_t offset = (std::uint64_t{keys[nth]} << low_bits) | low;
    highest = std::max(highest, offset);
    keys[nth] = static_cast<std::uint32_t>(header.first_key + offset);
    counts[nth] = packed;
    sum += entry;
  };
  const auto word = [&records](std::size_t at) { return load<8>(&records[at / 8]) >> (at % 8); };
  std::uint32_t any_packed = 0;
  const auto put_wide = [&, large = &out.large[out.size]](std::size_t nth, std::uint64_t low, Counts entry) {
    put(nth, low, entry, small::pack(entry.bytes, entry.packets));
    large[nth] = entry;
    any_packed |= counts[nth];
  };
  for (std::size_t nth = 0, at = 0; nth < quick && !is_wide; ++nth, at += step) {
    const std::uint64_t record = word(at);
    const Counts entry{(record >> low_bits) & masks[1], (record >> (low_bits + bytes_bits)) & masks[2]};
    put(nth, record & masks[0], entry, static_cast<std::uint32_t>(entry.bytes | (entry.packets << small::kPacketsAt)));
  }
  for (std::size_t nth = 0, at = 0; nth < quick && is_wide; ++nth, at += step) {
    put_wide(nth, word(at) & masks[0], {word(at + low_bits) & masks[1], word(at + low_bits + bytes_bits) & masks[2]});
  }
  for (std::size_t nth = quick, at = quick * step; nth < count; ++nth, at += step) {
    put_wide(
        nth, read_bits(records, at, low_bits),
        {read_bits(records, at + low_bits, bytes_bits), read_bits(records, at + low_bits + bytes_bits, packets_bits)});
  }
  out.any_large |= (any_packed & small::kTooLarge) != 0;
  out.sum += sum;
  return highest <= header.span;
}

}  // namespace block

bool decode_block(Bytes block, KeyRange keys, Columns& out, [[maybe_unused]] Instructions instructions) {
  out.size = 0;
  out.sum = {};
  out.any_large = false;
  if (block.empty()) {
    return true;
  }
#ifdef __x86_64__
  if (instructions != Instructions::kPlain) {
    return instructions == Instructions::kAvx512 ? block::decode_avx512(block, keys, out)
                                                 : block::decode_avx2(block, keys, out);
  }
#endif
  return block::read_groups(block, keys, out, block::read_plain);
}

}  // namespace tallycast
