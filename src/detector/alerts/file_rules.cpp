#include "detector/alerts/file_rules.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/config/cluster_file_section.hpp"
#include "tallycast/file_limits.hpp"

namespace tallycast {
namespace detector {
namespace {

std::optional<std::uint32_t> position_of(std::span<const VariableSpec> variables, std::string_view variable) {
  const auto found = std::ranges::find(variables, variable, &VariableSpec::name);
  return found == variables.end() ? std::nullopt : std::optional<std::uint32_t>(found - variables.begin());
}

Rule read_rule(Section& section) {
  Rule rule;
  section.read("bits_per_s", rule.limit.bits_per_s);
  section.read("packets_per_s", rule.limit.packets_per_s);
  section.read("window_ms", rule.window);
  section.read("hold_ms", rule.hold);
  std::optional<std::string> response;
  section.read("response", response);
  if (response && response != kPolice) {
    section.fail("response", R"(can only be "police")");
  }
  rule.polices = response.has_value();
  return rule;
}

std::vector<Key> read_keys(Section& section, std::uint32_t most) {
  std::vector<std::uint32_t> numbers;
  section.read("keys", numbers);
  if (numbers.empty() || std::ranges::max(numbers) >= most) {
    section.fail("keys", fmt::format("must list keys from 0 to {}", most - 1));
  }
  std::vector<Key> keys(numbers.size());
  std::ranges::transform(numbers, keys.begin(), [](std::uint32_t number) { return Key{number}; });
  return keys;
}

}  // namespace

NamedRules read_limits(const std::filesystem::path& file, const Cluster& cluster) {
  NamedRules all;
  Section top = Section::parse(file);
  for (Section& section : top.tables("limit")) {
    std::string name;
    section.require("variable", name);
    bool is_added = false;
    section.read("added", is_added);
    const std::optional<std::uint32_t> first = is_added ? std::nullopt : position_of(cluster.variables, name);
    if (!first && !is_added) {
      section.fail("variable", "is not the name of any [[variable]]; if it was added later, set added = true");
    }
    Rules& rules = all[name];
    Rule rule = read_rule(section);
    section.pass_over("keys");
    section.finish();
    if (section.has("keys")) {
      rule.name = fmt::format("list {} of {}", rules.each.size() + 1, name);
      rules.each.push_back({std::move(rule), read_keys(section, first ? cluster.variables[*first].keys : kMaxKeys)});
    } else if (rules.fallback.limit != Rate{}) {
      section.fail("variable", "has a limit for all keys already; give this one its keys");
    } else if (rule.limit == Rate{}) {
      section.fail("variable", "needs bits_per_s or packets_per_s");
    } else {
      rules.fallback = std::move(rule);
    }
  }
  for (const auto& [name, rules] : all) {
    naming_file(file, std::bind_front(&Rules::validate, &rules));
  }
  return all;
}

FileRules load_file_rules(const std::filesystem::path& file, const Cluster& cluster) {
  return known_rules(read_limits(file, cluster), cluster.variables).rules;
}

KnownRules known_rules(NamedRules all, std::span<const VariableSpec> known) {
  KnownRules loaded;
  for (auto& [name, rules] : all) {
    const std::optional<std::uint32_t> variable = position_of(known, name);
    if (variable) {
      loaded.rules.emplace(*variable, rules);
    }
    const Key end{variable ? known[*variable].keys : 0};
    std::size_t unknown = 0;
    for (auto& list : rules.each) {
      unknown += std::erase_if(list.keys, [end](Key key) { return key >= end; });
    }
    if (!variable || unknown > 0) {
      loaded.problems.push_back(
          fmt::format("A limit is not in force, because this node has not learned of {}the variable {:?}.",
                      variable ? "all its keys in " : "", name));
    }
    if (variable) {
      loaded.limits.emplace(*variable, rules.limits());
    }
  }
  return loaded;
}

}  // namespace detector

std::optional<RateQuery> load_limits(const std::filesystem::path& cluster_file, std::string_view variable) {
  const Cluster cluster = load_cluster(cluster_file);
  const std::array known{VariableSpec{std::string(variable), kMaxKeys}};
  const detector::FileRules all = detector::known_rules(detector::read_limits(cluster_file, cluster), known).rules;
  if (all.empty() && !detector::position_of(cluster.variables, variable)) {
    throw Error(fmt::format("{} has no variable named {}", cluster_file.string(), variable));
  }
  const auto found = all.begin();
  return found == all.end() ? std::nullopt : std::optional(found->second.query(RateLimit{}.window));
}

}  // namespace tallycast
