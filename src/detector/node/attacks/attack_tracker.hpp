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
#include "detector/node/attacks/agenda.hpp"
#include "detector/node/attacks/attack_history.hpp"
#include "detector/node/attacks/rate_curve.hpp"
#include "detector/node/attacks/sample_poller.hpp"
#include "detector/node/configuration.hpp"
#include "detector/proof/wanted_bans.hpp"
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
  };

  /// `actions` must outlive it.
  AttackTracker(Host host, act::Actions& actions, const std::filesystem::path& data_dir);
  AttackTracker(const AttackTracker&) = delete;
  AttackTracker& operator=(const AttackTracker&) = delete;
  AttackTracker(AttackTracker&&) = delete;
  AttackTracker& operator=(AttackTracker&&) = delete;
  ~AttackTracker();

  /// For DetectorOptions::on_alert and on_proof. Only queues the alert, and is for one thread at a time.
  void on_alert(const detect::Alert& alert);

  /// For the subject's attack that was under way at about `time`. Empty if it knows of none.
  [[nodiscard]] std::optional<act::Findings> findings(Subject subject, Time time) const;
  [[nodiscard]] const AttackHistory& history() const { return history_; }
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  /// One victim's entry in the history.
  struct Victim {
    std::uint64_t serial = 0;
    /// With the victim's own figures and times.
    detect::Alert alert;
    std::shared_ptr<const act::Findings> findings;
    Json actions = Json::array();
    RateCurve rates;
    /// The history has yet to be told.
    bool has_changed = false;
  };
  /// An attack that is under way, or ended so lately that more may be learnt of it.
  struct Case {
    /// It starts with the attack's first alert, and ends with its last.
    detect::Alert alert;
    std::uint64_t serial = 0;
    std::uint64_t latest_alert = 0;
    /// How many of that alert's metered sums the inquiry has been offered.
    std::size_t sums_taken = 0;
    /// By the meters.
    RateCurve rates;
    /// When both its alert and its traffic were found to be over.
    std::optional<Time> closed;
    /// Empty until the prefix or the sum is known.
    std::optional<act::Inquiry> inquiry;
    SamplePoller::Notes notes;
    /// When it was last looked at, and how long the wait for the next look is.
    Time looked;
    Duration interval{};
    /// Its last place on the agenda.
    Agenda::Slot slot;
    Time examined;
    std::set<ingest::Prefix> convicted;
    /// When one of those was last taken to be over its limit.
    std::optional<Time> last_proved;
    Json actions = Json::array();
    /// The floods on single addresses that go on or have ended lately, and how many there have been.
    std::map<ingest::Prefix, Victim> victims;
    std::size_t floods = 0;
    /// A sum's alert has changed, and the wanted bans have yet to be told.
    bool has_sum_to_enter = false;
    /// When the meters' proof was last entered as lasting. Empty if it was entered otherwise, or never.
    std::optional<Time> proof_entered;

    void take_sums(const detect::MeteredSums& sums);
    /// The alert's figures are then those of its only victim, and finer than samples can give.
    [[nodiscard]] bool has_one_flood() const { return floods == 1 && inquiry->has_only_victims(); }
    [[nodiscard]] std::shared_ptr<const act::Findings> findings() const;
  };
  struct Known {
    Time started;
    std::optional<Time> ended;
    std::shared_ptr<const act::Findings> findings;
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
  /// Enters among the wanted bans what the meters have proved of a host.
  void enter_proof(Case& attack, Time now);
  void enter_sum(Case& attack, Time now);
  [[nodiscard]] std::string why_nothing_is_done(const Case& attack, Time now) const;
  void note_actions();
  void record(Case& attack);
  void record_victim(const ingest::Prefix& address, const Victim& victim, const detect::Alert& figures,
                     const RateCurve& rates);
  [[nodiscard]] Json entry_for(const detect::Alert& alert, const act::Findings& findings, const Json& actions,
                               const RateCurve& rates) const;
  /// Walks all cases, so it is done less often the more there are.
  void tidy(Time now);
  [[nodiscard]] std::string backlog_problem(Time now);

  Host host_;
  act::Actions* actions_;
  AttackHistory history_;
  // The thread's own.
  std::shared_ptr<const Configuration> configuration_;
  SamplePoller poller_;
  act::WantedBans wanted_bans_;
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
