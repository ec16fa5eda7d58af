// What a tick's frames carry when there is not room for everything.
#include "protocol/exact/replica/pending_tick.hpp"

#include <gtest/gtest.h>

#include <map>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class Ticks : public testing::Test {
 protected:
  static constexpr std::uint32_t kKeys = 20'000;

  static Cluster two_variables() {
    Cluster made = rig::small_cluster();
    made.variables = {{.name = "one", .keys = kKeys, .topics = 4}, {.name = "other", .keys = kKeys}};
    return made;
  }

  void add_all_keys(std::uint32_t variable) {
    for (std::uint32_t key = 0; key < kKeys; ++key) {
      pending.add(variable, std::array{Entry{Key{key}, {1000, 1}}});
    }
  }
  /// Ends a tick, and adds what it carries to `published`.
  std::vector<PendingTick::Piece> take() {
    now += 10ms;
    std::vector<PendingTick::Piece> pieces = pending.take(now - 10ms, now).all;
    for (const PendingTick::Piece& piece : pieces) {
      for (const Entry& entry : piece.entries) {
        published[{piece.variable, entry.key}] += entry.counts;
      }
    }
    return pieces;
  }

  Cluster cluster = two_variables();
  rig::Peer self{cluster, rig::replica(0)};
  PendingTick pending{self.context};
  Time now = rig::kStart;
  std::map<std::pair<std::uint32_t, Key>, Counts> published;
};

TEST_F(Ticks, NeverExceedTheirRoomAndDrainEveryCountOnceInFullFrames) {
  pending.prepare(3);
  add_all_keys(0);
  std::size_t frames = 0;
  for (std::size_t room = 3; !pending.empty(); pending.prepare(room = (room + 1) % 4)) {
    const std::vector<PendingTick::Piece> pieces = take();
    ASSERT_LE(pieces.size(), room);
    frames += pieces.size();
    EXPECT_TRUE(std::ranges::all_of(pieces, [this](const PendingTick::Piece& piece) {
      return piece.drained && piece.begin == rig::kStart && self.context.layout.is_catch_all(piece.topic);
    }));
  }
  EXPECT_LE(frames, kKeys / 500);
  EXPECT_EQ(published.size(), kKeys);
  EXPECT_TRUE(std::ranges::all_of(published, [](const auto& total) { return total.second == Counts{1000, 1}; }));
}

TEST_F(Ticks, CountsInOrderGoAtOnceWithNoRoomAndBehindABacklog) {
  pending.prepare(0);
  add_all_keys(0);
  pending.add_call(0, std::array{Entry{Key{kKeys - 1}, {7, 7}}});
  const std::vector<PendingTick::Piece> pieces = take();
  ASSERT_EQ(pieces.size(), 1U);
  EXPECT_FALSE(pieces.front().drained);
  EXPECT_EQ((published[{0, Key{kKeys - 1}}]), (Counts{7, 7}));
  EXPECT_EQ(pending.held(), kKeys);
}

TEST_F(Ticks, NoPieceHasPartOfACallBeforeTheEarlierOnesAreWholeInItsTopic) {
  rig::Random random(3);
  for (int tick = 0; tick < 200; ++tick) {
    pending.prepare(random.below(4));
    // Each call has keys of its own, and a later one lower keys.
    std::map<Key, std::size_t> call_of;
    std::map<std::pair<Topic, std::size_t>, std::size_t> left;
    for (std::size_t call = 0, calls = 1 + random.below(20); call < calls; ++call) {
      std::vector<Entry> entries;
      for (std::uint32_t nth = 0, size = 1 + random.wide(9), step = 1 + random.below(1000 / size); nth < size; ++nth) {
        entries.push_back({static_cast<Key>((nth * step * 20) + 19 - call), {random.wide(), 1}});
        call_of[entries.back().key] = call;
        ++left[{self.context.layout.topic_of(0, entries.back().key), call}];
      }
      pending.add_call(0, entries);
    }
    for (const PendingTick::Piece& piece : take()) {
      for (const Entry& entry : piece.entries) {
        const auto found = left.find({self.context.layout.topic_of(0, entry.key), call_of.at(entry.key)});
        if (--found->second == 0) {
          left.erase(found);
        }
      }
      for (const Entry& entry : piece.entries) {
        const Topic topic = self.context.layout.topic_of(0, entry.key);
        ASSERT_EQ(left.lower_bound({topic, 0}), left.lower_bound({topic, call_of.at(entry.key)}));
      }
    }
    ASSERT_TRUE(left.empty());
  }
}

TEST_F(Ticks, TopicsShareFramesUntilAReplicaTakesUpdates) {
  Cluster summed = cluster;
  summed.aggregators.resize(1);
  std::ranges::for_each(summed.replicas, [](NodeSpec& replica) { replica.takes = Takes::kSums; });
  rig::Peer publisher{summed, rig::replica(0)};
  PendingTick own{publisher.context};
  const auto topics = [&] {
    const std::array entries{Entry{Key{0}, {1, 1}}, Entry{Key{kKeys - 1}, {1, 1}}};
    own.prepare(4);
    own.lend(0, entries);
    std::vector<Topic> taken;
    std::ranges::transform(own.take(now, now).all, std::back_inserter(taken), &PendingTick::Piece::topic);
    return taken;
  };
  EXPECT_EQ(topics(), std::vector{publisher.context.layout.catch_all(0)});
  summed.replicas.push_back({.takes = Takes::kUpdates});
  publisher.context.set_replicas(summed.replicas);
  EXPECT_EQ(topics(), (std::vector{Topic{0}, Topic{3}}));
}

TEST_F(Ticks, SmallCallsShareAnUpdate) {
  for (std::uint32_t call = 0; call < 100; ++call) {
    pending.add_call(1, std::array{Entry{Key{100 - call}, {1500, 1}}});
  }
  EXPECT_EQ(take().size(), 1U);
}

TEST_F(Ticks, VariablesTakeTurnsAtASingleFrame) {
  std::array<int, 2> frames{};
  for (int tick = 0; tick < 10; ++tick) {
    pending.prepare(1);
    add_all_keys(0);
    pending.add(1, std::array{Entry{Key{1}, {1, 1}}});
    ++frames.at(take().at(0).variable);
  }
  EXPECT_EQ(frames, (std::array{5, 5}));
}

}  // namespace
}  // namespace tallycast
