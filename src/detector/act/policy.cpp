#include "detector/act/policy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>
#include <set>
#include <span>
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
bool sets_hold(const Group& group) { return group.hold && (limits_each(group) || !limits_sum(group)); }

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

/// `limits` and `hold` are the groups that decide each for a prefix, or null.
detect::Rule rule_of(const Policy& policy, const Group* limits, const Group* hold) {
  detect::Rule rule = limits != nullptr ? rule_for_each(policy, *limits) : defaults_of(policy).fallback;
  rule.hold = hold != nullptr && !limits_each(*hold) ? *hold->hold : rule.hold;
  return rule;
}

void validate_group(const Policy& policy, const Group& group) {
  const auto is_control = [](unsigned char c) { return c < ' ' || c == 0x7F; };
  if (group.name.empty() || group.name.size() > kLongestName || std::ranges::any_of(group.name, is_control)) {
    throw Error(fmt::format("each group needs a name of 1 to {} bytes, with no control characters", kLongestName));
  }
  if (group.prefixes.empty()) {
    throw Error(fmt::format("group '{}' has no prefixes", group.name));
  }
  if (!limits_each(group) && !limits_sum(group) && !group.ban_prefixes && !group.alert_only && !group.hold) {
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

/// Throws unless a group's limits would apply to every address in the prefix that could be banned.
void require_whole(const ingest::PrefixTable& table, const Prefix& prefix, std::string_view rule) {
  if (const auto wider = tracked_around(prefix, table); wider && wider->length() > 0 && !is_filled(prefix, table)) {
    throw Error(fmt::format("rule '{}': part of {} counts for {}, and would have that prefix's limit. Track {} too",
                            rule, prefix.to_string(), wider->to_string(), prefix.to_string()));
  }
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

/// For each key, the position of its deciding_group(), or kNoGroup.
std::vector<std::uint32_t> deciding_groups(const Policy& policy, const ingest::PrefixTable& table,
                                           bool (*has_say)(const Group&)) {
  // In canonical order a prefix comes before those inside it, so the longest match is written last.
  std::map<Prefix, std::uint32_t> ordered;
  for (std::uint32_t position = 0; position < policy.groups.size(); ++position) {
    if (has_say(policy.groups[position])) {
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
  return deciding;
}

/// One for each pair of the groups that decide a key's limits and its hold.
std::vector<detect::GroupRule> rules_for_each(const Policy& policy, std::span<const std::uint32_t> limits,
                                              std::span<const std::uint32_t> holds) {
  const auto group = [&](std::uint32_t position) { return position < kAllowed ? &policy.groups[position] : nullptr; };
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<Key>> keys;
  for (std::uint32_t key = 0; key < limits.size(); ++key) {
    if (limits[key] != kNoGroup || holds[key] != kNoGroup) {
      keys[{limits[key], limits[key] == kAllowed ? kNoGroup : holds[key]}].push_back(Key{key});
    }
  }
  std::vector<detect::GroupRule> rules;
  rules.reserve(keys.size());
  for (auto& [pair, members] : keys) {
    rules.push_back(
        {pair.first == kAllowed ? detect::Rule{kAllowName} : rule_of(policy, group(pair.first), group(pair.second)),
         std::move(members)});
  }
  return rules;
}

}  // namespace

std::optional<Prefix> tracked_around(const Prefix& prefix, const ingest::PrefixTable& table) {
  for (unsigned length = prefix.length(); length-- > 0;) {
    if (const auto key = table.find({prefix.address(), length}); key && !table.retired(*key)) {
      return table.prefix_of(*key);
    }
  }
  return std::nullopt;
}

// The sizes of the narrower prefixes are added up in binary, with a digit for each length.
bool is_filled(const Prefix& prefix, const ingest::PrefixTable& table) {
  std::set<unsigned> digits;
  std::optional<Prefix> last;
  std::vector<Prefix> parts;
  for (const Key key : table.keys_within(prefix)) {
    if (!table.retired(key)) {
      parts.push_back(*table.prefix_of(key));
    }
  }
  std::ranges::sort(parts);
  for (const Prefix& part : parts) {
    if (!(last && last->contains(part))) {
      last = part;
      unsigned length = part.length();
      while (digits.erase(length) != 0) {
        --length;
      }
      digits.insert(length);
    }
  }
  return digits.contains(prefix.length());
}

detect::Rule Policy::rule_for(const Prefix& tracked) const {
  return rule_of(*this, deciding_group(groups, tracked, limits_each), deciding_group(groups, tracked, sets_hold));
}

bool Policy::bans_whole(const Prefix& tracked) const {
  const Group* group = deciding_group(groups, tracked, [](const Group& one) { return one.ban_prefixes.has_value(); });
  return group != nullptr ? *group->ban_prefixes : ban_prefixes;
}

const Group* Policy::alert_only_for(const Prefix& prefix) const {
  const Group* group = deciding_group(groups, prefix, [](const Group& one) { return one.alert_only.has_value(); });
  return group != nullptr && *group->alert_only ? group : nullptr;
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
  // A ban is about one address, so a part of a tracked prefix can be spared.
  const auto spared = [&](const Prefix& prefix, std::string_view rule) {
    return tracked_around(prefix, table) ? table.keys_within(prefix) : members(table, prefix, rule);
  };
  std::vector<std::uint32_t> deciding = deciding_groups(policy, table, limits_each);
  for (const Prefix& prefix : policy.allow) {
    std::ranges::for_each(spared(prefix, kAllowName), [&](Key key) { deciding[raw(key)] = kAllowed; });
  }
  rules.each = rules_for_each(policy, deciding, deciding_groups(policy, table, sets_hold));
  for (const Group& group : policy.groups) {
    for (const Prefix& prefix : group.prefixes) {
      group.ban_prefixes ? members(table, prefix, group.name) : spared(prefix, group.name);
      if (limits_each(group)) {
        require_whole(table, prefix, group.name);
      }
    }
    if (limits_sum(group)) {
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
