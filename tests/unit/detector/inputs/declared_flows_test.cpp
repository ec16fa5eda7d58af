// What a router's declaration makes of its flow records, and how a router that contradicts it is named.
#include "unit/detector/inputs/flow_collector.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using Fields = FlowRouter::Fields;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kInside = 0xC000'0201;
constexpr std::uint32_t kOutside = 0xC633'6401;

class DeclaredFlows : public Flows {
 protected:
  DeclaredFlows() { declared = {.sends = Sends::kFlows, .timeout = 1s}; }

  /// A flow of 100-byte packets with these fields, which go before the usual ones.
  void report(std::uint64_t count, Fields fields = {}) {
    fields.insert(
        fields.end(),
        {{8, 4, kOutside}, {12, 4, kInside}, {1, 8, 100 * count}, {2, 8, count}, {152, 8, router.unix_ms(now)}});
    send({router.whole(static_cast<std::uint16_t>(300 + fields.size()), fields)});
  }
  void state(const Fields& option) { send({router.whole(400, option, true)}); }
  static Fields passing(std::uint32_t input, std::uint32_t output, std::uint32_t direction) {
    return {{10, 4, input}, {14, 4, output}, {61, 1, direction}};
  }
  void biflow(std::uint32_t from, std::uint64_t forward, std::uint64_t reverse) {
    const std::uint32_t input = from == kOutside ? 1 : 2;
    Fields fields = passing(input, 3 - input, 0);
    fields.insert(
        fields.end(),
        {{8, 4, from}, {12, 4, kInside + kOutside - from}, {1, 4, 100 * reverse, 29'305}, {2, 4, reverse, 29'305}});
    report(forward, fields);
  }
  /// Both the total and what a ban could rest on.
  void expect_exactly(std::uint64_t count) {
    EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{100 * count, count}));
    EXPECT_EQ(evidence(now), count);
  }
  void expect_advice(const std::string& text) {
    EXPECT_THAT(troubles(now), ElementsAre(testing::AllOf(testing::Field(&InputTrouble::cause, kMisdeclared),
                                                          testing::Field(&InputTrouble::sentence, HasSubstr(text)))));
  }
};

TEST_F(DeclaredFlows, OnlyThoseThatCameByABorderPortCount) {
  declared.border_ports = {3, 17};
  for (const std::uint32_t input : {0, 2, 3, 17, 18}) {
    report(input + 1, {{10, 4, input}});
  }
  expect_exactly(22);
  EXPECT_EQ(meter.counters().not_entering, 3U);
}

TEST_F(DeclaredFlows, ARareBorderPortAmongBusyOthersIsNoFaultUntilItStops) {
  declared.border_ports = {{3}};
  for (int nth = 0; nth <= 600; ++nth) {
    report(1, {{10, 4, nth % 100 == 0 ? 3U : 4U}});
    ASSERT_TRUE(nth < 100 || causes(now).empty()) << nth;
  }
  for (int nth = 0; nth < 500; ++nth) {
    report(1, {{10, 4, 4}});
  }
  expect_advice("the ports 4,");
}

