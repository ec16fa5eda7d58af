#include "protocol/aggregator/saved_totals.hpp"

#include <algorithm>

#include "protocol/wire/instructions.hpp"

namespace tallycast {
namespace {

std::uint64_t add_saturating(std::uint64_t one, std::uint64_t other) { return one + std::min(other, ~one); }

TALLYCAST_CLONES void move_counts(std::span<Counts> from, std::uint32_t* __restrict residuals, Counts* __restrict totals, Counts* __restrict growth,
                                  bool keeps_growth) {
  const std::uint64_t kept = keeps_growth ? UINT64_MAX : 0;
  for (std::size_t key = 0; key < from.size(); ++key) {
    const Counts counts = std::exchange(from[key], {}) += small::unpack(std::exchange(residuals[key], 0));
    totals[key] += counts;
    growth[key] = {add_saturating(growth[key].bytes & kept, counts.bytes),
                   add_saturating(growth[key].packets & kept, counts.packets)};
  }
}

}  // namespace

SavedTotals::SavedTotals(const Layout& layout, const Segments& segments)
    : layout_(&layout),
      segments_(&segments),
      totals_(segments.keys(), Touch::kNow),
      growth_(segments.keys(), Touch::kNow),
      layers_{Layer(segments.keys()), Layer(segments.keys())} {}

void SavedTotals::add(const Update& update) {
  vector_.advance(update.header.id);
  ++version_;
  const Topic topic = update.frame.topic();
  // A ledger takes a malformed block as empty too.
  if (!decode_block(update.block, layout_->keys_of(topic), entries_)) {
    return;
  }
  Layer& layer = layers_.at(live_);
  const std::uint32_t offset = segments_->offset_of(layout_->variable_of(topic));
  std::uint32_t* const residuals = &layer.residuals[offset];
  const std::span<const std::uint32_t> keys(entries_.keys, entries_.size);
  for (const std::uint32_t key : keys) {
    __builtin_prefetch(&residuals[key], 1, 2);
  }
  // Spills are only noted here, so that the loop has no branch and their cache misses overlap.
  std::size_t spills = 0;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const std::uint32_t sum = residuals[keys[index]] + entries_.counts[index];
    const bool spills_over = (sum & small::kCarries) != 0;
    residuals[keys[index]] = spills_over ? 0 : sum;
    spills_[spills] = {static_cast<std::uint32_t>(index), sum - entries_.counts[index]};
    spills += spills_over ? 1 : 0;
  }
  for (const auto& [index, residual] : std::span(spills_).first(spills)) {
    __builtin_prefetch(&layer.counts[offset + keys[index]], 1);
  }
  for (const auto& [index, residual] : std::span(spills_).first(spills)) {
    layer.spill(offset + keys[index], small::unpack(residual));
    layer.spill(offset + keys[index], entries_.counts_at(index));
  }
}

void SavedTotals::Layer::spill(std::uint32_t place, Counts added) {
  const Counts sum = counts[place] += added;
  // A residual is added to it at the cut.
  constexpr std::uint64_t kNearWrapping = UINT64_MAX - UINT32_MAX;
  if (sum.bytes < added.bytes || sum.packets < added.packets || std::max(sum.bytes, sum.packets) > kNearWrapping) [[unlikely]] {
    wrapped.insert(place);
  }
}

void SavedTotals::restart(const Feed::Restart& restart) {
  std::ranges::copy(restart.totals, totals_.all().begin());
  for (Layer& layer : layers_) {
    std::ranges::fill(layer.counts.all(), Counts{});
    std::ranges::fill(layer.residuals.all(), 0);
    layer.wrapped.clear();
  }
  for (const UpdateId& position : restart.vector) {
    vector_.advance(position);
  }
  cut_ = base_ = {};
  ++version_;
}

Counts SavedTotals::get(std::uint32_t variable, Key key) const {
  const std::size_t place = segments_->offset_of(variable) + raw(key);
  Counts total = totals_[place];
  for (const Layer& layer : layers_) {
    total += small::unpack(layer.residuals[place]) += layer.counts[place];
  }
  return total;
}

void SavedTotals::cut(bool from_last_cut) {
  keeps_growth_ = !from_last_cut;
  if (from_last_cut) {
    base_ = std::move(cut_);
  }
  cut_ = vector_;
  live_ = 1 - live_;
  layers_.at(live_).wrapped.clear();
}

SavedTotals::Swept SavedTotals::sweep(const Segment& segment) {
  const Layer& layer = layers_.at(1 - live_);
  const std::span<Counts> totals = totals_.all().subspan(segment.offset, segment.keys);
  const std::span<Counts> growth = growth_.all().subspan(segment.offset, segment.keys);
  move_counts(layer.counts.all().subspan(segment.offset, segment.keys), &layer.residuals[segment.offset], totals.data(), growth.data(), keeps_growth_);
  for (const std::uint32_t place : layer.wrapped) {
    if (place - segment.offset < segment.keys) {
      growth_[place] = {UINT64_MAX, UINT64_MAX};
    }
  }
  // A rollup from the empty vector replaces the totals, so it does not matter whether they have wrapped.
  return {totals, base_.empty() ? totals : growth};
}

}  // namespace tallycast
