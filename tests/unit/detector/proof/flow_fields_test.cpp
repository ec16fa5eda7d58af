// What limits on kinds and Flowspec rules make of flow records that lack fields, or join those of many packets.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "detector/inputs/ipfix/ipfix_decoder.hpp"
#include "detector/inputs/scale.hpp"
#include "detector/inputs/target_counter.hpp"
#include "detector/proof/filter_choice.hpp"
#include "protocol/fast/ingress/target_adder.hpp"
#include "unit/detector/attacks/sent_samples.hpp"
#include "unit/detector/inputs/flow_router.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr Time kNow{100s};
constexpr FlowRouter::Field kTcp{4, 1, 6};
constexpr FlowRouter::Field kUdp{4, 1, 17};
constexpr FlowRouter::Field kFrom{7, 2, 123};
constexpr FlowRouter::Field kTo{11, 2, 80};

Packet flow_with(FlowRouter::Fields fields, std::uint64_t packets = 10'000) {
  fields.insert(fields.end(), {{12, 4, 0xC000'0201}, {1, 4, 100 * packets}, {2, 4, packets}});
  FlowRouter router;
  QuotaPool pool{FlowDefinitions::kMostBytes};
  const auto bytes = router.datagram(kNow, {router.whole(300, fields)});
  return FlowDecoder(Measuring{}, pool, pool).decode(parse_ipfix(bytes).value(), 0).records.at(0).packet;
}

/// What an actor learns of the packet under a host's limit with this `match`, or else as a prefix's traffic.
SampledTraffic fetched(const Packet& packet, const std::string& match = "") {
  PacketSampler sampler;
  sampler.offer(packet, 1);
  sampler.end_tick(kNow - 10ms, kNow);
  SampleInterest interest;
  Configuration configuration;
  if (!match.empty()) {
    Settings settings{.rules_file = "rules.toml"};
    settings.cluster.replicas.resize(3);
    configuration.rules =
        RulesFile::parse(settings, "version = 1\n[[detect.limit]]\nhost_pps = 1\nmatch = {" + match + "}");
    interest.subject = WholeSubject(
        target_of({packet.destination, packet.destination.width()}, configuration.rules.policy.targets.all()[0].id));
  }
  return sent_by(sampler, kNow, interest, configuration);
}

std::vector<TrafficKind> rules_for(const Packet& flood) {
  const std::vector<Sample> samples(20, fetched(flood).samples.at(0));
  FilterChoice choice({{.packets_per_s = 1}, 1s}, samples, kNow);
  choice.review(kNow, 1s);
  return choice.filters();
}

/// What the flow does for a limit on this kind.
std::string effect(const TrafficMatch& match, const Packet& flow) {
  const Prefix prefix = Prefix::parse("192.0.2.0/24");
  const PrefixTable table{PrefixList(std::vector{prefix})};
  TargetAdder adder;
  const TargetCounter counter({{prefix, {{match, 32, 1, 2}}}}, table, adder);
  counter.count(flow.destination, Key{}, counter.note(flow, 1, true), flow.counts(1), {kNow, kNow});
  counter.flush();
  std::string words = "nothing";
  adder.collect(
      adder.waiting(), kNow, [](const auto&) {},
      [&words](const RateTarget& target, Counts) { words = target.limit == 2 ? "proves" : "counts"; });
  return adder.take_overflow() ? words + ", reported" : words;
}

TEST(FlowFields, ARuleNamesOnlyFlagsThatOnePacketHad) {
  EXPECT_THAT(rules_for(flow_with({kTcp, kFrom, kTo, {6, 1, 0x1B}})), ElementsAre(TrafficKind{6, 123}));
  EXPECT_THAT(rules_for(flow_with({kTcp, kFrom, kTo, {6, 1, 0x02}})), ElementsAre(TrafficKind{6, 123, 0x02}));
  EXPECT_THAT(rules_for(flow_with({kTcp, kFrom, kTo, {6, 1, 0x12}}, 1)), ElementsAre(TrafficKind{6, 123, 0x12}));
}

TEST(FlowFields, ARuleNamesNoAbsentFlags) {
  EXPECT_THAT(rules_for(flow_with({kTcp, kFrom, kTo})), ElementsAre(TrafficKind{6, 123}));
  EXPECT_THAT(rules_for(flow_with({kTcp, kFrom, kTo, {6, 1}})), ElementsAre(TrafficKind{6, 123, 0}));
}

TEST(FlowFields, ARuleNamesNoAbsentPort) {
  EXPECT_THAT(rules_for(flow_with({kUdp, kTo})), ElementsAre(TrafficKind{.protocol = 17, .destination_port = 80}));
  EXPECT_THAT(rules_for(flow_with({kUdp, {7, 2}, kTo})), ElementsAre(TrafficKind{17, 0}));
  EXPECT_THAT(rules_for(flow_with({kTcp, {6, 1, 0x02}})), ElementsAre(TrafficKind{6, {}, 0x02}));
}

TEST(FlowFields, AnAbsentFieldFitsNoLimitAndIsReported) {
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 0}, flow_with({kTcp, kFrom, kTo})), "nothing, reported");
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 2}, flow_with({kTcp})), "nothing, reported");
  EXPECT_EQ(effect({.protocol = 17, .source_ports = {123}}, flow_with({kUdp, kTo})), "nothing, reported");
  EXPECT_EQ(effect({.protocol = 17}, flow_with({})), "nothing, reported");
  EXPECT_EQ(effect({.fragment = true}, flow_with({kUdp, kFrom, kTo})), "nothing, reported");
}

