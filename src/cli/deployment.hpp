// The files that describe a cluster, as `init` and `up` write them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "detector/ingest/prefix_list.hpp"
#include "detector/service/settings.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::cli {

inline constexpr std::size_t kDefaultSwitches = 2;
/// A host's nodes take this port and the next ones.
inline constexpr std::uint16_t kFirstPort = 7400;

inline constexpr std::string_view kClusterFileName = "cluster.toml";
inline constexpr std::string_view kTokenFileName = "api-token";
inline constexpr std::string_view kRulesFileName = "rules.toml";

/// Each numbering of the prefixes has files of its own, so that renumbering replaces only the cluster file.
std::string prefix_file_name(unsigned numbering);
std::string changes_file_name(unsigned numbering);

/// The choices that `init` and `up` share.
struct DeploymentOptions {
  std::filesystem::path dir;
  std::filesystem::path prefixes;
  std::optional<std::uint32_t> topics;
  std::optional<std::uint16_t> shards;
  std::optional<std::uint32_t> registers;
  std::optional<std::uint32_t> spare_keys;
  std::optional<double> threshold_pps;
  std::optional<double> threshold_mbps;
  std::optional<double> window_ms;
  /// A rules file to use where it is, in place of the three options above.
  std::filesystem::path rules;

  [[nodiscard]] bool sets_rules() const { return threshold_pps || threshold_mbps || window_ms; }
};

/// A new key and the program's variables, for counting `prefixes`. It has no nodes yet.
Cluster new_cluster(const ingest::PrefixList& prefixes, const DeploymentOptions& options);

/// What a new replica of this cluster takes.
inline Takes usual_intake(const Cluster& cluster) {
  return cluster.aggregators.empty() ? Takes::kUpdates : Takes::kSums;
}

/// Throws Error, naming a node, if any answers.
void require_stopped(const service::Settings& settings);

/// Writes the cluster file, with `inputs` at its end. Of the files that it names, those that exist are kept, except
/// that a threshold or window in `options` replaces the rules.
void write_deployment(const Cluster& cluster, const ingest::PrefixList& prefixes, const DeploymentOptions& options,
                      std::string_view inputs = {});

}  // namespace tallycast::cli
