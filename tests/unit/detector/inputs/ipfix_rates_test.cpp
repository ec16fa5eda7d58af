// The scopes and kinds of sampling that options state.
#include "unit/detector/inputs/flow_collector.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using Fields = FlowRouter::Fields;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// The least that is declared.
constexpr std::uint64_t kUnrated = 2;

class FlowRates : public Flows {
 protected:
  FlowRates() { declare_sampled(); }

  void state(const Fields& option) { send({router.whole(400, option, true)}); }
  /// What a record of one packet with these fields adds to the totals.
  std::uint64_t worth(Fields fields) {
    const std::uint64_t before = packets();
    fields.insert(fields.end(), {{12, 4, 0xC000'0201}, {1, 4, 100}, {2, 4, 1}, {152, 8, router.unix_ms(now += 2s)}});
    send({router.whole(300, fields)});
    return packets() - before;
  }
  /// The packets that are in a rate.
  std::uint64_t dated() {
    packets();
    std::uint64_t sum = 0;
    for (const auto& [period, count] : meter.passed()) {
      sum += period == Period{} ? 0 : count;
    }
    return sum;
  }
};

TEST_F(FlowRates, OnlyADomainWithNoFlowsLendsItsSamplers) {
  router.domain = 1;
  state({{302, 4, 1}, {34, 4, 1000}});
  EXPECT_EQ(worth({{302, 4, 1}}), 1000U);
  router.domain = 6;
  state({{302, 4, 2}, {34, 4, 50}});
  state({{144, 4}, {34, 4, 70}});
  router.domain = 2;
  EXPECT_EQ(worth({{302, 4, 1}}), kUnrated);
  EXPECT_EQ(worth({{302, 4, 2}}), 50U);
}

TEST_F(FlowRates, DomainsThatDisagreeOnASamplerLendItsLowestRateAndAreReported) {
  for (const std::uint32_t one_in : {40, 80}) {
    router.domain = one_in;
    state({{48, 1, 7}, {50, 4, one_in}});
  }
  router.domain = 2;
  EXPECT_EQ(worth({{48, 1, 7}}), 40U);
  EXPECT_THAT(causes(now), ElementsAre("ipfix_unsure_rate"));
  EXPECT_EQ(worth({}), kUnrated);
}

TEST_F(FlowRates, ADomainThatMayHaveFlowsLendsOnceItHasHadTimeToSendThem) {
  const Fields sampler{{48, 1, 7}, {50, 4, 100}};
  FlowRouter with_template{.domain = 6};
  take(with_template.datagram(now, {router.templates(), router.whole(400, sampler, true)}), now);
  EXPECT_EQ(worth({{48, 1, 7}}), kUnrated);
  take(with_template.datagram(now, {router.whole(400, sampler, true)}), now);
  EXPECT_EQ(packets(), 100U);

  FlowRouter with_unread{.domain = 7};
  take(with_unread.datagram(
           now, {router.whole(400, {{48, 1, 8}, {50, 4, 30}}, true), FlowRouter::set(401, {words({1}), 1})}),
       now);
  now += 1min;
  EXPECT_EQ(worth({{48, 1, 8}}), 30U);
}

TEST_F(FlowRates, OptionsHoldForTheDomainThatTheyName) {
  router.domain = 1;
  state({{149, 4, 1}, {34, 4, 10}});
  state({{149, 4, 2}, {34, 4, 1000}});
  EXPECT_EQ(worth({}), 10U);
  router.domain = 2;
  EXPECT_EQ(worth({}), 1000U);
}

TEST_F(FlowRates, APortsRateHoldsForItsOwnDirection) {
  const auto as_departure = [this](const Fields& fields) {
    declared.samples = Samples::kDepartures;
    const std::uint64_t count = worth(fields);
    declared.samples = Samples::kArrivals;
    return count;
  };
  state({{149, 4}, {34, 4, 10}});
  state({{10, 4, 2}, {34, 4, 200}});
  state({{14, 4, 3}, {34, 4, 3000}});
  EXPECT_EQ(as_departure({{10, 4, 1}, {14, 4, 2}, {61, 1, 1}}), 10U);
  EXPECT_EQ(worth({{10, 4, 8}, {14, 4, 3}, {61, 1, 0}}), 10U);
  EXPECT_EQ(worth({{10, 4, 2}, {14, 4, 3}, {61, 1, 0}}), 200U);
  EXPECT_EQ(as_departure({{10, 4, 4}, {14, 4, 3}, {61, 1, 1}}), 3000U);
  EXPECT_EQ(worth({{10, 4, 5}, {14, 4, 3}}), 10U);
  router = {.version = kNetflow9};
  state({{2, 4, 7}, {34, 4, 70}});
  EXPECT_EQ(as_departure({{10, 4, 6}, {14, 4, 7}, {61, 1, 1}}), 70U);
  EXPECT_EQ(worth({{10, 4, 7}, {14, 4, 6}, {61, 1, 0}}), 70U);
}

TEST_F(FlowRates, ALineCardsRateHoldsForTheRecordsThatMayBeItsOwn) {
  state({{141, 4, 1}, {34, 4, 10}});
  state({{141, 4, 2}, {34, 4, 1000}});
  EXPECT_EQ(worth({{141, 4, 1}}), 10U);
  EXPECT_EQ(worth({{141, 4, 2}}), 1000U);
  EXPECT_THAT(causes(now), IsEmpty());
  EXPECT_EQ(worth({}), 10U);
  EXPECT_THAT(causes(now), ElementsAre("ipfix_unsure_rate"));
  EXPECT_EQ(worth({{141, 4, 3}}), kUnrated);
}

TEST_F(FlowRates, AScopeThatIsNotUnderstoodCountsAtNoMoreThanTheDeclaredRate) {
  declared.sampling = {1, 1};
  state({{234, 4, 7}, {34, 4, 1000}});
  EXPECT_EQ(worth({}), 1U);
  EXPECT_THAT(causes(now), ElementsAre(kMisdeclared));
  declared.sampling = {1000, 1000};
  worth({});
  EXPECT_EQ(evidence(now), 1001U);
}

TEST_F(FlowRates, ASystemsSamplerHoldsForAllRecordsUnlessSomeNameTheirs) {
  router.version = kNetflow9;
  declared.sampling.least = 1;
  state({{1, 4}, {48, 1, 1}, {50, 4, 1000}});
  EXPECT_EQ(worth({}), 1000U);
  EXPECT_EQ(worth({{48, 1, 1}}), 1000U);
  EXPECT_EQ(worth({}), 1U);
}

TEST_F(FlowRates, AProbabilityIsARate) {
  state({{149, 4}, {311, 8, std::bit_cast<std::uint64_t>(0.001)}});
  EXPECT_EQ(worth({}), 1000U);
  EXPECT_EQ(worth({{311, 4, std::bit_cast<std::uint32_t>(0.0001F)}}), 10'000U);
  EXPECT_EQ(worth({{311, 8, UINT64_MAX}}), 1000U);
}

TEST_F(FlowRates, SamplingByTimeHasTheDeclaredRate) {
  declared.sampling = {10, 10};
  state({{149, 4}, {304, 2, 2}, {307, 4, 100}, {308, 4, 900}});
  EXPECT_EQ(worth({}), 10U);
  EXPECT_THAT(causes(now), IsEmpty());
}

TEST_F(FlowRates, ARateNeedBeNoWholeNumber) {
  state({{149, 4}, {309, 4, 2}, {310, 4, 5}});
  send({router.templates(), flow(200)});
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{50'000, 500}));
  for (int nth = 0; nth < 1000; ++nth) {
    send({flow(1)});
  }
  EXPECT_NEAR(static_cast<double>(dated()), 3000, 100);
}

TEST_F(FlowRates, OneSampledFlowProvesOnlyItselfAndManyProveAFlood) {
  send({router.templates(), router.whole(400, {{149, 4}, {390, 2, 3}, {309, 4, 1}, {310, 4, 100}}, true)});
  for (int nth = 0; nth < 50; ++nth) {
    send({flow(1000, 1s)});
  }
  EXPECT_EQ(packets(), 5'000'000U);
  EXPECT_EQ(dated(), 50'000U);
  EXPECT_EQ(evidence(now), 50'000U);
  EXPECT_THAT(causes(now), ElementsAre("ipfix_unsure_rate"));

  now += 1min;
  state({{149, 4}, {396, 4, 1}, {397, 4, 99}});
  for (std::uint16_t source = 1; source <= 1000; ++source) {
    take(router.datagram(now, {router.records({{.port = source, .packets = 10, .first = now, .last = now}})}), now);
  }
  EXPECT_EQ(packets(), 6'000'000U);
  EXPECT_GT(evidence(now), 700'000U);
}

TEST_F(FlowRates, UnreadableRecordsAreWeighedByTheirPackets) {
  begin();
  for (int nth = 0; nth < 5; ++nth) {
    send({router.records({500, {.first = now, .last = now}})});
    send({router.whole(300, {{12, 4, 0xC000'0201}, {85, 4, 10'000'000}, {86, 4, 100'000}})});
  }
  EXPECT_THAT(causes(now), Contains("ipfix_unreadable"));
}

TEST_F(FlowRates, ASectionFromInsideAFrameIsNotReadAsItsStart) {
  begin();
  send({router.define(300, {{409, 2}, {315, 64}})});
  for (const std::uint16_t offset : {0, 50}) {
    send({FlowRouter::set(300, {join({halves({offset}), ipv4_frame("192.0.2.1", 50)}), 1})});
  }
  EXPECT_EQ(packets(), 1U);
  EXPECT_EQ(meter.counters().malformed, 1U);
}

TEST_F(FlowRates, PaddingMayHoldAnythingAndADamagedSetSparesTheOthers) {
  const Fields fields{{12, 4, 0xC000'0201}, {1, 4, 100}, {2, 6, 1}};
  const auto padded = [&](std::size_t size) {
    return FlowRouter::set(300, FlowRouter::record(fields) += {Buffer(size, 0x5A)});
  };
  begin();
  send({router.define(300, fields), padded(6)});
  EXPECT_EQ(packets(), 1U);
  send({flow(10), padded(10), flow(100)});
  EXPECT_EQ(packets(), 111U);
  EXPECT_EQ(meter.counters().malformed, 1U);
}

}  // namespace
}  // namespace tallycast::detector
