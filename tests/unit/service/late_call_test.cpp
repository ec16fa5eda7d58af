// Calls for samples that reach their ingress late.
#include <gtest/gtest.h>

#include <deque>

#include "detector/attacks/sample_exchange.hpp"

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;

constexpr Time kZero(std::chrono::hours(1));

class LateCall : public testing::Test {
 protected:
  /// The ingress has a packet from the middle of each tenth of the 3 s before kZero.
  LateCall() {
    for (Time time = kZero - 2950ms; time < kZero; time += 100ms) {
      sampler_.offer({.kind = ingest::Packet::Kind::kIp, .ip_bytes = 100, .destination = ingest::Address::ipv4(7)}, 1);
      sampler_.end_tick(time, time);
    }
  }

  /// How many packets of the last 2 s before kZero come back, if each attempt is on its way for the next of `delays`.
  double packets_after(std::deque<Duration> delays, std::optional<std::int64_t> cursor = std::nullopt) {
    const SampleCall call{3, {{0, Key{0}, cursor, kZero - 2s, 125ms, 256, 256}}};
    const auto attempt = [&](Duration timeout) -> std::optional<SampleReply> {
      const Time sent = now_;
      const Duration delay = delays.at(0);
      delays.pop_front();
      now_ += std::min(delay, timeout);
      if (delay > timeout) {
        return std::nullopt;
      }
      return decode_reply(call, answer_queries(encode_queries(call.queries, sent), &sampler_, now_), sent, now_);
    };
    const SampleReply reply = repeater_.ask(call, attempt, [this] { return now_; }).value();
    EXPECT_TRUE(delays.empty());
    double packets = 0;
    longest_span_ = {};
    for (const auto& share : reply.by_ticket.at(0).second.shares) {
      packets += share.span.load.packets.sum;
      longest_span_ = std::max(longest_span_, share.span.end - share.span.begin);
    }
    return packets;
  }

  ingest::Sampler sampler_;
  LateCallRepeater repeater_;
  Time now_ = kZero;
  Duration longest_span_{};
};

TEST_F(LateCall, GetsAllThePacketsThatItWantedAndNoOlderOnes) {
  EXPECT_EQ(packets_after({1500ms, 1ms}), 20);
  EXPECT_LT(longest_span_, 125ms);
  EXPECT_EQ(packets_after({2900ms, 1ms}), 20);
}

TEST_F(LateCall, IsNotRepeatedIfItIsPromptOrHasACursor) {
  EXPECT_EQ(packets_after({1ms}), 20);
  EXPECT_EQ(packets_after({1500ms}, (kZero - 2s).time_since_epoch().count()), 20);
}

TEST_F(LateCall, KeepsItsAnswerIfTheRepeatIsSlower) {
  EXPECT_EQ(packets_after({1s, 2s}), 10);
  EXPECT_EQ(now_, kZero + 2s);
}

TEST_F(LateCall, IsNotRepeatedWhileItsIngressStaysSlow) {
  EXPECT_EQ(packets_after({1s, 900ms}), 11);
  EXPECT_EQ(packets_after({1s}), 10);
  now_ += 1min;
  EXPECT_EQ(packets_after({1s, 1ms}), 20);
}

}  // namespace
}  // namespace tallycast::service
