// The library inside somebody else's program: its signals, its forks, its temporaries and its observers.
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <set>

#include "runtime/config/cluster_file.hpp"
#include "tallycast/aggregator.hpp"
#include "tallycast/tallycast.h"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::array kSeven{Key{7}};

class Guest : public Library {
 protected:
  /// Runs `work` in a child, where a failed expectation or a hang gives a status other than 0.
  static pid_t fork_for(const std::function<void()>& work) {
    std::fflush(nullptr);
    const pid_t child = fork();
    if (child == 0) {
      alarm(30);
      EXPECT_NO_THROW(work());
      std::fflush(nullptr);
      _exit(HasFailure() ? 1 : 0);
    }
    return child;
  }
  static int status_of(pid_t child) {
    int status = -1;
    waitpid(child, &status, 0);
    return status;
  }
  static void expect_refused(const auto&... calls) {
    const auto expect = [](const auto& call) { EXPECT_THAT(call, testing::ThrowsMessage<Error>(HasSubstr("fork()"))); };
    (expect(calls), ...);
  }
};

std::set<std::filesystem::path> threads() { return {std::filesystem::directory_iterator("/proc/self/task"), {}}; }

bool blocks(const std::filesystem::path& thread, unsigned signal) {
  std::ifstream status(thread / "status");
  for (std::string word; status >> word && word != "SigBlk:";) {
  }
  std::uint64_t mask = 0;
  status >> std::hex >> mask;
  return (mask >> (signal - 1) & 1U) != 0;
}

TEST_F(Unstarted, NoThreadOfAnyRoleTakesTheProgramsSignals) {
  cluster.aggregators.resize(1);
  cluster.tuning.switch_threads = 2;
  cluster = rig::on_loopback(cluster, ports, scratch.path);
  const std::set before = threads();
  start_nodes();
  Aggregator aggregator(cluster, 0);
  aggregator.start();
  const auto replica = join(0);
  ASSERT_GT(threads().size(), before.size() + 10);
  for (const std::filesystem::path& thread : threads()) {
    for (const unsigned signal : {SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGALRM, SIGCHLD, SIGXFSZ, SIGRTMIN}) {
      EXPECT_TRUE(before.contains(thread) || blocks(thread, signal)) << thread << " takes " << signal;
    }
  }
  EXPECT_FALSE(blocks("/proc/thread-self", SIGTERM));
}

TEST_F(Guest, EveryCallInTheChildOfAForkFailsAndTheParentGoesOn) {
  auto replica = std::make_unique<Replica>(cluster, 0);
  const Variable traffic = replica->variable("traffic");
  const RatePlan plan(RateQuery{.limit = {.rate = {.packets_per_s = 1000}}});
  auto meter = std::make_unique<RateMeter>(plan, RateMeterOptions{});
  replica->observe(*meter);
  replica->start();
  ASSERT_TRUE(eventually([&] { return replica->status().ready; }));
  Adder& adder = traffic.make_adder();
  save(*replica, 7, {1, 1});
  const pid_t child = fork_for([&] {
    adder.mark(Clock::now());
    EXPECT_FALSE(adder.add(Key{7}, {1, 1}));
    EXPECT_FALSE(adder.add(std::array{Entry{Key{7}, {1, 1}}}));
    expect_refused([&] { return replica->status(); }, [&] { return replica->stop(1s); }, [&] { replica->start(); },
                   [&] { return replica->freshness(); }, [&] { replica->exclusively([] {}); },
                   [&] { return traffic.read(kSeven).has_value(); }, [&] { return traffic.publish({}); },
                   [&] { return &traffic.make_adder(); }, [&] { traffic.free_adder(adder); },
                   [&] { meter->set_plan(plan); }, [&] { return witness(0)->status(); });
    meter.reset();
    replica.reset();
    nodes.clear();
  });
  EXPECT_EQ(status_of(child), 0);
  EXPECT_TRUE(adder.add(Key{7}, {1, 1}));
  EXPECT_TRUE(eventually([&] { return total(*replica, 7) == Counts{2, 2}; }));
}

