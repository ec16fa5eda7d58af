#include "protocol/exact/ledger/retained.hpp"

#include <algorithm>
#include <bit>
#include <functional>

#include "protocol/base/invariant.hpp"
#include "protocol/exact/ledger/uncached_copy.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kBytesPerSlot = 256;
/// A virtual machine that must ask its host for fresh memory takes 0.3 s for this much.
constexpr std::size_t kFirstBytes = std::size_t{64} << 20U;
/// One part of the ring in this many.
constexpr std::size_t kDroppedAtOnce = 64;
/// A gap is reported within a round trip, so its frames are among the latest.
constexpr std::uint64_t kMostSlotsSearched = 8192;

std::uint64_t droppable(const Stream& stream) { return std::min(stream.released, stream.summed); }

}  // namespace

Retained::Retained(std::size_t bytes, Metrics& metrics)
    : metrics_(&metrics),
      bytes_(whole_lines(bytes)),
      parts_((bytes_ + kPartBytes - 1) / kPartBytes),
      slots_(std::bit_floor(bytes / kBytesPerSlot), bytes > kFirstBytes ? Touch::kInBulk : Touch::kNow) {
  while (grow() && parts_made_ * kPartBytes < kFirstBytes) {
  }
}

bool Retained::grow() {
  const std::size_t part = parts_made_;
  if (part < parts_.size()) {
    parts_[part] = std::make_shared<Part>(std::min(bytes_ - (part * kPartBytes), kPartBytes + kOverhang), Touch::kNow);
    // Slots may be in use meanwhile, and this leaves their contents alone.
    const std::size_t slots = slots_.size() * (part + 1) / parts_.size();
    madvise(slots_.all().data(), slots * sizeof(Slot), MADV_POPULATE_WRITE);
    ++parts_made_;
  }
  return parts_made_ < parts_.size();
}

std::function<bool()> Retained::leave_growth() {
  grows_itself_ = false;
  return [this] { return grow(); };
}

/// A borrower that has stalled for a whole lap keeps its part, and the ring goes on in a copy.
void Retained::enter(std::size_t part) {
  // Letting go of this holder puts the writes that follow after the borrowers' reads.
  if (const std::shared_ptr<Part> old = parts_[part]; old.use_count() > 2) {
    parts_[part] = std::make_shared<Part>(old->size(), Touch::kNow);
    std::ranges::copy(old->all(), parts_[part]->all().begin());
  }
  part_ = part;
}

void Retained::lend(Bytes frame, Frames& to) const {
  for (std::size_t back = 0, made = parts_made_; back < made; ++back) {
    const std::shared_ptr<Part>& part = parts_[back <= part_ ? part_ - back : part_ + made - back];
    const Bytes safe = part->all().first(back == 0 ? filled_ : part->size());
    if (!std::less()(frame.data(), safe.data()) && std::less()(frame.data(), std::to_address(safe.end()))) {
      to.share(frame, part);
      return;
    }
  }
  to.copy(frame);
}

void Retained::keep(Stream& stream, std::uint64_t number, Frame frame) {
  const Bytes bytes = frame.bytes();
  const std::size_t room = whole_lines(bytes.size());
  std::size_t at = position_ % bytes_;
  if (at / kPartBytes == parts_made_ && grows_itself_) {
    grow();
  }
  if (at + room > bytes_ || at / kPartBytes == parts_made_) {
    position_ += bytes_ - at;
    at = 0;
  }
  if (!has_room(room, 1)) {
    // Each drop misses the cache on its stream. Many in a row overlap their misses.
    while (!has_room(room + (bytes_ / kDroppedAtOnce), 1 + (slots_.size() / kDroppedAtOnce))) {
      drop_oldest();
    }
  }
  if (at / kPartBytes != part_ || at == 0) {
    enter(at / kPartBytes);
  }
  TALLYCAST_ASSERT(room <= kOverhang);
  uncached_copy(&(*parts_[part_])[at % kPartBytes], bytes);
  filled_ = (at % kPartBytes) + room;
  std::construct_at(&slot(next_), &stream, number, stream.last_kept, position_,
                    static_cast<std::uint32_t>(raw(frame.stamp().sequence)), static_cast<std::uint32_t>(bytes.size()));
  stream.last_kept = next_++;
  position_ += room;
  // The ring is cold by the time that it comes round, so fetch what the next frames will touch.
  __builtin_prefetch(&slot(next_ + 8), 1);
}

