#include "state/search.hpp"

#include <algorithm>
#include <bit>

namespace tallycast {
namespace {

#ifdef TALLYCAST_AVX512

TALLYCAST_AVX512 std::size_t append(Hits& hits, std::size_t size, Lanes indexes, __mmask16 chosen) {
  _mm512_storeu_si512(&hits.room[size], _mm512_mask_compress_epi32(__m512i(indexes), chosen, __m512i(indexes)));
  return size + static_cast<std::size_t>(std::popcount(chosen));
}

TALLYCAST_AVX512 void search_avx512(Slice slice, const KeyFilter& filter, Bar bar, Found& found) {
  Lanes indexes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  std::size_t filtered = 0;
  std::size_t above = 0;
  for (std::size_t at = 0; at < slice.size; at += 16, indexes += 16) {
    const auto used = static_cast<__mmask16>(_bzhi_u32(0xFFFF, std::min<std::size_t>(slice.size - at, 16)));
    const Lanes hashes = Lanes(_mm512_loadu_si512(slice.keys + at)) * kGolden;
    Lanes present = Lanes{} + 1;
    for (unsigned table = 0; table < KeyFilter::kTables; ++table) {
      const Lanes bits = hashes >> KeyFilter::shift_of(table);
      const std::uint32_t* const words = filter.words[table].data();
      const __m512i chosen =
          _mm512_permutex2var_epi32(_mm512_load_si512(words), __m512i(bits >> 5U), _mm512_load_si512(words + 16));
      present &= Lanes(_mm512_maskz_rorv_epi32(used, chosen, __m512i(bits)));
    }
    const __mmask16 hits = _mm512_test_epi32_mask(__m512i(present), __m512i(present));
    filtered = append(found.filtered, filtered, indexes, hits);
    // Without a bar, the counts need not even be fetched.
    if (bar.packets != UINT32_MAX) {
      const auto counts = Lanes(_mm512_loadu_si512(slice.counts + at));
      const __mmask16 high =
          _mm512_cmpgt_epu32_mask(__m512i(counts & small::kBytesField), __m512i(Lanes{} + bar.bytes)) |
          _mm512_cmpgt_epu32_mask(__m512i(counts), __m512i(Lanes{} + bar.packets));
      above = append(found.above, above, indexes, high & used & ~hits);
    }
  }
  found.filtered.size = filtered;
  found.above.size = above;
}

#endif

TALLYCAST_CLONES void search_plain(Slice slice, const KeyFilter& filter, Bar bar, Found& found) {
  std::size_t filtered = 0;
  std::size_t above = 0;
  for (std::uint32_t index = 0; index < slice.size; ++index) {
    found.filtered.room[filtered] = found.above.room[above] = index;
    const std::size_t hit = filter.may_have(Key{slice.keys[index]}) ? 1 : 0;
    filtered += hit;
    above += (bar.is_below(slice.counts[index]) ? 1 : 0) & ~hit;
  }
  found.filtered.size = filtered;
  found.above.size = above;
}

}  // namespace

void search(Slice slice, const KeyFilter& filter, Bar bar, Found& found, [[maybe_unused]] Instructions instructions) {
#ifdef TALLYCAST_AVX512
  if (instructions == Instructions::kAvx512) {
    search_avx512(slice, filter, bar, found);
    return;
  }
#endif
  search_plain(slice, filter, bar, found);
}

}  // namespace tallycast
