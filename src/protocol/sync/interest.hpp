// The subscription that each kind of node needs.
#pragma once

#include "protocol/state/context.hpp"

namespace tallycast {

enum class Interest : std::uint8_t {
  /// No updates, and only the node's own acknowledgments: a replica that only publishes, or that takes sums.
  kDigestsOnly,
  /// Some multicast groups, with the manifests and all receipts.
  kSomeTopics,
  /// Every update and all Progress. Replicas also take all Saved, so that one copy of the stream serves them all.
  kAllTopics,
  /// A leaf. Whatever its subscribers want comes on top of this.
  kRelay,
};

/// `groups` is for Interest::kSomeTopics, and has one bit for each multicast group.
Subscription subscription_for(const Context& context, Interest interest, Bytes groups);

}  // namespace tallycast
