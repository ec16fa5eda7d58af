// The process of one node.
#pragma once

#include <filesystem>
#include <string>

namespace tallycast::bench {

/// The hidden first argument of `tallycast bench` that makes it a node. The run's folder and the record follow.
inline constexpr std::string_view kNodeArgument = "--node-process";

inline constexpr std::string_view kScenarioFile = "scenario.toml";
inline constexpr std::string_view kClusterFile = "cluster.toml";

/// Runs the node that the record's orders name, until the process is killed.
[[noreturn]] void run_node(const std::filesystem::path& folder, const std::string& record_path);

}  // namespace tallycast::bench
