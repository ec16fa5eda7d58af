// The public library, as an application uses it.
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST_F(Library, APublishIsAcknowledgedAndReadFreshElsewhere) {
  const auto writer = join(0);
  const auto reader = join(1);
  const std::vector<Entry> entries{{Key{1}, {1500, 1}}, {Key{kKeys - 1}, {UINT64_MAX, 7}}};
  const PublishResult result = writer->variable("traffic").publish(rig::addable(entries)).get();
  ASSERT_EQ(result.outcome, Outcome::kSaved);
  EXPECT_EQ(result.acks.size(), 2U);
  EXPECT_TRUE(
      eventually([&] { return total(*reader, 1) == Counts{1500, 1} && total(*reader, kKeys - 1).packets == 7; }));
  EXPECT_EQ(total(*reader, kKeys - 1).bytes, UINT64_MAX);
  EXPECT_TRUE(eventually([&] {
    const Freshness freshness = reader->freshness();
    return freshness.fresh && freshness.silent_publishers == std::vector<std::uint16_t>{2};
  }));
}

TEST_F(Library, AddersLoseNothingWhenTheirQueuesOverflow) {
  constexpr std::uint64_t kRounds = 50;
  const auto writer = join(0);
  {
    std::vector<std::jthread> threads;
    threads.reserve(2);
    for (int thread = 0; thread < 2; ++thread) {
      threads.emplace_back([&adder = writer->variable("traffic").make_adder(16)] {
        for (std::uint64_t add = 0; add < kRounds * kKeys; ++add) {
          EXPECT_TRUE(adder.add(static_cast<Key>(add % kKeys), {100, 1}));
        }
      });
    }
  }
  ASSERT_TRUE(writer->stop(60s));
  const auto reader = join(1);
  for (std::uint32_t key = 0; key < kKeys; ++key) {
    ASSERT_EQ(total(*reader, key), (Counts{200 * kRounds, 2 * kRounds})) << key;
  }
}

TEST_F(Library, SavedTotalsOutliveEveryNodeAndOneWitnessDisk) {
  cluster.tuning.max_silent_share = 1;
  auto writer = join(0);
  ASSERT_EQ(writer->variable("traffic").publish(std::array{Entry{Key{5}, {40, 1}}}).get().outcome, Outcome::kSaved);
  writer.reset();
  nodes.clear();
  std::filesystem::remove_all(cluster.witnesses[1].data_dir);
  std::filesystem::remove_all(cluster.replicas[0].data_dir);
  start_nodes();
  EXPECT_EQ(total(*join(0), 5), (Counts{40, 1}));
}

TEST_F(Library, APartialSubscriberReadsOnlyItsTopics) {
  const auto writer = join(0, {.topics = std::vector<Topic>{}});
  const auto reader = join(1, {.topics = {{cluster.topic_of("traffic", Key{kKeys - 1})}}});
  for (const std::uint32_t key : {0U, kKeys - 1}) {
    ASSERT_EQ(writer->variable("traffic").publish(std::array{Entry{Key{key}, {9, 1}}}).get().outcome, Outcome::kSaved);
  }
  EXPECT_TRUE(eventually([&] { return total(*reader, kKeys - 1) == Counts{9, 1}; }));
  EXPECT_THROW(total(*reader, 0), Error);
  EXPECT_THROW(total(*writer, 0), Error);
}

TEST_F(Library, NothingIsAnsweredOrAcceptedBeforeCatchingUp) {
  nodes.clear();
  Replica replica(cluster, 0);
  replica.start();
  const Variable traffic = replica.variable("traffic");
  EXPECT_FALSE(traffic.read(std::array{Key{0}}));
  EXPECT_EQ(traffic.publish(std::array{Entry{Key{0}, {1, 1}}}).get().outcome, Outcome::kRefused);
  EXPECT_THROW((void)replica.variable("other"), Error);
}

TEST_F(Library, ANodeWithAnotherKeyOrLayoutIsRefusedByName) {
  Cluster other_key = cluster;
  other_key.key = make_cluster_key();
  Cluster other_layout = cluster;
  other_layout.variables[0].schema = "another prefix list";
  Replica forger(other_key, 0);
  Replica stranger(other_layout, 1);
  forger.start();
  stranger.start();
  ASSERT_TRUE(eventually([&] {
    const NodeStatus status = nodes[0]->status();
    return status.metric("dropped_forged") > 0 && status.metric("dropped_other_layout") > 0;
  }));
  EXPECT_THAT(nodes[0]->status().problems, testing::Contains(testing::HasSubstr("Refusing replica 1, whose")));
  EXPECT_FALSE(forger.status().ready || stranger.status().ready);
}

TEST_F(Library, AWitnessRefusesAFolderOfAnotherLayout) {
  join(0);
  nodes.clear();
  cluster.variables[0].topics = 2;
  EXPECT_THROW(Node(cluster, Role::kWitness, 0), Error);
}

}  // namespace
}  // namespace tallycast
