// How far a witness is from the replicas that take its rollups, and how many pages are lost on the way.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/exact/sums/timing.hpp"
#include "protocol/machine/machine.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

/// Each replica states both in its polls. No total rests on that, and only the pace and the spares do.
class FarReplicas {
 public:
  struct Way {
    Duration round_trip{};
    double loss = 0;
  };

  void note(NodeId replica, const Query& poll, Time now) {
    stated_.resize(std::max<std::size_t>(stated_.size(), index_of(replica) + 1));
    stated_[index_of(replica)] = {{std::chrono::microseconds(poll.round_trip_us), poll.lost_pages / 1e6}, now};
  }

  /// The most of each, among those that are far. Both are zero if none is.
  [[nodiscard]] Way worst(Time now) const {
    Way most;
    for (const NodeId replica : beyond(sums::kFar, now)) {
      const Way& way = stated_[index_of(replica)].way;
      most = {std::max(most.round_trip, way.round_trip), std::max(most.loss, way.loss)};
    }
    return most;
  }
  /// Sorted.
  [[nodiscard]] std::vector<NodeId> beyond(Duration round_trip, Time now) const {
    std::vector<NodeId> replicas;
    for (std::size_t index = 0; index < stated_.size(); ++index) {
      if (stated_[index].way.round_trip > round_trip && now - stated_[index].at < 8 * sums::kIdlePoll) {
        replicas.push_back(node_id(Role::kReplica, index));
      }
    }
    return replicas;
  }

 private:
  struct Stated {
    Way way;
    Time at = kLongAgo;
  };

  std::vector<Stated> stated_;
};

}  // namespace tallycast
