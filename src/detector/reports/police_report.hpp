// What is policed and has been dropped, at one replica and at all of them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "detector/config/json.hpp"
#include "detector/prefixes/prefix.hpp"
#include "tallycast/limits.hpp"
#include "tallycast/node.hpp"

namespace tallycast::detector {

struct PolicedSubject {
  /// Empty for a group's sum.
  std::optional<Prefix> prefix;
  std::string rule;
  /// Over the whole network.
  Rate offered;
  Rate limit;
  double pass = 1;
  bool is_dry = false;
  /// At this replica.
  Counts dropped;
  bool is_active = false;
};

struct PoliceReport {
  static constexpr std::size_t kMostListed = 20;

  /// Since the replica started. A dry run only counts what it would drop.
  Counts dropped;
  Counts dry_run;
  std::size_t active = 0;
  std::vector<PolicedSubject> subjects;
  std::vector<std::string> problems;

  /// Leaves the active ones first, and among them those that lose the most.
  void keep_largest();
  void add_to(NodeStatus& status) const;
  /// The field "policing" of /v1/status.
  [[nodiscard]] Json json() const;
};

/// Takes that field out of each node, and gives one for them all. Null if none has it.
Json take_policing(Json& nodes);

}  // namespace tallycast::detector
