// What the rules say about policing a subject: by what limit, and which packets that covers.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "detector/alerts/rule_table.hpp"
#include "detector/packets/drop_table.hpp"
#include "detector/police/shares.hpp"
#include "detector/policy/policy.hpp"

namespace tallycast::detector {

struct DropPlan {
  /// Empty for a group's sum.
  std::optional<Prefix> prefix;
  /// As in "acme, host, udp from 53".
  std::string rule;
  /// Empty if it may not be policed, and `refusal` then says why.
  std::optional<Shares::Terms> terms;
  std::string refusal;
  /// They cover only packets that the limit counts, and have no ids or shares yet.
  std::vector<DropRule> rules;
};

/// It has no I/O and no clock. All five must outlive its use.
struct DropPlanner {
  const Policy* policy = nullptr;
  const PrefixTable* table = nullptr;
  /// The policy, compiled for that table.
  const RuleTable* rules = nullptr;
  const std::set<Prefix>* exempt = nullptr;
  /// The addresses of the cluster's nodes. A replica that dropped their datagrams would blind itself.
  const std::set<Prefix>* nodes = nullptr;

  /// Empty unless the rules choose to police it. A limit is policed only if all that it counts may be dropped, since
  /// the rest would otherwise pay for a flood that passes.
  [[nodiscard]] std::optional<DropPlan> plan(const PresentRate& subject) const;
};

}  // namespace tallycast::detector
