// Suggests limits from recorded peaks, and shows what a rules file would have flagged.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "detector/config/json.hpp"
#include "detector/config/settings.hpp"

namespace tallycast::cli {

struct LimitsOptions {
  /// Empty: the cluster's rules file, as it is on disk.
  std::filesystem::path rules;
  /// Prefixes, or the names of sums, whose peaks were attacks.
  std::vector<std::string> except;
};

/// `recorded` is an answer of /v1/peaks. Throws Error for a bad rules file or prefix.
detector::Json advise_limits(detector::Settings settings, const LimitsOptions& options, const detector::Json& recorded);
std::string render_limits(const detector::Json& advice, const Cluster& cluster);

}  // namespace tallycast::cli
