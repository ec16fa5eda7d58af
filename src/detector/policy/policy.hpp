// Limits as an operator states them: for prefixes.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/alerts/rules.hpp"
#include "detector/policy/groups.hpp"
#include "detector/policy/target_rules.hpp"
#include "detector/prefixes/prefix.hpp"
#include "detector/prefixes/prefix_table.hpp"

namespace tallycast::detector {

struct Policy {
  /// For each tracked prefix. Zero: none.
  Rate limit;
  Duration hold = kDefaultHold;
  unsigned min_samples = 1;
  Duration detect_within = kDefaultWithin;
  Groups groups;
  /// No ban covers any of these, and the tracked prefixes inside them raise no alert and count toward no sum.
  std::set<Prefix> allow;
  BanUnit ban_unit = BanUnit::kHost;
  TargetRules targets;
  /// The operator's own addresses. No ban lies outside them. Absent: all that are tracked.
  std::optional<std::set<Prefix>> bannable;

  /// The limits on this tracked prefix by itself.
  [[nodiscard]] Rule rule_for(const Prefix& tracked) const;
  /// Whether the group that decides the prefix's response polices.
  [[nodiscard]] bool polices(const Prefix& prefix) const;
  /// Whether a policed kind is limited for the prefix, or a group that polices has any part of it.
  [[nodiscard]] bool may_police(const Prefix& prefix) const;
  /// Whether any limit is policed.
  [[nodiscard]] bool polices() const;
  [[nodiscard]] BanUnit unit_of(const Prefix& tracked) const;
  /// The widest parts of the prefix for which `alert_only` holds.
  [[nodiscard]] std::vector<Prefix> only_flagged_in(const Prefix& prefix) const;
  /// Whether it holds for all of the prefix.
  [[nodiscard]] bool only_flags(const Prefix& prefix) const;

  /// Checks all that needs no prefix table. Throws Error, naming the group and the cause.
  void validate() const;
};

/// The longest tracked prefix that holds this one and is wider.
std::optional<Prefix> tracked_around(const Prefix& prefix, const PrefixTable& table);
/// Whether tracked prefixes of this length or longer hold all of the prefix's addresses.
bool is_filled(const Prefix& prefix, const PrefixTable& table);

/// A sentence for each prefix in a policy whose rule cannot apply to all of its traffic.
using Misfits = std::vector<std::string>;

/// Validates the policy and states it in keys. Do it again when the table changes, and not on the replica's thread.
/// Unless `misfits` takes them, it throws Error for the first of those too.
Rules compile(const Policy& policy, const PrefixTable& table, Misfits* misfits = nullptr);
/// Throws Error, naming the rule, if going from one table to the other retires a prefix whose traffic would then count
/// for a wider one, to which that rule does not apply.
void require_rules_kept(const Policy& policy, const PrefixTable& before, const PrefixTable& after);

}  // namespace tallycast::detector
