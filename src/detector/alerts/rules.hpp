// What the detector watches for, in terms of keys.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tallycast/rates.hpp"

namespace tallycast {
struct TargetLimit;
}

namespace tallycast::detector {

using tallycast::Rate;

inline constexpr Duration kDefaultHold = std::chrono::seconds(2);
inline constexpr Duration kDefaultWithin = std::chrono::milliseconds(50);
/// The rule of the prefixes that are never flagged. No group may take its name.
inline constexpr const char* kAllowName = "allow";
/// The response that sets Rule::polices.
inline constexpr const char* kPolice = "police";

struct Rule {
  std::string name = "default";
  /// Passing either figure raises an alert. Zero means no limit.
  Rate limit;
  /// An alert ends once the rate is proved to have been under the limit for this long.
  Duration hold = kDefaultHold;
  /// Absent: the detector's.
  std::optional<Duration> window;
  /// As in RateLimit.
  bool polices = false;

  /// Throws Error, naming the rule and the cause.
  void validate() const;
};

struct GroupRule {
  Rule rule;
  std::vector<Key> keys;
};

/// A limit for each host, or on one kind of traffic.
struct TargetRule {
  Rule rule;
  /// For RateTarget::limit. The second is zero unless it is for hosts. It is of the same limit over the time that a ban
  /// needs, so a rise through it is the proof of one.
  std::uint32_t id = 0;
  std::uint32_t proof_id = 0;
  /// The kind of traffic, in words. Empty for all.
  std::string match;
  /// As in TargetLimit.
  std::uint32_t scope = 0;
};

/// Tells a group's rules apart, as in "acme, host, udp from 53".
std::string full_name(const std::string& group, bool is_for_hosts, const std::string& match);
/// What meters must measure for these rules. `window` is for those that have none.
std::vector<TargetLimit> limits_of(const std::vector<TargetRule>& rules, Duration window, Duration confirm);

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
  std::vector<TargetRule> targets;
  /// A host's traffic must pass what its limit allows in this time, to prove a ban.
  Duration confirm = std::chrono::seconds(1);

  /// What a meter must measure for these rules. Throws Error for a bad hold time.
  [[nodiscard]] RateQuery query(Duration window) const;
  /// Whether any of them does.
  [[nodiscard]] bool polices() const;
  /// For Variable::set_limits.
  [[nodiscard]] Limits limits() const;
  /// Throws Error, naming the rule and the cause.
  void validate() const;
};

}  // namespace tallycast::detector
