#include "protocol/exact/sums/rolled_totals.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/base/invariant.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/exact/sums/rollup_code.hpp"
#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

/// A replica that was paused does not make up for all of it in one turn.
constexpr Duration kMostOverdue = sums::kNap;
/// All replicas on one machine start folding in the same instant, so each spreads what it has to fold over this long.
constexpr Duration kFolding = 12 * sums::kRollupInterval;
/// When the pool is nearly empty. That is about 0.2 ms of work for a train of pages.
constexpr std::size_t kSegmentsForChunk = 2;

/// One rollup is arriving, one is the latest and one is being folded. When nearly all keys are busy, each takes nearly
/// four bytes in each. More keys than these are seldom all busy.
std::size_t pool_bytes(const Segments& segments, const std::vector<bool>& taken) {
  constexpr std::size_t kBytesForKey = 12;
  constexpr std::size_t kMostBusyKeys = 4'000'000;
  const auto segments_taken = static_cast<std::size_t>(std::ranges::count(taken, true));
  return kBytesForKey * std::min({segments_taken * Segment::kMostKeys, std::size_t{segments.keys()}, kMostBusyKeys});
}

}  // namespace

RolledTotals::RolledTotals(Segments& segments, std::vector<bool> taken)
    : segments_(&segments),
      taken_(std::move(taken)),
      totals_(segments.keys(), takes_all() ? Touch::kNow : Touch::kLater),
      pool_(pool_bytes(segments, taken_)),
      unfolded_(taken_.size()) {}

void RolledTotals::make_room(std::uint32_t variable, Key key) {
  while (!segments_->holds(variable, key)) [[unlikely]] {
    const std::size_t next = segments_->sizes().size();
    const Segments::Gap gap = segments_->grow_toward(variable, key);
    totals_.insert(gap.offset, gap.keys, takes_all() ? Touch::kNow : Touch::kLater);
    gap.open(taken_, variable >= next ? takes_all() || added[next] : takes(gap.segment - 1));
    gap.open(unfolded_, end());
    for (Adopted& adopted : adopted_) {
      gap.open(adopted.first_page, adopted.first_page[gap.segment]);
    }
  }
}

std::vector<std::uint16_t> RolledTotals::make_room(const RollupHead& head) {
  TALLYCAST_ASSERT(segments_->is_possible(head.pages.size(), head.keys));
  for (std::uint32_t variable = 0; variable < head.keys.size(); ++variable) {
    make_room(variable, Key{head.keys[variable] - 1});
  }
  return segments_->renumber(head.pages, head.keys);
}

void RolledTotals::adopt(Rollup rollup, const RollupHead& head) {
  const std::vector<std::uint16_t> pages = make_room(head);
  for (const StreamSpan& span : head.streams) {
    vector_.advance(span.to);
  }
  std::vector<std::uint32_t> first_page{rollup.head_pages()};
  for (std::size_t segment = 0; segment < taken_.size(); ++segment) {
    first_page.push_back(first_page.back() + pages[segment]);
  }
  if (head.whole) {
    drop_adopted();
  } else if (!adopted_.empty() && adopted_.back().from_digest == head.from_digest) {
    // With or without the earlier one folded in, a segment lies between this one's two vectors.
    adopted_.pop_back();
    cursor_ = adopted_.empty() ? 0 : cursor_;
    for (std::uint64_t& next : unfolded_) {
      next = std::min(next, end());
    }
  }
  adopted_.push_back({std::move(rollup), head.whole, head.from_digest, std::move(first_page)});
}

void RolledTotals::drop_adopted() {
  dropped_ += adopted_.size();
  adopted_.clear();
  std::ranges::fill(unfolded_, dropped_);
  cursor_ = 0;
}

