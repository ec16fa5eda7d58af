// `tallycast prefixes renumber`: giving a stopped cluster all its spare keys back.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "cli/rebuild.hpp"
#include "detector/ingest/prefix_list.hpp"

namespace tallycast::cli {

struct RenumberOptions : RebuildOptions {
  /// Empty: as many as the cluster was made with.
  std::optional<std::uint32_t> spare_keys;
  /// Goes on even if the cluster has recorded other prefixes for some keys than the change file gives them.
  /// Forgets retired prefixes even if the cluster cannot tell whether they were added again.
  bool trust_change_file = false;
};

/// The tracked prefixes and `added` become the base list of a new numbering, with their totals. Other retired
/// prefixes are forgotten, unless the cluster has no spare keys.
int renumber(const std::filesystem::path& cluster_file, const ingest::PrefixList& added,
             const RenumberOptions& options);

}  // namespace tallycast::cli
