// Sockets, trains and the egress buffer, on loopback.
#include "runtime/net/udp.hpp"

#include <gmock/gmock.h>

#include "runtime/net/egress.hpp"
#include "unit/runtime/own_network.hpp"
#include "unit/runtime/support.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using rig::kSwitch;
using rig::replica;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Wherever a datagram starts in them, it is not steered to the fast lane's socket.
Buffer noise(rig::Random& random, std::size_t size) {
  Buffer bytes = random.bytes(size);
  std::ranges::for_each(bytes, [](std::uint8_t& byte) { byte %= raw(Kind::kSignal); });
  return bytes;
}

/// Waits for `count` datagrams from the switch.
std::vector<Buffer> receive(const Socket& socket, std::size_t count) {
  Inbox inbox(socket);
  std::vector<Buffer> got;
  EXPECT_TRUE(rig::eventually([&] {
    for (const Delivery& delivery : inbox.receive()) {
      EXPECT_EQ(delivery.from, kSwitch);
      delivery.for_each([&](Bytes datagram) { got.emplace_back(datagram.begin(), datagram.end()); });
    }
    return got.size() >= count;
  }));
  return got;
}

/// Sends runs of equal datagrams, in amounts that the smallest socket buffer holds.
void expect_datagrams_arrive_whole(const Socket& from, const Socket& to) {
  rig::Random random(1);
  Outbox outbox(from);
  for (const std::size_t size : {std::size_t{1}, kFixedBytes, std::size_t{700}, kMaxDatagram}) {
    std::vector<Buffer> sent(size < 100 ? 70 : 46);
    std::ranges::generate(sent, [&] { return noise(random, size); });
    sent.push_back(noise(random, 1 + random.below(size)));
    sent.push_back(noise(random, size));
    for (const Buffer& datagram : sent) {
      outbox.add(replica(0), datagram);
    }
    ASSERT_EQ(outbox.flush(), 0U) << size;
    ASSERT_EQ(receive(to, sent.size()), sent) << size;
  }
}

class Udp : public testing::Test {
 protected:
  process::Ports ports;
  Cluster cluster = rig::on_loopback(rig::small_cluster(), ports);
  Socket sender{cluster, kSwitch};
  Socket receiver{cluster, replica(0)};
};

TEST_F(Udp, AWitnessWithALongRingAsksForALargerBuffer) {
  cluster.tuning.witness_retain_bytes = std::size_t{512} << 20U;
  const Socket witness(cluster, node_id(Role::kWitness, 0));
  // The kernel may grant less, but no less than it does on being asked here.
  const int wanted = 96 << 20;
  const std::size_t granted = witness.buffer_bytes(SO_RCVBUF);
  for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE}) {
    setsockopt(witness.fd(), SOL_SOCKET, option, &wanted, sizeof wanted);
  }
  EXPECT_EQ(granted, witness.buffer_bytes(SO_RCVBUF));
}

TEST_F(Udp, DatagramsKeepTheirBoundariesAndOrder) { expect_datagrams_arrive_whole(sender, receiver); }

/// What a replica sends to the switch.
class Uplink : public Udp {
 protected:
  using Sizes = std::vector<std::size_t>;

  void add(Kind kind, std::size_t size, NodeId to = kSwitch) {
    Buffer frame = random.bytes(size);
    Frame::set_shape(frame.data(), kind, size);
    frame[0] = kWireVersion;
    if (to == kSwitch) {
      unseen.push_back(frame);
    }
    outbox.add(to, frame);
  }
  /// The datagrams of each of so many trains. Their frames must be whole, and those of one kind in order.
  std::vector<Sizes> take(Queue queue, std::size_t count = 1) {
    std::vector<Sizes> trains;
    EXPECT_EQ(outbox.flush(), 0U);
    EXPECT_TRUE(rig::eventually([&] {
      for (const Delivery& delivery : inbox.receive(queue)) {
        trains.emplace_back();
        delivery.for_each([&](Bytes datagram) {
          trains.back().push_back(datagram.size());
          split_trunk(datagram, [this](Bytes frame) { see(frame); });
        });
      }
      return trains.size() >= count;
    }));
    return trains;
  }
  void see(Bytes padded) {
    const Frame frame = Frame::open(padded).value();
    EXPECT_THAT(Buffer(padded.begin() + std::ssize(frame.bytes()), padded.end()), testing::Each(0));
    const Buffer got(frame.bytes().begin(), frame.bytes().end());
    const auto first = std::ranges::find(unseen, frame.kind(), [](Bytes one) { return Frame(one).kind(); });
    ASSERT_TRUE(first != unseen.end() && *first == got);
    unseen.erase(first);
  }
  void TearDown() override { EXPECT_TRUE(unseen.empty()); }

