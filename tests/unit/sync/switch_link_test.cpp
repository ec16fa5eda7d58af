// What a link makes of its switches' answers and sequences.
#include "protocol/fabric/link/switch_link.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "protocol/exact/shards/shard_map.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class Link : public testing::Test {
 protected:
  static Cluster with_two_switches() {
    Cluster made = rig::small_cluster();
    made.switches.resize(2);
    return made;
  }

  /// Each switch with a round trip answers one Hello after that time.
  void exchange(std::array<std::optional<Duration>, 2> round_trips) {
    link.poll(now);
    for (const rig::Datagram& sent : self.take()) {
      if (role_of(sent.to) == Role::kSwitch && round_trips.at(index_of(sent.to))) {
        const Hello hello = parse<Hello>(sent.frame().body()).value();
        const Welcome welcome{hello.run, hello.sent_ns, Epoch{1U + index_of(sent.to)}, 0};
        link.observe(sent.to, Frame(other.plain(other.frame(welcome))), now + *round_trips.at(index_of(sent.to)));
      }
    }
    now += 150ms;
  }

  /// Whether the link wants a gap filled.
  bool show(std::uint64_t sequence) {
    Buffer frame = other.update({.id = {{1, Life{1}, sequence}}}, Topic{}, {});
    Frame::set_stamp(frame.data(), {Epoch{1}, Sequence{sequence}, 0});
    return link.observe(rig::kSwitch, Frame(other.plain(frame)), now).has_value();
  }

  Cluster cluster = with_two_switches();
  rig::Peer self{cluster, rig::replica(0)};
  rig::Peer other{cluster, rig::replica(1)};
  SwitchLink link{self.context, Interest::kAllTopics, {}};
  Time now = rig::kStart;
};

TEST_F(Link, AsksForGapsOnlyWhileMostAreNotFilledByLateFrames) {
  exchange({1ms, 1ms});
  std::uint64_t sequence = 1;
  show(sequence);
  EXPECT_TRUE(show(sequence += 2));
  for (int round = 0; round < 20; ++round) {
    show(sequence += 3);
    show(sequence - 1);
    show(sequence - 2);
  }
  EXPECT_FALSE(show(sequence += 2));
  for (int round = 0; round < 20; ++round) {
    show(sequence += 3);
  }
  EXPECT_TRUE(show(sequence + 2));
}

TEST(HomeSwitch, IsSpreadByDefaultOnlyWithLeaves) {
  const auto home = [](std::size_t leaves, std::optional<bool> spread) {
    Cluster cluster = rig::small_cluster();
    cluster.switches.resize(2);
    cluster.leaves.resize(leaves);
    cluster.tuning.spread_over_switches = spread;
    rig::Peer self(cluster, rig::replica(1));
    return index_of(SwitchLink(self.context, Interest::kAllTopics, {}).current());
  };
  EXPECT_EQ(home(0, std::nullopt), 0);
  EXPECT_EQ(home(0, true), 1);
  EXPECT_EQ(home(2, std::nullopt), 1);
  EXPECT_EQ(home(2, false), 0);
}

/// A node of a cluster with twelve switches, whose Hellos are answered at once by all but `dead`.
class AmongManySwitches {
 public:
  static constexpr std::size_t kSwitches = 12;

  static Cluster cluster() {
    Cluster made = rig::small_cluster(1000, 4, kSwitches);
    made.switches.resize(kSwitches);
    made.leaves.resize(kSwitches);
    made.aggregators.resize(3);
    for (NodeSpec& replica : made.replicas) {
      replica.takes = Takes::kSums;
    }
    return made;
  }

  AmongManySwitches(NodeId node, Interest interest, const Cluster& of = cluster())
      : self_(of, node), link(self_.context, interest, {}) {}

  void run(Duration span) {
    hellos.assign(kSwitches, 0);
    for (const Time end = now + span; now < end; now += 1ms) {
      link.poll(now);
      for (const rig::Datagram& sent : self_.take()) {
        take(sent.to, sent.frame());
      }
    }
  }

