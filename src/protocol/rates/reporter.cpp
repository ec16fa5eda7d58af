#include "protocol/rates/reporter.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::rates {
namespace {

using namespace std::chrono_literals;

/// A publisher that still holds counts back says so again within this time.
constexpr Duration kCutStands = 250ms;
/// When the proof of the totals leaps further than this, the updates in between came in a heap, and some of them lay
/// too far behind the others to be placed in their windows.
constexpr Duration kLongestLeap = kRound + 250ms;
/// Keeps long lists to about 6 Mbit/s.
constexpr Duration kListTimeOfSubject = 50us;
constexpr Duration kRarestList = 750ms;

}  // namespace

void Reporter::set_table(const Table& table) {
  blank_.variable = options_.variable;
  blank_.limit = table.general().limit;
  blank_.digest = table.digest();
  min_samples_ = table.min_samples();
  longest_window_ = std::ranges::max(table.windows());
}

void Reporter::note_strain(const AppliedUpdate& update, Time now) {
  // No sample is larger than the entry that holds it.
  const std::uint64_t mean_entry = update.sum.packets / std::max(update.size, 1U);
  listing_.note({.sampling = static_cast<std::uint32_t>(std::min<std::uint64_t>(update.sampling, mean_entry))});
  if (update.cut != Shortfall{}) {
    cuts_.resize(std::max<std::size_t>(cuts_.size(), update.id.publisher + 1));
    Cut& cut = cuts_[update.id.publisher];
    const auto share = static_cast<float>(std::max(update.cut.share, share_of(update.cut.rate, blank_.limit.rate)));
    cut = {cut.stated >= round_began_ ? std::max(cut.share, share) : share, now};
  }
}

bool Reporter::evaluate(Track& track, const Grid& grid, std::optional<std::uint16_t> ingress, Time now) {
  std::optional<RatePeak> peak = track.evaluate(grid, ingress, shortfall_, now);
  if (!peak) {
    return false;
  }
  const bool is_highest = listing_.add(*peak);
  if (!exceeds(peak->proven, peak->limit.rate) || peak->samples < min_samples_) {
    return false;
  }
  // A flood that goes on is left to the lists.
  const bool has_risen = !track.is_over();
  track.set_over(now + kRound);
  if (has_risen || is_highest) {
    peak->ingresses = track.top_ingresses();
    listing_.set_ingresses(peak->subject, peak->ingresses);
  }
  if (has_risen) {
    risen_.push_back(*std::move(peak));
  }
  return true;
}

RateReport Reporter::blank_report(Time now) {
  if (std::exchange(blank_made_, now) != now) {
    const Freshness freshness = freshness_();
    blank_.fresh = freshness.fresh;
    blank_.age = freshness.age;
  }
  return blank_;
}

void Reporter::report_risen(Time now) {
  RateReport report = blank_report(now);
  report.peaks = std::exchange(risen_, {});
  options_.on_report(report, now);
}

void Reporter::begin_round(Time now) {
  if (std::exchange(round_began_, now) == kLongAgo) {
    restart(now);
  }
  shortfall_ = 0;
  for (const Cut& cut : cuts_) {
    shortfall_ += now - cut.stated < kCutStands ? cut.share : 0;
  }
  listing_.note({.shortfall = shortfall_});
  const std::optional<Duration> age = blank_report(now).age;
  is_proved_ = age.has_value();
  if (age) {
    if (now - *age - current_to_ > kLongestLeap) {
      restart(now);
    }
    current_to_ = now - *age;
  }
}

void Reporter::end_round(Time now) {
  const Duration for_size = std::min(kListTimeOfSubject * static_cast<std::int64_t>(listing_.size()), kRarestList);
  if (round_began_ - last_list_ < std::max(options_.list_every, for_size)) {
    return;
  }
  last_list_ = round_began_;
  RateReport report = blank_report(now);
  listing_.close(round_began_, report);
  if (is_proved_ && report.coverage) {
    report.coverage->current_to = current_to_;
  }
  options_.on_report(report, now);
}

void Reporter::report_survey(RateSurvey survey, Time now) {
  RateReport report = blank_report(now);
  report.survey = std::move(survey);
  options_.on_report(report, now);
}

}  // namespace tallycast::rates
