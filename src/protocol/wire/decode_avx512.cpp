// Decoding a block with AVX-512.
#include "protocol/wire/decoders.hpp"

#ifdef TALLYCAST_AVX512

namespace tallycast::block {
namespace {

/// Reads small groups sixteen entries at a time. The sums stay in vectors until the block ends.
class Avx512Reader {
 public:
  TALLYCAST_AVX512 bool operator()(const Source& source, Columns& out) {
    if (!is_small(source.group)) [[unlikely]] {
      return read_plain(Source(source), out);
    }
    constexpr Sixteen kLanes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    // This much of the bitmap lies within eight bytes, wherever it starts.
    constexpr unsigned kWordBits = 56;
    const unsigned low_bits = source.shape.low_bits;
    const unsigned step = source.shape.record_bits;
    const Sixteen starts = kLanes * step;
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
      const Sixteen high = positions_of(ones) - kLanes + (bit - nth);
      const std::size_t at = std::size_t{nth} * step;
      const Records records{window(source.records, at / 8), window(source.records, (at / 8) + 64), used};
      const Sixteen start = starts + static_cast<unsigned>(at % 8);
      const Sixteen offset = (high << low_bits) | records.field(start, low_bits);
      const Sixteen bytes = records.field(start + low_bits, source.group.bytes_bits);
      const Sixteen packets = records.field(start + (low_bits + source.group.bytes_bits), source.group.packets_bits);
      beyond |= _mm512_mask_cmpgt_epu32_mask(used, __m512i(offset), __m512i(Sixteen{} + source.header.span));
      _mm512_storeu_si512(keys + nth, __m512i(offset + source.header.first_key));
      _mm512_storeu_si512(counts + nth, __m512i(bytes | (packets << small::kPacketsAt)));
      bytes_ += bytes;
      packets_ += packets;
      nth += taken;
      bit += ones == word ? kWordBits : static_cast<unsigned>(std::bit_width(ones));
    }
    return nth == source.group.count && beyond == 0;
  }

  [[nodiscard]] TALLYCAST_AVX512 Counts sum() const { return {sum_of(bytes_), sum_of(packets_)}; }

 private:
  /// The 128 bytes that hold the next sixteen records.
  struct Records {
    __m512i first;
    __m512i second;
    __mmask16 used;

    /// No field has more than 25 bits, so each lies within the four bytes from its start.
    [[nodiscard]] TALLYCAST_AVX512 Sixteen field(Sixteen start, unsigned bits) const {
      const __m512i first_bytes =
          _mm512_shuffle_epi8(__m512i(start >> 3U), _mm512_set4_epi32(0x0C0C0C0C, 0x08080808, 0x04040404, 0));
      const auto words = Sixteen(_mm512_permutex2var_epi8(first, __m512i(Sixteen(first_bytes) + 0x03020100U), second));
      return Sixteen(
          _mm512_maskz_and_epi32(used, __m512i(words >> (start & 7U)), __m512i(Sixteen{} + ((1U << bits) - 1))));
    }
  };

  /// Up to 64 bytes, and zeros past the end.
  TALLYCAST_AVX512 static __m512i window(Bytes from, std::size_t at) {
    at = std::min(at, from.size());
    return _mm512_maskz_loadu_epi8(_bzhi_u64(~0ULL, std::min<std::size_t>(from.size() - at, 64)), from.data() + at);
  }

  /// Of the lowest sixteen bits that are set.
  TALLYCAST_AVX512 static Sixteen positions_of(std::uint64_t ones) {
    constexpr std::int64_t kFirst = 0x0706050403020100;
    constexpr std::int64_t kNext = 0x0808080808080808;
    const __m512i all = kFirst + (kNext * __m512i{0, 1, 2, 3, 4, 5, 6, 7});
    const __m512i chosen = _mm512_mask_compress_epi8(all, ones, all);
    return Sixteen(_mm512_maskz_cvtepu8_epi32(0xFFFF, _mm512_maskz_extracti32x4_epi32(0xF, chosen, 0)));
  }

  Sixteen bytes_{};
  Sixteen packets_{};
};

[[gnu::flatten]] TALLYCAST_AVX512 bool decode(Bytes block, KeyRange keys, Columns& out) {
  Avx512Reader reader;
  const bool valid = read_groups(block, keys, out, reader);
  out.sum += reader.sum();
  return valid;
}

}  // namespace

bool decode_avx512(Bytes block, KeyRange keys, Columns& out) { return decode(block, keys, out); }

}  // namespace tallycast::block

#endif
