#include "detector/alerts/peak_book.hpp"

#include <algorithm>
#include <ranges>

namespace tallycast::detector {
namespace {

/// Ranks floods of small packets beside floods of large ones.
constexpr Rate kUsualPacket{.bits_per_s = 4000, .packets_per_s = 1};
constexpr std::size_t kFewPeaks = 256;

}  // namespace

void PeakBook::record(const RatePeak& peak) {
  const Rate rate = highest(peak.rate, peak.proven);
  if (rate == Rate{}) {
    return;
  }
  if (peaks_.size() >= kMostPeaks && !peaks_.contains(peak.subject)) {
    make_room(peak.at);
  }
  // Growing step by step would touch twice the memory.
  if (peaks_.size() == kFewPeaks) {
    peaks_.reserve(kMostPeaks);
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
  absl::erase_if(peaks_, [now](const auto& entry) { return now - entry.second.at > kPeakKept; });
  std::vector<std::pair<double, Subject>> ranked;
  ranked.reserve(peaks_.size());
  for (const auto& [subject, peak] : peaks_) {
    ranked.emplace_back(share_of(peak.rate, kUsualPacket), subject);
  }
  const auto kept = ranked.end() - std::min<std::ptrdiff_t>(std::ssize(ranked), kMostPeaks / 2);
  std::ranges::nth_element(ranked, kept);
  std::for_each(ranked.begin(), kept, [this](const auto& low) { peaks_.erase(low.second); });
}

std::vector<RecordedPeak> PeakBook::peaks(Time now) const {
  std::vector<RecordedPeak> recent;
  std::ranges::copy_if(peaks_ | std::views::values, std::back_inserter(recent),
                       [now](const RecordedPeak& peak) { return now - peak.at <= kPeakKept; });
  std::ranges::sort(recent, std::greater<>(),
                    [](const RecordedPeak& peak) { return std::pair(peak.rate.bits_per_s, peak.subject); });
  return recent;
}

}  // namespace tallycast::detector
