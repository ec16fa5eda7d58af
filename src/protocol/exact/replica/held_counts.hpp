// The counts of one variable that a publisher has held back.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/wire/instructions.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// Takes 4 bytes for each key of the variable, and 16 more for each whose counts have outgrown those.
class HeldCounts {
 public:
  explicit HeldCounts(std::uint32_t keys, Instructions instructions = best_instructions());

  void grow(std::uint32_t keys);
  void add(std::span<const Entry> entries);
  /// How many keys have counts here.
  [[nodiscard]] std::size_t size() const { return size_; }

  /// Appends all the counts of up to `most` keys, in key order. It goes on from where the last call ended, so that
  /// every key has its turn. It stops at the last key, unless it has found none before that and `may_wrap`.
  void take(std::size_t most, bool may_wrap, std::vector<Entry>& out);
  /// Adds entries in key order, and makes the first of them the next to be taken.
  void put_back(std::span<const Entry> entries);

 private:
  /// One cache line of cells.
  static constexpr std::uint32_t kKeysPerLine = 16;

  void add_wide(std::uint32_t& cell, Counts counts);
  Counts take_wide(std::uint32_t cell);
  /// The next lines from the cursor's on that may have counts. It asks for their memory, and returns their number.
  [[nodiscard]] std::size_t find_lines(std::span<std::uint32_t> found) const;
  /// Lists the keys that have counts in the line that begins with the `first`, but for so many at its start.
  std::size_t list_filled(const std::uint32_t* cells, std::uint32_t first, std::uint32_t from,
                          std::uint32_t* keys) const;
  /// Appends up to `most` from the cursor on. False if no line from there on has any.
  bool take_some(std::size_t most, std::vector<Entry>& out);

  Instructions instructions_;
  /// By key: zero, small counts, or small::kTooLarge plus a position in `wide_`.
  Pages<std::uint32_t> cells_;
  /// One bit for each line that may have counts.
  std::vector<std::uint64_t> lines_;
  std::deque<Counts> wide_;
  /// Free places in `wide_` form a list: each has in `bytes` the next one's position plus one.
  std::uint32_t first_free_ = 0;
  std::size_t size_ = 0;
  std::uint32_t cursor_ = 0;
};

}  // namespace tallycast
