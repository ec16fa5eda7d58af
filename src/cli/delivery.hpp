// Giving a revision to every node, and telling whether its revocations hold everywhere.
#pragma once

#include <string>
#include <vector>

#include "detector/revisions/calls.hpp"
#include "detector/revisions/copies.hpp"

namespace tallycast::cli {

/// A retired replica that was cut off has not heard of it, and still takes tokens. Only the operator can know that a
/// silent one is gone, and says so by deleting its `http`.
std::vector<detector::NodeName> retired_servers_of(const Cluster& cluster);

/// Its host refuses the connection. One that is only silent may run on by its old tokens and addresses.
bool is_stopped(const NodeSpec& node);

/// What the running nodes have.
struct RunningState {
  /// Those that answer. A dead host would hold up each later call for its whole limit.
  std::vector<detector::NodeName> nodes;
  /// All of theirs, merged.
  detector::Revision revision;
  detector::Grants known;
  std::vector<std::string> nonces;

  static RunningState of(const detector::Settings& files);
};

struct RevisionDelivery {
  struct Options {
    /// The revision revokes something that this folder has not seen confirmed.
    bool revokes = false;
    /// Two witnesses are known to have it.
    bool is_saved = false;
    /// The nodes of the survey that have not caught up may take tokens by it.
    bool vouches = false;
  };

  /// One for each node of the survey.
  std::vector<detector::HttpAnswer> answers;
  /// Every node that has not taken it.
  std::vector<detector::NodeName> missing;
  /// Names all that have not confirmed a revocation of this command, or of an earlier one from this folder. Empty if
  /// there are none.
  std::string failure;

  /// Also notes the revision beside the files.
  static RevisionDelivery make(const detector::Settings& files, const RunningState& survey,
                               const detector::Revision& revision, Options options);
};

}  // namespace tallycast::cli
