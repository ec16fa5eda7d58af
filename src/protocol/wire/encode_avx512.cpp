// Coding a block with AVX-512.
#include "protocol/wire/encoders.hpp"

#ifdef TALLYCAST_AVX512

namespace tallycast::block {
namespace {

using EightWords = std::uint64_t __attribute__((vector_size(64)));

constexpr Sixteen kLanes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
constexpr EightWords kWordLanes{0, 1, 2, 3, 4, 5, 6, 7};
/// A byte then has parts of at most two records, and a record fits a word wherever in a byte it starts.
constexpr unsigned kLeastRecordBits = 8;
constexpr unsigned kMostRecordBits = 56;

/// Eight records fill whole bytes. Each has been shifted in its word to where in a byte it starts. These say, for each
/// byte, which byte of those words has its first bit, and which its last.
struct alignas(64) Packing {
  std::array<std::uint8_t, 64> first{};
  std::array<std::uint8_t, 64> last{};
};

constexpr auto kPackings = [] {
  std::array<Packing, kMostRecordBits + 1> packings{};
  for (unsigned bits = kLeastRecordBits; bits <= kMostRecordBits; ++bits) {
    for (unsigned byte = 0; byte < bits; ++byte) {
      const auto in = [&](unsigned nth) { return static_cast<std::uint8_t>((8 * nth) + byte - (nth * bits / 8)); };
      packings[bits].first[byte] = in(8 * byte / bits);
      packings[bits].last[byte] = in(((8 * byte) + 7) / bits);
    }
  }
  return packings;
}();

/// The lanes from `at` on that lie before `end`.
TALLYCAST_AVX512 std::uint64_t lanes_before(std::size_t end, std::size_t at) {
  return _bzhi_u64(UINT64_MAX, static_cast<unsigned>(std::min<std::size_t>(end - std::min(end, at), 64)));
}

TALLYCAST_AVX512 Sixteen widths_of(Sixteen values) { return 32 - Sixteen(_mm512_lzcnt_epi32(__m512i(values))); }

/// Eight entries, with zeros for those past the end.
class EightEntries {
 public:
  TALLYCAST_AVX512 EightEntries(std::span<const Entry> entries, std::size_t at) {
    static_assert(sizeof(Entry) == 24 && offsetof(Entry, counts) == 8 && offsetof(Counts, packets) == 8);
    const std::span<const std::byte> bytes = std::as_bytes(entries);
    const std::uint64_t used = lanes_before(3 * entries.size(), 3 * at);
    for (std::size_t part = 0; part < parts_.size(); ++part) {
      const std::size_t from = std::min((at * sizeof(Entry)) + (64 * part), bytes.size());
      parts_[part].words = _mm512_maskz_loadu_epi64(static_cast<__mmask8>(used >> (8 * part)), bytes.data() + from);
    }
  }

  /// The first has the keys, with padding above them.
  [[nodiscard]] TALLYCAST_AVX512 __m512i word(unsigned nth) const {
    const auto places = __m512i((kWordLanes * 3) + nth);
    return _mm512_mask_permutexvar_epi64(_mm512_permutex2var_epi64(parts_[0].words, places, parts_[1].words),
                                         _mm512_cmpge_epu64_mask(places, _mm512_set1_epi64(16)), places,
                                         parts_[2].words);
  }

 private:
  struct alignas(64) Part {
    __m512i words;
  };

