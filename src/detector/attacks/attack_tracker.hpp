// An actor's study of each alert: whom to ban, a sample of its packets, and its entry in the history.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "detector/actor/actions.hpp"
#include "detector/attacks/agenda.hpp"
#include "detector/attacks/case_record.hpp"
#include "detector/attacks/history_keeper.hpp"
#include "detector/attacks/sample_poller.hpp"
#include "detector/config/configuration.hpp"
#include "detector/proof/ban_rules.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::service {

/// It has a thread of its own, which fetches samples from the ingresses. Any thread may use it.
class AttackTracker {
 public:
  /// The replica that it runs in.
  struct Host {
    std::function<std::shared_ptr<const Configuration>()> configuration;
    /// The oldest so many.
    std::function<std::vector<detect::Alert>(std::size_t)> active_alerts;
    SamplePoller::Sources sources;
    /// As Detector::metered.
    std::function<detect::MeteredSums(std::uint64_t)> metered;
    /// As Detector::heard.
    std::function<std::optional<detect::Heard>(Time)> heard;
  };

  /// `actions` and `keeper` must outlive it.
  AttackTracker(Host host, act::Actions& actions, HistoryKeeper& keeper);
  AttackTracker(const AttackTracker&) = delete;
  AttackTracker& operator=(const AttackTracker&) = delete;
  AttackTracker(AttackTracker&&) = delete;
  AttackTracker& operator=(AttackTracker&&) = delete;
  ~AttackTracker();

  /// For DetectorOptions::on_alert and on_proof. Only queues the alert, and is for one thread at a time.
  void on_alert(const detect::Alert& alert);

  struct Known {
    Time started;
    std::optional<Time> ended;
    std::shared_ptr<const act::Findings> findings;
    /// As in CaseState.
    bool is_partial = false;
  };
  /// Of the subject's first attack that was under way during another node's alert. Empty if it knows of none.
  [[nodiscard]] std::optional<Known> known(Subject subject, Time started, Time last_over) const;
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  /// An attack that is under way, or ended so lately that more may be learnt of it.
  struct Case : CaseState {
    std::uint64_t latest_alert = 0;
    /// How many of that alert's metered sums the inquiry has been offered.
    std::size_t sums_taken = 0;
    CaseRecord record;
    SamplePoller::Notes notes;
    /// When it was last looked at, and how long the wait for the next look is.
    Time looked;
    Duration interval{};
    /// Its last place on the agenda.
    Agenda::Slot slot;
    Time examined;
    /// When one of those was last taken to be over its limit.
    std::optional<Time> last_proved;
    /// When the actions must next be told of a sum's alert, or of what the meters say of a host.
    std::optional<Time> verdict_due;

    void take_sums(const detect::MeteredSums& sums);
    [[nodiscard]] std::shared_ptr<const act::Findings> findings() const;
  };

  void run();
  void refresh();
  void follow_configuration();
  [[nodiscard]] act::BanRules ban_rules() const;
  /// Null unless the alert is on a target that still has its limit.
  [[nodiscard]] const act::TargetRule* rule_of_target(const detect::Alert& alert) const;
  void apply_terms(Case& attack);
  void schedule(Case& attack, Time due);
  void close(Case& attack, Time now);
  void take(const detect::Alert& alert);
  /// The case of an alert that has just started: a new one, or that of a flood which has outlasted its last alert.
  Case& open(const detect::Alert& alert);
  void study(std::span<const std::uint64_t> serials);
  /// Closes the cases whose alerts have ended and that the looks do not get to, so that they cannot pile up.
  void shed(Time now);
  void conclude(Case& attack, const act::Inquiry::Look& look);
  [[nodiscard]] bool is_of_other_limit(const ingest::Prefix& prefix, const detect::Alert& alert) const;
  void keep_findings(Case& attack, Time now);
  /// Returns whether there is a new victim.
  bool keep_victims(Case& attack, Time now);
  /// Of those that the meters say they have heard, all that the looks at the cases have too.
  [[nodiscard]] std::optional<detect::Heard> within_looks(std::optional<detect::Heard> heard) const;
  void enter_floods(Case& attack, std::span<const act::Conviction> convictions);
  void enter_host(Case& attack, Time now);
  void enter_sum(Case& attack, Time now);
  [[nodiscard]] std::string why_nothing_is_done(const Case& attack, Time now) const;
  void note_actions();
  [[nodiscard]] Archive archive();
  /// Walks all cases, so it is done less often the more there are.
  void tidy(Time now);
  [[nodiscard]] std::string backlog_problem(Time now);

  Host host_;
  act::Actions* actions_;
  HistoryKeeper* keeper_;
  Time started_ = Clock::now();
  // The thread's own.
  std::shared_ptr<const Configuration> configuration_;
  SamplePoller poller_;
  ActionNotes action_notes_;
  /// What the actions have yet to be told.
  act::Sightings sightings_;
  /// By serial, and the serials by the ids of their latest alerts.
  std::map<std::uint64_t, Case> cases_;
  std::map<std::uint64_t, std::uint64_t> serials_;
  /// The cases that are not closed and have an inquiry.
  Agenda agenda_;
  /// The cases whose alerts ended lately, oldest first.
  std::deque<std::pair<Time, std::uint64_t>> ended_;
  /// The cases that the history has yet to be told of.
  std::set<std::uint64_t> changed_;
  /// Of the latest backlog: how many attacks got no look at all, and when that number last grew.
  std::uint64_t unstudied_ = 0;
  Time last_unstudied_;

  /// Whichever thread swaps the mail out owns it, so that the detector's real-time thread waits for no other. A queue
  /// of fixed size would not do, since it could lose the end of an alert.
  using Mail = std::map<std::uint64_t, detect::Alert>;
  std::atomic<Mail*> mail_ = nullptr;
  /// Attacks that got no look since the last tidy().
  std::atomic<std::uint64_t> passed_over_ = 0;
  /// The mail has a host's first proof, which must not wait for a look.
  std::atomic<bool> hurries_ = false;
  Descriptor wake_;
  std::atomic<bool> stopping_ = false;

  mutable std::mutex mutex_;
  /// By subject and alert id. `known_order_` has the same, oldest first.
  std::map<std::pair<Subject, std::uint64_t>, Known> known_;
  std::set<std::pair<std::uint64_t, Subject>> known_order_;
  std::vector<std::string> problems_;
  std::thread thread_;
};

}  // namespace tallycast::service
