// Fingerprints of an exporter's latest flow records, by which two addresses of one router can be found.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <utility>
#include <vector>

namespace tallycast::ingest {

/// A router may number and pack its records differently for each collector, and some may be lost. So a print is made of
/// only the lowest hashes among the records of one period, by the router's own clock.
class RecordPrints {
 public:
  void add(std::int64_t export_ms, std::uint64_t hash) {
    if (const std::int64_t period = export_ms / kPeriodMs; period != period_ && period != period_ - 1) {
      end_period();
      period_ = period;
    } else if (period != period_) {
      return;
    }
    if (hash < lowest_.back() && std::ranges::count(lowest_, hash) == 0) {
      lowest_.back() = hash;
      std::ranges::sort(lowest_);
    }
  }

  /// One for each of the last periods that had records, and have ended.
  [[nodiscard]] const std::vector<std::uint64_t>& latest() const { return latest_; }

 private:
  static constexpr std::int64_t kPeriodMs = 2000;
  static constexpr std::size_t kPeriodsKept = 4;
  static constexpr std::array<std::uint64_t, 4> kNoHashes{UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX};

  void end_period() {
    if (const auto lowest = std::exchange(lowest_, kNoHashes); lowest != kNoHashes) {
      latest_.insert(latest_.begin(), std::reduce(lowest.begin(), lowest.end(), static_cast<std::uint64_t>(period_)));
      latest_.resize(std::min(latest_.size(), kPeriodsKept));
    }
  }

  std::int64_t period_ = 0;
  std::array<std::uint64_t, kNoHashes.size()> lowest_ = kNoHashes;
  std::vector<std::uint64_t> latest_;
};

}  // namespace tallycast::ingest