TEST_F(DeclaredFlows, OfBothWaysWithNoDirectionEachCountsHalf) {
  declared.samples = Samples::kBoth;
  std::uint64_t sent = 0;
  for (const Fields& direction : {Fields{}, Fields{{61, 1, 255}}}) {
    for (const std::uint64_t count : {800, 1, 7, 1, 801}) {
      report(count, direction);
      report(count, direction);
      sent += count;
    }
  }
  expect_exactly(sent);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(DeclaredFlows, HalvingIsFairToDestinationsThatAreSeenOnce) {
  declared.samples = Samples::kTwice;
  for (std::uint32_t host = 0; host < 256; ++host) {
    report(1, {{12, 4, 0xC000'0200 + host}});
  }
  EXPECT_NEAR(static_cast<double>(packets()), 128, 32);
}

TEST_F(DeclaredFlows, ADepartureNeverCountsAtARouterThatMeasuresArrivalsWhateverTheReplicaHasHeard) {
  declared.samples = Samples::kBoth;
  router.sequence = 5000;
  for (int minute = 0; minute < 5; ++minute, now += 1min) {
    report(5000, passing(1, 2, 1));
  }
  expect_exactly(0);
  report(5000, passing(1, 2, 0));
  expect_exactly(5000);
}

TEST_F(DeclaredFlows, ARouterThatMeasuresOnlyDeparturesIsNamedUntilThatIsDeclared) {
  report(1, passing(1, 2, 1));
  expect_advice(R"(or "departures" if)");
  declared.samples = Samples::kDepartures;
  report(10, passing(1, 2, 1));
  expect_exactly(10);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(DeclaredFlows, SoIsOneThatIsSaidToMeasureTwiceWhileItShowsOnlyOneDirection) {
  declared.samples = Samples::kTwice;
  for (int nth = 0; nth < 30; ++nth) {
    report(10, passing(1, 2, 0));
  }
  expect_advice(R"(Write samples = "arrivals")");
  report(10, passing(1, 2, 1));
  EXPECT_THAT(causes(now), IsEmpty());
}

// As softflowd does.
TEST_F(DeclaredFlows, AProbeAtOnePointMayGiveDirectionsByTheOrderOfAddresses) {
  for (const std::uint32_t source : {1U, kOutside}) {
    Fields fields = passing(0, 0, source > kInside ? 1 : 0);
    fields.push_back({8, 4, source});
    report(5, fields);
  }
  expect_exactly(10);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(DeclaredFlows, ABiflowCountsOnceWhetherOneOrBothOfItsPortsReportIt) {
  declared.border_ports = {{1}};
  biflow(kOutside, 7, 1);
  biflow(kInside, 10, 10'000);
  expect_exactly(10'007);
  declared.samples = Samples::kBoth;
  biflow(kOutside, 1000, 10);
  biflow(kInside, 10, 1000);
  expect_exactly(11'007);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(DeclaredFlows, AnswersInThePlaceOfDeparturesCountIfTheyAreDeclared) {
  const Fields answered{{8, 4, kInside}, {12, 4, kOutside}, {23, 4, 90'000}, {24, 4, 900}};
  report(1, answered);
  expect_advice("reverse_in_out_counts = true");
  declared.reverse_in_out_counts = false;
  report(1, answered);
  expect_exactly(0);
  EXPECT_THAT(causes(now), IsEmpty());
  declared.reverse_in_out_counts = true;
  report(1, answered);
  report(1000, answered);
  expect_exactly(1800);
}

TEST_F(DeclaredFlows, AnIntervalBesideAPopulationHidesNoFlood) {
  declared.sampling = {1000, 1000};
  state({{302, 4, 1}, {305, 4, 1000}, {304, 2, 3}, {309, 4, 1}, {310, 4, 1000}});
  report(10, {{302, 4, 1}});
  expect_exactly(10'000);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(DeclaredFlows, ARateWithSwappedBytesCountsAtTheDeclaredOneAndIsNamedUnlessOverruled) {
  report(10, {{34, 4, 1U << 24U}});
  expect_exactly(10);
  expect_advice("sampling = 16777216 in its [[exporter]], or sampling_overrules = true");
  declared.sampling_overrules = true;
  report(10, {{34, 4, 1U << 24U}});
  expect_exactly(20);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(DeclaredFlows, ARateThatIsDeclaredTooHighCountsAtTheStatedOne) {
  declared.sampling = {1000, 1000};
  state({{149, 4}, {34, 4, 10}});
  report(1);
  report(1, {{34, 4, 20}});
  expect_exactly(30);
  expect_advice("Write sampling = [10, 20] in");
}

TEST_F(DeclaredFlows, ASamplerThatNoRecordUsesScalesNothing) {
  router.version = kNetflow9;
  state({{1, 4}, {48, 4, 7}, {49, 1, 2}, {50, 4, 100}});
  report(200);
  expect_exactly(200);
  expect_advice("sampling_overrules");
  router.domain = 1;
  declared.sampling = {1, 100};
  state({{1, 4}, {48, 4, 7}, {84, 4, 0x6564'6765}, {50, 4, 100}});
  report(200);
  expect_exactly(400);
}

TEST_F(DeclaredFlows, ARateThatARouterHasStoppedStatingEndsWithItsDeclaration) {
  declared.sampling = {1000, 1000};
  state({{149, 4}, {34, 4, 1000}});
  report(1);
  declared.sampling = {1, 1};
  report(1);
  expect_exactly(1001);
}

TEST_F(DeclaredFlows, MultipliedCountsProveNoMoreThanTheirSamples) {
  declared.sampling = {4096, 4096};
  declared.multiplied = true;
  report(4096);
  report(3 * 4096, {{34, 4, 1}});
  report(2 * 4096, {{34, 4, 4096}});
  expect_exactly(6 * 4096);
  std::vector<std::uint64_t> chances;
  meter.tally().sampler().visit({}, [&](const Sample& one) { chances.push_back(one.packets - one.rest_of_flow); });
  EXPECT_THAT(chances, testing::Each(4096));
  EXPECT_EQ(counter.sampling(), 4096U);
  EXPECT_THAT(causes(now), IsEmpty());
  report(5);
  expect_exactly((6 * 4096) + 5);
  expect_advice("Remove multiplied");
}

TEST_F(DeclaredFlows, ARouterThatMultipliesUndeclaredIsNamed) {
  declared.sampling = {256, 256};
  for (std::uint64_t nth = 0; nth < 50; ++nth) {
    report(256 * (1 + (nth % 3)));
  }
  expect_advice("multiplied = true");
  declared.sampling = {1, 1};
  for (std::uint64_t nth = 0; nth < 50; ++nth) {
    report(256 * (1 + (nth % 3)));
  }
  EXPECT_THAT(troubles(now),
              ElementsAre(testing::Field(&InputTrouble::sentence, HasSubstr("sampling = 256 and multiplied"))));
  report(7);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(DeclaredFlows, AWrongStartMakesTrafficNoDenser) {
  declared.timeout = 1min;
  begin();
  for (int nth = 0; nth < 3; ++nth) {
    now += 1min;
    send({flow(120'000, 1s)});
    const Period passed = last_interval();
    EXPECT_GE(passed.to - passed.from, 60s);
    EXPECT_LE(passed.to - passed.from, 63s);
  }
  expect_exactly(360'000);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(DeclaredFlows, AFlowOverTheTimeoutKeepsItsLengthAndIsNamed) {
  begin();
  send({flow(1, 29s)});
  EXPECT_LT(last_interval().from, now - 30s);
  expect_advice("timeout_ms = 30000");
  declared.timeout = 30s;
  sweep(now);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(DeclaredFlows, FlowsFromARouterThatShouldSendHeadersEnterOnlyTheTotals) {
  declared.sends = Sends::kHeaders;
  report(5);
  report(5);
  EXPECT_EQ(packets(), 10U);
  EXPECT_EQ(last_interval(), Period{});
  expect_advice(R"(sends = "flows")");
}

/// The router repeats its templates every 20 s, and the replica restarts just after that.
class RecalledTemplates : public DeclaredFlows, public testing::WithParamInterface<std::uint16_t> {
 protected:
  RecalledTemplates() {
    router.version = GetParam();
    declared.fixed_templates = true;
    for (int nth = 0; nth <= 42; ++nth) {
      send(nth % 20 == 0 ? std::vector{router.templates(), flow(1)} : std::vector{flow(1)});
    }
    heir.declared = declared;
    heir.meter.tally().memos() = meter.tally().memos();
  }
  /// What the next run counts of three records.
  std::uint64_t counted_after(Duration away) {
    now += away;
    for (int nth = 0; nth < 3; ++nth) {
      const Buffer bytes = next({flow(1000)});
      heir.take(bytes, now);
    }
    return heir.packets();
  }

  Collector heir;
};
INSTANTIATE_TEST_SUITE_P(, RecalledTemplates, testing::Values(kNetflow9, kIpfix));

TEST_P(RecalledTemplates, AFloodCountsAndProvesBeforeItsRouterRepeatsThem) {
  router.sequence += 500;
  EXPECT_EQ(counted_after(10s), 3000U);
  EXPECT_EQ(heir.evidence(now), 3000U);
  EXPECT_NE(heir.last_interval(), Period{});
  EXPECT_THAT(heir.causes(now), testing::Not(testing::Contains("ipfix_no_template")));
}

TEST_P(RecalledTemplates, AreNotUsedUnlessTheyAreDeclaredFixed) {
  heir.declared.fixed_templates = false;
  EXPECT_EQ(counted_after(10s), 0U);
  EXPECT_THAT(heir.causes(now), ElementsAre("ipfix_no_template"));
}

TEST_P(RecalledTemplates, AreNotUsedOnceTheirIdsMayHaveBeenTakenAgain) {
  EXPECT_EQ(counted_after(61s), 0U);
  EXPECT_THAT(heir.causes(now), ElementsAre("ipfix_no_template"));
}

TEST_P(RecalledTemplates, NorIfTheRouterHasRestartedMeanwhile) {
  router = {.version = GetParam(), .sequence = 3, .boot = now + 2s};
  EXPECT_EQ(counted_after(10s), 0U);
  const Buffer bytes = next({router.templates()});
  heir.take(bytes, now);
  EXPECT_EQ(heir.packets(), 3000U);
}

}  // namespace
}  // namespace tallycast::detector
