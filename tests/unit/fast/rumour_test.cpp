// How a rumour passes between replicas.
#include "protocol/fast/signal/rumour.hpp"

#include <gtest/gtest.h>

#include <map>

#include "protocol/fast/lane/lane.hpp"
#include "protocol/fast/lane/relay.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST(Rumour, PassesThroughAMeterBetweenReplicasThatShareNoSwitch) {
  Cluster cluster = rig::small_cluster(1000, 4, 2);
  cluster.switches.resize(2);
  cluster.aggregators.resize(1);
  Time now = rig::kStart;
  std::map<NodeId, rig::Peer> peers;
  std::map<NodeId, FastLane> lanes;
  std::map<NodeId, FastRelay> relays;
  const auto context_of = [&](NodeId id) -> Context& {
    return peers.try_emplace(id, cluster, id).first->second.context;
  };
  for (const NodeId id : {rig::replica(0), rig::replica(1), node_id(Role::kAggregator, 0)}) {
    lanes.try_emplace(id, context_of(id), now);
  }
  for (const NodeId id : {rig::kSwitch, node_id(Role::kSwitch, 1)}) {
    relays.try_emplace(id, context_of(id), now);
  }
  const auto machine = [&](NodeId id) -> Machine& {
    return relays.contains(id) ? static_cast<Machine&>(relays.at(id)) : lanes.at(id);
  };

  FastLane& first = lanes.at(rig::replica(0));
  FastLane& second = lanes.at(rig::replica(1));
  EXPECT_EQ(first.exchange({.revision = 7, .stand_ins = 1}, now), std::nullopt);
  EXPECT_EQ(second.exchange({.revision = 5, .forcings = 2}, now), std::nullopt);
  for (; now < rig::kStart + 1s; now += 10ms) {
    for (auto& [id, peer] : peers) {
      machine(id).poll(now);
      for (const rig::Datagram& datagram : peer.take()) {
        if (role_of(id) != Role::kReplica || index_of(id) == index_of(datagram.to)) {
          machine(datagram.to).receive(id, datagram.bytes, now);
        }
      }
    }
  }
  EXPECT_EQ(first.exchange({}, now), (Rumour{7, 1, 2}));
  EXPECT_EQ(second.exchange({}, now), (Rumour{7, 1, 2}));
  EXPECT_EQ(first.exchange({}, now + 1s), std::nullopt);
}

}  // namespace
}  // namespace tallycast
