#include "detector/inputs/ipfix/ipfix_decoder.hpp"

#include "unit/detector/inputs/fixtures.hpp"
#include "unit/detector/inputs/flow_router.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using Fields = FlowRouter::Fields;
using Part = FlowRouter::Part;

class IpfixDecoder : public testing::Test {
 protected:
  std::optional<DecodedFlows> decode(const std::vector<Part>& parts) {
    bytes = router.datagram(now, parts);
    const std::optional<FlowMessage> message = parse_ipfix(bytes);
    const DecodedFlows decoded = message ? decoder.decode(*message, port) : DecodedFlows{.misfits = 1};
    EXPECT_TRUE(decoded.misfits == 0 || decoded.records.empty()) << "a set that does not fit gave records";
    return decoded.misfits == 0 ? std::optional(decoded) : std::nullopt;
  }

  FlowRecord only(const std::vector<Part>& parts) {
    const DecodedFlows decoded = decode(parts).value();
    EXPECT_EQ(decoded.records.size(), 1U);
    return decoded.records.at(0);
  }

  /// Three packets of 100 bytes, with these fields too.
  FlowRecord flow_with(Fields fields) {
    fields.insert(fields.end(), {{12, 4, 0xC0000201}, {1, 4, 300}, {2, 4, 3}});
    return only({router.whole(300, fields)});
  }

  void state(const Fields& option) { ASSERT_EQ(decode({router.whole(400, option, true)}).value().options, 1U); }

  /// A whole second by the router's clock.
  Time now{1000s + 300ms};
  FlowRouter router;
  std::uint16_t port = 1;
  QuotaPool pool{4 * FlowDefinitions::kMostBytes};
  QuotaPool sessions{100};
  Measuring declared;
  FlowDecoder decoder{declared, pool, sessions};
  Buffer bytes;
};

TEST_F(IpfixDecoder, ReadsEachVersionAlikeAndRefusesEveryCutInARecord) {
  for (const std::uint16_t version : {kNetflow5, kNetflow9, kIpfix}) {
    router.version = version;
    const Part records = router.records({{.packets = 7, .first = now - 9s, .last = now - 4s}});
    const FlowRecord record = only({router.templates(), router.options(512), records});
    EXPECT_EQ(record.packet.destination, address("192.0.2.1"));
    EXPECT_EQ(record.packet.counts(1), (Counts{700, 7}));
    EXPECT_EQ(record.rate.least, 512);
    EXPECT_EQ(record.packet.fields.protocol, 17);
    EXPECT_EQ(record.packet.fields.source_port, 123);
    EXPECT_EQ(record.age, 9s);
    EXPECT_EQ(record.length, 5s);
    for (std::size_t lost = 1; lost <= records.bytes.size() - 4; ++lost) {
      EXPECT_FALSE(parse_ipfix(Bytes(bytes).first(bytes.size() - lost)));
    }
  }
}

