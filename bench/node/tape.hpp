// One replica's traffic, drawn ahead of time at 8 bytes an entry.
#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "bench/judge/evidence.hpp"
#include "bench/node/memory_file.hpp"
#include "bench/workload/floods.hpp"
#include "bench/workload/traffic.hpp"

namespace tallycast::bench {

inline constexpr std::size_t kTapeEntryBytes = 8;
/// A word has a key, then bytes, then packets.
inline constexpr unsigned kTapeByteBits = 24;
inline constexpr unsigned kTapePacketBits = 14;
inline constexpr std::uint64_t kTapeMostBytes = (1U << kTapeByteBits) - 1;
inline constexpr std::uint64_t kTapeMostPackets = (1U << kTapePacketBits) - 1;

/// Writes the replica's ticks, and those of `attacks` that enter by it.
void record_tape(MemoryFile& file, Traffic& traffic, std::span<const Attack> attacks, std::uint16_t replica,
                 std::uint32_t ticks);

/// Reads a tick at a time instead of mapping the file, which keeps the tape out of the replica's memory figure. It
/// allocates only in its constructor.
class Tape {
 public:
  Tape(const std::string& path, std::uint32_t ticks);

  /// A queue that holds any two ticks, with their floods.
  [[nodiscard]] std::size_t adder_queue() const;

  /// The tick's entries, valid until the next call.
  [[nodiscard]] auto read_tick(std::uint32_t tick) {
    return read_words(tick) | std::views::transform([](std::uint64_t word) { return unpack(word); });
  }

  /// Calls `take(at, keys, counts)` for what each of some keys got at each moment of the time that `passed`.
  /// A flood comes in bursts, whole steps from `phase`, so that every window holds as many.
  void play_floods(Interval passed, Duration phase, const auto& take) {
    while (first_running_ < waves_.size() && waves_[first_running_].attack.end <= passed.begin) {
      ++first_running_;
    }
    for (std::size_t i = first_running_; i < waves_.size() && waves_[i].attack.begin < passed.end; ++i) {
      const auto& [attack, keys] = waves_[i];
      const Duration end = std::min(passed.end, attack.end);
      for (Duration from = std::max(passed.begin, attack.begin); from < end;) {
        // A tick is always a little late. What that leaves of a step joins the burst before it, to save an add.
        const Duration step = waves_[i].step();
        const Duration sliver = step / 50;
        const Duration at = from + sliver - ((from + sliver + kTick - phase) % step);
        const Duration to = at + step + sliver < end ? at + step : end;
        if (const Counts counts = attack.between(from, to); counts != Counts{}) {
          take(at, std::span<const Key>(keys), counts);
        }
        from = to;
      }
    }
  }

 private:
  /// Attacks that differ only in their keys.
  struct Wave {
    Attack attack;
    std::vector<Key> keys;

    /// Ten steps a tick for each key of a carpet would cost more than the cluster's own work.
    [[nodiscard]] Duration step() const {
      constexpr std::size_t kLeastCarpet = 100;
      return keys.size() < kLeastCarpet ? std::chrono::milliseconds(1) : kTick;
    }
  };

  static Entry unpack(std::uint64_t word) {
    return {Key{static_cast<std::uint32_t>(word >> (kTapeByteBits + kTapePacketBits))},
            {(word >> kTapePacketBits) & kTapeMostBytes, word & kTapeMostPackets}};
  }
  std::span<const std::uint64_t> read_words(std::uint32_t tick);

  MemoryFile file_;
  std::vector<std::uint64_t> offsets_;
  std::vector<Wave> waves_;
  std::size_t first_running_ = 0;
  std::size_t largest_tick_ = 0;
  /// The file's words from `buffered_from_` up to `buffered_to_`.
  std::vector<std::uint64_t> words_;
  std::uint64_t buffered_from_ = 0;
  std::uint64_t buffered_to_ = 0;
};

}  // namespace tallycast::bench
