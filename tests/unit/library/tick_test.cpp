// What a tick waits for, how its counts are dated, and the order of calls within it.
#include <sys/resource.h>

#include <atomic>
#include <numeric>
#include <thread>

#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Key kVictim{7};
constexpr Key kWitnessOfFlags{8};
constexpr std::uint64_t kPacketsPerMs = 1000;

/// Replica 1 meters, and the tests add at replica 0.
class Dates : public Library {
 protected:
  void SetUp() override {
    Library::SetUp();
    watcher = std::make_unique<Replica>(cluster, 1);
    watcher->observe(meter);
    watcher->start();
    ASSERT_TRUE(eventually([&] { return watcher->status().ready; }));
  }
  void TearDown() override { watcher->stop({}); }

  /// Adds a flood until it is flagged. The meter has then seen all that was added before.
  void await_meter(Adder& adder) {
    seen_witness = false;
    ASSERT_TRUE(eventually([&] {
      adder.mark(Clock::now());
      return adder.add(kWitnessOfFlags, {0, 1000 * kPacketsPerMs}) && seen_witness;
    }));
  }

  static std::future<PublishResult> publish_now(const Replica& replica, Counts counts) {
    const Time now = Clock::now();
    return replica.variable("traffic").publish(std::array{Entry{kVictim, counts}}, now, now);
  }

  std::atomic<bool> flagged = false;
  std::atomic<bool> seen_witness = false;
  std::atomic<Duration> longest_interval{};
  RateMeter meter{RatePlan({.limit = {.rate = {.packets_per_s = 1000 * kPacketsPerMs}}}),
                  {.on_report = [this](const RateReport& report, Time) {
                    if (report.coverage) {
                      longest_interval = report.coverage->health.interval;
                    }
                    for (const RatePeak& peak : report.peaks) {
                      if (exceeds(peak.proven, peak.limit.rate)) {
                        (key_of(peak.subject) == kVictim ? flagged : seen_witness) = true;
                      }
                    }
                  }}};
  std::unique_ptr<Replica> watcher;
};

TEST_F(Dates, ABacklogIsJudgedByItsMarksAndAllOfItIsInTheTotals) {
  const auto replica = join(0);
  // The queue is too short for the backlog.
  for (const std::size_t queue : {1024, 16}) {
    Adder& adder = replica->variable("traffic").make_adder(queue);
    Adder& other = replica->variable("traffic").make_adder();
    await_meter(other);
    std::this_thread::sleep_for(250ms);
    const Time now = Clock::now();
    for (Duration ago = 200ms; ago > 0ms; ago -= 1ms) {
      adder.mark(now - ago);
      EXPECT_TRUE(adder.add(kVictim, {1, kPacketsPerMs * 8 / 10}));
    }
    adder.mark(Time{});
    other.mark(Time{});
    EXPECT_TRUE(other.add(kVictim, {1, 1000 * kPacketsPerMs}));
    await_meter(other);
  }
  EXPECT_FALSE(flagged);
  EXPECT_TRUE(eventually([&] { return total(*watcher, raw(kVictim)).bytes == 402; }));
}

TEST_F(Dates, WhatOverflowsIsNotLaidOnTrafficThatPassedBetweenItsMarks) {
  const auto replica = join(0);
  Adder& small = replica->variable("traffic").make_adder(2);
  Adder& other = replica->variable("traffic").make_adder();
  await_meter(other);
  std::this_thread::sleep_for(250ms);
  const Time now = Clock::now();
  for (Duration ago = 36ms; ago > 0ms; ago -= 1ms) {
    Adder& adder = ago > 2ms && ago < 20ms ? other : small;
    adder.mark(now - ago);
    EXPECT_TRUE(adder.add(kVictim, {1, kPacketsPerMs * 9 / 10}));
  }
  std::this_thread::sleep_for(50ms);
  await_meter(other);
  EXPECT_FALSE(flagged);
}

// A busy machine may miss a flood, so they come again and again.
TEST_F(Dates, TheWeakestFloodIsFlaggedThoughAHookFetchesItWithNoMarks) {
  Replica replica(cluster, 0);
  Adder& adder = replica.variable("traffic").make_adder();
  const auto passed_by = [start = Clock::now()](Time time) {
    const Duration flooded = ((time - start) / 101ms * 30ms) + std::min<Duration>((time - start) % 101ms, 30ms);
    return static_cast<std::uint64_t>(1.15 * kPacketsPerMs * flooded / 1ms);
  };
  replica.before_tick([&, fetched = std::optional<std::uint64_t>()](Time, Time now) mutable {
    const std::uint64_t packets = passed_by(now);
    EXPECT_TRUE(adder.add(kVictim, {0, packets - std::exchange(fetched, packets).value_or(packets)}));
  });
  replica.start();
  EXPECT_TRUE(eventually([&] { return flagged.load(); }));
  replica.stop({});
}

