#include "protocol/exact/sums/rollup.hpp"

#include <algorithm>

#include "protocol/exact/ledger/uncached_copy.hpp"
#include "protocol/exact/sums/segments.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kPagesInChunk = PagePool::kPagesInChunk;
constexpr std::size_t kEmptyPage = kHeaderBytes + RollupPage::kOverhead + kSignatureBytes;

}  // namespace

Rollup::Rollup(PagePool& pool, std::uint64_t id, std::uint32_t pages, std::uint16_t head_pages, std::uint8_t spares)
    : pool_(&pool),
      id_(id),
      head_pages_(head_pages),
      parity_(pages, spares),
      sizes_(parity_.with_spares()),
      chunks_((sizes_.size() + kPagesInChunk - 1) / kPagesInChunk) {
  for (std::uint32_t group = 0; group < parity_.groups(); ++group) {
    lacking_.push_back(static_cast<int>(parity_.pages_in(group)));
  }
}

bool Rollup::keep(std::uint32_t index, Bytes frame) {
  if (index >= sizes_.size() || sizes_[index] != 0 || frame.size() > kMaxDatagram) {
    return false;
  }
  PagePool::Lease& chunk = chunks_[index / kPagesInChunk];
  if (!chunk) {
    chunk = pool_->take();
  }
  uncached_copy(chunk->frames[index % kPagesInChunk].data(), frame);
  sizes_[index] = static_cast<std::uint16_t>(frame.size());
  // An empty spare is malformed.
  lacking_[parity_.group_of(index)] -= index < pages() || frame.size() > kEmptyPage ? 1 : 0;
  return true;
}

Bytes Rollup::frame(std::uint32_t index) {
  if (sizes_[index] == 0) [[unlikely]] {
    rebuild(parity_.group_of(index));
  }
  return held(index);
}

Bytes Rollup::held(std::uint32_t index) const {
  return sizes_[index] == 0 ? Bytes{}
                            : Bytes(chunks_[index / kPagesInChunk]->frames[index % kPagesInChunk]).first(sizes_[index]);
}

void Rollup::rebuild(std::uint32_t group) {
  Bytes spare;
  const auto part_of = [&](std::uint32_t index) {
    if (const Bytes frame = held(index); !frame.empty()) {
      return index < pages() ? covered(frame) : Frame(spare = frame).body().subspan(RollupPage::kOverhead);
    }
    return Bytes{};
  };
  for (const auto& [page, bytes] : parity_.rebuild(group, part_of)) {
    RollupPage rebuilt{id_, page, pages(), head_pages_, parity_.spares()};
    Reader{bytes}(rebuilt.data);
    rebuilt.data = rebuilt.data.first(std::min(rebuilt.data.size(), kMaxDatagram - kEmptyPage));
    Buffer frame(spare.begin(), spare.begin() + kHeaderBytes);
    Frame::set_stamp(frame.data(), {});
    Writer{frame}(rebuilt);
    frame.resize(frame.size() + kSignatureBytes);
    Frame::set_shape(frame.data(), Kind::kRollup, frame.size(), kPlainVersion);
    Frame::set_topic(frame.data(),
                     rollup_topic(is_for_catching_up(Frame(spare)), page < head_pages_ ? kRollupLanes : kLaneOfSpares));
    keep(page, frame);
  }
}

std::optional<RollupHead> Rollup::read_head() {
  Buffer bytes;
  for (std::uint32_t page = 0; page < head_pages_; ++page) {
    if (!has(page)) {
      return std::nullopt;
    }
    Writer(bytes).append(data(page));
  }
  RollupHead head;
  Reader read(bytes);
  read(head);
  if (!read.rest().empty()) {
    read(head.keys);
  }
  return read.ok() && read.rest().empty() ? std::optional(std::move(head)) : std::nullopt;
}

}  // namespace tallycast
