// A cluster of three shards, through the library's public interface.
#include <set>

#include "runtime/config/cluster_file.hpp"
#include "tallycast/aggregator.hpp"
#include "tallycast/tallycast.h"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

constexpr std::uint8_t kShards = 3;
/// The first and the last key of each shard.
constexpr std::array kEdges{Key{0}, Key{4285}, Key{4286}, Key{7142}, Key{7143}, Key{9999}};

std::vector<Entry> entries_at(std::span<const Key> keys) {
  std::vector<Entry> entries;
  std::ranges::transform(keys, std::back_inserter(entries), [](Key key) { return Entry{key, {raw(key) + 1, 1}}; });
  return entries;
}

class ShardedCluster : public Unstarted {
 protected:
  ShardedCluster() {
    cluster.shards = kShards;
    cluster.variables = {{"small", 5, 1, ""}, {"traffic", kKeys, 7, ""}};
    cluster.tuning.max_silent_share = 1;
    cluster.witnesses.resize(kWitnesses * kShards);
    cluster = rig::on_loopback(cluster, ports, scratch.path);
  }
  void start(Takes takes) {
    if (takes == Takes::kSums) {
      cluster.aggregators.push_back({.address = ports.take_address()});
    }
    for (NodeSpec& replica : cluster.replicas) {
      replica.takes = takes;
    }
    start_nodes();
    for (std::size_t id = 0; id < cluster.aggregators.size(); ++id) {
      aggregators.push_back(std::make_unique<Aggregator>(cluster, id));
    }
  }
  /// Publishes entries_at() in parts, and those that are refused again.
  static PublishResult save_all(const Replica& replica, std::span<const Key> keys) {
    PublishResult all{Outcome::kSaved};
    std::vector<Entry> unsaved = entries_at(keys);
    EXPECT_TRUE(eventually([&] {
      const std::vector<Entry> sent = std::exchange(unsaved, {});
      for (PublishPart& part : replica.variable("traffic").publish_in_parts(sent)) {
        const PublishResult result = part.result.get();
        all.acks.insert(all.acks.end(), result.acks.begin(), result.acks.end());
        for (const std::size_t nth : part.entries) {
          unsaved.insert(unsaved.end(), result.outcome == Outcome::kSaved ? 0 : 1, sent[nth]);
        }
      }
      return unsaved.empty();
    }));
    return all;
  }
  /// Whether a fresh read finds that entries_at() was counted so many times.
  static bool reads(const Replica& replica, std::span<const Key> keys, std::uint64_t times) {
    return eventually([&] {
      const std::optional<Reading> reading = replica.variable("traffic").read(keys);
      return reading && reading->freshness().fresh &&
             std::ranges::equal(reading->even_if_stale(), keys, {}, {},
                                [times](Key key) { return Counts{times * (raw(key) + 1), times}; });
    });
  }
  void stop_shard_1() {
    witness(3).reset();
    witness(4).reset();
  }

  std::vector<std::unique_ptr<Aggregator>> aggregators;
};

class Shards : public ShardedCluster, public testing::WithParamInterface<Takes> {
 protected:
  void SetUp() override {
    start(GetParam());
    std::ranges::for_each(aggregators, [](const auto& aggregator) { aggregator->start(); });
  }
};

INSTANTIATE_TEST_SUITE_P(, Shards, testing::Values(Takes::kUpdates, Takes::kSums),
                         [](const auto& run) { return run.param == Takes::kSums ? "Sums" : "Updates"; });

