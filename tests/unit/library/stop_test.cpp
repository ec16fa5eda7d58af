// Stopping a replica, and what becomes of each publish.
#include "runtime/os/test_hooks.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST_F(Library, StopSavesWhatWasAddedAndIsFinal) {
  const auto writer = join(0);
  EXPECT_TRUE(writer->variable("traffic").make_adder().add(Key{1}, {10, 1}));
  std::future<PublishResult> pending = publish(*writer, 1, {5, 1});
  ASSERT_TRUE(writer->stop(Duration::max()));
  EXPECT_EQ(pending.get().outcome, Outcome::kSaved);
  const std::uint64_t turns = writer->status().metric("turns");
  writer->start();
  EXPECT_EQ(publish(*writer, 1, {100, 1}).get().outcome, Outcome::kRefused);
  EXPECT_EQ(total(*join(1), 1), (Counts{15, 2}));
  EXPECT_EQ(writer->status().metric("turns"), turns);
  EXPECT_TRUE(writer->stop(0s));
  EXPECT_TRUE(eventually([&] { return !writer->freshness().fresh; }));
}

TEST_F(Library, ThreadsThatStopAReplicaTogetherAllWaitForTheSave) {
  const auto writer = join(0);
  EXPECT_TRUE(writer->variable("traffic").make_adder().add(Key{1}, {10, 1}));
  std::array<std::future<bool>, 4> stops;
  for (std::future<bool>& stop : stops) {
    stop = std::async(std::launch::async, [&] { return writer->stop(60s); });
  }
  for (std::future<bool>& stop : stops) {
    EXPECT_TRUE(stop.get());
  }
}

TEST_F(Unstarted, AReplicaThatNeverStartedStopsAtOnceAndSaysWhatIsUnsaved) {
  EXPECT_TRUE(Replica(cluster, 0).stop(24h));
  Replica replica(cluster, 0);
  EXPECT_TRUE(replica.variable("traffic").make_adder().add(Key{1}, {10, 1}));
  EXPECT_FALSE(replica.stop(24h));
}

TEST_F(Library, StopInAnOutageGivesUnknownAndWhatNeverLeftIsInNoTotal) {
  auto writer = join(0);
  std::uint64_t unsaved = 0;
  std::future<PublishResult> pending;
  writer->exclusively([&] {
    TestHooks::cut(*writer, true, true);
    unsaved = writer->status().metric("unsaved_bytes");
    pending = publish(*writer, 7, {70, 1});
  });
  ASSERT_TRUE(eventually([&] { return writer->status().metric("unsaved_bytes") > unsaved; }));
  EXPECT_FALSE(writer->stop(10ms));
  EXPECT_EQ(pending.get().outcome, Outcome::kUnknown);
  const auto reader = join(1);
  EXPECT_EQ(total(*reader, 7), Counts{});
  for (std::uint64_t run = 1; run <= 2; ++run) {
    writer.reset();
    writer = join(0);
    save(*writer, 7, {1, 1});
    EXPECT_TRUE(eventually([&] { return total(*reader, 7) == Counts{run, run}; }));
  }
}

TEST_F(Library, AnOutageRefusesPublishesAndCarriesAddsForward) {
  const auto writer = join(0);
  Adder& adder = writer->variable("traffic").make_adder();
  TestHooks::cut(*writer, true, true);
  // A tick may hold counts back for want of credit before the outage is known, and a call would then wait for ever.
  ASSERT_TRUE(eventually([&] {
    return adder.add(Key{3}, {1, 1}) && writer->status().metric("held_keys") > 0 &&
           writer->variable("traffic").publish({}).get().outcome == Outcome::kRefused;
  }));
  EXPECT_EQ(publish(*writer, 2, {1000, 1}).get().outcome, Outcome::kRefused);
  EXPECT_TRUE(adder.add(Key{2}, {30, 3}));
  EXPECT_FALSE(adder.add(Key{kKeys}, {30, 3}));
  TestHooks::cut(*writer, false, false);
  ASSERT_TRUE(writer->stop(60s));
  EXPECT_EQ(total(*join(1), 2), (Counts{30, 3}));
}

TEST_F(Library, AnObserverMayAddFarMoreInATickThanItsAdderHolds) {
  struct Feeder : Observer {
    void on_tick(Time /*due*/, Time /*now*/) override {
      for (; added < 1000; ++added) {
        EXPECT_TRUE(adder->add(Key{added % 3}, {100, 1}));
      }
    }
    Adder* adder = nullptr;
    std::atomic<std::uint32_t> added = 0;
  } feeder;
  Replica writer(cluster, 0);
  feeder.adder = &writer.variable("traffic").make_adder(8);
  writer.observe(feeder);
  writer.start();
  ASSERT_TRUE(eventually([&] { return feeder.added == 1000; }));
  ASSERT_TRUE(writer.stop(60s));
  EXPECT_EQ(total(*join(1), 2), (Counts{33'300, 333}));
}

TEST_F(Library, APublishMadeWhileATickIsGoingOutWaitsForTheNextTick) {
  struct Republisher : Observer {
    void on_published(const PublishedUpdate& update) override {
      if (!update.entries.empty() && !second.valid()) {
        second = publish(*replica, kKeys - 1, {1, 1});
      }
    }
    Replica* replica = nullptr;
    std::future<PublishResult> second;
  } observer;
  Replica writer(cluster, 0);
  observer.replica = &writer;
  writer.observe(observer);
  writer.start();
  ASSERT_TRUE(eventually([&] { return writer.status().ready; }));
  const std::array entries{Entry{Key{0}, {INT64_MAX, 1}}, Entry{Key{kKeys - 1}, {1, 1}}};
  const PublishResult first = writer.variable("traffic").publish(entries).get();
  EXPECT_GT(observer.second.get().acks.at(0).update, first.acks.at(1).update);
}

}  // namespace
}  // namespace tallycast
