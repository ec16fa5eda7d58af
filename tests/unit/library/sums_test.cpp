// Replicas that take sums, as an application uses them.
#include <thread>

#include "runtime/os/test_hooks.hpp"
#include "tallycast/aggregator.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Sums : public Unstarted {
 protected:
  Sums() {
    cluster.variables[0].keys = kManyKeys;
    cluster.aggregators.resize(aggregators.size());
    cluster = rig::on_loopback(cluster, ports, scratch.path);
    for (NodeSpec& replica : cluster.replicas) {
      replica.takes = Takes::kSums;
    }
  }

  void SetUp() override {
    start_nodes();
    for (std::size_t id = 0; id < aggregators.size(); ++id) {
      start_aggregator(id);
    }
  }
  void start_aggregator(std::size_t id) {
    aggregators.at(id) = std::make_unique<Aggregator>(cluster, id);
    aggregators.at(id)->start();
  }
  /// Nothing if the read is refused or stale.
  static std::optional<Counts> fresh(const Replica& replica, std::uint32_t key) {
    const std::optional<Reading> reading = replica.variable("traffic").read(std::array{Key{key}});
    return reading && reading->if_fresh() != nullptr ? std::optional(reading->if_fresh()->at(0)) : std::nullopt;
  }
  /// Nothing if the read is refused.
  static std::optional<Counts> own(const Replica& replica, std::uint32_t key) {
    const std::optional<Reading> reading = replica.variable("traffic").read_local(std::array{Key{key}});
    return reading ? std::optional(reading->even_if_stale()[0]) : std::nullopt;
  }

  static constexpr std::uint32_t kManyKeys = 100'000;
  std::array<std::unique_ptr<Aggregator>, 2> aggregators;
};

TEST_F(Sums, ATotalIsReadFreshAndThenReachesEveryReplicasOwnMemory) {
  const auto writer = join(0);
  const auto reader = join(1);
  save(*writer, 1, {1500, 1});
  save(*writer, kManyKeys - 1, {UINT64_MAX, 7});
  EXPECT_TRUE(eventually([&] { return fresh(*reader, 1) == Counts{1500, 1}; }));
  EXPECT_TRUE(eventually([&] { return own(*reader, kManyKeys - 1) == Counts{UINT64_MAX, 7}; }));
  save(*writer, kManyKeys - 1, {UINT64_MAX, 1});
  save(*writer, kManyKeys - 1, {5, 1});
  EXPECT_TRUE(eventually([&] { return own(*reader, kManyKeys - 1) == Counts{3, 9}; }));
  EXPECT_EQ(own(*join(2), kManyKeys - 1), (Counts{3, 9}));
}

TEST_F(Sums, ACallerNamesItsOwnFreshnessBound) {
  const auto replica = join(0);
  const auto other = join(1);
  const Variable traffic = replica->variable("traffic");
  const std::array keys{Key{1}};
  for (const auto read : {&Variable::read, &Variable::read_local}) {
    const auto is_fresh = [&](Duration max_age) {
      const std::optional<Reading> reading = (traffic.*read)(keys, max_age);
      return reading && reading->freshness().fresh;
    };
    EXPECT_TRUE(eventually([&] { return is_fresh(1h); }));
    EXPECT_FALSE(is_fresh(1ns));
    EXPECT_THAT([&] { is_fresh(0ms); }, ThrowsMessage<Error>(HasSubstr("above zero")));
  }
  // No bound makes up for the publishers that are missing.
  other->stop(0s);
  EXPECT_TRUE(eventually([&] {
    const std::optional<Reading> reading = traffic.read(keys, 1h);
    return reading && reading->freshness().age && !reading->freshness().fresh;
  }));
}

