#include "detector/alerts/detector.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>
#include <utility>

#include "detector/alerts/target_outlook.hpp"
#include "protocol/fast/meter/target_meter.hpp"
#include "protocol/fast/rates/frames.hpp"
#include "runtime/threads/driver.hpp"

namespace tallycast::detector {
namespace {

/// A list that stays on this node costs little, and frequent ones end alerts on time.
constexpr Duration kLocalListEvery = std::chrono::milliseconds(50);
/// An aggregator takes so many times the reserved tracks, since growing its list would delay a carpet's flags by 10 ms.
constexpr std::size_t kTimesReserved = 6;
/// With more alerts or waiting peaks than this, the book is left to the keeper. With fewer, a wake-up would cost more.
constexpr std::size_t kFew = 128;
/// Past this many waiting peaks, which take 8 MiB, the book gets only the starts of alerts. It takes the rest for lost.
constexpr std::size_t kMostWaiting = 32'768;
/// In the memory of one peak.
constexpr std::size_t kBriefInPeak = 8;
constexpr std::size_t kPeaksInHead = 4;
/// A frame and its judgment take the memory of this many, so a report with more waits as its frame.
constexpr std::size_t kPeaksOfCoded = 12;
constexpr Duration kSurveyKept = std::chrono::seconds(3);
constexpr Duration kMisnamingShown = std::chrono::milliseconds(1500);

/// Whether the key has since passed to another prefix, as it may when a node starts after a restore.
bool is_misnamed(const Alert& alert, const RuleTable& table) {
  return alert.key && table.names().of(*alert.key) != alert.name;
}

}  // namespace

Detector::Detector(DetectorOptions options)
    : variable_(options.variable),
      on_present_(std::move(options.on_present)),
      table_(std::make_shared<const RuleTable>(std::move(options.rules), options.window)),
      flags_({options.max_alerts, options.reserved_tracks, std::move(options.on_alert), options.on_proof,
              std::move(options.clock), std::move(options.holds_back)}),
      book_(options.max_alerts, std::move(options.on_shown), options.on_proof != nullptr),
      book_table_(table_),
      view_{table_, Outlook(options.started)} {
  if (!options.meters) {
    return;
  }
  const auto on_report = [this, pass_on = options.on_report](const RateReport& report, Time now) {
    if (pass_on) {
      pass_on(report, now);
    }
    take_own_(report, now);
  };
  meter_.emplace(table_->plan(),
                 RateMeterOptions{.variable = variable_,
                                  .list_every = options.on_report ? RateMeterOptions{}.list_every : kLocalListEvery,
                                  .survey = options.survey,
                                  .list_busiest = static_cast<bool>(options.on_report),
                                  .max_tracks = options.max_tracks,
                                  .reserved_tracks = options.reserved_tracks * (options.on_report ? kTimesReserved : 1),
                                  .on_report = on_report,
                                  .prompt = true});
  targets_ = &meter_->sink().targets();
  targets_->set_limits(table_->target_limits(), table_->min_samples());
}

void Detector::attach(Replica& replica) {
  set_keeper(std::bind_front(&AlertKeeper::wake, &keeper_.emplace([this] { catch_up(); })));
  if (meter_) {
    replica.observe(*meter_);
  } else {
    replica.listen([this](const RateReport& report, Time now) { on_rates(report, now); });
  }
}

void Detector::attach(Aggregator& aggregator) {
  take_own_ = [this, &fast = driver_of(aggregator).fast()](const RateReport& report, Time now) {
    // One that is dropped is like a lost frame, and the outlook says so.
    fast.leave_for_first([this, report, now] { on_rates(report, now); });
  };
  aggregator.observe(meter_.value());
}

void Detector::on_rates(const RateReport& report, Time now) {
  if (report.variable != variable_ && report.variable != kTargetStream) {
    return;
  }
  if (std::shared_ptr<const RuleTable>* const next = next_table_.take()) {
    follow(*next, now);
  }
  if (on_present_ && (report.present || report.coverage)) {
    on_present_(report, *table_, now);
  }
  if (report.present) {
    return;
  }
  const Judgment& judgment = flags_.judge(report, *table_, book_.bar(), now);
  const bool is_for_keeper = wake_keeper_ && (flags_.size() > kFew || waiting_ > kFew || !report.brief.empty());
  std::unique_lock held(mutex_, std::defer_lock);
  if (!is_for_keeper && held.try_lock()) {
    backlog_.run();
    enter(report, judgment, now);
    tell_news(now);
    backlog_.run();
    return;
  }
  leave(report, judgment, now);
  tell_news(now);
  if (is_for_keeper && backlog_.size() > 0) {
    // A ban waits for the proofs among the reports on targets.
    wake_keeper_(waiting_ > kMostWaiting / 4 || (report.variable == kTargetStream && book_.takes_proofs()));
  }
}

void Detector::follow(std::shared_ptr<const RuleTable>& table, Time now) {
  table_.swap(table);
  backlog_.leave([this, now, rules = table_]() mutable {
    book_table_ = std::move(rules);
    book_.follow(*book_table_, now);
    pass_news();
  });
  // Until its alert has ended, a key that has passed to another prefix cannot be flagged for that one.
  if (const std::unique_lock held(mutex_, std::try_to_lock); held) {
    backlog_.run();
    tell_news(now);
  }
}

void Detector::leave(const RateReport& report, const Judgment& judgment, Time now) {
  const bool has_room = waiting_ < kMostWaiting;
  const auto is_kept = [has_room](std::uint64_t id) { return id != Judgment::kCopy && (has_room || id != 0); };
  const auto count = static_cast<std::size_t>(std::ranges::count_if(judgment.ids, is_kept));
  if (count == 0 && !(has_room && (report.coverage || report.survey))) {
    return;
  }
  // Reading a frame again takes less time than the page faults of its peaks, which all replicas would have at once.
  if (report.received && (has_room || !report.coverage) &&
      (count + kPeaksInHead > kPeaksOfCoded || !report.brief.empty())) {
    Judgment of_kept = judgment;
    std::ranges::replace_if(of_kept.ids, std::not_fn(is_kept), Judgment::kCopy);
    waiting_ += kPeaksOfCoded;
    backlog_.leave([this, now, received = report.received, of_kept = std::move(of_kept)] {
      received->open(opened_);
      enter(opened_, of_kept, now);
      waiting_ -= kPeaksOfCoded;
    });
    return;
  }
  RateReport kept{report.source, report.variable, report.limit, report.digest, report.fresh, report.age};
  Judgment of_kept{{}, judgment.started_alert, judgment.missed, judgment.unflagged};
  kept.peaks.reserve(count);
  of_kept.ids.reserve(count);
  for (std::size_t nth = 0; nth < report.peaks.size(); ++nth) {
    if (is_kept(judgment.ids[nth])) {
      kept.peaks.push_back(report.peaks[nth]);
      of_kept.ids.push_back(judgment.ids[nth]);
    }
  }
  if (has_room) {
    kept.coverage = report.coverage;
    kept.survey = report.survey;
    kept.brief = report.brief;
  }
  const std::size_t size = kPeaksInHead + count + (kept.brief.size() / kBriefInPeak);
  waiting_ += size;
  backlog_.leave([this, now, size, kept = std::move(kept), of_kept = std::move(of_kept)] {
    enter(kept, of_kept, now);
    waiting_ -= size;
  });
}

void Detector::tell_news(Time now) {
  latest_ = now;
  news_.run();
  if (!endings_.empty()) {
    backlog_.leave([this, endings = std::exchange(endings_, {})] {
      std::ranges::for_each(endings, [this](const EndVerdict& ending) { book_.enter(ending); });
    });
  }
}

void Detector::enter(const RateReport& report, const Judgment& judgment, Time now) {
  const bool lacks_flood = !book_.enter(report, judgment.ids, *book_table_, now);
  pass_news();
  show(report, now, {{}, judgment.started_alert, judgment.missed || lacks_flood, judgment.unflagged});
}

void Detector::pass_news() {
  if (book_.news().empty()) {
    return;
  }
  news_.leave([this, all = std::exchange(book_.news(), {})]() mutable {
    for (News& news : all) {
      if (const std::optional<EndVerdict> ending = flags_.tell(news, latest_)) {
        endings_.push_back(*ending);
      }
    }
  });
}

Detector::Held::Held(const Detector& detector) : lock_(detector.mutex_), depth_(&detector.depth_) {
  if (++*depth_ == 1 && detector.keeper_) {
    detector.backlog_.run();
  }
}

void Detector::catch_up() const {
  const std::scoped_lock held(mutex_);
  backlog_.run();
}

void Detector::show_targets(const RateReport& report, Time now, const Judgment& judgment) {
  const RuleTable* const rules = book_table_->of_targets();
  if (rules == nullptr) {
    view_.of_targets.reset();
    return;
  }
  Outlook& outlook = view_.of_targets ? *view_.of_targets : view_.of_targets.emplace(now);
  if (report.variable != kTargetStream) {
    return;
  }
  if (judgment.started_alert && rules->is_metered_by(report.limit, report.digest)) {
    outlook.note_new_alert(report, now);
  }
  outlook.note(report, judgment, *rules, now);
  if (report.coverage && begins_list(*report.coverage)) {
    NodeStatus status{.ready = true};
    add_target_weakness(status, outlook, *rules, view_.outlook.coarseness(now), now);
    view_.lapses.note(status, now);
  }
}

void Detector::show(const RateReport& report, Time now, const Judgment& judgment) {
  show_targets(report, now, judgment);
  if (report.variable == kTargetStream) {
    return;
  }
  if (judgment.started_alert && book_table_->is_metered_by(report.limit, report.digest)) {
    view_.outlook.note_new_alert(report, now);
  }
  for (const RatePeak& peak : report.coverage ? report.peaks : std::span<const RatePeak>{}) {
    view_.peaks.anticipate(peak.subject);
  }
  for (const RatePeak& peak : report.peaks) {
    if (view_.table->name_of(peak.subject) != peak.name) {
      view_.misnamed_until = now + kMisnamingShown;
    } else if (report.coverage) {
      view_.peaks.record(peak);
    }
  }
  view_.outlook.note(report, judgment, *book_table_, now);
  // On a starved host, no other thread may get to look before a weakness has passed.
  if (report.coverage && report.coverage->first == Subject{}) {
    NodeStatus status{.ready = true};
    view_.outlook.add_weaknesses(status, *book_table_, {}, now);
    view_.lapses.note(status, now);
  }
  // A meter that hears no signals would show a network with no traffic.
  if (report.survey && view_.outlook.hears_signals(report.source)) {
    view_.survey = *report.survey;
    std::erase_if(view_.survey.busiest,
                  [&](const KeyRate& one) { return view_.table->names().of(one.key) != one.name; });
    view_.survey_expires = now + kSurveyKept;
  }
}

void Detector::set_rules(Rules rules, std::optional<Duration> window) {
  const auto table = std::make_shared<const RuleTable>(std::move(rules), window.value_or(this->rules()->window({})));
  const std::scoped_lock held(mutex_);
  const auto before = std::exchange(view_.table, table);
  next_table_.offer(table);
  if (meter_) {
    meter_->set_plan(table->plan());
    targets_->set_limits(table->target_limits(), table->min_samples());
  }
  view_.peaks.forget([&](Subject subject) {
    return key_of(subject) ? table->name_of(subject) != before->name_of(subject) : !table->plan().group_of(subject);
  });
  std::erase_if(retired_, [](const auto& earlier) { return earlier.use_count() == 1; });
  retired_.push_back(before);
  std::erase_if(view_.survey.busiest, [&](const KeyRate& one) { return table->names().of(one.key) != one.name; });
}

std::vector<Alert> Detector::active_alerts(std::size_t most) const {
  const Held held(*this);
  std::vector<Alert> alerts;
  book_.for_each([&](const Alert& alert) {
    if (alerts.size() < most && !is_misnamed(alert, *view_.table)) {
      alerts.push_back(book_.copy(alert.id));
    }
    return alerts.size() < most;
  });
  return alerts;
}

std::vector<Alert> Detector::largest_alerts(std::size_t most) const {
  const Held held(*this);
  std::vector<std::pair<double, std::uint64_t>> ranked;
  ranked.reserve(book_.size());
  book_.for_each([&](const Alert& alert) {
    if (!is_misnamed(alert, *view_.table)) {
      ranked.emplace_back(-share_of(alert.peak, alert.limit), alert.id);
    }
    return true;
  });
  std::vector<Alert> alerts(std::min(most, ranked.size()));
  std::ranges::nth_element(ranked, ranked.begin() + std::ssize(alerts));
  ranked.resize(alerts.size());
  std::ranges::transform(ranked, alerts.begin(), [this](const auto& it) { return book_.copy(it.second); });
  std::ranges::sort(alerts, {}, &Alert::id);
  return alerts;
}

MeteredSums Detector::metered(std::uint64_t alert) const {
  return hold([&] { return book_.copy(alert).metered; });
}

Time Detector::proved_to(Time now) const {
  const Held held(*this);
  const RuleTable* const targets = view_.table->of_targets();
  return std::min(view_.outlook.proved_to(*view_.table, now),
                  view_.of_targets && targets != nullptr ? view_.of_targets->proved_to(*targets, now) : Time::max());
}

std::vector<Alert> Detector::ended_alerts() const {
  const Held held(*this);
  std::vector<Alert> alerts;
  std::ranges::remove_copy_if(book_.ended(), std::back_inserter(alerts),
                              [this](const Alert& alert) { return is_misnamed(alert, *view_.table); });
  return alerts;
}

std::vector<KeyRate> Detector::busiest(std::size_t count, Time now) const {
  const Held held(*this);
  const std::span keys = std::span(view_.survey.busiest).first(std::min(count, view_.survey.busiest.size()));
  return now < view_.survey_expires ? std::vector(keys.begin(), keys.end()) : std::vector<KeyRate>{};
}

bool Detector::has_survey(Time now) const {
  return hold([&] { return now < view_.survey_expires; });
}

Rate Detector::network_rate(Time now) const {
  return hold([&] { return now < view_.survey_expires ? view_.survey.all_keys : Rate{}; });
}

std::vector<RecordedPeak> Detector::peaks(Time now) const {
  return hold([&] { return view_.peaks.peaks(now); });
}

DetectorStats Detector::stats() const {
  const Held held(*this);
  return {meter_ ? meter_->stats() : RateMeterStats{}, book_.started(), book_.size()};
}

void Detector::add_status(NodeStatus& status, Time now, const Outlook::Namer& name, const Coarseness& of_inputs) const {
  const Held held(*this);
  const DetectorStats counts = stats();
  const Coarseness coarseness = view_.outlook.coarseness(now);
  const std::uint32_t sampling = coarseness.sampling;
  const std::optional<Duration> proof = sampling > 1 ? time_to_prove(view_.table->general(), 2, sampling) : Duration{};
  status.metrics.insert(
      status.metrics.end(),
      {{"alerts_started", "Alerts raised.", true, counts.alerts_started},
       {"alerts_active", "Alerts that have not ended.", false, counts.alerts_active},
       {"detector_entries", "Entries that the detector looked at.", true, counts.entries_seen},
       {"detector_tracks", "Prefixes on the meter's list.", false, counts.tracks},
       {"detector_tracks_dropped", "Prefixes taken off that list for lack of room.", true, counts.tracks_dropped},
       {"detector_sampling", "The most packets that one sample stood for lately.", false, sampling},
       {"detector_proof_ms", "How long samples take to prove a flood of twice the default limit.", false,
        static_cast<std::uint64_t>(std::chrono::ceil<std::chrono::milliseconds>(proof.value_or(Duration{})).count())}});
  view_.outlook.add_weaknesses(status, *view_.table, name, now, of_inputs);
  if (view_.of_targets && view_.table->of_targets() != nullptr) {
    const double multiple =
        add_target_weakness(status, *view_.of_targets, *view_.table->of_targets(), coarseness.with(of_inputs), now);
    status.metrics.push_back(
        {"detector_host_sure_percent",
         "The percentage of a limit for hosts or kinds of traffic from which a flood is sure to be flagged, or 0.",
         false, static_cast<std::uint64_t>(std::llround(100 * multiple))});
    status.metrics.push_back({"detector_hosts", "Hosts and kinds of traffic that the meter follows.", false,
                              targets_ != nullptr ? targets_->followed() : 0});
  }
  if (now < view_.misnamed_until) {
    status.weaken("prefix_changes",
                  "A meter has other prefixes than this node for some busy keys, so those are not flagged here. This "
                  "ends once both have read the witnesses' list; restart any that the witnesses refuse.");
  }
  if (book_.bar() > 1) {
    status.weaken("too_many_alerts",
                  "There are as many alerts as can be kept, so only the larger floods get one. Raise the limits if "
                  "this is ordinary traffic.",
                  excess(*view_.table, book_.bar()));
  }
}

std::vector<Lapse> Detector::lapses(const NodeStatus& status, Time now) {
  const Held held(*this);
  view_.lapses.note(status, now);
  return view_.lapses.list(now);
}

}  // namespace tallycast::detector
