#include "detector/owners/port_watch.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/detector/owners/router_world.hpp"

namespace tallycast::detector::owners_test {
namespace {

class WatchedPorts : public testing::Test, public World {
 protected:
  /// A part and a port.
  using Ports = std::set<std::pair<std::uint64_t, std::uint32_t>>;

  /// Gives for how many seconds the second replica has named a port.
  int play(int seconds, const Ports& at_owner, const Ports& at_other) {
    int named = 0;
    for (int second = 0; second < seconds; ++second) {
      for (int step = 0; step < 20; ++step) {
        run(kStep);
        hear(0, at_owner);
        hear(1, at_other);
      }
      EXPECT_THAT(owner.step(holders), testing::IsEmpty());
      found = other.step(holders);
      named += found.empty() ? 0 : 1;
    }
    return named;
  }
  void hear(std::uint16_t id, const Ports& ports) {
    for (const auto& [part, port] : ports) {
      nodes[id].gates.gate_of("0")->ports->note(part, port, now);
    }
  }
  std::uint64_t writes() { return shards[0].read("routers/ports/0", {}, 1s).value().version; }

  std::map<Sender, std::uint16_t> holders{{routers[0].declared.senders[0], 0}};
  PortWatch owner{0, shards[0], nodes[0]};
  PortWatch other{1, shards[0], nodes[1]};
  std::map<std::string, UncountedPort> found;
};

TEST_F(WatchedPorts, CopiesAreNotNamedAndAHolderWritesOnlyOnceItIsAskedAndAtAChange) {
  EXPECT_EQ(play(10, {{0, 1}, {0, 2}}, {}), 0);
  EXPECT_EQ(writes(), 0U);
  EXPECT_EQ(play(30, {{0, 1}, {0, 2}}, {{0, 1}}), 0);
  EXPECT_EQ(writes(), 2U);
  EXPECT_EQ(play(10, {{0, 1}, {0, 3}}, {{0, 1}, {0, 3}}), 0);
  EXPECT_EQ(play(10, {}, {}), 0);
}

TEST_F(WatchedPorts, APortOrSubAgentThatOnlyAnotherReplicaGetsIsNamedUntilItsOwnerGetsItToo) {
  for (const auto& port : Ports{{0, 2}, {7, 1}}) {
    EXPECT_GE(play(10, {{0, 1}}, {port}), 6);
    EXPECT_THAT(found.at("0"), testing::FieldsAre(0, port.first, port.second));
    EXPECT_EQ(play(5, {{0, 1}, port}, {port}), 0);
    EXPECT_GE(play(10, {{0, 1}}, {port}), 6);
    EXPECT_EQ(play(5, {{0, 1}}, {}), 0);
  }
}

}  // namespace
}  // namespace tallycast::detector::owners_test