 private:
  void take(NodeId to, const Frame& frame) {
    if (frame.kind() == Kind::kDetour) {
      detours.insert(parse<Detour>(frame.body()).value().avoided);
    } else if (to != dead) {
      hellos[index_of(to)] += role_of(to) == Role::kSwitch ? 1 : 0;
      const Hello hello = parse<Hello>(frame.body()).value();
      link.observe(to, Frame(self_.plain(self_.frame(Welcome{hello.run, hello.sent_ns, Epoch{1U + index_of(to)}, 0}))),
                   now);
    }
  }

  rig::Peer self_;

 public:
  SwitchLink link;
  Time now = rig::kStart;
  std::optional<NodeId> dead;
  std::vector<int> hellos;
  /// The sets of switches that it has asked to have avoided.
  std::set<std::size_t> detours;
};

TEST(ManySwitches, CostAReplicaThatTakesSumsNoMoreHellosThanFour) {
  AmongManySwitches replica(rig::replica(5), Interest::kDigestsOnly);
  replica.run(1s);
  replica.run(10s);
  EXPECT_LE(std::accumulate(replica.hellos.begin(), replica.hellos.end(), 0), 400);
  EXPECT_GE(std::min(replica.hellos[5], replica.hellos[6]), 99);
  std::vector<std::string> problems;
  replica.link.add_problems(problems, replica.now);
  EXPECT_TRUE(problems.empty());

  replica.run(50ms);
  replica.link.doubt_switches(replica.now);
  replica.run(2ms);
  EXPECT_GE(std::min(replica.hellos[5], replica.hellos[6]), 1);
  EXPECT_EQ(replica.hellos[0], 0);

  replica.dead = node_id(Role::kSwitch, 0);
  replica.run(4s);
  EXPECT_FALSE(replica.link.usable(0, replica.now));
}

TEST(ManySwitches, OnlyWitnessesThatUseADeadOneAreAskedForADetour) {
  std::set<std::size_t> asked;
  for (const Role role : {Role::kLeaf, Role::kReplica}) {
    for (std::size_t index = 0; index < AmongManySwitches::kSwitches; ++index) {
      AmongManySwitches node(node_id(role, index), role == Role::kLeaf ? Interest::kRelay : Interest::kDigestsOnly);
      node.run(1s);
      node.detours.clear();
      node.dead = node_id(Role::kSwitch, 0);
      node.run(4s);
      EXPECT_EQ(node.detours.empty(), role == Role::kReplica);
      asked.merge(node.detours);
    }
  }
  EXPECT_EQ(asked, std::set<std::size_t>{0b1});
}

TEST(ManySwitches, ShareTheLoadOfADeadOne) {
  Cluster cluster = AmongManySwitches::cluster();
  constexpr std::size_t kSwitches = AmongManySwitches::kSwitches;
  cluster.replicas.resize(kSwitches * (kSwitches - 1), cluster.replicas.front());
  std::set<NodeId> taken;
  for (std::size_t index = 3; index < cluster.replicas.size(); index += kSwitches) {
    AmongManySwitches replica(rig::replica(index), Interest::kDigestsOnly, cluster);
    replica.run(1s);
    replica.dead = replica.link.current();
    replica.run(1s);
    ASSERT_NE(replica.link.current(), replica.dead);
    taken.insert(replica.link.current());
  }
  EXPECT_EQ(taken.size(), kSwitches - 1);
}

TEST(ManySwitches, TheWitnessesOfAllShardsUseDifferentOnes) {
  Cluster cluster = AmongManySwitches::cluster();
  cluster.shards = 3;
  cluster.witnesses.resize(9);
  std::set<NodeId> used;
  for (std::size_t id = 0; id < cluster.witnesses.size(); ++id) {
    const Place place = place_of(cluster, Role::kWitness, id);
    rig::Peer self(view_of_shard(cluster, place.shards.front()), place.node);
    used.insert(SwitchLink(self.context, Interest::kAllTopics, {}).current());
  }
  EXPECT_EQ(used.size(), 9);
}

}  // namespace
}  // namespace tallycast
