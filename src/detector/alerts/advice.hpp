// What recorded peaks say about a set of rules.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "detector/alerts/peak_book.hpp"
#include "detector/alerts/rule_table.hpp"

namespace tallycast::detector {

struct Suggestion {
  const Rule* rule = nullptr;
  bool is_sum = false;
  /// Over the peaks that the rule applies to.
  Rate highest;
  /// Half as much again, rounded up to two digits.
  Rate limit;
  /// Some of the peaks were measured over another window than the rule's.
  bool other_window = false;
};

struct WouldFlag {
  RecordedPeak peak;
  const Rule* rule = nullptr;
  /// False if the rule's window is longer than the peak's, and might have averaged it away.
  bool is_sure = false;
  /// The rule is a sum's, which this passes only if other members had their peaks at the same time.
  bool needs_others = false;
};

struct Advice {
  /// For each rule that has a peak, in the order of their first peaks.
  std::vector<Suggestion> suggestions;
  std::vector<WouldFlag> flagged;
};

/// The result points into `rules`. The peaks of `attacked` subjects can be flagged, but raise no suggestion.
Advice advise(const RuleTable& rules, std::span<const RecordedPeak> peaks, std::span<const Subject> attacked);

}  // namespace tallycast::detector
