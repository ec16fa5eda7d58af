#include "protocol/sync/interest.hpp"

namespace tallycast {
namespace {

/// A leaf that nobody uses still takes the witnesses' progress, which shows those that take updates how late its frames
/// are.
Subscription of_idle_leaf(const Cluster& cluster) {
  Subscription subscription;
  if (std::ranges::count(cluster.replicas, Takes::kUpdates, &NodeSpec::takes) > 0) {
    subscription.add(kProgressTopic);
  }
  return subscription;
}

}  // namespace

Subscription subscription_for(const Context& context, Interest interest, Bytes groups) {
  if (interest == Interest::kRelay) {
    return of_idle_leaf(context.cluster);
  }
  Subscription subscription;
  // Witnesses publish nothing.
  if (role_of(context.self) != Role::kReplica) {
    subscription.add(kProgressTopic);
    subscription.add_all_data();
    return subscription;
  }
  subscription.add(kDigestTopic);
  if (interest == Interest::kDigestsOnly) {
    subscription.add(digest_topic_of(index_of(context.self)));
    return subscription;
  }
  subscription.add(kProgressTopic);
  for (std::size_t block = 0; block < kDigestBlocks; ++block) {
    subscription.add(digest_topic(block));
  }
  if (interest == Interest::kAllTopics) {
    subscription.add_all_data();
    return subscription;
  }
  subscription.add(kManifestTopic);
  for (std::size_t group = 0; group < groups.size() * 8; ++group) {
    if (((groups[group / 8] >> (group % 8)) & 1U) != 0) {
      subscription.add(static_cast<std::uint16_t>(group));
    }
  }
  return subscription;
}

}  // namespace tallycast
