// Whether all nodes run by the same revision, tokens and rules.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "detector/http/http_client.hpp"

namespace tallycast::detector {

/// The one that an answer to /v1/status names, or zero.
RevisionId revision_of(const HttpAnswer& status);

struct Agreement {
  bool is_whole = true;
  std::vector<std::string> problems;

  /// From each node's answer to /v1/status.
  static Agreement of(const Cluster& cluster, std::span<const NodeName> nodes, std::span<const HttpAnswer> answers);
};

}  // namespace tallycast::detector
