// `tallycast variables`: changing a running cluster's variables, and using them as a thin client.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/reshard.hpp"

#include "cli/freshness_options.hpp"

namespace tallycast::cli {

/// Through a witness if any answers, and otherwise as change_variable() does for a stopped cluster.
int declare_variable(const std::filesystem::path& cluster_file, VariableChange change, const VariableOptions& options);

struct ThinOptions {
  /// Of a replica.
  std::string url;
  std::string token;
  /// The cluster's certificate authority, for TLS.
  std::filesystem::path ca_file;
  std::string variable;
  /// As in the HTTP call.
  std::string keys;
  FreshnessOptions freshness;
  /// Each is KEY:BYTES:PACKETS.
  std::vector<std::string> counts;
  bool split = false;
};

int list_variables(const ThinOptions& options);
int read_variable(const ThinOptions& options);
/// Prints the totals, and then those that change, until it is killed. It waits out a replica that is away.
int follow_variable(const ThinOptions& options);
int publish_to_variable(const ThinOptions& options);

}  // namespace tallycast::cli
