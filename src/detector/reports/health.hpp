// The state of a whole cluster, gathered from its nodes, with what to do about it.
#pragma once

#include <span>
#include <string_view>

#include "detector/http/http_client.hpp"

namespace tallycast::detector {

inline constexpr std::string_view kRetiredButRuns =
    "It is retired, but has not been told, and still counts. Copy the cluster file there and run tallycast reload, or "
    "stop it.";

/// For a node that runs by other files than a command's.
inline constexpr std::string_view kRemedy = "Run tallycast apply, or copy the files there and run tallycast reload";

/// The answer of /v1/cluster, from each node's answer to /v1/status. `inputs` are from input_digests(), or none to
/// compare none.
Json diagnose(const Cluster& cluster, std::span<const NodeName> nodes, std::span<const HttpAnswer> answers,
              std::span<const std::string> inputs = {});

/// Asks every node, and diagnoses.
Json survey(const Client& client, std::span<const std::string> inputs = {});

}  // namespace tallycast::detector
