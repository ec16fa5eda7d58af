#include "protocol/aggregator/layer.hpp"

#include <algorithm>

#include "protocol/state/prefetch.hpp"
#include "protocol/wire/instructions.hpp"

namespace tallycast {
namespace {

/// In all buckets together.
constexpr std::size_t kMostWaiting = std::size_t{2} << 20U;
/// With an entry for every cache line, fetching the whole segment ahead pays.
constexpr std::size_t kKeysInLine = kCacheLine / sizeof(std::uint32_t);
constexpr std::size_t kWriteAhead = 32;

std::uint64_t add_saturating(std::uint64_t one, std::uint64_t other) { return one + std::min(other, ~one); }

/// Looks at the counts only where a run of keys has the wanted one.
TALLYCAST_CLONES Counts sum_of_key(std::span<const std::uint16_t> keys, const std::uint32_t* counts,
                                   std::uint16_t key) {
  constexpr std::size_t kRun = 128;
  Counts sum;
  for (std::size_t first = 0; first < keys.size(); first += kRun) {
    const std::span<const std::uint16_t> run = keys.subspan(first, std::min(kRun, keys.size() - first));
    std::uint16_t found = 0;
    for (const std::uint16_t other : run) {
      found += other == key ? 1 : 0;
    }
    for (std::size_t index = first; found > 0; ++index) {
      if (keys[index] == key) {
        sum += small::unpack(counts[index]);
        --found;
      }
    }
  }
  return sum;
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

}  // namespace

Layer::Layer(const Segments& segments)
    : segments_(&segments),
      // An odd size keeps the buckets' ends out of each other's way in the cache.
      bucket_size_(std::min({kMostWaiting / segments.all().size(), std::size_t{segments.keys()},
                             std::size_t{Segment::kMostKeys}}) |
                   31U),
      waiting_keys_((bucket_size_ * segments.all().size()) + kWriteAhead, Touch::kNow),
      waiting_counts_(waiting_keys_.size(), Touch::kNow),
      ends_(segments.all().size()),
      residuals_(segments.keys(), Touch::kNow),
      counts_(segments.keys(), Touch::kNow) {}

void Layer::add(std::uint32_t variable, const Columns& entries) {
  const std::size_t first_segment = segments_->index_of(variable, Key{0});
  for (std::size_t index = 0; index < entries.size; ++index) {
    const std::uint32_t key = entries.keys[index];
    if (entries.counts[index] == small::kTooLarge) [[unlikely]] {
      spill(segments_->offset_of(variable) + key, entries.counts_at(index));
      continue;
    }
    const std::size_t segment = first_segment + (key / Segment::kMostKeys);
    const std::size_t at = (segment * bucket_size_) + ends_[segment];
    __builtin_prefetch(&waiting_keys_[at + kWriteAhead], 1);
    __builtin_prefetch(&waiting_counts_[at + kWriteAhead], 1);
    waiting_keys_[at] = static_cast<std::uint16_t>(key % Segment::kMostKeys);
    waiting_counts_[at] = entries.counts[index];
    if (++ends_[segment] == bucket_size_) [[unlikely]] {
      empty_bucket(segment);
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
    prefetch_all(residuals);
  }
  // Spills are only noted here, in place, so that the loop has no branch and their cache misses overlap.
  std::size_t spills = 0;
  for (std::size_t index = 0; index < size; ++index) {
    const std::uint16_t key = keys[index];
    const std::uint32_t sum = residuals[key] + counts[index];
    const bool is_full = (sum & small::kCarries) != 0;
    residuals[key] = is_full ? 0 : sum;
    keys[spills] = key;
    counts[spills] = sum;
    spills += is_full ? 1 : 0;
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
  const std::span<const std::uint16_t> keys = waiting_keys_.all().subspan(segment * bucket_size_, ends_[segment]);
  return total += sum_of_key(keys, &waiting_counts_[segment * bucket_size_], raw(key) % Segment::kMostKeys);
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

void Layer::clear() {
  std::ranges::fill(ends_, 0);
  std::ranges::fill(residuals_.all(), 0);
  std::ranges::fill(counts_.all(), Counts{});
  wrapped_.clear();
}

}  // namespace tallycast
