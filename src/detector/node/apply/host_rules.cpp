#include "detector/node/apply/host_rules.hpp"

#include <fmt/format.h>

#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::service {

HostRules HostRules::load(const Settings& settings) {
  if (!settings.applied) {
    return {RulesFile::load(settings)};
  }
  HostRules host{RulesFile::parse(settings, settings.applied->rules())};
  std::vector<std::string> others;
  // Returns the path as the host's file has it.
  const auto keep_local = [&others](Section section, std::string_view key, std::filesystem::path& path) {
    std::string text;
    if (const std::filesystem::path applied = std::exchange(path, {}); !applied.empty()) {
      section.read(key, path);
      section.read(key, text);
      if (path != applied) {
        others.push_back(applied);
      }
    }
    return text;
  };
  act::ActionConfig& actions = host.rules.actions;
  if (!actions.watch_only()) {
    Section own = Section::parse(settings.rules_file).table("actions");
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

}  // namespace tallycast::service
