#include "protocol/fast/meter/intake.hpp"

#include <algorithm>
#include <bit>

#include "protocol/base/prefetch.hpp"

namespace tallycast::rates {
namespace {

constexpr std::size_t kBytes = DatedCounts::kBytes;
/// So many records are looked at together, even past the end of a run.
constexpr std::size_t kAtOnce = 32;
constexpr std::size_t kFetchedAhead = 2048;

TALLYCAST_CLONES std::size_t copy_own(const std::uint8_t* records, std::size_t size, Division division,
                                      std::uint32_t nth, std::uint8_t* __restrict out) {
  std::size_t count = 0;
  for (std::size_t first = 0; first < size; first += kAtOnce, records += kAtOnce * kBytes) {
    prefetch_all(std::span(records + kFetchedAhead, kAtOnce * kBytes));
    std::uint32_t own = 0;
    for (std::uint32_t within = 0; within < kAtOnce; ++within) {
      const DatedCounts record(load<kBytes>(records + (within * kBytes)));
      own |= static_cast<std::uint32_t>(division.sector_of(record.key()) == nth) << within;
    }
    for (own &= UINT32_MAX >> (kAtOnce - std::min(size - first, kAtOnce)); own != 0; own &= own - 1) {
      store<kBytes>(out + (count++ * kBytes), load<kBytes>(records + (std::countr_zero(own) * kBytes)));
    }
  }
  return count;
}

#ifdef __x86_64__
/// The same with no branch to guess.
TALLYCAST_AVX512 std::size_t compress_own(const std::uint8_t* records, std::size_t size, Division division,
                                          std::uint32_t nth, std::uint8_t* out) {
  const Sixteen low_halves{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30};
  const std::uint32_t key_bits = raw(DatedCounts(UINT64_MAX).key());
  std::size_t count = 0;
  for (std::size_t first = 0; first < size; first += 16, records += 16 * kBytes) {
    prefetch_all(std::span(records + kFetchedAhead, 16 * kBytes));
    const __m512i early = _mm512_loadu_si512(records);
    const __m512i late = _mm512_loadu_si512(records + (8 * kBytes));
    Sixteen sectors = (Sixteen)_mm512_permutex2var_epi32(early, (__m512i)low_halves, late) & key_bits;
    division.to_sectors(sectors);
    const unsigned own = _bzhi_u32(_mm512_cmpeq_epi32_mask((__m512i)sectors, (__m512i)(Sixteen{} + nth)),
                                   std::min<std::size_t>(size - first, 16));
    _mm512_storeu_si512(out + (count * kBytes), _mm512_maskz_compress_epi64(own % 256, early));
    _mm512_storeu_si512(out + ((count + std::popcount(own % 256)) * kBytes),
                        _mm512_maskz_compress_epi64(own / 256, late));
    count += std::popcount(own);
  }
  return count;
}
#endif

}  // namespace

void Intake::add(const Piece& piece, std::uint16_t ingress) {
  const Bytes records = piece.slice.records;
  const std::size_t begin = this->records();
  Run& run = runs_.emplace_back(Run{piece, begin, begin + piece.slice.size(), ingress});
  run.piece.slice.records = run.piece.slice.labels = {};
  records_.resize(std::max(records_.size(), ((run.end + kAtOnce) * kBytes) + kFetchedAhead));
  std::ranges::copy(records, &records_[begin * kBytes]);
}

void Intake::add(const Piece& piece, std::span<const RegionalSum> sums) {
  imports_.push_back({piece, sums_.size(), sums_.size() + sums.size()});
  sums_.insert(sums_.end(), sums.begin(), sums.end());
}

void Intake::clear() {
  runs_.clear();
  sums_.clear();
  imports_.clear();
}

std::size_t Intake::pick(const Run& run, Division division, std::uint32_t nth, std::uint8_t* out) const {
#ifdef __x86_64__
  if (instructions_ == Instructions::kAvx512) {
    return compress_own(&records_[run.begin * kBytes], run.end - run.begin, division, nth, out);
  }
#endif
  return copy_own(&records_[run.begin * kBytes], run.end - run.begin, division, nth, out);
}

}  // namespace tallycast::rates
