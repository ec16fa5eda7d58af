#include "protocol/exact/ledger/totals.hpp"

#include <algorithm>
#include <utility>

#include <iterator>
#include "protocol/wire/growth.hpp"
#include "protocol/wire/small_counts.hpp"

namespace tallycast {
namespace {

/// In items: how far ahead their residuals are fetched, and they themselves.
constexpr std::size_t kLookAhead = 128;
constexpr std::size_t kReadAhead = EntryQueue::kSlack;
constexpr std::size_t kItemsInLine = 8;

void keep_only(Columns& entries, const std::function<bool(Key)>& wanted) {
  const std::size_t size = std::exchange(entries.size, 0);
  entries.sum = {};
  for (std::size_t index = 0; index < size; ++index) {
    if (const Entry entry = entries[index]; wanted(entry.key)) {
      entries.keys[entries.size] = raw(entry.key);
      entries.counts[entries.size] = entries.counts[index];
      entries.large[entries.size++] = entry.counts;
      entries.sum += entry.counts;
    }
  }
}

}  // namespace

Totals::Totals(std::uint32_t keys, std::uint64_t random)
    : residuals_(std::max(keys, 1U), Touch::kNow),
      bases_(residuals_.size(), Touch::kNow),
      random_(random),
      queue_(this->keys(), random),
      shown_(keys),
      sampler_(keys) {}

void Totals::grow(std::uint32_t keys) {
  if (keys <= this->keys()) {
    return;
  }
  const std::uint32_t room = room_for(keys);
  residuals_.grow(room, Touch::kNow);
  bases_.grow(room, Touch::kNow);
  if (frozen_residuals_) {
    frozen_residuals_->grow(room, Touch::kNow);
  }
  sampler_.grow(room);
  add_all_queued();
  queue_ = EntryQueue(room, random_);
}

void Totals::show(std::uint32_t keys) {
  shown_ = std::max(shown_, keys);
  sampler_.grow(keys);
}

std::span<const Entry> Totals::passed() {
  const std::span<const Entry> all = sampler_.passed(decoded_);
  if (keys() <= shown_) [[likely]] {
    return all;
  }
  shown_entries_.clear();
  std::ranges::copy_if(all, std::back_inserter(shown_entries_),
                       [this](const Entry& entry) { return raw(entry.key) < shown_; });
  return shown_entries_;
}

std::optional<std::uint32_t> Totals::merge(Bytes block, KeyRange keys, const std::function<bool(Key)>& wanted) {
  const auto decode = [&] { return decode_block(block, {keys.begin, std::min(keys.end, this->keys())}, decoded_); };
  bool valid = decode();
  if (!valid) [[unlikely]] {
    grow(keys_needed(block, keys));
    valid = decode();
  }
  if (!valid) {
    decode_block({}, keys, decoded_);
  }
  if (wanted) [[unlikely]] {
    keep_only(decoded_, wanted);
  }
  sampler_.take(decoded_);
  if (decoded_.any_large) {
    add_large();
  }
  queue_.push(decoded_);
  while (const std::optional<std::size_t> part = queue_.full_part()) {
    add_queued(*part);
  }
  pristine_ = false;
  return valid ? std::optional(static_cast<std::uint32_t>(decoded_.size)) : std::nullopt;
}

void Totals::add_large() {
  // A base is seldom in the cache, so all are asked for before any is used.
  std::array<std::uint16_t, kMaxBlockEntries + 1> indexes;
  std::size_t count = 0;
  for (std::size_t index = 0; index < decoded_.size; ++index) {
    indexes[count] = static_cast<std::uint16_t>(index);
    count += decoded_.counts[index] == small::kTooLarge ? 1 : 0;
  }
  for (const std::uint16_t index : std::span(indexes).first(count)) {
    __builtin_prefetch(&bases_[decoded_.keys[index]], 1, 2);
  }
  for (const std::uint16_t index : std::span(indexes).first(count)) {
    add_to_base(decoded_.keys[index], decoded_.large[index]);
  }
}

void Totals::add_queued(std::size_t part) const {
  const std::span<const EntryQueue::Item> queued = queue_.take(part);
  if (queued.empty()) {
    return;
  }
  const EntryQueue::Item* const items = queued.data();
  std::uint32_t* const residuals = residuals_.all().data();
  std::pair<std::uint32_t, std::uint32_t> spill;
  const auto add = [&](std::size_t index) __attribute__((always_inline)) {
    __builtin_prefetch(residuals + items[index + kLookAhead].key, 0, 2);
    const auto [key, counts] = items[index];
    std::uint32_t& residual = residuals[key];
    residual += counts & ~small::kTooLarge;
    if ((residual & small::kCarries) != 0) [[unlikely]] {
      // Its base is seldom in the cache, so each spill waits for the next while the base is fetched.
      __builtin_prefetch(&bases_[key], 1);
      add_to_base(spill.first, small::unpack(spill.second));
      spill = {key, std::exchange(residual, 0)};
    }
  };
  std::size_t next = 0;
  for (; next + kItemsInLine <= queued.size(); next += kItemsInLine) {
    __builtin_prefetch(items + next + kReadAhead, 0, 2);
#pragma GCC unroll 8
    for (std::size_t step = 0; step < kItemsInLine; ++step) {
      add(next + step);
    }
  }
  for (; next < queued.size(); ++next) {
    add(next);
  }
  add_to_base(spill.first, small::unpack(spill.second));
}

void Totals::add_all_queued() const {
  for (std::size_t part = 0; part < queue_.parts(); ++part) {
    add_queued(part);
  }
}

void Totals::add_to_base(std::uint32_t key, Counts counts) const {
  if (frozen_ && key >= frozen_->next_key) [[unlikely]] {
    frozen_->bases.try_emplace(Key{key}, bases_[key]);
  }
  bases_[key] += counts;
}

Counts Totals::get(Key key) const {
  if (raw(key) >= keys()) {
    return {};
  }
  add_queued(queue_.part_of(raw(key)));
  return small::unpack(residuals_[raw(key)]) += bases_[raw(key)];
}

void Totals::read(std::span<const Key> keys, std::span<Counts> totals) const {
  std::ranges::transform(keys, totals.begin(), [this](Key key) { return get(key); });
}

void Totals::clear() {
  frozen_.reset();
  for (std::size_t part = 0; part < queue_.parts(); ++part) {
    queue_.take(part);
  }
  if (!pristine_) {
    std::ranges::fill(bases_.all(), Counts{});
    std::ranges::fill(residuals_.all(), 0);
  }
}

void Totals::freeze() {
  add_all_queued();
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