void RolledTotals::replace(const Layout& layout, const Recount& totals) {
  drop_adopted();
  for (std::size_t segment = 0; const Segment& place : segments_->all()) {
    if (taken_[segment++]) {
      std::ranges::fill(totals_.all().subspan(place.offset, place.keys), Counts{});
    }
  }
  totals.for_each(layout, [this](std::uint32_t variable, Key key, Counts counts) {
    make_room(variable, key);
    if (taken_[segments_->index_of(variable, key)]) {
      totals_[segments_->offset_of(variable) + raw(key)] += counts;
    }
  });
  for (const UpdateId& position : totals.vector) {
    vector_.advance(position);
  }
}

std::span<const Counts> RolledTotals::read(std::size_t segment) {
  fold(segment, end());
  return totals_.all().subspan(segments_->all()[segment].offset, segments_->all()[segment].keys);
}

Rollup* RolledTotals::find(std::uint64_t id) {
  const auto found = std::ranges::find(adopted_, id, [](const Adopted& adopted) { return adopted.rollup.id(); });
  return found == adopted_.end() ? nullptr : &found->rollup;
}

void RolledTotals::fold(std::size_t segment, std::uint64_t end) {
  const Segment& place = segments_->all()[segment];
  const std::span<Counts> totals = totals_.all().subspan(place.offset, place.keys);
  for (std::uint64_t& next = unfolded_[segment]; next < end; ++next) {
    Adopted& adopted = adopted_[next - dropped_];
    if (!taken_[segment]) {
      continue;
    }
    if (adopted.whole) {
      std::ranges::fill(totals, Counts{});
    }
    const std::uint32_t last = adopted.first_page[segment + 1] - 1;
    for (std::uint32_t page = adopted.first_page[segment]; page <= last; ++page) {
      prefetch_all(adopted.rollup.frame(std::min(page + 1, last)));
      // Every replica stops at the same place in a page that is signed but malformed, so they still agree.
      apply_page(adopted.rollup.data(page), totals);
    }
  }
}

bool RolledTotals::fold_for(std::uint32_t variable, Key key) {
  if (!segments_->holds(variable, key)) {
    return false;
  }
  const std::size_t segment = segments_->index_of(variable, key);
  if (unfolded_[segment] >= end()) {
    return false;
  }
  fold(segment, unfolded_[segment] + 1);
  return true;
}

void RolledTotals::read(std::uint32_t variable, std::span<const Key> keys, std::span<Counts> totals) {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    totals[index] = {};
    if (segments_->holds(variable, keys[index])) [[likely]] {
      fold(segments_->index_of(variable, keys[index]), end());
      totals[index] = totals_[segments_->offset_of(variable) + raw(keys[index])];
    }
  }
}

/// It goes up to four times as fast while the rollups that wait take more than their third of the pool.
Duration RolledTotals::pause() const {
  double waiting = 0;
  for (const Adopted& adopted : adopted_ | std::views::take(adopted_.size() - 1)) {
    waiting += static_cast<double>(adopted.rollup.chunks());
  }
  const double room = std::clamp(static_cast<double>(pool_.chunks()) / 3 / waiting, 0.5, 1.0);
  const double share_of_oldest = static_cast<double>(adopted_.front().rollup.chunks()) / waiting;
  return std::chrono::duration_cast<Duration>(kFolding * room * room * share_of_oldest) / std::ssize(taken_);
}

void RolledTotals::fold_next() {
  fold(cursor_, dropped_ + 1);
  if (++cursor_ == taken_.size()) {
    adopted_.pop_front();
    ++dropped_;
    cursor_ = 0;
  }
}

void RolledTotals::work(Time now) {
  fold_due_ = std::max(fold_due_, now - (adopted_.size() > 1 ? kMostOverdue : Duration{}));
  while (adopted_.size() > 1 && fold_due_ <= now) {
    fold_due_ += pause();
    fold_next();
  }
}

void RolledTotals::spare_pool(bool whole_comes) {
  // A rollup's memory comes back only after its last segment, so the last chunks each pay for a few.
  while (adopted_.size() > (whole_comes ? 0 : 1) && kSegmentsForChunk * pool_.free_chunks() < taken_.size() - cursor_) {
    fold_next();
  }
}

}  // namespace tallycast
