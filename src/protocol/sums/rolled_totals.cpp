#include "protocol/sums/rolled_totals.hpp"

#include <algorithm>

#include "protocol/state/invariant.hpp"
#include "protocol/state/prefetch.hpp"
#include "protocol/sums/rollup_code.hpp"
#include "protocol/sums/timing.hpp"

namespace tallycast {
namespace {

/// Peers may still be repairing these.
constexpr std::size_t kLeastKept = 2;
/// A replica that was paused does not make up for all of it in one turn.
constexpr Duration kMostOverdue = std::chrono::milliseconds(30);

/// The rollups of one cycle and two more, at the 19 bits that a key takes in each when nearly all keys are busy. More
/// keys than this are seldom all busy.
std::size_t pool_bytes(const Segments& segments, const std::vector<bool>& taken) {
  constexpr std::size_t kBytesForKey = 15;
  constexpr std::size_t kMostBusyKeys = 4'000'000;
  const auto segments_taken = static_cast<std::size_t>(std::ranges::count(taken, true));
  return kBytesForKey * std::min({segments_taken * Segment::kMostKeys, std::size_t{segments.keys()}, kMostBusyKeys});
}

}  // namespace

RolledTotals::RolledTotals(const Segments& segments, std::vector<bool> taken, std::uint64_t random)
    : segments_(&segments),
      taken_(std::move(taken)),
      totals_(segments.keys(), takes_all() ? Touch::kNow : Touch::kLater),
      pool_(pool_bytes(segments, taken_)),
      unfolded_(taken_.size()),
      cursor_(random % taken_.size()) {}

std::size_t RolledTotals::adopt(Rollup rollup, const RollupHead& head) {
  TALLYCAST_ASSERT(head.pages.size() == taken_.size());
  for (const StreamSpan& span : head.streams) {
    vector_.advance(span.to);
  }
  std::vector<std::uint32_t> first_page{rollup.head_pages()};
  std::size_t pages = 0;
  for (std::size_t segment = 0; segment < taken_.size(); ++segment) {
    first_page.push_back(first_page.back() + head.pages[segment]);
    pages += taken_[segment] ? head.pages[segment] : 0;
  }
  if (head.whole) {
    dropped_ += adopted_.size();
    adopted_.clear();
    std::ranges::fill(unfolded_, dropped_);
  }
  adopted_.push_back({std::move(rollup), head.whole, std::move(first_page)});
  return pages;
}

const Rollup* RolledTotals::find(std::uint64_t id) const {
  const auto found = std::ranges::find(adopted_, id, [](const Adopted& adopted) { return adopted.rollup.id(); });
  return found == adopted_.end() ? nullptr : &found->rollup;
}

void RolledTotals::fold(std::size_t segment) {
  const Segment& place = segments_->all()[segment];
  const std::span<Counts> totals = totals_.all().subspan(place.offset, place.keys);
  for (std::uint64_t& next = unfolded_[segment]; next < dropped_ + adopted_.size(); ++next) {
    const Adopted& adopted = adopted_[next - dropped_];
    if (!taken_[segment]) {
      continue;
    }
    if (adopted.whole) {
      std::ranges::fill(totals, Counts{});
    }
    const std::uint32_t end = adopted.first_page[segment + 1];
    for (std::uint32_t page = adopted.first_page[segment]; page < end; ++page) {
      prefetch_all(adopted.rollup.frame(std::min(page + 1, end - 1)));
      // Every replica stops at the same place in a page that is signed but malformed, so they still agree.
      apply_page(adopted.rollup.data(page), totals);
    }
  }
}

void RolledTotals::read(std::uint32_t variable, std::span<const Key> keys, std::span<Counts> totals) {
  const std::uint32_t offset = segments_->offset_of(variable);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    fold(segments_->index_of(variable, keys[index]));
    totals[index] = totals_[offset + raw(keys[index])];
  }
}

void RolledTotals::work(Time now) {
  if (now < fold_due_) {
    return;
  }
  for (fold_due_ = std::max(fold_due_, now - kMostOverdue); fold_due_ <= now;) {
    fold(cursor_ = (cursor_ + 1) % taken_.size());
    fold_due_ += sums::kFoldCycle / std::ssize(taken_);
  }
  for (const std::uint64_t needed = std::ranges::min(unfolded_); dropped_ < needed && adopted_.size() > kLeastKept;) {
    adopted_.pop_front();
    ++dropped_;
  }
}

}  // namespace tallycast
