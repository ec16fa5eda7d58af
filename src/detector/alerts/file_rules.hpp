// The rules of a library's cluster, which are the [[limit]] sections of its file.
#pragma once

#include <filesystem>
#include <map>

#include <span>
#include "detector/alerts/rules.hpp"

namespace tallycast::detect {

/// By the variable's position in the cluster, for those that have a limit.
using FileRules = std::map<std::uint32_t, Rules>;

/// `cluster` is what the file describes. Throws Error with the file, line and cause. It leaves out the limits that are
/// marked `added` and name a variable or key that the cluster was not founded with.
FileRules load_file_rules(const std::filesystem::path& file, const Cluster& cluster);

struct KnownRules {
  FileRules rules;
  /// A sentence for each limit that is left out.
  std::vector<std::string> problems;
};
/// The same, but such limits are left out only until they fit the `known` variables.
KnownRules load_file_rules(const std::filesystem::path& file, const Cluster& cluster,
                           std::span<const VariableSpec> known);

}  // namespace tallycast::detect
