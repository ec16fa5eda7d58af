// The pieces in which rollups are coded, multicast and applied.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include <span>
#include "protocol/wire/frame.hpp"
#include "protocol/wire/layout.hpp"

namespace tallycast {

/// The lanes before this one carry keys. Spares are of use only to a replica that takes them all.
inline constexpr std::uint32_t kLaneOfSpares = kRollupLanes - 1;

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

/// Of the keys that a node has room for. Each node grows by itself, so its numbers need not be another's.
class Segments {
 public:
  /// What a growth has put in: places in an array of totals, and segments.
  struct Gap {
    std::uint32_t offset = 0;
    std::uint32_t keys = 0;
    std::size_t segment = 0;
    std::size_t segments = 0;

    template <typename T>
    void open(std::vector<T>& by_segment, T value) const {
      by_segment.insert(by_segment.begin() + static_cast<std::ptrdiff_t>(segment), segments, value);
    }
  };

  explicit Segments(const Layout& layout);

  [[nodiscard]] bool holds(std::uint32_t variable, Key key) const {
    return variable < sizes_.size() && raw(key) < sizes_[variable];
  }
  /// For a key that it does not hold. Call it until it does, since it adds one variable at a time.
  Gap grow_toward(std::uint32_t variable, Key key);
  /// The keys of each variable.
  [[nodiscard]] const std::vector<std::uint32_t>& sizes() const { return sizes_; }
  /// For RollupHead::keys.
  [[nodiscard]] std::vector<std::uint32_t> stated_sizes() const;
  /// Whether another node can have so many segments, and state those sizes.
  [[nodiscard]] bool is_possible(std::size_t segments, std::span<const std::uint32_t> stated) const;
  /// Takes a count for each of that node's segments, and gives one for each here. It must hold all of those keys.
  [[nodiscard]] std::vector<std::uint16_t> renumber(std::span<const std::uint16_t> counts,
                                                    std::span<const std::uint32_t> stated) const;

  [[nodiscard]] const std::vector<Segment>& all() const { return all_; }
  /// Of all variables together.
  [[nodiscard]] std::uint32_t keys() const { return keys_; }
  [[nodiscard]] std::size_t index_of(std::uint32_t variable, Key key) const {
    return first_[variable] + (raw(key) / Segment::kMostKeys);
  }
  [[nodiscard]] std::uint32_t offset_of(std::uint32_t variable) const { return all_[first_[variable]].offset; }

 private:
  void lay_out();

  std::vector<Segment> all_;
  /// These three are by variable.
  std::vector<std::uint32_t> first_sizes_;
  std::vector<std::uint32_t> sizes_;
  std::vector<std::size_t> first_;
  std::uint32_t keys_ = 0;
};

}  // namespace tallycast
