// The subscription that each kind of node needs.
#pragma once

#include "protocol/machine/context.hpp"

namespace tallycast {

enum class Interest : std::uint8_t {
  /// No updates, and only the digests of its block: a replica that only publishes, or that takes sums.
  kDigestsOnly,
  /// Some multicast groups, with the manifests, Progress and all digests.
  kSomeTopics,
  /// Every update, Progress and all digests, so that one copy of the stream serves all such nodes.
  kAllTopics,
  /// A leaf. Whatever its subscribers want comes on top of this.
  kRelay,
};

/// `groups` is for Interest::kSomeTopics, and has one bit for each multicast group.
Subscription subscription_for(const Context& context, Interest interest, Bytes groups);

}  // namespace tallycast
