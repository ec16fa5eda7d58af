// Which of an exporter's templates and rates hold for a record, across its restarts, ports and changes.
#include <random>

#include "unit/detector/inputs/flow_collector.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::IsEmpty;

class FlowLives : public Flows {
 protected:
  void reboot(std::uint16_t new_port) {
    router = {.version = router.version, .domain = router.domain, .boot = now};
    port = new_port;
  }
  /// Ten records of one packet.
  void run_at(std::uint32_t one_in) {
    send({router.templates(), router.options(one_in)});
    for (int nth = 0; nth < 10; ++nth) {
      send({flow(1)});
    }
  }
};

class FlowRestarts : public FlowLives, public testing::WithParamInterface<std::tuple<std::uint16_t, bool>> {
 protected:
  FlowRestarts() { router.version = std::get<0>(GetParam()); }
  void restart() { reboot(std::get<1>(GetParam()) ? port + 1 : port); }
};
INSTANTIATE_TEST_SUITE_P(, FlowRestarts, testing::Combine(testing::Values(kNetflow9, kIpfix), testing::Bool()));

TEST_P(FlowRestarts, AProbeThatStopsSamplingCountsEachPacketAsOne) {
  for (unsigned round = 1; round <= 3; ++round) {
    run_at(1000);
    restart();
    for (int nth = 0; nth < 30; ++nth) {
      send({router.templates(), flow(1)});
    }
    ASSERT_EQ(packets(), round * 10'030);
    restart();
  }
}

TEST_P(FlowRestarts, RecordsAwaitTheRateOfTheirOwnLife) {
  declare_sampled();
  run_at(1000);
  restart();
  send({router.templates()});
  send({flow(1)});
  EXPECT_THAT(causes(now), Contains("ipfix_no_rate"));
  send({router.options(10)});
  EXPECT_EQ(packets(), 10'010U);
}

TEST_P(FlowRestarts, RecordsAwaitTheTemplateOfTheirOwnLife) {
  const FlowRouter::Fields before{{8, 4, 0xC000'0201}, {12, 4, 1}, {1, 4, 100}, {2, 4, 1}};
  const FlowRouter::Fields after{before[1], before[0], before[2], before[3]};
  for (int nth = 0; nth < 10; ++nth) {
    send({router.whole(300, before)});
  }
  restart();
  next({router.define(300, after)});
  send({FlowRouter::set(300, FlowRouter::record(after))});
  send({router.define(300, after)});
  EXPECT_EQ(packets(), 0U);
  EXPECT_EQ(meter.counters().unmatched, 11U);
}

TEST_P(FlowRestarts, WhatWaitedGetsNoRateOfALaterLife) {
  declare_sampled();
  for (int nth = 0; nth < 10; ++nth) {
    send({router.templates(), flow(1)});
  }
  restart();
  run_at(1000);
  sweep(now + 6min);
  EXPECT_EQ(packets(), 10'020U);
  EXPECT_EQ(meter.counters().without_rate, 10U);
}

TEST_P(FlowRestarts, ARestartShowsWithinASecondAndUnderAClockThatWentBack) {
  for (unsigned round = 1; const Duration step : {0s, 20s, 100'000s}) {
    run_at(1000);
    restart();
    router.unix_at_zero -= step;
    take(router.datagram(now, {router.templates(), flow(1)}), now);
    send({flow(1)});
    ASSERT_EQ(packets(), round++ * 10'002);
    restart();
  }
}

TEST_P(FlowRestarts, NoReorderingLossWrapOrStepOfTheClockEndsALife) {
  std::mt19937 random(router.version + (std::get<1>(GetParam()) ? 100 : 0));
  router.sequence = std::get<1>(GetParam()) ? 0 : UINT32_MAX - 100;
  router.boot = now + 200s - std::chrono::milliseconds(std::int64_t{1} << 32U);
  send({router.templates(), router.options(10)});
  std::uint64_t delivered = 0;
  for (int round = 0; round < 200; ++round) {
    router.unix_at_zero += round % 80 == 39 ? 2h : 0h;
    router.unix_at_zero -= round % 80 == 79 ? 3h : 0h;
    router.sequence += round == 150 ? 5'000'000 : 0;
    std::vector<Buffer> batch(4);
    std::ranges::generate(batch, [this] { return next({flow(1)}); });
    std::ranges::shuffle(batch, random);
    batch.resize(batch.size() - (random() % 2));
    for (const Buffer& bytes : batch) {
      take(bytes, now);
      take(batch.front(), now);
      ++delivered;
    }
  }
  EXPECT_EQ(packets(), 10 * delivered);
}

TEST_F(FlowLives, CardsThatShareADomainAndNumberApartKeepTheirDefinitions) {
  FlowRouter other{.sequence = 3'000'000};
  for (int nth = 0; nth < 50; ++nth) {
    take(other.datagram(now, {flow(1)}), now);
    send(nth == 2 ? std::vector{router.templates(), router.options(10), flow(1)} : std::vector{flow(1)});
  }
  // The first of the lower numbers looks like a restart, which the one record before it does not outlive.
  EXPECT_EQ(packets(), 990U);
  EXPECT_EQ(meter.counters().without_template, 1U);
}

TEST_P(FlowRestarts, ALifeGoesOnIfItsNumbersDoBesideThoseOfASecondCard) {
  const bool is_old = std::get<1>(GetParam());
  router.sequence = is_old ? 50'000 : 1000;
  FlowRouter second{.version = router.version, .sequence = is_old ? 20'000U : 0U};
  run_at(10);
  for (int nth = 0; nth < 20; ++nth) {
    now += 1s;
    take(second.datagram(now, {flow(1)}), now);
    send({flow(1)});
  }
  EXPECT_EQ(packets(), 500U);
}

TEST_F(FlowLives, NewNumbersThatReachTheOldOnesBringNoOldTemplateBack) {
  send({router.templates()});
  for (int nth = 0; nth < 30; ++nth) {
    if (nth == 10) {
      reboot(port);
    }
    send({router.records({30, {.first = now, .last = now}})});
  }
  EXPECT_EQ(packets(), 300U);
}

TEST_F(FlowLives, AQuickRestartShowsAtOnceThoughTheOldLifeWasNotHeardFromItsStart) {
  for (const std::uint32_t number : {100, 20'000}) {
    router = {.domain = number, .sequence = number};
    run_at(1000);
    const std::uint64_t before = packets();
    reboot(port);
    take(router.datagram(now, {router.templates()}), now);
    take(router.datagram(now, {flow(1)}), now);
    send({flow(1)});
    EXPECT_EQ(packets() - before, 2U);
  }
}

TEST_F(FlowLives, OptionsFromAPortOfTheirOwnHoldOnlyForTheirLife) {
  declare_sampled();
  router.version = kNetflow9;
  for (const std::uint32_t one_in : {1000, 10, 500}) {
    reboot(port + 2);
    const std::uint64_t before = packets();
    FlowRouter lister = router;
    for (int nth = 0; nth < 5; ++nth) {
      send({router.templates(), flow(1)});
      ++port;
      take(lister.datagram(now, {lister.options(one_in)}), now);
      --port;
    }
    EXPECT_EQ(packets() - before, 5 * one_in);
    now += 10s;
  }
}

TEST_F(FlowLives, NetflowMaySendEachDatagramFromANewPort) {
  router.version = kNetflow9;
  send({router.options(10)});
  for (int nth = 0; nth < 200; ++nth) {
    ++port;
    send({nth % 2 == 0 ? router.templates() : flow(1)});
  }
  EXPECT_EQ(packets(), 1000U);
}

TEST_F(FlowLives, AProbeGetsNoRateOfAnotherOnItsHost) {
  FlowRouter sampled;
  for (int nth = 0; nth < 10; ++nth) {
    port = 2;
    take(sampled.datagram(now, {sampled.templates(), sampled.options(1000), flow(1)}), now);
    port = 1;
    send({router.templates(), flow(1)});
  }
  EXPECT_EQ(packets(), 10'010U);
}

TEST_F(FlowLives, AFlowGetsTheRateOfItsOwnTimeOrTheLowerOfTwo) {
  run_at(10);
  send({router.options(10)});
  send({router.options(1000)});
  send({router.records({{.packets = 100, .first = now - 9s, .last = now - 5s}})});
  EXPECT_EQ(packets(), 1100U);
  EXPECT_THAT(causes(now), IsEmpty());
  send({flow(1, 9s)});
  EXPECT_EQ(packets(), 1110U);
  EXPECT_EQ(meter.counters().left_out_packets, 990U);
  EXPECT_EQ(evidence(now), 1110U);
  EXPECT_THAT(causes(now), Contains("ipfix_unsure_rate"));
  send({flow(1)});
  EXPECT_EQ(evidence(now), 2110U);
}

TEST_F(FlowLives, ARateOfZeroEndsSampling) {
  run_at(1000);
  send({router.options(0)});
  send({flow(1)});
  EXPECT_EQ(packets(), 10'001U);
}

TEST_F(FlowLives, ARateEndsOnceItsRouterHasLongStoppedRepeatingIt) {
  for (int round = 0; round < 10; ++round) {
    run_at(1000);
  }
  // A probe may repeat its options after so many datagrams, however long those take.
  now += 1h;
  send({flow(1)});
  EXPECT_EQ(packets(), 101'000U);
  for (int nth = 0; nth < 60; ++nth) {
    send({flow(1)});
  }
  const std::uint64_t before = packets();
  send({flow(1)});
  EXPECT_EQ(packets() - before, 1U);
}

TEST_F(FlowLives, OptionsThatWaitedReplaceNoLaterOnes) {
  send({FlowRouter::set(FlowRouter::kOptions, FlowRouter::record({{149, 4}, {34, 4, 1000}}))});
  run_at(10);
  EXPECT_EQ(packets(), 100U);
}

TEST_F(FlowLives, NeitherACopyNorALateDatagramBringsAnOldRateBack) {
  const Buffer first = next({router.templates(), router.options(1000)});
  take(first, now);
  const Buffer late = router.datagram(now, {router.options(1000)});
  take(router.datagram(now, {router.options(10)}), now);
  take(late, now);
  take(first, now);
  now += 5s;
  send({flow(1)});
  take(first, now += 5min);
  send({flow(1)});
  EXPECT_EQ(packets(), 20U);
}

TEST_F(FlowLives, RecordsThatWaitedGetARateThatIsDeclaredLater) {
  declare_sampled();
  send({router.templates(), flow(3)});
  declared.sampling = {5, 5};
  sweep(now);
  EXPECT_EQ(packets(), 15U);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(FlowLives, ManyDomainsAreDatedAndTooManyAreReported) {
  const auto rounds = [this](std::uint32_t domains) {
    for (int nth = 0; nth < 4; ++nth) {
      now += 1s;
      for (router.domain = 0; router.domain < domains; ++router.domain) {
        take(FlowRouter(router).datagram(now, {router.templates(), flow(1)}), now);
      }
      ++router.sequence;
    }
  };
  rounds(1024);
  EXPECT_NE(last_interval(), Period{});
  EXPECT_THAT(causes(now), IsEmpty());
  rounds(1030);
  EXPECT_THAT(causes(now), Contains("ipfix_no_times"));
}

TEST_F(FlowLives, ADomainThatStopsIsReportedUntilItIsHeardOrReplaced) {
  std::array cards{FlowRouter{.domain = 1}, FlowRouter{.domain = 2}, FlowRouter{.domain = 3}};
  const auto run = [&](std::initializer_list<std::size_t> live) {
    for (int nth = 0; nth < 40; ++nth) {
      now += 1s;
      for (const std::size_t card : live) {
        take(cards.at(card).datagram(now, {router.templates(), flow(1)}), now);
      }
    }
    return causes(now);
  };
  EXPECT_THAT(run({0, 1}), IsEmpty());
  EXPECT_THAT(run({0}), Contains("ipfix_silent"));
  EXPECT_THAT(run({0, 1}), IsEmpty());
  EXPECT_THAT(run({0, 2}), IsEmpty());
}

TEST_F(FlowLives, ADomainWithRareFlowsIsNotMissed) {
  FlowRouter quiet{.domain = 2};
  for (int nth = 0; nth < 2000; ++nth) {
    send({router.templates(), flow(1)});
    if (nth % 30 == 0 && nth < 1500) {
      take(quiet.datagram(now, {router.templates(), flow(1, 15s)}), now);
    }
  }
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(FlowLives, RecordsThatAStepOfTheClockLeavesUndatedAreReported) {
  run_at(1);
  router.unix_at_zero += 5s;
  send({flow(1)});
  EXPECT_EQ(last_interval(), Period{});
  EXPECT_THAT(causes(now), Contains("ipfix_late"));
}

}  // namespace
}  // namespace tallycast::detector