  rig::Random random{1};
  Outbox outbox{receiver, Queue::kFast};
  Inbox inbox{sender};
  std::vector<Buffer> unseen;
};

TEST_F(Uplink, TheUpdatesOfALightTickAreOneTrainAndThoseOfAQuietOneOneDatagram) {
  constexpr NodeId kOther = node_id(Role::kSwitch, 1);
  add(Kind::kSignal, 1000);
  add(Kind::kSignal, 1000, kOther);
  for (const std::size_t size : {1450, 700, 1460, 360}) {
    add(Kind::kUpdate, size);
  }
  add(Kind::kHello, 100, kOther);
  add(Kind::kHello, 100);
  EXPECT_EQ(take(SwitchQueues::kUpdates), std::vector(1, Sizes{1460, 1460, 1460, 460}));
  EXPECT_EQ(take(SwitchQueues::kSignals), std::vector<Sizes>{{1000}});
  add(Kind::kUpdate, 200);
  add(Kind::kUpdate, 100);
  EXPECT_EQ(take(SwitchQueues::kUpdates), std::vector<Sizes>{{300}});
}

TEST_F(Uplink, PaddingIsBounded) {
  for (const std::size_t size : {1450, 100, 1440, 100, 1460, 1455, 400, 1460, 1450, 1470}) {
    add(Kind::kUpdate, size);
  }
  EXPECT_EQ(take(SwitchQueues::kUpdates, 2),
            (std::vector<Sizes>{{1460, 1460, 1460, 1460, 1460, 1460, 400}, {1470, 1470, 1470}}));
}

TEST_F(Uplink, AnyFramesArriveWhole) {
  for (int flush = 0; flush < 200; ++flush) {
    const std::size_t range = 1 + random.below(kMaxDatagram - 100);
    for (std::size_t left = 1 + random.below(30); left > 0; --left) {
      add(Kind::kUpdate, 100 + random.below(range), node_id(Role::kSwitch, random.below(2)));
    }
    while (!unseen.empty() && !HasFailure()) {
      EXPECT_THAT(take(SwitchQueues::kUpdates), testing::Each(testing::Each(testing::Le(kMaxDatagram))));
    }
  }
}

TEST_F(Uplink, TheSignalOfAHeavyTickKeepsItsSocketAndSoDoHellosAndRises) {
  add(Kind::kSignal, 1000);
  for (int count = 0; count < 17; ++count) {
    add(Kind::kUpdate, kMaxDatagram);
  }
  add(Kind::kFastHello, 150);
  EXPECT_EQ(take(SwitchQueues::kSignals, 2), (std::vector<Sizes>{{150}, {1000}}));
  EXPECT_EQ(take(SwitchQueues::kUpdates).front().size(), 17U);
  add(Kind::kRatesLater, 200);
  add(Kind::kRates, 200);
  EXPECT_EQ(take(SwitchQueues::kRises), take(SwitchQueues::kSignals));
}

TEST_F(Uplink, OnlyTheFastLaneIsExpedited) {
  add(Kind::kUpdate, 500);
  add(Kind::kSignal, 500);
  ASSERT_EQ(outbox.flush(), 0U);
  for (const auto& [queue, service] : {std::pair(SwitchQueues::kUpdates, 0), {SwitchQueues::kSignals, 46 << 2}}) {
    const int on = 1;
    ASSERT_EQ(setsockopt(sender.fd(queue), IPPROTO_IP, IP_RECVTOS, &on, sizeof on), 0);
    alignas(cmsghdr) std::array<std::uint8_t, 256> control{};
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    ASSERT_TRUE(rig::eventually([&] { return recvmsg(sender.fd(queue), &message, MSG_PEEK | MSG_DONTWAIT) >= 0; }));
    int found = -1;
    for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr; note = CMSG_NXTHDR(&message, note)) {
      found = note->cmsg_level == IPPROTO_IP && note->cmsg_type == IP_TOS ? *CMSG_DATA(note) : found;
    }
    EXPECT_EQ(found, service);
    take(queue);
  }
}

