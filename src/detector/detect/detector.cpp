#include "detector/detect/detector.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::detect {
namespace {

/// A list that stays on this node costs little, and frequent ones end alerts on time.
constexpr Duration kLocalListEvery = std::chrono::milliseconds(50);
constexpr Duration kSurveyKept = std::chrono::seconds(3);

}  // namespace

Detector::Detector(DetectorOptions options)
    : variable_(options.variable),
      table_(std::make_unique<RuleTable>(std::move(options.rules), options.window)),
      book_(options.max_alerts, std::move(options.on_alert)) {}

Detector::Detector(Watch& watch, std::function<Freshness()> freshness, const DetectorOptions& options)
    : Detector(options) {
  meter_.emplace(watch, std::move(freshness), table_->plan(),
                 RateMeterOptions{.variable = variable_,
                                  .list_every = options.on_report ? RateMeterOptions{}.list_every : kLocalListEvery,
                                  .survey = options.survey,
                                  .max_tracks = options.max_tracks,
                                  .on_report = [this, pass_on = options.on_report](const RateReport& report, Time now) {
                                    if (pass_on) {
                                      pass_on(report, now);
                                    }
                                    on_rates(report, now);
                                  }});
}

void Detector::on_applied(const AppliedUpdate& update, Time now) {
  if (meter_) {
    meter_->on_applied(update, now);
  }
}

void Detector::on_snapshot(Time now) {
  if (meter_) {
    meter_->on_snapshot(now);
  }
}

void Detector::on_rates(const RateReport& report, Time now) {
  if (report.variable != variable_) {
    return;
  }
  book_.judge(report, *table_, now);
  // An aggregator that has lost its updates would show a network with no traffic.
  if (report.survey && (meter_ || (report.age && *report.age < kSurveyKept))) {
    survey_ = *report.survey;
    survey_expires_ = now + kSurveyKept;
  }
}

void Detector::on_turn(Time now) {
  if (meter_) {
    meter_->on_turn(now);
  }
  if (now >= survey_expires_) [[unlikely]] {
    survey_ = {};
    survey_expires_ = Time::max();
  }
}

void Detector::set_rules(Rules rules) {
  set_table(std::make_unique<RuleTable>(std::move(rules), table_->window(Rule{})));
}

std::unique_ptr<RuleTable> Detector::set_table(std::unique_ptr<RuleTable> table) {
  if (meter_) {
    meter_->set_plan(table->plan());
  }
  return std::exchange(table_, std::move(table));
}

std::vector<KeyRate> Detector::busiest(std::size_t count) const {
  const auto first = survey_.busiest.begin();
  return {first, first + static_cast<std::ptrdiff_t>(std::min(count, survey_.busiest.size()))};
}

DetectorStats Detector::stats() const {
  return {meter_ ? meter_->stats() : RateMeterStats{}, book_.started(), book_.active()};
}

}  // namespace tallycast::detect
