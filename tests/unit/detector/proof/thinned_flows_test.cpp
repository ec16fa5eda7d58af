// What an ingress sends of more flow records than its quota.
#include <gtest/gtest.h>

#include "unit/detector/attacks/scene.hpp"

namespace tallycast::detector {
namespace {

TEST(ThinnedFlows, OneLargeFlowIsKeptAsItIsAmongHundredsOfSmallOnes) {
  PacketSampler sampler;
  sampler.backdate(kZero - 1s);
  for (int i = 0; i < 200; ++i) {
    Packet packet{.kind = Packet::Kind::kIp,
                  .ip_bytes = 100,
                  .destination = Address::ipv4(0xC000'0207),
                  .fields = i == 100 ? kNtp : kHttps};
    packet.rest_of_flow.packets = i == 100 ? 199'999 : 0;
    packet.rest_of_flow.bytes = 100 * packet.rest_of_flow.packets;
    sampler.offer(packet, 1);
  }
  sampler.end_tick(kZero, kZero);
  const auto samples = sent_by(sampler, kZero, {}, {}, 20).samples;
  EXPECT_EQ(std::ranges::count(samples, 200'000U, &Sample::packets), 1);
  EXPECT_LE(samples.size(), 22U);
}

}  // namespace
}  // namespace tallycast::detector
