// The least and the most that each scheduled read may have answered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <vector>

#include "bench/judge/evidence.hpp"

namespace tallycast::bench {

/// What happens to a count, in this order.
enum class Step : std::uint8_t { kFed, kStamped, kSaved };
inline constexpr std::array kSteps{Step::kFed, Step::kStamped, Step::kSaved};

/// When some counts took each step. The last two may be later than the truth, or kNever.
using StepTimes = std::array<Duration, kSteps.size()>;

/// The moment that a read is held to. It may have only what was fed by then, and must have what was stamped or saved.
Duration deadline_of(const Brief& brief, const Read& read, Step step);

/// Sums the generator's bytes for each read's key, up to the read's deadlines.
class ReadBounds {
 public:
  ReadBounds(const Brief& brief, const RunEvidence& evidence);

  [[nodiscard]] bool was_read(Key key) const { return was_read_[raw(key)]; }
  /// The key must have been read. Any number of threads may call this at once.
  void add(Key key, std::uint64_t bytes, const StepTimes& times);
  /// Call it once, after the last add().
  void finish();
  /// The read must be one of the evidence's, and have a key.
  [[nodiscard]] std::uint64_t bytes_by(const Read& read, Step step) const;

 private:
  /// Where one key's reads stand in each column.
  struct Range {
    std::size_t first = 0;
    std::size_t size = 0;
  };
  struct Column {
    /// Sorted within each range.
    std::vector<Duration> deadlines;
    std::vector<std::uint64_t> bytes;

    /// The first in the range whose deadline is not before `time`, or the range's end.
    [[nodiscard]] std::size_t find(Range range, Duration time) const;
  };

  const Brief* brief_;
  std::vector<bool> was_read_;
  absl::flat_hash_map<Key, Range> ranges_;
  std::array<Column, kSteps.size()> columns_;
};

}  // namespace tallycast::bench
