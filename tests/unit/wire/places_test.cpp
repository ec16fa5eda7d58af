#include "protocol/machine/places.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<NodeSpec> placed(std::initializer_list<std::pair<const char*, const char*>> places) {
  std::vector<NodeSpec> nodes;
  for (const auto& [region, site] : places) {
    nodes.push_back({.region = region, .site = site});
  }
  return nodes;
}

/// The regions lie in a row, and the middle one has no switch.
Cluster three_regions() {
  Cluster cluster;
  cluster.paths = {{{"west", "middle"}, 30ms}, {{"middle", "east"}, 50ms}};
  cluster.switches = placed({{"east", "a"}, {"east", "a"}, {"west", ""}, {"east", "b"}, {"west", ""}});
  cluster.replicas = placed({{"middle", ""}, {"east", "a"}});
  return cluster;
}

TEST(Places, AClusterWithNoRegionsIsOneInItsOwnOrder) {
  Cluster cluster;
  cluster.switches.resize(3);
  const Places places(cluster);
  EXPECT_EQ(places.regions(), 1);
  EXPECT_EQ(places.longest_round_trip(), 0ms);
  EXPECT_THAT(places.order_from(0, Role::kSwitch, 1), ElementsAre(1, 2, 0));
}

TEST(Places, RegionsWithNoPathAreReachedThroughOthers) {
  const Places places(three_regions());
  EXPECT_EQ(places.round_trip(node_id(Role::kSwitch, 2), node_id(Role::kReplica, 1)), 80ms);
  EXPECT_EQ(places.round_trip(node_id(Role::kSwitch, 0), node_id(Role::kReplica, 1)), 0ms);
}

TEST(Places, TheNearestRegionComesFirstAndItsSitesTakeTurns) {
  const Places places(three_regions());
  const auto order_of = [&](std::uint16_t replica) {
    return places.order_from(places.region_of(node_id(Role::kReplica, replica)), Role::kSwitch);
  };
  EXPECT_THAT(order_of(0), ElementsAre(2, 4, 0, 3, 1));
  EXPECT_THAT(order_of(1), ElementsAre(0, 3, 1, 2, 4));
}

TEST(Places, AMapWithAHoleIsRefusedByName) {
  const auto refusal = [](auto spoil, const char* cause) {
    Cluster cluster = three_regions();
    spoil(cluster);
    EXPECT_THAT([&] { return Places(cluster); }, ThrowsMessage<Error>(HasSubstr(cause)));
  };
  refusal([](Cluster& it) { it.replicas[0].region = "north"; }, "north, which no [[path]] joins");
  refusal([](Cluster& it) { it.replicas[0].region = ""; }, "names no region");
  refusal([](Cluster& it) { it.paths.push_back({{"north", "south"}, 1ms}); }, "no paths lead from west to north");
  refusal([](Cluster& it) { it.paths.push_back({{"east", "middle"}, 1ms}); }, "two paths join east and middle");
  refusal([](Cluster& it) { it.paths.push_back({{"east", "east"}, 1ms}); }, "must join two regions");
}

}  // namespace
}  // namespace tallycast
