#include "protocol/exact/serving/layer.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "protocol/base/prefetch.hpp"
#include "protocol/wire/instructions.hpp"

namespace tallycast {
namespace {

/// In all buckets together.
constexpr std::size_t kMostUnmerged = std::size_t{2} << 20U;
/// With an entry for every cache line, fetching the whole segment ahead pays.
constexpr std::size_t kKeysInLine = kCacheLine / sizeof(std::uint32_t);
constexpr std::size_t kWriteAhead = 48;
constexpr std::size_t kAtOnce = 16;
/// How far past the last bucket a search or a prefetch may reach.
constexpr std::size_t kSlack = 128;

std::uint64_t add_saturating(std::uint64_t one, std::uint64_t other) { return one + std::min(other, ~one); }

/// The processor drops most of so many prefetches.
void load_all(std::span<const std::uint32_t> residuals) {
  for (std::size_t key = 0; key < residuals.size(); key += kKeysInLine) {
    [[maybe_unused]] const std::uint32_t loaded = *static_cast<const volatile std::uint32_t*>(&residuals[key]);
  }
}

/// Looks at the counts only where a stretch of keys has the wanted one. The last stretch reaches past `size`.
TALLYCAST_CLONES Counts sum_of_key(const std::uint16_t* keys, const std::uint32_t* counts, std::size_t size,
                                   std::uint16_t key) {
  Counts sum;
  for (std::size_t first = 0; first < size; first += kSlack) {
    std::uint16_t found = 0;
    for (std::size_t index = 0; index < kSlack; ++index) {
      found += keys[first + index] == key ? 1 : 0;
    }
    for (std::size_t index = first; found > 0 && index < size; ++index) {
      if (keys[index] == key) {
        sum += small::unpack(counts[index]);
        --found;
      }
    }
  }
  return sum;
}

/// These three note where each run of keys of one segment starts, and return how many there are.
std::size_t find_runs(std::span<const std::uint32_t> keys, std::uint32_t* starts) {
  std::size_t runs = 0;
  std::uint32_t last = UINT32_MAX;
  for (std::uint32_t index = 0; index < keys.size(); ++index) {
    starts[runs] = index;
    runs += (keys[index] ^ std::exchange(last, keys[index])) >= Segment::kMostKeys ? 1 : 0;
  }
  return runs;
}

#ifdef __x86_64__
/// For each byte, the places of its set bits, a byte each.
constexpr std::array<std::uint64_t, 256> kSetBits = [] {
  std::array<std::uint64_t, 256> table{};
  for (unsigned byte = 1; byte < table.size(); ++byte) {
    table.at(byte) = (table.at(byte & (byte - 1)) << 8U) | static_cast<unsigned>(std::countr_zero(byte));
  }
  return table;
}();

TALLYCAST_AVX2 std::size_t find_runs_avx2(std::span<const std::uint32_t> keys, std::uint32_t* starts) {
  starts[0] = 0;
  std::size_t runs = keys.empty() ? 0 : 1;
  for (std::uint32_t index = 1; index < keys.size(); index += 8) {
    const auto some = Eight(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(&keys[index])));
    const auto before = Eight(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(&keys[index - 1])));
    const unsigned differ = _bzhi_u32(_mm256_movemask_ps(__m256((some ^ before) >= Segment::kMostKeys)),
                                      std::min<std::size_t>(keys.size() - index, 8));
    const std::uint64_t lanes = kSetBits[differ];
    const Eight found = Eight(_mm256_cvtepu8_epi32(_mm_cvtsi64_si128(static_cast<long long>(lanes)))) + index;
    std::memcpy(starts + runs, &found, sizeof found);
    runs += std::popcount(differ);
  }
  return runs;
}

TALLYCAST_AVX512 std::size_t find_runs_avx512(std::span<const std::uint32_t> keys, std::uint32_t* starts) {
  std::size_t runs = 0;
  __m512i last = _mm512_set1_epi32(-1);
  Sixteen indexes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  for (std::size_t index = 0; index < keys.size(); index += kAtOnce, indexes += kAtOnce) {
    const __m512i some = _mm512_loadu_si512(&keys[index]);
    const __mmask16 valid = _bzhi_u32(UINT16_MAX, std::min(keys.size() - index, kAtOnce));
    const __mmask16 differ = _mm512_mask_cmpge_epu32_mask(
        valid, some ^ _mm512_maskz_alignr_epi32(valid, some, last, kAtOnce - 1), _mm512_set1_epi32(Segment::kMostKeys));
    _mm512_storeu_si512(starts + runs, _mm512_maskz_compress_epi32(differ, reinterpret_cast<__m512i>(indexes)));
    runs += std::popcount(differ);
    last = some;
  }
  return runs;
}
#endif

