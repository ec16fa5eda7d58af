// The first step of receiving, at replicas and witnesses alike.
#pragma once

#include <optional>

#include "protocol/sync/follower.hpp"
#include "protocol/sync/switch_link.hpp"

namespace tallycast {

/// Admits a datagram, counts repair traffic, and shows the frame to the link and to the follower, if there is one.
/// Returns the frame for the role's own handling.
inline std::optional<Frame> take_in(Context& context, SwitchLink& link, Follower* follower, NodeId from, Bytes datagram,
                                    Time now, bool takes_updates = true) {
  const std::optional<Frame> frame = context.admit(from, datagram, now);
  if (!frame) {
    return std::nullopt;
  }
  const Kind kind = frame->kind();
  if (kind == Kind::kRepair || (kind >= Kind::kRangeRequest && kind <= Kind::kOffer) || kind == Kind::kAnswered) {
    context.metrics.repair_bytes_received += datagram.size() + kNetworkOverhead;
  }
  const std::optional<RangeRequest> gap = link.observe(from, *frame, now);
  if (follower != nullptr && (takes_updates || !carries_update(kind))) {
    if (gap) {
      follower->repairer.on_gap(frame->topic(), *gap, now);
    }
    follower->receive(from, *frame, now);
  }
  return frame;
}

}  // namespace tallycast
