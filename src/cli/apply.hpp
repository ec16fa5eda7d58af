// `tallycast apply`: giving a running cluster the files on this host.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace tallycast::cli {

struct ApplyOptions {
  /// Lists all prefixes to track. Empty to leave them as they are.
  std::filesystem::path prefixes;
  /// The number of a revision from another folder, which the operator means to overwrite.
  std::optional<std::uint64_t> overwrite;
  bool dry_run = false;
};

/// Returns the exit status.
int apply(const std::filesystem::path& cluster, const ApplyOptions& options);

}  // namespace tallycast::cli
