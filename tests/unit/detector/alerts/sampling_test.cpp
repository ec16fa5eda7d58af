// Traffic that is counted from random samples.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

using testing::IsEmpty;

constexpr double kPps = 500'000;

struct Exporters {
  std::uint32_t one_in = 1000;
  unsigned count = 1;
};

/// Packets arrive at random, and so do their sizes.
class SampledRig : public Rig {
 public:
  explicit SampledRig(Exporters exporters, unsigned seed = 0, Rate limit = {.packets_per_s = kPps})
      : Rig({.rules = rules_with(limit, kDefaultHold)}), exporters_(exporters), random_(seed) {}

  /// Stops early at a new alert, and returns how long it ran.
  Duration carry(double times_limit, Duration length) {
    std::poisson_distribution<unsigned> samples(times_limit * kPps / 100 / exporters_.one_in / exporters_.count);
    const Duration began = elapsed;
    for (const std::size_t alerts = started.size(); elapsed < began + length && started.size() == alerts;) {
      for (unsigned ingress = 0; ingress < exporters_.count; ++ingress) {
        const Time begin = kStart + elapsed + (Duration(10ms) * ingress / exporters_.count);
        Tick tick{static_cast<std::uint16_t>(ingress), begin, begin + 10ms, begin + 10ms};
        Counts counts;
        for (unsigned left = samples(random_); left > 0; --left) {
          counts += {std::uint64_t{exporters_.one_in} * (random_() % 2 == 0 ? 1500 : 100), exporters_.one_in};
        }
        if (counts != Counts{}) {
          tick.entries = {{kVictim, counts}};
          tick.sampling = exporters_.one_in;
        }
        apply(tick);
      }
      elapsed += 10ms;
    }
    return elapsed - began;
  }

 private:
  Exporters exporters_;
  std::mt19937_64 random_;
};

class Sampling : public testing::TestWithParam<Exporters> {};

TEST_P(Sampling, NoiseRaisesNoAlert) {
  for (const double times : {0.5, 0.9}) {
    for (const Rate limit : {Rate{.packets_per_s = kPps}, Rate{.bits_per_s = kPps * 800 * 8}}) {
      SampledRig rig(GetParam(), 1, limit);
      rig.carry(times, 600s / GetParam().count);
      EXPECT_THAT(rig.started, IsEmpty()) << times;
    }
  }
}

