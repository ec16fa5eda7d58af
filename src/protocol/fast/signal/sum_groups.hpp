// Which sums each key counts toward.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast {

inline constexpr std::uint32_t kMostSums = 65'536;

/// An ingress adds up the sums, and a meter takes them from any ingress whose groups have the same digest as its own.
class SumGroups {
 public:
  /// The groups' positions count up from 0. A key that is named twice counts once.
  void add(std::span<const Key> keys);

  /// The positions of the groups that hold the key.
  [[nodiscard]] std::span<const std::uint32_t> of(Key key) const {
    return sets_[raw(key) < set_of_.size() ? set_of_[raw(key)] : 0];
  }
  [[nodiscard]] std::uint32_t size() const { return size_; }
  /// Zero with no groups.
  [[nodiscard]] std::uint32_t digest() const { return digest_; }

 private:
  /// By key: a position in `sets_`.
  std::vector<std::uint32_t> set_of_;
  std::vector<std::vector<std::uint32_t>> sets_{1};
  std::uint32_t size_ = 0;
  std::uint32_t digest_ = 0;
};

}  // namespace tallycast
