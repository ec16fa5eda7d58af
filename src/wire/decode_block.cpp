#include <algorithm>
#include <array>

#include "wire/block_layout.hpp"
#include "wire/entries.hpp"

namespace tallycast {
namespace {

using block::mask;

/// A record this narrow lies within eight bytes, wherever it starts.
constexpr unsigned kNarrowBits = 56;

/// One group, whose bytes are known to be there.
struct Source {
  block::Header header;
  block::Group group;
  block::Shape shape;
  /// From the records to the end of the block.
  Bytes records;
  Bytes bitmap;
};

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

bool read_plain(const Source& source, Columns& out) {
  std::uint32_t* const keys = &out.keys[out.size];
  const std::size_t count = source.group.count;
  std::size_t ones = 0;
  for (std::size_t at = 0; at < source.bitmap.size(); at += 8) {
    for (std::uint64_t word = word_at(source.bitmap, at); word != 0 && ones <= count; word &= word - 1, ++ones) {
      keys[ones] = static_cast<std::uint32_t>((at * 8) + static_cast<unsigned>(std::countr_zero(word)) - ones);
    }
  }
  const unsigned low_bits = source.shape.low_bits;
  const unsigned bytes_bits = source.group.bytes_bits;
  const unsigned packets_bits = source.group.packets_bits;
  const std::size_t step = source.shape.record_bits;
  const Bytes records = source.records;
  if (ones != count) {
    return false;
  }
  // One load fetches a whole narrow record, unless it would run past the block.
  const bool narrow = step > 0 && step <= kNarrowBits && records.size() >= 8;
  const std::size_t quick = narrow ? std::min(count, ((records.size() - 8) * 8 / step) + 1) : 0;
  const std::array masks{mask(low_bits), mask(bytes_bits), mask(packets_bits)};
  const block::Header header = source.header;
  std::uint64_t* const bytes = &out.bytes[out.size];
  std::uint64_t* const packets = &out.packets[out.size];
  std::uint64_t highest = 0;
  const auto put = [&](std::size_t nth, std::uint64_t low, Counts counts) {
    const std::uint64_t offset = (std::uint64_t{keys[nth]} << low_bits) | low;
    highest = std::max(highest, offset);
    keys[nth] = static_cast<std::uint32_t>(header.first_key + offset);
    bytes[nth] = counts.bytes;
    packets[nth] = counts.packets;
  };
  for (std::size_t nth = 0, at = 0; nth < quick; ++nth, at += step) {
    const std::uint64_t record = load<8>(&records[at / 8]) >> (at % 8);
    put(nth, record & masks[0], {(record >> low_bits) & masks[1], (record >> (low_bits + bytes_bits)) & masks[2]});
  }
  for (std::size_t nth = quick; nth < count; ++nth) {
    const std::size_t at = nth * step;
    put(nth, read_bits(records, at, low_bits),
        {read_bits(records, at + low_bits, bytes_bits), read_bits(records, at + low_bits + bytes_bits, packets_bits)});
  }
  return highest <= header.span;
}

#ifdef TALLYCAST_AVX512

/// Every lane: the masked forms spare g++ 12 a false warning about the unmasked ones.
constexpr __mmask8 kAll = 0xFF;

TALLYCAST_AVX512 __m512i splat(std::uint64_t value) { return _mm512_set1_epi64(static_cast<long long>(value)); }

/// Writes the position of each set bit. False unless there are exactly `count`.
TALLYCAST_AVX512 bool list_bits(Bytes bitmap, std::size_t count, std::uint16_t* out) {
  constexpr std::size_t kWord = 4;
  __m512i positions = _mm512_set_epi16(31, 30, 29, 28, 27, 26, 25, 24, 23, 22, 21, 20, 19, 18, 17, 16, 15, 14, 13, 12,
                                       11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0);
  std::size_t ones = 0;
  for (std::size_t at = 0; at < bitmap.size() && ones <= count; at += kWord) {
    const auto present = static_cast<__mmask16>(mask(std::min(bitmap.size() - at, kWord)));
    const auto word = static_cast<std::uint32_t>(_mm_cvtsi128_si32(_mm_maskz_loadu_epi8(present, &bitmap[at])));
    _mm512_storeu_si512(out + ones, _mm512_mask_compress_epi16(positions, word, positions));
    ones += static_cast<std::size_t>(std::popcount(word));
    positions = _mm512_add_epi16(positions, _mm512_set1_epi16(32));
  }
  return ones == count;
}

/// Eight narrow records take a whole number of bytes, so one shuffle and one shift spread any eight over the lanes.
TALLYCAST_AVX512 bool read_avx512(const Source& source, Columns& out) {
  std::array<std::uint16_t, Columns::kRoom> positions;
  const std::size_t count = source.group.count;
  if (!list_bits(source.bitmap, count, positions.data())) {
    return false;
  }
  const std::size_t step = source.shape.record_bits;
  const __m512i lanes = _mm512_set_epi64(7, 6, 5, 4, 3, 2, 1, 0);
  const __m512i starts = _mm512_maskz_mul_epu32(kAll, lanes, splat(step));
  const __m512i first_bytes = _mm512_shuffle_epi8(_mm512_maskz_srli_epi64(kAll, starts, 3),
                                                  _mm512_set4_epi64(0x0808080808080808, 0, 0x0808080808080808, 0));
  const __m512i spread = first_bytes + splat(0x0706050403020100);
  const __m512i shifts = starts & splat(7);
  const __m512i low_bits = splat(source.shape.low_bits);
  const __m512i low_mask = splat(mask(source.shape.low_bits));
  const __m512i bytes_mask = splat(mask(source.group.bytes_bits));
  const __m512i packets_at = splat(source.shape.low_bits + source.group.bytes_bits);
  const __m512i packets_mask = splat(mask(source.group.packets_bits));
  const __m512i first_key = splat(source.header.first_key);
  const Bytes records = source.records;
  const std::size_t base = out.size;
  __m512i highest = splat(0);
  __m512i nths = lanes;
  for (std::size_t nth = 0, at = 0; nth < count; nth += 8, at += step, nths += splat(8)) {
    const __m512i window =
        _mm512_maskz_loadu_epi8(_bzhi_u64(~0ULL, std::min<std::size_t>(records.size() - at, 64)), &records[at]);
    const __m512i record = _mm512_maskz_srlv_epi64(kAll, _mm512_maskz_permutexvar_epi8(~0ULL, spread, window), shifts);
    const auto used = static_cast<__mmask8>(_bzhi_u32(kAll, std::min<std::size_t>(count - nth, 8)));
    const __m512i high = _mm512_maskz_cvtepu16_epi64(kAll, _mm_loadu_epi16(&positions[nth])) - nths;
    const __m512i offset = _mm512_maskz_sllv_epi64(kAll, high, low_bits) | (record & low_mask);
    highest = _mm512_mask_max_epu64(highest, used, highest, offset);
    _mm256_storeu_epi32(&out.keys[base + nth], _mm512_maskz_cvtepi64_epi32(kAll, offset + first_key));
    _mm512_storeu_si512(&out.bytes[base + nth], _mm512_maskz_srlv_epi64(kAll, record, low_bits) & bytes_mask);
    _mm512_storeu_si512(&out.packets[base + nth], _mm512_maskz_srlv_epi64(kAll, record, packets_at) & packets_mask);
  }
  return _mm512_cmpgt_epu64_mask(highest, splat(source.header.span)) == 0;
}

#endif

bool read_group(const Source& source, Columns& out, [[maybe_unused]] Instructions instructions) {
#ifdef TALLYCAST_AVX512
  if (instructions == Instructions::kAvx512 && source.shape.record_bits <= kNarrowBits) {
    return read_avx512(source, out);
  }
#endif
  return read_plain(source, out);
}

}  // namespace

bool decode_block(Bytes block, KeyRange keys, Columns& out, Instructions instructions) {
  out.size = 0;
  if (block.empty()) {
    return true;
  }
  Reader reader(block);
  block::Header header;
  reader(header);
  if (header.first_key < keys.begin || std::uint64_t{header.first_key} + header.span >= keys.end) {
    return false;
  }
  do {
    block::Group group;
    reader(group);
    if (!reader.ok() || group.count == 0 || group.count > kMaxBlockEntries - out.size || group.bytes_bits > 64 ||
        group.packets_bits > 64) {
      return false;
    }
    Source source{header, group, block::Shape(group, header.span), reader.rest()};
    reader.take(source.shape.record_bytes);
    source.bitmap = reader.take(source.shape.bitmap_bytes);
    if (!reader.ok() || !read_group(source, out, instructions)) {
      return false;
    }
    out.size += group.count;
  } while (!reader.rest().empty());
  return true;
}

}  // namespace tallycast