TEST_F(Sums, AProofFromBeforeItsStartDoesNotCatchAReplicaUp) {
  Replica late(cluster, 2);
  const auto writer = join(0);
  const auto other = join(1);
  // This one's proof then stands still, at a time after the replica was made.
  TestHooks::cut(*witness(0), true, true);
  std::this_thread::sleep_for(100ms);
  save(*writer, 7, {100, 1});
  const auto cut_others = [&](bool cut) {
    for (const std::size_t id : {1, 2}) {
      TestHooks::cut(*witness(id), cut, cut);
    }
  };
  late.start();
  ASSERT_TRUE(eventually([&] { return late.status().run != 0; }));
  cut_others(true);
  TestHooks::cut(*witness(0), false, false);
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(own(late, 7).value_or(Counts{100, 1}), (Counts{100, 1}));
  cut_others(false);
  EXPECT_TRUE(eventually([&] { return own(late, 7) == Counts{100, 1}; }));
}

TEST_F(Sums, ManyKeysAreReadAtOnce) {
  const auto replica = join(0);
  const auto other = join(1);
  save(*replica, kMaxReadKeys - 1, {64, 1});
  std::vector<Key> keys(kMaxReadKeys);
  std::ranges::generate(keys, [next = 0U]() mutable { return Key{next++}; });
  EXPECT_TRUE(eventually([&] {
    const std::optional<Reading> reading = other->variable("traffic").read(keys);
    return reading && reading->even_if_stale().back() == Counts{64, 1};
  }));
  keys.push_back(Key{0});
  EXPECT_TRUE(eventually([&] { return other->variable("traffic").read_local(keys).has_value(); }));
}

TEST_F(Sums, ALongReadHasWholePublishesAndKeepsItsOrderWithShortReads) {
  const auto writer = join(0);
  const auto reader = join(1);
  const Variable traffic = reader->variable("traffic");
  std::vector<Key> keys(kManyKeys);
  std::ranges::generate(keys, [next = 0U]() mutable { return Key{next++}; });
  std::atomic<std::uint64_t> given = 0;
  const std::jthread busy([&](const std::stop_token& stop) {
    const std::array ends{Entry{keys.front(), {1, 1}}, Entry{keys.back(), {1, 1}}};
    while (!stop.stop_requested()) {
      writer->variable("traffic").publish(ends).wait();
      if (const std::optional<Reading> reading = traffic.read(std::array{keys.front()})) {
        given = reading->even_if_stale()[0].packets;
      }
    }
  });
  ASSERT_TRUE(eventually([&] { return given > 0; }));
  for (const std::optional<Duration> max_age : {std::optional<Duration>(), std::optional<Duration>(1h)}) {
    std::uint64_t before = 0;
    std::optional<Reading> reading;
    ASSERT_TRUE(eventually([&] {
      before = given;
      return (reading = traffic.read(keys, max_age)).has_value();
    }));
    const std::vector<Counts>& totals = reading.value().even_if_stale();
    EXPECT_EQ(totals.front(), totals.back());
    EXPECT_GE(totals.front().packets, before);
    const std::optional<Reading> after = traffic.read(std::array{keys.back()});
    EXPECT_TRUE(!after || after->even_if_stale()[0].packets >= totals.back().packets);
    EXPECT_EQ(reading.value().freshness().age <= max_age.value_or(20ms), reading.value().freshness().fresh);
  }
}

TEST_F(Sums, ALongReadGivesNothingWhileNoRollupHasWhatAShortOneGave) {
  const auto replica = join(0);
  const auto other = join(1);
  const Variable traffic = replica->variable("traffic");
  std::vector<Key> keys(kManyKeys);
  std::ranges::generate(keys, [next = 0U]() mutable { return Key{next++}; });
  save(*replica, 7, {100, 1});
  ASSERT_TRUE(eventually([&] { return fresh(*replica, 7) == Counts{100, 1}; }));
  nodes.clear();
  // A rollup may have come just before the witnesses stopped.
  const std::optional<Reading> reading = traffic.read(keys);
  EXPECT_TRUE(!reading || (reading->even_if_stale()[7] == Counts{100, 1} && !reading->freshness().fresh));
  replica->stop({});
  other->stop({});
}