TEST_P(Sampling, AFloodIsFlaggedInAboutTheStatedTime) {
  for (const double times : {2.0, 10.0, 1000.0}) {
    const std::optional<Duration> stated = time_to_prove({{.packets_per_s = kPps}}, times, GetParam().one_in);
    std::vector<Duration> taken;
    for (unsigned seed = 0; stated && seed < 9; ++seed) {
      SampledRig rig(GetParam(), seed);
      rig.carry(0.5, 300ms);
      taken.push_back(rig.carry(times, (*stated * 4) + 50ms));
      ASSERT_EQ(rig.started.size(), 1U) << times;
    }
    std::ranges::sort(taken);
    if (stated) {
      EXPECT_LT(taken[4], (*stated * 3 / 2) + 30ms) << times;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, Sampling,
                         testing::Values(Exporters{10, 1}, Exporters{100, 10}, Exporters{1000, 1}, Exporters{1000, 10},
                                         Exporters{16'384, 1}, Exporters{16'384, 10}, Exporters{262'144, 2},
                                         Exporters{4'000'000, 1}));

TEST(Samples, AWeakFloodKeepsOneAlertAndItEndsInNoisyTraffic) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    SampledRig rig({1000, 2}, seed);
    rig.carry(1.4, 10s);
    rig.carry(1.4, 20s);
    ASSERT_EQ(rig.started.size(), 1U);
    EXPECT_THAT(rig.ended, IsEmpty());
    rig.carry(0.9, 10s);
    EXPECT_EQ(rig.ended.size(), 1U);
    EXPECT_EQ(rig.started.size(), 1U);
  }
}

TEST(Samples, AnExactFloodBesideSamplesNeedsNoProof) {
  SampledRig rig({1000, 1});
  rig.carry(0.3, 1s);
  const Duration from = rig.elapsed;
  rig.run({{kVictim, 2 * kPps * 8000, from + 10ms, 1s}}, 40ms);
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(Samples, TheStatusSaysHowLongAProofTakesAndWhenThatIsTooLong) {
  for (const std::uint32_t one_in : {100U, 1000U}) {
    SampledRig rig({one_in, 1});
    rig.carry(0.5, 300ms);
    NodeStatus status;
    rig.detector.add_status(status, kStart + rig.elapsed);
    EXPECT_EQ(rig.weaknesses().contains("sparse_samples"), one_in == 1000);
    EXPECT_EQ(status.metric("detector_sampling"), one_in);
    EXPECT_NEAR(static_cast<double>(status.metric("detector_proof_ms")), one_in / 10.0, one_in / 100.0);
  }
}

TEST(Samples, RareOnesAreReportedInTheGapsBetweenThem) {
  SampledRig rig({16'384, 1});
  rig.carry(16'384 / kPps, 10s);
  for (int look = 0; look < 200; ++look) {
    rig.carry(16'384 / kPps, 300ms);
    ASSERT_TRUE(rig.weaknesses().contains("sparse_samples")) << look;
  }
}

TEST(Samples, AShortFloodAtTheStatedRateIsFlagged) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    SampledRig rig({seed % 2 == 0 ? 100U : 1000U, 4}, seed);
    rig.carry(0.5, 300ms);
    const double times = sure_multiple_of(rig.detector, kStart + rig.elapsed);
    ASSERT_LT(times, 7);
    rig.carry(times, 30ms);
    ASSERT_EQ(rig.started.size(), 1U) << seed;
  }
}

/// Each router sends all that it has had once in a period, the routers in turn. `rate` gives what one carries at a
/// time, as a share of the limit.
void send_batches(Rig& rig, int routers, Duration period, Duration length,
                  const std::function<double(int router, Duration time)>& rate) {
  for (const Duration end = rig.elapsed + length; rig.elapsed < end; rig.elapsed += 10ms) {
    const Time now = kStart + rig.elapsed + 10ms;
    for (int router = 0; router < routers; ++router) {
      Tick tick{static_cast<std::uint16_t>(router), now - 10ms, now, now};
      double packets = 0;
      for (Duration ago = 0ms; rig.elapsed % period == period * router / routers && ago < period; ago += 1ms) {
        packets += rate(router, rig.elapsed - ago) * kPps / 1000;
      }
      if (packets > 0) {
        tick.entries = {{kVictim, {0, static_cast<std::uint64_t>(packets)}}};
        tick.passed = {{now - period, now}};
        tick.sampling = 2;
        tick.coarse_from = period;
      }
      rig.apply(tick);
    }
  }
}

TEST(Batches, OfASecondFlagAFloodNearTheLimitAndNothingUnderIt) {
  for (const int routers : {1, 20}) {
    SampledRig rig({});
    send_batches(rig, routers, 1s, 10s, [=](int, Duration) { return 0.9 / routers; });
    EXPECT_THAT(rig.started, IsEmpty()) << routers;
    send_batches(rig, routers, 1s, 6s, [=](int, Duration) { return 1.45 / routers; });
    EXPECT_EQ(rig.started.size(), 1U) << routers;
    send_batches(rig, routers, 1s, 10s, [=](int, Duration) { return 0.9 / routers; });
    EXPECT_EQ(rig.ended.size(), rig.started.size()) << routers;
  }
}

TEST(Batches, OfTrafficThatMovesBetweenRoutersFlagNothing) {
  SampledRig rig({});
  send_batches(rig, 2, 200ms, 10s, [](int router, Duration time) { return time / 700ms % 2 == router ? 0.9 : 0; });
  EXPECT_THAT(rig.started, IsEmpty());
}

TEST(Batches, RaiseTheSureRateByAsMuchAsTheyThinAShortFlood) {
  SampledRig rig({}, 0, {.bits_per_s = kLimit, .packets_per_s = kPps});
  send_batches(rig, 1, 250ms, 2s, [](int, Duration) { return 0.1; });
  EXPECT_THAT(rig.weaknesses(), testing::Contains(testing::Pair("long_intervals", testing::Gt(kLimit * 250 / 30))));
  const double times = rig.weaknesses().at("long_intervals") / kLimit;
  send_batches(rig, 1, 250ms, 500ms, [=](int, Duration time) { return time >= 2100ms && time < 2130ms ? times : 0; });
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(Batches, ALongOneRaisesTheSureRateUntilAnotherIsOverdue) {
  SampledRig rig({}, 0, {.bits_per_s = kLimit, .packets_per_s = kPps});
  Tick first{0, kStart - 10ms, kStart, kStart, {{kVictim, {0, 100}}}, {}, 100, {{kStart - 60s, kStart}}};
  first.coarse_from = 60s;
  rig.apply(first);
  send_batches(rig, 1, 250ms, 60s, [](int, Duration) { return 0.1; });
  EXPECT_GT(rig.weaknesses().at("long_intervals"), kLimit * 60'000 / 30);
  send_batches(rig, 1, 250ms, 1500ms, [](int, Duration) { return 0.1; });
  EXPECT_LT(rig.weaknesses().at("long_intervals"), kLimit * 1000 / 30);
}

TEST(Batches, OfOtherKeysDoNotDelayAPromptFlood) {
  SampledRig rig({});
  for (; rig.elapsed < 2060ms; rig.elapsed += 10ms) {
    const Time end = kStart + rig.elapsed + 10ms;
    Tick tick{0, end - 10ms, end, end, {{Key{1}, {0, 100}}}, {}, 100, {{end - 500ms, end}}};
    tick.coarse_from = 500ms;
    if (rig.elapsed >= 2s) {
      tick.entries.push_back({kVictim, {0, static_cast<std::uint64_t>(5 * kPps / 100)}});
      tick.passed.emplace_back(end - 10ms, end);
    }
    rig.apply(tick);
  }
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(Samples, ThatAreTooRareForAGroupAloneAreReportedByItsName) {
  SampledRig rig({.one_in = 100});
  Rules rules = rules_with({});
  rules.each = {group("small", {.packets_per_s = 2000}, {Key{3}})};
  rig.detector.set_rules(rules);
  rig.carry(0.1, 1s);
  NodeStatus status{.ready = true};
  rig.detector.add_status(status, kStart + rig.elapsed);
  EXPECT_THAT(status.problems, testing::Contains(testing::ContainsRegex("too rare.*'small'")));
}

TEST(Samples, OfTrafficThatHasEndedProveNothingOfALowerLimit) {
  SampledRig rig({.one_in = 1000});
  rig.carry(0.9, 20s);
  rig.carry(0.005, 10s);
  rig.detector.set_rules(rules_with({.packets_per_s = kPps / 20}));
  rig.carry(0.005, 10s);
  EXPECT_THAT(rig.started, IsEmpty());
}

TEST(Samples, ThatShareATickWithExactCountsSetTheSureRateByTheirOwnSize) {
  SampledRig rig({});
  for (; rig.elapsed < 1s; rig.elapsed += 10ms) {
    const Time begin = kStart + rig.elapsed;
    rig.apply({0, begin, begin + 10ms, begin + 10ms, {{kVictim, {1000, 10}}}, {}, 16'384});
  }
  EXPECT_GT(sure_multiple_of(rig.detector, kStart + rig.elapsed) * kPps / 1.15, 16'384 * 10 / 0.03);
}

}  // namespace
}  // namespace tallycast::detector
