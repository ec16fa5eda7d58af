#include "protocol/exact/ledger/sampler.hpp"

#include <algorithm>

namespace tallycast {
namespace {

/// With this many keys, the filter lets one other in twenty through.
constexpr std::size_t kCrowded = 256;

}  // namespace

void Sampler::take(const Columns& entries) {
  passed_count_ = 0;
  if ((step_.bytes == 0 || step_ == kNoEntries) && marked_.empty()) {
    return;
  }
  Bar bar;
  Counts level{UINT64_MAX, UINT64_MAX};
  if (step_.bytes != 0 && step_ != kNoEntries) {
    phase_ += kGolden;
    const auto part = [this](std::uint64_t step) {
      return static_cast<std::uint64_t>((__uint128_t{step} * phase_) >> 32U);
    };
    level = {part(step_.bytes), part(step_.packets)};
    // Counts that are too large to pack are above any bar, and are then compared with the level itself.
    constexpr Counts kHighest = small::unpack(small::kTooLarge - 1);
    bar = {static_cast<std::uint32_t>(std::min(level.bytes, kHighest.bytes)),
           static_cast<std::uint32_t>(std::min(level.packets, kHighest.packets) << small::kPacketsAt) |
               small::kBytesField};
  }
  const auto is_above = [level](Counts counts) {
    return (counts.bytes > level.bytes ? 1U : 0U) | (counts.packets > level.packets ? 1U : 0U);
  };
  search({entries.keys, entries.counts, entries.size}, filter_, bar, found_);
  std::size_t count = 0;
  if (marked_.size() > kCrowded) {
    refine(entries, bar);
  }
  for (const std::uint32_t index : found_.filtered.all()) {
    passed_[count] = entries[index];
    count += marked_.size() > kCrowded || marked_.contains(passed_[count].key) ? 1 : is_above(passed_[count].counts);
  }
  for (const std::uint32_t index : found_.above.all()) {
    passed_[count] = entries[index];
    count += is_above(passed_[count].counts);
  }
  passed_count_ = count;
}

void Sampler::set_step(Counts step) {
  step_ = {std::max<std::uint64_t>(step.bytes, 1), std::max<std::uint64_t>(step.packets, 1)};
}

void Sampler::refine(const Columns& entries, Bar bar) {
  std::size_t marks = 0;
  std::size_t above = found_.above.size;
  for (const std::uint32_t index : found_.filtered.all()) {
    const std::uint64_t marked = (is_marked_[entries.keys[index] / 64] >> (entries.keys[index] % 64)) & 1U;
    found_.filtered.room[marks] = found_.above.room[above] = index;
    marks += marked;
    above += (bar.is_below(entries.counts[index]) ? 1 : 0) & ~marked;
  }
  found_.filtered.size = marks;
  found_.above.size = above;
}

std::span<const Entry> Sampler::passed(const Columns& entries) {
  if (step_.bytes == 0) {
    for (passed_count_ = 0; passed_count_ < entries.size; ++passed_count_) {
      passed_[passed_count_] = entries[passed_count_];
    }
  }
  return std::span(passed_).first(passed_count_);
}

void Sampler::set_marked(Key key, bool marked) {
  const std::uint64_t bit = std::uint64_t{1} << (raw(key) % 64);
  if (marked && raw(key) / 64 < is_marked_.size()) {
    marked_.insert(key);
    is_marked_[raw(key) / 64] |= bit;
    filter_.add(key);
  } else if (marked_.erase(key) != 0) {
    is_marked_[raw(key) / 64] &= ~bit;
    if (++gone_ > marked_.size() / 8) {
      gone_ = 0;
      filter_ = {};
      std::ranges::for_each(marked_, [this](Key other) { filter_.add(other); });
    }
  }
}

}  // namespace tallycast
