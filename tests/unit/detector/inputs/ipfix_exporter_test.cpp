#include "detector/inputs/ipfix/ipfix_exporter.hpp"

#include <random>

#include "unit/detector/inputs/flow_collector.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class FlowsOfEachVersion : public Flows, public testing::WithParamInterface<std::uint16_t> {
 protected:
  FlowsOfEachVersion() { router.version = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(, FlowsOfEachVersion, testing::Values(kNetflow5, kNetflow9, kIpfix));

TEST_P(FlowsOfEachVersion, AnIntervalHoldsItsFlowHoweverLateItComesAndIsLittleLonger) {
  std::mt19937 random(GetParam());
  const auto up_to = [&random](unsigned ms) { return std::chrono::milliseconds(random() % ms); };
  router.boot = now + 100s - std::chrono::milliseconds(std::int64_t{1} << 32U);
  begin();
  Time arrival = now;
  for (int nth = 0; nth < 600; ++nth) {
    now += up_to(700);
    const Time first = now - up_to(60'000);
    const Buffer bytes = next({flow(5, now - first)});
    arrival = std::max(arrival, now + (nth % 50 == 49 ? 4000ms : up_to(20)));
    take(bytes, arrival);
    const Period interval = last_interval();
    ASSERT_LE(interval.from, first);
    ASSERT_GE(interval.from, first - 2100ms - ((now - first) / 32));
    ASSERT_GE(interval.to, arrival);
  }
  EXPECT_EQ(packets(), 3000U);
  EXPECT_GT(exporter.interval(), 58s);
  EXPECT_LT(exporter.interval(), 69s);
}

TEST_P(FlowsOfEachVersion, OnlyALostDatagramIsMissedAndOnlyACopyIsLeftOut) {
  router.sequence = UINT32_MAX - 3;
  begin();
  const Buffer overtaken = next({router.records({3, {.first = now, .last = now}})});
  send({flow(10)});
  take(overtaken, now);
  take(overtaken, now);
  send({flow(100)});
  router.sequence = 0;
  begin();
  send({flow(1000)});
  send({flow(1000)});
  EXPECT_EQ(packets(), 2113U);
  EXPECT_EQ(meter.counters().flow_duplicates, 1U);
  EXPECT_EQ(meter.counters().flows_missed, 0U);

  next({flow(1)});
  send({flow(1)});
  send({flow(1)});
  EXPECT_EQ(meter.counters().flows_missed, 1U);
  EXPECT_THAT(causes(now), testing::Contains("ipfix_missed"));
}

TEST_F(Flows, OtherWaysToNumberDatagramsAreNoLoss) {
  begin();
  FlowRouter of_options{.sequence = 5'000'000};
  for (const bool counts_datagrams : {false, true}) {
    for (std::uint32_t number = router.sequence - 1; const std::uint32_t size : {4, 1, 9, 2, 7, 1}) {
      router.sequence = number += counts_datagrams ? 1 : size;
      send({router.records({size, {.first = now, .last = now}})});
      take(of_options.datagram(now, {router.options(1)}), now);
    }
  }
  EXPECT_EQ(packets(), 48U);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(Flows, RecordsWaitForTheirTemplateAndCountAtTheLeastRateUntilTheirOwnComes) {
  memory.for_waiting.own = 0;
  declare_sampled();
  send({flow(3)});
  EXPECT_THAT(causes(now), ElementsAre("ipfix_no_template"));
  send({router.templates(), flow(4)});
  EXPECT_THAT(causes(now), ElementsAre("ipfix_no_rate"));
  EXPECT_EQ(packets(), 14U);
  EXPECT_EQ(evidence(now), 14U);
  send({router.options(100)});
  EXPECT_EQ(packets(), 700U);
  EXPECT_EQ(last_interval(), Period{});
  EXPECT_THAT(causes(now), IsEmpty());
  EXPECT_EQ(memory.for_waiting.left, FlowMemory().for_waiting.left);
}

TEST_F(Flows, TheDeclaredRateHoldsUntilTheRouterStatesALowerOne) {
  declared.sampling = {1000, 1000};
  send({router.templates(), flow(3)});
  send({router.options(10), flow(4)});
  EXPECT_EQ(packets(), 3040U);
}

TEST_F(Flows, ADatagramThatComesFromTwoAddressesCountsOnce) {
  FlowExporter second(declaration, counter, memory, unwrapper);
  for (const bool is_second_first : {false, true, false}) {
    const Buffer bytes = next({router.templates(), router.options(1), flow(5)});
    if (!is_second_first) {
      take(bytes, now);
    }
    take_at(second, bytes, now);
    take(bytes, now);
  }
  EXPECT_EQ(packets(), 15U);
  EXPECT_EQ(meter.counters().flow_duplicates, 5U);
}

TEST_F(Flows, RecordsThatTwoAddressesOfOneRouterPackApartCountOnce) {
  declaration.senders.push_back({Address::ipv4(2)});
  FlowExporter second(declaration, counter, memory, unwrapper);
  FlowRouter apart{.sequence = 500};
  const auto send_apart = [&](const std::vector<FlowRouter::Part>& parts) {
    take_at(second, apart.datagram(now, parts), now);
  };
  begin();
  for (int nth = 0; nth < 12; ++nth) {
    const std::vector flows{flow(1), flow(2), flow(2)};
    send_apart({flows[0]});
    send(flows);
    send_apart({flows[1], flows[2], flow(100)});
    if (nth == 3) {
      send_apart({apart.templates(), apart.options(1)});
    }
  }
  EXPECT_EQ(packets(), 12 * 105U);
}

TEST_F(Flows, EachHalfOfABiflowCountsOnceForItsOwnDestination) {
  declared.samples = Samples::kBoth;
  constexpr std::uint32_t kInside = 0xC000'0201;
  constexpr std::uint32_t kOutside = 0xC633'6401;
  const auto biflow = [&](std::uint32_t from, std::uint64_t forward, std::uint64_t reverse, bool departs) {
    const std::uint32_t input = from == kOutside ? 1 : 2;
    send({router.whole(300, {{8, 4, from},
                             {12, 4, kInside + kOutside - from},
                             {10, 2, input},
                             {14, 2, 3 - input},
                             {61, 1, departs ? 1U : 0U},
                             {1, 4, 100 * forward},
                             {2, 4, forward},
                             {1, 4, 50 * reverse, 29'305},
                             {2, 4, reverse, 29'305},
                             {152, 8, router.unix_ms(now)},
                             {152, 8, router.unix_ms(now - 20s), 29'305}})});
  };
  begin();
  biflow(kOutside, 1, 10, false);
  biflow(kOutside, 2, 0, false);
  biflow(kInside, 100, 1000, true);
  EXPECT_LT(last_interval().from, now - 20s);
  // The router measures the same at its other port too.
  biflow(kInside, 100, 1000, false);
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{50'300, 1003}));
  EXPECT_EQ(meter.counters().malformed, 0U);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(Flows, WhatWaitsIsBoundedAndCountedWhenItIsGivenUp) {
  memory.for_waiting = {.left = 2000};
  for (int nth = 0; nth < 50; ++nth) {
    send({flow(1)});
  }
  const std::uint64_t given_up = meter.counters().without_template;
  EXPECT_GT(given_up, 30U);
  begin();
  EXPECT_EQ(packets() + given_up, 50U);

  router.domain = 1;
  declare_sampled();
  send({router.templates(), flow(1)});
  sweep(now + 2h);
  EXPECT_EQ(meter.counters().without_rate, 1U);
  EXPECT_EQ(memory.for_waiting.left, 2000U);
}

TEST_F(Flows, WhatWaitedForItsTemplateHasTheFateOfItsOwnDatagram) {
  take(next({flow(1)}), now, {.fate = Fate::kOthers, .signals = false});
  take(next({flow(10)}), now, {.fate = Fate::kLeftOut, .signals = false});
  send({flow(100)});
  begin();
  EXPECT_EQ(packets(), 100U);
  EXPECT_EQ(meter.counters().left_out_packets, 10U);
}

TEST_F(Flows, TemplatesThatTakeNumbersAreNoLoss) {
  for (const std::uint32_t lead : {0, 1}) {
    router = {.domain = lead};
    for (int nth = 0; nth < 12; ++nth) {
      const std::uint32_t templates = nth % 3 == 0 ? 2 : 0;
      FlowRouter::Part part = templates != 0 ? router.templates() += router.define(300, {{1, 4}}) : FlowRouter::Part{};
      part += nth % 2 == 0 ? flow(1) : router.records({4, {.first = now, .last = now}});
      // The second router counts a datagram's own records into its number.
      const std::uint32_t size = std::exchange(part.records, 0) + templates;
      router.sequence += lead * size;
      send({part});
      router.sequence += (1 - lead) * size;
    }
  }
  EXPECT_EQ(packets(), 60U);
  EXPECT_EQ(meter.counters().flows_missed, 0U);
  router.sequence += 7;
  send({flow(1)});
  send({flow(1)});
  EXPECT_GT(meter.counters().flows_missed, 0U);
}

TEST_F(Flows, ARecordWithNoTimeIsDatedByTheDeclaredTimeout) {
  const FlowRouter::Part timeless = router.whole(300, {{12, 4, 0xC0000201}, {1, 4, 300}, {2, 4, 3}});
  declared.timeout = 30s;
  begin();
  send({timeless});
  send({timeless});
  EXPECT_EQ(packets(), 6U);
  EXPECT_THAT(causes(now), IsEmpty());
  EXPECT_LT(last_interval().from, now - 31s);
  EXPECT_GT(last_interval().from, now - 35s);
}

TEST_F(Flows, ASampledHeaderIsDatedAsUnderSflow) {
  declared = {.sends = Sends::kHeaders, .sampling = {4096, 4096}};
  const FlowRouter::Part header = FlowRouter::set(300, {ipv4_frame("192.0.2.1", 50), 1});
  send({router.define(300, {{315, 64}}), router.options(4096), header});
  EXPECT_EQ(last_interval(), Period{});
  send({header});
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{409'600, 8192}));
  EXPECT_LT(last_interval().from, now - 2s);
  EXPECT_GT(last_interval().from, now - 5s);
  EXPECT_EQ(counter.sampling(), 4096U);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(Flows, AFlowThatIsTooLongForARateIsReported) {
  begin();
  send({flow(7, 30min)});
  EXPECT_EQ(packets(), 7U);
  EXPECT_EQ(last_interval(), Period{});
  EXPECT_THAT(causes(now), ElementsAre(kMisdeclared));
}

TEST_F(Flows, IntervalsAreRightAgainSoonAfterTheRoutersClockIsSet) {
  begin();
  for (const Duration step : {1h, -2h, 24h}) {
    router.unix_at_zero += step;
    for (int nth = 0; nth < 20; ++nth) {
      send({flow(1, 5s)});
      ASSERT_LE(last_interval().from, now - 6s);
    }
    EXPECT_GT(last_interval().from, now - 9s);
  }
}

TEST_F(Flows, ARouterThatSendsOnlyTemplatesIsSilentAfterTwoBatches) {
  begin();
  send({flow(1, 60s)});
  now += 70s;
  begin();
  EXPECT_THAT(causes(now), IsEmpty());
  now += 70s;
  begin();
  EXPECT_THAT(causes(now), ElementsAre("ipfix_silent"));
}

TEST_F(Flows, ALargeFlowIsKeptAsEvidenceAmongManySmallOnes) {
  PacketSampler& sampler = meter.tally().sampler();
  Packet packet{.kind = Packet::Kind::kIp, .ip_bytes = 100};
  for (int tick = 0; tick < 20; ++tick, now += 10ms) {
    for (int nth = 0; nth < 20'000; ++nth) {
      sampler.offer(packet, 100);
    }
    sampler.end_tick(now, now);
  }
  packet.rest_of_flow = {99'900, 999};
  const Sample* const sample = sampler.offer(packet, 100);
  ASSERT_NE(sample, nullptr);
  EXPECT_EQ(sample->packets, 100'000U);
  EXPECT_EQ(sample->rest_of_flow, 99'900U);
}

}  // namespace
}  // namespace tallycast::detector
