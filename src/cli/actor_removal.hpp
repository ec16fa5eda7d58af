// Taking actors out of a running cluster.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cli/delivery.hpp"

namespace tallycast::cli {

/// An unban waits only for the present actors. So an actor may leave only if it learns of that, and stops renewing its
/// routes, or if the operator states that it reaches no router.
class ActorRemoval {
 public:
  ActorRemoval() = default;
  /// `before` has the texts that the cluster runs by. `down` are the ids or names of the replicas that the operator
  /// has vouched for. Throws Error if another actor would leave, or leave its host, and does not answer.
  ActorRemoval(const detector::Settings& files, const detector::Revision& before, std::span<const std::string> down);

  /// After the revision's delivery: a sentence that names those which have not confirmed it, or empty.
  [[nodiscard]] std::string failure(const detector::Settings& files, const detector::Revision& revision) const;

 private:
  /// As it was before.
  Cluster cluster_;
  std::vector<detector::NodeName> leaving_;
};

/// The texts of a running node's own files, or empty ones. A replica has the rules too.
detector::Revision own_texts(const Cluster& cluster, const RunningState& survey);

}  // namespace tallycast::cli