TEST_F(IpfixDecoder, ReadsEveryKindOfTime) {
  const std::uint64_t start_ms = router.unix_ms(now - 8s);
  EXPECT_EQ(flow_with({{150, 4, start_ms / 1000}}).age, 8s);
  EXPECT_EQ(flow_with({{154, 8, (start_ms / 1000 + 2'208'988'800) << 32U | 1U << 31U}}).age, 7500ms);
  EXPECT_EQ(flow_with({{158, 4, 7'999'500}}).age, 8s);
  EXPECT_EQ(flow_with({{152, 8, start_ms + 60'000}}).age, std::nullopt);
  EXPECT_EQ(flow_with({{323, 8, start_ms}}).age, std::nullopt);
  EXPECT_EQ(only({router.whole(300, {{323, 8, start_ms}, {315, 64}})}).age, 8s);

  const Fields by_uptime{{22, 4, UINT32_MAX - 999}, {21, 4, 2000}};
  EXPECT_EQ(flow_with(by_uptime).age, std::nullopt);
  EXPECT_EQ(flow_with(by_uptime).length, 3s);
  state({{149, 4}, {160, 8, start_ms - (UINT32_MAX - 999)}});
  EXPECT_EQ(flow_with(by_uptime).age, 8s);
}

TEST_F(IpfixDecoder, TheNarrowestStatementOfTheRateHolds) {
  const Fields named{{302, 4, 7}, {10, 4, 5}};
  state({{302, 4, 8}, {50, 4, 999}});
  EXPECT_EQ(flow_with(named).rate.least, 0);
  state({{149, 4}, {305, 4, 1}});
  EXPECT_EQ(flow_with(named).rate.least, 0) << "an interval with no space is no rate";
  state({{149, 4}, {305, 4, 1}, {306, 4, 9}});
  EXPECT_EQ(flow_with(named).rate.least, 10);
  state({{145, 2, 300}, {309, 4, 2}, {310, 4, 40}});
  EXPECT_EQ(flow_with(named).rate.least, 20);
  state({{10, 4, 5}, {34, 4, 30}});
  EXPECT_EQ(flow_with(named).rate.least, 30);
  state({{302, 4, 7}, {50, 4, 40}});
  EXPECT_EQ(flow_with(named).rate.least, 40);
  EXPECT_EQ(flow_with({{302, 4, 7}, {34, 4, 50}}).rate.least, 50);
}

TEST_F(IpfixDecoder, TheAlgorithmSaysWhichParametersGiveTheRate) {
  const auto rate_by = [this](std::uint64_t algorithm) {
    const StatedRate rate = flow_with({{305, 4, 1000},
                                       {306, 4, 1000},
                                       {304, 2, algorithm},
                                       {309, 4, 1},
                                       {310, 4, 500},
                                       {311, 8, std::bit_cast<std::uint64_t>(0.01)}})
                                .rate;
    return std::pair(rate.least, rate.most);
  };
  EXPECT_EQ(rate_by(1), std::pair(2.0, 2.0));
  EXPECT_EQ(rate_by(3), std::pair(500.0, 500.0));
  EXPECT_EQ(rate_by(4), std::pair(100.0, 100.0));
  EXPECT_EQ(rate_by(0), std::pair(2.0, 500.0));
  EXPECT_EQ(flow_with({{305, 4, 1000}, {310, 4, 1000}}).rate.least, 0) << "they are of two algorithms";
  EXPECT_EQ(flow_with({{34, 4, 0}, {50, 4, 64}}).rate.least, 64);
}

TEST_F(IpfixDecoder, ATemplateBelongsToItsDomainAndUnderIpfixToItsPort) {
  for (const std::uint16_t version : {kNetflow9, kIpfix}) {
    router = {.version = version};
    only({router.records({{}}), router.templates()});
    ++port;
    EXPECT_EQ(decode({router.records({{}})}).value().unread.size(), version == kIpfix ? 1U : 0U);
    const FlowRouter first = std::exchange(router, {.version = version});
    ++port;
    EXPECT_EQ(only({router.whole(FlowRouter::kFlows, {{12, 4, 1}, {1, 1, 60}, {2, 1, 1}})}).packet.ip_bytes, 60U);
    router = first;
    port -= 2;
    EXPECT_EQ(only({router.records({{}})}).packet.ip_bytes, 100U);
    router.domain = 1;
    EXPECT_EQ(decode({router.records({{}})}).value().unread.size(), 1U);
  }
}

TEST_F(IpfixDecoder, ReadsASampledHeaderPastAVendorsField) {
  const Part layout =
      FlowRouter::set(2, {join({halves({300, 3, 0x800C, 4}), words({2636}), halves({312, 2, 315, 0xFFFF})})});
  const Buffer frame = ethernet(0x86DD, ip_header("2001:db8::1", 1400));
  const Buffer records =
      join({words({1}), halves({1414}), {54}, frame, words({1}), halves({114}), {255, 0, 54}, frame, Buffer(3)});
  const DecodedFlows decoded = decode({layout, FlowRouter::set(300, {records})}).value();
  ASSERT_EQ(decoded.records.size(), 2U);
  EXPECT_TRUE(decoded.records[0].is_header);
  EXPECT_EQ(decoded.records[0].packet.destination, address("2001:db8::1"));
  EXPECT_EQ(decoded.records[0].packet.counts(1), (Counts{1400, 1}));
  EXPECT_EQ(decoded.records[1].packet.counts(1), (Counts{100, 1})) << "a packet is no longer than its frame";
}

TEST_F(IpfixDecoder, TakesTheOuterAddressOfTheFamilyThatIsSet) {
  EXPECT_EQ(flow_with({{28, 16}}).packet.destination, address("192.0.2.1"));
  EXPECT_EQ(flow_with({{12, 4}, {28, 16, 9}}).packet.destination, address("::9"));
}

TEST_F(IpfixDecoder, ARecordThatHidesTrafficIsMalformed) {
  for (const Fields& fields : {Fields{{1, 4, 300}, {2, 4, 3}}, Fields{{12, 4, 1}, {85, 4, 300}, {86, 4, 3}},
                               Fields{{12, 4, 1}, {1, 4, 300}, {2, 4, 0}}, Fields{{12, 4, 1}, {1, 4, 300}, {2, 4, 300}},
                               Fields{{12, 4, 1}, {1, 8, UINT64_MAX}, {2, 4, 3}}}) {
    EXPECT_EQ(only({router.whole(300, fields)}).packet.kind, Packet::Kind::kMalformed);
  }
}

TEST_F(IpfixDecoder, RefusesDamagedSets) {
  EXPECT_FALSE(decode({{halves({256, 3})}}));
  EXPECT_FALSE(decode({router.define(255, {{1, 4}})}));
  EXPECT_FALSE(decode({router.define(256, {{1, 0}})}));
  EXPECT_FALSE(decode({FlowRouter::set(2, {halves({256, 9, 1, 4})})}));
  EXPECT_FALSE(decode({router.define(256, {{1, 40}}), router.records({{}})}));
  EXPECT_FALSE(decode({router.define(256, {{315, 0xFFFF}}), FlowRouter::set(256, {Buffer(20, 99)})}));
}

TEST_F(IpfixDecoder, EndlessTemplatesTakeBoundedMemoryAndSpareTheOneInUse) {
  decode({router.templates()});
  const std::size_t before = pool.left;
  for (std::uint16_t id = 300; id < 20'000; ++id) {
    ASSERT_EQ(decode({router.define(id, {{1, 4}}), router.records({{}})}).value().records.size(), 1U);
    ASSERT_LE(before - pool.left, FlowDefinitions::kMostBytes);
  }
  EXPECT_EQ(decode({FlowRouter::set(300, {words({1})})}).value().unread.size(), 1U);
}

}  // namespace
}  // namespace tallycast::detector
