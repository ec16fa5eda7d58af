// An attacker can choose addresses whose digests are equal. Here the digests are cut to two bits, so most are.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "detector/alerts/detector.hpp"
#include "protocol/fast/rates/frames.hpp"
#include "protocol/fast/rates/target_table.hpp"
#include "protocol/fast/signal/sum_groups.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

class SharedDigests : public testing::Test {
 protected:
  static constexpr RateLimit kLimit{{.packets_per_s = 300}};

  static Rules for_hosts() {
    Rules rules;
    TargetRule& target = rules.targets.emplace_back();
    target.rule.limit = kLimit.rate;
    target.rule.hold = 200ms;
    target.id = 1;
    return rules;
  }

  /// A meter lists these hosts for three seconds, in as many parts as that takes. Each has a rate of its own.
  void flood(const std::set<std::uint64_t>& hosts) {
    for (const Time end = now + 3s; now < end;) {
      now += 200ms;
      RateReport list{.variable = kTargetStream,
                      .limit = kUnitOfTargets,
                      .coverage = RateCoverage{kFirstTarget, kLastTarget, kRateFloor, now - 1s, now, now - 1s, now}};
      list.coverage->running_since = Time{1h};
      list.digest = TargetTable(RuleTable(for_hosts(), 20ms).target_limits()).digest();
      for (const std::uint64_t host : hosts) {
        const RateTarget target{.low = host, .limit = 1, .length = 128, .is_ipv6 = true};
        const Rate rate{.packets_per_s = 1000.0 + static_cast<double>(host)};
        list.peaks.push_back(
            {Subject{raw(kFirstTarget) + 1 + (raw(subject_of(target)) % 4)}, kLimit, rate, rate, now, now, 1});
        list.peaks.back().target = target;
      }
      std::ranges::sort(list.peaks, {}, [](const RatePeak& peak) { return std::tuple(peak.subject, peak.target.low); });
      for (const Buffer& part : rates::encode(list, now)) {
        detector.on_rates(rates::decode(part, now).value(), now);
      }
    }
  }

  std::set<std::uint64_t> flagged() {
    std::set<std::uint64_t> hosts;
    for (const Alert& alert : detector.active_alerts()) {
      EXPECT_EQ(alert.peak.packets_per_s, 1000 + alert.target().low);
      hosts.insert(alert.target().low);
    }
    return hosts;
  }

  Time now{1000h};
  Detector detector{{.rules = for_hosts(), .meters = false}};
};

TEST_F(SharedDigests, EachHostHasItsOwnAlertWhichEndsWithItsOwnFlood) {
  std::minstd_rand random(1);
  for (int round = 0; round < 10; ++round) {
    std::set<std::uint64_t> hosts;
    while (hosts.size() < 8) {
      hosts.insert(random() % 16);
    }
    flood(hosts);
    ASSERT_EQ(flagged(), hosts) << round;
  }
}

TEST_F(SharedDigests, NoAlertEndsBecauseItsHostIsInAnotherPartOfTheList) {
  std::set<std::uint64_t> hosts;
  while (hosts.size() < 150) {
    hosts.insert(hosts.size());
  }
  flood(hosts);
  EXPECT_EQ(flagged(), hosts);
  EXPECT_THAT(detector.ended_alerts(), testing::IsEmpty());
  flood({});
  EXPECT_THAT(flagged(), testing::IsEmpty());
}

TEST(SubjectOfSum, TheMostSumsThatRulesMayHaveAreToldApart) {
  RateQuery query;
  for (std::uint32_t nth = 0; nth < kMostSums; ++nth) {
    query.sums.push_back({.name = "g" + std::to_string(nth)});
  }
  EXPECT_NO_THROW(query.validate());
}

}  // namespace
}  // namespace tallycast::detector
