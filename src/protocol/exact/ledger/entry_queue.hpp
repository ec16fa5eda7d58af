// The entries of one variable that have yet to be added to its totals.
#pragma once

#include <cstdint>
#include <optional>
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
  static constexpr std::size_t kSlack = 512;

  /// `random` staggers the parts, and the nodes that share a machine.
  EntryQueue(std::uint32_t keys, std::uint64_t random);

  [[nodiscard]] std::size_t parts() const { return ends_.size(); }
  [[nodiscard]] std::size_t part_of(std::uint32_t key) const { return key >> shift_; }

  /// Before the next push, take() each part that full_part() names.
  void push(const Columns& entries);
  [[nodiscard]] std::optional<std::size_t> full_part() {
    return unchecked_ < kMaxBlockEntries ? std::nullopt : find_full_part();
  }
  /// Valid until the next push.
  std::span<const Item> take(std::size_t part);
  /// Starts fetching what the next pushes will write, which they fetched too long ago if the node has slept.
  void prefetch_room() const;

 private:
  static constexpr std::size_t kWriteAhead = 24;

  std::optional<std::size_t> find_full_part();

  unsigned shift_;
  /// A part is full at about so many items, and begins a stride after the one before.
  std::uint32_t room_;
  std::uint32_t stride_;
  /// By part: where its next item goes, and from where on it is full.
  std::vector<std::uint32_t> ends_;
  std::vector<std::uint32_t> limits_;
  /// Items that have come since no part was full.
  std::size_t unchecked_ = 0;
  Pages<Item> items_;
};

}  // namespace tallycast
