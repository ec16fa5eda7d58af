// Adds up one variable's entries by key, and sorts them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/state/search.hpp"

namespace tallycast {

class KeySorter {
 public:
  /// The result is valid until the next call.
  std::span<const Entry> sort(std::span<const Entry> entries);

 private:
  std::vector<Entry> sorted_;
  /// Each is a key, and in the low half a position among the entries.
  std::vector<std::uint64_t> order_;
  std::vector<std::uint64_t> reordered_;
};

/// Every replica does this for every tick with cold caches, so it keeps to flat arrays and few branches.
class Gatherer {
 public:
  void add(const Entry& entry) {
    if (entries_.empty()) [[unlikely]] {
      // Cleared now, the table is in the cache when it is needed.
      resize(next_places_);
    }
    std::uint32_t& place = place_of(entry.key);
    if (place != 0) {
      entries_[place - 1].counts += entry.counts;
      return;
    }
    entries_.push_back(entry);
    place = static_cast<std::uint32_t>(entries_.size());
    if (entries_.size() * kPlacesPerEntry > places_.size()) [[unlikely]] {
      resize(2 * places_.size());
    }
  }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  /// One for each key, in no set order.
  [[nodiscard]] std::span<const Entry> entries() const { return entries_; }
  void clear();
  /// Empties it. The entries are in key order, and stay valid until the next call.
  std::span<const Entry> take();

 private:
  static constexpr std::size_t kPlacesPerEntry = 4;
  static constexpr std::size_t kFewestPlaces = 64;

  std::uint32_t& place_of(Key key) {
    const std::uint32_t hash = raw(key) * kGolden;
    std::size_t at = (hash * places_.size()) >> 32U;
    while (places_[at] != 0 && entries_[places_[at] - 1].key != key) {
      at = (at + 1) & (places_.size() - 1);
    }
    return places_[at];
  }
  void resize(std::size_t places);

  std::vector<Entry> entries_;
  /// A hash table of positions in `entries_`, plus one.
  std::vector<std::uint32_t> places_;
  KeySorter sorter_;
  std::size_t next_places_ = kFewestPlaces;
};

}  // namespace tallycast
