#include <cstdlib>
#include <thread>

#include "runtime/config/cluster_file.hpp"
#include "tallycast/tallycast.h"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using testing::HasSubstr;

class CApi : public Unstarted {
 protected:
  CApi() { save_cluster(cluster, file); }

  std::filesystem::path file = scratch.path / "cluster.toml";
  const std::uint32_t key = 7;
  const tallycast_entry entry{key, {100, 1}};
  tallycast_counts counts{};

  /// Waits for a read that gives this result, and names just these replicas as silent.
  bool comes_to(const tallycast_variable* variable, tallycast_result result, const std::vector<std::uint16_t>& silent) {
    return eventually([&] {
      const tallycast_result given = tallycast_read(variable, &key, 1, &counts, nullptr);
      std::vector<std::uint16_t> named(tallycast_last_silent(nullptr, 0));
      tallycast_last_silent(named.data(), named.size());
      return given == result && named == silent;
    });
  }
};

TEST_F(CApi, CountsFromSeveralThreadsAndAPublishAddUp) {
  start_nodes();
  const std::unique_ptr<Replica> other = join(1);
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  ASSERT_TRUE(eventually([&] { return tallycast_ready(replica); }));
  {
    std::array<std::jthread, 2> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&, adder = tallycast_make_adder(traffic)] {
        for (int i = 0; i < 500'000; ++i) {
          tallycast_add(adder, key, 2, 1);
        }
      });
    }
  }
  ASSERT_TRUE(eventually([&] { return tallycast_publish(traffic, &entry, 1, 30'000) == TALLYCAST_OK; }));
  tallycast_freshness freshness{};
  EXPECT_TRUE(eventually([&] {
    return tallycast_read(traffic, &key, 1, &counts, &freshness) == TALLYCAST_OK && counts.packets == 1'000'001;
  }));
  EXPECT_GE(freshness.age_ns, 0);
  EXPECT_EQ(tallycast_close(replica, 30'000), TALLYCAST_OK);
  EXPECT_TRUE(eventually([&] { return total(*other, key) == Counts{2'000'100, 1'000'001}; }));
}

TEST_F(CApi, AFreedAdderLosesNothingOfTheOneTopicThatIsTaken) {
  start_nodes();
  const std::uint32_t last = kKeys - 1;
  std::uint32_t topic = 0;
  EXPECT_EQ(tallycast_topic_of(file.c_str(), "traffic", kKeys, &topic), TALLYCAST_ERROR);
  ASSERT_EQ(tallycast_topic_of(file.c_str(), "traffic", last, &topic), TALLYCAST_OK);
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, &topic, 1);
  tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  tallycast_adder* adder = nullptr;
  for (int round = 0; round < 20; ++round) {
    adder = tallycast_make_adder(traffic);
    tallycast_mark(adder, UINT64_MAX);
    tallycast_add(adder, last, 100, 1);
    ASSERT_EQ(tallycast_free_adder(traffic, adder), TALLYCAST_OK);
  }
  EXPECT_EQ(tallycast_free_adder(traffic, adder), TALLYCAST_ERROR) << "the replica no longer holds it";
  EXPECT_TRUE(eventually([&] {
    return tallycast_read(traffic, &last, 1, &counts, nullptr) != TALLYCAST_NOT_READY && counts.packets == 20;
  }));
  EXPECT_EQ(tallycast_read(traffic, &key, 1, &counts, nullptr), TALLYCAST_ERROR);
  EXPECT_EQ(tallycast_close(replica, 30'000), TALLYCAST_OK);
}

TEST_F(CApi, APublishGivesItsStamps) {
  start_nodes();
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  std::array<tallycast_ack, 2> acks{};
  for (tallycast_ack& ack : acks) {
    ASSERT_TRUE(eventually([&] { return tallycast_publish(traffic, &entry, 1, 30'000) == TALLYCAST_OK; }));
    ASSERT_EQ(tallycast_last_acks(&ack, 1), 1);
    EXPECT_THAT(ack.epoch, testing::AnyOf(nodes[0]->status().run, nodes[1]->status().run));
    EXPECT_GT(ack.sequence, 0);
  }
  EXPECT_NE(std::tie(acks[0].epoch, acks[0].topic, acks[0].sequence),
            std::tie(acks[1].epoch, acks[1].topic, acks[1].sequence));
  EXPECT_TRUE(eventually(
      [&] { return tallycast_publish_dated(traffic, &entry, 1, UINT64_MAX, UINT64_MAX, 30'000) == TALLYCAST_OK; }));
  EXPECT_EQ(tallycast_last_acks(nullptr, 0), 1);
  EXPECT_FALSE(tallycast_last_in_rates());
  EXPECT_TRUE(eventually([&] {
    const int64_t now = tallycast_now();
    return tallycast_publish_between(traffic, &entry, 1, now - 1'000'000'000, now, 30'000) == TALLYCAST_OK &&
           tallycast_last_in_rates();
  }));
  EXPECT_EQ(tallycast_publish(traffic, nullptr, 1, 10), TALLYCAST_ERROR);
  EXPECT_EQ(tallycast_last_acks(nullptr, 0), 0);
  tallycast_close(replica, 0);
}

TEST_F(CApi, ACallerNamesItsOwnFreshnessBound) {
  cluster.tuning.max_silent_share = 1;
  save_cluster(cluster, file);
  start_nodes();
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  const tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  ASSERT_TRUE(comes_to(traffic, TALLYCAST_OK, {1, 2}));
  nodes.clear();
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_EQ(tallycast_read(traffic, &key, 1, &counts, nullptr), TALLYCAST_STALE);
  for (const auto read : {&tallycast_read_within, &tallycast_read_local_within}) {
    EXPECT_EQ(read(traffic, &key, 1, 3'600'000, &counts, nullptr), TALLYCAST_OK);
    EXPECT_EQ(read(traffic, &key, 1, 50, &counts, nullptr), TALLYCAST_STALE);
    EXPECT_EQ(read(traffic, &key, 1, 0, &counts, nullptr), TALLYCAST_ERROR);
  }
  tallycast_close(replica, 0);
}

TEST_F(CApi, AReloadTakesInRetiredAndAddedReplicas) {
  Cluster earlier = cluster;
  earlier.replicas.resize(1);
  save_cluster(earlier, file);
  start_nodes();
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  const tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  EXPECT_TRUE(comes_to(traffic, TALLYCAST_OK, {}));

  save_cluster(cluster, file);
  ASSERT_EQ(tallycast_reload(replica), TALLYCAST_OK);
  EXPECT_TRUE(comes_to(traffic, TALLYCAST_STALE, {1, 2}));

  cluster.replicas[1].retired = true;
  save_cluster(cluster, file);
  ASSERT_EQ(tallycast_reload(replica), TALLYCAST_OK);
  EXPECT_TRUE(comes_to(traffic, TALLYCAST_OK, {2}));

  save_cluster(earlier, file);
  EXPECT_EQ(tallycast_reload(replica), TALLYCAST_ERROR);
  EXPECT_THAT(tallycast_last_error(), HasSubstr("retirements"));
  EXPECT_EQ(tallycast_reload(nullptr), TALLYCAST_ERROR);
  tallycast_close(replica, 0);
}

TEST_F(CApi, ARefusedReloadChangesNoAddress) {
  save_cluster(cluster, file);
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  Cluster outdated = cluster;
  outdated.replicas.pop_back();
  for (NodeSpec& witness : outdated.witnesses) {
    witness.address.replace(0, witness.address.find(':'), "127.0.0.3");
  }
  save_cluster(outdated, file);
  EXPECT_EQ(tallycast_reload(replica), TALLYCAST_ERROR);
  start_nodes();
  EXPECT_TRUE(eventually([&] { return tallycast_ready(replica); }));
  tallycast_close(replica, 0);
}

TEST_F(CApi, ReplicasThatWereAddedAndDiedAreMissedBeforeAnyReload) {
  Cluster earlier = cluster;
  earlier.replicas.resize(1);
  save_cluster(earlier, file);
  start_nodes();
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  const tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  ASSERT_TRUE(comes_to(traffic, TALLYCAST_OK, {}));
  for (const std::uint16_t id : {1, 2}) {
    const std::unique_ptr<Replica> added = join(id);
    save(*added, key, {100, 1});
  }
  EXPECT_TRUE(comes_to(traffic, TALLYCAST_STALE, {1, 2}));
  tallycast_close(replica, 0);
}

TEST_F(CApi, APublishThatIsNotSavedInTimeSaysThatItEnteredTheRates) {
  start_nodes();
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  EXPECT_TRUE(eventually([&] {
    const int64_t now = tallycast_now();
    return tallycast_publish_between(traffic, &entry, 1, now - 1'000'000'000, now, 0) == TALLYCAST_UNKNOWN &&
           tallycast_last_in_rates();
  }));
  tallycast_close(replica, 0);
}

TEST_F(CApi, WithNoClusterItRefusesAndSaysWhy) {
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  EXPECT_EQ(tallycast_read_local(traffic, &key, 1, &counts, nullptr), TALLYCAST_NOT_READY);
  EXPECT_EQ(tallycast_publish(traffic, &entry, 1, 10), TALLYCAST_REFUSED);
  std::array<char, 8> text{};
  EXPECT_GT(tallycast_problems(replica, text.data(), text.size()), text.size());
  EXPECT_EQ(std::string_view(text.data()).size(), text.size() - 1);
  EXPECT_TRUE(tallycast_add(tallycast_make_adder(traffic), key, 1, 1));
  EXPECT_EQ(tallycast_close(replica, 10), TALLYCAST_UNKNOWN);
}

TEST(CApiDeathTest, CallsWorkInAHandlerAtExit) {
  const auto call_at_exit = [] {
    tallycast_open(std::string(200, 'a').c_str(), 0, nullptr, 0);
    const int failed = std::atexit([] {
      const std::string cause = tallycast_last_error();
      tallycast_open("absent.toml", 0, nullptr, 0);
      const bool is_sound = cause.empty() || cause.find("aaa") != std::string::npos;
      std::_Exit(is_sound && std::string(tallycast_last_error()).find("absent.toml") != std::string::npos ? 0 : 1);
    });
    std::exit(2 + failed);  // NOLINT(concurrency-mt-unsafe): the process has one thread.
  };
  EXPECT_EXIT(call_at_exit(), testing::ExitedWithCode(0), "");
}

TEST_F(CApi, BadArgumentsGiveACauseAndNoException) {
  EXPECT_EQ(tallycast_open("absent.toml", 0, nullptr, 0), nullptr);
  EXPECT_THAT(tallycast_last_error(), HasSubstr("absent.toml"));
  tallycast_replica* const replica = tallycast_open(file.c_str(), 0, nullptr, 0);
  EXPECT_EQ(tallycast_make_adder(tallycast_find_variable(replica, "other")), nullptr);
  tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  const std::uint32_t past = tallycast_keys(traffic);
  EXPECT_FALSE(tallycast_add(tallycast_make_adder(traffic), past, 1, 1));
  EXPECT_EQ(tallycast_read(traffic, &past, 1, &counts, nullptr), TALLYCAST_ERROR);
  EXPECT_THAT(tallycast_last_error(), HasSubstr("out of range"));
  EXPECT_EQ(tallycast_read(traffic, &key, 1, nullptr, nullptr), TALLYCAST_ERROR);
  EXPECT_EQ(tallycast_set_limit(traffic, -1, 0), TALLYCAST_ERROR);
  tallycast_close(replica, 0);
}

}  // namespace
}  // namespace tallycast
