#include <algorithm>
#include <array>

#include "tallycast/cluster.hpp"
#include "wire/block_layout.hpp"
#include "wire/entries.hpp"

namespace tallycast {
namespace {

using block::mask;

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

/// Whether every count of the group can be packed.
bool is_small(const block::Group& group) {
  return group.bytes_bits <= small::kBytesBits && group.packets_bits <= small::kPacketsBits;
}

[[gnu::noinline]] TALLYCAST_CLONES bool read_plain(const Source& source, Columns& out) {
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
  // One load fetches a whole small record, unless it would run past the block.
  const bool one_load = step > 0 && is_small(source.group) && records.size() >= 8;
  const std::size_t quick = one_load ? std::min(count, ((records.size() - 8) * 8 / step) + 1) : 0;
  const std::array masks{mask(low_bits), mask(bytes_bits), mask(packets_bits)};
  const block::Header header = source.header;
  std::uint64_t highest = 0;
  Counts sum;
  const auto put = [&](std::size_t nth, std::uint64_t low, Counts entry, std::uint32_t packed) {
    const std::uint64_t offset = (std::uint64_t{keys[nth]} << low_bits) | low;
    highest = std::max(highest, offset);
    keys[nth] = static_cast<std::uint32_t>(header.first_key + offset);
    counts[nth] = packed;
    sum += entry;
  };
  for (std::size_t nth = 0, at = 0; nth < quick; ++nth, at += step) {
    const std::uint64_t record = load<8>(&records[at / 8]) >> (at % 8);
    const Counts entry{(record >> low_bits) & masks[1], (record >> (low_bits + bytes_bits)) & masks[2]};
    put(nth, record & masks[0], entry, static_cast<std::uint32_t>(entry.bytes | (entry.packets << small::kPacketsAt)));
  }
  for (std::size_t nth = quick; nth < count; ++nth) {
    const std::size_t at = nth * step;
    const Counts entry{read_bits(records, at + low_bits, bytes_bits),
                       read_bits(records, at + low_bits + bytes_bits, packets_bits)};
    put(nth, read_bits(records, at, low_bits), entry, small::pack(entry.bytes, entry.packets));
    if (counts[nth] == small::kTooLarge) {
      out.large[out.size + nth] = entry;
      out.any_large = true;
    }
  }
  out.sum += sum;
  return highest <= header.span;
}

/// Checks each group's header, and has `read` add its entries.
[[gnu::always_inline]] inline bool read_groups(Bytes block, KeyRange keys, Columns& out, auto& read) {
  Reader reader(block);
  block::Header header;
  reader(header);
  if (header.first_key < keys.begin || std::uint64_t{header.first_key} + header.span >= std::min(keys.end, kMaxKeys)) {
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
    if (!reader.ok() || !read(source, out)) {
      return false;
    }
    out.size += group.count;
  } while (!reader.rest().empty());
  return true;
}

#ifdef TALLYCAST_AVX512

/// Reads small groups sixteen entries at a time. The sums stay in vectors until the block ends.
class VectorReader {
 public:
  TALLYCAST_AVX512 bool operator()(const Source& source, Columns& out) {
    if (!is_small(source.group)) [[unlikely]] {
      return read_plain(Source(source), out);
    }
    constexpr Lanes kLanes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    // This much of the bitmap lies within eight bytes, wherever it starts.
    constexpr unsigned kWordBits = 56;
    const unsigned low_bits = source.shape.low_bits;
    const unsigned step = source.shape.record_bits;
    const Lanes starts = kLanes * step;
    const auto bitmap_bits = static_cast<unsigned>(source.bitmap.size() * 8);
    std::uint32_t* const keys = out.keys + out.size;
    std::uint32_t* const counts = out.counts + out.size;
    unsigned nth = 0;
    __mmask16 beyond = 0;
    for (unsigned bit = 0; bit < bitmap_bits;) {
      const std::uint64_t word = _bzhi_u64(window(source.bitmap, bit / 8)[0] >> (bit % 8), kWordBits);
      const std::uint64_t ones = _pdep_u64(0xFFFF, word);
      const auto taken = static_cast<unsigned>(std::popcount(ones));
      if (nth + taken > source.group.count) {
        return false;
      }
      const auto used = static_cast<__mmask16>(_bzhi_u32(0xFFFF, taken));
      const Lanes high = positions_of(ones) - kLanes + (bit - nth);
      const std::size_t at = std::size_t{nth} * step;
      const Records records{window(source.records, at / 8), window(source.records, (at / 8) + 64), used};
      const Lanes start = starts + static_cast<unsigned>(at % 8);
      const Lanes offset = (high << low_bits) | records.field(start, low_bits);
      const Lanes bytes = records.field(start + low_bits, source.group.bytes_bits);
      const Lanes packets = records.field(start + (low_bits + source.group.bytes_bits), source.group.packets_bits);
      beyond |= _mm512_mask_cmpgt_epu32_mask(used, __m512i(offset), __m512i(Lanes{} + source.header.span));
      _mm512_storeu_si512(keys + nth, __m512i(offset + source.header.first_key));
      _mm512_storeu_si512(counts + nth, __m512i(bytes | (packets << small::kPacketsAt)));
      bytes_ += bytes;
      packets_ += packets;
      nth += taken;
      bit += ones == word ? kWordBits : static_cast<unsigned>(std::bit_width(ones));
    }
    return nth == source.group.count && beyond == 0;
  }

