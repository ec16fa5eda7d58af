// A replica that takes no updates, whose fast thread publishes and waits for nobody.
#include <atomic>
#include <thread>

#include "protocol/wire/layout.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/disk/mark_file.hpp"
#include "runtime/os/test_hooks.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class Owner : public Library {
 protected:
  void SetUp() override {
    Library::SetUp();
    cluster.replicas[0].data_dir = scratch.path / "replica";
  }
  void TearDown() override { replica->stop({}); }

  /// Starts replica 0, which counts its ticks and adds one packet to key 1 in each while `adds` is set.
  void start(bool is_observed = false, bool holds_counts = false) {
    replica = std::make_unique<Replica>(cluster, 0, ReplicaOptions{std::vector<Topic>{}, holds_counts});
    Adder& adder = replica->variable("traffic").make_adder();
    adder.mark(Clock::now());
    replica->before_tick([this, &adder](Time, Time) {
      follower.fast_thread = std::this_thread::get_id();
      ++ticks;
      added += adds && adder.add(Key{1}, {1, 1}) ? 1 : 0;
    });
    if (is_observed) {
      replica->observe(follower);
    }
    replica->start();
    ASSERT_TRUE(eventually([&] { return replica->status().ready; }));
  }
  [[nodiscard]] bool ticks_go_on() const {
    return eventually([this, before = ticks.load()] { return ticks > before + 2; });
  }

  /// Checks that its calls come one at a time and in order.
  struct Follower final : Observer {
    [[nodiscard]] bool is_prompt() const override { return prompt; }
    void on_published(const PublishedUpdate& update) override {
      EXPECT_FALSE(is_stuck);
      EXPECT_EQ(update.id.number, ++published);
      packets += update.entries.empty() ? 0 : update.entries.front().counts.packets;
    }
    void on_saved(const Ack& ack, Time /*now*/) override {
      EXPECT_FALSE(is_stuck);
      EXPECT_EQ(ack.update.number, ++saved);
      EXPECT_LE(saved, published);
    }
    void on_turn(Time /*now*/) override {
      if (sticks && std::this_thread::get_id() != fast_thread) {
        is_stuck = true;
        sticks.wait(true);
        is_stuck = false;
      }
    }
    bool prompt = false;
    std::uint64_t published = 0;
    std::uint64_t saved = 0;
    std::uint64_t packets = 0;
    std::atomic<std::thread::id> fast_thread;
    std::atomic<bool> sticks = false;
    std::atomic<bool> is_stuck = false;
  } follower;

  std::atomic<bool> adds = false;
  std::atomic<std::uint64_t> ticks = 0;
  std::atomic<std::uint64_t> added = 0;
  std::unique_ptr<Replica> replica;
};

class StuckObserver : public Owner, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(PromptOrNot, StuckObserver, testing::Bool());

TEST_P(StuckObserver, CountsAreSavedMeanwhileAndItHearsOfThemAllInOrder) {
  const auto reader = join(1);
  follower.prompt = GetParam();
  start(true);
  ASSERT_TRUE(ticks_go_on());
  follower.sticks = true;
  EXPECT_TRUE(eventually([&] { return follower.is_stuck.load(); }));
  adds = true;
  EXPECT_TRUE(eventually([&] { return total(*reader, 1).packets >= 10; }));
  follower.sticks = false;
  follower.sticks.notify_all();
  EXPECT_TRUE(ticks_go_on());
  EXPECT_TRUE(replica->stop(60s));
  EXPECT_EQ(follower.packets, added);
  EXPECT_TRUE(eventually([&] { return total(*reader, 1).packets == added; }));
}

TEST_F(Owner, TicksGoOnWhileHeldCountsMoveToOtherKeys) {
  const auto reader = join(1);
  start(false, true);
  const Variable traffic = replica->variable("traffic");
  Adder& adder = traffic.make_adder();
  adder.mark(Time{});
  for (std::uint32_t key = 0; key < kKeys; ++key) {
    EXPECT_TRUE(adder.add(Key{key}, {key, 1}));
  }
  traffic.move_held([this](Key key) {
    EXPECT_TRUE(raw(key) % 3000 != 0 || ticks_go_on());
    return Key{kKeys - 1 - raw(key)};
  });
  replica->release(0);
  EXPECT_TRUE(replica->stop(60s));
  for (std::uint32_t key = 0; key < kKeys; ++key) {
    ASSERT_TRUE(eventually([&] { return total(*reader, key) == Counts{kKeys - 1 - key, 1}; })) << key;
  }
}

TEST_F(Owner, CallsFromManyThreadsAreEachSavedOnce) {
  start();
  std::vector<std::jthread> callers(4);
  for (std::jthread& caller : callers) {
    caller = std::jthread([this] {
      for (int call = 0; call < 10; ++call) {
        save(*replica, 2, {1, 1});
      }
    });
  }
  callers.clear();
  EXPECT_TRUE(replica->stop(60s));
  EXPECT_EQ(total(*join(2), 2), (Counts{40, 40}));
}

TEST_F(Owner, ACallThatHasLeftIsUnknownAtAStopInAnOutage) {
  start();
  std::future<PublishResult> pending;
  ASSERT_TRUE(eventually([&] {
    bool is_taken = false;
    replica->exclusively([&] {
      pending = publish(*replica, 7, {70, 1});
      is_taken = pending.wait_for(0s) == std::future_status::timeout;
      TestHooks::cut(*replica, is_taken, false);
    });
    return is_taken;
  }));
  EXPECT_FALSE(replica->stop({}));
  EXPECT_EQ(pending.get().outcome, Outcome::kUnknown);
}

TEST_F(Owner, TheRegistersVotesReachTheMarkOnDisk) {
  start();
  save(*replica, 2, {1, 1});
  ASSERT_TRUE(register_of(*replica, 0).update("cell", {}, [](const Cell& /*cell*/) { return "value"; }, 60s));
  EXPECT_TRUE(eventually([&] {
    const ReplicaMark mark = MarkFile(cluster, 0, Layout(cluster.variables).digest()).mark(0);
    return mark.votes != Votes{} && mark.saved.number > 0;
  }));
}

}  // namespace
}  // namespace tallycast
