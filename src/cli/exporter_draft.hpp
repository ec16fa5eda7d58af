// Drafts the [[exporter]] tables from what the replicas hear.
#pragma once

#include <filesystem>

namespace tallycast::cli {

struct DraftOptions {
  unsigned seconds = 10;
  /// The routers that are declared too.
  bool all = false;
};

/// Prints the tables, and returns the exit status. That is 1 if a replica did not answer, or no router was heard.
int draft_exporters(const std::filesystem::path& cluster, const DraftOptions& options);

}  // namespace tallycast::cli
