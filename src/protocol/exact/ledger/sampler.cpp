#include "protocol/exact/ledger/sampler.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

/// With this many keys, the filter lets one other in twenty through.
constexpr std::size_t kCrowded = 256;

}  // namespace

void Sampler::take(const Columns& entries) {
  passed_count_ = 0;
  if ((step_.bytes == 0 || step_ == kNoEntries) && specials_.empty()) {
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
  if (specials_.size() > kCrowded) {
    refine(entries, bar);
    // Then every special key is a marked one, and need not be looked up.
    if (followed_.empty()) {
      std::ranges::for_each(found_.filtered.all(), [&](std::uint32_t index) { passed_[count++] = entries[index]; });
      found_.filtered.size = 0;
    }
  }
  for (const std::uint32_t index : found_.filtered.all()) {
    const Key key{entries.keys[index]};
    const Counts counts = entries.counts_at(index);
    bool passes = is_above(counts) != 0;
    if (const auto special = specials_.find(key); special != specials_.end()) [[likely]] {
      special->second.total += counts;
      passes |= special->second.marked;
    }
    passed_[count].key = key;
    passed_[count].counts = counts;
    count += passes ? 1 : 0;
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
  std::size_t specials = 0;
  std::size_t above = found_.above.size;
  for (const std::uint32_t index : found_.filtered.all()) {
    const std::uint64_t special = (is_special_[entries.keys[index] / 64] >> (entries.keys[index] % 64)) & 1U;
    found_.filtered.room[specials] = found_.above.room[above] = index;
    specials += special;
    above += (bar.is_below(entries.counts[index]) ? 1 : 0) & ~special;
  }
  found_.filtered.size = specials;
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

Sampler::Special& Sampler::make_special(Key key) {
  filter_.add(key);
  is_special_[raw(key) / 64] |= std::uint64_t{1} << (raw(key) % 64);
  return specials_[key];
}

void Sampler::tidy(Key key) {
  const auto special = specials_.find(key);
  if (special->second.marked || special->second.followed) {
    return;
  }
  specials_.erase(special);
  is_special_[raw(key) / 64] &= ~(std::uint64_t{1} << (raw(key) % 64));
  if (++gone_ > specials_.size() / 8) {
    gone_ = 0;
    filter_ = {};
    for (const auto& [other, state] : specials_) {
      filter_.add(other);
    }
  }
}

void Sampler::set_marked(Key key, bool marked) {
  if (raw(key) / 64 < is_special_.size()) {
    make_special(key).marked = marked;
    tidy(key);
  }
}

void Sampler::follow(Key key, Counts total) {
  Special& special = make_special(key);
  special.total = total;
  if (!std::exchange(special.followed, true)) {
    followed_.push_back(key);
  }
}

const Counts* Sampler::followed(Key key) const {
  const auto special = specials_.find(key);
  return special != specials_.end() && special->second.followed ? &special->second.total : nullptr;
}

void Sampler::follow_none() {
  for (const Key key : std::exchange(followed_, {})) {
    make_special(key).followed = false;
    tidy(key);
  }
}

}  // namespace tallycast
