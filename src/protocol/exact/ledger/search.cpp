#include "protocol/exact/ledger/search.hpp"

#include <algorithm>
#include <bit>

namespace tallycast {
namespace {

#ifdef TALLYCAST_AVX512

TALLYCAST_AVX512 std::size_t append(Hits& hits, std::size_t size, Sixteen indexes, __mmask16 chosen) {
  _mm512_storeu_si512(&hits.room[size], _mm512_mask_compress_epi32(__m512i(indexes), chosen, __m512i(indexes)));
  return size + static_cast<std::size_t>(std::popcount(chosen));
}

TALLYCAST_AVX512 void search_avx512(KeyRun slice, const KeyFilter& filter, Bar bar, Found& found) {
  Sixteen indexes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  std::size_t filtered = 0;
  std::size_t above = 0;
  for (std::size_t at = 0; at < slice.size; at += 16, indexes += 16) {
    const auto used = static_cast<__mmask16>(_bzhi_u32(0xFFFF, std::min<std::size_t>(slice.size - at, 16)));
    const Sixteen hashes = Sixteen(_mm512_loadu_si512(slice.keys + at)) * kGolden;
    Sixteen present = Sixteen{} + 1;
    for (unsigned table = 0; table < KeyFilter::kTables; ++table) {
      const Sixteen bits = hashes >> KeyFilter::shift_of(table);
      const std::uint32_t* const words = filter.words[table].data();
      const __m512i chosen =
          _mm512_permutex2var_epi32(_mm512_load_si512(words), __m512i(bits >> 5U), _mm512_load_si512(words + 16));
      present &= Sixteen(_mm512_maskz_rorv_epi32(used, chosen, __m512i(bits)));
    }
    const __mmask16 hits = _mm512_test_epi32_mask(__m512i(present), __m512i(present));
    filtered = append(found.filtered, filtered, indexes, hits);
    // Without a bar, the counts need not even be fetched.
    if (bar.packets != UINT32_MAX) {
      const auto counts = Sixteen(_mm512_loadu_si512(slice.counts + at));
      const __mmask16 high =
          _mm512_cmpgt_epu32_mask(__m512i(counts & small::kBytesField), __m512i(Sixteen{} + bar.bytes)) |
          _mm512_cmpgt_epu32_mask(__m512i(counts), __m512i(Sixteen{} + bar.packets));
      above = append(found.above, above, indexes, high & used & ~hits);
    }
  }
  found.filtered.size = filtered;
  found.above.size = above;
}

/// In the top bit of each word: whether one of the filter's tables has that key.
TALLYCAST_AVX2 Eight in_table(const KeyFilter& filter, unsigned table, Eight hashes) {
  const Eight bits = hashes >> KeyFilter::shift_of(table);
  const auto* const words = reinterpret_cast<const __m256*>(filter.words[table].data());
  const auto word = __m256i(bits >> 5U);
  const auto odd = __m256(bits << 23U);
  const __m256 low =
      _mm256_blendv_ps(_mm256_permutevar8x32_ps(words[0], word), _mm256_permutevar8x32_ps(words[1], word), odd);
  const __m256 high =
      _mm256_blendv_ps(_mm256_permutevar8x32_ps(words[2], word), _mm256_permutevar8x32_ps(words[3], word), odd);
  return Eight(_mm256_blendv_ps(low, high, __m256(bits << 22U))) << (~bits & 31U);
}

TALLYCAST_AVX2 std::uint64_t top_bits(Eight words) { return static_cast<unsigned>(_mm256_movemask_ps(__m256(words))); }

void append(Hits& hits, std::size_t first, std::uint64_t chosen) {
  for (; chosen != 0; chosen &= chosen - 1) {
    hits.room[hits.size++] = static_cast<std::uint32_t>(first) + static_cast<unsigned>(std::countr_zero(chosen));
  }
}

TALLYCAST_AVX2 void search_avx2(KeyRun slice, const KeyFilter& filter, Bar bar, Found& found) {
  found.filtered.size = found.above.size = 0;
  for (std::size_t first = 0; first < slice.size; first += 64) {
    const std::size_t size = std::min<std::size_t>(slice.size - first, 64);
    std::uint64_t hits = 0;
    std::uint64_t high = 0;
    for (std::size_t at = 0; at < size; at += 8) {
      const Eight hashes =
          Eight(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(slice.keys + first + at))) * kGolden;
      hits |= top_bits(in_table(filter, 0, hashes) & in_table(filter, 1, hashes)) << at;
      if (bar.packets != UINT32_MAX) {
        const auto counts = Eight(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(slice.counts + first + at)));
        high |= top_bits(Eight(((counts & small::kBytesField) > bar.bytes) | (counts > bar.packets))) << at;
      }
    }
    append(found.filtered, first, _bzhi_u64(hits, size));
    append(found.above, first, _bzhi_u64(high & ~hits, size));
  }
}

#endif

void search_plain(KeyRun slice, const KeyFilter& filter, Bar bar, Found& found) {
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

void search(KeyRun slice, const KeyFilter& filter, Bar bar, Found& found, [[maybe_unused]] Instructions instructions) {
#ifdef TALLYCAST_AVX512
  if (instructions == Instructions::kAvx512) {
    search_avx512(slice, filter, bar, found);
    return;
  }
  if (instructions == Instructions::kAvx2) {
    search_avx2(slice, filter, bar, found);
    return;
  }
#endif
  search_plain(slice, filter, bar, found);
}

}  // namespace tallycast
