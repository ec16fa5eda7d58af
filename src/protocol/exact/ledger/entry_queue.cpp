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
/// Adding so many takes about a tenth of a millisecond.
constexpr std::uint32_t kMostInPart = 32'768;
/// In all. Two million keys fill them.
constexpr std::uint32_t kMostQueued = 32 * kMostInPart;

}  // namespace

EntryQueue::EntryQueue(std::uint32_t keys, std::uint64_t random)
    : shift_(std::max(kLeastBitsOfPart, static_cast<int>(std::bit_width(keys - 1)) - kMostBitsOfParts)),
      room_(std::bit_floor(std::min({(keys + 1) / 2, kMostInPart, kMostQueued / (((keys - 1) >> shift_) + 1)}))),
      ends_(((keys - 1) >> shift_) + 1),
      begins_(parts()),
      items_((parts() * (room_ + kSkew)) + kSlack, Touch::kNow) {
  for (std::size_t part = 0; part < parts(); ++part) {
    begins_[part] = ends_[part] = (part * room_) + ((random + (part * room_ / parts())) % room_);
  }
}

std::span<const EntryQueue::Item> EntryQueue::take(std::size_t part) {
  const std::span<const Item> items = items_.all().subspan(begins_[part] + (part * kSkew), ends_[part] - begins_[part]);
  ends_[part] -= ends_[part] == (part + 1) * room_ ? room_ : 0;
  begins_[part] = ends_[part];
  return items;
}

void EntryQueue::prefetch_room() const {
  static_assert(kWriteAhead <= kSlack);
  for (std::size_t part = 0; part < parts(); ++part) {
    prefetch_all(items_.all().subspan(ends_[part] + (part * kSkew), kWriteAhead));
  }
}

}  // namespace tallycast
