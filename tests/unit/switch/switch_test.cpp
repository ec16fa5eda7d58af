// A switch from the outside: datagrams in, datagrams out.
#include <gtest/gtest.h>

#include <set>

#include "protocol/fabric/switch/switch_machine.hpp"
#include "protocol/wire/digest.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::replica;

constexpr NodeId kWitness = node_id(Role::kWitness, 0);

void expect_in_order(const std::vector<Train>& trains, std::span<const Bytes> frames, std::size_t train_cost) {
  for (const Train& train : trains) {
    ASSERT_TRUE(train.datagrams() <= 64 && train.bytes.size() <= 65'507 && train.segment <= kMaxDatagram);
    std::size_t padding = train.bytes.size();
    for (Reader rest(train.bytes); !rest.rest().empty(); frames = frames.subspan(1)) {
      const Bytes datagram = rest.take(std::min(train.segment, rest.rest().size()));
      ASSERT_TRUE(!frames.empty() && std::ranges::equal(Frame::open(datagram).value().bytes(), frames.front()));
      padding -= frames.front().size();
    }
    ASSERT_LE(padding, train_cost);
  }
  ASSERT_TRUE(frames.empty());
}

TEST(Trains, CarryEveryFrameOnceInOrderWithinTheKernelsLimits) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    rig::Random random(seed);
    std::vector<Buffer> frames(random.below(300));
    const std::size_t spread = 1 + random.wide(10);
    for (Buffer& frame : frames) {
      frame = random.bytes(seed % 3 == 0 ? kHeaderBytes + kSignatureBytes + random.below(spread)
                                         : kMaxDatagram - random.below(spread));
      Frame::set_shape(frame.data(), Kind::kUpdate, frame.size());
    }
    if (seed % 2 == 0) {
      std::ranges::sort(frames, std::greater{}, &Buffer::size);
    }
    const std::vector<Bytes> views(frames.begin(), frames.end());
    const std::size_t train_cost = random.wide(14);
    ASSERT_NO_FATAL_FAILURE(expect_in_order(make_trains(views, train_cost), views, train_cost)) << seed;
  }
}

TEST(Trains, EqualFramesShareTheFewest) {
  const Buffer frame(400);
  EXPECT_EQ(make_trains(std::vector<Bytes>(128, frame), 0).size(), 2U);
}

