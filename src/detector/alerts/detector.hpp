// Flags keys whose network-wide rate passes a limit.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "detector/alerts/alert_book.hpp"
#include "detector/alerts/alert_view.hpp"
#include "detector/alerts/lapses.hpp"
#include "detector/alerts/outlook.hpp"
#include "detector/alerts/peak_book.hpp"
#include "detector/alerts/rule_table.hpp"
#include "protocol/base/handover.hpp"
#include "tallycast/aggregator.hpp"
#include "tallycast/rates.hpp"
#include "tallycast/replica.hpp"

namespace tallycast {
class TargetMeter;
}

namespace tallycast::detect {

using tallycast::KeyRate;
using tallycast::kMaxWindow;
using tallycast::kMinWindow;

struct DetectorOptions {
  /// Signals and reports of other variables are ignored.
  std::uint32_t variable = 0;
  /// For the rules that have no window of their own.
  Duration window = std::chrono::milliseconds(20);
  /// The default limits are `rules.fallback.limit`.
  Rules rules;
  /// Measure the rates here: at an aggregator, or at a replica of a cluster that has none.
  bool meters = true;
  /// Reports are expected from this time on.
  Time started = Clock::now();
  /// Keep the figures behind Detector::busiest. A replica with no meter has them if its aggregators keep them.
  bool survey = false;
  /// As in RateMeterOptions. A deployed node reserves kReservedTracks.
  std::size_t max_tracks = RateMeterOptions{}.max_tracks;
  std::size_t reserved_tracks = 0;
  /// Called at the instant that an alert starts, and again when it ends, as Replica::listen describes.
  /// It must be short, and must not throw, or call the node.
  std::function<void(const Alert&)> on_alert;
  /// Called a little later with each alert that has started, changed or ended, and never during Detector::hold.
  std::function<void(const Alert&)> on_shown;
  /// At an aggregator: gets each of the meter's reports, for Aggregator::send_rates.
  RateCallback on_report;
  /// The most active alerts, at about 600 bytes each. Past it the smallest floods give way.
  std::size_t max_alerts = 262'144;
  /// Called like `on_alert`, whenever a host's alert has a newer Alert::proof.
  std::function<void(const Alert&)> on_proof;
  /// Read just before each alert starts, since a thread can stand still for any time after it has got a report.
  /// A simulation, in which none does, leaves it empty.
  std::function<Time()> clock;
  /// Asked before each alert starts, which it may put off. It must be as short as `on_alert`.
  std::function<bool(const RatePeak&, Time now)> holds_back;
};

struct DetectorStats : RateMeterStats {
  std::uint64_t alerts_started = 0;
  std::uint64_t alerts_active = 0;
};

/// Judges reports of rates by its own rules. They come from a meter of its own, or from the aggregators.
/// One thread gives it reports, and never waits. Any thread may call the other methods, which use a view of its state.
class Detector final {
 public:
  /// Throws Error for a bad window or rule.
  explicit Detector(DetectorOptions options);
  Detector(const Detector&) = delete;
  Detector& operator=(const Detector&) = delete;
  Detector(Detector&&) = delete;
  Detector& operator=(Detector&&) = delete;
  ~Detector() = default;

  /// Call one of these before the node starts. The detector must live until it has stopped.
  void attach(Replica& replica);
  /// Every replica waits for an aggregator's meter, so its own alerts are kept on its first thread.
  void attach(Aggregator& aggregator);
  /// Keeps the view as it is, over several calls. It holds up no flag.
  auto hold(const auto& work) const {
    const std::scoped_lock held(mutex_);
    return work();
  }
  /// For those that drive it without a node. Null unless it meters.
  [[nodiscard]] RateMeter* meter() { return meter_ ? &*meter_ : nullptr; }
  void on_rates(const RateReport& report, Time now);
  /// Makes the view agree with the calls of `on_alert` so far. No report may be given meanwhile.
  void catch_up();
  /// Whether `on_proof` is called. Proofs are half of the reports on hosts, and only an actor needs them.
  void set_takes_proofs(bool takes) { book_.set_takes_proofs(takes); }