TEST_F(Sums, ALocalReadIsRefusedOnlyWhileItLacksWhatAnEarlierAnswerShowed) {
  const auto replica = join(0);
  const auto other = join(1);
  const std::array both{Entry{Key{7}, {100, 1}}, Entry{Key{8}, {100, 1}}};
  for (std::uint64_t round = 1; round <= 3; ++round) {
    const Counts total{100 * round, round};
    ASSERT_TRUE(eventually([&] { return other->variable("traffic").publish(both).get().outcome == Outcome::kSaved; }));
    ASSERT_TRUE(eventually([&] { return fresh(*replica, 9) == Counts{}; }));
    EXPECT_EQ(own(*replica, 9), Counts{}) << "that answer showed nothing new";
    ASSERT_TRUE(eventually([&] { return fresh(*replica, 7) == total; }));
    EXPECT_EQ(own(*replica, 8).value_or(total), total);
    EXPECT_EQ(own(*replica, 7).value_or(total), total);
    EXPECT_TRUE(eventually([&] { return fresh(*replica, 7) == total && own(*replica, 8) == total; }));
  }
}

TEST_F(Sums, AnyTwoWitnessesAreEnoughWithNoAggregatorAndNoAnswerGoesDown) {
  aggregators = {};
  const auto writer = join(0);
  const auto reader = join(1);
  for (std::uint64_t round = 1; round <= 4; ++round) {
    witness(round % kWitnesses).reset();
    save(*writer, 7, {100, 1});
    ASSERT_TRUE(eventually([&] {
      const std::optional<Reading> reading = reader->variable("traffic").read(std::array{Key{7}});
      EXPECT_GE(reading ? reading->even_if_stale()[0].packets : round, round - 1);
      return reading && reading->even_if_stale()[0].packets == round && own(*reader, 7) == Counts{100 * round, round};
    }));
    witness(round % kWitnesses) = std::make_unique<Node>(cluster, Role::kWitness, round % kWitnesses);
    ASSERT_TRUE(eventually([&] { return witness(round % kWitnesses)->status().ready; }));
  }
}

TEST_F(Sums, WithNoWitnessAReadIsRefusedRatherThanGoDown) {
  const auto replica = join(0);
  const auto other = join(1);
  save(*replica, 7, {100, 1});
  ASSERT_TRUE(eventually([&] { return fresh(*replica, 7) == Counts{100, 1}; }));
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    witness(id).reset();
  }
  const std::optional<Reading> reading = replica->variable("traffic").read(std::array{Key{7}});
  EXPECT_EQ(reading ? reading->even_if_stale()[0] : (Counts{100, 1}), (Counts{100, 1}));
  // This one has given no answer yet, so its own totals will do.
  const std::optional<Reading> first = other->variable("traffic").read(std::array{Key{7}});
  ASSERT_TRUE(first.has_value());
  EXPECT_GT(first->freshness().age, 20ms);
  EXPECT_FALSE(first->freshness().fresh);
}

TEST_F(Sums, TotalsConvergeWithEverySwitchDown) {
  const auto writer = join(0);
  const auto reader = join(1);
  save(*writer, 7, {100, 1});
  nodes[0].reset();
  nodes[1].reset();
  EXPECT_TRUE(eventually([&] { return own(*reader, 7) == Counts{100, 1}; }));
  EXPECT_EQ(own(*join(2), 7), (Counts{100, 1}));
}

TEST_F(Sums, AReplicaTakesSomeRollupsOrNone) {
  const auto writer = join(0, {.topics = std::vector<Topic>{}});
  const auto reader = join(1, {.topics = std::vector{Topic{3}}});
  save(*writer, 7, {100, 1});
  save(*writer, kManyKeys - 1, {200, 2});
  EXPECT_TRUE(eventually([&] { return own(*reader, kManyKeys - 1) == Counts{200, 2}; }));
  EXPECT_THROW(own(*reader, 7), Error);
  EXPECT_THROW(own(*writer, 7), Error);
  EXPECT_EQ(writer->status().metric("rollups_adopted"), 0U);
}

TEST_F(Sums, CallsThatNeedEveryUpdateAreRefused) {
  Replica replica(cluster, 0);
  Observer observer;
  EXPECT_THAT([&] { replica.observe(observer); }, ThrowsMessage<Error>(HasSubstr("takes sums")));
  EXPECT_THAT([&] { (void)replica.variable("traffic").watch(); }, ThrowsMessage<Error>(HasSubstr("takes sums")));
}

