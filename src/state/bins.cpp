#include "state/bins.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

constexpr std::size_t kMostWaiting = std::size_t{1} << 20U;
constexpr std::size_t kWriteAhead = 32;

std::size_t bins_for(std::uint32_t keys) { return (keys + Bins::kKeys - 1) / Bins::kKeys; }

}  // namespace

Bins::Bins(std::uint32_t keys)
    : capacity_((std::min<std::size_t>(keys / 2, kMostWaiting) / bins_for(keys)) + 1),
      ends_(bins_for(keys)),
      limits_(ends_),
      items_(size() * (capacity_ + kSlack), Touch::kNow) {
  for (std::size_t bin = 0; bin < size(); ++bin) {
    ends_[bin] = limits_[bin] = begin_of(bin);
    limits_[bin] += 1 + (capacity_ * bin / size());
  }
}

void Bins::sort(Slice entries) {
  Item** const ends = ends_.data();
#pragma GCC unroll 4
  for (std::size_t index = 0; index < entries.size; ++index) {
    const std::uint32_t key = entries.keys[index];
    Item* const item = ends[key >> kKeyBits]++;
    __builtin_prefetch(item + kWriteAhead, 1);
    item->offset = key % kKeys;
    item->counts = entries.counts[index];
  }
}

std::span<const Bins::Item> Bins::take(std::size_t bin) {
  // Bins come due one after another, and one that is emptied early keeps its turn.
  const std::ptrdiff_t left = limits_[bin] - ends_[bin];
  limits_[bin] = begin_of(bin) + (left > 0 ? static_cast<std::size_t>(left) : capacity_);
  return {begin_of(bin), std::exchange(ends_[bin], begin_of(bin))};
}

void Bins::prefetch() const {
  for (const Item* const end : ends_) {
    for (std::size_t ahead = 0; ahead <= kWriteAhead; ahead += 10) {
      __builtin_prefetch(end + ahead, 1);
    }
  }
}

}  // namespace tallycast
