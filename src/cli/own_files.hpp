// What running nodes take from their own hosts' files, and not from a revision.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "detector/http/http_client.hpp"

namespace tallycast::cli {

struct OwnFiles {
  std::vector<service::NodeName> nodes;
  /// Each is empty if they run by the revision's.
  std::string cluster;
  std::string rules;

  /// One for each pair of texts among the nodes that have reached `revision`, from their answers to /v1/status.
  /// Throws Error if one is not handed over.
  static std::vector<OwnFiles> fetch(const Cluster& cluster, std::span<const service::NodeName> nodes,
                                     std::span<const service::Answer> statuses, service::RevisionId revision);
  /// What stands for the cluster's texts until something has been applied.
  static service::Revision most_used(std::span<const OwnFiles> all);
  /// The stamp of a revision that was planned as `next`, and that must outrank these files.
  static service::FileStamp stamp_after(std::span<const OwnFiles> all, const service::Revision& present,
                                        service::RevisionId next, const service::Settings& settings);

  /// Prints what `next` changes at these nodes, beyond its difference from `present`.
  void print_further_changes(const service::Settings& settings, const service::Revision& present,
                             const service::Revision& next) const;
  /// Whether `next` takes back something in which these files differ from `present`.
  [[nodiscard]] bool is_undone(const service::Revision& present, const service::Revision& next) const;
};

}  // namespace tallycast::cli
