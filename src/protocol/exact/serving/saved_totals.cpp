#include "protocol/exact/serving/saved_totals.hpp"

#include <algorithm>

#include <ranges>
#include "protocol/exact/ledger/image.hpp"
#include "protocol/wire/growth.hpp"

namespace tallycast {

SavedTotals::SavedTotals(const Layout& layout, Segments& segments, std::function<void()> finish_cut)
    : layout_(&layout),
      segments_(&segments),
      finish_cut_(std::move(finish_cut)),
      totals_(segments.keys(), Touch::kNow),
      growth_(segments.keys(), Touch::kNow),
      layers_{Layer(segments), Layer(segments)} {}

void SavedTotals::make_room(std::uint32_t variable, Key key) {
  while (!segments_->holds(variable, key)) [[unlikely]] {
    for (std::size_t segment = 0; segment < segments_->all().size(); ++segment) {
      std::ranges::for_each(layers_, [segment](Layer& layer) { layer.empty_bucket(segment); });
    }
    const Segments::Gap gap = segments_->grow_toward(variable, key);
    totals_.insert(gap.offset, gap.keys, Touch::kNow);
    growth_.insert(gap.offset, gap.keys, Touch::kNow);
    std::ranges::for_each(layers_, [&gap](Layer& layer) { layer.grow(gap); });
    thawed_ += thawed_ != SIZE_MAX && thawed_ >= gap.segment ? gap.segments : 0;
  }
}

void SavedTotals::add(const Update& update) {
  const UpdateId& id = update.header.id;
  const std::uint64_t before = vector_.advance(id);
  if (std::exchange(moved_.at(id.publisher), id.life) != id.life) {
    cut_.moved.try_emplace({id.publisher, id.life}, before);
  }
  empty_ticks_ += update.block.empty() && !update.header.holding() ? 1 : 0;
  const Topic topic = update.frame.topic();
  const std::uint32_t variable = layout_->variable_of(topic);
  const KeyRange reach = layout_->reach_of(topic);
  while (!segments_->holds(variable, Key{}) ||
         !decode_block(update.block, {reach.begin, std::min(reach.end, segments_->sizes()[variable])}, entries_))
      [[unlikely]] {
    const std::uint32_t needed = keys_needed(update.block, reach);
    // A ledger takes a malformed block as empty too.
    if (needed == 0 || segments_->holds(variable, Key{needed - 1})) {
      return;
    }
    finish_cut_();
    make_room(variable, Key{needed - 1});
  }
  layers_.at(live_).add(variable, entries_);
  sum_ += entries_.sum;
  added_ += entries_.size;
}

void SavedTotals::restart(const Recount& totals) {
  std::ranges::fill(totals_.all(), Counts{});
  sum_ = {};
  totals.for_each(*layout_, [this](std::uint32_t variable, Key key, Counts counts) {
    make_room(variable, key);
    totals_[segments_->offset_of(variable) + raw(key)] += counts;
    sum_ += counts;
  });
  std::ranges::for_each(layers_, &Layer::clear);
  for (const UpdateId& position : totals.vector) {
    vector_.advance(position);
  }
  thawed_ = SIZE_MAX;
  cut_ = base_ = {};
  moved_ = {};
}

Counts SavedTotals::get(std::uint32_t variable, Key key) const {
  if (!segments_->holds(variable, key)) {
    return {};
  }
  Counts total = totals_[segments_->offset_of(variable) + raw(key)];
  for (const Layer& layer : layers_) {
    total += layer.get(variable, key);
  }
  return total;
}

void SavedTotals::prepare_read(std::uint32_t variable, std::span<const Key> keys) {
  // Emptying a bucket costs about as much as searching it this many times.
  constexpr std::size_t kSearches = 8;
  if (keys.size() > kSearches * segments_->all().size()) {
    for (const Key key : keys | std::views::filter(std::bind_front(&Segments::holds, segments_, variable))) {
      for (Layer& layer : layers_) {
        layer.empty_bucket(segments_->index_of(variable, key));
      }
    }
  }
}

void SavedTotals::cut(bool from_last_cut) {
  keeps_growth_ = !from_last_cut;
  if (from_last_cut) {
    base_ = std::move(cut_);
  } else {
    base_.moved.merge(cut_.moved);
  }
  cut_ = vector_.remember();
  moved_ = {};
  live_ = 1 - live_;
}

SavedTotals::Swept SavedTotals::sweep(std::size_t segment) {
  const Segment& place = segments_->all()[segment];
  const std::span<Counts> totals = totals_.all().subspan(place.offset, place.keys);
  const std::span<Counts> growth = growth_.all().subspan(place.offset, place.keys);
  if (!keeps_growth_) {
    std::ranges::fill(growth, Counts{});
  }
  layers_.at(1 - live_).move(segment, totals, growth);
  // A rollup from the empty vector replaces the totals, so it does not matter whether they have wrapped.
  return {totals, base_.digest ? growth : totals};
}

void SavedTotals::freeze() {
  live_ = 1 - live_;
  thawed_ = 0;
}

void SavedTotals::thaw(Buffer& image) {
  const Segment& place = segments_->all()[thawed_];
  const std::span<const Counts> at_cut = totals_.all().subspan(place.offset, place.keys);
  std::vector<Counts> totals(at_cut.begin(), at_cut.end());
  layers_.at(1 - live_).move(thawed_++, totals, layers_.at(live_));
  append_totals(image, place.variable, Key{place.first_key}, totals);
}

}  // namespace tallycast
