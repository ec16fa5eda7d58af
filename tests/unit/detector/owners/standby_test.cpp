// What a standby keeps while it cannot know whether the router has been lent to it.
#include <gtest/gtest.h>

#include "unit/detector/owners/router_world.hpp"

namespace tallycast::detector::owners_test {
namespace {

TEST(Standbys, AStandbyThatIsCutOffThroughTheStopLosesNothing) {
  World world(1);
  Router& router = world.routers.front();
  router.sends_to = {0, 1};
  router.declared.standby = 1;
  world.apply();
  world.run(8s);
  auto& standby = world.nodes[1];
  standby.ways[0].state = standby.ways[1].state = Way::kDown;
  world.nodes[0].stop(5s);
  world.run(12s);
  EXPECT_FALSE(world.nodes[0].ownership);
  standby.ways[0].state = standby.ways[1].state = Way::kUp;
  world.run(5s);
  EXPECT_EQ(standby.state_of(router.declared), State::kHolder);
  world.finish();
  EXPECT_EQ(world.counted(1), world.packets.size());
}

}  // namespace
}  // namespace tallycast::detector::owners_test
