// Brings a running node in line with its files and the latest revision, and remembers what it could not do.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "detector/node/node_service.hpp"

namespace tallycast::service {

/// Usable from any thread. `settings`, `roster` and `node` must outlive it.
class Reloader {
 public:
  using Shared = std::shared_ptr<const Revision>;

  /// The node has started with `settings`, which take account of `revision`.
  Reloader(const Settings& settings, Shared revision, NodeName name, Roster& roster, NodeService& node);

  /// Applies all that can change while the node runs. Throws Error if that fails, or if the files have other changes.
  void reload();
  /// The same for a later revision. What fails is only in problems().
  void take(const Shared& revision);
  /// Throws Error if the node could not run by a revision. Returns the names of the parts that would need a restart.
  [[nodiscard]] std::vector<std::string> try_out(const Shared& revision) const;
  [[nodiscard]] const Tokens& tokens() const { return tokens_; }
  /// What the last reload left undone.
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  void bring_in_line(Fit fit);
  void change_nodes(const Cluster& running, Cluster next);

  const Settings* started_;
  NodeName name_;
  Roster* roster_;
  NodeService* node_;
  Tokens tokens_;

  /// Each guards the members after it.
  std::mutex reloading_;
  Shared revision_;
  /// The last that could be read.
  Settings settings_;
  mutable std::mutex mutex_;
  std::vector<std::string> problems_;
};

}  // namespace tallycast::service
