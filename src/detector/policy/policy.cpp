#include "detector/policy/policy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <ranges>
#include <set>
#include <span>
#include <string_view>

#include "detector/policy/prefix_search.hpp"
#include "detector/policy/response.hpp"

namespace tallycast::act {
namespace {

using ingest::Prefix;
using enum Group::Setting;

constexpr std::size_t kLongestName = 100;
constexpr std::uint32_t kNoGroup = std::numeric_limits<std::uint32_t>::max();
constexpr std::uint32_t kAllowed = kNoGroup - 1;
using detect::kAllowName;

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
  rules.within = policy.detect_within;
  return rules;
}

/// From the groups that decide each of these for a prefix, or null.
detect::Rule rule_of(const Policy& policy, const Group* limits, const Group* window, const Group* hold) {
  const Group* const named = limits != nullptr ? limits : window;
  detect::Rule rule = named != nullptr ? rule_for_each(policy, *named) : defaults_of(policy).fallback;
  rule.window = window != nullptr ? window->window : std::nullopt;
  // The hold of a group that sets limits is only for those.
  if (hold != nullptr && !hold->sets(kLimits)) {
    rule.hold = *hold->hold;
  }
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
  if (!group.sets(kWindow) && !group.limits_sum() && !group.ban_prefixes && !group.alert_only && !group.hold &&
      !group.limits_targets && !group.response) {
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

std::vector<Key> members(const ingest::PrefixTable& table, const Prefix& prefix, std::string_view rule,
                         Misfits* misfits) {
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
void require_whole(const ingest::PrefixTable& table, const Prefix& prefix, std::string_view rule, Misfits* misfits) {
  if (const auto wider = tracked_around(prefix, table); wider && wider->length() > 0 && !is_filled(prefix, table)) {
    note(misfits, fmt::format("rule '{}': part of {} counts for {}, and would have that prefix's limit. Track {} too",
                              rule, prefix.to_string(), wider->to_string(), prefix.to_string()));
  }
}

/// The wider prefix that some of this one's traffic counts for, unless the rule has that too. The default route is
/// passed over, since nothing is banned for it.
std::optional<Prefix> wider_outside(const std::set<Prefix>& rule, const Prefix& prefix,
                                    const ingest::PrefixTable& table) {
  const std::optional<Prefix> wider = tracked_around(prefix, table);
  const bool is_lost =
      wider && wider->length() > 0 && longest_around(rule, *wider) == nullptr && !is_filled(prefix, table);
  return is_lost ? wider : std::nullopt;
}

/// For each key, the position of the group that decides the setting, or kNoGroup.
std::vector<std::uint32_t> deciding_groups(const Policy& policy, const ingest::PrefixTable& table,
                                           Group::Setting setting, Misfits* misfits) {
  std::vector<std::uint32_t> deciding(table.keys(), kNoGroup);
  // In canonical order a prefix comes before those inside it, so the longest match is written last.
  for (const auto& [prefix, position] : policy.groups.index(setting)) {
    for (const Key key : members(table, prefix, policy.groups[position].name, misfits)) {
      deciding[raw(key)] = position;
    }
  }
  return deciding;
}

/// One for each set of the groups that decide a key's limits, window and hold.
std::vector<detect::GroupRule> rules_for_each(const Policy& policy, const ingest::PrefixTable& table,
                                              std::span<const std::uint32_t> limits, Misfits* misfits) {
  using Deciders = std::array<std::uint32_t, 3>;
  const std::vector<std::uint32_t> windows = deciding_groups(policy, table, kWindow, misfits);
  const std::vector<std::uint32_t> holds = deciding_groups(policy, table, kHold, misfits);
  std::map<Deciders, std::vector<Key>> keys;
  for (std::uint32_t key = 0; key < limits.size(); ++key) {
    if (limits[key] == kAllowed) {
      keys[{kAllowed, kAllowed, kAllowed}].push_back(Key{key});
    } else if (windows[key] != kNoGroup || holds[key] != kNoGroup) {
      keys[{windows[key], holds[key], limits[key]}].push_back(Key{key});
    }
  }
  const auto group = [&](std::uint32_t position) { return position < kAllowed ? &policy.groups[position] : nullptr; };
  std::vector<detect::GroupRule> rules;
  rules.reserve(keys.size());
  for (auto& [deciders, members] : keys) {
    const auto [window, hold, limit] = deciders;
    rules.push_back(
        {limit == kAllowed ? detect::Rule{kAllowName} : rule_of(policy, group(limit), group(window), group(hold)),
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
  return rule_of(*this, groups.deciding(kLimits, tracked), groups.deciding(kWindow, tracked),
                 groups.deciding(kHold, tracked));
}

bool Policy::bans_whole(const Prefix& tracked) const {
  const Group* group = groups.deciding(kBanPrefixes, tracked);
  return group != nullptr ? *group->ban_prefixes : ban_prefixes;
}

bool Policy::only_flags(const Prefix& prefix) const {
  const Group* group = groups.deciding(kAlertOnly, prefix);
  return group != nullptr && *group->alert_only && first_within(groups.index(kAlertOnlyOff), prefix) == nullptr;
}

void Policy::validate() const {
  defaults_of(*this).validate();
  std::set<std::string_view> names{"default", kAllowName};
  for (const Group& group : groups) {
    validate_group(*this, group);
    if (!names.insert(group.name).second) {
      throw Error(fmt::format("the name '{}' is taken: give the group another", group.name));
    }
    for (const Prefix& prefix : group.prefixes) {
      for (const auto& [setting, what] : {std::pair(kWindow, "limits"), {kResponse, "a response"}}) {
        if (const Group* owner = groups.deciding(setting, prefix); group.sets(setting) && owner != &group) {
          throw Error(fmt::format("groups '{}' and '{}' both set {} for {}", owner->name, group.name, what,
                                  prefix.to_string()));
        }
      }
    }
  }
}

detect::Rules compile(const Policy& policy, const ingest::PrefixTable& table, Misfits* misfits) {
  policy.validate();
  detect::Rules rules = defaults_of(policy);
  rules.targets = policy.targets.compile();
  if (policy.groups.size() == 0 && policy.allow.empty()) {
    return rules;
  }
  // A ban is about one address, so a part of a tracked prefix can be spared.
  const auto spared = [&](const Prefix& prefix, std::string_view rule) {
    return tracked_around(prefix, table) ? table.keys_within(prefix) : members(table, prefix, rule, misfits);
  };
  std::vector<std::uint32_t> deciding = deciding_groups(policy, table, kLimits, misfits);
  for (const Prefix& prefix : policy.allow) {
    std::ranges::for_each(spared(prefix, kAllowName), [&](Key key) { deciding[raw(key)] = kAllowed; });
  }
  rules.each = rules_for_each(policy, table, deciding, misfits);
  for (const Group& group : policy.groups) {
    for (const Prefix& prefix : group.prefixes) {
      // Filters are chosen for all victims of a tracked prefix, or for none.
      const bool needs_whole = group.ban_prefixes || (group.response == kFlowspec && !group.limits_targets);
      needs_whole ? members(table, prefix, group.name, misfits) : spared(prefix, group.name);
      if (group.sets(kWindow)) {
        require_whole(table, prefix, group.name, misfits);
      }
    }
    if (group.limits_sum()) {
      detect::GroupRule& sum = rules.sums.emplace_back();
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

void require_rules_kept(const Policy& policy, const ingest::PrefixTable& before, const ingest::PrefixTable& after) {
  std::set<Prefix> retired;
  for (const ingest::KeyRecord& record : after.records()) {
    if (record.state == ingest::KeyRecord::State::kRetired && !before.retired(record.key)) {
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
    if (group.sets(kWindow) || group.limits_sum() || group.sets(kHold) || group.ban_prefixes) {
      require_kept({group.prefixes.begin(), group.prefixes.end()}, group.name);
    }
  }
}

}  // namespace tallycast::act
