#include "detector/policy/target_rules.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>
#include <set>
#include <unordered_map>
#include <utility>

#include "detector/policy/prefix_search.hpp"
#include "detector/policy/traffic_kind.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast::detector {
namespace {

std::uint32_t digest_of(std::string_view text) {
  return std::max(static_cast<std::uint32_t>(load<4>(sha256({std::as_bytes(std::span(text))}).data())), 1U);
}

void give_ids(TargetPolicy& rule, const std::string& identity) {
  rule.id = digest_of(identity);
  rule.proof_id = rule.is_for_hosts ? digest_of(identity + "\nproof") : 0;
}

bool limit_the_same(const TargetPolicy& one, const TargetPolicy& other) {
  return one.is_for_hosts == other.is_for_hosts && one.match == other.match;
}

/// Tells apart the forms that other groups give to one rule.
std::string variant_of(const TargetPolicy& rule) {
  return fmt::format("{} {} {} {}", rule.id, rule.rule.window.value_or(Duration()).count(), rule.rule.hold.count(),
                     rule.host_v6_length);
}

}  // namespace

std::string describe(const TrafficMatch& match) {
  std::vector<std::string> words;
  if (match.protocol) {
    words.push_back(protocol_name(*match.protocol));
  }
  if (!match.source_ports.empty()) {
    words.push_back(fmt::format("from {}", fmt::join(match.source_ports, ",")));
  }
  if (!match.destination_ports.empty()) {
    words.push_back(fmt::format("to {}", fmt::join(match.destination_ports, ",")));
  }
  if (match.tcp_flags) {
    words.push_back("flags " + flag_letters(*match.tcp_flags));
  }
  if (match.fragment) {
    words.emplace_back(*match.fragment ? "fragments" : "unfragmented");
  }
  return fmt::format("{}", fmt::join(words, " "));
}

void TargetRules::put(TargetPolicy rule, const std::string& identity) {
  give_ids(rule, identity);
  rules_.push_back(std::move(rule));
  identities_.push_back(identity);
}

// All that share an id give it up, so that it means no other limit at a node which has the earlier rules.
void TargetRules::separate_ids() {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    std::unordered_map<std::uint32_t, std::set<std::string_view>> holders;
    for (std::size_t at = 0; at < rules_.size(); ++at) {
      holders[rules_[at].id].insert(identities_[at]);
      holders[rules_[at].is_for_hosts ? rules_[at].proof_id : rules_[at].id].insert(identities_[at]);
    }
    for (std::size_t at = 0; at < rules_.size(); ++at) {
      if (TargetPolicy& rule = rules_[at];
          holders[rule.id].size() > 1 || holders[rule.proof_id].size() > 1 || rule.id == rule.proof_id) {
        give_ids(rule, identities_[at] += "\nagain");
        has_changed = true;
      }
    }
  }
}

void TargetRules::add(TargetPolicy rule, const std::vector<Prefix>& prefixes) {
  const std::string match = describe(rule.match);
  rule.kind = match.empty() ? 0 : digest_of(match);
  rule.rule.validate();
  const std::set listed(prefixes.begin(), prefixes.end());
  for (const Prefix& whole : with_wholes(prefixes)) {
    if (!listed.contains(whole)) {
      filled_.emplace_back(whole, rules_.size());
    }
  }
  for (const Prefix& prefix : listed) {
    for (const std::size_t other : stated_[prefix]) {
      if (limit_the_same(rules_[other], rule)) {
        throw Error(fmt::format("rules '{}' and '{}' both limit {} for each {} in {}", rules_[other].rule.name,
                                rule.rule.name, match.empty() ? "all traffic" : match,
                                rule.is_for_hosts ? "host" : "prefix", prefix.to_string()));
      }
    }
    stated_[prefix].push_back(rules_.size());
  }
  put(rule, fmt::format("{}\n{}\n{}", rule.rule.name, match, rule.is_for_hosts));
}

std::vector<TargetRules::Limit> TargetRules::stated_for(Prefix prefix) const {
  std::vector<Limit> limits;
  while (const auto* const found = longest_around(stated_, prefix)) {
    const unsigned length = found->first.length();
    for (const std::size_t position : found->second) {
      const auto longer = std::ranges::find_if(
          limits, [&](const Limit& it) { return limit_the_same(rules_[it.position], rules_[position]); });
      if (longer == limits.end()) {
        limits.push_back({position, length, length});
      } else if (longer->position == position) {
        longer->widest_length = length;
      }
    }
    if (length == 0) {
      break;
    }
    prefix = {prefix.address(), length - 1};
  }
  return limits;
}

std::vector<TargetRules::Limit> TargetRules::resolved_for(const Prefix& prefix, const Groups& groups) {
  const std::vector<Limit> stated = stated_for(prefix);
  const auto of_length =
      std::ranges::find_if(stated, [this](const Limit& it) { return rules_[it.position].names_length; });
  std::vector<Limit> limits;
  for (Limit limit : stated) {
    TargetPolicy rule = rules_[limit.position];
    if (rule.rule.limit == Rate{}) {
      continue;
    }
    groups.give_times(rule.rule, prefix, groups.named(rule.rule.name), limit.named_length);
    if (rule.is_for_hosts && of_length != stated.end() && of_length->named_length >= limit.named_length) {
      rule.host_v6_length = rules_[of_length->position].host_v6_length;
    }
    if (const std::string variant = variant_of(rule); variant != variant_of(rules_[limit.position])) {
      limit.position = variants_.emplace(variant, rules_.size()).first->second;
      if (limit.position == rules_.size()) {
        put(rule, variant);
      }
    }
    limits.push_back(limit);
  }
  return limits;
}