TEST_F(Dates, AHooksBacklogTakesBoundedMemoryAndIsAllCounted) {
  const auto peak_kib = [] {
    rusage used{};
    ::getrusage(RUSAGE_SELF, &used);
    return used.ru_maxrss;
  };
  Replica replica(cluster, 0);
  const Variable traffic = replica.variable("traffic");
  Adder& adder = traffic.make_adder();
  std::atomic<std::uint64_t> backlog = 0;
  replica.before_tick([&](Time, Time) {
    for (std::uint64_t left = backlog.exchange(0); left > 0; --left) {
      EXPECT_TRUE(adder.add(kVictim, {1, 1}));
    }
  });
  replica.start();
  auto add_at_once = [&, total = std::uint64_t{0}](std::uint64_t adds) mutable {
    backlog = adds;
    total += adds;
    return eventually([&] {
      const std::optional<Reading> reading = traffic.read(std::array{kVictim});
      return reading && reading->even_if_stale().at(0).packets == total;
    });
  };
  ASSERT_TRUE(add_at_once(1'000'000));
  const auto before = peak_kib();
  ASSERT_TRUE(add_at_once(5'000'000));
  EXPECT_LT(peak_kib() - before, 64 * 1024);
  replica.stop({});
}

TEST_F(Dates, AMarkThatThinsShortFloodsIsReported) {
  const auto replica = join(0);
  Adder& adder = replica->variable("traffic").make_adder();
  await_meter(adder);
  EXPECT_TRUE(eventually([&] {
    const Time now = Clock::now();
    adder.mark(now - 35ms, now);
    return adder.add(kVictim, {1, 1}) && longest_interval.load() >= 30ms;
  }));
}

TEST_F(Dates, AnObserverThatAddsAtEachTickIsDatedByAllOfIt) {
  struct Lumps final : Observer {
    void on_tick(Time /*due*/, Time /*now*/) override {
      // Every fourth tick is late, and so has more.
      std::this_thread::sleep_for(++ticks % 4 == 0 ? 8ms : 0ms);
      const Time now = Clock::now();
      EXPECT_TRUE(
          adder->add(kVictim, {0, static_cast<std::uint64_t>((now - std::exchange(last, now)) / 1us) * 6 / 10}));
    }
    Adder* adder = nullptr;
    Time last = Clock::now();
    std::atomic<int> ticks = 0;
  } lumps;
  Replica replica(cluster, 0);
  lumps.adder = &replica.variable("traffic").make_adder();
  lumps.last = Clock::now();
  replica.observe(lumps);
  replica.start();
  EXPECT_TRUE(eventually([&] { return lumps.ticks > 60; }));
  await_meter(replica.variable("traffic").make_adder());
  EXPECT_FALSE(flagged);
  replica.stop({});
}

TEST_F(Dates, SignalsLeaveWhileTheFirstThreadIsStuckAndItsCountsAreKept) {
  struct Stuck final : Observer {
    void on_turn(Time /*now*/) override {
      for (is_stuck = sticks.load(); sticks;) {
        std::this_thread::sleep_for(1ms);
      }
    }
    std::atomic<bool> sticks = false;
    std::atomic<bool> is_stuck = false;
  } stuck;
  Replica replica(cluster, 0);
  Adder& adder = replica.variable("traffic").make_adder();
  std::atomic<std::uint64_t> ticks = 0;
  replica.before_tick([&](Time, Time now) {
    adder.mark(now);
    // It is read once, so that a tick adds to every key or to none.
    if (stuck.is_stuck) {
      for (std::uint32_t key = 0; key < kKeys; ++key) {
        EXPECT_TRUE(adder.add(Key{key}, {1, Key{key} == kVictim ? 1000 * kPacketsPerMs : 0}));
      }
      ++ticks;
    }
  });
  replica.observe(stuck);
  replica.start();
  EXPECT_TRUE(eventually([&] { return replica.status().ready; }));
  save(replica, 0, {});
  stuck.sticks = true;
  // That is more than the queue between the threads holds.
  EXPECT_TRUE(eventually([&] { return flagged && ticks > 30; }));
  stuck.sticks = false;
  EXPECT_TRUE(eventually([&] { return !stuck.is_stuck; }));
  EXPECT_TRUE(replica.stop(60s));
  for (std::uint32_t key = 0; key < kKeys; ++key) {
    ASSERT_TRUE(eventually([&] { return total(*watcher, key).bytes == ticks; }))
        << "key " << key << " has " << total(*watcher, key).bytes << " of " << ticks;
  }
}

