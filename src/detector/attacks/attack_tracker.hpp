// An actor's study of each alert: whom to ban, and what to record.
#pragma once

#include <absl/container/flat_hash_map.h>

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
#include "detector/attacks/alert_mail.hpp"
#include "detector/attacks/history_keeper.hpp"
#include "detector/attacks/recorder.hpp"
#include "detector/attacks/sample_pusher.hpp"
#include "detector/config/configuration.hpp"
#include "detector/proof/ban_rules.hpp"
#include "detector/proof/past_rules.hpp"

namespace tallycast::detector {

/// It has a thread of its own, which drives the machines for samples, proofs and records. Any thread may use it.
class AttackTracker {
 public:
  /// The replica that it runs in.
  struct Host {
    std::function<std::shared_ptr<const Configuration>()> configuration;
    /// The oldest so many.
    std::function<std::vector<Alert>(std::size_t)> active_alerts;
    SampleHost samples;
    /// As Detector::metered.
    std::function<MeteredSums(std::uint64_t)> metered;
    /// As Detector::heard.
    std::function<std::optional<Heard>(Time)> heard;
  };

  /// `actions` and `keeper` must outlive it.
  AttackTracker(Host host, Actions& actions, HistoryKeeper& keeper);
  AttackTracker(const AttackTracker&) = delete;
  AttackTracker& operator=(const AttackTracker&) = delete;
  AttackTracker(AttackTracker&&) = delete;
  AttackTracker& operator=(AttackTracker&&) = delete;
  ~AttackTracker();

  /// For DetectorOptions::on_alert and on_proof. Only queues the alert, and is for one thread at a time.
  void on_alert(const Alert& alert);

  /// For kSamplesPath.
  HttpResponse take_samples(const Request& request);

  [[nodiscard]] const Recorder& recorder() const { return recorder_; }
  /// As of the thread's last turn.
  [[nodiscard]] CommonTime common_time() const;
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  /// An attack that is under way, or ended so lately that more may be learnt of it.
  struct Case {
    /// It starts with the attack's first alert, and ends with its last.
    Alert alert;
    std::uint64_t serial = 0;
    std::uint64_t latest_alert = 0;
    /// How many of that alert's metered sums the inquiry has been offered.
    std::size_t sums_taken = 0;
    /// By the meters.
    RateCurve rates;
    /// When both its alert and its traffic were found to be over.
    std::optional<Time> closed;
    /// Empty until the prefix or the sum is known.
    std::optional<Inquiry> inquiry;
    std::set<Prefix> convicted;
    /// When it was last looked at, and how long the wait for the next look is.
    Time looked;
    Duration interval{};
    /// Its last place on the agenda.
    Agenda::Slot slot;
    /// When one of those was last taken to be over its limit.
    std::optional<Time> last_proved;
    /// When the actions must next be told of a sum's alert, or of what the meters say of a host.
    std::optional<Time> verdict_due;
    /// The rules ban its host on the meters' proof, and not on the inquiry's.
    bool is_for_meters = false;
    /// The recorder has had room for its latest alert.
    bool is_recorded = false;
  };

  void run();
  /// Gives the feed what has come, and sends its wishes.
  void serve_feed(Time now);
  void refresh();
  void take_sums(Case& attack, const MeteredSums& sums);
  [[nodiscard]] std::shared_ptr<const Findings> findings_of(const Case& attack) const;
  void weigh(Case& attack, Conviction& flood);
  void follow_configuration();
  /// A replica that stops being an actor gets no more samples, so it drops its cases as one that stops running does.
  void follow_role();
  [[nodiscard]] BanRules ban_rules() const;
  /// Null unless the alert is on a target that still has its limit.
  [[nodiscard]] const TargetPolicy* rule_of_target(const Alert& alert) const;
  void apply_terms(Case& attack);
  void schedule(Case& attack, Time due);
  void close(Case& attack, Time now);
  void take(const Alert& alert);
  void record(Case& attack, const Alert& alert);
  /// The case of an alert that has just started: a new one, or that of a flood which has outlasted its last alert.
  Case& open(const Alert& alert);
  void study(std::span<const std::uint64_t> serials);
  /// Closes the cases whose alerts have ended and that the looks do not get to, so that they cannot pile up.
  void shed(Time now);
  void conclude(Case& attack, const Inquiry::Look& look);
  [[nodiscard]] bool is_of_other_limit(const Prefix& prefix, const Alert& alert) const;
  /// Of those that the meters say they have heard, all that the looks at the cases have too.
  [[nodiscard]] std::optional<Heard> within_looks(std::optional<Heard> heard) const;
  void enter_floods(Case& attack, std::span<const Conviction> convictions);
  void enter_host(Case& attack, Time now);
  void enter_sum(Case& attack, Time now);
  [[nodiscard]] std::string why_nothing_is_done(const Case& attack, Time now) const;
  void note_actions();
  [[nodiscard]] Archive archive();
  /// Walks all cases, so it is done less often the more there are.
  void tidy(Time now);
  [[nodiscard]] std::string backlog_problem(Time now);

  [[nodiscard]] Duration travel() const { return kTripsOfPackets * round_trip_; }

  Host host_;
  /// A node takes other paths only at a restart.
  Duration round_trip_ = host_.samples.peers.longest_round_trip();
  Actions* actions_;
  HistoryKeeper* keeper_;
  Time started_ = Clock::now();
  PastRules past_rules_{started_};
  // The thread's own.
  std::shared_ptr<const Configuration> configuration_;
  bool is_actor_ = true;
  SampleFeed feed_;
  Time next_follow_;
  Couriers couriers_;
  Recorder recorder_;
  ActionNotes action_notes_;
  /// What the actions have yet to be told.
  Sightings sightings_;
  /// By serial, and the serials by the ids of their latest alerts.
  std::map<std::uint64_t, Case> cases_;
  std::map<std::uint64_t, std::uint64_t> serials_;
  absl::flat_hash_map<WholeSubject, std::uint64_t> latest_serials_;
  std::uint64_t last_serial_ = 0;
  /// The cases that are not closed and have an inquiry.
  Agenda agenda_;
  /// The cases whose alerts ended lately, oldest first.
  std::deque<std::pair<Time, std::uint64_t>> ended_;
  /// Of the latest backlog: how many attacks got no look or no record, and when that number last grew.
  std::uint64_t unstudied_ = 0;
  Time last_unstudied_;

  AlertMail<Alert> mail_;
  /// Attacks that got no look or no record since the last tidy().
  std::atomic<std::uint64_t> passed_over_ = 0;
  std::atomic<bool> stopping_ = false;

  mutable std::mutex mutex_;
  CommonTime common_;
  std::vector<Batch> inbox_;
  std::size_t inbox_bytes_ = 0;
  std::vector<std::string> problems_;
  std::thread thread_;
};

}  // namespace tallycast::detector
