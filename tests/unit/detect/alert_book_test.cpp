// What an alert adds up from the lists of several meters.
#include "detector/alerts/alert_book.hpp"

#include <gtest/gtest.h>

#include "protocol/fast/signal/target.hpp"

namespace tallycast::detect {
namespace {

using namespace std::chrono_literals;

constexpr Time kZero(1000h);
constexpr Duration kBetweenLists = 200ms;
constexpr RateLimit kPacketLimit{{.packets_per_s = 10'000}};

class MeteredAlert : public testing::Test {
 protected:
  /// Each of the sources lists a flood through one ingress, for so long.
  void flood(std::initializer_list<std::uint16_t> sources, std::uint16_t ingress, double per_s, Duration length) {
    for (const Time end = now + length; now < end;) {
      now += kBetweenLists;
      const Rate rate{.packets_per_s = per_s};
      const RatePeak peak{
          .subject = subject_of(Key{7}),
          .limit = kPacketLimit,
          .rate = rate,
          .proven = rate,
          .at = now,
          .last_over = exceeds(rate, kPacketLimit.rate) ? std::optional(now) : std::nullopt,
          .samples = 1,
          .ingresses = {{ingress, 1}},
          .passed = {now - kBetweenLists, now, 0, per_s * std::chrono::duration<double>(kBetweenLists).count()}};
      for (const std::uint16_t source : sources) {
        const Time made = now + 30ms * source;
        book.judge({.source = source, .peaks = {peak}, .coverage = RateCoverage{.made = made}}, rules, made);
      }
    }
  }

  const Alert& alert() { return book.changes().back(); }

  RuleTable rules{{.fallback = {.limit = kPacketLimit.rate}}, kPacketLimit.window};
  AlertBook book{16, nullptr};
  Time now = kZero;
};

TEST_F(MeteredAlert, ItsIngressesHaveTheirSharesOfTheWholeFlood) {
  flood({2, 0, 1}, 4, 200'000, 8s);
  flood({2, 0, 1}, 5, 50'000, 9s);
  ASSERT_EQ(alert().ingresses.size(), 2U);
  EXPECT_EQ(alert().ingresses[0].replica, 4);
  EXPECT_NEAR(alert().ingresses[0].share, 0.78, 0.005);
  EXPECT_NEAR(alert().ingresses[1].share, 0.22, 0.005);
}

TEST_F(MeteredAlert, TrafficCountsOnceThoughMetersRepeatEachOtherAndThemselves) {
  flood({1, 1, 0, 2}, 4, 20'000, 10s);
  EXPECT_EQ(alert().metered.count, 50U);
  EXPECT_LE(alert().metered.recent.size(), 8U);
}

TEST_F(MeteredAlert, AnotherMeterTakesOverFromOneThatFallsSilent) {
  flood({0, 1}, 4, 20'000, 2s);
  flood({1}, 4, 20'000, 4s);
  flood({0, 1}, 4, 20'000, 2s);
  EXPECT_GE(alert().metered.count, 32U);
  EXPECT_LE(alert().metered.count, 40U);
}

TEST_F(MeteredAlert, OrFromOneThatNoLongerHearsTheFloodsIngress) {
  flood({0, 1}, 4, 20'000, 1s);
  for (int list = 0; list < 15; ++list) {
    flood({0}, 5, 5000, kBetweenLists);
    now -= kBetweenLists;
    flood({1}, 4, 20'000, kBetweenLists);
  }
  EXPECT_EQ(alert().metered.recent.front().packets, 4000);
  EXPECT_LE(alert().metered.count, 20U);
}

TEST(AlertBook, AHostsProofIsDatedByItsAlertOnlyIfThatHadTrafficEnough) {
  const Rate limit{.packets_per_s = 300};
  const RuleTable rules{{.targets = {{.rule = {.limit = limit}, .id = 1, .proof_id = 2}}, .confirm = 30s}, 20ms};
  for (const double per_s : {1000.0, 100'000.0}) {
    std::optional<HostProof> proof;
    AlertBook book(16, nullptr, [&](const Alert& alert) { proof = alert.proof(); });
    const auto list = [&](std::uint32_t id, Duration window, Rate rate, Time at) {
      RatePeak peak{.limit = {limit, window}, .rate = rate, .proven = rate, .at = at, .last_over = at, .samples = 1};
      peak.target = {.high = 1, .limit = id, .length = 64, .is_ipv6 = true};
      peak.subject = subject_of(peak.target);
      book.judge({.peaks = {peak}}, rules, at);
    };
    list(1, 20ms, {.packets_per_s = per_s}, kZero);
    list(1, 20ms, {.packets_per_s = per_s}, kZero + 100ms);
    list(2, 30s, limit * 1.1, kZero + 100ms);
    EXPECT_EQ(proof.value().from > kZero - 1s, per_s > 1000) << per_s;
  }
}

}  // namespace
}  // namespace tallycast::detect