  /// Active alerts go on under the new limits, and end after their hold time if they are now under them.
  /// The rules count from the next report. Throws Error for a bad rule, and then changes nothing.
  void set_rules(Rules rules, std::optional<Duration> window = {});
  [[nodiscard]] std::shared_ptr<const RuleTable> rules() const {
    return hold([this] { return view_.table; });
  }

  /// The oldest `most`, oldest first.
  [[nodiscard]] std::vector<Alert> active_alerts(std::size_t most = SIZE_MAX) const;
  /// The active ones whose peaks are furthest over their limits, oldest first.
  [[nodiscard]] std::vector<Alert> largest_alerts(std::size_t most) const;
  /// The Alert::metered of the active alert with this id, or none.
  [[nodiscard]] MeteredSums metered(std::uint64_t alert) const;
  /// As Outlook::heard.
  [[nodiscard]] std::optional<Heard> heard(Time now) const {
    return hold([&] { return view_.outlook.heard(*view_.table, now); });
  }
  /// The last kEndedAlertsKept, in the order that they ended.
  [[nodiscard]] std::vector<Alert> ended_alerts() const;

  /// Estimates for the last whole second, by bits and highest first. Empty without a recent survey.
  [[nodiscard]] std::vector<KeyRate> busiest(std::size_t count, Time now) const;
  [[nodiscard]] bool has_survey(Time now) const;
  /// All keys together, over the last whole second. Zero without a recent survey.
  [[nodiscard]] Rate network_rate(Time now) const;
  /// Of the keys and sums that have been on a list.
  [[nodiscard]] std::vector<RecordedPeak> peaks(Time now) const;
  [[nodiscard]] DetectorStats stats() const;
  /// Adds the detector's metrics, and whatever keeps it from flagging every flood in time.
  /// `name` gives what to call a replica. Meters learn of the node's inputs only from tracked samples, and there may be
  /// none until a flood comes.
  void add_status(NodeStatus& status, Time now, const Outlook::Namer& name = {},
                  const Coarseness& of_inputs = {}) const;
  /// The weaknesses of the last few minutes: its own, those in `status`, and those in the status of any earlier call.
  std::vector<Lapse> lapses(const NodeStatus& status, Time now);

 private:
  struct View {
    std::shared_ptr<const RuleTable> table;
    Outlook outlook;
    Lapses lapses;
    AlertView alerts;
    PeakBook peaks;
    RateSurvey survey;
    Time survey_expires = Time::min();
    /// Until then it says that a meter has another name for some key.
    Time misnamed_until = Time::min();
    std::uint64_t started = 0;
    double bar = 1;
    /// From the first report under rules that have targets.
    std::optional<Outlook> of_targets;
  };
  /// A report that the view has yet to take.
  struct Unshown {
    RateReport report;
    Time now;
    Judgment judgment;
  };

  void show(const RateReport& report, Time now, const Judgment& judgment);
  void show_targets(const RateReport& report, Time now, const Judgment& judgment);

  std::uint32_t variable_;
  std::function<void(const Alert&)> on_shown_;
  /// Gets the reports of its own meter.
  RateCallback take_own_ = std::bind_front(&Detector::on_rates, this);
  /// These three belong to the thread that gives reports.
  std::shared_ptr<const RuleTable> table_;
  AlertBook book_;
  std::vector<Unshown> unshown_;
  Replacement<std::shared_ptr<const RuleTable>> next_table_;
  /// That thread only tries this lock. While another has it, what the view lacks is kept for the next report.
  mutable std::recursive_mutex mutex_;
  View view_;
  std::optional<RateMeter> meter_;
  /// A part of that.
  TargetMeter* targets_ = nullptr;
};

}  // namespace tallycast::detect
