// Joins the adds of busy keys before a tick has to sift and sort them.
#pragma once

#include <array>
#include <cstddef>
#include <functional>

#include "tallycast/adder.hpp"

namespace tallycast {

/// A small table keeps the latest key of each slot, and sums its adds until another key takes the slot. Only adds that
/// passed in one bin are joined, so every rate stays as it was.
class Combiner {
 public:
  using Take = std::function<void(PackedAdds, Period)>;

  /// `bin` is a span that holds no edge of a bin. Adds within it may be joined with others that are.
  void add(PackedAdds adds, Period passed, Period bin, const Take& take);
  /// Gives all that it has. Returns how many adds it has given since the last call.
  std::size_t finish(const Take& take);

 private:
  using Word = PackedAdds::Word;
  static constexpr unsigned kSlotBits = 12;
  static constexpr std::size_t kSlots = std::size_t{1} << kSlotBits;
  /// It gives the adds that have lost their slots once it has so many.
  static constexpr std::size_t kGivenAtOnce = 4608;
  static constexpr std::size_t kJoinedAtOnce = 256;

  void join(PackedAdds adds);
  void empty_slots(const Take& take);
  void give(const Take& take);

  /// That of all the adds that it has, or nothing if it has none.
  std::optional<Period> passed_;
  std::size_t given_ = 0;
  std::size_t size_ = 0;
  std::size_t wide_size_ = 0;
  /// Zero is an empty slot, and also an add of nothing.
  std::array<Word, kSlots> slots_{};
  std::array<Word, kGivenAtOnce + kSlots> out_{};
  std::array<Counts, 2 * kJoinedAtOnce> wide_{};
};

}  // namespace tallycast
