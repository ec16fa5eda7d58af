#include "protocol/rates/reporter.hpp"

#include <algorithm>
#include <utility>

#include "protocol/fast/timers.hpp"

namespace tallycast::rates {
namespace {

using namespace std::chrono_literals;

/// More loss than this is taken for a fault of some links, which must not keep every alert alive.
constexpr double kMostLossAllowedFor = 0.3;
/// Rare samples must not pass for none, so their rate stands for this many of the gaps between them, up to a limit.
constexpr int kGapsOfSamples = 20;
constexpr Duration kLongestGapOfSamples = 10s;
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

void Reporter::note_samples(const Piece& piece, const Columns& entries) {
  // No sample is larger than the entry that holds it.
  const auto size =
      static_cast<std::uint32_t>(std::min<std::uint64_t>(piece.sampling, entries.sum.packets / entries.size));
  listing_.note({.sampling = size});
  if (size >= sampling_ || piece.end > sampled_at_ + kLongestGapOfSamples) {
    const Duration gap = piece.end - std::exchange(sampled_at_, piece.end);
    const bool goes_on = std::exchange(sampling_, size) == size && gap < kLongestGapOfSamples;
    sampling_stands_ = std::max(
        sampling_stands_, piece.end + (goes_on ? std::min(kGapsOfSamples * gap, kLongestGapOfSamples) : Duration{}));
  }
}

bool Reporter::evaluate(Track& track, const Grid& grid, std::optional<std::uint16_t> ingress, Time now) {
  std::optional<RatePeak> peak = track.evaluate(grid, ingress, unseen_, now);
  if (!peak) {
    return false;
  }
  const bool is_highest = listing_.add(*peak);
  if (!exceeds(peak->proven, peak->limit.rate) || peak->samples < min_samples_) {
    return false;
  }
  // A flood that goes on is left to the lists.
  const bool has_risen = !track.is_over();
  track.set_over(now + timers::kRound);
  if (has_risen || is_highest) {
    peak->ingresses = track.top_ingresses();
    listing_.set_ingresses(peak->subject, peak->ingresses);
  }
  if (has_risen) {
    risen_.push_back(*std::move(peak));
  }
  return true;
}

RateReport Reporter::blank_report(Time now) const {
  RateReport report = blank_;
  if (newest_ != kLongAgo) {
    report.age = std::max(now - newest_, Duration{});
    report.fresh = report.age <= freshness_bound_;
  }
  return report;
}

void Reporter::report_risen(Time now) {
  RateReport report = blank_report(now);
  report.peaks = std::exchange(risen_, {});
  options_.on_report(report, now);
}

void Reporter::begin_round(Reception::Review review, Time now) {
  // While the meter stood still or heard nobody, traffic went unseen, so that time proves no calm.
  if (now - std::exchange(round_began_, now) > timers::kFastSilence || !review_.current_to) {
    listing_.restart(now + longest_window_);
  }
  review_ = std::move(review);
  listing_.note({.shortfall = review_.shortfall, .sampling = now < sampling_stands_ ? sampling_ : 1});
  unseen_ = review_.shortfall + static_cast<float>(std::min(review_.health.loss, kMostLossAllowedFor));
}

void Reporter::end_round(Time now) {
  const Duration for_size = std::min(kListTimeOfSubject * static_cast<std::int64_t>(listing_.size()), kRarestList);
  if (round_began_ - last_list_ < std::max(options_.list_every, for_size)) {
    return;
  }
  last_list_ = round_began_;
  RateReport report = blank_report(now);
  listing_.close(round_began_, report);
  if (report.coverage) {
    report.coverage->current_to = review_.current_to;
    report.coverage->health = review_.health;
  }
  options_.on_report(report, now);
}

void Reporter::report_survey(RateSurvey survey, Time now) {
  RateReport report = blank_report(now);
  report.survey = std::move(survey);
  options_.on_report(report, now);
}

}  // namespace tallycast::rates
