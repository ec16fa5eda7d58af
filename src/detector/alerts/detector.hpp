// Flags keys whose network-wide rate passes a limit.
#pragma once

#include <atomic>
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
#include "detector/alerts/flags.hpp"
#include "detector/alerts/keeper.hpp"
#include "detector/alerts/lapses.hpp"
#include "detector/alerts/outlook.hpp"
#include "detector/alerts/peak_book.hpp"
#include "detector/alerts/rule_table.hpp"
#include "protocol/base/handoff.hpp"
#include "protocol/base/handover.hpp"
#include "tallycast/aggregator.hpp"
#include "tallycast/rates.hpp"
#include "tallycast/replica.hpp"

namespace tallycast {
class TargetMeter;
}

namespace tallycast::detector {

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
  /// Called a little later with each alert that has started, grown or ended, and never during Detector::hold.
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
  /// Gets the reports of present rates and the rules to judge them by, and the lists, which show that a meter is
  /// heard. It is called like `on_alert`.
  std::function<void(const RateReport&, const RuleTable&, Time now)> on_present;
};

struct DetectorStats : RateMeterStats {
  std::uint64_t alerts_started = 0;
  std::uint64_t alerts_active = 0;
};

/// Judges reports of rates by its own rules. They come from a meter of its own, or from the aggregators.
/// One thread gives it reports, and never waits. That one raises the flags. It also keeps the book of alerts while they
/// are few, and otherwise leaves that to a keeper. Any thread may call the other methods, which read the book.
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
  /// This one starts a thread as the keeper.
  void attach(Replica& replica);
  /// Every replica waits for an aggregator's meter, so its own alerts are kept on its first thread.
  void attach(Aggregator& aggregator);
  /// Keeps the book as it is, over several calls. It holds up no flag.
  auto hold(const auto& work) const {
    const Held held(*this);
    return work();
  }
  /// For those that drive it without a node. Null unless it meters.
  [[nodiscard]] RateMeter* meter() { return meter_ ? &*meter_ : nullptr; }
  void on_rates(const RateReport& report, Time now);
  /// Call it before the first report. `wake` then has a keeper call catch_up(), and must not wait.
  void set_keeper(std::function<void(bool is_urgent)> wake) { wake_keeper_ = std::move(wake); }
  /// Makes the book agree with the calls of `on_alert` so far.
  void catch_up() const;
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
  /// As Outlook::proved_to, for keys and targets together.
  [[nodiscard]] Time proved_to(Time now) const;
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
  /// A reader's lock. Where there is a keeper, a reader does not wait for that one's next turn.
  class Held {
   public:
    explicit Held(const Detector& detector);
    Held(const Held&) = delete;
    Held& operator=(const Held&) = delete;
    ~Held() { --*depth_; }

   private:
    std::scoped_lock<std::recursive_mutex> lock_;
    unsigned* depth_;
  };
  struct View {
    /// The newest, which the book may have yet to follow.
    std::shared_ptr<const RuleTable> table;
    Outlook outlook;
    Lapses lapses;
    PeakBook peaks;
    RateSurvey survey;
    Time survey_expires = Time::min();
    /// Until then it says that a meter has another name for some key.
    Time misnamed_until = Time::min();
    /// From the first report under rules that have targets.
    std::optional<Outlook> of_targets;
  };

  /// These three are for the thread that gives reports.
  void follow(std::shared_ptr<const RuleTable>& table, Time now);
  void leave(const RateReport& report, const Judgment& judgment, Time now);
  void tell_news(Time now);
  /// The others need the lock.
  void enter(const RateReport& report, const Judgment& judgment, Time now);
  void pass_news();
  void show(const RateReport& report, Time now, const Judgment& judgment);
  void show_targets(const RateReport& report, Time now, const Judgment& judgment);

  std::uint32_t variable_;
  /// Gets the reports of its own meter.
  RateCallback take_own_ = std::bind_front(&Detector::on_rates, this);
  std::function<void(bool)> wake_keeper_;
  decltype(DetectorOptions::on_present) on_present_;
  /// These four belong to the thread that gives reports.
  std::shared_ptr<const RuleTable> table_;
  Flags flags_;
  Time latest_;
  std::vector<EndVerdict> endings_;
  Replacement<std::shared_ptr<const RuleTable>> next_table_;
  /// What that thread has left for whoever next keeps the book, and about how many peaks that holds.
  mutable Handoff backlog_;
  std::atomic<std::size_t> waiting_ = 0;
  /// The other way.
  Handoff news_;
  /// That thread only tries this lock.
  mutable std::recursive_mutex mutex_;
  /// How many times the reader that has it has taken it.
  mutable unsigned depth_ = 0;
  AlertBook book_;
  /// Of the frame that the book is taking. It is kept for the sake of its memory.
  RateReport opened_;
  std::shared_ptr<const RuleTable> book_table_;
  /// Earlier rules, so that the thread that gives reports never has to free them.
  std::vector<std::shared_ptr<const RuleTable>> retired_;
  View view_;
  /// It must end before all that it keeps, and after the meter, which wakes it.
  std::optional<AlertKeeper> keeper_;
  std::optional<RateMeter> meter_;
  /// A part of that.
  TargetMeter* targets_ = nullptr;
};

}  // namespace tallycast::detector
