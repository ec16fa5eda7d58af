// The rules file: limits, groups and actions. Unlike the cluster file, it can change while a replica runs.
#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <string>

#include "detector/config/settings.hpp"
#include "detector/policy/config.hpp"
#include "detector/policy/policy.hpp"

namespace tallycast::detector {

inline constexpr Duration kDefaultWindow = std::chrono::milliseconds(20);
/// An `apply` that has failed half way leaves its rules in force after this.
inline constexpr Duration kLongestWaitForPrefixes = std::chrono::seconds(30);

struct RulesFile {
  std::filesystem::path file;
  /// Of the file's text, to tell whether two hosts have the same one.
  std::string digest;
  Duration window = kDefaultWindow;
  Policy policy;
  ActionConfig actions;
  std::shared_ptr<const std::string> text;
  /// They were applied with prefixes, and are meant for a table that has had so many changes. Otherwise zero.
  std::uint64_t prefix_changes = 0;
  /// Those that they replaced, if they were loaded while that `apply` could still be under way.
  std::shared_ptr<const RulesFile> earlier;
  /// The one that they come from, or zero.
  RevisionId revision;
  /// Its `apply` makes no more changes, so a table that the witnesses have confirmed is not waiting for any.
  bool is_apply_over = false;
  /// Each setting that an earlier release applied and this one refuses, with what runs in its place.
  std::set<std::string> amendments;

  enum class Origin : std::uint8_t { kNew, kApplied };

  /// Checks all that needs no prefixes. Throws Error with the file, the line where there is one, and the cause.
  static RulesFile load(const Settings& settings);
  /// As if the rules file held this text. One that has been applied must open, though a new one like it is refused.
  static RulesFile parse(const Settings& settings, std::string_view text, Origin origin = Origin::kNew);
  /// A file with default limits and nothing else. Zero means no limit.
  static std::string text_for(double pps, double mbps, double window_ms);

  /// As detector::compile, with the file's name in an Error. No node can refuse what it returns.
  [[nodiscard]] Rules compile(const PrefixTable& table, Misfits* misfits = nullptr) const;
};

}  // namespace tallycast::detector