  /// A block's small counts cannot overflow 32 bits.
  [[nodiscard]] TALLYCAST_AVX512 Counts sum() const { return {sum_of(bytes_), sum_of(packets_)}; }

 private:
  /// The 128 bytes that hold the next sixteen records.
  struct Records {
    __m512i first;
    __m512i second;
    __mmask16 used;

    /// No field has more than 25 bits, so each lies within the four bytes from its start.
    [[nodiscard]] TALLYCAST_AVX512 Lanes field(Lanes start, unsigned bits) const {
      const __m512i first_bytes =
          _mm512_shuffle_epi8(__m512i(start >> 3U), _mm512_set4_epi32(0x0C0C0C0C, 0x08080808, 0x04040404, 0));
      const auto words = Lanes(_mm512_permutex2var_epi8(first, __m512i(Lanes(first_bytes) + 0x03020100U), second));
      return Lanes(_mm512_maskz_and_epi32(used, __m512i(words >> (start & 7U)), __m512i(Lanes{} + ((1U << bits) - 1))));
    }
  };

  /// Up to 64 bytes, and zeros past the end.
  TALLYCAST_AVX512 static __m512i window(Bytes from, std::size_t at) {
    at = std::min(at, from.size());
    return _mm512_maskz_loadu_epi8(_bzhi_u64(~0ULL, std::min<std::size_t>(from.size() - at, 64)), from.data() + at);
  }

  /// Of the lowest sixteen bits that are set.
  TALLYCAST_AVX512 static Lanes positions_of(std::uint64_t ones) {
    constexpr std::int64_t kFirst = 0x0706050403020100;
    constexpr std::int64_t kNext = 0x0808080808080808;
    const __m512i all = kFirst + (kNext * __m512i{0, 1, 2, 3, 4, 5, 6, 7});
    const __m512i chosen = _mm512_mask_compress_epi8(all, ones, all);
    return Lanes(_mm512_maskz_cvtepu8_epi32(0xFFFF, _mm512_maskz_extracti32x4_epi32(0xF, chosen, 0)));
  }

  TALLYCAST_AVX512 static std::uint32_t sum_of(Lanes lanes) {
    std::uint32_t sum = 0;
    for (int lane = 0; lane < 16; ++lane) {
      sum += lanes[lane];
    }
    return sum;
  }

  Lanes bytes_{};
  Lanes packets_{};
};

[[gnu::flatten]] TALLYCAST_AVX512 bool read_avx512(Bytes block, KeyRange keys, Columns& out) {
  VectorReader reader;
  const bool valid = read_groups(block, keys, out, reader);
  out.sum += reader.sum();
  return valid;
}

#endif

}  // namespace

bool decode_block(Bytes block, KeyRange keys, Columns& out, [[maybe_unused]] Instructions instructions) {
  out.size = 0;
  out.sum = {};
  out.any_large = false;
  if (block.empty()) {
    return true;
  }
#ifdef TALLYCAST_AVX512
  if (instructions == Instructions::kAvx512) {
    return read_avx512(block, keys, out);
  }
#endif
  return read_groups(block, keys, out, read_plain);
}

}  // namespace tallycast
