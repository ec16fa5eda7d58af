// The pieces in which rollups are coded, multicast and applied.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "protocol/wire/frame.hpp"
#include "protocol/wire/layout.hpp"

namespace tallycast {

/// A run of one variable's keys whose totals fit in a core's own cache.
struct Segment {
  static constexpr std::uint32_t kMostKeys = 32'768;

  std::uint32_t variable = 0;
  std::uint32_t first_key = 0;
  std::uint32_t keys = 0;
  /// Where its totals start in an array that has all variables in turn.
  std::uint32_t offset = 0;
  std::uint32_t lane = 0;
};

class Segments {
 public:
  explicit Segments(const Layout& layout) {
    for (std::uint32_t variable = 0; variable < layout.variables().size(); ++variable) {
      first_.push_back(all_.size());
      const std::uint32_t keys = layout.variables()[variable].keys;
      for (std::uint32_t first = 0; first < keys; first += Segment::kMostKeys) {
        all_.push_back({variable, first, std::min(Segment::kMostKeys, keys - first), keys_ + first});
      }
      keys_ += keys;
    }
    for (std::size_t index = 0; index < all_.size(); ++index) {
      all_[index].lane = static_cast<std::uint32_t>(index * kRollupLanes / std::max(all_.size(), kRollupLanes));
    }
  }

  [[nodiscard]] const std::vector<Segment>& all() const { return all_; }
  /// Of all variables together.
  [[nodiscard]] std::uint32_t keys() const { return keys_; }
  [[nodiscard]] std::size_t index_of(std::uint32_t variable, Key key) const {
    return first_[variable] + (raw(key) / Segment::kMostKeys);
  }
  [[nodiscard]] std::uint32_t offset_of(std::uint32_t variable) const { return all_[first_[variable]].offset; }

 private:
  std::vector<Segment> all_;
  /// By variable.
  std::vector<std::size_t> first_;
  std::uint32_t keys_ = 0;
};

}  // namespace tallycast
