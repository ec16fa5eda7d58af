#include "protocol/tick/gatherer.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace tallycast {
namespace {

/// Up to this many are sorted by comparing.
constexpr std::size_t kFewAdds = 32;
constexpr unsigned kMostDigitBits = 11;

template <typename T>
T* with_room(std::vector<T>& items, std::size_t size) {
  items.resize(std::max(items.size(), size));
  return items.data();
}

}  // namespace

void Gatherer::make_room(std::size_t adds) {
  with_room(adds_, adds);
  adds_.clear();
  with_room(order_, adds);
  with_room(reordered_, adds);
  with_room(sums_, adds);
  with_room(starts_, adds + 1);
}

/// A radix sort, since comparing random keys would mispredict half of its branches. A digit has no more values than
/// there are adds, or clearing its counts would cost more than the pass.
void Gatherer::sort() {
  const std::size_t size = adds_.size();
  std::uint32_t any_key = 0;
  std::uint64_t* const items = with_room(order_, size);
  for (std::size_t position = 0; position < size; ++position) {
    any_key |= raw(adds_[position].key);
    items[position] = (std::uint64_t{raw(adds_[position].key)} << 32U) | position;
  }
  if (size <= kFewAdds) {
    std::sort(items, items + size);
    return;
  }
  const unsigned key_bits = std::bit_width(any_key | 1U);
  const unsigned most_bits = std::min<unsigned>(std::bit_width(size), kMostDigitBits);
  const unsigned passes = (key_bits + most_bits - 1) / most_bits;
  const unsigned bits = (key_bits + passes - 1) / passes;
  const std::size_t mask = (std::size_t{1} << bits) - 1;
  std::array<std::uint32_t, 1U << kMostDigitBits> starts;
  for (unsigned shift = 32; shift < 32 + key_bits; shift += bits) {
    const std::span<const std::uint64_t> from = std::span(order_).first(size);
    std::uint64_t* const to = with_room(reordered_, size);
    std::fill_n(starts.begin(), mask + 1, 0);
    for (const std::uint64_t item : from) {
      ++starts[(item >> shift) & mask];
    }
    std::exclusive_scan(starts.begin(), starts.begin() + mask + 1, starts.begin(), 0U);
    for (const std::uint64_t item : from) {
      to[starts[(item >> shift) & mask]++] = item;
    }
    order_.swap(reordered_);
  }
}

std::span<const Entry> Gatherer::sum() {
  sort();
  const auto size = static_cast<std::uint32_t>(adds_.size());
  Entry* const sums = with_room(sums_, size);
  std::uint32_t* const starts = with_room(starts_, std::size_t{size} + 1);
  std::size_t count = 0;
  Counts so_far;
  std::uint64_t last_key = UINT64_MAX;
  // With no branches: the present sum is written again at each of its adds.
  for (std::uint32_t at = 0; at < size; ++at) {
    const Entry& add = adds_[static_cast<std::uint32_t>(order_[at])];
    const std::uint64_t is_new = raw(add.key) != last_key ? 1 : 0;
    last_key = raw(add.key);
    starts[count] = at;
    count += is_new;
    so_far = {(so_far.bytes & (is_new - 1)) + add.counts.bytes, (so_far.packets & (is_new - 1)) + add.counts.packets};
    sums[count - 1] = {add.key, so_far};
  }
  starts[count] = size;
  return {sums, count};
}

std::span<const Entry> Gatherer::take() {
  std::span<const Entry> taken = adds_;
  if (std::ranges::adjacent_find(adds_, std::greater_equal<>(), &Entry::key) == adds_.end()) {
    sums_.swap(adds_);
  } else {
    taken = sum();
  }
  clear();
  return taken;
}

}  // namespace tallycast
