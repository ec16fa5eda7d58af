#include "detector/alerts/peak_book.hpp"

#include <algorithm>
#include <ranges>

namespace tallycast::detect {
namespace {

/// Ranks floods of small packets beside floods of large ones.
constexpr Rate kUsualPacket{.bits_per_s = 4000, .packets_per_s = 1};

}  // namespace

void PeakBook::record(const RatePeak& peak) {
  const Rate rate = highest(peak.rate, peak.proven);
  if (rate == Rate{}) {
    return;
  }
  if (peaks_.size() >= kMostPeaks && !peaks_.contains(peak.subject)) {
    make_room(peak.at);
  }
  RecordedPeak& known = peaks_[peak.subject];
  if (known.window != peak.limit.window || peak.at - known.at > kPeakKept) {
    known = {peak.subject, peak.limit.window};
  }
  known.proven = highest(known.proven, peak.proven);
  if (const Rate higher = highest(known.rate, rate); higher != known.rate) {
    known.rate = higher;
    known.at = peak.at;
  }
}

void PeakBook::make_room(Time now) {
  std::vector<RecordedPeak> kept = peaks(now);
  std::ranges::stable_sort(kept, std::greater<>(),
                           [](const RecordedPeak& peak) { return share_of(peak.rate, kUsualPacket); });
  peaks_.clear();
  for (const RecordedPeak& peak : kept | std::views::take(kMostPeaks / 2)) {
    peaks_.emplace(peak.subject, peak);
  }
}

std::vector<RecordedPeak> PeakBook::peaks(Time now) const {
  std::vector<RecordedPeak> recent;
  std::ranges::copy_if(peaks_ | std::views::values, std::back_inserter(recent),
                       [now](const RecordedPeak& peak) { return now - peak.at <= kPeakKept; });
  std::ranges::sort(recent, std::greater<>(),
                    [](const RecordedPeak& peak) { return std::pair(peak.rate.bits_per_s, peak.subject); });
  return recent;
}

}  // namespace tallycast::detect
