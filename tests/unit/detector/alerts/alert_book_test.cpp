// What an alert adds up from the lists of several meters.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "detector/alerts/detector.hpp"
#include "protocol/fast/signal/target.hpp"

namespace tallycast::detector {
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
        detector.on_rates({.source = source, .peaks = {peak}, .coverage = RateCoverage{.made = made}}, made);
      }
    }
  }

  Alert alert() { return detector.active_alerts().at(0); }

  Detector detector{{.rules = {.fallback = {.limit = kPacketLimit.rate}}, .meters = false}};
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

constexpr Rate kHostLimit{.packets_per_s = 300};

/// A book that is told of one host, whose proof takes 30 s.
struct ListedHost {
  static Rules of_hosts() {
    Rules made;
    made.confirm = 30s;
    TargetRule& target = made.targets.emplace_back();
    target.rule.limit = kHostLimit;
    target.id = 1;
    target.proof_id = 2;
    return made;
  }

  void list(std::uint32_t id, Duration window, Rate rate, Time at) {
    RatePeak peak{.limit = {kHostLimit, window}, .rate = rate, .proven = rate, .at = at, .last_over = at, .samples = 1};
    peak.target = {.high = 1, .limit = id, .length = 64, .is_ipv6 = true};
    peak.subject = subject_of(peak.target);
    detector.on_rates({.peaks = {peak}}, at);
  }

  std::optional<HostProof> proof;
  Detector detector{
      {.rules = of_hosts(), .meters = false, .on_proof = [this](const Alert& alert) { proof = alert.proof(); }}};
};

// After 27 s at 0.98 times its limit, the host gets 50 times the limit for 20 ms, and 1.05 times for 3 s. Those two are
// 4.2 s at the limit, of 30 needed.
TEST(AlertBook, AHostsProofIsDatedFromAllTheTrafficThatItRestsOn) {
  ListedHost host;
  host.list(1, 20ms, kHostLimit * 50, kZero);
  host.list(1, 20ms, kHostLimit * 1.05, kZero + 3s);
  host.list(2, 30s, kHostLimit * 1.02, kZero + 3s);
  EXPECT_LE(host.proof.value().from, kZero - 27s);
}

TEST(AlertBook, AFullListEndsAnAlertAsCalmOnlyIfItWouldShowAnyFlood) {
  const auto loses_sight_under = [](double floor) {
    Rules general;
    general.fallback.limit = kPacketLimit.rate;
    general.fallback.hold = 200ms;
    Detector detector({.rules = general, .meters = false});
    const Rate rate = kPacketLimit.rate * 8;
    const RatePeak peak{
        .subject = subject_of(Key{7}), .limit = kPacketLimit, .rate = rate, .proven = rate, .at = kZero, .samples = 1};
    detector.on_rates({.peaks = {peak}}, kZero);
    for (Time now = kZero + kBetweenLists; now < kZero + 10s; now += kBetweenLists) {
      RateCoverage coverage{.made = now};
      coverage.since = now - kBetweenLists;
      coverage.current_to = now;
      coverage.floor = floor;
      detector.on_rates({.coverage = coverage}, now);
    }
    return detector.ended_alerts().at(0).lost_sight;
  };
  EXPECT_FALSE(loses_sight_under(kRateFloor));
  EXPECT_FALSE(loses_sight_under(0.9));
  EXPECT_TRUE(loses_sight_under(2));
  EXPECT_TRUE(loses_sight_under(10)) << "the flood may go on under that floor";
}

}  // namespace
}  // namespace tallycast::detector
