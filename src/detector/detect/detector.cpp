#include "detector/detect/detector.hpp"

#include <algorithm>
#include <span>
#include <utility>

namespace tallycast::detect {
namespace {

/// A list that stays on this node costs little, and frequent ones end alerts on time.
constexpr Duration kLocalListEvery = std::chrono::milliseconds(50);
constexpr Duration kPromisedFlag = std::chrono::milliseconds(50);
/// The shortest flood that is promised a flag lasts 30 ms. Chance can double the time of a proof, and so can the ticks
/// at its ends.
constexpr Duration kSureProof = std::chrono::milliseconds(7);
/// As multiples of the limit.
constexpr double kWeakestFlood = 1.15;
constexpr double kLargestFlood = 1e12;
constexpr Duration kSurveyKept = std::chrono::seconds(3);

}  // namespace

Detector::Detector(DetectorOptions options)
    : variable_(options.variable),
      table_(std::make_unique<RuleTable>(std::move(options.rules), options.window)),
      book_(options.max_alerts, std::move(options.on_alert)),
      outlook_(options.started) {
  if (!options.meters) {
    return;
  }
  const auto on_report = [this, pass_on = options.on_report](const RateReport& report, Time now) {
    if (pass_on) {
      pass_on(report, now);
    }
    on_rates(report, now);
  };
  meter_.emplace(table_->plan(),
                 RateMeterOptions{.variable = variable_,
                                  .list_every = options.on_report ? RateMeterOptions{}.list_every : kLocalListEvery,
                                  .survey = options.survey,
                                  .list_busiest = static_cast<bool>(options.on_report),
                                  .max_tracks = options.max_tracks,
                                  .reserved_tracks = options.reserved_tracks,
                                  .on_report = on_report,
                                  .prompt = true,
                                  .shared = !options.on_report});
}

void Detector::attach(Replica& replica) {
  if (meter_) {
    replica.observe(*meter_);
  } else {
    replica.listen([this](const RateReport& report, Time now) { on_rates(report, now); });
  }
}

void Detector::on_rates(const RateReport& report, Time now) {
  if (report.variable != variable_) {
    return;
  }
  const std::uint64_t started = book_.started();
  book_.judge(report, *table_, now);
  if (book_.started() > started && table_->is_metered_by(report.limit, report.digest)) {
    outlook_.note_new_alert(report, now);
  }
  if (report.coverage) {
    std::ranges::for_each(report.peaks, [this](const RatePeak& peak) { peaks_.record(peak); });
  }
  outlook_.note(report, *table_, now);
  // An aggregator that hears no signals would show a network with no traffic.
  if (report.survey && (meter_ || (report.age && *report.age < kSurveyKept))) {
    survey_ = *report.survey;
    survey_expires_ = now + kSurveyKept;
  }
}

void Detector::set_rules(Rules rules) {
  set_table(std::make_unique<RuleTable>(std::move(rules), table_->window(Rule{})));
}

std::unique_ptr<RuleTable> Detector::set_table(std::unique_ptr<RuleTable> table) {
  if (meter_) {
    meter_->set_plan(table->plan());
  }
  peaks_.forget([&](Subject subject) { return !key_of(subject) && !table->plan().group_of(subject); });
  return std::exchange(table_, std::move(table));
}

std::vector<KeyRate> Detector::busiest(std::size_t count, Time now) const {
  const std::span keys = std::span(survey_.busiest).first(std::min(count, survey_.busiest.size()));
  return now < survey_expires_ ? std::vector(keys.begin(), keys.end()) : std::vector<KeyRate>{};
}

Rate Detector::network_rate(Time now) const { return now < survey_expires_ ? survey_.all_keys : Rate{}; }

DetectorStats Detector::stats() const {
  return {meter_ ? meter_->stats() : RateMeterStats{}, book_.started(), book_.active()};
}

Rate Detector::provable_limit(Time now) const {
  const RateLimit limit = table_->general();
  const std::uint32_t sampling = outlook_.sampling(now);
  double times = kWeakestFlood;
  while (sampling > 1 && limit.rate != Rate{} && times < kLargestFlood &&
         time_to_prove(limit, times, sampling).value_or(Duration::max()) > kSureProof) {
    times *= kWeakestFlood;
  }
  return limit.rate * (times / kWeakestFlood);
}

void Detector::add_status(NodeStatus& status, Time now, const Outlook::Namer& name) const {
  const DetectorStats counts = stats();
  const std::uint32_t sampling = outlook_.sampling(now);
  const std::optional<Duration> proof = sampling > 1 ? time_to_prove(table_->general(), 2, sampling) : Duration{};
  status.metrics.insert(
      status.metrics.end(),
      {{"alerts_started", "Alerts raised.", true, counts.alerts_started},
       {"alerts_active", "Alerts that have not ended.", false, counts.alerts_active},
       {"detector_entries", "Entries that the detector looked at.", true, counts.entries_seen},
       {"detector_tracks", "Prefixes whose rate is followed exactly.", false, counts.tracks},
       {"detector_tracks_dropped", "Prefixes not followed for lack of room.", true, counts.tracks_dropped},
       {"detector_sampling", "The most packets that one sample stood for lately.", false, sampling},
       {"detector_proof_ms", "How long samples take to prove a flood of twice the default limit.", false,
        static_cast<std::uint64_t>(std::chrono::ceil<std::chrono::milliseconds>(proof.value_or(Duration{})).count())}});
  outlook_.add_weaknesses(status, *table_, name, now);
  if (table_->general().rate != Rate{} && proof.value_or(Duration::max()) > kPromisedFlag) {
    status.weaken(
        "sparse_samples",
        "Samples are too rare to prove a flood of twice the limit within 50 ms, so smaller floods are flagged "
        "later, and short ones not at all. To flag them sooner, sample more often.",
        Counts{});
  }
  if (book_.bar() > 1) {
    status.weaken("too_many_alerts",
                  "There are as many alerts as can be kept, so only the larger floods get one. Raise the limits if "
                  "this is ordinary traffic.",
                  excess(*table_, book_.bar()));
  }
}

}  // namespace tallycast::detect
