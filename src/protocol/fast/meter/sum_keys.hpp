// The keys under which a meter keeps the cells of sums.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "protocol/fast/rates/table.hpp"

namespace tallycast::rates {

/// A sum keeps its key, and so its counts, for as long as those are all of its members.
class SumKeys {
 public:
  /// `old` is the table of the call before, if any.
  void follow(const Table& table, const Table* old) {
    const std::vector<Key> before = std::exchange(keys_, {});
    profiles_.clear();
    for (const Profile& sum : table.sums()) {
      const bool is_kept = old != nullptr && table.continues(*old, sum.subject);
      keys_.push_back(is_kept ? before[*old->find(sum.subject)->group] : Key{kFirst + (given_++ % kCount)});
      profiles_.emplace(keys_.back(), &sum);
    }
  }

  /// By the position in Table::sums.
  [[nodiscard]] const std::vector<Key>& keys() const { return keys_; }
  /// Null for a key that is nobody's.
  [[nodiscard]] const Profile* find(Key key) const {
    const auto found = profiles_.find(key);
    return found != profiles_.end() ? found->second : nullptr;
  }

 private:
  /// Past the keys of any variable.
  static constexpr std::uint32_t kFirst = (1U << 26U) + kMostSums;
  static constexpr std::uint32_t kCount = 512 * kMostSums;

  std::vector<Key> keys_;
  absl::flat_hash_map<Key, const Profile*> profiles_;
  std::uint32_t given_ = 0;
};

}  // namespace tallycast::rates
