// The cluster as a running node knows it. Replicas are added, named and retired with no restart.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "detector/alerts/region_names.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::detector {

/// What tells whether two nodes' cluster files agree.
struct ClusterDigests {
  std::string variables;
  /// Of how many nodes each role has, and of the replicas' names and retirements.
  std::string nodes;
  /// By name: "addresses", "tuning" and "keys".
  std::map<std::string, std::string> settings;

  static ClusterDigests of(const Cluster& cluster);
};

/// Tells nothing about a text that cannot be guessed.
std::string short_digest(std::string_view text);

/// Usable from any thread.
class Roster {
 public:
  struct State {
    Cluster cluster;
    ClusterDigests digests;
    /// By replica id. Empty for one with no name.
    Names names;
  };

  explicit Roster(Cluster cluster) { set(std::move(cluster)); }

  [[nodiscard]] std::shared_ptr<const State> get() const;
  void set(Cluster cluster);

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const State> state_;
};

}  // namespace tallycast::detector