TEST(FlowFields, NothingIsReportedWhereTheOtherFieldsDecide) {
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 2}, flow_with({kUdp})), "nothing");
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 2}, flow_with({kTcp, kFrom, kTo, {6, 1, 0x1B}})), "nothing");
  EXPECT_EQ(effect({.source_ports = {123}, .destination_ports = {9}}, flow_with({kUdp, kTo})), "nothing");
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 0}, flow_with({kTcp, {7, 2}, {11, 2}, {6, 1}})), "nothing");
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 2}, flow_with({kTcp, {6, 1, 0xC2}})), "proves");
  EXPECT_EQ(effect({.fragment = false}, flow_with({kUdp, kFrom, kTo, {88, 2}})), "proves");
}

TEST(FlowFields, AFlowThatOnlySeemsToFitBansNobody) {
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 0x12}, flow_with({kTcp, kFrom, kTo, {6, 1, 0x12}})),
            "counts, reported");
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 0x12}, flow_with({kTcp, kFrom, kTo, {6, 1, 0x12}}, 1)), "proves");
  EXPECT_EQ(effect({.fragment = false}, flow_with({kUdp, kFrom, kTo})), "counts, reported");
}

TEST(FlowFields, ASampleThatOnlySeemsToFitProvesNothing) {
  const SampledTraffic seeming = fetched(flow_with({kUdp, {7, 2}, {11, 2}}), "fragment = false");
  EXPECT_EQ(seeming.shares.size(), 0U);
  EXPECT_EQ(seeming.samples.size(), 1U);
  EXPECT_EQ(fetched(flow_with({kUdp, kFrom, kTo, {88, 2}}), "fragment = false").shares.size(), 1U);
}

TEST(FlowFields, FlagsCountBesidePortsOfZero) {
  const Packet syns = flow_with({kTcp, {7, 2}, {11, 2}, {6, 1, 0x02}});
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 2}, syns), "proves");
  EXPECT_THAT(rules_for(syns), ElementsAre(TrafficKind{6, {}, 0x02}));
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 0}, flow_with({kTcp, {7, 2}, {11, 2}, {6, 1}, {88, 2}})), "proves");
  EXPECT_EQ(effect({.protocol = 6, .tcp_flags = 2}, flow_with({kTcp, {7, 2}, {11, 2}})), "nothing, reported");
}

TEST(FlowFields, Ipv6FragmentsProveTheirRule) {
  Packet fragments = flow_with({kUdp, {7, 2}, {11, 2}, {88, 2, 185}});
  fragments.source = fragments.destination = Prefix::parse("2001:db8::9").address();
  EXPECT_EQ(fetched(fragments, "fragment = true").shares.size(), 1U);
  EXPECT_THAT(rules_for(fragments), ElementsAre(TrafficKind{.protocol = 17, .fragment = true}));
}

TEST(FlowFields, ASampleKeepsTheFieldsThatLieBeyondItsBytes) {
  std::array<std::uint8_t, 92> ip{0x60, 0, 0, 0, 0, 52, 60, 64};
  std::ranges::copy(std::array<std::uint8_t, 2>{6, 3}, &ip[40]);
  std::ranges::copy(std::array<std::uint8_t, 4>{0, 123, 0, 80}, &ip[72]);
  ip[85] = 0x02;
  const Packet syn = parse_packet(Link::kRawIp, ip, ip.size());
  EXPECT_EQ(fetched(syn, R"(tcp_flags = "syn")").shares.size(), 1U);
  EXPECT_THAT(rules_for(syn), ElementsAre(TrafficKind{6, 123, 0x02}));
}

TEST(FlowFields, Protocol255GetsARuleAndAnAbsentOneGetsNone) {
  const std::array<std::uint8_t, 20> ip{0x45, 0, 0, 20, 0, 0, 0, 0, 64, 255};
  EXPECT_THAT(rules_for(parse_packet(Link::kRawIp, ip, ip.size())), ElementsAre(TrafficKind{255}));
  EXPECT_THAT(rules_for(flow_with({{4, 1, 255}})), ElementsAre(TrafficKind{255}));
  EXPECT_THAT(rules_for(flow_with({})), testing::IsEmpty());
}

TEST(FlowFields, TheLargestFlowIsAsExactAsAny) {
  const SampledTraffic sampled = fetched(resized(flow_with({kUdp, kFrom, kTo}), 6'000'000'000));
  EXPECT_EQ(sampled.shares.at(0).span.load.packets.variance, 0);
  EXPECT_EQ(SampledLoad::of(sampled.samples.at(0)).packets.variance, 0);
}

}  // namespace
}  // namespace tallycast::detector