[[gnu::always_inline]] inline void copy_entries(const std::uint32_t* __restrict keys,
                                                const std::uint32_t* __restrict counts,
                                                std::uint16_t* __restrict to_keys,
                                                std::uint32_t* __restrict to_counts) {
#pragma GCC unroll 1
  for (std::size_t index = 0; index < kAtOnce; ++index) {
    to_keys[index] = keys[index] % Segment::kMostKeys;
    to_counts[index] = counts[index] & ~small::kTooLarge;
  }
}

TALLYCAST_CLONES void move_counts(std::span<Counts> from, std::uint32_t* __restrict residuals,
                                  Counts* __restrict totals, Counts* __restrict growth) {
  for (std::size_t key = 0; key < from.size(); ++key) {
    const Counts counts = std::exchange(from[key], {}) += small::unpack(std::exchange(residuals[key], 0));
    totals[key] += counts;
    growth[key] = {add_saturating(growth[key].bytes, counts.bytes),
                   add_saturating(growth[key].packets, counts.packets)};
  }
}

/// An odd size keeps the buckets' ends out of each other's way in the cache.
std::size_t bucket_size_for(const Segments& segments) {
  return std::min(
             {kMostUnmerged / segments.all().size(), std::size_t{segments.keys()}, std::size_t{Segment::kMostKeys}}) |
         31U;
}

}  // namespace

Layer::Layer(const Segments& segments)
    : segments_(&segments),
      bucket_size_(bucket_size_for(segments)),
      waiting_keys_((bucket_size_ * segments.all().size()) + kSlack, Touch::kNow),
      waiting_counts_(waiting_keys_.size(), Touch::kNow),
      ends_(segments.all().size()),
      residuals_(segments.keys(), Touch::kNow),
      counts_(segments.keys(), Touch::kNow) {}

void Layer::grow(const Segments::Gap& gap) {
  bucket_size_ = bucket_size_for(*segments_);
  ends_.resize(segments_->all().size());
  waiting_keys_.grow((bucket_size_ * ends_.size()) + kSlack, Touch::kNow);
  waiting_counts_.grow(waiting_keys_.size(), Touch::kNow);
  residuals_.insert(gap.offset, gap.keys, Touch::kNow);
  counts_.insert(gap.offset, gap.keys, Touch::kNow);
  for (const std::uint32_t place : std::exchange(wrapped_, {})) {
    wrapped_.insert(place < gap.offset ? place : place + gap.keys);
  }
}

void Layer::add(std::uint32_t variable, const Columns& entries, [[maybe_unused]] Instructions instructions) {
  for (std::size_t index = 0; entries.any_large && index < entries.size; ++index) {
    if (entries.counts[index] == small::kTooLarge) {
      spill(segments_->offset_of(variable) + entries.keys[index], entries.large[index]);
    }
  }
  auto* find = &find_runs;
#ifdef __x86_64__
  find = instructions == Instructions::kAvx2 ? &find_runs_avx2 : find;
  find = instructions == Instructions::kAvx512 ? &find_runs_avx512 : find;
#endif
  std::array<std::uint32_t, Columns::kRoom> starts;
  const std::size_t runs = find({entries.keys, entries.size}, starts.data());
  starts[runs] = static_cast<std::uint32_t>(entries.size);
  add_runs(segments_->index_of(variable, Key{0}), entries, std::span(starts).first(runs + 1));
}

