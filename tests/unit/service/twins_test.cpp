// Samples that reach two ingresses, or whose time is in doubt.
#include "detector/service/twins.hpp"

#include <gtest/gtest.h>

#include "detector/service/sample_exchange.hpp"

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;

constexpr Time kNow{1000s};

class Testimonies : public testing::Test {
 protected:
  /// What an actor takes from an ingress that has a hundred samples, whose prints begin at `first`.
  act::Testimony hear(std::uint16_t ingress, ingest::Print first, Time since = kNow - 10ms) {
    ingest::Sampler sampler;
    sampler.backdate(since);
    for (ingest::Print print = first; print < first + 100; ++print) {
      sampler.offer({.kind = ingest::Packet::Kind::kIp, .ip_bytes = 100}, 256, print);
    }
    sampler.end_tick(kNow, kNow);
    const SampleCall call{ingress, {{.since = kNow - 1s, .slice = 100ms, .samples = 8, .shares = 8}}};
    SampleReply reply =
        decode_reply(call, answer_queries(encode_queries(call.queries, kNow), &sampler, kNow), kNow, kNow).value();
    fetcher.leave_out_twins(reply, kNow);
    return reply.testimonies.at(0).second;
  }

  SampleFetcher fetcher{Peers{}};
};

TEST_F(Testimonies, TheSameSamplesFromASecondIngressProveNothing) {
  EXPECT_EQ(hear(2, 1).shares.size(), 1U);
  const act::Testimony twin = hear(1, 5);
  EXPECT_TRUE(twin.shares.empty());
  EXPECT_TRUE(twin.has_gap);
  EXPECT_EQ(hear(3, 1000).shares.size(), 1U);
  EXPECT_EQ(hear(2, 1).shares.size(), 1U) << "another inquiry may ask the first for them";
}

TEST_F(Testimonies, NorDoSamplesWhoseTimeIsInDoubt) {
  const act::Testimony doubtful = hear(1, 1, Time{});
  EXPECT_TRUE(doubtful.shares.empty());
  EXPECT_TRUE(doubtful.has_gap);
}

TEST(Twins, TheLowestReplicaHoldsAPrintUntilItFallsSilent) {
  Twins twins;
  const auto show = [&](unsigned id, Time now) {
    return twins.answer(to_text({{"version", 1}, {"id", id}, {"prints", {UINT64_MAX, id}}}), now)
        .at("held")
        .get<ingest::Holders>();
  };
  EXPECT_TRUE(show(2, kNow).empty());
  EXPECT_TRUE(show(1, kNow).empty());
  EXPECT_EQ(show(2, kNow + 1s), (ingest::Holders{{UINT64_MAX, 1}}));
  EXPECT_TRUE(show(2, kNow + 2s).empty());
}

}  // namespace
}  // namespace tallycast::service
