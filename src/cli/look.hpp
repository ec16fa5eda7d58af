// The commands that look at a running cluster. Each returns the exit status.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include <map>
#include "cli/freshness_options.hpp"
#include "cli/limits.hpp"

namespace tallycast::cli {

struct LookOptions {
  std::filesystem::path cluster;
  bool json = false;
  /// Absent: the first replica that can answer.
  /// An id or a name.
  std::optional<std::string> replica;
  /// As "witness@1". For `status` only.
  std::optional<std::string> node;
};

struct OrderOptions {
  std::optional<std::string> prefix;
  std::optional<double> for_s;
  std::optional<std::string> response;
  std::string reason;
};

struct AttackOptions {
  /// The parameters of /v1/attacks.
  std::map<std::string, std::string> search;
  bool full = false;
  /// A folder for the attacks' packets, or empty.
  std::filesystem::path packets;
};

/// Fails unless every node is ready, and none is blind. With a replica named, shows only that one.
int status(const LookOptions& options);
int get(const LookOptions& options, const std::vector<std::string>& prefixes, const FreshnessOptions& freshness);
int alerts(const LookOptions& options);
/// Prints a line of JSON for each start and end of an alert, and returns only by an error.
int follow_alerts(const LookOptions& options);
int attacks(const LookOptions& options, const AttackOptions& asked);
int bans(const LookOptions& options);
/// `verb` is "ban" or "unban". With no prefix, a ban resumes the suspended ones, and an unban lifts every ban.
int order(const LookOptions& options, const std::string& verb, const OrderOptions& given);
int limits(const LookOptions& options, const LimitsOptions& asked);
/// Redraws every second on a terminal, unless `once` is set.
int top(const LookOptions& options, unsigned count, bool once);

}  // namespace tallycast::cli
