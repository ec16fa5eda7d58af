// The files that describe a cluster, as `init` and `up` write them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "detector/config/settings.hpp"
#include "detector/prefixes/prefix_list.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::cli {

inline constexpr std::size_t kDefaultSwitches = 2;
/// A host's nodes take this port and the next ones.
inline constexpr std::uint16_t kFirstPort = 7400;

inline constexpr std::string_view kClusterFileName = "cluster.toml";
using detector::kTokenFileName;
inline constexpr std::string_view kAuthorityFileName = "ca.pem";
inline constexpr std::string_view kRulesFileName = "rules.toml";

/// Each numbering of the prefixes has files of its own, so that renumbering replaces only the cluster file.
std::string prefix_file_name(unsigned numbering);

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

/// A new name and key, and the program's variables, for counting `prefixes`. It has no nodes yet.
Cluster new_cluster(const detector::PrefixList& prefixes, const DeploymentOptions& options);

/// What a new replica of this cluster takes.
inline Takes usual_intake(const Cluster& cluster) {
  return cluster.aggregators.empty() ? Takes::kUpdates : Takes::kSums;
}

/// `path`, as a cluster file in `dir` should name it: relative if it lies inside, so that the folder can be moved.
std::filesystem::path as_named_in(const std::filesystem::path& dir, const std::filesystem::path& path);

/// Writes the files of a new cluster, with `inputs` at the end of the cluster file. A token or rules that are there
/// already are kept, except that a threshold or window in `options` replaces the rules.
void write_deployment(const Cluster& cluster, const detector::PrefixList& prefixes, const DeploymentOptions& options,
                      std::string_view inputs = {});

/// Replaces the cluster file of `old`, which goes on naming the same files unless `options` give others. Changes
/// nothing if the nodes could not start from the result.
void rewrite_deployment(const detector::Settings& old, const Cluster& cluster, const detector::PrefixList& prefixes,
                        const DeploymentOptions& options, std::string_view inputs);

/// Replaces the cluster file by `text` if that loads, and `accept` does not throw. The caller holds the folder's lock.
void replace_cluster_file(const std::filesystem::path& file, std::string_view text,
                          const std::function<void(const detector::Settings&)>& accept = {});

/// Throws Error if the options give a new cluster rules that its nodes would refuse.
void require_new_rules(const Cluster& cluster, const detector::PrefixList& prefixes, const DeploymentOptions& options);

}  // namespace tallycast::cli
