#include "detector/config/host_rules.hpp"

#include <fmt/format.h>

#include "detector/policy/unnamed_path.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::detector {

namespace {

/// A file that is missing or bad names no path.
Section own_actions(const Settings& settings) try {
  return Section::parse(settings.rules_file, settings.host.rules.value_or("")).table("actions");
} catch (const Error&) {
  return Section::parse(settings.rules_file, "");
}

/// Null if they do not fit the new cluster file.
std::shared_ptr<const RulesFile> earlier_rules(const Settings& settings, const ComingPrefixes& coming) try {
  return coming.earlier.empty() ? nullptr
                                : std::make_shared<const RulesFile>(RulesFile::parse(
                                      settings, Revision::decode(coming.earlier).rules(), RulesFile::Origin::kApplied));
} catch (const Error&) {
  return nullptr;
}

void add_coming_prefixes(const Settings& settings, RulesFile& rules) {
  const ComingPrefixes& coming = settings.applied->coming_prefixes();
  // A resharding or renumbering gives the cluster another name, and counts the table's changes anew.
  if (coming.changes == 0 || top_value(settings.applied->cluster(), "name") != settings.cluster.name) {
    return;
  }
  const auto age = std::chrono::system_clock::now().time_since_epoch() - std::chrono::seconds(coming.unix_s);
  rules.prefix_changes = coming.changes;
  rules.is_apply_over = std::chrono::abs(age) > kLongestWaitForPrefixes;
  rules.earlier = rules.is_apply_over ? nullptr : earlier_rules(settings, coming);
}

}  // namespace

bool HostRules::is_readable(const Settings& settings) try {
  return settings.host.rules && Section::parse(settings.rules_file, *settings.host.rules).has("version");
} catch (const Error&) {
  return false;
}

HostRules HostRules::load(const Settings& settings) {
  if (!settings.applied) {
    return {settings.host.rules ? RulesFile::parse(settings, *settings.host.rules) : RulesFile::load(settings)};
  }
  HostRules host{RulesFile::parse(settings, settings.applied->rules(), RulesFile::Origin::kApplied)};
  host.rules.revision = settings.applied->id();
  add_coming_prefixes(settings, host.rules);
  std::vector<std::string> others;
  // Returns the path as the host's file has it.
  const auto keep_local = [&others](Section section, std::string_view key, std::filesystem::path& path) {
    std::string text;
    if (const std::filesystem::path applied = std::exchange(path, {}); !applied.empty()) {
      section.read(key, path);
      section.read(key, text);
      path = path.empty() ? kUnnamedPath : path;
      if (path != applied) {
        others.push_back(applied);
      }
    }
    return text;
  };
  ActionConfig& actions = host.rules.actions;
  if (!actions.watch_only()) {
    Section own = own_actions(settings);
    actions.json_lines_text = keep_local(own, "json_lines", actions.json_lines);
    actions.script_text = keep_local(own.table("script"), "path", actions.script.path);
    keep_local(own.table("exabgp"), "pipe", actions.exabgp.pipe);
  }
  if (!others.empty()) {
    host.other_paths = fmt::format(
        "the applied rules name {}, and an actor takes paths only from its own {}. Copy the rules file there",
        fmt::join(others, " and "), settings.rules_file.string());
  }
  return host;
}

}  // namespace tallycast::detector
