#include "protocol/replica/gatherer.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace tallycast {

void Gatherer::resize(std::size_t places) {
  places_.assign(places, 0);
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    place_of(entries_[index].key) = index + 1;
  }
}

void Gatherer::clear() {
  next_places_ = std::max(kFewestPlaces, std::bit_ceil(entries_.size() * kPlacesPerEntry));
  entries_.clear();
}

std::span<const Entry> Gatherer::take() {
  const std::span<const Entry> sorted = sorter_.sort(entries_);
  clear();
  return sorted;
}

std::span<const Entry> KeySorter::sort(std::span<const Entry> entries) {
  const std::size_t size = entries.size();
  std::uint32_t any_key = 0;
  order_.resize(size);
  reordered_.resize(size);
  for (std::size_t position = 0; position < size; ++position) {
    any_key |= raw(entries[position].key);
    order_[position] = (std::uint64_t{raw(entries[position].key)} << 32U) | position;
  }
  // A radix sort, a byte at a time: comparing random keys would mispredict half of its branches.
  for (unsigned shift = 32; shift < 32 + static_cast<unsigned>(std::bit_width(any_key)); shift += 8) {
    std::array<std::uint32_t, 256> starts{};
    for (const std::uint64_t item : order_) {
      ++starts[(item >> shift) & 0xFFU];
    }
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const std::uint64_t item : order_) {
      reordered_[starts[(item >> shift) & 0xFFU]++] = item;
    }
    order_.swap(reordered_);
  }
  sorted_.resize(size);
  std::ranges::transform(order_, sorted_.begin(),
                         [entries](std::uint64_t item) { return entries[static_cast<std::uint32_t>(item)]; });
  return sorted_;
}

}  // namespace tallycast
