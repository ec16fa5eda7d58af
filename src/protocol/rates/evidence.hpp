// What a key's samples prove about its true rate.
#pragma once

#include <array>
#include <cstdint>

#include "protocol/rates/amount.hpp"
#include "protocol/rates/reception.hpp"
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

  explicit Evidence(Duration window) : window_(in_whole_bins(window)) {}

  /// For one of the piece's records. That of a batch counts only in spans that hold all of the batch.
  void add(DatedCounts record, const Piece& piece);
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

  void add_to_bin(Time begin, Amount amount, Amount variance, float share);
  [[nodiscard]] std::int64_t number_of(Time time, std::size_t scale) const {
    return (time - kLongAgo) / (window_ / 2) >> (2 * scale);
  }

  Duration window_;
  /// When the latest bin began.
  Time latest_ = kLongAgo;
  std::array<std::array<Bucket, kBuckets>, kScales> scales_{};
};

/// Judges a subject some of whose counts are estimates from samples.
class Proof {
 public:
  explicit Proof(Duration window) : strong_(window), weak_(window) {}

  void add(DatedCounts record, const Piece& piece) {
    strong_.add(record, piece);
    weak_.add(record, piece);
  }
  /// Lowers the peak of a window to what the samples prove.
  void weigh(RatePeak& peak, Time now);

 private:
  /// Each starts anew when it has proved the rate over the limit, so that an old flood proves nothing of the present.
  Evidence strong_;
  Evidence weak_;
};

}  // namespace tallycast::rates
