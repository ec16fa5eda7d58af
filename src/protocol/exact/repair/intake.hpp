// The first step for an admitted frame, at replicas and witnesses alike.
#pragma once

#include <optional>

#include "protocol/exact/repair/follower.hpp"
#include "protocol/fabric/link/switch_link.hpp"

namespace tallycast {

/// Counts repair traffic, and shows the frame to the link and to the follower, if there is one.
inline void take_in(Context& context, SwitchLink& link, Follower* follower, NodeId from, const Frame& frame, Time now,
                    bool takes_updates = true) {
  const Kind kind = frame.kind();
  if (kind == Kind::kRepair || (kind >= Kind::kRangeRequest && kind <= Kind::kOffer) || kind == Kind::kAnswered) {
    context.metrics.repair_bytes_received += frame.bytes().size() + kNetworkOverhead;
  }
  const std::optional<RangeRequest> gap = link.observe(from, frame, now);
  if (follower != nullptr && (takes_updates || !carries_update(kind))) {
    if (gap) {
      follower->repairer.on_gap(frame.topic(), *gap, now);
    }
    follower->receive(from, frame, now);
  }
}

}  // namespace tallycast
