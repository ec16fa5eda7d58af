// A publish is read whole or not at all, and one that cannot be is an error.
#include <thread>

#include "protocol/exact/shards/sharded_replica.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class WholePublishes : public Unstarted, public testing::WithParamInterface<Takes> {
 protected:
  void SetUp() override {
    if (GetParam() == Takes::kSums) {
      cluster.aggregators.push_back({.address = ports.take_address()});
    }
    std::ranges::for_each(cluster.replicas, [](NodeSpec& replica) { replica.takes = GetParam(); });
    start_nodes();
  }
};

INSTANTIATE_TEST_SUITE_P(, WholePublishes, testing::Values(Takes::kUpdates, Takes::kSums),
                         [](const auto& run) { return run.param == Takes::kSums ? "Sums" : "Updates"; });

TEST_P(WholePublishes, NoReadHasAPartOfOne) {
  constexpr std::uint64_t kCalls = 30;
  const auto writer = join(0);
  const auto reader = join(1);
  std::vector<Entry> call;
  call.reserve(kKeys);
  for (std::uint32_t key = 0; key < kKeys; ++key) {
    call.push_back({Key{key}, {(std::uint64_t{key} * 0x9E37'79B9'7F4AU) >> 8U, 1}});
  }
  const std::jthread publishing([&] {
    for (std::uint64_t saved = 0; saved < kCalls; ++saved) {
      EXPECT_TRUE(
          eventually([&] { return writer->variable("traffic").publish(call).get().outcome == Outcome::kSaved; }));
    }
  });
  constexpr std::array kEnds{Key{0}, Key{kKeys / 2}, Key{kKeys - 1}};
  const Variable traffic = reader->variable("traffic");
  std::size_t torn = 0;
  std::uint64_t seen = 0;
  for (const Time limit = Clock::now() + std::chrono::minutes(2); seen < kCalls && Clock::now() < limit;) {
    for (const OptionalReading& reading : {traffic.read(kEnds), traffic.read_local(kEnds)}) {
      if (reading) {
        const auto [least, most] = std::ranges::minmax(reading->even_if_stale(), {}, &Counts::packets);
        torn += least.packets == most.packets ? 0 : 1;
        seen = std::max(seen, least.packets);
      }
    }
    std::this_thread::yield();
  }
  EXPECT_EQ(seen, kCalls);
  EXPECT_EQ(torn, 0U);
}

TEST_P(WholePublishes, ThoseThatWaitForATickHaveABound) {
  constexpr std::size_t kCalls = 512;
  const auto writer = join(0);
  const Variable traffic = writer->variable("traffic");
  const std::vector entries((ShardedReplica::kMostCalled / kCalls) - ShardedReplica::kEntriesForCall,
                            Entry{Key{1}, {1, 1}});
  std::vector<std::future<PublishResult>> taken;
  ASSERT_TRUE(eventually([&] {
    writer->exclusively([&] {
      while (taken.size() <= kCalls) {
        std::future<PublishResult> result = traffic.publish(entries);
        if (result.wait_for(Duration{}) == std::future_status::ready) {
          EXPECT_EQ(result.get().outcome, Outcome::kRefused);
          return;
        }
        taken.push_back(std::move(result));
      }
    });
    return !taken.empty();
  }));
  EXPECT_EQ(taken.size(), kCalls);
  for (std::future<PublishResult>& result : taken) {
    EXPECT_EQ(result.get().outcome, Outcome::kSaved);
  }
  save(*writer, 1, {1, 1});
  EXPECT_TRUE(eventually([&] { return total(*writer, 1).packets == (kCalls * entries.size()) + 1; }));
}

TEST_F(Unstarted, NoLongReadHasAPartOfAPublishWhileItsReplicaStops) {
  using namespace std::chrono_literals;
  std::vector<Key> keys(cluster.variables[0].keys = 100'000);
  std::ranges::generate(keys, [next = 0U]() mutable { return Key{next++}; });
  start_nodes();
  const auto writer = join(1);
  const std::jthread publishing([&](const std::stop_token& stop) {
    std::vector entries{Entry{keys.back(), {1, 1}}};
    for (std::size_t key = 0; key < 28'000; key += 7) {
      entries.push_back({keys[key], {1, 1}});
    }
    for (; !stop.stop_requested(); std::this_thread::sleep_for(300us)) {
      std::ignore = writer->variable("traffic").publish(entries);
    }
  });
  std::atomic<int> torn = 0;
  for (const Time end = Clock::now() + 4s; Clock::now() < end;) {
    const auto replica = join(0);
    std::vector<std::jthread> readers(8);
    for (std::jthread& reader : readers) {
      reader = std::jthread([&, traffic = replica->variable("traffic")](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          const OptionalReading reading = traffic.read(keys);
          torn += reading && reading->even_if_stale().front() != reading->even_if_stale().back() ? 1 : 0;
        }
      });
    }
    std::this_thread::sleep_for(30ms);
    EXPECT_TRUE(replica->variable("traffic").make_adder(2).add(Key{1}, {1, 1}));
    replica->stop(2s);
  }
  EXPECT_EQ(torn, 0);
}

TEST_F(Library, APublishOfTooManyEntriesIsAnErrorUnlessItMayBeSplit) {
  const auto writer = join(0);
  const Variable traffic = writer->variable("traffic");
  const std::vector entries(kMaxPublishEntries + 1, Entry{Key{1}, {1, 1}});
  EXPECT_THAT([&] { return traffic.publish(entries); }, ThrowsMessage<Error>(HasSubstr("at most 16384 entries")));
  std::vector<PublishPart> parts = traffic.publish_in_parts(entries);
  ASSERT_EQ(parts.size(), 2U);
  EXPECT_EQ(parts[1].entries, std::vector{kMaxPublishEntries});
  std::uint64_t saved = 0;
  for (PublishPart& part : parts) {
    saved += part.result.get().outcome == Outcome::kSaved ? part.entries.size() : 0;
  }
  EXPECT_TRUE(eventually([&] { return total(*writer, 1) == Counts{saved, saved}; }));
}

TEST_F(Library, NegativeCountsAreRefusedAndSubtractNothing) {
  const auto writer = join(0);
  const Variable traffic = writer->variable("traffic");
  Adder& adder = traffic.make_adder();
  save(*writer, 1, {1000, 1000});
  constexpr auto kNegative = static_cast<std::uint64_t>(-400);
  for (const Counts counts : {Counts{kNegative, 1}, Counts{1, kNegative}}) {
    const std::array entries{Entry{Key{1}, {1, 1}}, Entry{Key{1}, counts}};
    EXPECT_THAT([&] { return traffic.publish(entries); }, ThrowsMessage<Error>(HasSubstr("only grow")));
    EXPECT_THAT([&] { return traffic.publish_in_parts(entries); }, ThrowsMessage<Error>(HasSubstr("only grow")));
    EXPECT_FALSE(adder.add(Key{1}, counts));
    EXPECT_FALSE(adder.add(entries));
  }
  EXPECT_TRUE(writer->stop(std::chrono::minutes(1)));
  EXPECT_EQ(total(*join(1), 1), (Counts{1000, 1000}));
}

}  // namespace
}  // namespace tallycast