TEST_F(Udp, UpdatesThatWaitForANarrowLinkCrowdNoSignalOutOfTheSender) {
  std::jthread([this] {
    // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): a fixed command, which acts on this thread's own network.
    if (!rig::enter_network(1500) || std::system("tc qdisc add dev lo root tbf rate 8kbit burst 2k limit 200m") != 0) {
      GTEST_SKIP() << "needs tc, and the privilege to make a network namespace";
    }
    const Socket socket(cluster, replica(0));
    Outbox outbox(socket, Queue::kFast);
    const auto is_taken = [&outbox](Kind kind) {
      Buffer frame(kMaxDatagram);
      Frame::set_shape(frame.data(), kind, frame.size());
      outbox.add(kSwitch, frame);
      return outbox.flush() == 0;
    };
    while (is_taken(Kind::kUpdate)) {
    }
    EXPECT_TRUE(socket.was_full());
    EXPECT_TRUE(is_taken(Kind::kSignal) && is_taken(Kind::kSignal));
  }).join();
}

TEST_F(Udp, TheFastLaneHasASocketOfItsOwn) {
  Outbox outbox(sender, Queue::kFast);
  Inbox inbox(receiver);
  for (const auto& [kind, queue] : {std::pair(Kind::kSignal, Queue::kFast),
                                    {Kind::kRates, Queue::kFast},
                                    {Kind::kRatesAgain, Queue::kFast},
                                    {Kind::kRatesLater, Queue::kCanWait},
                                    {Kind::kFastWelcome, Queue::kCanWait},
                                    {Kind::kUpdate, Queue::kUrgent}}) {
    Buffer frame(kMaxDatagram);
    Frame::set_shape(frame.data(), kind, frame.size());
    outbox.add(replica(0), frame);
    ASSERT_EQ(outbox.flush(), 0U);
    EXPECT_TRUE(rig::eventually([&inbox, expected = queue] { return inbox.receive(expected).size() == 1; }));
  }
}

TEST_F(Udp, EachSocketOfAReplicaThatTakesSumsCountsItsOverflow) {
  cluster.replicas[1].takes = Takes::kSums;
  const Socket taker(cluster, replica(1), 0, true);
  Outbox outbox(sender);
  Inbox inbox(taker);
  for (const Kind kind : {Kind::kDigest, Kind::kRollup, Kind::kReply}) {
    const int least = 1;
    ASSERT_EQ(setsockopt(taker.fd(queue_of(kind)), SOL_SOCKET, SO_RCVBUF, &least, sizeof least), 0);
    Buffer frame(kMaxDatagram);
    Frame::set_shape(frame.data(), kind, frame.size());
    const std::uint32_t before = inbox.overflows();
    EXPECT_TRUE(rig::eventually([&] {
      for (int sent = 0; sent < 10; ++sent) {
        outbox.add(replica(1), frame);
        outbox.flush();
      }
      return !inbox.receive(queue_of(kind)).empty() && inbox.overflows() > before;
    }));
  }
}

TEST_F(Udp, OnlyItsPeersReachTheFastLanesSocket) {
  // The last replica of the largest cluster is a stranger until the switch learns of it.
  while (cluster.replicas.size() < kMaxReplicas - 1) {
    cluster.replicas.push_back({.address = "127.0.1.1:" + std::to_string(cluster.replicas.size())});
  }
  sender.learn(cluster);
  cluster.replicas.push_back({.address = ports.take_address()});
  const Socket newcomer(cluster, replica(kMaxReplicas - 1));
  const auto expect = [](const Socket& from, NodeId node, const Socket& to, Queue queue) {
    Outbox outbox(from, Queue::kFast);
    Inbox inbox(to);
    for (const Kind kind : {Kind::kSignal, Kind::kFastHello, Kind{255}}) {
      Buffer frame(kMaxDatagram);
      Frame::set_shape(frame.data(), kind, frame.size());
      outbox.add(node, frame);
      ASSERT_EQ(outbox.flush(), 0U);
      EXPECT_TRUE(rig::eventually([&] { return inbox.receive(queue).size() == 1; }));
    }
  };
  expect(newcomer, kSwitch, sender, SwitchQueues::kStrangers);
  expect(newcomer, replica(0), receiver, Queue::kUrgent);
  expect(receiver, kSwitch, sender, SwitchQueues::kSignals);
  sender.learn(cluster);
  expect(newcomer, kSwitch, sender, SwitchQueues::kSignals);
}

