#include "state/totals.hpp"

#include <algorithm>
#include <utility>

#include "state/prefetch.hpp"
#include "wire/small_counts.hpp"

namespace tallycast {
namespace {

/// Entries go to their bins while they are still in the cache.
constexpr std::size_t kMostUnsorted = 16'384;
constexpr std::size_t kMostFollowed = 512;
/// A variable with few keys has few entries in a tick.
constexpr std::size_t kMostHistoryPerKey = 1024;
/// A push must not overwrite what has yet to be sorted.
constexpr std::size_t kPushRoom = 2 * Columns::kRoom;

}  // namespace

Totals::Totals(std::uint32_t keys, std::size_t history)
    : residuals_(keys, Touch::kNow),
      bases_(keys, Touch::kNow),
      queue_(std::min(std::max(history, kMostUnsorted), std::size_t{keys} * kMostHistoryPerKey) + (2 * kPushRoom)),
      bins_(keys),
      sampler_(keys) {}

std::optional<std::uint32_t> Totals::merge(Bytes block, KeyRange keys) {
  if (queue_.end() - sorted_ > std::min(kMostUnsorted, queue_.capacity() - kPushRoom)) {
    work();
  }
  queue_.make_room(decoded_);
  const bool valid = decode_block(block, keys, decoded_);
  if (!valid) {
    decode_block({}, keys, decoded_);
  }
  sampler_.take(decoded_);
  for (std::size_t index = 0; decoded_.any_large && index < decoded_.size; ++index) {
    if (decoded_.counts[index] == small::kTooLarge) {
      // Its bin will add the marker as if it were a count.
      constexpr Counts kMarker = small::unpack(small::kTooLarge);
      add_to_base(decoded_.keys[index], {decoded_.large[index].bytes, decoded_.large[index].packets - kMarker.packets});
    }
  }
  queue_.push(decoded_);
  pristine_ = false;
  return valid ? std::optional(static_cast<std::uint32_t>(decoded_.size)) : std::nullopt;
}

void Totals::work() const {
  if (queue_.end() - sorted_ > bins_.size()) {
    bins_.prefetch();
  }
  while (sorted_ < queue_.end()) {
    const Slice entries = queue_.slice(sorted_, Bins::kMostSorted);
    bins_.sort(entries);
    sorted_ += entries.size;
    for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
      if (bins_.is_full(bin)) [[unlikely]] {
        add_bin(bin);
      }
    }
  }
}

void Totals::add_bin(std::size_t bin) const {
  const std::span<const Bins::Item> items = bins_.take(bin);
  const auto first = static_cast<std::uint32_t>(bin * Bins::kKeys);
  const std::span<std::uint32_t> residuals =
      residuals_.all().subspan(first, std::min<std::size_t>(Bins::kKeys, keys() - first));
  if (items.size() > residuals.size_bytes() / kCacheLine) {
    prefetch_all(residuals);
  } else {
    for (const Bins::Item& item : items) {
      __builtin_prefetch(&residuals[item.offset], 1);
    }
  }
  std::pair<std::uint32_t, std::uint32_t> spill{first, 0};
#pragma GCC unroll 4
  for (const Bins::Item& item : items) {
    __builtin_prefetch(&item + Bins::kReadAhead);
    std::uint32_t& residual = residuals[item.offset];
    residual += item.counts;
    if ((residual & small::kCarries) != 0) [[unlikely]] {
      // Its base is seldom in the cache, so each spill waits for the next while the base is fetched.
      __builtin_prefetch(&bases_[first + item.offset], 1);
      add_to_base(spill.first, small::unpack(spill.second));
      spill = {first + item.offset, std::exchange(residual, 0)};
    }
  }
  if (spill.second != 0) {
    add_to_base(spill.first, small::unpack(spill.second));
  }
}

void Totals::add_to_base(std::uint32_t key, Counts counts) const {
  if (frozen_ && key >= frozen_->next_key) [[unlikely]] {
    frozen_->bases.try_emplace(Key{key}, bases_[key]);
  }
  bases_[key] += counts;
}

Counts Totals::get(Key key) const {
  work();
  add_bin(raw(key) / Bins::kKeys);
  return small::unpack(residuals_[raw(key)]) += bases_[raw(key)];
}

void Totals::read(std::span<const Key> keys, std::span<Counts> totals) {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (const Counts* const total = sampler_.followed(keys[index])) {
      totals[index] = *total;
      continue;
    }
    totals[index] = get(keys[index]);
    if (keys.size() <= kMostFollowed / 2) {
      if (sampler_.following() == kMostFollowed) {
        sampler_.follow_none();
      }
      sampler_.follow(keys[index], totals[index]);
    }
  }
}

void Totals::clear() {
  frozen_.reset();
  sampler_.follow_none();
  sorted_ = queue_.end();
  for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
    bins_.take(bin);
  }
  if (!pristine_) {
    std::ranges::fill(bases_.all(), Counts{});
    std::ranges::fill(residuals_.all(), 0);
  }
}

void Totals::restore(const Columns& entries) {
  pristine_ = false;
  for (std::size_t index = 0; index < entries.size; ++index) {
    bases_[entries.keys[index]] += entries.counts_at(index);
  }
}

void Totals::freeze() {
  work();
  for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
    add_bin(bin);
  }
  if (!frozen_residuals_) {
    frozen_residuals_.emplace(keys(), Touch::kNow);
  }
  std::ranges::copy(residuals_.all(), frozen_residuals_->all().begin());
  frozen_ = Frozen{{}, 0};
}

bool Totals::read_frozen(std::uint32_t count, std::vector<Entry>& out) {
  if (!frozen_) {
    return false;
  }
  const std::uint32_t begin = frozen_->next_key;
  const std::uint32_t end = frozen_->next_key = begin + std::min(count, keys() - begin);
  // The old bases are swapped in for the scan, which spares it a lookup for each key.
  const auto swap_changed = [&] {
    for (auto& [key, base] : frozen_->bases) {
      if (raw(key) < end) {
        std::swap(base, bases_[raw(key)]);
      }
    }
  };
  swap_changed();
  std::size_t size = out.size();
  out.resize(size + (end - begin));
  for (std::uint32_t key = begin; key < end; ++key) {
    out[size] = {Key{key}, small::unpack((*frozen_residuals_)[key]) += bases_[key]};
    size += (out[size].counts.bytes | out[size].counts.packets) != 0 ? 1 : 0;
  }
  out.resize(size);
  swap_changed();
  absl::erase_if(frozen_->bases, [end](const auto& changed) { return raw(changed.first) < end; });
  if (end == keys()) {
    frozen_.reset();
  }
  return frozen_.has_value();
}

}  // namespace tallycast
