#include "detector/policy/policy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>
#include <set>
#include <span>
#include <string_view>
#include <tuple>

#include "detector/policy/prefix_search.hpp"
#include "detector/policy/response.hpp"

namespace tallycast::detector {
namespace {

using enum Group::Setting;

constexpr std::size_t kLongestName = 100;
/// In place of the position of a key's rule.
constexpr std::uint32_t kDefault = std::numeric_limits<std::uint32_t>::max();
constexpr std::uint32_t kAllowed = kDefault - 1;

Rule rule_for_each(const Policy& policy, const Group& group) {
  return {
      group.name,
      {group.bits_per_s.value_or(policy.limit.bits_per_s), group.packets_per_s.value_or(policy.limit.packets_per_s)},
      group.hold.value_or(policy.hold),
      group.window};
}

Rule rule_for_sum(const Policy& policy, const Group& group) {
  return {group.name, group.sum_limit, group.hold.value_or(policy.hold), group.window, group.polices_sum};
}

Rules defaults_of(const Policy& policy) {
  Rules rules;
  rules.fallback.limit = policy.limit;
  rules.fallback.hold = policy.hold;
  rules.min_samples = policy.min_samples;
  rules.within = policy.detect_within;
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
  if (!group.sets(kLimits) && !group.window && !group.limits_sum() && !group.ban_unit && !group.alert_only &&
      !group.hold && !group.limits_targets && !group.response) {
    throw Error(fmt::format("group '{}' sets no limit, on its prefixes or on their sum", group.name));
  }
  rule_for_each(policy, group).validate();
  rule_for_sum(policy, group).validate();
}

void note(Misfits* misfits, std::string misfit) {
  if (misfits == nullptr) {
    throw Error(misfit);
  }
  misfits->push_back(std::move(misfit));
}

std::vector<Key> members(const PrefixTable& table, const Prefix& prefix, std::string_view rule, Misfits* misfits) {
  std::vector<Key> keys = table.keys_within(prefix);
  if (keys.empty()) {
    const std::optional<Key> wider = table.longest_match(prefix.address());
    note(misfits, fmt::format("rule '{}': {} holds no tracked prefix{}. Track it, or take it out of the rule", rule,
                              prefix.to_string(),
                              wider ? ", so its traffic counts for " + table.prefix_of(*wider)->to_string() : ""));
  }
  return keys;
}

/// A group's limits must apply to every address in the prefix that could be banned.
void require_whole(const PrefixTable& table, const Prefix& prefix, std::string_view rule, Misfits* misfits) {
  if (const auto wider = tracked_around(prefix, table); wider && wider->length() > 0 && !is_filled(prefix, table)) {
    note(misfits, fmt::format("rule '{}': part of {} counts for {}, and would have that prefix's limit. Track {} too",
                              rule, prefix.to_string(), wider->to_string(), prefix.to_string()));
  }
}

/// The wider prefix that some of this one's traffic counts for, unless the rule has that too. The default route is
/// passed over, since nothing is banned for it.
std::optional<Prefix> wider_outside(const std::set<Prefix>& rule, const Prefix& prefix, const PrefixTable& table) {
  const std::optional<Prefix> wider = tracked_around(prefix, table);
  const bool is_lost =
      wider && wider->length() > 0 && longest_around(rule, *wider) == nullptr && !is_filled(prefix, table);
  return is_lost ? wider : std::nullopt;
}

/// Adds the rules that groups give to their members, with no keys. Returns the position of each key's, or kDefault.
std::vector<std::uint32_t> add_rules_for_each(const Policy& policy, const PrefixTable& table,
                                              std::vector<GroupRule>& rules, Misfits* misfits) {
  Groups::Index named;
  for (const Group::Setting setting : {kLimits, kWindow, kHold}) {
    named.insert(policy.groups.index(setting).begin(), policy.groups.index(setting).end());
  }
  // A response may be for a part of a tracked prefix, which is no misfit.
  const Groups::Index whole = named;
  if (std::ranges::any_of(policy.groups, &Group::polices)) {
    named.insert(policy.groups.index(kResponse).begin(), policy.groups.index(kResponse).end());
  }
  std::vector<std::uint32_t> deciding(table.keys(), kDefault);
  std::map<std::tuple<std::string, std::optional<Duration>, Duration, bool>, std::uint32_t> positions;
  // In canonical order a prefix comes before those inside it, so the longest match is written last.
  for (const auto& [prefix, group] : named) {
    const Rule rule = policy.rule_for(prefix);
    const auto [found, is_new] = positions.try_emplace({rule.name, rule.window, rule.hold, rule.polices}, rules.size());
    if (is_new) {
      rules.push_back({rule});
    }
    for (const Key key : whole.contains(prefix) ? members(table, prefix, policy.groups[group].name, misfits)
                                                : table.keys_within(prefix)) {
      deciding[raw(key)] = found->second;
    }
  }
  return deciding;
}

void add_keys(std::span<const std::uint32_t> deciding, std::vector<GroupRule>& rules) {
  rules.push_back({{kAllowName}});
  for (std::uint32_t key = 0; key < deciding.size(); ++key) {
    if (deciding[key] != kDefault) {
      (deciding[key] == kAllowed ? rules.back() : rules[deciding[key]]).keys.push_back(Key{key});
    }
  }
  std::erase_if(rules, [](const GroupRule& rule) { return rule.keys.empty(); });
}

}  // namespace

std::optional<Prefix> tracked_around(const Prefix& prefix, const PrefixTable& table) {
  for (unsigned length = prefix.length(); length-- > 0;) {
    if (const auto key = table.find({prefix.address(), length}); key && !table.retired(*key)) {
      return table.prefix_of(*key);
    }
  }
  return std::nullopt;
}

// The sizes of the narrower prefixes are added up in binary, with a digit for each length.
bool is_filled(const Prefix& prefix, const PrefixTable& table) {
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

Rule Policy::rule_for(const Prefix& tracked) const {
  const auto* const member = longest_around(groups.index(kLimits), tracked);
  const Group* const owner = member != nullptr ? &groups[member->second] : nullptr;
  const Group* const named = owner != nullptr ? owner : groups.deciding(kWindow, tracked);
  Rule rule = named != nullptr ? rule_for_each(*this, *named) : defaults_of(*this).fallback;
  groups.give_times(rule, tracked, owner, member != nullptr ? member->first.length() : 0);
  rule.polices = polices(tracked);
  return rule;
}

bool Policy::polices(const Prefix& prefix) const {
  const Group* const group = groups.deciding(kResponse, prefix);
  return group != nullptr && group->polices;
}

bool Policy::may_police(const Prefix& prefix) const {
  const auto overlaps = [&](const Prefix& other) { return other.contains(prefix) || prefix.contains(other); };
  return std::ranges::any_of(targets.applying_to(prefix), &TargetPolicy::names_police) ||
         std::ranges::any_of(groups, [&](const Group& group) {
           return (group.polices || group.polices_sum) && std::ranges::any_of(group.prefixes, overlaps);
         });
}

bool Policy::polices() const {
  return targets.policing() > 0 ||
         std::ranges::any_of(groups, [](const Group& group) { return group.polices || group.polices_sum; });
}

BanUnit Policy::unit_of(const Prefix& tracked) const {
  const Group* group = groups.deciding(kBanUnit, tracked);
  return group != nullptr ? *group->ban_unit : ban_unit;
}

std::vector<Prefix> Policy::only_flagged_in(const Prefix& prefix) const {
  const auto is_on = [this](const Prefix& part) {
    const Group* group = groups.deciding(kAlertOnly, part);
    return group != nullptr && *group->alert_only;
  };
  std::vector<Prefix> flagged;
  for (const auto& [part, is_flagged] : uniform_parts(groups.index(kAlertOnly), prefix, is_on)) {
    if (is_flagged) {
      flagged.push_back(part);
    }
  }
  return flagged;
}

bool Policy::only_flags(const Prefix& prefix) const { return only_flagged_in(prefix) == std::vector{prefix}; }

void Policy::validate() const {
  defaults_of(*this).validate();
  std::set<std::string_view> names{"default", kAllowName};
  for (const Group& group : groups) {
    validate_group(*this, group);
    if (!names.insert(group.name).second) {
      throw Error(fmt::format("the name '{}' is taken: give the group another", group.name));
    }
    for (const Prefix& prefix : group.prefixes) {
      for (const auto& [setting, what] :
           {std::pair(kLimits, "limits"), {kWindow, "a window"}, {kResponse, "a response"}}) {
        if (const Group* owner = groups.deciding(setting, prefix); group.sets(setting) && owner != &group) {
          throw Error(fmt::format("groups '{}' and '{}' both set {} for {}", owner->name, group.name, what,
                                  prefix.to_string()));
        }
      }
    }
  }
}

Rules compile(const Policy& policy, const PrefixTable& table, Misfits* misfits) {
  policy.validate();
  Rules rules = defaults_of(policy);
  rules.targets = policy.targets.compile();
  if (policy.groups.size() == 0 && policy.allow.empty()) {
    return rules;
  }
  // A ban is about one address, so a part of a tracked prefix can be spared.
  const auto spared = [&](const Prefix& prefix, std::string_view rule) {
    return tracked_around(prefix, table) ? table.keys_within(prefix) : members(table, prefix, rule, misfits);
  };
  std::vector<std::uint32_t> deciding = add_rules_for_each(policy, table, rules.each, misfits);
  for (const Prefix& prefix : policy.allow) {
    std::ranges::for_each(spared(prefix, kAllowName), [&](Key key) { deciding[raw(key)] = kAllowed; });
  }
  add_keys(deciding, rules.each);
  for (const Group& group : policy.groups) {
    for (const Prefix& prefix : group.prefixes) {
      group.ban_unit ? members(table, prefix, group.name, misfits) : spared(prefix, group.name);
      if (group.sets(kLimits) || group.sets(kWindow)) {
        require_whole(table, prefix, group.name, misfits);
      }
    }
    if (group.limits_sum()) {
      GroupRule& sum = rules.sums.emplace_back();
      sum.rule = rule_for_sum(policy, group);
      const std::set<Prefix> all(group.prefixes.begin(), group.prefixes.end());
      for (const Prefix& prefix : all) {
        std::ranges::copy_if(members(table, prefix, group.name, misfits), std::back_inserter(sum.keys),
                             [&](Key key) { return deciding[raw(key)] != kAllowed; });
        if (const std::optional<Prefix> wider = wider_outside(all, prefix, table)) {
          note(misfits,
               fmt::format("rule '{}': part of {} counts for {}, and would be left out of the sum. Track {} too",
                           group.name, prefix.to_string(), wider->to_string(), prefix.to_string()));
        }
      }
    }
  }
  return rules;
}

void require_rules_kept(const Policy& policy, const PrefixTable& before, const PrefixTable& after) {
  std::set<Prefix> retired;
  for (const KeyRecord& record : after.records()) {
    if (record.state == KeyRecord::State::kRetired && !before.retired(record.key)) {
      retired.insert(record.prefix);
    }
  }
  const auto require_kept = [&](const std::set<Prefix>& rule, std::string_view name) {
    for (const Prefix& prefix : rule) {
      for (auto gone = retired.lower_bound(prefix); gone != retired.end() && prefix.contains(*gone); ++gone) {
        if (const std::optional<Prefix> heir = wider_outside(rule, *gone, after)) {
          throw Error(
              fmt::format("rule '{}' would no longer apply to {}, whose traffic would count for {}. Take it "
                          "out of the rule first",
                          name, gone->to_string(), heir->to_string()));
        }
      }
    }
  };
  require_kept(policy.allow, kAllowName);
  for (const Group& group : policy.groups) {
    // Only `alert_only` and the limits of targets go by the address, and not by the prefix that it counts for.
    if (group.sets(kLimits) || group.sets(kWindow) || group.limits_sum() || group.sets(kHold) || group.ban_unit) {
      require_kept({group.prefixes.begin(), group.prefixes.end()}, group.name);
    }
  }
}

}  // namespace tallycast::detector
