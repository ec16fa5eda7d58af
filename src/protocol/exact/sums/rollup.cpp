#include "protocol/exact/sums/rollup.hpp"

#include "protocol/exact/ledger/uncached_copy.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kPagesInChunk = PagePool::kPagesInChunk;

}  // namespace

Rollup::Rollup(PagePool& pool, std::uint64_t id, std::uint32_t pages, std::uint16_t head_pages)
    : pool_(&pool),
      id_(id),
      head_pages_(head_pages),
      sizes_(pages),
      chunks_((pages + kPagesInChunk - 1) / kPagesInChunk) {}

void Rollup::keep(std::uint32_t page, Bytes frame) {
  PagePool::Lease& chunk = chunks_[page / kPagesInChunk];
  if (!chunk) {
    chunk = pool_->take();
  }
  uncached_copy(chunk->frames[page % kPagesInChunk].data(), frame);
  sizes_[page] = static_cast<std::uint16_t>(frame.size());
}

Bytes Rollup::frame(std::uint32_t page) const {
  return Bytes(chunks_[page / kPagesInChunk]->frames[page % kPagesInChunk]).first(sizes_[page]);
}

Bytes Rollup::data(std::uint32_t page) const { return Frame(frame(page)).body().subspan(RollupPage::kOverhead); }

std::optional<RollupHead> Rollup::read_head() const {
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
