#include "detector/alerts/file_rules.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/config/cluster_file_section.hpp"
#include "tallycast/file_limits.hpp"

namespace tallycast {
namespace detect {
namespace {

std::optional<std::uint32_t> position_of(const Cluster& cluster, std::string_view variable) {
  const auto found = std::ranges::find(cluster.variables, variable, &VariableSpec::name);
  return found == cluster.variables.end() ? std::nullopt
                                          : std::optional<std::uint32_t>(found - cluster.variables.begin());
}

Rule read_rule(Section& section) {
  Rule rule;
  section.read("bits_per_s", rule.limit.bits_per_s);
  section.read("packets_per_s", rule.limit.packets_per_s);
  section.read("window_ms", rule.window);
  section.read("hold_ms", rule.hold);
  return rule;
}

std::vector<Key> read_keys(Section& section, const VariableSpec& variable) {
  std::vector<std::uint32_t> numbers;
  section.read("keys", numbers);
  if (numbers.empty() || std::ranges::max(numbers) >= variable.keys) {
    section.fail("keys", fmt::format("must list keys from 0 to {}", variable.keys - 1));
  }
  std::vector<Key> keys(numbers.size());
  std::ranges::transform(numbers, keys.begin(), [](std::uint32_t number) { return Key{number}; });
  return keys;
}

}  // namespace

FileRules load_file_rules(const std::filesystem::path& file, const Cluster& cluster) {
  FileRules all;
  Section top = Section::parse(file);
  for (Section& section : top.tables("limit")) {
    std::string name;
    section.require("variable", name);
    const std::optional<std::uint32_t> variable = position_of(cluster, name);
    if (!variable) {
      section.fail("variable", "is not the name of any [[variable]]");
    }
    Rules& rules = all[*variable];
    Rule rule = read_rule(section);
    section.pass_over("keys");
    section.finish();
    if (section.has("keys")) {
      rule.name = fmt::format("list {} of {}", rules.each.size() + 1, name);
      rules.each.push_back({std::move(rule), read_keys(section, cluster.variables[*variable])});
    } else if (rules.fallback.limit != Rate{}) {
      section.fail("variable", "has a limit for all keys already; give this one its keys");
    } else if (rule.limit == Rate{}) {
      section.fail("variable", "needs bits_per_s or packets_per_s");
    } else {
      rules.fallback = std::move(rule);
    }
  }
  for (const auto& entry : all) {
    naming_file(file, [&entry] { entry.second.validate(); });
  }
  return all;
}

}  // namespace detect

std::optional<RateQuery> load_limits(const std::filesystem::path& cluster_file, std::string_view variable) {
  const Cluster cluster = load_cluster(cluster_file);
  const std::optional<std::uint32_t> position = detect::position_of(cluster, variable);
  if (!position) {
    throw Error(fmt::format("{} has no variable named {}", cluster_file.string(), variable));
  }
  const detect::FileRules all = detect::load_file_rules(cluster_file, cluster);
  const auto found = all.find(*position);
  return found == all.end() ? std::nullopt : std::optional(found->second.query(RateLimit{}.window));
}

}  // namespace tallycast
