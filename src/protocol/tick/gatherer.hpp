// Adds up one variable's entries by key, and sorts them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast {

/// Every replica does this for every tick with cold caches. One sort brings equal keys together, so there is no hash
/// table, and it takes no memory once its arrays have grown.
class Gatherer {
 public:
  /// Takes the memory for this many adds, and touches it.
  void make_room(std::size_t adds);
  void add(const Entry& entry) { adds_.push_back(entry); }
  void add(std::span<const Entry> entries) { adds_.insert(adds_.end(), entries.begin(), entries.end()); }
  [[nodiscard]] bool empty() const { return adds_.empty(); }
  /// In the order in which they were added.
  [[nodiscard]] std::span<const Entry> adds() const { return adds_; }
  void clear() { adds_.clear(); }

  /// One entry for each key, in key order. They stay valid until the next call of this or take().
  std::span<const Entry> sum();
  /// After sum(): calls `take` with the position in adds() of each add that went into its nth entry.
  void for_each_add(std::size_t nth, const auto& take) const {
    for (std::uint32_t at = starts_[nth]; at < starts_[nth + 1]; ++at) {
      take(static_cast<std::uint32_t>(order_[at]));
    }
  }
  /// As sum() and then clear(), but adds that are already summed and sorted cost only a look.
  std::span<const Entry> take();

 private:
  void sort();

  std::vector<Entry> adds_;
  /// These four only grow. An item of the order is a key, and in its low half a position among the adds.
  std::vector<std::uint64_t> order_;
  std::vector<std::uint64_t> reordered_;
  std::vector<Entry> sums_;
  /// Where the items of each sum begin.
  std::vector<std::uint32_t> starts_;
};

}  // namespace tallycast
