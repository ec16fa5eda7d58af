#include "protocol/rates/listing.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::rates {

void Strain::include(const Strain& other) {
  floor = std::max(floor, other.floor);
  shortfall = std::max(shortfall, other.shortfall);
  sampling = std::max(sampling, other.sampling);
}

Listing::Listing(std::size_t reserved) {
  listed_.reserve(reserved);
  for (std::size_t index = 0; index < reserved; ++index) {
    listed_.try_emplace(Subject{index});
  }
  absl::erase_if(listed_, [](const auto&) { return true; });
}

void Listing::add(Listed& listed, const RatePeak& peak) const {
  const std::optional<Time> last_over = std::max(listed.peak.last_over, peak.last_over);
  const auto share = static_cast<float>(share_of(peak.proven, peak.limit.rate));
  if (peak.limit != listed.peak.limit || peak.subject != listed.peak.subject) {
    listed.peak = peak;
    listed.share = listed.level = 0;
  }
  if (share >= listed.share && peak.rate != Rate{}) {
    listed.share = share;
    listed.peak.at = peak.at;
  }
  listed.level = std::max(listed.level, share);
  listed.peak.rate = highest(listed.peak.rate, peak.rate);
  listed.peak.proven = highest(listed.peak.proven, peak.proven);
  listed.peak.samples = std::max(listed.peak.samples, peak.samples);
  listed.peak.last_over = last_over;
  listed.last_list = lists_;
  listed.kept_until = std::max(listed.kept_until, peak.at + peak.limit.window);
}

void Listing::close(Time made, RateReport& report) {
  absl::erase_if(listed_, [this, made](const auto& entry) {
    return lists_ - entry.second.last_list >= kListsKept && made > entry.second.kept_until;
  });
  report.peaks.reserve(listed_.size());
  for (auto& [subject, listed] : listed_) {
    RatePeak& peak = report.peaks.emplace_back(std::move(listed.peak));
    peak.passed = peak.last_over ? peak.passed : DatedSum{};
    listed.peak = {.subject = subject, .limit = peak.limit, .at = peak.at, .last_over = peak.last_over};
    listed.share = 0;
  }
  std::ranges::sort(report.peaks, {}, &RatePeak::subject);
  Strain worst;
  for (const Span& span : spans_) {
    worst.include(span.strain);
  }
  const Time latest_begin = spans_[lists_ % kListsKept].begin;
  Span& oldest = spans_[++lists_ % kListsKept];
  report.coverage = {.floor = worst.floor,
                     .since = std::max(oldest.begin, complete_from_),
                     .made = made,
                     .peaks_since = std::max(latest_begin, complete_from_),
                     .shortfall = worst.shortfall,
                     .sampling = worst.sampling};
  oldest = {.begin = made};
}

}  // namespace tallycast::rates
