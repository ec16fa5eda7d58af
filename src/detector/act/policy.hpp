// Limits as an operator states them: for prefixes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "detector/detect/rules.hpp"
#include "detector/ingest/prefix.hpp"
#include "detector/ingest/prefix_table.hpp"

namespace tallycast::act {

struct Group {
  std::string name;
  /// The group holds every tracked prefix inside these.
  std::vector<ingest::Prefix> prefixes;
  /// Limits on each member. Absent: the default's. Zero: none. Among the groups that set either, the one with the
  /// longest matching prefix decides.
  std::optional<double> bits_per_s;
  std::optional<double> packets_per_s;
  /// Limits on all members together. Zero: none.
  detect::Rate sum_limit;
  std::optional<Duration> hold;
  /// For the limits that the group sets. A group that sets only this has the default limits on each member.
  std::optional<Duration> window;
  /// Absent: the default's. Among the groups that set it, the one with the longest matching prefix decides.
  std::optional<bool> ban_prefixes;
  /// No ban may overlap its prefixes.
  bool alert_only = false;
};

struct Policy {
  /// For each tracked prefix. Zero: none.
  detect::Rate limit;
  Duration hold = detect::kDefaultHold;
  unsigned min_samples = 1;
  std::vector<Group> groups;
  /// Nothing inside these raises an alert, counts toward a sum, or is covered by a ban.
  std::vector<ingest::Prefix> allow;
  /// A flood that no single address accounts for may get a whole prefix banned.
  bool ban_prefixes = false;

  /// The limits on this tracked prefix by itself. Both calls take time in proportion to the groups' prefixes.
  [[nodiscard]] detect::Rule rule_for(const ingest::Prefix& tracked) const;
  /// What `ban_prefixes` says for this tracked prefix.
  [[nodiscard]] bool bans_whole(const ingest::Prefix& tracked) const;

  /// Checks all that needs no prefix table. Throws Error, naming the group and the cause.
  void validate() const;
};

/// Validates the policy and states it in keys. Do it again when the table changes, and not on the replica's thread.
/// Throws Error also for a prefix in the policy that holds no tracked prefix, as its rule could never apply.
detect::Rules compile(const Policy& policy, const ingest::PrefixTable& table);

}  // namespace tallycast::act
