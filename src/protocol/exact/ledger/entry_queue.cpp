#include "protocol/exact/ledger/entry_queue.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/base/prefetch.hpp"

#include "protocol/wire/small_counts.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kMostUpdates = 32'768;
constexpr std::size_t kPerLine = 16;
constexpr std::size_t kWriteAhead = 512;

/// Takes the false positives out of what a KeyFilter has found.
class KeySet {
 public:
  explicit KeySet(std::span<const Key> keys) {
    if (keys.size() <= kMostHashed) {
      hashed_.insert(keys.begin(), keys.end());
      return;
    }
    bits_.resize((raw(std::ranges::max(keys)) / 64) + 2);
    for (const Key key : keys) {
      bits_[raw(key) / 64] |= std::uint64_t{1} << (raw(key) % 64);
    }
  }

  void keep_only(KeyRun slice, Hits& hits) const {
    std::size_t kept = 0;
    for (const std::uint32_t index : hits.all()) {
      hits.room[kept] = index;
      kept += count(slice.keys[index]);
    }
    hits.size = kept;
  }

 private:
  /// With more keys the filter lets many others through, and a bit for each key is worth its clearing.
  static constexpr std::size_t kMostHashed = 128;

  [[nodiscard]] std::size_t count(std::uint32_t key) const {
    return bits_.empty() ? hashed_.count(Key{key})
                         : (bits_[std::min<std::size_t>(key / 64, bits_.size() - 1)] >> (key % 64)) & 1U;
  }

  absl::flat_hash_set<Key> hashed_;
  /// The last word is zero, and stands for all higher keys.
  std::vector<std::uint64_t> bits_;
};

}  // namespace

EntryQueue::EntryQueue(std::size_t capacity)
    : capacity_(capacity),
      keys_(capacity + kSlack, Touch::kNow),
      counts_(capacity + kSlack, Touch::kNow),
      starts_(std::min(std::bit_ceil(capacity), kMostUpdates), Touch::kNow) {}

void EntryQueue::make_room(Columns& entries) {
  if (end_index_ + Columns::kRoom >= capacity_) {
    std::ranges::fill(keys_.all().subspan(end_index_), 0);
    std::ranges::fill(counts_.all().subspan(end_index_), 0);
    end_ += capacity_ - std::exchange(end_index_, 0);
  }
  entries.keys = &keys_[end_index_];
  entries.counts = &counts_[end_index_];
}

void EntryQueue::push(const Columns& entries) {
  start_of(updates_++) = end_;
  if (entries.any_large) [[unlikely]] {
    set_aside(entries);
  }
  // A store that misses the cache holds up every later one, so the lines are fetched well before their turn.
  for (std::size_t at = end_index_ + kWriteAhead; at < std::min(end_index_ + kWriteAhead + entries.size, capacity_);
       at += kPerLine) {
    __builtin_prefetch(&keys_[at], 1, 2);
    __builtin_prefetch(&counts_[at], 1, 2);
  }
  __builtin_prefetch(&start_of(updates_ + 16), 1);
  end_ += entries.size;
  end_index_ += entries.size;
}

void EntryQueue::set_aside(const Columns& entries) {
  while (!set_aside_.empty() && set_aside_.front().first < begin()) {
    set_aside_.pop_front();
  }
  for (std::size_t index = 0; index < entries.size; ++index) {
    if (entries.counts[index] == small::kTooLarge) {
      set_aside_.emplace_back(end_ + index, entries.large[index]);
    }
  }
}

KeyRun EntryQueue::slice(std::uint64_t position, std::uint64_t count) const {
  const std::size_t index = position % capacity_;
  return {&keys_[index], &counts_[index], std::min<std::size_t>({count, end_ - position, capacity_ - index})};
}

void EntryQueue::prefetch_room() const {
  static_assert(kWriteAhead <= kSlack);
  prefetch_all(keys_.all().subspan(end_index_, kWriteAhead));
  prefetch_all(counts_.all().subspan(end_index_, kWriteAhead));
  __builtin_prefetch(&start_of(updates_));
  __builtin_prefetch(&start_of(updates_ + 8));
}

void EntryQueue::prefetch(std::uint64_t position, bool counts_too) const {
  const std::size_t index = position % capacity_;
  for (std::size_t at = index; at < std::min(index + kPart, capacity_); at += kPerLine) {
    __builtin_prefetch(&keys_[at], 0, 2);
    if (counts_too) {
      __builtin_prefetch(&counts_[at], 0, 2);
    }
  }
}

void EntryQueue::recall(std::span<const Key> keys, std::size_t updates,
                        const std::function<void(std::size_t, const Entry&)>& take) const {
  std::uint64_t update = updates_ - std::min<std::uint64_t>({updates, updates_, starts_.size()});
  if (update == updates_) {
    return;
  }
  const KeySet wanted(keys);
  KeyFilter filter;
  std::ranges::for_each(keys, [&filter](Key key) { filter.add(key); });
  Found found;
  for (std::uint64_t position = std::max(start_of(update), begin()); position < end_;) {
    const KeyRun part = slice(position, kPart);
    prefetch(position + kReadAhead, false);
    search(part, filter, Bar{}, found);
    wanted.keep_only(part, found.filtered);
    for (const std::uint32_t index : found.filtered.all()) {
      Entry entry{Key{part.keys[index]}, small::unpack(part.counts[index])};
      if (part.counts[index] == small::kTooLarge) {
        entry.counts =
            std::ranges::lower_bound(set_aside_, position + index, {}, &std::pair<std::uint64_t, Counts>::first)
                ->second;
      }
      while (update + 1 < updates_ && start_of(update + 1) <= position + index) {
        ++update;
      }
      if (entry.counts != Counts{}) {
        take(updates_ - 1 - update, entry);
      }
    }
    position += part.size;
  }
}

}  // namespace tallycast
