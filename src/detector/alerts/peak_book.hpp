// The highest rates that busy keys and sums have reached, for choosing limits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstddef>
#include <vector>

#include "tallycast/rates.hpp"

namespace tallycast::detector {

/// Past this, the lowest give way.
inline constexpr std::size_t kMostPeaks = 4096;
inline constexpr Duration kPeakKept = std::chrono::days(7);

struct RecordedPeak {
  Subject subject{};
  Duration window{};
  /// The two figures may be from different times. Samples can overstate them.
  Rate rate;
  /// When either figure last rose.
  Time at;
  /// As for an alert. It is less than `rate` only under sampling.
  Rate proven = rate;
};

class PeakBook {
 public:
  void anticipate(Subject subject) const { peaks_.prefetch(subject); }
  void record(const RatePeak& peak);
  /// Forgets the subjects for which `is_gone` holds.
  void forget(const auto& is_gone) {
    absl::erase_if(peaks_, [&](const auto& entry) { return is_gone(entry.first); });
  }
  /// By bits, highest first.
  [[nodiscard]] std::vector<RecordedPeak> peaks(Time now) const;

 private:
  void make_room(Time now);

  absl::flat_hash_map<Subject, RecordedPeak> peaks_;
};

}  // namespace tallycast::detector
