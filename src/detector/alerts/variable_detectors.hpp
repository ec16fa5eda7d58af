// A detector for each variable of a library's cluster that has a limit.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "detector/alerts/detector.hpp"
#include "detector/alerts/file_rules.hpp"

namespace tallycast::detector {

/// For one thread at a time. It must live until its node has stopped.
class VariableDetectors {
 public:
  /// Gives a variable's options their `on_alert` and `on_present`.
  using Listeners = std::function<void(DetectorOptions&)>;

  explicit VariableDetectors(const Cluster& cluster, Listeners listeners = {})
      : has_aggregators_(!cluster.aggregators.empty()), listeners_(std::move(listeners)) {}

  /// Always for the same node. A replica also signals by these limits from now on.
  void set_rules(Replica& replica, const KnownRules& known);
  void set_rules(Aggregator& aggregator, const KnownRules& known);
  /// By variable.
  [[nodiscard]] const std::map<std::uint32_t, std::unique_ptr<Detector>>& all() const { return detectors_; }

 private:
  template <typename Host>
  void follow(Host& host, const FileRules& all, DetectorOptions options);

  bool has_aggregators_;
  bool listens_ = false;
  Listeners listeners_;
  /// It changes only while the node stands still.
  std::map<std::uint32_t, std::unique_ptr<Detector>> detectors_;
};

}  // namespace tallycast::detector
