// The rules of a library's cluster, which are the [[limit]] sections of its file.
#pragma once

#include <filesystem>
#include <map>

#include <span>
#include "detector/alerts/rules.hpp"

namespace tallycast::detector {

/// By the variable's position in the cluster, for those that have a limit.
using FileRules = std::map<std::uint32_t, Rules>;

/// `cluster` is what the file describes. Throws Error with the file, line and cause. It leaves out the limits of
/// variables that the cluster was not founded with.
FileRules load_file_rules(const std::filesystem::path& file, const Cluster& cluster);

/// By the variable's name.
using NamedRules = std::map<std::string, Rules>;
/// All of them. Throws as above.
NamedRules read_limits(const std::filesystem::path& file, const Cluster& cluster);

struct KnownRules {
  /// They keep the keys that the node has not learned of. Its meter gets those from others, and must not judge them by
  /// the general limit.
  FileRules rules;
  /// What the node itself signals by, for the same variables.
  std::map<std::uint32_t, Limits> limits;
  /// A sentence for each limit that names more than the node knows.
  std::vector<std::string> problems;
};
KnownRules known_rules(NamedRules all, std::span<const VariableSpec> known);

}  // namespace tallycast::detector