bool Retained::has_room(std::size_t bytes, std::size_t slots) const {
  return oldest_ == next_ ||
         (next_ - oldest_ + slots <= slots_.size() && slot(oldest_).position + bytes_ >= position_ + bytes);
}

void Retained::drop_oldest() {
  __builtin_prefetch(&slot(oldest_ + 48));
  if (const Stream* const later = slot(oldest_ + 16).stream) {
    __builtin_prefetch(&later->released);
    __builtin_prefetch(&later->dropped, 1);
  }
  const Slot& old = slot(oldest_++);
  if (old.number > droppable(*old.stream) || keeps_all_) {
    pin(*old.stream, old.number, bytes_of(old));
  } else {
    old.stream->dropped = std::max(old.stream->dropped, old.number);
    sequel.keep(*old.stream, old.number, bytes_of(old));
  }
}

void Retained::pin(Stream& stream, std::uint64_t number, Bytes frame) {
  if (stream.pinned.try_emplace(number, frame.begin(), frame.end()).second) {
    metrics_->pinned_bytes = pinned_bytes_ += frame.size();
    stream.has_pinned = true;
  }
}

void Retained::keep_all(bool on, Streams& streams) {
  if (std::exchange(keeps_all_, on) && !on) {
    for (Stream& stream : streams.all()) {
      unpin(stream);
    }
  }
}

void Retained::unpin(Stream& stream) {
  while (!stream.pinned.empty() && stream.pinned.begin()->first <= droppable(stream)) {
    stream.dropped = std::max(stream.dropped, stream.pinned.begin()->first);
    sequel.keep(stream, stream.pinned.begin()->first, stream.pinned.begin()->second);
    metrics_->pinned_bytes = pinned_bytes_ -= stream.pinned.begin()->second.size();
    stream.pinned.erase(stream.pinned.begin());
  }
  stream.has_pinned = !stream.pinned.empty();
}

Retained::Found Retained::find(const Stream& stream, std::uint64_t first, std::uint64_t last, Found found) const {
  found.clear();
  for (std::uint64_t index = stream.last_kept; index >= oldest_ && slot(index).number >= first;
       index = slot(index).previous) {
    if (slot(index).number <= last) {
      found.emplace_back(slot(index).number, bytes_of(slot(index)));
    }
    // The one before is in no cache.
    if (slot(index).number == first) {
      break;
    }
  }
  std::ranges::reverse(found);
  if (stream.has_pinned) {
    for (auto pinned = stream.pinned.lower_bound(first); pinned != stream.pinned.end() && pinned->first <= last;
         ++pinned) {
      found.emplace_back(pinned->first, pinned->second);
    }
    std::ranges::sort(found, {}, &Found::value_type::first);
  }
  return found;
}

std::vector<Bytes> Retained::find(Topic topic, const RangeRequest& range) const {
  std::vector<Bytes> found;
  const std::uint64_t end = next_ - std::min(next_ - oldest_, kMostSlotsSearched);
  for (std::uint64_t index = next_; index-- > end && found.size() < range.count;) {
    if (slot(index).low_sequence - static_cast<std::uint32_t>(raw(range.first)) < range.count) {
      const Frame frame(bytes_of(slot(index)));
      if (frame.topic() == topic && frame.stamp().epoch == range.epoch) {
        found.push_back(frame.bytes());
      }
    }
  }
  std::ranges::reverse(found);
  return found;
}

}  // namespace tallycast
