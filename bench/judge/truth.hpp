// The right answers, from drawing all the traffic again.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "bench/judge/coverage.hpp"
#include "bench/judge/evidence.hpp"

namespace tallycast::bench {

struct Truth {
  std::vector<Counts> totals;
  /// Of the keys that were attacked or flagged, those whose ordinary traffic ever passed a tenth of the threshold.
  absl::flat_hash_set<Key> warm;
  /// The keys whose ordinary traffic stayed above twice the threshold.
  std::vector<Key> hot;
  ReadBounds reads;
  std::vector<std::string> problems;
};

/// The two busiest keys of the whole network, and the busiest of six replicas' own, which others seldom touch.
ProbeKeys choose_probes(const Scenario& scenario, const Traffic& traffic);

Truth find_truth(const Brief& brief, const RunEvidence& evidence, const Coverages& coverages);

}  // namespace tallycast::bench
