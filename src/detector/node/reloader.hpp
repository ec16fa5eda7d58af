// Brings a running node in line with its files and the latest revision, and remembers what it could not do.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "detector/node/node_service.hpp"
#include "detector/revisions/keeper.hpp"

namespace tallycast::detector {

/// Usable from any thread. `settings`, `roster`, `revisions` and `node` must outlive it.
class Reloader {
 public:
  using Shared = std::shared_ptr<const Revision>;

  /// The node has started with `settings`.
  Reloader(const Settings& settings, NodeName name, Roster& roster, RevisionKeeper& revisions, NodeService& node);

  /// Applies all that can change while the node runs. Throws Error if that fails, or if the files have other changes.
  void reload();
  /// The same for a later revision. What fails is only in problems().
  void take(const Shared& revision);
  /// Throws Error if the node could not run by a revision. Otherwise it gives the parts that would need a restart.
  [[nodiscard]] std::vector<std::string> try_out(const Shared& revision) const;
  /// What the last reload left undone, and what an operator should know of the revision and the tokens.
  [[nodiscard]] std::vector<std::string> problems() const;
  /// Whether the node runs by the latest revision, in all that needs no restart.
  [[nodiscard]] bool follows_revision() const;

  [[nodiscard]] std::shared_ptr<const Settings> settings() const;
  /// The fields of /v1/status that say what it runs by.
  [[nodiscard]] Json standing() const;

 private:
  /// What the node would run by, from its files as they are now. If they are bad, it sets `trouble`, and goes by
  /// those that it last read. Throws Error if the revision is of no use with either.
  [[nodiscard]] Settings settings_at(const Shared& revision, std::string& trouble) const;
  void bring_in_line(Fit fit);
  void change_nodes(const Cluster& running, Cluster next);
  [[nodiscard]] std::vector<std::string> undone() const;

  const Settings* started_;
  NodeName name_;
  Roster* roster_;
  RevisionFollower* revisions_;
  NodeService* node_;

  /// Each guards the members after it.
  std::mutex reloading_;
  Shared revision_;
  /// Until a revision, or the witnesses' lack of one, has shown that the node belongs where it runs.
  bool may_be_guest_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Settings> settings_;
  bool has_failed_ = false;
  std::vector<std::string> problems_;
};

}  // namespace tallycast::detector
