// `tallycast apply`: giving a running cluster the files on this host.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace tallycast::cli {

struct ApplyOptions {
  /// Lists all prefixes to track. Empty to leave them as they are.
  std::filesystem::path prefixes;
  /// The number of a revision from another folder, which the operator means to overwrite.
  std::optional<std::uint64_t> overwrite;
  bool dry_run = false;
  /// Sends the revision straight to the nodes, so that tokens and rules can be changed while the witnesses are down. It
  /// is off because two such revisions can fork, and an old folder can then give a starting node a revoked token. Turn
  /// it on only during such an outage. See journal/one-configuration.md.
  bool without_witnesses = false;
  /// The ids or names of actors whose hosts or BGP sessions are down, so that they may leave without answering.
  std::vector<std::string> actors_down;
};

/// Returns the exit status.
int apply(const std::filesystem::path& cluster, const ApplyOptions& options);

}  // namespace tallycast::cli
