// What one node says about itself, as JSON and for Prometheus.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "detector/service/json.hpp"
#include "tallycast/node.hpp"
#include "tallycast/observer.hpp"

namespace tallycast::service {

/// Which files a node runs by, so that copies on different hosts can be compared.
struct Loaded {
  std::size_t prefix_changes = 0;
  /// RulesFile::digest.
  std::string rules;
};

struct NodeReport {
  NodeStatus status;
  /// The rest is for replicas and aggregators.
  std::optional<Freshness> freshness;
  std::optional<Loaded> loaded;
};

/// The fields "fresh", "age_ms", "silent_publishers" and "holding_publishers".
Json to_json(const Freshness& freshness);

/// The answer of /v1/reload.
Json to_json(const std::optional<Loaded>& loaded);

/// The answer of /v1/status.
Json to_json(const NodeReport& report);

/// The answer of /metrics, in version 0.0.4 of the text format.
std::string to_prometheus(const NodeReport& report);

}  // namespace tallycast::service
