// The division of keys, topics and nodes among shards.
#include "protocol/exact/shards/shard_map.hpp"

#include <gmock/gmock.h>

#include <set>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Cluster sharded(std::uint32_t keys, std::uint32_t topics, std::uint8_t shards) {
  Cluster cluster = rig::small_cluster(keys, topics);
  cluster.variables.insert(cluster.variables.begin(), {"small", 7, 1, ""});
  cluster.shards = shards;
  cluster.witnesses.resize(kWitnesses * shards);
  return cluster;
}

TEST(ShardMap, EveryKeyIsInOneShardAndKeepsItsTopic) {
  rig::Random random(1);
  for (int round = 0; round < 300; ++round) {
    const auto shards = static_cast<std::uint8_t>(1 + random.below(kMaxShards));
    const auto topics = static_cast<std::uint32_t>(shards + random.below(20));
    const Cluster cluster = sharded(static_cast<std::uint32_t>(topics + random.wide(8)), topics, shards);
    const ShardMap map(cluster);
    std::vector<Layout> parts;
    std::set<Digest> digests;
    for (std::uint8_t shard = 0; shard < shards; ++shard) {
      digests.insert(parts.emplace_back(cluster.variables, shard, shards).digest());
    }
    ASSERT_EQ(digests.size(), shards);
    for (std::uint32_t variable = 0; variable < 2; ++variable) {
      for (std::uint32_t number = 0; number < cluster.variables[variable].keys; ++number) {
        const Key key{number};
        const std::uint8_t shard = map.shard_of(variable, key);
        ASSERT_TRUE(variable == 1 || shard == 0);
        const Key local = map.local_key(shard, variable, key);
        const Topic topic = parts[shard].topic_of(variable, local);
        const KeyRange range = parts[shard].keys_of(topic);
        ASSERT_TRUE(range.begin <= raw(local) && raw(local) < range.end);
        ASSERT_LE(range.end, parts[shard].variables()[variable].keys);
        ASSERT_EQ(map.whole_key(shard, variable, local), key);
        ASSERT_EQ(map.whole_topic(shard, topic), map.whole().topic_of(variable, key));
        ASSERT_EQ(map.local_topic(shard, map.whole().topic_of(variable, key)), topic);
      }
    }
    ASSERT_EQ(cluster.shard_of("traffic", Key{cluster.variables[1].keys - 1}), shards - 1);
  }
}

TEST(ShardMap, AShardSeesItsOwnNodesAndItsShareOfTheRegisters) {
  Cluster cluster = sharded(100, 3, 3);
  cluster.aggregators.resize(6);
  cluster.witnesses[7].address = "192.0.2.7:1";
  cluster.aggregators[5].address = "192.0.2.5:1";
  const Cluster view = view_of_shard(cluster, 2);
  view.validate();
  EXPECT_EQ(view.witnesses.at(1).address, "192.0.2.7:1");
  EXPECT_EQ(view.aggregators.at(5).address, "192.0.2.5:1");
  EXPECT_LE(3 * view.tuning.registers, kMaxRegisters);
  EXPECT_EQ(place_of(cluster, Role::kWitness, 7).node, rig::witness(1));
  EXPECT_EQ(rig::Peer(view, rig::witness(1)).context.status(rig::kStart).id, 7);
}

TEST(ShardMap, AFrameOfOneShardIsRefusedInAnother) {
  const Cluster cluster = sharded(100, 2, 2);
  const Buffer frame = rig::Peer(view_of_shard(cluster, 1), rig::replica(0)).update({}, {}, {});
  EXPECT_EQ(Frame::shard_of(frame), 1);
  EXPECT_TRUE(rig::Peer(view_of_shard(cluster, 1), rig::witness(0)).context.admit(rig::kSwitch, frame, rig::kStart));
  EXPECT_FALSE(rig::Peer(view_of_shard(cluster, 0), rig::witness(0)).context.admit(rig::kSwitch, frame, rig::kStart));
}

TEST(ShardMap, ClustersThatCannotBeDividedAreRefusedByName) {
  const auto expect_refusal = [](const char* cause, const auto& change) {
    Cluster cluster = sharded(100, 3, 3);
    change(cluster);
    EXPECT_THAT([&] { cluster.validate(); }, ThrowsMessage<Error>(HasSubstr(cause)));
  };
  expect_refusal("number of shards", [](Cluster& cluster) { cluster.shards = 0; });
  expect_refusal("witnesses must be 9", [](Cluster& cluster) { cluster.witnesses.resize(3); });
  expect_refusal("at least 3 topics", [](Cluster& cluster) { cluster.variables[1].topics = 2; });
  expect_refusal("registers", [](Cluster& cluster) { cluster.tuning.registers = kMinRegisters; });
  expect_refusal("serves_peers", [](Cluster& cluster) { cluster.witnesses[4].serves_peers = false; });
}

}  // namespace
}  // namespace tallycast
