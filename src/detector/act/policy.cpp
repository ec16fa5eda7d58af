#include "detector/act/policy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>
#include <set>
#include <string_view>

namespace tallycast::act {
namespace {

using ingest::Prefix;

constexpr std::size_t kLongestName = 100;
constexpr std::uint32_t kNoGroup = std::numeric_limits<std::uint32_t>::max();
constexpr std::uint32_t kAllowed = kNoGroup - 1;
using detect::kAllowName;

bool limits_sum(const Group& group) { return group.sum_limit != detect::Rate{}; }
bool limits_each(const Group& group) {
  return group.bits_per_s || group.packets_per_s || (group.window && !limits_sum(group));
}

detect::Rule rule_for_each(const Policy& policy, const Group& group) {
  return {
      group.name,
      {group.bits_per_s.value_or(policy.limit.bits_per_s), group.packets_per_s.value_or(policy.limit.packets_per_s)},
      group.hold.value_or(policy.hold),
      group.window};
}

detect::Rule rule_for_sum(const Policy& policy, const Group& group) {
  return {group.name, group.sum_limit, group.hold.value_or(policy.hold), group.window};
}

detect::Rules defaults_of(const Policy& policy) {
  detect::Rules rules;
  rules.fallback.limit = policy.limit;
  rules.fallback.hold = policy.hold;
  rules.min_samples = policy.min_samples;
  return rules;
}

void validate_group(const Policy& policy, const Group& group) {
  const auto is_control = [](unsigned char c) { return c < ' ' || c == 0x7F; };
  if (group.name.empty() || group.name.size() > kLongestName || std::ranges::any_of(group.name, is_control)) {
    throw Error(fmt::format("each group needs a name of 1 to {} bytes, with no control characters", kLongestName));
  }
  if (group.prefixes.empty()) {
    throw Error(fmt::format("group '{}' has no prefixes", group.name));
  }
  if (!limits_each(group) && !limits_sum(group) && !group.ban_prefixes && !group.alert_only) {
    throw Error(fmt::format("group '{}' sets no limit, on its prefixes or on their sum", group.name));
  }
  rule_for_each(policy, group).validate();
  rule_for_sum(policy, group).validate();
}

std::vector<Key> members(const ingest::PrefixTable& table, const Prefix& prefix, std::string_view rule) {
  std::vector<Key> keys = table.keys_within(prefix);
  if (keys.empty()) {
    const std::optional<Key> wider = table.longest_match(prefix.address());
    throw Error(fmt::format("rule '{}': {} holds no tracked prefix{}. Track it, or take it out of the rule", rule,
                            prefix.to_string(),
                            wider ? ", so its traffic counts for " + table.prefix_of(*wider)->to_string() : ""));
  }
  return keys;
}

/// Of the groups that have a say, the first with the longest prefix that holds `tracked`, or null.
const Group* deciding_group(const std::vector<Group>& groups, const Prefix& tracked, bool (*has_say)(const Group&)) {
  const Group* deciding = nullptr;
  unsigned longest = 0;
  for (const Group& group : std::views::filter(groups, has_say)) {
    for (const Prefix& prefix : group.prefixes) {
      if (prefix.contains(tracked) && (deciding == nullptr || prefix.length() > longest)) {
        deciding = &group;
        longest = prefix.length();
      }
    }
  }
  return deciding;
}

/// For each key, the position of the group whose limits it takes, kNoGroup or kAllowed.
std::vector<std::uint32_t> deciding_groups(const Policy& policy, const ingest::PrefixTable& table) {
  // In canonical order a prefix comes before those inside it, so the longest match is written last.
  std::map<Prefix, std::uint32_t> ordered;
  for (std::uint32_t position = 0; position < policy.groups.size(); ++position) {
    if (limits_each(policy.groups[position])) {
      for (const Prefix& prefix : policy.groups[position].prefixes) {
        ordered.emplace(prefix, position);
      }
    }
  }
  std::vector<std::uint32_t> deciding(table.keys(), kNoGroup);
  for (const auto& [prefix, position] : ordered) {
    for (const Key key : members(table, prefix, policy.groups[position].name)) {
      deciding[raw(key)] = position;
    }
  }
  for (const Prefix& prefix : policy.allow) {
    for (const Key key : members(table, prefix, kAllowName)) {
      deciding[raw(key)] = kAllowed;
    }
  }
  return deciding;
}

}  // namespace

detect::Rule Policy::rule_for(const Prefix& tracked) const {
  const Group* group = deciding_group(groups, tracked, limits_each);
  return group != nullptr ? rule_for_each(*this, *group) : defaults_of(*this).fallback;
}

bool Policy::bans_whole(const Prefix& tracked) const {
  const Group* group = deciding_group(groups, tracked, [](const Group& one) { return one.ban_prefixes.has_value(); });
  return group != nullptr ? *group->ban_prefixes : ban_prefixes;
}

void Policy::validate() const {
  defaults_of(*this).validate();
  std::set<std::string_view> names{"default", kAllowName};
  std::map<Prefix, const Group*> owners;
  for (const Group& group : groups) {
    validate_group(*this, group);
    if (!names.insert(group.name).second) {
      throw Error(fmt::format("the name '{}' is taken: give the group another", group.name));
    }
    if (!limits_each(group)) {
      continue;
    }
    for (const Prefix& prefix : group.prefixes) {
      const Group* owner = owners.emplace(prefix, &group).first->second;
      if (owner != &group) {
        throw Error(
            fmt::format("groups '{}' and '{}' both set limits for {}", owner->name, group.name, prefix.to_string()));
      }
    }
  }
}

detect::Rules compile(const Policy& policy, const ingest::PrefixTable& table) {
  policy.validate();
  detect::Rules rules = defaults_of(policy);
  if (policy.groups.empty() && policy.allow.empty()) {
    return rules;
  }
  const std::vector<std::uint32_t> deciding = deciding_groups(policy, table);
  for (const Group& group : policy.groups) {
    rules.each.emplace_back().rule = rule_for_each(policy, group);
  }
  rules.each.emplace_back().rule.name = kAllowName;
  for (std::uint32_t key = 0; key < deciding.size(); ++key) {
    if (deciding[key] != kNoGroup) {
      (deciding[key] == kAllowed ? rules.each.back() : rules.each[deciding[key]]).keys.push_back(Key{key});
    }
  }
  std::erase_if(rules.each, [](const detect::GroupRule& group) { return group.keys.empty(); });
  for (const Group& group : policy.groups) {
    if (!limits_each(group) && !limits_sum(group)) {
      std::ranges::for_each(group.prefixes, [&](const Prefix& prefix) { members(table, prefix, group.name); });
    } else if (limits_sum(group)) {
      detect::GroupRule& sum = rules.sums.emplace_back();
      sum.rule = rule_for_sum(policy, group);
      for (const Prefix& prefix : group.prefixes) {
        std::ranges::copy_if(members(table, prefix, group.name), std::back_inserter(sum.keys),
                             [&](Key key) { return deciding[raw(key)] != kAllowed; });
      }
    }
  }
  return rules;
}

}  // namespace tallycast::act
