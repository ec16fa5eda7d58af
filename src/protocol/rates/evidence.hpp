// What a key's samples prove about its true rate.
#pragma once

#include <array>
#include <cstdint>

#include "protocol/rates/timeline.hpp"
#include "protocol/state/machine.hpp"

namespace tallycast::rates {

/// Sampling noise passes a bound of this strength with a chance below e to the minus strength, at each look.
/// A strong one starts an alert, and a weak one is enough to keep it.
inline constexpr float kStrongProof = 18;
inline constexpr float kWeakProof = 5;

/// A mean rate over some recent span, and the least that its samples prove.
struct Estimate {
  Rate mean;
  Rate proven;
};

/// Keeps sums over spans from half a window to 4,096 windows. A mean above the limit over any span at least a window
/// long implies a window above it, so a large flood is proved by a short span and a small one by a long span.
class Evidence {
 public:
  static constexpr int kWindowsKept = 4096;

  explicit Evidence(Duration window) : window_(window) {}

  /// `end` is the piece's, or earlier if that lies in the future.
  void add(const Piece& piece, Time end, Amount amount);
  /// For each counter, the span that proves the most.
  [[nodiscard]] Estimate estimate(float strength) const;
  void clear() { scales_ = {}; }

 private:
  static constexpr std::size_t kBuckets = 8;
  /// The buckets of each scale are four times as long as those of the one before.
  static constexpr std::size_t kScales = 6;

  struct Bucket {
    std::int64_t number = INT64_MIN;
    Time begin = kNever;
    Amount sum;
    /// Each amount times the size of the samples in it.
    Amount variance;
  };

  [[nodiscard]] std::int64_t number_of(Time time, std::size_t scale) const {
    return (time - kLongAgo) / (window_ / 2) >> (2 * scale);
  }

  Duration window_;
  Time latest_end_ = kLongAgo;
  std::array<std::array<Bucket, kBuckets>, kScales> scales_{};
};

}  // namespace tallycast::rates
