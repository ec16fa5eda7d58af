// The entries of one variable that have yet to be added to its totals.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast {

/// It is divided by key. A part's totals then fit a core's own cache, and a read has to empty only one part.
class EntryQueue {
 public:
  struct Item {
    std::uint32_t key;
    /// Packed.
    std::uint32_t counts;
  };
  /// How far past a part's items a reader may look, to prefetch. The keys there are stale.
  static constexpr std::size_t kSlack = 64;

  /// `random` staggers the parts, and the nodes that share a machine.
  EntryQueue(std::uint32_t keys, std::uint64_t random);

  [[nodiscard]] std::size_t parts() const { return ends_.size(); }
  [[nodiscard]] std::size_t part_of(std::uint32_t key) const { return key >> shift_; }

  /// Calls `empty(part)` for each that becomes full, which must take() it.
  void push(const Columns& entries, const auto& empty) {
    Item* const items = items_.all().data();
    std::uint32_t* const ends = ends_.data();
    const std::uint32_t* const keys = entries.keys;
    const std::uint32_t* const counts = entries.counts;
    const unsigned shift = shift_;
    const std::uint32_t last = room_ - 1;
    for (std::size_t index = 0, size = entries.size; index < size; ++index) {
      const std::uint32_t key = keys[index];
      const std::size_t part = key >> shift;
      const std::uint32_t at = ends[part]++;
      Item* const item = items + at + (part * kSkew);
      *item = {key, counts[index]};
      // A store that misses the cache holds up every later one.
      __builtin_prefetch(item + kWriteAhead, 1);
      if ((at & last) == last) [[unlikely]] {
        empty(part);
      }
    }
  }
  /// Valid until the next push.
  std::span<const Item> take(std::size_t part);
  /// Starts fetching what the next pushes will write, which they fetched too long ago if the node has slept.
  void prefetch_room() const;

 private:
  static constexpr std::size_t kWriteAhead = 24;
  /// Parts lie this much further apart than their room, or they would compete for the same sets of the cache.
  static constexpr std::size_t kSkew = 8;

  unsigned shift_;
  /// For each part. It is a power of two.
  std::uint32_t room_;
  /// By part, and counted through the rooms of all. A part goes back to the start of its room only when that is full,
  /// so reads do not bring the parts into step.
  std::vector<std::uint32_t> ends_;
  std::vector<std::uint32_t> begins_;
  Pages<Item> items_;
};

}  // namespace tallycast
