// What a deployed node runs beside the library: its detector and its monitor, from the program's own parts.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "bench/node/record.hpp"
#include "detector/node/detection.hpp"
#include "detector/reports/monitor.hpp"
#include "tallycast/aggregator.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::bench {

inline constexpr std::string_view kVariable = "traffic";

/// The scenario's window and threshold take the place of a rules file. It must live until its node has stopped.
class Deployed {
 public:
  /// Only a monitor, unless detect() is called.
  Deployed(const Scenario& scenario, const Cluster& cluster, Node& node, NodeId name);

  /// For every replica, whether or not it detects.
  void set_limits(const Replica& replica) const;
  /// Call at most one of these, before the node starts. `on_flag` is called the moment that an alert on a key starts.
  void detect(Replica& replica, const std::function<void(Key)>& on_flag);
  void detect(Aggregator& aggregator);
  /// Call it once the node has started. The record gets each weakness that the monitor finds.
  void start_monitor(Record& record);

 private:
  [[nodiscard]] detector::Configuration configuration() const;

  Detection detect_;
  Node* node_;
  detector::NodeName name_;
  detector::Roster roster_;
  std::optional<detector::Detection> detection_;
  std::mutex admitting_;
  std::optional<detector::Monitor> monitor_;
  /// Looks at the monitor as a scrape of the metrics would, since one that stands still can itself record nothing.
  std::jthread scraper_;
};

}  // namespace tallycast::bench
