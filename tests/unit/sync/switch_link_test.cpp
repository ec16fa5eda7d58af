// What a link makes of its switches' answers and sequences.
#include "protocol/sync/switch_link.hpp"

#include <gtest/gtest.h>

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
        const Hello hello = parse<Hello>(Frame(sent.bytes).body()).value();
        const Welcome welcome{hello.run, hello.sent_ns, Epoch{1U + index_of(sent.to)}, 0};
        link.observe(sent.to, Frame(other.frame(welcome)), now + *round_trips.at(index_of(sent.to)));
      }
    }
    now += 150ms;
  }

  /// Whether the link wants a gap filled.
  bool show(std::uint64_t sequence) {
    Buffer frame = other.update({.id = {{1, Life{1}, sequence}}}, Topic{}, {});
    Frame::set_stamp(frame.data(), {Epoch{1}, Sequence{sequence}, 0});
    return link.observe(rig::kSwitch, Frame(frame), now).has_value();
  }

  Cluster cluster = with_two_switches();
  rig::Peer self{cluster, rig::replica(0)};
  rig::Peer other{cluster, rig::replica(1)};
  SwitchLink link{self.context, Interest::kAllTopics, {}};
  Time now = rig::kStart;
};

TEST_F(Link, TakesBackALongDelayWhenItMovesToASwitchThatItHardlyKnows) {
  for (int round = 0; round < 6; ++round) {
    exchange({28ms, std::nullopt});
  }
  ASSERT_EQ(link.uplink(), 14ms);
  exchange({28ms, 2ms});
  link.move(now);
  ASSERT_EQ(index_of(link.current()), 1);
  EXPECT_EQ(link.uplink(), 1ms);
}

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

TEST(Placement, AnOvertakenUpdateDoesNotBringBackALongDelay) {
  const Cluster cluster = rig::small_cluster();
  rig::Holder holder(cluster);
  rig::Peer publisher(cluster, rig::replica(1));
  holder.accept(publisher.update({.id = {{1, Life{1}, 2}}, .end_us = 20'000, .uplink_us = 1000}, Topic{}, {}));
  holder.accept(publisher.update({.id = {{1, Life{1}, 1}}, .end_us = 10'000, .uplink_us = 14'000}, Topic{}, {}));
  EXPECT_EQ(holder.ledger.streams.open({1, Life{1}, 0}).clock.local(Time(21ms)), rig::kStart);
}

}  // namespace
}  // namespace tallycast
