// When frames leave a switch that is driven as its loop drives it.
#include <gtest/gtest.h>

#include <map>

#include "protocol/fast/signal/view.hpp"
#include "protocol/nodes/switch_pipeline.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kMeter = node_id(Role::kAggregator, 0);
constexpr NodeId kTaker = rig::replica(0);
constexpr NodeId kLight = rig::replica(1);

/// The parameters are how many replicas there are, and what they take.
class Batching : public testing::TestWithParam<std::pair<std::size_t, Takes>> {
 protected:
  Batching() {
    for (const Cluster& view : {cluster, fast_view(cluster)}) {
      contexts.emplace_back(view, rig::kSwitch, wire, Seed{});
    }
    pipeline.emplace(contexts, now);
    for (const auto& [node, interest] : {std::pair(kTaker, Interest::kAllTopics), {kLight, Interest::kDigestsOnly}}) {
      rig::Peer peer(cluster, node);
      socket.push_back({node, peer.frame(Hello{1, 0, subscription_for(peer.context, interest, {})})});
    }
    for (const auto& [node, feeds] : {std::pair(kMeter, +kSignalFeed), {kLight, kRateFeed | kRepeatFeed}}) {
      rig::Peer peer(fast_view(cluster), node);
      socket.push_back({node, peer.frame(FastHello{.feeds = static_cast<std::uint8_t>(feeds)})});
    }
    turn();
  }

  void turn() {
    for (const auto& [from, bytes, plain] : std::exchange(socket, {})) {
      pipeline->receive(from, bytes, now);
    }
    due = pipeline->poll(now);
    ++turns;
    for (const rig::Datagram& datagram : wire.take()) {
      split_trunk(datagram.bytes, [&](Bytes bytes) {
        const Frame frame = Frame::open(bytes).value();
        if (const auto found = came.find(frame.tag()); found != came.end()) {
          longest[frame.kind()] = std::max(longest[frame.kind()], now - found->second);
        }
      });
    }
  }
  void run_for(Duration span) {
    const Time end = now + span;
    while (due <= end) {
      now = due;
      turn();
    }
    now = end;
  }
  void arrive(rig::Peer& from, Kind kind, Topic topic = {}) {
    socket.push_back({from.context.self, from.sign(kind, Buffer(16), topic)});
    came[Frame(socket.back().bytes).tag()] = now;
    if (!pipeline->dozes() || kind == Kind::kRates) {
      turn();
    }
  }

  Cluster cluster = [] {
    Cluster made = rig::small_cluster(1000, 4, GetParam().first);
    made.aggregators.resize(1);
    for (NodeSpec& replica : made.replicas) {
      replica.takes = GetParam().second;
    }
    return made;
  }();
  rig::Peer wire{cluster, rig::kSwitch};
  rig::Peer publisher{cluster, kTaker};
  rig::Peer witness{cluster, rig::witness(0)};
  rig::Peer meter{fast_view(cluster), kMeter};
  std::deque<Context> contexts;
  Time now = rig::kStart;
  Time due = kNever;
  std::optional<SwitchPipeline> pipeline;
  /// Each names its sender.
  std::vector<rig::Datagram> socket;
  /// By tag.
  std::map<std::uint64_t, Time> came;
  std::map<Kind, Duration> longest;
  std::size_t turns = 0;
};

INSTANTIATE_TEST_SUITE_P(, Batching,
                         testing::Values(std::pair(4, Takes::kSums), std::pair(400, Takes::kSums),
                                         std::pair(100, Takes::kUpdates), std::pair(400, Takes::kUpdates)));

TEST_P(Batching, ARiseWaitsForNoBatchASignalForOneAndNothingForOver2500Microseconds) {
  rig::Random random(1);
  for (int count = 0; count < 3000; ++count) {
    run_for(1us * random.below(count % 100 == 0 ? 6000 : 200));
    if (const std::uint64_t draw = random.below(10); draw < 3) {
      arrive(meter, static_cast<Kind>(raw(Kind::kRates) + draw));
    } else if (draw == 3) {
      arrive(witness, Kind::kDigest, digest_topic_of(index_of(kLight)));
    } else {
      arrive(publisher, draw < 7 ? Kind::kSignal : Kind::kUpdate);
    }
  }
  run_for(10ms);
  ASSERT_EQ(longest.size(), 6U);
  for (const auto& [kind, held] : longest) {
    EXPECT_LE(held, kind == Kind::kRates ? 100us : kind == Kind::kSignal ? 1ms : 2500us) << int{raw(kind)};
  }
}

TEST_P(Batching, ABusySwitchWakesOnceForEachBatchAndAnIdleOneSleeps) {
  turns = 0;
  for (int count = 0; count < 2000; ++count) {
    arrive(publisher, count % 2 == 0 ? Kind::kSignal : Kind::kUpdate);
    run_for(50us);
  }
  EXPECT_TRUE(turns >= 100 && turns <= 200) << turns;
  run_for(10ms);
  EXPECT_FALSE(pipeline->dozes());
  EXPECT_GT(due - now, 500ms);
}

}  // namespace
}  // namespace tallycast
