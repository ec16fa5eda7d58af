// A whole cluster on loopback, each node its own process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/local_plan.hpp"
#include "detector/config/settings.hpp"
#include "detector/http/http_client.hpp"
#include "detector/node/signals.hpp"
#include "process/child.hpp"
#include "process/ports.hpp"
#include "runtime/disk/folder.hpp"

namespace tallycast::cli {

/// Thrown out of a wait by SIGINT or SIGTERM.
class Interrupted : public std::exception {};

class LocalCluster {
 public:
  /// Writes the cluster's files, or takes up those that are there, and starts every node.
  explicit LocalCluster(const LocalPlan& plan);
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;
  LocalCluster(LocalCluster&&) = delete;
  LocalCluster& operator=(LocalCluster&&) = delete;
  /// Stops the replicas first, so that they can save their last counts.
  ~LocalCluster();

  [[nodiscard]] const detector::Settings& settings() const { return settings_; }
  [[nodiscard]] const detector::Client& client() const { return client_; }

  /// Throws Interrupted if a signal comes first.
  void pause(Duration span) const;
  /// Returns once every node is ready. Throws Error, with the node's last words, if one ends or takes too long.
  void wait_until_ready();
  /// Starts the capture file, if there is one, and waits until it begins. Returns that time.
  Time start_replay();
  /// A sentence for each node that has ended since the last call.
  std::vector<std::string> collect_ended();

  void start(detector::NodeName name);
  void kill(detector::NodeName name);

 private:
  [[nodiscard]] std::vector<std::string> argv_of(detector::NodeName name) const;
  [[nodiscard]] std::filesystem::path log_of(detector::NodeName name) const;
  void write_node_list() const;
  void wait_until_fresh() const;

  detector::Signals signals_{SIGINT, SIGTERM};
  /// Its lock keeps a second cluster out. The folder above is locked by those who change prefixes.
  Folder logs_;
  process::Ports ports_;
  double loss_;
  detector::Settings settings_;
  detector::Client client_;
  std::map<detector::NodeName, process::Child> children_;
};

/// `tallycast up`.
int up(const LocalPlan& plan);

}  // namespace tallycast::cli
