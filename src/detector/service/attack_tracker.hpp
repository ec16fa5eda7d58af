// An actor's study of each alert: its victims, a sample of its packets, and its entry in the history.
#pragma once

#include <condition_variable>
#include <cstdint>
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

#include "detector/act/actions.hpp"
#include "detector/service/attack_history.hpp"
#include "detector/service/configuration.hpp"
#include "detector/service/sample_exchange.hpp"

namespace tallycast::service {

/// It has a thread of its own, which fetches samples from the ingresses. Any thread may use it.
class AttackTracker {
 public:
  /// The replica that it runs in.
  struct Host {
    std::function<std::shared_ptr<const Configuration>()> configuration;
    /// The oldest so many.
    std::function<std::vector<detect::Alert>(std::size_t)> active_alerts;
    /// False for a replica that is known to have no input.
    std::function<bool(std::uint16_t)> may_have_input;
    Peers peers;
  };

  /// `actions` must outlive it.
  AttackTracker(Host host, act::Actions& actions, const std::filesystem::path& data_dir);
  AttackTracker(const AttackTracker&) = delete;
  AttackTracker& operator=(const AttackTracker&) = delete;
  AttackTracker(AttackTracker&&) = delete;
  AttackTracker& operator=(AttackTracker&&) = delete;
  ~AttackTracker();

  /// For DetectorOptions::on_alert. Only queues the alert.
  void on_alert(const detect::Alert& alert);

  /// For the key's attack that was under way at about `time`. Empty if it knows of none.
  [[nodiscard]] std::optional<act::Findings> findings(Key key, Time time) const;
  /// A pcap file of the key's latest attack, or empty.
  [[nodiscard]] std::string sample(Key key) const;
  [[nodiscard]] const AttackHistory& history() const { return history_; }
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  /// An attack that is under way, or ended so lately that more may be learnt of it.
  struct Case {
    detect::Alert alert;
    std::uint64_t serial = 0;
    /// From when it started, since its key may stand for another prefix later.
    std::shared_ptr<const Configuration> configuration;
    std::shared_ptr<const act::Findings> findings = std::make_shared<const act::Findings>();
    /// When to fetch samples next, and how long to wait after that.
    Time due;
    Duration interval{};
    bool unexplained = false;
    Json actions = Json::array();
    bool changed = true;

    [[nodiscard]] bool decided() const { return !findings->measures.empty(); }
  };
  struct Known {
    Time started;
    std::optional<Time> ended;
    std::shared_ptr<const act::Findings> findings;
  };

  void run();
  void take(const detect::Alert& alert);
  /// Those that have waited longest for a first finding go first, and among them the largest.
  std::vector<Case*> due_cases(Time now);
  void study(std::span<Case* const> cases);
  void conclude(Case& attack, std::vector<ingest::Sample>& samples, bool has_no_packets);
  /// Whether most of the alert's traffic passed ingresses that did not answer. The rest would show only its neighbours.
  [[nodiscard]] bool lacks_most(const detect::Alert& alert, const FetchedSamples& fetched) const;
  /// Only then can samples that explain no alert prove that its counts came through the library or HTTP.
  [[nodiscard]] bool has_shown_all(const detect::Alert& alert, const FetchedSamples& fetched, bool all_answered) const;
  void state_verdicts();
  void note_actions();
  void record(Case& attack);
  void publish(const Case& attack);

  Host host_;
  act::Actions* actions_;
  AttackHistory history_;
  /// The thread's own, by alert id.
  std::map<std::uint64_t, Case> cases_;
  std::map<act::Target, act::Verdict> verdicts_;
  Time last_second_look_;

  /// Guards the mail alone, so that the replica's thread never waits for a reader.
  std::mutex mail_mutex_;
  std::condition_variable wake_;
  std::map<std::uint64_t, detect::Alert> mail_;
  bool stopping_ = false;

  mutable std::mutex mutex_;
  /// By key and alert id. `known_order_` has the same, oldest first.
  std::map<std::pair<Key, std::uint64_t>, Known> known_;
  std::set<std::pair<std::uint64_t, Key>> known_order_;
  /// Of the latest attacks, by alert id and newest first.
  std::map<std::uint64_t, std::pair<Key, std::string>, std::greater<>> pcaps_;
  std::string problem_;
  std::thread thread_;
};

}  // namespace tallycast::service
