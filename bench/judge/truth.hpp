// The right answers, from drawing all the traffic again.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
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
  /// For each probe key, the bytes saved by each multiple of `step`.
  std::array<std::vector<std::uint64_t>, kProbes> saved_bytes;
  Duration step{};

  /// Never more than was really saved by then.
  [[nodiscard]] std::uint64_t saved_by(std::size_t probe, Duration time) const;
};

/// The two busiest keys of the whole network, and the busiest of six replicas' own, which others seldom touch.
ProbeKeys choose_probes(const Scenario& scenario, const Traffic& traffic);

Truth find_truth(const Brief& brief, const Evidence& evidence, const Coverages& coverages);

}  // namespace tallycast::bench
