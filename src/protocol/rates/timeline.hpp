// One key's recent traffic, by the time that it passed.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>

#include "protocol/rates/piece.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::rates {

/// Bytes and packets, or parts of them. Single precision is ample beside a limit, and halves the cache lines.
struct Amount {
  float bytes = 0;
  float packets = 0;

  static Amount of(const Counts& counts) {
    return {static_cast<float>(counts.bytes), static_cast<float>(counts.packets)};
  }
  void add(Amount other, float weight) {
    bytes += other.bytes * weight;
    packets += other.packets * weight;
  }
};

/// In single precision, as on the wire, so that every node compares the same figure with a limit.
Rate rate_of(Amount amount, Duration span);

/// Turns an amount into its share of what a limit allows in one window, by whichever counter gives more.
class Scale {
 public:
  Scale() = default;
  explicit Scale(const RateLimit& limit);

  [[nodiscard]] float share(Amount amount) const {
    return std::max(amount.bytes * per_byte_, amount.packets * per_packet_);
  }

 private:
  float per_byte_ = 0;
  float per_packet_ = 0;
};

/// The amounts of an even slot and the next, which one vector instruction updates. Pair n holds slots 2n and 2n + 1.
using SlotPair = float __attribute__((vector_size(16)));
inline constexpr std::int64_t kPairsInRing = 128;
/// Enough for the default tick and window, even if the tick is a little late. The loop for it is unrolled.
inline constexpr std::int64_t kPairsInTick = 7;

/// How each entry of one piece divides among the pairs `first` to `last`. None, if `first` is past `last`.
struct Spread {
  std::int64_t first = 0;
  std::int64_t last = -1;
  /// From `first` on. Zero from `last` up to kPairsInTick.
  std::array<SlotPair, kPairsInRing> weights{};

  [[nodiscard]] bool empty() const { return first > last; }
};

/// Cuts time into slots of at least 1 ms, up to 20 to a window.
class Grid {
 public:
  explicit Grid(Duration window);

  [[nodiscard]] Duration window() const { return window_; }
  [[nodiscard]] Duration slot() const { return window_ / slots_in_window_; }
  [[nodiscard]] int slots_in_window() const { return slots_in_window_; }
  [[nodiscard]] Time end_of(std::int64_t slot) const {
    return Time{Duration(static_cast<std::int64_t>(static_cast<double>(slot + 1) / slots_per_ns_))};
  }
  /// The piece's end, unless a wrong clock puts that far past `now`.
  [[nodiscard]] Time believed_end(const Piece& piece, Time now) const { return std::min(piece.end, now + most_ahead_); }
  /// Leaves out what lies past believed_end().
  void spread(const Piece& piece, Time now, Spread& out) const;

 private:
  Duration window_;
  int slots_in_window_;
  double slots_per_ns_;
  Duration most_ahead_;
};

/// The most of each counter in any of some windows.
struct Peak {
  float share = 0;
  Amount amount;
  /// The last slot of the window with the highest share.
  std::int64_t slot = 0;
};

/// A ring of the slots that lead up to the newest one written. So ticks may all be late by any time, as long as they
/// are within the ring's length of each other.
class Timeline {
 public:
  static constexpr std::int64_t kSlots = 2 * kPairsInRing;

  void add(const Spread& spread, Amount amount) {
    if (spread.last > head_) {
      advance(spread.last);
    }
    const SlotPair both{amount.bytes, amount.packets, amount.bytes, amount.packets};
    const std::int64_t first = std::max(spread.first, head_ - kPairsInRing + 1);
    const SlotPair* weights = spread.weights.data() + (first - spread.first);
    if (first == spread.first && spread.last - first < kPairsInTick && index(first) <= kPairsInRing - kPairsInTick)
        [[likely]] {
      for (std::int64_t i = 0; i < kPairsInTick; ++i) {
        pairs_[index(first) + i] += both * weights[i];
      }
    } else {
      for (std::int64_t pair = first; pair <= spread.last; ++pair) {
        at(pair) += both * weights[pair - first];
      }
    }
    touched_first_ = std::min(touched_first_, spread.first);
    touched_last_ = std::max(touched_last_, spread.last);
  }

  void prefetch(const Spread& spread) const {
    for (std::int64_t pair = 0; pair <= kPairsInTick + 1; pair += 4) {
      __builtin_prefetch(&pairs_[index(spread.first + pair)], 1);
    }
  }

  /// The fullest window among those that have changed since the last call.
  Peak take_peak(int slots_in_window, Scale scale);

 private:
  static constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max() / 4;

  static std::size_t index(std::int64_t pair) { return static_cast<std::uint64_t>(pair) % kPairsInRing; }
  SlotPair& at(std::int64_t pair) { return pairs_[index(pair)]; }
  Amount in_slot(std::int64_t slot);
  void advance(std::int64_t head);

  // These count pairs.
  std::int64_t head_ = -kNever;
  std::int64_t touched_first_ = kNever;
  std::int64_t touched_last_ = -kNever;
  std::array<SlotPair, kPairsInRing> pairs_{};
};

}  // namespace tallycast::rates