TEST_F(Udp, ANodeThatHasMovedIsKnownOnlyAtItsNewAddress) {
  cluster.switches[0].address = ports.take_address();
  EXPECT_THROW(sender.learn(cluster), Error);
  const Socket moved(cluster, kSwitch);
  receiver.learn(cluster);
  expect_datagrams_arrive_whole(moved, receiver);
  EXPECT_EQ(receiver.node_at(sender.address_of(kSwitch)), std::nullopt);
  EXPECT_EQ(receiver.address_of(kSwitch).sin_port, moved.address_of(kSwitch).sin_port);
}

TEST_F(Udp, UpdatesThatOverflowASwitchCrowdOutNoSignalOrRise) {
  const int little = 65'536;
  for (const Queue queue : {SwitchQueues::kUpdates, SwitchQueues::kSignals, SwitchQueues::kRises}) {
    ASSERT_EQ(setsockopt(sender.fd(queue), SOL_SOCKET, SO_RCVBUF, &little, sizeof little), 0);
  }
  Outbox outbox(receiver);
  const auto send = [&outbox](Kind kind) {
    Buffer frame(kMaxDatagram);
    Frame::set_shape(frame.data(), kind, frame.size());
    outbox.add(kSwitch, frame);
    ASSERT_EQ(outbox.flush(), 0U);
  };
  constexpr std::size_t kUpdates = 300;
  for (std::size_t sent = 0; sent < kUpdates; ++sent) {
    send(Kind::kUpdate);
  }
  Inbox inbox(sender);
  for (const auto& [kind, queue] :
       {std::pair(Kind::kSignal, SwitchQueues::kSignals), {Kind::kRates, SwitchQueues::kRises}}) {
    send(kind);
    EXPECT_TRUE(rig::eventually([&inbox, expected = queue] { return inbox.receive(expected).size() == 1; }));
  }
  std::size_t kept = 0;
  while (const std::size_t more = inbox.receive(SwitchQueues::kUpdates).size()) {
    kept += more;
  }
  EXPECT_TRUE(kept > 0 && kept < kUpdates) << kept;
}

