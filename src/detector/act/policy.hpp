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
  /// A group that sets no limit, window or sum gives this to its members, whatever their limits are.
  std::optional<Duration> hold;
  /// For the limits that the group sets. A group that sets only this has the default limits on each member.
  std::optional<Duration> window;
  /// Absent: the default's. Among the groups that set it, the one with the longest matching prefix decides.
  std::optional<bool> ban_prefixes;
  /// No ban may cover an address for which this is true. The longest matching prefix decides here too.
  std::optional<bool> alert_only;
};

struct Policy {
  /// For each tracked prefix. Zero: none.
  detect::Rate limit;
  Duration hold = detect::kDefaultHold;
  unsigned min_samples = 1;
  std::vector<Group> groups;
  /// No ban covers any of these, and the tracked prefixes inside them raise no alert and count toward no sum.
  std::vector<ingest::Prefix> allow;
  /// A flood that no single address accounts for may get a whole prefix banned.
  bool ban_prefixes = false;

  /// The limits on this tracked prefix by itself. These calls take time in proportion to the groups' prefixes.
  [[nodiscard]] detect::Rule rule_for(const ingest::Prefix& tracked) const;
  /// What `ban_prefixes` says for this tracked prefix.
  [[nodiscard]] bool bans_whole(const ingest::Prefix& tracked) const;
  /// The group that decides `alert_only` for the prefix, if that is true. Narrower groups may differ.
  [[nodiscard]] const Group* alert_only_for(const ingest::Prefix& prefix) const;

  /// Checks all that needs no prefix table. Throws Error, naming the group and the cause.
  void validate() const;
};

/// The longest tracked prefix that holds this one and is wider.
std::optional<ingest::Prefix> tracked_around(const ingest::Prefix& prefix, const ingest::PrefixTable& table);
/// Whether tracked prefixes of this length or longer hold all of the prefix's addresses.
bool is_filled(const ingest::Prefix& prefix, const ingest::PrefixTable& table);

/// Validates the policy and states it in keys. Do it again when the table changes, and not on the replica's thread.
/// Throws Error also for a prefix in the policy whose rule could not apply to all of its traffic.
detect::Rules compile(const Policy& policy, const ingest::PrefixTable& table);

}  // namespace tallycast::act
