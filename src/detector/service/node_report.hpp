// What one node says about itself, as JSON and for Prometheus.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "detector/service/json.hpp"
#include "tallycast/node.hpp"
#include "tallycast/observer.hpp"

namespace tallycast::service {

struct NodeReport {
  NodeStatus status;
  /// The rest is for replicas only.
  std::optional<Freshness> freshness;
  std::optional<std::size_t> prefix_changes;
};

/// The fields "fresh", "age_ms" and "silent_publishers".
Json to_json(const Freshness& freshness);

/// The answer of /v1/status.
Json to_json(const NodeReport& report);

/// The answer of /metrics, in version 0.0.4 of the text format.
std::string to_prometheus(const NodeReport& report);

}  // namespace tallycast::service
