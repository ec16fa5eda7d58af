// `tallycast prefixes renumber`: giving a stopped cluster all its spare keys back.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "cli/rebuild.hpp"
#include "detector/prefixes/prefix_list.hpp"

namespace tallycast::cli {

struct RenumberOptions : RebuildOptions {
  /// Empty: as many as the cluster was made with.
  std::optional<std::uint32_t> spare_keys;
  /// Goes on even if another host's change file, from a release before 0.7.0, may track what is to be forgotten.
  bool trust_change_file = false;
};

/// The tracked prefixes and `added` become the base list of a new numbering, with their totals. Other retired
/// prefixes are forgotten.
int renumber(const std::filesystem::path& cluster_file, const detector::PrefixList& added,
             const RenumberOptions& options);

}  // namespace tallycast::cli
