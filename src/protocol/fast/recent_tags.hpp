// Tells the second copy of a frame from the first.
#pragma once

#include <array>
#include <cstdint>

#include "protocol/wire/frame.hpp"

namespace tallycast {

/// It only saves work. A copy that it has forgotten does no harm.
class RecentTags {
 public:
  [[nodiscard]] bool has(const Frame& frame) const { return tags_[frame.tag() % kKept] == frame.tag(); }
  void add(const Frame& frame) { tags_[frame.tag() % kKept] = frame.tag(); }

 private:
  static constexpr std::size_t kKept = 1024;
  std::array<std::uint64_t, kKept> tags_{};
};

}  // namespace tallycast
