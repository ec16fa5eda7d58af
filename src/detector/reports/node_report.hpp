// What one node says about itself, as JSON and for Prometheus.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <map>
#include "detector/alerts/lapses.hpp"
#include "detector/config/json.hpp"
#include "detector/config/roster.hpp"
#include "detector/prefixes/prefix.hpp"
#include "tallycast/node.hpp"
#include "tallycast/observer.hpp"

namespace tallycast::detector {

/// Which rules and prefixes a node runs by, so that copies on different hosts can be compared.
struct Loaded {
  std::size_t prefix_changes = 0;
  std::string prefix_digest;
  /// RulesFile::digest.
  std::string rules;
  /// A replica's, from Settings::input_digests().
  std::string inputs;
};

/// An alert that is active, or has ended lately.
struct FloodSeries {
  /// Empty for a group's sum.
  std::optional<Prefix> prefix;
  std::string rule;
  Rate peak;
  bool active = false;
};

/// The traffic of each group, by its name.
using GroupCounts = std::map<std::string, Counts>;

struct NodeReport {
  NodeStatus status;
  /// A replica's, if it has one.
  std::string name;
  /// Both are empty in a cluster with no regions.
  std::string region;
  std::optional<Duration> usual_age;
  ClusterDigests digests;
  /// The number of the latest that it has taken.
  std::uint64_t revision = 0;
  /// A witness's, if there are several.
  std::optional<std::size_t> shard;
  /// The rest is for replicas and aggregators.
  std::optional<Freshness> freshness;
  /// If set, it gives that. It may wait a second for a witness, which must not hold up the rest.
  std::function<Freshness()> ask_freshness;
  std::optional<Loaded> loaded;
  /// It has a detector, so the next four apply.
  bool detects = false;
  /// The rate from which a flood is sure to be flagged, with zero for no limit. Empty if the node is blind.
  std::optional<Rate> sure;
  /// The date of the list that this rests on.
  Time proved_to = Time::max();
  std::vector<FloodSeries> floods;
  std::vector<Lapse> lapses;
  /// The sFlow exporters that a replica hears, with their owners.
  Json exporters = Json::array();
  /// Null unless a replica's rules have policed.
  Json policing;
};

/// The fields "fresh", "age_ms", "silent_publishers" and "holding_publishers", and "stale_shards" if there are any.
Json to_json(const Freshness& freshness);

/// The answer of /v1/reload.
Json to_json(const ClusterDigests& digests, const std::optional<Loaded>& loaded);

/// Names the settings that differ between two answers of /v1/reload or /v1/status, or is empty.
std::string other_settings(const Json& theirs, const Json& ours);

/// The fields "state", "causes" and "sure".
Json detection_json(const NodeReport& report);

/// The answer of /v1/status.
Json to_json(const NodeReport& report);

/// The answer of /metrics, in version 0.0.4 of the text format. Unless it `names_floods`, one series stands for all.
std::string to_prometheus(const NodeReport& report, bool names_floods, const GroupCounts& groups = {});

}  // namespace tallycast::detector
