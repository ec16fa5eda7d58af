#include "protocol/exact/ledger/entry_queue.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/base/prefetch.hpp"

namespace tallycast {
namespace {

/// The residuals of so many keys take 256 KiB.
constexpr int kLeastBitsOfPart = 16;
/// Each part is a stream of writes, and a core follows only so many.
constexpr int kMostBitsOfParts = 6;
/// Adding so many takes less than a tenth of a millisecond.
constexpr std::uint32_t kMostInPart = 39'000;
/// In all. Two million keys fill them.
constexpr std::uint32_t kMostQueued = 31 * kMostInPart;
/// A part may get two blocks before it is found to be full.
constexpr std::uint32_t kOverfill = 2 * kMaxBlockEntries;

}  // namespace

EntryQueue::EntryQueue(std::uint32_t keys, std::uint64_t random)
    : shift_(std::max(kLeastBitsOfPart, static_cast<int>(std::bit_width(keys - 1)) - kMostBitsOfParts)),
      room_(std::min({(keys + 1) / 2, kMostInPart, kMostQueued / (((keys - 1) >> shift_) + 1)})),
      stride_(room_ + kOverfill),
      ends_(((keys - 1) >> shift_) + 1),
      limits_(parts()),
      items_((parts() * stride_) + kSlack, Touch::kNow) {
  for (std::size_t part = 0; part < parts(); ++part) {
    ends_[part] = part * stride_;
    limits_[part] = ends_[part] + room_ - ((random + (part * room_ / parts() / 8)) % ((room_ / 8) + 1));
  }
}

void EntryQueue::push(const Columns& entries) {
  Item* const items = items_.all().data();
  std::uint32_t* const ends = ends_.data();
  const auto put = [items, ends, keys = entries.keys, counts = entries.counts, shift = shift_](std::size_t index) {
    const std::uint32_t key = keys[index];
    Item* const item = items + ends[key >> shift]++;
    *item = {key, counts[index]};
    // A store that misses the cache holds up every later one.
    __builtin_prefetch(item + kWriteAhead, 1);
  };
  // Neighbours often share a part, and would each wait for the other's end.
  const std::size_t half = entries.size / 2;
  for (std::size_t index = 0; index < half; ++index) {
    put(index);
    put(index + half);
  }
  if (entries.size % 2 != 0) {
    put(entries.size - 1);
  }
  unchecked_ += entries.size;
}

std::optional<std::size_t> EntryQueue::find_full_part() {
  for (std::size_t part = 0; part < parts(); ++part) {
    if (ends_[part] >= limits_[part]) {
      return part;
    }
  }
  unchecked_ = 0;
  return std::nullopt;
}

std::span<const EntryQueue::Item> EntryQueue::take(std::size_t part) {
  const std::uint32_t begin = part * stride_;
  return items_.all().subspan(begin, std::exchange(ends_[part], begin) - begin);
}

void EntryQueue::prefetch_room() const {
  static_assert(kWriteAhead <= kSlack);
  for (const std::uint32_t end : ends_) {
    prefetch_all(items_.all().subspan(end, kWriteAhead));
  }
}

}  // namespace tallycast