/// Each copy has the same length, so what it takes beyond its run is overwritten by the next.
TALLYCAST_CLONES void Layer::add_runs(std::size_t first_segment, const Columns& entries,
                                      std::span<const std::uint32_t> starts) {
  const std::uint32_t* const keys = entries.keys;
  const std::uint32_t* const counts = entries.counts;
  for (std::size_t run = 0; run + 1 < starts.size(); ++run) {
    const std::size_t segment = first_segment + (keys[starts[run]] / Segment::kMostKeys);
    for (std::size_t index = starts[run], end = starts[run + 1]; index < end; index += kAtOnce) {
      const std::size_t at = (segment * bucket_size_) + ends_[segment];
      __builtin_prefetch(&waiting_keys_[at + kWriteAhead], 1);
      __builtin_prefetch(&waiting_counts_[at + kWriteAhead], 1);
      copy_entries(keys + index, counts + index, &waiting_keys_[at], &waiting_counts_[at]);
      ends_[segment] += std::min(end - index, kAtOnce);
      if (ends_[segment] + kAtOnce > bucket_size_) [[unlikely]] {
        empty_bucket(segment);
      }
    }
  }
}

void Layer::empty_bucket(std::size_t segment) {
  const Segment& place = segments_->all()[segment];
  const std::span<std::uint32_t> residuals = residuals_.all().subspan(place.offset, place.keys);
  const std::size_t size = std::exchange(ends_[segment], 0);
  std::uint16_t* const keys = &waiting_keys_[segment * bucket_size_];
  std::uint32_t* const counts = &waiting_counts_[segment * bucket_size_];
  if (size * kKeysInLine > residuals.size()) {
    load_all(residuals);
  }
  // Spills are only noted here, in place, so that their cache misses overlap.
  std::size_t spills = 0;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < size; ++index) {
    const std::uint16_t key = keys[index];
    residuals[key] += counts[index];
    if ((residuals[key] & small::kCarries) != 0) [[unlikely]] {
      keys[spills] = key;
      counts[spills++] = std::exchange(residuals[key], 0);
    }
  }
  for (std::size_t index = 0; index < spills; ++index) {
    __builtin_prefetch(&counts_[place.offset + keys[std::min(index + kWriteAhead, spills - 1)]], 1);
    spill(place.offset + keys[index], small::unpack(counts[index]));
  }
}

void Layer::spill(std::uint32_t place, Counts added) {
  const Counts sum = counts_[place] += added;
  // A residual may yet be added.
  constexpr std::uint64_t kNearWrapping = UINT64_MAX - UINT32_MAX;
  if (sum.bytes < added.bytes || sum.packets < added.packets || std::max(sum.bytes, sum.packets) > kNearWrapping)
      [[unlikely]] {
    wrapped_.insert(place);
  }
}

Counts Layer::get(std::uint32_t variable, Key key) const {
  const std::size_t segment = segments_->index_of(variable, key);
  const std::size_t place = segments_->offset_of(variable) + raw(key);
  Counts total = small::unpack(residuals_[place]) += counts_[place];
  const std::size_t at = segment * bucket_size_;
  return total += sum_of_key(&waiting_keys_[at], &waiting_counts_[at], ends_[segment], raw(key) % Segment::kMostKeys);
}

void Layer::move(std::size_t segment, std::span<Counts> totals, std::span<Counts> growth) {
  empty_bucket(segment);
  const Segment& place = segments_->all()[segment];
  move_counts(counts_.all().subspan(place.offset, place.keys), &residuals_[place.offset], totals.data(), growth.data());
  absl::erase_if(wrapped_, [&](std::uint32_t wrapped) {
    const std::uint32_t key = wrapped - place.offset;
    if (key < place.keys) {
      growth[key] = {UINT64_MAX, UINT64_MAX};
    }
    return key < place.keys;
  });
}

void Layer::move(std::size_t segment, std::span<Counts> totals, Layer& to) {
  empty_bucket(segment);
  const Segment& place = segments_->all()[segment];
  for (std::uint32_t at = place.offset; Counts & total : totals) {
    const Counts counts = std::exchange(counts_[at], {}) += small::unpack(std::exchange(residuals_[at], 0));
    total += counts;
    to.spill(at++, counts);
  }
  absl::erase_if(wrapped_, [&](std::uint32_t wrapped) {
    return wrapped - place.offset < place.keys && (to.wrapped_.insert(wrapped), true);
  });
}

void Layer::clear() {
  std::ranges::fill(ends_, 0);
  std::ranges::fill(residuals_.all(), 0);
  std::ranges::fill(counts_.all(), Counts{});
  wrapped_.clear();
}

}  // namespace tallycast
