// A replica that takes a heavy stream of updates, beside readers who take turns for it and pass it between trains.
#include <atomic>
#include <thread>

#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class HeavyTaker : public Unstarted, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::uint32_t kTopics = 50;
  static constexpr std::uint64_t kTicks = 100;

  struct Counter final : Observer {
    [[nodiscard]] bool is_prompt() const override { return prompt; }
    void on_applied(const AppliedUpdate& update, Time /*now*/) override {
      packets += update.sum.packets;
      by_readers += is_reader ? 1 : 0;
    }
    void on_snapshot(Time /*now*/) override { ++snapshots; }

    static inline thread_local bool is_reader = false;
    bool prompt = false;
    std::uint64_t packets = 0;
    std::uint64_t by_readers = 0;
    std::uint64_t snapshots = 0;
  };

  /// Each tick has an update for each topic.
  void add_in_each_tick(Replica& writer) {
    Adder& adder = writer.variable("traffic").make_adder();
    writer.before_tick([this, &adder](Time, Time) {
      if (adds && added++ < kTicks) {
        for (std::uint32_t key = 0; key < kKeys; key += kKeys / kTopics) {
          EXPECT_TRUE(adder.add(Key{key}, {1, 1}));
        }
      }
    });
  }
  /// The bound is so tight that a nap makes the answer stale.
  static void keep_reading(const Variable& traffic, const std::vector<Key>& keys, const std::stop_token& stop) {
    Counter::is_reader = true;
    for (std::uint64_t last = 0; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      const Reading reading = traffic.read(keys, 7ms).value();
      const auto& totals = reading.even_if_stale();
      ASSERT_GE(totals.front().packets, std::exchange(last, totals.front().packets));
      ASSERT_EQ(totals.back(), totals.front());
    }
  }

  std::atomic<bool> adds = false;
  std::uint64_t added = 0;
};

INSTANTIATE_TEST_SUITE_P(PromptOrNot, HeavyTaker, testing::Bool());

TEST_P(HeavyTaker, ReadersSeeTotalsGrowAndObserversSeeEachUpdateOnce) {
  cluster.variables[0].topics = kTopics;
  start_nodes();
  Counter counter;
  counter.prompt = GetParam();
  Replica taker(cluster, 0);
  taker.observe(counter);
  taker.start();
  Replica writer(cluster, 1, {std::vector<Topic>{}});
  add_in_each_tick(writer);
  writer.start();
  const auto third = join(2, {std::vector<Topic>{}});
  ASSERT_TRUE(eventually([&] { return taker.caught_up() && writer.status().ready; }));
  {
    const Variable traffic = taker.variable("traffic");
    const auto reader_of = [&](std::size_t keys) {
      return std::jthread(
          [&, keys](const std::stop_token& stop) { keep_reading(traffic, std::vector<Key>(keys), stop); });
    };
    // The last is long enough to make the totals stand still.
    const std::array readers{reader_of(1), reader_of(2), reader_of(20'000)};
    adds = true;
    ASSERT_TRUE(eventually([&] { return total(taker, kKeys - (kKeys / kTopics)).packets == kTicks; }));
  }
  EXPECT_TRUE(writer.stop(60s));
  for (std::uint32_t key = 0; key < kKeys; key += kKeys / kTopics) {
    EXPECT_TRUE(eventually([&] { return total(taker, key).packets == kTicks; })) << key;
  }
  taker.stop(60s);
  EXPECT_TRUE(counter.packets == kTicks * kTopics || counter.snapshots > 1) << counter.packets;
  EXPECT_TRUE(counter.prompt || counter.by_readers == 0);
  RecordProperty("updates_merged_by_readers", static_cast<int>(counter.by_readers));
}

}  // namespace
}  // namespace tallycast
