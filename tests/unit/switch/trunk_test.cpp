// Frames that share datagrams.
#include <gmock/gmock.h>

#include "protocol/fabric/link/probe.hpp"
#include "protocol/fabric/switch/path_sizes.hpp"
#include "protocol/fabric/switch/trains.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A switch, one of its ports, and a path between them that drops what is too large.
class Path {
 public:
  explicit Path(NodeId to, const Cluster& cluster = rig::small_cluster())
      : fabric(cluster, rig::kSwitch), port_(cluster, to) {
    fabric.context.route_bytes = [] { return std::uint16_t{UINT16_MAX}; };
  }

  /// The port greets for so long. Returns the size of its trunks.
  std::size_t run(Duration length, std::uint16_t route_of_port = UINT16_MAX) {
    std::size_t trunk = 0;
    for (const Time end = now_ + length; now_ < end; now_ += 100ms) {
      trunk = sizes_.on_hello(port_.context.self, route_of_port, now_, takes_updates);
      for (const rig::Datagram& probe : fabric.take()) {
        ++probes;
        if (probe.bytes.size() <= out && random_.below(100) >= loss_percent) {
          answer_probe(port_.context, port_.context.admit(rig::kSwitch, probe.bytes, now_).value());
        }
      }
      for (const rig::Datagram& answer : port_.take()) {
        if (answer.bytes.size() <= back && random_.below(100) >= loss_percent) {
          last_answer = answer.bytes;
          hear(answer.bytes);
        }
      }
    }
    return trunk;
  }
  void hear(Bytes answer) { sizes_.on_frame(fabric.context.admit(port_.context.self, answer, now_).value(), now_); }
  [[nodiscard]] std::vector<std::string> problems() const {
    std::vector<std::string> found;
    sizes_.add_problems(found, now_);
    return found;
  }

  rig::Peer fabric;
  std::size_t out = SIZE_MAX;
  std::size_t back = SIZE_MAX;
  std::uint64_t loss_percent = 0;
  std::size_t probes = 0;
  bool takes_updates = false;
  Buffer last_answer;

 private:
  rig::Peer port_;
  PathSizes sizes_{fabric.context, Kind::kFastProbe};
  rig::Random random_{1};
  Time now_ = rig::kStart;
};

TEST(Trunks, NeedTheRoutesOfBothEndsAndNeverGoToAReplicaThatTakesNoUpdates) {
  Path path(rig::witness(0));
  EXPECT_EQ(path.run(200ms), 8972U);
  EXPECT_EQ(path.run(200ms, 4000), 4000U);
  EXPECT_EQ(path.run(200ms, kMaxDatagram), kMaxDatagram);
  path.fabric.context.route_bytes = [] { return std::uint16_t{kMaxDatagram}; };
  EXPECT_EQ(path.run(200ms), kMaxDatagram);
  Path to_replica(rig::replica(0));
  EXPECT_EQ(to_replica.run(200ms), 0U);
  to_replica.takes_updates = true;
  EXPECT_EQ(to_replica.run(200ms), 8972U);
  Cluster cluster = rig::small_cluster();
  cluster.tuning.datagram_bytes = kMinDatagramBytes;
  EXPECT_EQ(Path(rig::witness(0), cluster).run(200ms), kMinDatagramBytes);
}

TEST(Trunks, AreLargeOnlyWhileProbesOfTheirSizeComeBack) {
  Path path(rig::witness(0));
  path.out = kMaxDatagram;
  for (int hello = 0; hello < 100; ++hello) {
    ASSERT_EQ(path.run(100ms), kMaxDatagram);
  }
  path.out = 8972;
  EXPECT_EQ(path.run(300ms), 8972U);
  path.run(1s);
  const Buffer recorded = path.last_answer;
  path.out = 8971;
  EXPECT_EQ(path.run(500ms), kMaxDatagram);
  path.run(5s);
  path.hear(recorded);
  EXPECT_EQ(path.run(100ms), kMaxDatagram);
  EXPECT_THAT(path.problems(), testing::IsEmpty());
}

TEST(Trunks, StayLargeForAPortThatIsTooBusyToAnswer) {
  Path path(rig::witness(0));
  path.run(1s);
  path.back = 0;
  EXPECT_EQ(path.run(20s), 8972U);
  EXPECT_THAT(path.problems(), testing::IsEmpty());
}

TEST(PathSizes, APathThatDropsFullDatagramsEitherWayIsNamed) {
  for (const NodeId port : {rig::witness(0), rig::replica(3)}) {
    for (std::size_t Path::* const way : {&Path::out, &Path::back}) {
      Path path(port);
      path.run(1s);
      path.*way = 1372;
      EXPECT_EQ(path.run(8s), 0U);
      path.run(20s);
      EXPECT_THAT(path.problems(), testing::ElementsAre(testing::ContainsRegex(name_of(port) + ",.*datagram_bytes")));
      path.*way = SIZE_MAX;
      path.run(3s);
      EXPECT_THAT(path.problems(), testing::IsEmpty());
    }
  }
}

TEST(PathSizes, LossByChanceIsNotTakenForANarrowPath) {
  Path path(rig::replica(0));
  path.loss_percent = 20;
  for (int hello = 0; hello < 36'000; ++hello) {
    path.run(100ms);
    ASSERT_THAT(path.problems(), testing::IsEmpty());
  }
}

TEST(PathSizes, ASoundPathToAReplicaCostsOneProbeInTwoSeconds) {
  Path path(rig::replica(0));
  path.run(20s);
  EXPECT_EQ(path.probes, 10U);
}

TEST(Trunks, LeaveInFewTrainsAndKeepEveryFrameInOrder) {
  rig::Random random(1);
  rig::Peer peer(rig::small_cluster(), rig::replica(0));
  std::vector<Buffer> sent(200);
  std::ranges::generate(sent, [&] { return peer.sign(Kind::kSignal, random.bytes(random.below(kMaxBody))); });
  const std::vector<Train> trains = make_trains(std::vector<Bytes>(sent.begin(), sent.end()), 10'000, 8972);
  EXPECT_EQ(trains.size(), 3U);
  std::vector<Buffer> got;
  for (const Train& train : trains) {
    for (std::size_t at = 0; at < train.bytes.size(); at += train.segment) {
      split_trunk(Bytes(train.bytes).subspan(at, std::min(train.segment, train.bytes.size() - at)), [&](Bytes one) {
        const Bytes frame = Frame::open(one).value().bytes();
        got.emplace_back(frame.begin(), frame.end());
      });
    }
  }
  EXPECT_EQ(got, sent);
}

TEST(Trunks, SmallFramesFillOrdinaryDatagramsAndALargerOneGoesAlone) {
  const Buffer small(300);
  const Buffer large(kMaxDatagram);
  std::vector<Bytes> frames(9, small);
  frames.insert(frames.begin(), large);
  const std::vector<Train> trains = make_trains(frames, 0, 1400);
  ASSERT_EQ(trains.size(), 2U);
  EXPECT_EQ(trains[0].datagrams() + trains[1].datagrams(), 4U);
  EXPECT_EQ(trains[0].bytes.size() + trains[1].bytes.size(), large.size() + (9 * small.size()));
}

}  // namespace
}  // namespace tallycast
