// Tells the second copy of a frame, or of a rise, from the first.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/wire/frame.hpp"

namespace tallycast {

/// It only saves work. A copy that it has forgotten does no harm.
class RecentTags {
 public:
  [[nodiscard]] bool has(const Frame& frame) const { return tags_[place_of(frame)] == frame.tag(); }
  void add(const Frame& frame) { tags_[place_of(frame)] = frame.tag(); }
  /// In a carpet, a thousand frames come between the two copies of a signal.
  void make_room_for_signals() { tags_.resize(kKeptOfSignals); }

 private:
  static constexpr std::size_t kKept = 1024;
  static constexpr std::size_t kKeptOfSignals = 16'384;

  [[nodiscard]] std::size_t place_of(const Frame& frame) const { return frame.tag() & (tags_.size() - 1); }

  std::vector<std::uint64_t> tags_ = std::vector<std::uint64_t>(kKept);
};

/// Meters that report the same rises give their frames one name, in place of a topic. Zero is no name.
class RecentRises {
 public:
  [[nodiscard]] static bool is_named(const Frame& frame) {
    return frame.topic() != Topic{} && frame.kind() != Kind::kSignal && frame.kind() != Kind::kSums;
  }
  [[nodiscard]] bool has(const Frame& frame, Time now) const {
    const Entry& entry = entries_[raw(frame.topic()) % kKept];
    return is_named(frame) && entry.name == frame.topic() && now < entry.until;
  }
  void add(const Frame& frame, Time now) {
    entries_[raw(frame.topic()) % kKept] = {frame.topic(),
                                            now + (frame.kind() == Kind::kRatesAgain ? kSameRepeat : kSameRise)};
  }

 private:
  struct Entry {
    Topic name{};
    Time until;
  };
  static constexpr std::size_t kKept = 64;
  /// What comes later is a repeat, or another flood of the same keys.
  static constexpr Duration kSameRise = std::chrono::milliseconds(10);
  /// Each repeat of a rise has a name of its own.
  static constexpr Duration kSameRepeat = std::chrono::milliseconds(100);
  std::array<Entry, kKept> entries_{};
};

}  // namespace tallycast
