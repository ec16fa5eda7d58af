// What the detector watches for, in terms of keys.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tallycast/rates.hpp"

namespace tallycast::detect {

using tallycast::Rate;

inline constexpr Duration kDefaultHold = std::chrono::seconds(2);
inline constexpr Duration kDefaultWithin = std::chrono::milliseconds(50);
/// The rule of the prefixes that are never flagged. No group may take its name.
inline constexpr const char* kAllowName = "allow";

struct Rule {
  std::string name = "default";
  /// Passing either figure raises an alert. Zero means no limit.
  Rate limit;
  /// An alert ends once the rate is proved to have been under the limit for this long.
  Duration hold = kDefaultHold;
  /// Absent: the detector's.
  std::optional<Duration> window;

  /// Throws Error, naming the rule and the cause.
  void validate() const;
};

struct GroupRule {
  Rule rule;
  std::vector<Key> keys;
};

struct Rules {
  /// For each key that no group in `each` names.
  Rule fallback;
  /// Limits for each key by itself. A key is in one of these at most. A group with no limit is an allow list.
  std::vector<GroupRule> each;
  /// Limits on the sum of a group's keys. Groups may overlap, and their names differ.
  std::vector<GroupRule> sums;
  /// An alert must rest on this many entries of comparable size. An entry holds at least one sample.
  unsigned min_samples = 1;
  std::vector<KeyName> names;
  /// Detection counts as weakened if a flag may take longer than this.
  Duration within = kDefaultWithin;

  /// What a meter must measure for these rules. Throws Error for a bad hold time.
  [[nodiscard]] RateQuery query(Duration window) const;
  /// For Variable::set_limits.
  [[nodiscard]] Limits limits() const;
  /// Throws Error, naming the rule and the cause.
  void validate() const;
};

}  // namespace tallycast::detect