TEST(Trains, SmallFramesAreNotPaddedIfTheyNeedATrainOfTheirOwnAnyway) {
  const Buffer large(1400);
  const Buffer small(400);
  std::vector<Bytes> frames(5, large);
  frames.resize(45, small);
  const std::vector<Train> trains = make_trains(frames, 10'000);
  ASSERT_EQ(trains.size(), 2U);
  EXPECT_EQ(trains[0].bytes.size() + trains[1].bytes.size(), (5 * 1400U) + (40 * 400U));
}

class Switch : public testing::Test {
 protected:
  static constexpr std::uint32_t kTopics = 7900;

  void subscribe(std::size_t index, Interest interest, const Buffer& groups = {}, const OwnTopicSet& own = {}) {
    rig::Peer node(cluster, replica(index));
    Hello hello{1, now.time_since_epoch().count(), subscription_for(node.context, interest, groups)};
    hello.subscription.add(own);
    // No two frames then share a datagram.
    hello.route_bytes = 0;
    machine.receive(replica(index), node.frame(hello), now);
    ASSERT_EQ(Frame(self.take().at(0).bytes).kind(), Kind::kWelcome);
  }
  void publish(std::uint32_t topic) { machine.receive(replica(0), publisher.update({}, Topic{topic}, {}), now); }
  std::vector<rig::Datagram> poll() {
    machine.poll(now += 1ms);
    machine.poll(now += timers::kLongestBatch);
    return self.take();
  }
  /// Who got which kind.
  std::multiset<std::pair<std::size_t, Kind>> deliveries() {
    std::multiset<std::pair<std::size_t, Kind>> got;
    for (const rig::Datagram& datagram : poll()) {
      got.emplace(index_of(datagram.to), Frame(datagram.bytes).kind());
    }
    return got;
  }

  using Got = std::multiset<std::pair<std::size_t, Kind>>;
  Cluster cluster = [] {
    Cluster few = rig::small_cluster(kTopics, kTopics);
    few.tuning.registers = 101;
    return few;
  }();
  rig::Peer self{cluster, rig::kSwitch};
  rig::Peer publisher{cluster, replica(0)};
  rig::Peer server{cluster, kWitness};
  Time now = rig::kStart;
  SwitchMachine machine{self.context, now};
  const Metrics& metrics = self.context.metrics;
};

TEST_F(Switch, SendsAFrameOnlyToItsSubscribers) {
  subscribe(1, Interest::kAllTopics);
  subscribe(2, Interest::kSomeTopics, {0, 0b10});
  subscribe(3, Interest::kDigestsOnly);
  publish(9);
  EXPECT_EQ(deliveries(), (Got{{1, Kind::kUpdate}, {2, Kind::kUpdate}}));
  subscribe(0, Interest::kAllTopics);
  publish(8);
  EXPECT_EQ(deliveries(), (Got{{0, Kind::kUpdate}, {1, Kind::kUpdate}}));
  EXPECT_EQ(deliveries(), Got{});
}

TEST_F(Switch, SendsRollupsToThoseWhoNameTheirTopicsAndEchoesThem) {
  subscribe(1, Interest::kDigestsOnly);
  subscribe(2, Interest::kDigestsOnly, {}, OwnTopicSet{}.set(own_index(rollup_topic(false, 3))));
  subscribe(3, Interest::kAllTopics);
  for (const bool for_catching_up : {false, true}) {
    machine.receive(kWitness, server.sign(Kind::kRollup, Buffer(16), rollup_topic(for_catching_up, 3)), now);
  }
  EXPECT_EQ(deliveries(), (Got{{0, Kind::kEcho}, {0, Kind::kEcho}, {2, Kind::kRollup}}));
  machine.receive(replica(0), publisher.sign(Kind::kRollup, Buffer(16), rollup_topic(false, 3)), now);
  machine.receive(kWitness, server.sign(Kind::kRollup, Buffer(16), kDigestTopic), now);
  EXPECT_EQ(deliveries(), Got{});
}

TEST_F(Switch, AStormOfMissesHoldsUpNoRollup) {
  subscribe(1, Interest::kDigestsOnly, {}, OwnTopicSet{}.set(0));
  subscribe(0, Interest::kAllTopics);
  for (int round = 0; round < 3; ++round) {
    for (std::uint32_t topic = 0; topic < kTopics; ++topic) {
      publish(topic);
    }
    machine.receive(kWitness, server.sign(Kind::kRollup, {}, own_topic(0)), now);
    const Got got = deliveries();
    EXPECT_EQ(got.count({1, Kind::kRollup}), 1U);
  }
  EXPECT_GT(metrics.dropped_control_plane, 0U);
}

TEST_F(Switch, APublisherHearsOnlyTheAcknowledgmentsOfItsBlock) {
  subscribe(1, Interest::kDigestsOnly);
  subscribe(2, Interest::kDigestsOnly);
  subscribe(3, Interest::kAllTopics);
  machine.receive(rig::witness(0), rig::Peer(cluster, rig::witness(0)).frame(BlockDigest{}, digest_topic_of(1)), now);
  EXPECT_EQ(deliveries(), (Got{{1, Kind::kDigest}, {3, Kind::kDigest}}));
}

TEST_F(Switch, ThreeWitnessesAcknowledgmentsShareATrain) {
  subscribe(1, Interest::kDigestsOnly);
  subscribe(2, Interest::kDigestsOnly, {}, OwnTopicSet{}.set(own_index(rollup_topic(false, 3))));
  // They wait only while pages are leaving.
  machine.receive(kWitness, server.sign(Kind::kRollup, Buffer(16), rollup_topic(false, 3)), now);
  ASSERT_EQ(deliveries().count({2, Kind::kRollup}), 1U);
  const std::uint64_t before = metrics.trains_sent;
  const Time first = now;
  for (std::size_t index = 0; index < kWitnesses; ++index, now += 500us) {
    const NodeId witness = rig::witness(index);
    machine.receive(witness, rig::Peer(cluster, witness).frame(BlockDigest{}, digest_topic_of(1)), now);
    EXPECT_EQ(machine.poll(now), first + Batches(self.context).patience());
  }
  EXPECT_EQ(deliveries().count({1, Kind::kDigest}), kWitnesses);
  EXPECT_EQ(metrics.trains_sent, before + 1);
}

TEST(Leaf, AsksTheSwitchAtOnceForWhatItsSubscribersWantAndForNoMore) {
  constexpr NodeId kLeaf = node_id(Role::kLeaf, 0);
  Cluster cluster = rig::small_cluster();
  cluster.leaves.resize(1);
  rig::Peer self(cluster, kLeaf);
  rig::Peer subscriber(cluster, replica(1));
  Time now = rig::kStart;
  SwitchMachine leaf(self.context, now);
  const auto upstream_after = [&](Interest interest) {
    const Hello hello{1, now.time_since_epoch().count(), subscription_for(subscriber.context, interest, {})};
    leaf.receive(replica(1), subscriber.frame(hello), now);
    leaf.poll(now += 1us);
    const std::vector<rig::Datagram> sent = self.take();
    const auto upstream = std::ranges::find(sent, rig::kSwitch, &rig::Datagram::to);
    return upstream == sent.end() ? Subscription{} : parse<Hello>(upstream->frame().body()).value().subscription;
  };
  const Subscription light = upstream_after(Interest::kDigestsOnly);
  EXPECT_TRUE(light.takes(digest_topic_of(1)) && !light.takes_data());
  EXPECT_TRUE(upstream_after(Interest::kAllTopics).takes_data());
  EXPECT_EQ(upstream_after(Interest::kDigestsOnly), light);
}

TEST_F(Switch, ASubscriptionLapsesUnlessItIsRenewed) {
  subscribe(0, Interest::kAllTopics);
  subscribe(1, Interest::kAllTopics);
  now += 3s;
  subscribe(0, Interest::kAllTopics);
  poll();
  publish(0);
  EXPECT_EQ(deliveries(), (Got{{0, Kind::kUpdate}}));
}

TEST_F(Switch, FramesLeaveInSequenceWithTheirSignaturesIntact) {
  subscribe(0, Interest::kAllTopics);
  rig::Random random(1);
  std::array<std::uint64_t, 3> last{};
  for (int batch = 0; batch < 20; ++batch) {
    for (int count = 0; count < 100; ++count) {
      const auto topic = static_cast<Topic>(random.below(last.size()));
      machine.receive(replica(0), publisher.sign(Kind::kUpdate, random.bytes(random.below(kMaxBody + 1)), topic), now);
    }
    for (const rig::Datagram& datagram : poll()) {
      const Frame frame = publisher.context.admit(rig::kSwitch, datagram.bytes, now).value();
      ASSERT_EQ(raw(frame.stamp().sequence), ++last.at(raw(frame.topic())));
      ASSERT_EQ(raw(frame.stamp().epoch), machine.status(now).run);
    }
  }
  EXPECT_EQ(last[0] + last[1] + last[2], 2000U);
}

TEST_F(Switch, AMissIsMappedAndStampedInTheSameTurn) {
  subscribe(0, Interest::kAllTopics);
  for (std::uint64_t sequence = 1; sequence <= 2; ++sequence) {
    publish(kTopics - 1);
    EXPECT_EQ(raw(Frame(poll().at(0).bytes).stamp().sequence), sequence);
  }
  EXPECT_EQ(metrics.topic_misses, 1U);
}

TEST_F(Switch, AStormOfMissesIsCutToTheWriteBudgetAndSparesMappedTopics) {
  constexpr std::uint64_t kMapped = 98;
  subscribe(0, Interest::kAllTopics);
  for (std::uint32_t topic = kTopics; topic-- > 0;) {
    publish(topic);
  }
  EXPECT_EQ(poll().size(), metrics.frames_stamped);
  EXPECT_EQ(metrics.topic_misses, kTopics - kMapped);
  EXPECT_EQ(metrics.frames_stamped, kMapped + metrics.evictions);
  EXPECT_TRUE(metrics.evictions > 0 && 3 * metrics.evictions <= 1000);
  EXPECT_EQ(metrics.frames_stamped + metrics.dropped_control_plane, kTopics);
  now += 1s;
  EXPECT_EQ(deliveries(), Got{});
}

TEST_F(Switch, StampsNothingInAnothersNameOrRoleOrOfAnUnknownTopic) {
  subscribe(1, Interest::kAllTopics);
  publish(self.context.layout.all_topics());
  publish(raw(kDigestTopic));
  machine.receive(replica(2), publisher.update({}, {}, {}), now);
  machine.receive(replica(0), publisher.frame(BlockDigest{}, kDigestTopic), now);
  EXPECT_EQ(deliveries(), Got{});
  EXPECT_EQ(metrics.dropped_foreign, 4U);
}

TEST_F(Switch, DropsTheTailOfABatchThatOutgrowsItsBuffer) {
  const Buffer frame = publisher.sign(Kind::kUpdate, Buffer(kMaxBody));
  constexpr std::size_t kFrames = 20'000;
  subscribe(0, Interest::kAllTopics);
  for (std::size_t count = 0; count < kFrames; ++count) {
    machine.receive(replica(0), frame, now);
  }
  poll();
  EXPECT_LE(metrics.frames_stamped * frame.size(), 22'000'000U);
  EXPECT_EQ(metrics.frames_stamped + metrics.dropped_egress, kFrames);
}

}  // namespace
}  // namespace tallycast
