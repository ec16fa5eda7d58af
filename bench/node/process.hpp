// The process of one node.
#pragma once

#include <filesystem>
#include <string>

namespace tallycast::bench {

/// The hidden first argument of `tallycast bench` that makes it a node. The run's folder and the record follow.
inline constexpr std::string_view kNodeArgument = "--node-process";

inline constexpr std::string_view kScenarioFile = "scenario.toml";
inline constexpr std::string_view kClusterFile = "cluster.toml";

/// Whether nodes may raise their threads' priorities, as the systemd units let them. If not, a switch cannot rise above
/// the hundreds of replicas on its machine, so the other roles step down to these nice values.
bool may_raise_priority();
inline constexpr int kLoweredReplica = 19;
inline constexpr int kLoweredService = 2;

/// Runs the node that the record's orders name, until the process is killed.
[[noreturn]] void run_node(const std::filesystem::path& folder, const std::string& record_path);

}  // namespace tallycast::bench
