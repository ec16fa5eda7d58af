// The rules of a library's cluster, which are the [[limit]] sections of its file.
#pragma once

#include <filesystem>
#include <map>

#include "detector/alerts/rules.hpp"

namespace tallycast::detect {

/// By the variable's position in the cluster, for those that have a limit.
using FileRules = std::map<std::uint32_t, Rules>;

/// `cluster` is what the file describes. Throws Error with the file, line and cause.
FileRules load_file_rules(const std::filesystem::path& file, const Cluster& cluster);

}  // namespace tallycast::detect