TEST_F(Sums, NoRollupIsObservedOnTheThreadThatSendsTheSignals) {
  struct Prompt final : Observer {
    [[nodiscard]] bool works_with_sums() const override { return true; }
    [[nodiscard]] bool is_prompt() const override { return true; }
    void on_rollup(const AppliedRollup& /*rollup*/, Time /*now*/) override {
      EXPECT_NE(std::this_thread::get_id(), signalling.load());
      ++rollups;
    }
    std::atomic<std::thread::id> signalling;
    std::atomic<int> rollups = 0;
  } observer;
  Replica replica(cluster, 0);
  replica.before_tick([&](Time, Time) { observer.signalling = std::this_thread::get_id(); });
  replica.observe(observer);
  replica.start();
  EXPECT_TRUE(eventually([&] { return observer.rollups >= 7; }));
  replica.stop({});
}

TEST_F(Sums, OwnTotalsGoOnWhileTheThreadThatSendsTheSignalsIsStuck) {
  const auto writer = join(1);
  std::atomic<bool> sticks = false;
  Replica replica(cluster, 0);
  replica.before_tick([&](Time, Time) { sticks.wait(true); });
  replica.start();
  save(*writer, 7, {100, 1});
  EXPECT_TRUE(eventually([&] { return own(replica, 7) == Counts{100, 1}; }));
  // By the next rollup, that thread has taken over the first one's turns.
  save(*writer, 7, {100, 1});
  EXPECT_TRUE(eventually([&] { return own(replica, 7) == Counts{200, 2}; }));
  sticks = true;
  save(*writer, 7, {100, 1});
  EXPECT_TRUE(eventually([&] { return own(replica, 7) == Counts{300, 3}; }));
  sticks = false;
  sticks.notify_all();
  replica.stop({});
}

TEST_F(Sums, AnAnswerThatAgedWhileItsReaderWasHeldUpIsAskedForAgain) {
  const auto replica = join(0);
  const auto other = join(1);
  std::atomic<int> fresh_in_a_row = 0;
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Time began = Clock::now();
      if (const bool is_fresh = fresh(*replica, 7).has_value(); Clock::now() - began >= 30ms) {
        fresh_in_a_row = is_fresh ? fresh_in_a_row + 1 : 0;
      }
    }
  });
  // The reader lets go of the lock for long only while it waits for a reply.
  EXPECT_TRUE(eventually([&] {
    replica->exclusively([] { std::this_thread::sleep_for(30ms); });
    std::this_thread::sleep_for(20ms);
    return fresh_in_a_row >= 5;
  }));
}

TEST_F(Sums, AStatusThatWaitsForTheThreadThatSendsTheSignalsHoldsUpNoReader) {
  std::atomic<bool> sticks = false;
  std::atomic<bool> is_stuck = false;
  Replica replica(cluster, 0);
  replica.before_tick([&](Time, Time) {
    is_stuck = sticks.load();
    if (is_stuck) {
      sticks.wait(true);
    }
  });
  replica.start();
  ASSERT_TRUE(eventually([&] { return replica.caught_up(); }));
  sticks = true;
  EXPECT_TRUE(eventually([&] { return is_stuck.load(); }));
  const auto status = std::async(std::launch::async, [&] { return replica.status(); });
  EXPECT_EQ(status.wait_for(50ms), std::future_status::timeout);
  const auto read = std::async(std::launch::async, [&] { return own(replica, 7); });
  EXPECT_EQ(read.wait_for(60s), std::future_status::ready);
  sticks = false;
  sticks.notify_all();
  status.wait();
  replica.stop({});
}

TEST_F(Sums, AReadThatHoldsTheReplicasLockDoesNotWait) {
  const auto replica = join(0);
  std::optional<Reading> reading;
  replica->exclusively([&] { reading = replica->variable("traffic").read(std::array{Key{7}}); });
  EXPECT_TRUE(reading.has_value());
}

}  // namespace
}  // namespace tallycast
