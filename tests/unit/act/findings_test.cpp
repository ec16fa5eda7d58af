#include "detector/act/findings.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "unit/act/support.hpp"

namespace tallycast::act {
namespace {

using testing::ElementsAre;

constexpr detect::Rate kLimit{.packets_per_s = 100'000};

/// Traffic to hosts of 192.0.2.0/24, of which each sample stands for 50 packets.
class Examination : public testing::Test {
 protected:
  /// `times` the limit, spread at random over the hosts from `first` to `last`. A port of zero is a random one.
  void add(unsigned first, unsigned last, double times, Duration begin, Duration end, std::uint16_t port = 0,
           bool fragments = false) {
    std::poisson_distribution<int> count(times * 20);
    for (Duration tick = begin; tick < end; tick += 10ms) {
      for (int left = count(random); left > 0; --left) {
        const auto host = static_cast<std::uint8_t>(first + random() % (last - first + 1));
        const auto source = static_cast<std::uint16_t>(port != 0 ? port : random());
        samples.push_back({Time(tick),
                           Time(tick),
                           50,
                           1,
                           {},
                           100,
                           28,
                           {0x45,
                            0,
                            0,
                            100,
                            0,
                            0,
                            0,
                            static_cast<std::uint8_t>(fragments ? 9 : 0),
                            64,
                            17,
                            0,
                            0,
                            10,
                            0,
                            0,
                            1,
                            192,
                            0,
                            2,
                            host,
                            static_cast<std::uint8_t>(source >> 8U),
                            static_cast<std::uint8_t>(source)}});
      }
    }
  }

  /// Examines what was added since the last call.
  std::vector<std::string> measures() {
    findings = examine(samples, kLimit, 20ms, findings).value_or(findings);
    samples.clear();
    std::vector<std::string> texts;
    for (const auto& [prefix, kind] : findings.measures) {
      std::string& text = texts.emplace_back(prefix.to_string());
      if (kind) {
        text += kind->fragment ? " fragments" : " port " + std::to_string(kind->source_port.value_or(0));
      }
    }
    return texts;
  }

  std::mt19937 random{7};
  std::vector<ingest::Sample> samples;
  Findings findings;
};

TEST_F(Examination, AShortFloodIsNotBlamedOnABusyNeighbour) {
  for (int round = 0; round < 100; ++round) {
    findings = {};
    add(9, 9, 0.5, 0ms, 1000ms, 443);
    add(7, 7, 2, 700ms, 730ms, 123);
    ASSERT_THAT(measures(), ElementsAre("192.0.2.7/32 port 123"));
  }
}

TEST_F(Examination, WhatIsLeftAfterABlackholeIsNotAnAttackButANewVictimIs) {
  add(7, 7, 50, 0ms, 40ms, 123);
  ASSERT_THAT(measures(), ElementsAre("192.0.2.7/32 port 123"));
  for (int round = 0; round < 300; ++round) {
    add(9, 9, 0.95, 0ms, 2000ms, 443);
    ASSERT_EQ(measures().size(), 1U);
  }
  add(9, 9, 0.3, 0ms, 2000ms, 443);
  add(8, 8, 5, 1500ms, 2000ms, 53, true);
  EXPECT_THAT(measures(), ElementsAre("192.0.2.7/32 port 123", "192.0.2.8/32 fragments"));
}

TEST_F(Examination, AFewVictimsAreEachNamedAndAMixOfKindsGetsNoFilter) {
  add(1, 3, 30, 0ms, 40ms, 123);
  add(1, 3, 10, 0ms, 40ms);
  add(100, 200, 0.5, 0ms, 40ms);
  EXPECT_THAT(measures(), testing::UnorderedElementsAre("192.0.2.1/32", "192.0.2.2/32", "192.0.2.3/32"));
  ASSERT_EQ(findings.kinds.size(), 2U);
  EXPECT_EQ(findings.kinds[0].kind.source_port, 123);
  EXPECT_NEAR(findings.kinds[0].share, 0.74, 0.03);
  EXPECT_EQ(findings.kinds[1].kind, TrafficKind{.protocol = 17});
}

TEST_F(Examination, ACarpetGetsTheNarrowestPrefixThatItCovers) {
  add(64, 127, 10, 0ms, 40ms, 1900);
  add(200, 200, 0.2, 0ms, 40ms);
  EXPECT_THAT(measures(), ElementsAre("192.0.2.64/26 port 1900"));
}

TEST_F(Examination, TrafficUnderTheLimitExplainsNoAlert) {
  add(9, 9, 0.1, 0ms, 1000ms);
  EXPECT_FALSE(examine(samples, kLimit, 20ms, {}));
}

}  // namespace
}  // namespace tallycast::act
