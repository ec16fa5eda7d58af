// One key's recent traffic, by the time that it passed.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>

#include "detect/rules.hpp"
#include "tallycast/observer.hpp"

namespace tallycast::detect {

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

Rate rate_of(Amount amount, Duration span);

/// Turns an amount into its share of what a limit allows in one window, by whichever counter gives more.
class Scale {
 public:
  Scale() = default;
  Scale(const Rate& limit, Duration window);

  [[nodiscard]] float share(Amount amount) const {
    return std::max(amount.bytes * per_byte_, amount.packets * per_packet_);
  }

 private:
  float per_byte_ = 0;
  float per_packet_ = 0;
};

/// How each entry of one update divides among the slots `first` to `last`. None, if `first` is past `last`.
struct Spread {
  std::int64_t first = 0;
  std::int64_t last = -1;
  /// The weight of a slot that the span covers wholly.
  float whole = 0;
  float in_first = 0;
  /// Zero if `first` is `last`.
  float in_last = 0;

  [[nodiscard]] bool empty() const { return first > last; }
};

/// Cuts time into slots of at least 1 ms, up to 20 to a window.
class Grid {
 public:
  explicit Grid(Duration window);

  [[nodiscard]] Duration window() const { return window_; }
  [[nodiscard]] Duration slot() const { return window_ / slots_in_window_; }
  [[nodiscard]] int slots_in_window() const { return slots_in_window_; }
  /// Leaves out what lies before `unseen_from`, and what a wrong clock puts far past `now`.
  [[nodiscard]] Spread spread(const AppliedUpdate& update, Time now) const;

 private:
  Duration window_;
  int slots_in_window_;
  double slots_per_ns_;
};

/// The fullest of some windows.
struct Peak {
  float share = 0;
  Amount amount;
};

/// A ring of the slots that lead up to the newest one written. So updates may all be late by any time, as long as they
/// are within the ring's length of each other.
class Timeline {
 public:
  static constexpr std::int64_t kSlots = 256;

  void add(const Spread& spread, Amount amount) {
    if (spread.last > head_) {
      advance(spread.last);
    }
    const std::int64_t oldest = head_ - kSlots + 1;
    if (spread.last < oldest) [[unlikely]] {
      return;
    }
    if (spread.first >= oldest) [[likely]] {
      at(spread.first).add(amount, spread.in_first);
    }
    for (std::int64_t slot = std::max(spread.first + 1, oldest); slot < spread.last; ++slot) {
      at(slot).add(amount, spread.whole);
    }
    at(spread.last).add(amount, spread.in_last);
    touched_first_ = std::min(touched_first_, spread.first);
    touched_last_ = std::max(touched_last_, spread.last);
  }

  /// The fullest window among those that have changed since the last call.
  Peak take_peak(int slots_in_window, Scale scale);

 private:
  static constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max() / 4;

  Amount& at(std::int64_t slot) { return slots_[static_cast<std::uint64_t>(slot) % kSlots]; }
  void advance(std::int64_t head);

  std::int64_t head_ = -kNever;
  std::int64_t touched_first_ = kNever;
  std::int64_t touched_last_ = -kNever;
  std::array<Amount, kSlots> slots_{};
};

}  // namespace tallycast::detect