void TargetRules::resolve(const Groups& groups, const std::set<Prefix>& allow) {
  if (rules_.empty()) {
    return;
  }
  separate_ids();
  // Its parts are longer than any other group's prefix there.
  for (const auto& [whole, position] : filled_) {
    stated_[whole].insert(stated_[whole].begin(), position);
  }
  std::set<Prefix> edges = allow;
  std::ranges::copy(std::views::keys(stated_), std::inserter(edges, edges.end()));
  for (const Group::Setting setting : {Group::Setting::kWindow, Group::Setting::kHold}) {
    std::ranges::copy(std::views::keys(groups.index(setting)), std::inserter(edges, edges.end()));
  }
  for (const Prefix& prefix : edges) {
    ranges_[prefix] = longest_around(allow, prefix) == nullptr ? resolved_for(prefix, groups) : std::vector<Limit>();
  }
  separate_ids();
  mark_policed(groups);
  for (std::size_t at = 0; at < rules_.size(); ++at) {
    by_id_.emplace(rules_[at].id, at);
  }
  for (const auto& [prefix, limits] : counted()) {
    std::set<std::pair<std::uint32_t, unsigned>> in_order;
    for (const Counted& limit : limits) {
      in_order.emplace(limit.limit, limit.length);
    }
    digest_of_ranges_ += digest_of(fmt::format("{} {}", prefix.to_string(), in_order));
  }
}

// A response makes no variant of a rule, since that would divide what the rule counts.
void TargetRules::mark_policed(const Groups& groups) {
  const auto mark = [this](std::span<const Limit> limits) {
    std::ranges::for_each(limits, [this](const Limit& limit) { rules_[limit.position].rule.polices = true; });
  };
  for (const auto& [prefix, group] : groups.index(Group::Setting::kResponse)) {
    if (groups[group].polices) {
      mark(limits_of(prefix));
      for (auto inner = ranges_.upper_bound(prefix); inner != ranges_.end() && prefix.contains(inner->first); ++inner) {
        mark(inner->second);
      }
    }
  }
  for (TargetPolicy& one : rules_) {
    one.rule.polices = (one.rule.polices || one.names_police) && one.rule.limit != Rate{};
    policing_ += one.rule.polices ? 1 : 0;
  }
}

unsigned TargetRules::length_of(const Limit& limit, const Prefix& prefix) const {
  const TargetPolicy& rule = rules_[limit.position];
  return std::max(rule.is_for_hosts ? std::min(prefix.address().width(), rule.host_v6_length) : 0, limit.widest_length);
}

Prefix TargetRules::target_of(const TargetPolicy& rule, const Prefix& prefix, const Prefix& tracked) const {
  unsigned length = tracked.length();
  for (const Limit& limit : limits_of(prefix)) {
    length = &rules_[limit.position] == &rule ? std::max(length, length_of(limit, prefix)) : length;
  }
  return {prefix.address(), length};
}

std::vector<Prefix> TargetRules::counted_apart(const TargetPolicy& rule, const Prefix& target) const {
  std::vector<Prefix> parts;
  for (auto inner = ranges_.upper_bound(target); inner != ranges_.end() && target.contains(inner->first); ++inner) {
    if (std::ranges::none_of(inner->second, [&](const Limit& limit) {
          return &rules_[limit.position] == &rule && length_of(limit, target) <= target.length();
        })) {
      parts.push_back(inner->first);
    }
  }
  return parts;
}

const TargetPolicy* TargetRules::find(std::uint32_t id) const {
  const auto found = by_id_.find(id);
  return found != by_id_.end() && rules_[found->second].rule.limit != Rate{} ? &rules_[found->second] : nullptr;
}

std::span<const TargetRules::Limit> TargetRules::limits_of(const Prefix& prefix) const {
  const auto* const range = longest_around(ranges_, prefix);
  return range != nullptr ? range->second : std::span<const Limit>();
}

std::vector<const TargetPolicy*> TargetRules::applying_to(const Prefix& prefix) const {
  std::vector<const TargetPolicy*> rules;
  for (const Limit& limit : limits_of(prefix)) {
    rules.push_back(&rules_[limit.position]);
  }
  return rules;
}

bool TargetRules::has_hosts_inside(const Prefix& prefix) const {
  const auto for_hosts = [this](const Prefix& range) {
    std::set<const TargetPolicy*> rules;
    std::ranges::copy_if(applying_to(range), std::inserter(rules, rules.end()), &TargetPolicy::is_for_hosts);
    return rules;
  };
  for (auto inner = ranges_.upper_bound(prefix); inner != ranges_.end() && prefix.contains(inner->first); ++inner) {
    if (for_hosts(inner->first) != for_hosts(prefix)) {
      return true;
    }
  }
  return false;
}

std::vector<TargetRule> TargetRules::compile() const {
  std::vector<TargetRule> compiled;
  for (const TargetPolicy& one : rules_) {
    if (one.rule.limit != Rate{}) {
      compiled.push_back({one.rule, one.id, one.proof_id, describe(one.match), digest_of_ranges_});
    }
  }
  return compiled;
}

std::map<Prefix, std::vector<Counted>> TargetRules::counted() const {
  std::map<Prefix, std::vector<Counted>> counted;
  for (const auto& [prefix, limits] : ranges_) {
    std::vector<Counted>& of_range = counted[prefix];
    for (const Limit& limit : limits) {
      const TargetPolicy& rule = rules_[limit.position];
      of_range.push_back({rule.match, static_cast<std::uint8_t>(length_of(limit, prefix)), rule.id,
                          rule.is_for_hosts ? rule.proof_id : rule.id});
    }
  }
  return counted;
}

}  // namespace tallycast::detector
