// Takes a node's report when it is wanted and now and then, on a thread of its own.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "detector/config/log.hpp"
#include "detector/config/node_name.hpp"
#include "detector/reports/node_report.hpp"

namespace tallycast::detector {

/// How often a node is looked at, at most.
inline constexpr Duration kStartingPace = std::chrono::milliseconds(5);
inline constexpr Duration kReadyPace = std::chrono::milliseconds(100);

/// Whether the monitor has made this report from an old one, because the node gives no new one.
bool is_stalled(const NodeReport& report);

/// Logs when the node becomes ready, and each problem when it appears. Calls that need no token are answered from its
/// latest report, so that however many there are, they never hold up the node's thread.
class Monitor {
 public:
  Monitor(NodeName name, std::function<NodeReport()> report);

  /// A report that has grown too old to speak for the present, or whose proof of sight has, says
  /// that the node is stalled, and so blind.
  [[nodiscard]] std::shared_ptr<const NodeReport> latest() const;
  /// It asks for no new one, so it may be half a second old.
  [[nodiscard]] std::shared_ptr<const NodeReport> last() const;
  /// No report has come for seconds.
  [[nodiscard]] bool is_stuck() const;

 private:
  /// Returns whether the node is ready.
  bool sample();
  void run(const std::stop_token& stop);
  /// Has the other thread call it. If that takes too long, it gives the last answer with its present age.
  Freshness freshness(const std::function<Freshness()>& ask);
  void answer(const std::stop_token& stop);

  NodeName name_;
  std::function<NodeReport()> report_;
  bool ready_ = false;
  std::set<std::string> problems_;
  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  std::shared_ptr<const NodeReport> latest_;
  Time taken_;
  Time expires_;
  std::optional<Time> stalled_at_;
  mutable bool is_wanted_ = false;
  /// Empty unless a call is under way.
  std::function<Freshness()> asking_;
  std::condition_variable_any asking_changed_;
  Time asked_;
  Freshness answer_;
  Time answered_;
  std::jthread asker_;
  std::jthread thread_;
};

}  // namespace tallycast::detector
