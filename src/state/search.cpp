#include "state/search.hpp"

#include <algorithm>
#include <bit>

namespace tallycast {
namespace {

#ifdef TALLYCAST_AVX512

TALLYCAST_AVX512 __m512i splat(std::uint32_t value) { return _mm512_set1_epi32(static_cast<int>(value)); }

TALLYCAST_AVX512 std::size_t search_avx512(Slice slice, const KeyFilter& filter, Bar bar, std::uint32_t* found) {
  __m512i indexes = _mm512_set_epi32(15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0);
  std::size_t count = 0;
  for (std::size_t at = 0; at < slice.size; at += 16, indexes = _mm512_add_epi32(indexes, splat(16))) {
    const auto used = static_cast<__mmask16>(_bzhi_u32(0xFFFF, std::min<std::size_t>(slice.size - at, 16)));
    const __m512i hashes = _mm512_mullo_epi32(_mm512_loadu_si512(slice.keys + at), splat(kGolden));
    const __m512i bits = _mm512_maskz_srli_epi32(used, hashes, 32 - KeyFilter::kBits);
    const __m512i words =
        _mm512_mask_i32gather_epi32(bits, used, _mm512_maskz_srli_epi32(used, bits, 5), filter.words.data(), 4);
    __mmask16 hits = _mm512_test_epi32_mask(_mm512_maskz_rorv_epi32(used, words, bits), splat(1));
    // Without a bar, the counts need not even be fetched.
    if (bar.packets != UINT32_MAX) {
      const __m512i counts = _mm512_loadu_si512(slice.counts + at);
      hits |= _mm512_mask_cmpgt_epu32_mask(used, counts & splat(residual::kBytesField), splat(bar.bytes)) |
              _mm512_mask_cmpgt_epu32_mask(used, counts, splat(bar.packets));
    }
    _mm512_storeu_si512(found + count, _mm512_mask_compress_epi32(indexes, hits, indexes));
    count += static_cast<std::size_t>(std::popcount(hits));
  }
  return count;
}

#endif

}  // namespace

std::span<const std::uint32_t> search(Slice slice, const KeyFilter& filter, Bar bar, Found& found,
                                      [[maybe_unused]] Instructions instructions) {
#ifdef TALLYCAST_AVX512
  if (instructions == Instructions::kAvx512) {
    return std::span(found).first(search_avx512(slice, filter, bar, found.data()));
  }
#endif
  std::size_t count = 0;
  for (std::size_t index = 0; index < slice.size; ++index) {
    if (bar.is_below(slice.counts[index]) || filter.may_have(Key{slice.keys[index]})) {
      found[count++] = static_cast<std::uint32_t>(index);
    }
  }
  return std::span(found).first(count);
}

}  // namespace tallycast