TEST_P(Shards, APublishIsSavedInEachOfItsShardsAndReadUnderTheSameKeys) {
  const auto writer = join(0);
  const auto reader = join(1);
  std::set<Topic> acknowledged;
  for (const Ack& ack : save_all(*writer, kEdges).acks) {
    acknowledged.insert(ack.topic);
  }
  std::set<Topic> expected;
  for (std::size_t index = 0; index < kEdges.size(); ++index) {
    EXPECT_EQ(cluster.shard_of("traffic", kEdges[index]), index / 2);
    expected.insert(cluster.topic_of("traffic", kEdges[index]));
    EXPECT_TRUE(writer->variable("traffic").make_adder().add(kEdges[index], {raw(kEdges[index]) + 1, 1}));
  }
  EXPECT_EQ(acknowledged, expected);
  EXPECT_TRUE(reads(*reader, kEdges, 2));
  EXPECT_TRUE(reads(*reader, std::array{Key{1}, Key{4287}, Key{7144}}, 0));
  ASSERT_EQ(writer->variable("small").publish(std::array{Entry{Key{4}, {9, 9}}}).get().outcome, Outcome::kSaved);
  EXPECT_TRUE(eventually([&] {
    return reader->variable("small").read_local(std::array{Key{4}}).value().even_if_stale()[0] == Counts{9, 9};
  }));
  EXPECT_TRUE(writer->stop(60s));
  EXPECT_TRUE(reads(*join(2), kEdges, 2));
}

TEST_P(Shards, OneThatIsDownDelaysNoOtherAndOnlyThePartOfAPublishThatNeedsItIsRefused) {
  const auto writer = join(0);
  const auto reader = join(1);
  ASSERT_TRUE(eventually([&] { return witness(5)->status().ready; }));
  save_all(*writer, kEdges);
  stop_shard_1();
  const Variable traffic = writer->variable("traffic");
  ASSERT_TRUE(eventually(
      [&] { return traffic.publish(std::array{Entry{Key{5000}, {1, 1}}}).wait_for(0s) == std::future_status::ready; }));
  // A refusal may come from the pace, and pass. This one lasts.
  ASSERT_TRUE(eventually([&] {
    return testing::Value(writer->status().problems, Contains(HasSubstr("Shard 1: Fewer than two witnesses")));
  }));
  EXPECT_THAT([&] { return traffic.publish(entries_at(kEdges)); },
              testing::ThrowsMessage<Error>(HasSubstr("different shards")));
  std::vector<PublishPart> parts = traffic.publish_in_parts(entries_at(kEdges));
  ASSERT_EQ(parts.size(), 3U);
  EXPECT_EQ(parts[1].shard, 1);
  EXPECT_EQ(parts[1].entries, (std::vector<std::size_t>{2, 3}));
  ASSERT_EQ(parts[1].result.wait_for(0s), std::future_status::ready);
  EXPECT_EQ(parts[1].result.get().outcome, Outcome::kRefused);
  for (const std::size_t part : {0, 2}) {
    // A busy machine may have it refused for its pace.
    if (parts[part].result.get().outcome != Outcome::kSaved) {
      save_all(*writer, std::span(kEdges).subspan(2 * part, 2));
    }
  }
  EXPECT_TRUE(traffic.make_adder().add(kEdges[2], {raw(kEdges[2]) + 1, 1}));
  constexpr std::array kElsewhere{kEdges[0], kEdges[1], kEdges[4], kEdges[5]};
  EXPECT_TRUE(reads(*reader, kElsewhere, 2));
  EXPECT_TRUE(eventually([&] {
    const std::optional<Reading> reading = reader->variable("traffic").read(kEdges);
    return reading && !reading->freshness().fresh && reading->freshness().age > 500ms &&
           reading->freshness().stale_shards == std::vector<std::uint8_t>{1};
  }));

  Replica late(cluster, 2);
  late.start();
  EXPECT_TRUE(reads(late, kElsewhere, 2));
  EXPECT_TRUE(late.caught_up_in_any_shard() && !late.caught_up());
  EXPECT_FALSE(late.variable("traffic").read_local(kEdges));
  save_all(late, std::array{Key{1}});

  for (const std::size_t id : {3, 4}) {
    witness(id) = std::make_unique<Node>(cluster, Role::kWitness, id);
  }
  EXPECT_TRUE(reads(late, std::array{kEdges[2]}, 2));
  EXPECT_TRUE(reads(late, std::array{kEdges[3]}, 1));
}

TEST_P(Shards, APartialSubscriberNeedsOnlyTheShardsOfItsTopics) {
  cluster.replicas[1].serves_peers = false;
  save_all(*join(0), kEdges);
  const auto reader = join(1, {.topics = {{cluster.topic_of("traffic", kEdges[4])}}});
  EXPECT_FALSE(reader->variable("traffic").subscribed(kEdges[0]));
  stop_shard_1();
  EXPECT_TRUE(reads(*reader, std::array{kEdges[4]}, 1));
}

