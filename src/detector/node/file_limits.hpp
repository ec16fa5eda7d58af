// Keeps a node of a library's cluster on the [[limit]] sections of its file.
#pragma once

#include <functional>
#include <mutex>

#include "detector/alerts/variable_detectors.hpp"
#include "detector/config/settings.hpp"
#include "detector/reports/node_report.hpp"

namespace tallycast::detector {

/// Any thread may call its methods.
class FileLimits {
 public:
  /// For a replica or an aggregator, which must stop before this ends. The settings must outlive it.
  template <typename Host>
  FileLimits(const Settings& settings, Host& node)
      : settings_(&settings),
        node_(&node),
        detectors_(settings.cluster),
        use_([this, &node](const KnownRules& known) { detectors_.set_rules(node, known); }) {
    reload();
  }

  /// Throws Error for a bad file.
  void reload();
  /// Takes the variables that the node has followed, if a limit waits for one or may be on the wrong one.
  void poll();
  /// Adds the state of detection to the node's status, if any variable has a limit.
  [[nodiscard]] NodeReport report(NodeStatus own) const;

 private:
  /// Under the lock.
  void apply();

  const Settings* settings_;
  Node* node_;
  VariableDetectors detectors_;
  std::function<void(const KnownRules&)> use_;
  mutable std::mutex mutex_;
  NamedRules limits_;
  std::vector<VariableSpec> known_;
  std::vector<std::string> problems_;
};

}  // namespace tallycast::detector
