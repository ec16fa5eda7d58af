// Where a replica goes when its leaf is silent.
#include <gtest/gtest.h>

#include "protocol/fabric/link/switch_link.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// The leaves that replica 0 subscribes at, in turn, while none answers.
std::vector<std::size_t> leaves_tried(SwitchLink& link, rig::Peer& self, std::size_t count) {
  std::vector<std::size_t> tried;
  for (Time now = rig::kStart; tried.size() < count && now < rig::kStart + 60s; now += 1ms) {
    link.poll(now);
    for (const rig::Datagram& sent : self.take()) {
      const bool subscribes =
          role_of(sent.to) == Role::kLeaf && !parse<Hello>(sent.frame().body()).value().subscription.empty();
      if (subscribes && (tried.empty() || tried.back() != index_of(sent.to))) {
        tried.push_back(index_of(sent.to));
      }
    }
  }
  return tried;
}

TEST(LeafChoice, TriesItsOwnTierFirstAndThenAnyLeaf) {
  constexpr std::size_t kFirstTier = 20;
  Cluster cluster = rig::small_cluster();
  cluster.leaves.resize(kFirstTier + 2);
  cluster.leaves[kFirstTier].leaf = cluster.leaves[kFirstTier + 1].leaf = 0;
  cluster.replicas[0].leaf = kFirstTier;
  rig::Peer self(cluster, rig::replica(0));
  SwitchLink link(self.context, Interest::kAllTopics, {});
  const std::vector<std::size_t> tried = leaves_tried(link, self, 8);
  ASSERT_EQ(tried.size(), 8U);
  EXPECT_EQ(tried[0], kFirstTier);
  EXPECT_EQ(tried[1], kFirstTier + 1);
  EXPECT_LT(std::ranges::min(tried), kFirstTier);
}

}  // namespace
}  // namespace tallycast
