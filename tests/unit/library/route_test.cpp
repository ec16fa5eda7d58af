// What a node says of a route that is too narrow for its datagrams.
#include <gmock/gmock.h>

#include <thread>

#include "unit/runtime/own_network.hpp"
#include "unit/runtime/support.hpp"

namespace tallycast {
namespace {

TEST(Route, ANodeNamesTheDatagramSizeThatItAllows) {
  process::Ports ports;
  Cluster cluster = rig::on_loopback(rig::small_cluster(), ports);
  std::jthread([&cluster] {
    if (!rig::enter_network(1420)) {
      GTEST_SKIP() << "needs the privilege to make a network namespace";
    }
    const auto problems = [&cluster] { return Node(cluster, Role::kSwitch, 0).status().problems; };
    EXPECT_THAT(problems(), testing::Contains(testing::HasSubstr("datagram_bytes = 1392")));
    cluster.tuning.datagram_bytes = 1392;
    EXPECT_THAT(problems(), testing::IsEmpty());
  }).join();
}

}  // namespace
}  // namespace tallycast
