#include "protocol/rates/listing.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::rates {

void Strain::include(const Strain& other) {
  pressure = std::max(pressure, other.pressure);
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

bool Listing::add(const RatePeak& peak) {
  Listed& listed = listed_.try_emplace(peak.subject, Listed{.peak = peak}).first->second;
  const std::optional<Time> last_over = std::max(listed.peak.last_over, peak.last_over);
  const double share = share_of(peak.proven, peak.limit.rate);
  const bool is_highest = share > listed.share || peak.limit != listed.peak.limit;
  if (peak.limit != listed.peak.limit) {
    listed = {.peak = peak};
  }
  if (share >= listed.share && peak.rate != Rate{}) {
    listed.share = share;
    listed.peak.at = peak.at;
  }
  listed.peak.rate = highest(listed.peak.rate, peak.rate);
  listed.peak.proven = highest(listed.peak.proven, peak.proven);
  listed.peak.samples = std::max(listed.peak.samples, peak.samples);
  listed.peak.last_over = last_over;
  listed.last_list = lists_;
  return is_highest;
}

void Listing::set_ingresses(Subject subject, std::vector<IngressShare> ingresses) {
  listed_.at(subject).peak.ingresses = std::move(ingresses);
}

void Listing::close(Time made, RateReport& report) {
  absl::erase_if(listed_, [this](const auto& entry) { return lists_ - entry.second.last_list >= kListsKept; });
  report.peaks.reserve(listed_.size());
  for (auto& [subject, listed] : listed_) {
    const RatePeak& peak = report.peaks.emplace_back(std::move(listed.peak));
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
  report.coverage = {.floor = kRateFloor * worst.pressure,
                     .since = std::max(oldest.begin, complete_from_),
                     .made = made,
                     .peaks_since = std::max(latest_begin, complete_from_),
                     .shortfall = worst.shortfall,
                     .sampling = worst.sampling};
  oldest = {.begin = made};
}

}  // namespace tallycast::rates
