// `tallycast join`: giving a new host a running cluster's files.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tallycast::cli {

struct JoinOptions {
  /// The other files are written beside it.
  std::filesystem::path key_file;
  /// Where they serve HTTP, as "HOST:PORT". One that answers is enough.
  std::vector<std::string> witnesses;
};

/// Returns the exit status.
int join(const JoinOptions& options);

}  // namespace tallycast::cli
