#include "protocol/fabric/link/interest.hpp"

namespace tallycast {

Subscription subscription_for(const Context& context, Interest interest, Bytes groups) {
  Subscription subscription;
  // Progress comes steadily, and so shows a leaf whether it has lost a switch, and how late its frames are.
  if (interest == Interest::kRelay) {
    subscription.add(kProgressTopic);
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
