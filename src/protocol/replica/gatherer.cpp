#include "protocol/replica/gatherer.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

namespace tallycast {

void Gatherer::resize(std::size_t places) {
  places_.assign(places, 0);
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    place_of(entries_[index].key) = index + 1;
  }
}

std::span<const Entry> Gatherer::take() {
  std::uint32_t any_key = 0;
  for (const Entry& entry : entries_) {
    any_key |= raw(entry.key);
  }
  // A radix sort, a byte at a time: comparing random keys would mispredict half of its branches.
  sorted_.resize(entries_.size());
  for (unsigned shift = 0; shift < static_cast<unsigned>(std::bit_width(any_key)); shift += 8) {
    const auto digit = [shift](const Entry& entry) { return (raw(entry.key) >> shift) & 0xFFU; };
    std::array<std::uint32_t, 256> starts{};
    for (const Entry& entry : entries_) {
      ++starts[digit(entry)];
    }
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const Entry& entry : entries_) {
      sorted_[starts[digit(entry)]++] = entry;
    }
    entries_.swap(sorted_);
  }
  entries_.swap(sorted_);
  entries_.clear();
  resize(std::max(kFewestPlaces, std::bit_ceil((sorted_.size() + std::exchange(split_off_, 0)) * kPlacesPerEntry)));
  return sorted_;
}

}  // namespace tallycast
