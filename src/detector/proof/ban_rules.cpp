#include "detector/proof/ban_rules.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <string_view>

#include "detector/policy/prefix_search.hpp"

namespace tallycast::detector {
namespace {

using Seconds = std::chrono::duration<double>;

/// The fewest prefixes that fill this one and each have one response, with its name.
std::vector<std::pair<Prefix, std::string_view>> responses_in(const Prefix& prefix, const BanRules& rules) {
  const Groups& groups = rules.policy->groups;
  const ExabgpConfig& exabgp = rules.config->exabgp;
  return uniform_parts(groups.index(Group::Setting::kResponse), prefix, [&](const Prefix& part) {
    const Group* const group = groups.deciding(Group::Setting::kResponse, part);
    const std::string_view usual = exabgp.flowspec ? kFlowspec : kBlackhole;
    return group != nullptr ? std::string_view(*group->response) : usual;
  });
}

Handling handling_named(std::string_view name, const ExabgpConfig& exabgp) {
  const auto own = exabgp.responses.find(name);
  return own == exabgp.responses.end() ? Handling{} : Handling{own->first, own->second.diverts};
}

std::vector<Prefix> tracked_within(const Prefix& prefix, const PrefixTable& table) {
  std::vector<Prefix> tracked;
  for (const Key key : table.keys_within(prefix)) {
    if (!table.retired(key)) {
      tracked.push_back(*table.prefix_of(key));
    }
  }
  return tracked;
}

/// Whether every address of the prefix has `prefix` for its unit.
bool is_one_victim(const Prefix& prefix, const Policy& policy) {
  const auto parts = uniform_parts(policy.groups.index(Group::Setting::kBanUnit), prefix,
                                   [&](const Prefix& it) { return policy.unit_of(it); });
  return parts == std::vector{std::pair(prefix, BanUnit::kPrefix)};
}

std::optional<std::string> why_not(const Prefix& prefix, const Handling& handling, const BanRules& rules) {
  const ExabgpConfig& exabgp = rules.config->exabgp;
  return rules.table->is_confirmed() ? why_never_banned(prefix, *rules.policy, exabgp, *rules.table, handling)
                                     : why_forbidden(prefix, *rules.policy, exabgp, handling);
}

void divert(const Prefix& prefix, const Handling& handling, const BanRules& rules, Measures& measures) {
  const std::vector<Prefix> pieces =
      rules.config->exabgp.response(handling.response)->announced_for(prefix, kMostAnnouncements);
  if (pieces.empty()) {
    measures.refusal = "its response would need too many routes";
  }
  for (const Prefix& piece : pieces) {
    if (const std::optional<std::string> cause = why_not(piece, handling, rules)) {
      measures.refusal = fmt::format("{} cannot be diverted: {}", piece.to_string(), *cause);
    } else {
      measures.all.push_back({piece, handling});
    }
  }
}

/// The whole periods that it takes to cover a span.
Duration periods_over(Duration span, Duration period) { return period * ((span + period - Duration(1)) / period); }

// A rule lets any burst pass that its window averages away.
Allowance allowance_of(const Rule& rule, std::uint32_t kind, const BanRules& rules) {
  return {rule.limit, std::max(rules.config->confirm, rule.window.value_or(rules.window)), kind};
}

/// As much as the rule's own periods could allow within one that long.
Rate limit_within(Duration period, const Rule& rule, const BanRules& rules) {
  return rule.limit * (Seconds(periods_over(period, allowance_of(rule, 0, rules).period)) / period);
}

Terms terms_of(const Rule& rule, std::uint32_t kind, const Prefix& prefix, bool is_whole, const BanRules& rules) {
  return {.allowance = allowance_of(rule, kind, rules),
          .window = rule.window.value_or(rules.window),
          // An address that only the default route holds is a stranger's.
          .may_ban = !rules.config->watch_only() && prefix.length() > 0 && !rules.policy->only_flags(prefix) &&
                     responses_in(prefix, rules) != std::vector{std::pair(prefix, Group::kNoBan)},
          .may_ban_prefix = is_whole,
          .has_allowed_part = first_within(rules.policy->allow, prefix) != nullptr,
          .hold = rule.hold,
          // The victims inside a prefix that may not be banned must not go without.
          .may_ban_addresses = !is_whole || rules.measures_for(prefix).all.empty(),
          .linger = rules.config->linger,
          .of_part = [rules](const Prefix& part, const Allowance& wider) { return rules.own_terms(part, wider); }};
}

}  // namespace

Terms BanRules::terms_for(const Prefix& tracked) const {
  Terms terms = terms_of(policy->rule_for(tracked), 0, tracked, is_one_victim(tracked, *policy), *this);
  // A part's limit goes by its address, since a restore may have taken away the tracked prefix that the limit is for.
  terms.of_part = [rules = *this, usual = terms.allowance.limit](const Prefix& part, Allowance wider) {
    if (const Rule own = rules.policy->rule_for(part); own.limit != usual) {
      wider.limit = limit_within(wider.period, own, rules);
    }
    return rules.own_terms(part, wider);
  };
  return terms;
}

Terms BanRules::terms_for(const TargetPolicy& rule, const Prefix& target) const {
  const bool is_whole = rule.is_for_hosts ? is_one_host(target) : is_one_victim(target, *policy);
  Terms terms = terms_of(rule.rule, rule.kind, target, is_whole, *this);
  // Only packets show a flood's kinds, or which of several hosts it hits.
  terms.is_proved_by_meters = rule.is_for_hosts && !wants_filters(target) && is_one_host(target);
  terms.may_be_published = rule.is_for_hosts && rule.match.is_all() && is_one_host(target) && table->find(target);
  return terms;
}

OwnTerms BanRules::own_terms(const Prefix& part, const Allowance& wider) const {
  OwnTerms own{wider, wants_filters(part)};
  for (const TargetPolicy* const rule : policy->targets.applying_to(part)) {
    if (rule->kind != wider.kind || !rule->takes_for_host(part) || !is_one_host(part)) {
      continue;
    }
    const Rate limit = limit_within(wider.period, rule->rule, *this);
    for (const auto unit : {&Rate::bits_per_s, &Rate::packets_per_s}) {
      own.allowance.limit.*unit = limit.*unit > 0 ? limit.*unit : wider.limit.*unit;
    }
  }
  return own;
}

std::vector<Allowance> BanRules::allowances_for(const Prefix& victim, const std::string& name) const {
  if (victim == kWholeSum) {
    const Group* const group = policy->groups.named(name);
    return {group == nullptr ? Allowance{}
                             : Allowance{group->sum_limit, std::max(config->confirm, group->window.value_or(window))}};
  }
  std::vector<Allowance> allowances;
  const auto add = [&](const Terms& terms) {
    if (terms.may_ban_prefix || victim.length() == victim.address().width()) {
      allowances.push_back(terms.of_part(victim, terms.allowance).allowance);
    }
  };
  const std::optional<Key> key = table->find(victim);
  if (const auto tracked = key && !table->retired(*key) ? victim : tracked_around(victim, *table);
      tracked && (*tracked == victim || victim.length() == victim.address().width())) {
    add(terms_for(*tracked));
  }
  for (const TargetPolicy* const rule : policy->targets.applying_to(victim)) {
    add(terms_for(*rule, victim));
  }
  return allowances;
}

bool BanRules::is_one_host(const Prefix& prefix) const {
  const auto is_host = [&](const TargetPolicy* rule) { return rule->takes_for_host(prefix); };
  return prefix.length() == prefix.address().width() ||
         (std::ranges::any_of(policy->targets.applying_to(prefix), is_host) &&
          !policy->targets.has_hosts_inside(prefix) &&
          std::ranges::all_of(tracked_within(prefix, *table), [&](const Prefix& it) { return it == prefix; }));
}

Measures BanRules::measures_for(const Prefix& victim) const {
  Measures measures;
  for (const auto& [part, name] : responses_in(victim, *this)) {
    if (name == Group::kNoBan) {
      continue;
    }
    const Handling handling = handling_named(name, config->exabgp);
    // A victim that may not be dropped as a whole is not dropped in parts either.
    if (std::optional<std::string> cause = why_not(handling.diverts ? part : victim, handling, *this)) {
      measures.refusal = std::move(cause);
    } else if (handling.diverts) {
      divert(part, handling, *this, measures);
    } else {
      measures.all.push_back({part, handling, name == kFlowspec});
    }
  }
  return measures;
}

Measures BanRules::measures_for_sum(const std::string& name) const {
  Measures measures;
  if (const Group* group = policy->groups.named(name);
      group != nullptr && !group->on_sum.empty() && group->alert_only != true) {
    for (const Prefix& prefix : group->prefixes) {
      divert(prefix, {group->on_sum, true}, *this, measures);
    }
  }
  return measures;
}

bool BanRules::spare(const Prefix& victim, const std::string& group) const {
  return config->watch_only() || (victim == kWholeSum ? measures_for_sum(group) : measures_for(victim)).all.empty();
}

bool BanRules::wants_filters(const Prefix& prefix) const {
  return std::ranges::any_of(responses_in(prefix, *this), [](const auto& part) { return part.second == kFlowspec; });
}

Handling BanRules::handling_of(const Prefix& prefix) const {
  const auto parts = responses_in(prefix, *this);
  return parts.size() == 1 ? handling_named(parts[0].second, config->exabgp) : Handling{};
}

}  // namespace tallycast::detector