TEST_F(ShardedCluster, AProgramInCGetsTheOutcomeOfEachEntry) {
  start(Takes::kUpdates);
  const std::filesystem::path file = scratch.path / "cluster.toml";
  save_cluster(cluster, file);
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  const std::array<tallycast_entry, 3> entries{{{0, {1, 1}}, {5000, {1, 1}}, {1, {1, 1}}}};
  std::array<tallycast_result, 3> outcomes{};
  const auto publish = [&] {
    return tallycast_publish_in_parts(traffic, entries.data(), entries.size(), nullptr, 100, outcomes.data());
  };
  EXPECT_EQ(tallycast_publish(traffic, entries.data(), entries.size(), 100), TALLYCAST_ERROR);
  EXPECT_THAT(tallycast_last_error(), HasSubstr("different shards"));
  EXPECT_TRUE(eventually([&] { return publish() == TALLYCAST_OK; }));
  EXPECT_THAT(outcomes, testing::Each(TALLYCAST_OK));
  EXPECT_EQ(tallycast_last_acks(nullptr, 0), 2U);
  stop_shard_1();
  EXPECT_TRUE(eventually([&] {
    return publish() == TALLYCAST_UNKNOWN && outcomes == std::array{TALLYCAST_OK, TALLYCAST_REFUSED, TALLYCAST_OK};
  }));
  tallycast_close(replica, 0);
}

TEST_F(ShardedCluster, TheFoldersOfAnotherShardAreRefused) {
  start(Takes::kUpdates);
  save_all(*join(0), kEdges);
  ASSERT_TRUE(eventually([&] { return witness(0)->status().ready && witness(3)->status().ready; }));
  nodes.clear();
  std::swap(cluster.witnesses[0].data_dir, cluster.witnesses[3].data_dir);
  EXPECT_THAT([&] { Node(cluster, Role::kWitness, 3); }, testing::ThrowsMessage<Error>(HasSubstr("shards")));
}

/// Keeps the entries of each update of the traffic.
class Recorder final : public Observer {
 public:
  void on_applied(const AppliedUpdate& update, Time /*now*/) override {
    if (update.variable == 1) {
      updates.emplace_back(update.entries.begin(), update.entries.end());
    }
  }
  void on_snapshot(Time /*now*/) override { updates.clear(); }

  std::vector<std::vector<Entry>> updates;
};

TEST_F(ShardedCluster, OneWatchPassesTheMarkedKeysOfAllShards) {
  start(Takes::kUpdates);
  Recorder recorder;
  Replica reader(cluster, 1);
  Watch& watch = reader.variable("traffic").watch();
  watch.set_step(kNoEntries);
  watch.mark(kEdges.front());
  watch.mark(kEdges.back());
  reader.observe(recorder);
  reader.start();
  ASSERT_TRUE(eventually([&] { return reader.caught_up(); }));
  const auto writer = join(0);
  for (int round = 0; round < 3; ++round) {
    save_all(*writer, kEdges);
  }
  ASSERT_TRUE(reads(reader, kEdges, 3));
  reader.stop({});
  std::map<Key, int> passed;
  for (const std::vector<Entry>& entries : recorder.updates) {
    std::ranges::for_each(entries, [&](const Entry& entry) { ++passed[entry.key]; });
  }
  EXPECT_EQ(passed, (std::map<Key, int>{{kEdges.front(), 3}, {kEdges.back(), 3}}));
}

TEST_F(Library, AReplicaNeedsNoDisk) {
  cluster.replicas[0].data_dir.clear();
  rig::write_file(cluster.replicas[1].data_dir, {});
  for (const std::uint16_t id : {0, 1}) {
    const auto replica = join(id);
    save(*replica, 1, {1, 1});
    EXPECT_FALSE(std::filesystem::is_directory(cluster.replicas[id].data_dir));
  }
}

}  // namespace
}  // namespace tallycast
