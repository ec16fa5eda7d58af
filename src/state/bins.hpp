// Entries that wait to be added, sorted by range of keys.
#pragma once

#include <vector>

#include "state/pages.hpp"
#include "state/search.hpp"

namespace tallycast {

/// One bin for each range of keys whose residuals fit a core's own cache. A full bin has several entries for each line
/// of them.
class Bins {
 public:
  static constexpr unsigned kKeyBits = 15;
  static constexpr std::size_t kKeys = std::size_t{1} << kKeyBits;
  /// The most that sort() takes at once.
  static constexpr std::size_t kMostSorted = 1024;
  /// How far past its items a reader may prefetch.
  static constexpr std::size_t kReadAhead = 256;

  struct [[gnu::packed]] Item {
    /// The key, less the bin's first.
    std::uint16_t offset;
    std::uint32_t counts;
  };

  explicit Bins(std::uint32_t keys);

  [[nodiscard]] std::size_t size() const { return ends_.size(); }
  /// No bin may be full.
  void sort(Slice entries);
  [[nodiscard]] bool is_full(std::size_t bin) const { return ends_[bin] >= limits_[bin]; }
  /// Empties a bin. Its items stay valid until the next sort().
  std::span<const Item> take(std::size_t bin);
  /// Starts fetching what the next sort() will write.
  void prefetch() const;

 private:
  [[nodiscard]] Item* begin_of(std::size_t bin) const { return &items_[bin * (capacity_ + kSlack)]; }

  /// The odd lines keep the bins' starts out of each other's cache sets.
  static constexpr std::size_t kSlack = kMostSorted + kReadAhead + 32;

  std::size_t capacity_;
  std::vector<Item*> ends_;
  std::vector<Item*> limits_;
  Pages<Item> items_;
};

}  // namespace tallycast
