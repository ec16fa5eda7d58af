// Reloads a node, and remembers what a reload could not do.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "detector/service/node_service.hpp"
#include "detector/service/start_files.hpp"

namespace tallycast::service {

/// Usable from any thread. `settings`, `roster` and `node` must outlive it.
class Reloader {
 public:
  Reloader(const Settings& settings, NodeName name, Roster& roster, NodeService& node);

  /// Applies all that can change while the node runs. Throws Error if that fails, or if the files have other changes.
  void reload();
  /// What the last reload left undone.
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  /// Takes the changes to the replicas. Returns the names of the changed parts that need a restart.
  std::vector<std::string> reload_cluster_file();

  const Settings* settings_;
  NodeName name_;
  Roster* roster_;
  NodeService* node_;
  StartFiles started_with_;
  std::mutex reloading_;
  mutable std::mutex mutex_;
  std::vector<std::string> problems_;
};

}  // namespace tallycast::service
