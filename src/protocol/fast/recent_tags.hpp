// Tells the second copy of a frame, or of a rise, from the first.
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

/// Meters that report the same rises give their frames one name, in place of a topic. Zero is no name.
class RecentRises {
 public:
  [[nodiscard]] static bool is_named(const Frame& frame) { return frame.topic() != Topic{}; }
  [[nodiscard]] bool has(const Frame& frame, Time now) const {
    const Entry& entry = entries_[raw(frame.topic()) % kKept];
    return is_named(frame) && entry.name == frame.topic() && now < entry.until;
  }
  void add(const Frame& frame, Time now) { entries_[raw(frame.topic()) % kKept] = {frame.topic(), now + kSameRise}; }

 private:
  struct Entry {
    Topic name{};
    Time until;
  };
  static constexpr std::size_t kKept = 16;
  /// What comes later is a repeat, or another flood of the same keys.
  static constexpr Duration kSameRise = std::chrono::milliseconds(10);
  std::array<Entry, kKept> entries_{};
};

}  // namespace tallycast