TEST_F(Guest, EveryCallFromCInTheChildOfAForkFails) {
  save_cluster(cluster, scratch.path / "cluster.toml");
  tallycast_replica* const replica = tallycast_open((scratch.path / "cluster.toml").c_str(), 0, nullptr, 0);
  tallycast_variable* const traffic = tallycast_find_variable(replica, "traffic");
  tallycast_adder* const adder = tallycast_make_adder(traffic);
  ASSERT_TRUE(eventually([&] { return tallycast_ready(replica); }));
  const pid_t child = fork_for([&] {
    EXPECT_FALSE(tallycast_add(adder, 7, 1, 1));
    EXPECT_FALSE(tallycast_ready(replica));
    EXPECT_THAT(tallycast_last_error(), HasSubstr("fork()"));
    EXPECT_GT(tallycast_problems(replica, nullptr, 0), 0);
    EXPECT_EQ(tallycast_find_variable(replica, "traffic"), nullptr);
    EXPECT_EQ(tallycast_make_adder(traffic), nullptr);
    EXPECT_THAT(
        (std::array{tallycast_publish(traffic, nullptr, 0, 1), tallycast_read(traffic, nullptr, 0, nullptr, nullptr),
                    tallycast_set_limit(traffic, 1, 1), tallycast_reload(replica), tallycast_free_adder(traffic, adder),
                    tallycast_close(replica, 1)}),
        testing::Each(TALLYCAST_ERROR));
  });
  EXPECT_EQ(status_of(child), 0);
  EXPECT_EQ(tallycast_close(replica, 30'000), TALLYCAST_OK);
}

TEST_F(Guest, APublishThatIsUnderWayAtAForkIsUnknownOnlyToTheChild) {
  const auto replica = join(0);
  std::future<PublishResult> result;
  pid_t child = 0;
  ASSERT_TRUE(eventually([&] {
    replica->exclusively([&] {
      result = publish(*replica, 7, {1, 1});
      if (result.wait_for(0s) == std::future_status::timeout) {
        child = fork_for([&] { EXPECT_EQ(result.get().outcome, Outcome::kUnknown); });
      }
    });
    return child != 0;
  }));
  EXPECT_EQ(status_of(child), 0);
  EXPECT_EQ(result.get().outcome, Outcome::kSaved);
}

TEST_F(Guest, AChildThatLivesOnKeepsNoAddressOrFolderFromANode) {
  auto replica = join(0);
  save(*replica, 7, {1, 1});
  const pid_t child = fork_for([] { raise(SIGSTOP); });
  waitpid(child, nullptr, WUNTRACED);
  replica.reset();
  witness(0).reset();
  EXPECT_NO_THROW({
    witness(0) = std::make_unique<Node>(cluster, Role::kWitness, 0);
    EXPECT_EQ(total(*join(0), 7), (Counts{1, 1}));
  });
  kill(child, SIGCONT);
  EXPECT_EQ(status_of(child), 0);
}

template <typename Holder>
constexpr bool kGivesVariable = requires { std::declval<Holder>().variable(""); };
static_assert(kGivesVariable<Replica&> && !kGivesVariable<Replica>);
static_assert(!std::is_reference_v<decltype(load_cluster("").nodes(Role::kReplica))>);

TEST_F(Guest, WhatATemporaryReadingGivesOutlivesIt) {
  const auto replica = join(0);
  const Variable traffic = replica->variable("traffic");
  save(*replica, 7, {100, 1});
  ASSERT_TRUE(eventually([&] { return total(*replica, 7) == Counts{100, 1}; }));
  const auto& by_value = traffic.read(kSeven).value().even_if_stale();
  const auto& by_arrow = traffic.read_local(kSeven)->even_if_stale();
  EXPECT_THAT(by_value, testing::ElementsAre(Counts{100, 1}));
  EXPECT_EQ(by_arrow, by_value);
  static_assert(!std::is_reference_v<decltype(traffic.read(kSeven)->freshness())>);
  static_assert(!std::is_reference_v<decltype(traffic.read(kSeven).value().freshness())>);
  static_assert(!std::is_pointer_v<decltype(traffic.read(kSeven)->if_fresh())>);
}

/// Keeps the packets of some keys by nothing but an observer's calls.
class Mirror final : public Observer {
 public:
  Mirror(Variable variable, std::vector<Key> keys) : variable_(variable), keys_(std::move(keys)) {}

  void on_applied(const AppliedUpdate& update, Time /*now*/) override { packets += update.sum.packets; }
  void on_snapshot(Time /*now*/) override {
    if (const auto reading = variable_.read_local(keys_)) {
      packets = reading->even_if_stale().front().packets + reading->even_if_stale().back().packets;
    }
  }
  void on_rollup(const AppliedRollup& rollup, Time now) override {
    if (rollup.changed) {
      on_snapshot(now);
    }
  }
  [[nodiscard]] bool works_with_sums() const override { return true; }

  std::atomic<std::uint64_t> packets = 0;

 private:
  Variable variable_;
  std::vector<Key> keys_;
};

class CatchUp : public Unstarted, public testing::WithParamInterface<std::tuple<Takes, std::size_t>> {};

TEST_P(CatchUp, AnObserverHearsOfWhatWasSavedBeforeItsReplicaStarted) {
  const auto [takes, shards] = GetParam();
  cluster.shards = static_cast<std::uint8_t>(shards);
  cluster.witnesses.resize(kWitnesses * shards);
  cluster.aggregators.resize(takes == Takes::kSums ? shards : 0);
  cluster = rig::on_loopback(cluster, ports, scratch.path);
  cluster.replicas[1].takes = takes;
  start_nodes();
  for (std::size_t id = 0; id < cluster.aggregators.size(); ++id) {
    auto aggregator = std::make_unique<Aggregator>(cluster, id);
    aggregator->start();
    nodes.push_back(std::move(aggregator));
  }
  const auto writer = join(0);
  save(*writer, 0, {1, 1});
  save(*writer, kKeys - 1, {1, 10});

  Replica reader(cluster, 1);
  Mirror mirror(reader.variable("traffic"), {Key{0}, Key{kKeys - 1}});
  reader.observe(mirror);
  reader.start();
  EXPECT_TRUE(eventually([&] { return mirror.packets == 11; }));
  save(*writer, 0, {1, 100});
  EXPECT_TRUE(eventually([&] { return mirror.packets == 111; }));
  reader.stop({});
}

INSTANTIATE_TEST_SUITE_P(, CatchUp,
                         testing::Combine(testing::Values(Takes::kUpdates, Takes::kSums), testing::Values(1, 2)));

}  // namespace
}  // namespace tallycast
