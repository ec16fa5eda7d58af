// A variable's most recent entries, in the order that they arrived.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <span>

#include "protocol/base/pages.hpp"
#include "protocol/exact/ledger/search.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast {

/// A ring of keys and packed counts. Entries wait in one to be added to the totals, and in a meter's to be recalled.
/// Positions count up through every lap. An update's entries are contiguous: the ring skips its end to keep them so.
class EntryQueue {
 public:
  /// How far past a slice a reader may look, for the sake of vectors and prefetching.
  static constexpr std::size_t kSlack = 512;

  /// Readers go through the ring in parts of this size, and prefetch this far ahead.
  static constexpr std::size_t kPart = 128;
  static constexpr std::size_t kReadAhead = 1024;

  explicit EntryQueue(std::size_t capacity);

  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  [[nodiscard]] std::uint64_t end() const { return end_; }

  /// Points the columns at the room for the next update, which costs up to 2 * Columns::kRoom of the oldest entries.
  void make_room(Columns& entries);
  /// Takes what has been decoded into that room. Counts that are too large to pack are kept aside for recall().
  void push(const Columns& entries);

  /// At most `count` entries from `position` on.
  [[nodiscard]] KeyRun slice(std::uint64_t position, std::uint64_t count) const;
  /// Starts fetching the room for the next few updates, which push() fetched too long ago if the node has slept.
  void prefetch_room() const;
  /// Starts fetching one part into the cache.
  void prefetch(std::uint64_t position, bool counts_too) const;

  /// Finds these keys' entries in the last `updates` pushes, as far as the ring still has them, and gives each to
  /// `take` with its push's distance from the newest, which is 0. Oldest first. It costs half a nanosecond for each
  /// entry.
  void recall(std::span<const Key> keys, std::size_t updates,
              const std::function<void(std::size_t, const Entry&)>& take) const;

 private:
  void set_aside(const Columns& entries);
  [[nodiscard]] std::uint64_t& start_of(std::uint64_t update) const { return starts_[update & (starts_.size() - 1)]; }
  /// The oldest position that is sure to be intact.
  [[nodiscard]] std::uint64_t begin() const { return end_ - std::min<std::uint64_t>(end_, capacity_ - Columns::kRoom); }

  std::size_t capacity_;
  Pages<std::uint32_t> keys_;
  Pages<std::uint32_t> counts_;
  std::uint64_t end_ = 0;
  std::size_t end_index_ = 0;
  /// The position of each recent update.
  Pages<std::uint64_t> starts_;
  std::uint64_t updates_ = 0;
  std::deque<std::pair<std::uint64_t, Counts>> set_aside_;
};

}  // namespace tallycast