TEST_F(Dates, ARefusedPublishIsInNoRateAndAnAcceptedOneIs) {
  const auto replica = join(0);
  Adder& adder = replica->variable("traffic").make_adder();
  const Counts flood{0, 1000 * kPacketsPerMs};
  EXPECT_TRUE(eventually([&] { return publish_now(*replica, flood).get().outcome == Outcome::kSaved && flagged; }));
  nodes.resize(cluster.switches.size());
  const auto is_refused = [&](Counts counts) {
    return publish_now(*replica, counts).wait_for(0s) == std::future_status::ready;
  };
  ASSERT_TRUE(eventually([&] { return replica->status().problems.size() == 1 && is_refused({}); }));
  std::this_thread::sleep_for(1500ms);
  flagged = false;
  for (int call = 0; call < 10; ++call) {
    ASSERT_TRUE(is_refused(flood));
  }
  await_meter(adder);
  EXPECT_FALSE(flagged);
  replica->stop({});
}

TEST_F(Library, ALaterPublishOfALowerKeyIsAppliedAfterALargeOne) {
  struct Order final : Observer {
    void on_applied(const AppliedUpdate& update, Time /*now*/) override {
      for (const Entry& entry : update.entries) {
        (entry.key == Key{0} ? small : large) += entry.counts.packets;
      }
      overtaken = overtaken || small * 2000 > large;
    }
    std::atomic<std::uint64_t> small = 0;
    std::atomic<std::uint64_t> large = 0;
    std::atomic<bool> overtaken = false;
  } order;
  Replica reader(cluster, 1);
  reader.observe(order);
  reader.start();
  ASSERT_TRUE(eventually([&] { return reader.status().ready; }));
  const auto writer = join(0);
  std::vector<Entry> large;
  for (std::uint32_t key = 1; key <= 2000; ++key) {
    large.push_back({Key{key}, {std::uint64_t{key} * 1000, 1}});
  }
  EXPECT_TRUE(eventually([&] {
    std::future<PublishResult> first = writer->variable("traffic").publish(large);
    if (first.wait_for(0s) != std::future_status::ready) {
      publish(*writer, 0, {1, 1}).wait();
    }
    return order.small >= 20;
  }));
  EXPECT_FALSE(order.overtaken);
  reader.stop({});
}

TEST_F(Library, ALongReadIsOfOneInstantHasTheAgeOfItsReturnAndLetsTicksPass) {
  struct Ticks final : Observer {
    void on_published(const PublishedUpdate& /*update*/) override { ++published; }
    std::atomic<std::uint64_t> published = 0;
  } ticks;
  Replica replica(cluster, 0);
  const Variable traffic = replica.variable("traffic");
  Adder& adder = traffic.make_adder();
  replica.before_tick([&](Time, Time) { EXPECT_TRUE(adder.add(Key{0}, {1, 1})); });
  replica.observe(ticks);
  replica.start();
  ASSERT_TRUE(eventually([&] { return replica.status().ready; }));
  // The reads grow until one takes many ticks.
  std::vector<Key> keys(1U << 17U);
  EXPECT_TRUE(eventually([&] {
    const std::uint64_t published = ticks.published;
    const Time began = Clock::now();
    const Reading reading = traffic.read(keys).value();
    EXPECT_EQ(reading.even_if_stale().back(), reading.even_if_stale().front());
    const bool took_long = reading.at() - began > 150ms;
    keys.resize(took_long ? keys.size() : std::min<std::size_t>(2 * keys.size(), 1U << 25U));
    return took_long && !reading.freshness().fresh && reading.freshness().age > 60ms &&
           ticks.published - published >= static_cast<std::uint64_t>((reading.at() - began) / 15ms);
  }));
  EXPECT_TRUE(replica.stop(60s));
}

}  // namespace
}  // namespace tallycast
