#include "protocol/fast/meter/reporter.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/signal/target.hpp"

namespace tallycast::rates {
namespace {

using namespace std::chrono_literals;

/// Rare samples must not pass for none, so their rate stands for this many of the gaps between them, up to a limit.
constexpr int kGapsOfSamples = 20;
constexpr Duration kLongestGapOfSamples = 10s;
/// Keeps long lists to about 6 Mbit/s.
constexpr Duration kListTimeOfSubject = 20us;
/// Bans rest on the lists of targets, so those take no turns, and the whole list is rarer.
constexpr Duration kListTimeOfTarget = 400us;
constexpr Duration kRarestList = 750ms;
/// It is half of what a flag can spare.
constexpr Duration kLongWait = timers::kLateSignal / 2;

}  // namespace

void Reporter::set_table(const Table& table) {
  names_ = &table.names();
  doubts_.set_windows(table.windows());
  blank_.variable = options_->variable;
  blank_.limit = table.general().limit;
  blank_.digest = table.digest();
}

std::size_t Reporter::listed() const {
  std::size_t count = 0;
  for (const Listing* const listing : listings_) {
    count += listing->subjects().size();
  }
  return count;
}

void Reporter::note_waits(const Signal& signal, const SignalArrival& arrival) {
  if (const Duration delay = std::chrono::microseconds(signal.tick.span_us) - tick_; delay > kLongWait) {
    tick_delay_.note(delay, arrival.now);
  }
  if (arrival.waited > kLongWait) {
    backlog_.note(arrival.waited, arrival.now);
  }
}

void Reporter::note_samples(const Piece& piece) {
  // All of its records are judged as samples of this size, whatever they really are.
  const std::uint32_t size = piece.sampling;
  listings_.front()->note({.sampling = size, .largest_sample = piece.largest_sample});
  if (piece.largest_sample >= largest_sample_ || piece.end > largest_at_ + kLongestGapOfSamples) {
    largest_sample_ = piece.largest_sample;
    largest_at_ = piece.end;
  }
  if (size >= sampling_ || piece.end > sampled_at_ + kLongestGapOfSamples) {
    const Duration gap = piece.end - std::exchange(sampled_at_, piece.end);
    const bool goes_on = std::exchange(sampling_, size) == size && gap < kLongestGapOfSamples;
    sampling_stands_ = std::max(
        sampling_stands_, piece.end + (goes_on ? std::min(kGapsOfSamples * gap, kLongestGapOfSamples) : Duration{}));
  }
}

RateReport Reporter::blank_report(Time now) const {
  RateReport report = blank_;
  if (newest_ != kLongAgo) {
    report.age = std::max(now - newest_, Duration{});
    report.fresh = report.age <= freshness_bound_;
  }
  return report;
}

void Reporter::send(RateReport& report, Time now) const {
  for (RatePeak& peak : names_->empty() ? std::span<RatePeak>{} : report.peaks) {
    const std::optional<Key> key = key_of(peak.subject);
    peak.name = key ? names_->of(*key) : 0;
  }
  for (KeyRate& busy : report.survey ? report.survey->busiest : std::span<KeyRate>{}) {
    busy.name = names_->of(busy.key);
  }
  for (PresentRate& one : report.present ? report.present->rates : std::span<PresentRate>{}) {
    const std::optional<Key> key = key_of(one.subject);
    one.name = key ? names_->of(*key) : 0;
  }
  options_->on_report(report, now);
}

void Reporter::report_risen(std::vector<RatePeak>& risen, Time now) {
  RateReport report = blank_report(now);
  report.peaks.swap(risen);
  send(report, now);
  report.peaks.swap(risen);
  risen.clear();
}

float Reporter::begin_round(Reception::Review review, Time now) {
  // The meter has stood still, or heard nobody.
  if (now - std::exchange(round_began_, now) > timers::kFastSilence || !review_.current_to) {
    listings_.front()->restart(now);
  }
  review_ = std::move(review);
  doubts_.note(review_.health);
  review_.shortfall = doubts_.note_shortfall(review_.shortfall, now);
  listings_.front()->note({.floor = static_cast<float>(review_.is_full ? kNoFloor : kRateFloor),
                           .shortfall = review_.shortfall,
                           .sampling = now < sampling_stands_ ? sampling_ : 1,
                           .largest_sample = largest_sample_});
  return std::min(review_.shortfall, kMostHidden) + std::min(review_.mean_loss, kMostLossAllowedFor);
}

void Reporter::end_round(Time now) {
  const bool is_of_keys = options_->variable != kTargetStream;
  const Duration for_one = is_of_keys ? kListTimeOfSubject : kListTimeOfTarget;
  const Duration if_long = listed() > Listing::kLongList ? 2 * options_->list_every : Duration{};
  const Duration for_size = std::min(std::max(for_one * static_cast<std::int64_t>(listed()), if_long), kRarestList);
  if (round_began_ - last_list_ < std::max(options_->list_every, for_size)) {
    return;
  }
  last_list_ = round_began_;
  RateReport report = blank_report(now);
  Listing::close(listings_, round_began_, is_of_keys, report);
  if (report.coverage) {
    report.coverage->current_to = review_.current_to;
    report.coverage->health = review_.health;
    report.coverage->health.tick_delay = tick_delay_.worst(now);
    report.coverage->health.backlog = backlog_.worst(now);
    report.coverage->reach = review_.reach;
    doubts_.add_to(*report.coverage);
  }
  send(report, now);
}

void Reporter::report_survey(RateSurvey survey, Time now) {
  RateReport report = blank_report(now);
  report.survey = std::move(survey);
  send(report, now);
}

void Reporter::report_present(PresentRates present, Time now) {
  RateReport report = blank_report(now);
  report.present = std::move(present);
  send(report, now);
}

}  // namespace tallycast::rates
