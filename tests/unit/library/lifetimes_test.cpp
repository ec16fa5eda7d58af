// What dies first, what is left empty, and what happens during a stop.
#include <thread>

#include "runtime/os/test_hooks.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

RatePlan plan() { return RatePlan({.limit = {.rate = {.packets_per_s = 50'000}, .window = 100ms}}); }

TEST_F(Library, AMeterNeedsNoCallback) {
  RateMeter meter(plan(), {});
  Replica replica(cluster, 0);
  Adder& adder = replica.variable("traffic").make_adder();
  EXPECT_THROW(replica.listen({}), Error);
  EXPECT_THROW(replica.before_tick({}), Error);
  replica.observe(meter);
  replica.start();
  EXPECT_TRUE(eventually([&] { return adder.add(Key{1}, {0, 100'000}) && meter.stats().tracks > 0; }));
  EXPECT_TRUE(replica.stop(60s));
}

TEST_F(Library, AMeterThatIsDestroyedLeavesItsReplica) {
  const auto reports = std::make_shared<std::atomic<int>>(0);
  Replica replica(cluster, 0);
  {
    RateMeter meter(plan(), {.list_every = 50ms, .on_report = [reports](const RateReport&, Time) { ++*reports; }});
    replica.observe(meter);
    EXPECT_THROW(Replica(cluster, 1).observe(meter), Error);
    replica.start();
    ASSERT_TRUE(eventually([&] { return *reports > 1; }));
  }
  EXPECT_EQ(reports.use_count(), 1);
  save(replica, 1, {1, 1});
  std::this_thread::sleep_for(100ms);
  EXPECT_TRUE(replica.stop(60s));
}

TEST_F(Library, AnOverrideThatCallsItsBaseIsStillCalledForEachTickBeforeItIsCut) {
  struct Polite : Observer {
    void on_tick(Time due, Time now) override {
      Observer::on_tick(due, now);
      EXPECT_TRUE(adder->add(Key{++ticks}, {1, 1}));
    }
    void on_published(const PublishedUpdate& update) override {
      if (!update.entries.empty() && !update.drained) {
        late += update.entries.back().key != Key{ticks} ? 1 : 0;
        ++published;
      }
    }
    Adder* adder = nullptr;
    std::uint32_t ticks = 0;
    std::atomic<int> published = 0;
    std::atomic<int> late = 0;
  } observer;
  Replica replica(cluster, 0);
  observer.adder = &replica.variable("traffic").make_adder();
  replica.observe(observer);
  replica.start();
  EXPECT_TRUE(eventually([&] { return observer.published >= 20; }));
  EXPECT_EQ(observer.late, 0);
  EXPECT_TRUE(replica.stop(60s));
}

TEST(Overrides, AreRuledOutOnlyByTheObserversOwnType) {
  struct Plain : Observer {};
  class Rated : public Plain {
    void on_rates(const RateReport& report, Time now) override { Plain::on_rates(report, now); }
  } rated;
  EXPECT_FALSE(Overrides::of(Plain{}).on_rates);
  EXPECT_FALSE(Overrides::of(rated).on_tick);
  EXPECT_TRUE(Overrides::of(rated).on_rates);
  EXPECT_TRUE(Overrides::of<Plain>(rated).on_rates);
}

TEST_F(Library, AStoppingReplicaIsSilentAndSavesWhatIsAddedMeanwhile) {
  std::atomic<bool> is_silent = false;
  RateMeter meter(plan(), {.on_report = [&](const RateReport& report, Time) {
                    if (report.coverage) {
                      is_silent = std::ranges::count(report.coverage->health.silent.named, 0) > 0;
                    }
                  }});
  Replica reader(cluster, 1);
  reader.observe(meter);
  reader.start();
  const auto writer = join(0);
  Adder& adder = writer->variable("traffic").make_adder();
  ASSERT_TRUE(eventually([&] { return adder.add(Key{2}, {1, 1}) && meter.stats().entries_seen > 0 && !is_silent; }));
  for (const std::size_t id : {0, 1}) {
    TestHooks::cut(*witness(id), true, true);
  }
  EXPECT_TRUE(adder.add(Key{1}, {10, 1}));
  std::future<bool> stopped = std::async(std::launch::async, [&] { return writer->stop(60s); });
  EXPECT_TRUE(eventually([&] { return !writer->status().ready && is_silent; }));
  EXPECT_TRUE(adder.add(Key{1}, {10, 1}));
  std::this_thread::sleep_for(100ms);
  for (const std::size_t id : {0, 1}) {
    TestHooks::cut(*witness(id), false, false);
  }
  EXPECT_TRUE(stopped.get());
  EXPECT_TRUE(eventually([&] { return total(reader, 1) == Counts{20, 2}; }));
  EXPECT_TRUE(adder.add(Key{1}, {10, 1}));
  EXPECT_FALSE(writer->stop(0s));
}

TEST_F(Library, ARetryOfRefusedCountsIsNoFlood) {
  std::atomic<bool> flagged = false;
  std::atomic<int> lists = 0;
  RateMeter meter(plan(), {.on_report = [&](const RateReport& report, Time) {
                    lists += report.coverage ? 1 : 0;
                    for (const RatePeak& peak : report.peaks) {
                      flagged = flagged || exceeds(peak.proven, peak.limit.rate);
                    }
                  }});
  Replica replica(cluster, 0);
  replica.observe(meter);
  replica.start();
  save(replica, 2, {1, 1});
  const auto cut_witnesses = [&](bool cut) {
    for (const std::size_t id : {0, 1}) {
      TestHooks::cut(*witness(id), cut, cut);
    }
  };
  const auto is_refused = [&](std::uint64_t packets, Time from = Clock::now()) {
    std::future<PublishResult> result =
        replica.variable("traffic").publish(std::array{Entry{Key{1}, {0, packets}}}, from, Clock::now());
    return result.wait_for(0s) == std::future_status::ready && result.get().outcome == Outcome::kRefused;
  };
  cut_witnesses(true);
  ASSERT_TRUE(eventually([&] { return is_refused(1); }));
  std::this_thread::sleep_for(600ms);
  cut_witnesses(false);
  // That is a third of the limit since the first refusal, and twice what one window allows.
  ASSERT_TRUE(eventually([&] { return !is_refused(10'000, Clock::now() - 600ms); }));
  save(replica, 1, {0, 10'000});
  ASSERT_TRUE(eventually([&, before = lists.load()] { return lists > before + 1; }));
  EXPECT_FALSE(flagged);
  EXPECT_TRUE(eventually([&] { return !is_refused(10'000) && flagged; }));
  EXPECT_TRUE(replica.stop(60s));
}

/// Two shards, and a replica whose meter watches key 1, which is in the first.
class Refusals : public Unstarted {
 protected:
  static constexpr Counts kFlood{0, 10'000};

  void SetUp() override {
    cluster.shards = 2;
    cluster.witnesses.resize(2 * cluster.witnesses.size());
    cluster = rig::on_loopback(cluster, ports, scratch.path);
    start_nodes();
    replica = std::make_unique<Replica>(cluster, 0);
    replica->observe(meter);
    replica->start();
    save(*replica, 2, {1, 1});
    save(*replica, kKeys - 1, {1, 1});
  }
  void cut_second_shard(bool cut) {
    for (const std::size_t id : {3, 4}) {
      TestHooks::cut(*witness(id), cut, cut);
    }
  }
  [[nodiscard]] bool is_refused(std::uint32_t key, Counts counts) const {
    std::future<PublishResult> result =
        replica->variable("traffic").publish(std::array{Entry{Key{key}, counts}}, Clock::now(), Clock::now());
    return result.wait_for(0s) == std::future_status::ready && result.get().outcome == Outcome::kRefused;
  }
  /// Has calls to the second shard refused, over long enough to thin kFlood below the limit.
  void refuse_for_a_while() {
    cut_second_shard(true);
    ASSERT_TRUE(eventually([&] { return is_refused(kKeys - 1, {1, 1}); }));
    std::this_thread::sleep_for(400ms);
    ASSERT_TRUE(eventually([&] { return is_refused(kKeys - 1, {1, 1}); }));
  }
  [[nodiscard]] bool is_flagged_soon() const {
    for (const Time end = Clock::now() + 1s; !flagged && Clock::now() < end;) {
      std::this_thread::sleep_for(1ms);
    }
    return flagged;
  }

  std::atomic<bool> flagged = false;
  std::atomic<bool> is_unheard = false;
  std::atomic<bool> is_untimed = false;
  RateMeter meter{plan(), {.on_report = [this](const RateReport& report, Time) {
                    if (report.coverage) {
                      is_unheard = std::ranges::count(report.coverage->health.silent.named, 0) > 0;
                      is_untimed = report.coverage->health.untimed.count > 0;
                    }
                    for (const RatePeak& peak : report.peaks) {
                      flagged = flagged || exceeds(peak.proven, peak.limit.rate);
                    }
                  }}};
  std::unique_ptr<Replica> replica;
};

// A busy machine may miss a flood, so each of these repeats its whole story.
TEST_F(Refusals, ThoseOfOneShardHideNoFloodInAnother) {
  EXPECT_TRUE(eventually([&] {
    refuse_for_a_while();
    return !is_refused(1, kFlood) && is_flagged_soon();
  }));
  cut_second_shard(false);
}

TEST_F(Refusals, ARetryHidesNoFloodThatAnAdderCountsBesideIt) {
  Adder& adder = replica->variable("traffic").make_adder();
  EXPECT_TRUE(eventually([&] {
    refuse_for_a_while();
    cut_second_shard(false);
    EXPECT_TRUE(eventually([&] { return !is_refused(kKeys - 1, {1, 1}); }));
    adder.mark(Clock::now());
    return adder.add(Key{1}, kFlood) && is_flagged_soon();
  }));
}

TEST_F(Refusals, AreReportedAndSoAreCallsWithNoTimes) {
  refuse_for_a_while();
  EXPECT_TRUE(eventually([&] { return is_refused(kKeys - 1, {1, 1}) && is_unheard; }));
  cut_second_shard(false);
  EXPECT_TRUE(eventually([&] { return !is_unheard && !is_untimed; }));
  EXPECT_TRUE(eventually([&] { return !publish(*replica, 1, kFlood).get().in_rates && is_untimed; }));
  EXPECT_FALSE(flagged);
}

TEST_F(Refusals, ADatedFloodIsNotTakenForARetry) {
  const std::array flood{Entry{Key{kKeys - 1}, kFlood}};
  EXPECT_TRUE(eventually([&] {
    refuse_for_a_while();
    cut_second_shard(false);
    EXPECT_TRUE(eventually([&] {
      return replica->variable("traffic").publish(flood, Clock::now(), Clock::now()).get().outcome == Outcome::kSaved;
    }));
    return is_flagged_soon();
  }));
}

TEST_F(Unstarted, APublishFromOnPublishedIntoALaterShardGetsItsTrueOutcome) {
  struct Republisher : Observer {
    void on_published(const PublishedUpdate& update) override {
      if (!update.entries.empty() && !second.valid()) {
        second = publish(*replica, kKeys - 1, {1, 1});
      }
    }
    Replica* replica = nullptr;
    std::future<PublishResult> second;
  } observer;
  cluster.shards = 2;
  cluster.witnesses.resize(2 * cluster.witnesses.size());
  cluster = rig::on_loopback(cluster, ports, scratch.path);
  start_nodes();
  Replica writer(cluster, 0);
  observer.replica = &writer;
  writer.observe(observer);
  writer.start();
  ASSERT_TRUE(eventually([&] { return writer.status().ready; }));
  save(writer, 0, {1, 1});
  EXPECT_EQ(observer.second.wait_for(60s), std::future_status::ready);
  ASSERT_TRUE(writer.stop(60s));
  // A busy machine may have it refused at once.
  EXPECT_EQ(total(*join(1), kKeys - 1).packets, observer.second.get().outcome == Outcome::kSaved ? 1 : 0);
}

TEST_F(Library, WhatAHookFetchesIsSpreadOverItsTick) {
  constexpr double kLimit = 1e7;
  std::atomic<int> lists = 0;
  std::atomic<int> over = 0;
  RateMeter meter(RatePlan({.limit = {.rate = {.packets_per_s = kLimit}, .window = kMinWindow}}),
                  {.list_every = 50ms, .on_report = [&](const RateReport& report, Time) {
                     if (report.coverage && !report.peaks.empty()) {
                       over += exceeds(report.peaks[0].proven, report.limit.rate) ? 1 : 0;
                       ++lists;
                     }
                   }});
  Replica replica(cluster, 0);
  Adder& adder = replica.variable("traffic").make_adder();
  replica.before_tick([&adder, last = Clock::now()](Time, Time now) mutable {
    const std::chrono::duration<double> passed = now - std::exchange(last, now);
    EXPECT_TRUE(adder.add(Key{1}, {0, static_cast<std::uint64_t>(0.7 * kLimit * passed.count())}));
  });
  replica.observe(meter);
  replica.start();
  ASSERT_TRUE(eventually([&] { return lists >= 20; }));
  // All in one bin, it would be over in each. The clock may still step at first.
  EXPECT_LT(over, lists / 2);
  EXPECT_TRUE(replica.stop(60s));
}

/// The parameter says whether the counts are held back by the time of the stop, or have only just been added.
class Stop : public Unstarted, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, Stop, testing::Bool());

TEST_P(Stop, OutlastsItsLimitWhileTheBacklogShrinks) {
  constexpr Duration kLimit = 4s;
  cluster.shards = 2;
  cluster.witnesses.resize(2 * cluster.witnesses.size());
  cluster = rig::on_loopback(cluster, ports, scratch.path);
  start_nodes();
  const auto replica = join(0);
  const auto cut_shard = [&](std::size_t shard, bool cut) {
    for (const std::size_t id : {0, 1, 2}) {
      TestHooks::cut(*witness((3 * shard) + id), cut, cut);
    }
  };
  cut_shard(0, true);
  cut_shard(1, true);
  Adder& adder = replica->variable("traffic").make_adder();
  if (GetParam()) {
    ASSERT_TRUE(eventually([&] {
      for (std::uint32_t key = 0; key < 1000; ++key) {
        EXPECT_TRUE(adder.add(Key{key}, {1, 1}));
      }
      return adder.add(Key{kKeys - 1}, {1, 1}) && replica->status().metric("held_keys") > 1000;
    }));
  }
  std::future<bool> stopped = std::async(std::launch::async, [&] {
    for (std::uint32_t key = 0; !GetParam() && key < 4000; ++key) {
      EXPECT_TRUE(adder.add(Key{key}, {std::uint64_t{INT64_MAX} - key, std::uint64_t{INT64_MAX} - key}));
    }
    EXPECT_TRUE(adder.add(Key{kKeys - 1}, {1, 1}));
    return replica->stop(kLimit);
  });
  ASSERT_TRUE(eventually([&] {
    const NodeStatus status = replica->status();
    return !status.ready && (GetParam() || status.metric("unsaved_bytes") > 4000);
  }));
  cut_shard(0, false);
  EXPECT_EQ(stopped.wait_for(kLimit + 100ms), std::future_status::timeout);
  cut_shard(1, false);
  EXPECT_TRUE(stopped.get());
}

TEST_F(Library, ALongReadReturnsWhenItsReplicaStops) {
  const std::vector keys(2 * kMaxReadKeys, Key{1});
  for (int round = 0; round < 100; ++round) {
    const auto replica = join(0);
    std::atomic<int> reads = 0;
    const std::jthread reader([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++reads) {
        (void)replica->variable("traffic").read_local(keys);
      }
    });
    ASSERT_TRUE(eventually([&] { return reads > 1; }));
    EXPECT_TRUE(replica->stop(60s));
    EXPECT_TRUE(eventually([&, before = reads.load()] { return reads > before; }));
  }
}

TEST_F(Library, AReplicaSaysThatMostOthersAreSilent) {
  const auto replica = join(0);
  EXPECT_TRUE(
      eventually([&] { return testing::Value(replica->status().problems, testing::Contains(HasSubstr("silent"))); }));
}

TEST_F(Unstarted, ADestructorThatLosesCountsSaysSo) {
  testing::internal::CaptureStderr();
  {
    const Replica replica(cluster, 0);
    EXPECT_TRUE(replica.variable("traffic").make_adder().add(Key{1}, {10, 1}));
  }
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("before all of its counts were saved"));
}

}  // namespace
}  // namespace tallycast
