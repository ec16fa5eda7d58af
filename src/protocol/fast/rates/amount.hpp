// Traffic in single precision, and its share of a limit.
#pragma once

#include <algorithm>
#include <chrono>

#include "protocol/fast/signal/signal.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::rates {

/// A meter looks at what passes a quarter of the limit, so it loses no flood while the cuts hide less than this.
inline constexpr float kMostHidden = 0.6F;

/// Bytes and packets, or parts of them. Single precision is ample beside a limit.
struct Amount {
  float bytes = 0;
  float packets = 0;

  static Amount of(DatedCounts record) { return {record.bytes(), record.packets()}; }
  void add(Amount other, float weight) {
    bytes += other.bytes * weight;
    packets += other.packets * weight;
  }
};

/// In single precision, as on the wire, so that every node compares the same figure with a limit.
inline Rate rate_of(Amount amount, Duration span) {
  const double seconds = std::chrono::duration<double>(span).count();
  return {static_cast<float>(8.0 * amount.bytes / seconds), static_cast<float>(amount.packets / seconds)};
}

/// No window that begins after this has been over the limit, as far as the meter has seen.
inline std::optional<Time> calm_from(const RatePeak& peak) { return peak.calm_from ? peak.calm_from : peak.last_over; }

static_assert(kBin == kRateBin);

/// Nothing is known of the times within a bin, so a window is rounded up to whole bins.
constexpr Duration in_whole_bins(Duration window) { return (window + kBin - Duration(1)) / kBin * kBin; }

/// Turns an amount into its share of what a limit allows in one window, by whichever counter gives more.
struct Scale {
  float per_byte = 0;
  float per_packet = 0;

  static Scale of(const RateLimit& limit) {
    const Rate unit = rate_of({1, 1}, in_whole_bins(limit.window));
    return {static_cast<float>(share_of({unit.bits_per_s, 0}, limit.rate)),
            static_cast<float>(share_of({0, unit.packets_per_s}, limit.rate))};
  }
  [[nodiscard]] float share(Amount amount) const {
    return std::max(amount.bytes * per_byte, amount.packets * per_packet);
  }
};

}  // namespace tallycast::rates