TEST_F(Udp, TrainsArriveWhereTheKernelRefusesToSegment) {
  // A socket with checksums off is refused segmentation, as a device without checksum offload is by older kernels.
  const int on = 1;
  const Descriptor unchecked = sender.open_sender();
  ASSERT_EQ(setsockopt(unchecked.fd(), SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);
  SendBatch batch(sender, unchecked);
  const Buffer train{1, 2, 3, 4, 5};
  batch.add(replica(0), train, 2);
  ASSERT_EQ(batch.send(MSG_DONTWAIT), 0U);
  EXPECT_EQ(receive(receiver, 3), (std::vector<Buffer>{{1, 2}, {3, 4}, {5}}));
}

TEST_F(Udp, TrainsArriveOverALinkWithASmallMtu) {
  std::jthread([this] {
    if (!rig::enter_network(1280)) {
      GTEST_SKIP() << "needs the privilege to make a network namespace";
    }
    expect_datagrams_arrive_whole(Socket(cluster, kSwitch), Socket(cluster, replica(0)));
  }).join();
}

TEST_F(Udp, WhatTheHostsOwnQueueDropsIsCounted) {
  std::jthread([this] {
    // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): a fixed command, which acts on this thread's own network.
    if (!rig::enter_network(1500) || std::system("tc qdisc add dev lo root pfifo limit 0") != 0) {
      GTEST_SKIP() << "needs tc, and the privilege to make a network namespace";
    }
    const Socket socket(cluster, kSwitch);
    Outbox outbox(socket);
    outbox.add(replica(0), Buffer(100));
    EXPECT_EQ(outbox.flush(), 1U);
    EXPECT_GT(socket.queue_dropped_at(), kLongAgo);
  }).join();
}

TEST_F(Udp, ADeadNodeCostsNoDatagramToAnother) {
  Outbox outbox(sender);
  for (std::uint8_t round = 0; round < 3; ++round) {
    outbox.add(replica(1), Buffer{round});
    outbox.add(replica(0), Buffer{round});
    EXPECT_EQ(outbox.flush(), 0U);
    EXPECT_EQ(receive(receiver, 1), std::vector<Buffer>(1, Buffer{round}));
  }
}

TEST_F(Udp, ARefusedSendIsCountedAndDoesNotStopTheRest) {
  const Descriptor descriptor = sender.open_sender();
  SendBatch batch(sender, descriptor);
  const Buffer small{1, 2, 3};
  const Buffer too_large(70'000);
  batch.add(replica(0), small, small.size());
  batch.add(replica(0), too_large, too_large.size());
  batch.add(replica(kMaxReplicas - 1), small, small.size());
  batch.add(replica(0), small, small.size());
  EXPECT_EQ(batch.send(MSG_DONTWAIT), 1U);
  EXPECT_EQ(receive(receiver, 2), (std::vector{small, small}));
}

TEST_F(Udp, ABadOrTakenAddressIsRefusedByName) {
  EXPECT_THAT([&] { Socket(cluster, kSwitch); }, ThrowsMessage<Error>(HasSubstr("switch 0 cannot listen")));
  for (const char* address : {"", "127.0.0.1", "127.0.0.1:", "127.0.0.1:0", "127.0.0.1:65536", "127.0.0.1:7x",
                              "localhost:7400", "0.0.0.0:7400", "[::1]:7400"}) {
    cluster.replicas[2].address = address;
    EXPECT_THAT([&] { Socket(cluster, replica(1)); }, ThrowsMessage<Error>(HasSubstr("replica 2"))) << address;
  }
  cluster.replicas[2].address = std::string(cluster.replicas[3].address).insert(sizeof "127.0.0.1", "0");
  EXPECT_THAT([&] { Socket(cluster, replica(1)); }, ThrowsMessage<Error>(HasSubstr("two nodes")));
}

TEST_F(Udp, EgressReachesEveryPortOnceWithAnyNumberOfThreads) {
  const Socket second(cluster, replica(1));
  const auto both = std::make_shared<const std::vector<NodeId>>(std::vector{replica(0), replica(1)});
  for (const unsigned threads : {0U, 1U, 2U, 3U}) {
    const auto mark = static_cast<std::uint8_t>(threads);
    Metrics metrics;
    Egress egress(sender, threads);
    egress.push({both, {{{mark, 1, 2, 3, 4}, 2}, {{5}, 1}}}, metrics);
    egress.start();
    const std::vector<Buffer> expected{{mark, 1}, {2, 3}, {4}, {5}};
    EXPECT_EQ(receive(receiver, 4), expected);
    EXPECT_EQ(receive(second, 4), expected);
    EXPECT_EQ(metrics.dropped_egress + metrics.dropped_send, 0U);
  }
}

Train train_of(Kind kind, std::size_t count, std::size_t size) {
  Train train{Buffer(count * size, raw(kind)), size};
  train.bytes.back() = 1;
  return train;
}

TEST_F(Udp, DigestsRideAtTheFrontOfARollupsTrainIfItHasRoom) {
  const Descriptor descriptor = sender.open_sender();
  cluster.replicas[1].takes = Takes::kSums;
  const Socket taker(cluster, replica(1), 0, true);
  SendBatch batch(sender, descriptor);
  Inbox inbox(taker);
  const Train digests = train_of(Kind::kDigest, 2, 200);
  for (const auto& [count, unchecked, trains] : {std::tuple(42U, 0, 1U), {43U, 0, 2U}, {5U, 1, 7U}}) {
    ASSERT_EQ(setsockopt(descriptor.fd(), SOL_SOCKET, SO_NO_CHECK, &unchecked, sizeof unchecked), 0);
    const Train pages = train_of(Kind::kRollup, count, kMaxDatagram);
    std::vector<Buffer> expected;
    for (const Train* const train : {&digests, &pages}) {
      batch.add(replica(1), train->bytes, train->segment);
      Delivery{.bytes = train->bytes, .segment = train->segment}.for_each([&](Bytes datagram) {
        expected.emplace_back(datagram.begin(), datagram.end()).resize(trains == 1 ? kMaxDatagram : datagram.size());
      });
    }
    ASSERT_EQ(batch.send(MSG_DONTWAIT), 0U);
    std::vector<Buffer> got;
    std::size_t deliveries = 0;
    ASSERT_TRUE(rig::eventually([&] {
      for (const Delivery& delivery : inbox.receive(queue_of(Kind::kRollup))) {
        ++deliveries;
        delivery.for_each([&](Bytes datagram) { got.emplace_back(datagram.begin(), datagram.end()); });
      }
      return got.size() >= expected.size();
    }));
    EXPECT_EQ(got, expected);
    EXPECT_EQ(deliveries, trains);
  }
}

TEST_F(Udp, BulkThatIsBroughtForwardReachesEachPortOnceAndInOrder) {
  const Socket second(cluster, replica(1));
  const auto first = std::make_shared<const std::vector<NodeId>>(1, replica(0));
  const auto both = std::make_shared<const std::vector<NodeId>>(std::vector{replica(0), replica(1)});
  Metrics metrics;
  Egress egress(sender, 1);
  for (int round = 0; round < 20; ++round) {
    egress.push({first, {{{1}, 1}}}, metrics);
    egress.push({both, {{{2}, 1}, {{3}, 1}}, TrafficClass::kBulk}, metrics);
    egress.push({both, {{{4}, 1}}, TrafficClass::kBulk}, metrics);
    egress.start();
    ASSERT_EQ(receive(receiver, 4), (std::vector<Buffer>{{1}, {2}, {3}, {4}}));
    ASSERT_EQ(receive(second, 3), (std::vector<Buffer>{{2}, {3}, {4}}));
  }
}

TEST(Egress, LargeAndSmallTrainsReachManyPortsWholeAndInOrder) {
  constexpr std::size_t kPorts = 20;
  process::Ports ports;
  const Cluster cluster = rig::on_loopback(rig::small_cluster(1000, 4, kPorts), ports);
  const Socket sender(cluster, kSwitch);
  std::deque<Socket> receivers;
  std::vector<NodeId> all;
  for (std::size_t index = 0; index < kPorts; ++index) {
    receivers.emplace_back(cluster, all.emplace_back(replica(index)));
  }
  rig::Random random(1);
  Fanout fanout{std::make_shared<const std::vector<NodeId>>(all)};
  std::vector<Buffer> expected;
  for (const std::size_t bytes : {300, 64'500, 2'000, 20'001}) {
    const Train& train = fanout.trains.emplace_back(noise(random, bytes), kMaxDatagram);
    Delivery{.bytes = train.bytes, .segment = train.segment}.for_each(
        [&](Bytes datagram) { expected.emplace_back(datagram.begin(), datagram.end()); });
  }
  Metrics metrics;
  Egress egress(sender, 2);
  egress.push(std::move(fanout), metrics);
  egress.start();
  for (const Socket& receiver : receivers) {
    ASSERT_EQ(receive(receiver, expected.size()), expected);
  }
}

std::shared_ptr<const Fanout> fanout_of(std::size_t bytes) {
  return std::make_shared<const Fanout>(Fanout{.trains = {{Buffer(bytes), 1000}}});
}

TEST(EgressQueue, HoldsAtMost22MegabytesAndDropsTheTail) {
  EgressQueue queue;
  const auto head = fanout_of(21'000'000);
  const auto last = fanout_of(1'000'000);
  EXPECT_TRUE(queue.push(head, rig::kStart));
  EXPECT_FALSE(queue.push(fanout_of(1'000'001), rig::kStart));
  EXPECT_TRUE(queue.push(last, rig::kStart));
  EXPECT_FALSE(queue.push(fanout_of(1), rig::kStart));
  EXPECT_EQ(queue.take(), (std::vector{head, last}));
  EXPECT_EQ(head.use_count(), 1);
  EXPECT_TRUE(queue.push(head, rig::kStart));
}

TEST(EgressQueue, TakesNoMoreOnceItsHeadHasWaited5Milliseconds) {
  EgressQueue queue;
  EXPECT_TRUE(queue.push(fanout_of(1), rig::kStart));
  EXPECT_TRUE(queue.push(fanout_of(1), rig::kStart + 5ms));
  EXPECT_FALSE(queue.push(fanout_of(1), rig::kStart + 5001us));
  EXPECT_EQ(queue.take().size(), 2U);
  EXPECT_TRUE(queue.push(fanout_of(1), rig::kStart + 1s));
}

}  // namespace
}  // namespace tallycast
