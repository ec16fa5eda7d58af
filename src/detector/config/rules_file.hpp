// The rules file: limits, groups and actions. Unlike the cluster file, it can change while a replica runs.
#pragma once

#include <filesystem>
#include <string>

#include "detector/config/settings.hpp"
#include "detector/policy/config.hpp"
#include "detector/policy/policy.hpp"

namespace tallycast::service {

inline constexpr Duration kDefaultWindow = std::chrono::milliseconds(20);

struct RulesFile {
  std::filesystem::path file;
  /// Of the file's text, to tell whether two hosts have the same one.
  std::string digest;
  Duration window = kDefaultWindow;
  act::Policy policy;
  act::ActionConfig actions;

  /// Checks all that needs no prefixes. Throws Error with the file, the line where there is one, and the cause.
  static RulesFile load(const Settings& settings);
  /// As if the rules file held this text.
  static RulesFile parse(const Settings& settings, std::string_view text);
  /// A file with default limits and nothing else. Zero means no limit.
  static std::string text_for(double pps, double mbps, double window_ms);

  /// As act::compile, with the file's name in an Error. No node can refuse what it returns.
  [[nodiscard]] detect::Rules compile(const ingest::PrefixTable& table, act::Misfits* misfits = nullptr) const;
};

}  // namespace tallycast::service