  std::array<Part, 3> parts_;
};

TALLYCAST_AVX512 Sixteen low_halves(__m512i first, __m512i second) {
  return Sixteen(_mm512_permutex2var_epi32(first, __m512i(kLanes * 2), second));
}

TALLYCAST_AVX512 void count_widths(const std::uint8_t* packets_widths, Census& census) {
  for (unsigned bits = census.narrowest; bits <= census.widest; ++bits) {
    int count = 0;
    __m512i most{};
    for (std::size_t at = 0; at < census.size; at += 64) {
      const __mmask64 same =
          _mm512_mask_cmpeq_epi8_mask(lanes_before(census.size, at), _mm512_loadu_si512(&census.widths[at]),
                                      _mm512_set1_epi8(static_cast<char>(bits)));
      count += std::popcount(same);
      most = _mm512_mask_max_epu8(most, same, most, _mm512_loadu_si512(packets_widths + at));
    }
    // The largest of every four rises to their top byte.
    most = _mm512_max_epu8(most, __m512i(Sixteen(most) << 8U));
    most = _mm512_max_epu8(most, __m512i(Sixteen(most) << 16U));
    census.counts[bits] = static_cast<std::uint16_t>(count);
    census.packets_bits[bits] = static_cast<std::uint8_t>(_mm512_reduce_max_epu32(most) >> 24U);
  }
}

TALLYCAST_AVX512 EightWords widened(const std::uint32_t* values, __mmask8 used) {
  return EightWords(_mm512_maskz_cvtepu32_epi64(used, _mm256_maskz_loadu_epi32(used, values)));
}

}  // namespace

TALLYCAST_AVX512 bool Avx512Writer::take_census(std::span<const Entry> entries, std::size_t room, Census& census) {
  std::array<std::uint8_t, kMaxBlockEntries> packets_widths;
  const std::uint32_t first_key = raw(entries.front().key);
  __m512i any_counts{};
  __m512i narrowest = _mm512_set1_epi32(kWidths);
  __m512i widest{};
  Sixteen before{};
  std::size_t at = 0;
  for (std::size_t bits = 0; at < entries.size() && bits < 8 * room; at += Census::kStride) {
    const auto used = static_cast<__mmask16>(lanes_before(entries.size(), at));
    const EightEntries first(entries, at);
    const EightEntries second(entries, at + 8);
    const Sixteen offsets = low_halves(first.word(0), second.word(0)) - first_key;
    const Sixteen bytes = low_halves(first.word(1), second.word(1));
    const Sixteen packets = low_halves(first.word(2), second.word(2));
    any_counts |= first.word(1) | second.word(1) | first.word(2) | second.word(2);
    strides_[at / Census::kStride] = {offsets, bytes, packets};

    const auto widths = __m512i(widths_of(bytes));
    narrowest = _mm512_mask_min_epu32(narrowest, used, narrowest, widths);
    widest = _mm512_mask_max_epu32(widest, used, widest, widths);
    _mm_storeu_epi8(&census.widths[at], _mm512_maskz_cvtepi32_epi8(used, widths));
    _mm_storeu_epi8(&packets_widths[at], _mm512_maskz_cvtepi32_epi8(used, __m512i(widths_of(packets))));
    const Sixteen gaps = offsets - Sixteen(_mm512_maskz_alignr_epi32(used, __m512i(offsets), __m512i(before), 15));
    bits += static_cast<unsigned>(
        _mm512_mask_reduce_add_epi32(used, __m512i(Sixteen(widths) + widths_of(packets) + widths_of(gaps))));
    before = offsets;
  }
  if (static_cast<std::uint64_t>(_mm512_reduce_or_epi64(any_counts)) > UINT32_MAX) [[unlikely]] {
    return false;
  }
  census.size = std::min(at, entries.size());
  census.narrowest = _mm512_reduce_min_epu32(narrowest);
  census.widest = _mm512_reduce_max_epu32(widest);
  count_widths(packets_widths.data(), census);
  return true;
}

TALLYCAST_AVX512 bool Avx512Writer::write(const Members& members, std::uint8_t* to) const {
  const auto [census, least_bits, group, shape] = members;
  if (shape.record_bits < kLeastRecordBits || shape.record_bits > kMostRecordBits) [[unlikely]] {
    return false;
  }
  const __m512i first_bits = _mm512_load_si512(kPackings[shape.record_bits].first.data());
  const __m512i last_bits = _mm512_load_si512(kPackings[shape.record_bits].last.data());
  // The members' three columns lie close together, since each page of the stack is cold.
  std::array<std::uint32_t, 3 * (kMaxBlockEntries + Census::kStride)> columns;
  std::uint32_t* const offsets = columns.data();
  std::uint32_t* const bytes = offsets + (group.count + Census::kStride);
  std::uint32_t* const packets = bytes + (group.count + Census::kStride);
  for (std::size_t nth = 0, count = 0; count < group.count; ++nth) {
    const Stride& stride = strides_[nth];
    const __mmask16 own = _mm512_cmple_epu32_mask(__m512i(widths_of(stride.bytes) - least_bits),
                                                  __m512i(Sixteen{} + (group.bytes_bits - least_bits)));
    _mm512_storeu_si512(offsets + count, _mm512_maskz_compress_epi32(own, __m512i(stride.offsets)));
    _mm512_storeu_si512(bytes + count, _mm512_maskz_compress_epi32(own, __m512i(stride.bytes)));
    _mm512_storeu_si512(packets + count, _mm512_maskz_compress_epi32(own, __m512i(stride.packets)));
    count += static_cast<std::size_t>(std::popcount(own));
  }

  const EightWords starts = kWordLanes * shape.record_bits % 8;
  for (std::size_t at = 0, written = 0; at < group.count; at += 8, written += shape.record_bits) {
    const auto used = static_cast<__mmask8>(lanes_before(group.count, at));
    const EightWords offset = widened(offsets + at, used);
    const EightWords counts = widened(bytes + at, used) | (widened(packets + at, used) << group.bytes_bits);
    const auto records = __m512i(((offset & mask(shape.low_bits)) | (counts << shape.low_bits)) << starts);
    const __mmask64 inside = lanes_before(shape.record_bytes, written);
    _mm512_mask_storeu_epi8(to + written, inside,
                            _mm512_maskz_permutexvar_epi8(inside, first_bits, records) |
                                _mm512_maskz_permutexvar_epi8(inside, last_bits, records));
    // Each offset gives way to the position of its bit.
    _mm256_storeu_epi32(offsets + at,
                        _mm512_maskz_cvtepi64_epi32(used, __m512i((offset >> shape.low_bits) + kWordLanes + at)));
  }

  // A byte for each bit, so that no member waits for the last. There are under three for each, so they fit a column.
  auto* const flags = reinterpret_cast<std::uint8_t*>(bytes);
  std::fill_n(flags, 8 * shape.bitmap_bytes, 0);
#pragma GCC unroll 4
  for (std::size_t nth = 0; nth < group.count; ++nth) {
    flags[offsets[nth]] = UINT8_MAX;
  }
  for (std::size_t byte = 0; byte < shape.bitmap_bytes; byte += 8) {
    store<8>(to + shape.record_bytes + byte, _mm512_movepi8_mask(_mm512_loadu_si512(flags + (8 * byte))));
  }
  return true;
}

}  // namespace tallycast::block

#endif
