#include "detector/policy/drop_plan.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "detector/police/key_terms.hpp"
#include "detector/policy/prefix_search.hpp"
#include "protocol/fast/signal/target.hpp"

namespace tallycast::detector {
namespace {

bool includes_kind(const TrafficMatch& wider, const TrafficMatch& other) {
  const auto holds = [](const auto& field, const auto& others) { return !field || field == others; };
  const auto lists = [](const auto& ports, const auto& others) {
    return ports.empty() || (!others.empty() && std::ranges::includes(ports, others));
  };
  return holds(wider.protocol, other.protocol) && holds(wider.tcp_flags, other.tcp_flags) &&
         holds(wider.fragment, other.fragment) && lists(wider.source_ports, other.source_ports) &&
         lists(wider.destination_ports, other.destination_ports);
}

/// Limits for hosts are served before those for prefixes, and a kind before any that includes it.
auto order_of(const TargetPolicy* rule) {
  const TrafficMatch& match = rule->match;
  const std::array is_open{!match.protocol, !match.tcp_flags, !match.fragment, match.source_ports.empty(),
                           match.destination_ports.empty()};
  return std::tuple(!rule->is_for_hosts, std::ranges::count(is_open, true),
                    match.source_ports.size() + match.destination_ports.size(), rule->id);
}

/// The longest tracked prefix that holds it or is it.
std::optional<Prefix> tracked_holding(const Prefix& prefix, const PrefixTable& table) {
  const std::optional<Key> key = table.find(prefix);
  return key && !table.retired(*key) ? prefix : tracked_around(prefix, table);
}

/// The widest tracked prefixes that lie in it, among which it may be itself.
std::vector<Prefix> tracked_parts(const Prefix& prefix, const PrefixTable& table, bool may_be_whole) {
  std::vector<Prefix> parts;
  for (const Key key : table.keys_within(prefix)) {
    const Prefix part = table.prefix_of(key).value_or(prefix);
    if (!table.retired(key) && (may_be_whole || part != prefix) && (parts.empty() || !parts.back().contains(part))) {
      parts.push_back(part);
    }
  }
  return parts;
}

std::string why_spared(const Prefix& prefix, const DropPlanner& planner) {
  const Policy& policy = *planner.policy;
  if (const std::optional<Prefix> tracked = tracked_holding(prefix, *planner.table);
      (!tracked || tracked->length() == 0) && (prefix.length() == 0 || !is_filled(prefix, *planner.table))) {
    return "only the default route holds it";
  }
  if (policy.bannable && longest_around(*policy.bannable, prefix) == nullptr) {
    return fmt::format("no prefix in bannable holds {}", prefix.to_string());
  }
  if (const std::vector<Prefix> flagged = policy.only_flagged_in(prefix); !flagged.empty()) {
    return fmt::format("{} has alert_only", flagged.front().to_string());
  }
  for (auto node = planner.nodes->lower_bound(prefix); node != planner.nodes->end() && prefix.contains(*node); ++node) {
    if (longest_around(policy.allow, *node) == nullptr) {
      return fmt::format("{} is a node's address, which belongs in allow", node->to_string());
    }
  }
  const Prefix* exempt = longest_around(*planner.exempt, prefix);
  exempt = exempt != nullptr ? exempt : first_within(*planner.exempt, prefix);
  return exempt != nullptr ? fmt::format("{} is exempt", exempt->to_string()) : "";
}

void cover(DropPlan& plan, DropRule rule, const DropPlanner& planner) {
  const std::set<Prefix>& allow = planner.policy->allow;
  if (longest_around(allow, rule.to) != nullptr) {
    return;
  }
  for (auto allowed = allow.lower_bound(rule.to); allowed != allow.end() && rule.to.contains(*allowed); ++allowed) {
    rule.except.push_back(*allowed);
  }
  plan.refusal = plan.refusal.empty() ? why_spared(rule.to, planner) : plan.refusal;
  plan.rules.push_back(std::move(rule));
}

bool is_dry_run(const std::string& group, const Policy& policy) {
  const Group* const owner = policy.groups.named(group);
  return owner != nullptr && owner->is_dry_run;
}

/// Makes it a dry run, or refuses it, if the groups of any of its addresses say so.
void follow_groups(DropPlan& plan, const Prefix& prefix, const Policy& policy) {
  const auto group_of = [&](const Prefix& part) { return policy.groups.deciding(Group::Setting::kResponse, part); };
  for (const auto& [part, group] : uniform_parts(policy.groups.index(Group::Setting::kResponse), prefix, group_of)) {
    // Such a part counts for another limit, or for none.
    if (std::ranges::any_of(plan.rules, [&inner = part](const DropRule& rule) {
          return std::ranges::any_of(rule.except, [&](const Prefix& hole) { return hole.contains(inner); });
        })) {
      continue;
    }
    if (group == nullptr || !group->polices) {
      plan.refusal = fmt::format("{} has another response", part.to_string());
    } else if (plan.terms) {
      plan.terms->is_dry = plan.terms->is_dry || group->is_dry_run;
    }
  }
}

std::optional<DropPlan> plan_target(const RateTarget& target, const DropPlanner& planner) {
  const Policy& policy = *planner.policy;
  const Prefix prefix = prefix_of(target);
  std::vector<const TargetPolicy*> limits = policy.targets.applying_to(prefix);
  const TargetPolicy* const rule = policy.targets.find(target.limit);
  const std::optional<Prefix> tracked = tracked_holding(prefix, *planner.table);
  if (std::ranges::count(limits, rule) == 0 || !tracked || !(rule->names_police || policy.polices(prefix)) ||
      policy.targets.target_of(*rule, prefix, *tracked) != prefix) {
    return std::nullopt;
  }
  const auto is_narrower = [rule](const TargetPolicy* other) {
    return other->rule.polices && order_of(other) < order_of(rule) && includes_kind(rule->match, other->match);
  };
  const bool shows_all = rule->is_for_hosts && !policy.targets.has_hosts_inside(prefix);
  Shares::Terms terms{
      .limit = rule->rule.limit,
      .may_be_wider = shows_all ? std::ranges::any_of(limits, is_narrower) : policy.targets.policing() > 1,
      .family = raw(kLastTarget) + 1 + (std::uint64_t{rule->kind} * 2) + (rule->is_for_hosts ? 1 : 0)};
  std::ranges::sort(limits, {}, order_of);
  for (const TargetPolicy* const other : limits) {
    const Prefix around = policy.targets.target_of(*other, prefix, *tracked);
    if (other->rule.polices && order_of(other) > order_of(rule) && includes_kind(other->match, rule->match) &&
        around.contains(prefix)) {
      terms.wider.emplace_back(target_of(around, other->id));
    }
  }
  const Key key = planner.table->find(*tracked).value_or(Key{});
  terms.wider.emplace_back(subject_of(key));
  std::ranges::copy(sums_around(key, *planner.rules), std::back_inserter(terms.wider));
  terms.is_dry = is_dry_run(rule->rule.name, policy);
  const std::optional<Prefix> outer = tracked_around(*tracked, *planner.table);
  if (const Rule& of_home = planner.rules->rule(subject_of(key)); outer && of_home.polices) {
    const Key outer_key = planner.table->find(*outer).value_or(Key{});
    terms.home = subject_of(key);
    terms.home_limit = of_home.limit;
    terms.around = sums_around(outer_key, *planner.rules);
    terms.around.emplace_back(subject_of(outer_key));
  }

  DropPlan plan{prefix, full_name(rule->rule.name, rule->is_for_hosts, describe(rule->match)), terms};
  std::vector<Prefix> except = tracked_parts(prefix, *planner.table, false);
  std::ranges::copy(policy.targets.counted_apart(*rule, prefix), std::back_inserter(except));
  cover(plan, {.to = prefix, .except = std::move(except), .match = rule->match}, planner);
  if (!rule->names_police) {
    follow_groups(plan, prefix, policy);
  }
  return plan;
}

std::optional<DropPlan> plan_keys(const PresentRate& subject, const DropPlanner& planner) {
  const PrefixTable& table = *planner.table;
  DropPlan plan{.rule = planner.rules->rule(subject.subject).name, .terms = terms_of(subject, *planner.rules)};
  if (!plan.terms) {
    return std::nullopt;
  }
  plan.terms->is_dry = is_dry_run(plan.rule, *planner.policy);
  if (const std::optional<Key> key = key_of(subject.subject)) {
    plan.prefix = raw(*key) < table.keys() && !table.retired(*key) ? table.prefix_of(*key) : std::nullopt;
    if (!plan.prefix) {
      return std::nullopt;
    }
    plan.terms->may_be_wider = planner.policy->targets.policing() > 0;
    cover(plan, {.to = *plan.prefix, .except = tracked_parts(*plan.prefix, table, false)}, planner);
    follow_groups(plan, *plan.prefix, *planner.policy);
  } else if (const Group* const group = planner.policy->groups.named(plan.rule)) {
    for (const Prefix& prefix : std::set(group->prefixes.begin(), group->prefixes.end())) {
      for (const Prefix& part : is_filled(prefix, table) ? std::vector{prefix} : tracked_parts(prefix, table, true)) {
        cover(plan, {.to = part}, planner);
      }
    }
  }
  return plan;
}

}  // namespace

std::optional<DropPlan> DropPlanner::plan(const PresentRate& subject) const {
  std::optional<DropPlan> plan = subject.target ? plan_target(subject.target, *this) : plan_keys(subject, *this);
  std::size_t parts = 0;
  for (const DropRule& rule : plan ? plan->rules : std::span<DropRule>()) {
    parts += 1 + rule.except.size();
  }
  // It would leave the others no room.
  if (plan && parts > DropTable::kMostRules) {
    plan->refusal = fmt::format("it has over {} separate parts", DropTable::kMostRules);
  }
  if (plan && !plan->refusal.empty()) {
    plan->terms.reset();
  }
  return plan;
}

}  // namespace tallycast::detector
