#include "detector/policy/target_rules.hpp"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "detector/policy/prefix_search.hpp"
#include "detector/policy/traffic_kind.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast::act {
namespace {

using ingest::Prefix;

std::uint32_t digest_of(std::string_view text) {
  return std::max(static_cast<std::uint32_t>(load<4>(sha256({std::as_bytes(std::span(text))}).data())), 1U);
}

bool limit_the_same(const TargetRule& one, const TargetRule& other) {
  return one.is_for_hosts == other.is_for_hosts && one.match == other.match;
}

}  // namespace

std::string describe(const ingest::TrafficMatch& match) {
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

void TargetRules::add(TargetRule rule, const std::vector<Prefix>& prefixes) {
  const std::string match = describe(rule.match);
  const std::string name = fmt::format("{}\n{}\n{}", rule.rule.name, match, rule.is_for_hosts);
  rule.id = digest_of(name);
  rule.proof_id = rule.is_for_hosts ? digest_of(name + "\nproof") : 0;
  rule.kind = match.empty() ? 0 : digest_of(match);
  rule.rule.validate();
  for (const Prefix& prefix : std::set(prefixes.begin(), prefixes.end())) {
    for (const std::size_t other : by_prefix_[prefix]) {
      if (limit_the_same(rules_[other], rule)) {
        throw Error(fmt::format("rules '{}' and '{}' both limit {} for each {} in {}", rules_[other].rule.name,
                                rule.rule.name, match.empty() ? "all traffic" : match,
                                rule.is_for_hosts ? "host" : "prefix", prefix.to_string()));
      }
    }
    by_prefix_[prefix].push_back(rules_.size());
  }
  by_id_.emplace(rule.id, rules_.size());
  rules_.push_back(std::move(rule));
}

const TargetRule* TargetRules::find(std::uint32_t id) const {
  const auto found = by_id_.find(id);
  return found != by_id_.end() && rules_[found->second].rule.limit != Rate{} ? &rules_[found->second] : nullptr;
}

std::vector<std::pair<const TargetRule*, unsigned>> TargetRules::deciding(Prefix prefix) const {
  std::vector<std::pair<const TargetRule*, unsigned>> rules;
  while (const auto* const found = longest_around(by_prefix_, prefix)) {
    const unsigned length = found->first.length();
    for (const std::size_t position : found->second) {
      if (std::ranges::none_of(rules, [&](const auto& it) { return limit_the_same(*it.first, rules_[position]); })) {
        rules.emplace_back(&rules_[position], length);
      }
    }
    if (length == 0) {
      break;
    }
    prefix = {prefix.address(), length - 1};
  }
  std::erase_if(rules, [](const auto& it) { return it.first->rule.limit == Rate{}; });
  return rules;
}

std::vector<const TargetRule*> TargetRules::applying_to(const Prefix& prefix) const {
  std::vector<const TargetRule*> rules;
  std::ranges::copy(std::views::keys(deciding(prefix)), std::back_inserter(rules));
  return rules;
}

std::vector<detect::TargetRule> TargetRules::compile() const {
  std::vector<detect::TargetRule> compiled;
  for (const TargetRule& one : rules_) {
    if (one.rule.limit != Rate{}) {
      compiled.push_back({one.rule, one.id, one.proof_id, describe(one.match)});
    }
  }
  return compiled;
}

std::map<Prefix, std::vector<ingest::Counted>> TargetRules::counted() const {
  std::map<Prefix, std::vector<ingest::Counted>> counted;
  for (const Prefix& prefix : std::views::keys(by_prefix_)) {
    std::vector<ingest::Counted>& limits = counted[prefix];
    for (const auto& [rule, of_group] : deciding(prefix)) {
      const auto length = [&](unsigned of_host) {
        return static_cast<std::uint8_t>(std::max(rule->is_for_hosts ? of_host : 0, of_group));
      };
      limits.push_back({rule->match, length(std::min(prefix.address().width(), rule->host_v6_length)), rule->id,
                        rule->is_for_hosts ? rule->proof_id : rule->id});
    }
  }
  return counted;
}

}  // namespace tallycast::act
