// Flow records at the edges: many routers, long gaps, a host that has just booted, and rare elements.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <list>

#include "detector/inputs/source.hpp"
#include "process/ports.hpp"
#include "runtime/os/descriptor.hpp"
#include "unit/detector/inputs/flow_collector.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::Contains;

constexpr std::uint32_t kVictim = 0xC000'0201;
constexpr std::uint32_t kFarEnd = 0xC633'6401;
constexpr std::uint32_t kReverse = 29'305;

class FlowLimits : public Flows {
 protected:
  /// Another router of the same input sends these, each in a datagram.
  void crowd(const std::vector<FlowRouter::Part>& parts) {
    FlowExporter& other = others.emplace_back(declaration, counter, memory, unwrapper);
    FlowRouter sender{.domain = static_cast<std::uint32_t>(others.size()) << 16U};
    for (const FlowRouter::Part& part : parts) {
      take_at(other, sender.datagram(now, {part}), now);
    }
  }

  /// A flow of 7 packets from the victim, with 3,000 in answer, and these fields too.
  void send_biflow(FlowRouter::Fields fields) {
    fields.insert(
        fields.end(),
        {{8, 4, kVictim}, {12, 4, kFarEnd}, {1, 4, 700}, {2, 4, 7}, {1, 4, 300'000, kReverse}, {2, 4, 3000, kReverse}});
    send({router.whole(300, fields)});
  }

  std::list<FlowExporter> others;
};

TEST_F(FlowLimits, OtherRoutersTemplatesLeaveARouterItsOwnRoom) {
  const FlowRouter::Fields wide(2000, {.element = 999, .size = FlowTemplate::kVariable});
  std::vector<FlowRouter::Part> parts;
  for (std::uint16_t id = 300; id < 345; ++id) {
    parts.push_back(router.define(id, wide));
  }
  while (others.size() < 80) {
    crowd(parts);
  }
  send({router.templates()});
  for (const FlowRouter::Part& part : parts) {
    send({part});
  }
  send({flow(5)});
  EXPECT_EQ(packets(), 5U);
}

TEST_F(FlowLimits, OtherRoutersLeaveARouterRoomToWaitForItsTemplate) {
  memory.for_waiting.left = 0;
  send({flow(5)});
  begin();
  EXPECT_EQ(packets(), 5U);
}

TEST_F(FlowLimits, OtherRoutersLeaveARouterRoomForItsLineCards) {
  memory.domains.left = memory.sessions.left = 0;
  for (router.domain = 0; router.domain < 16; ++router.domain) {
    begin();
  }
  for (router.domain = 0; router.domain < 16; ++router.domain) {
    send({flow(1)});
  }
  EXPECT_EQ(packets(), 16U);
  EXPECT_THAT(causes(now), testing::Not(Contains("ipfix_no_times")));
}

TEST_F(FlowLimits, ALongOutageOfABusyRouterIsReportedInFull) {
  begin();
  send({flow(1)});
  now += 60s;
  router.sequence += 30'000'000;
  send({flow(1)});
  send({flow(1)});
  EXPECT_EQ(meter.counters().flows_missed, 30'000'000U);
  EXPECT_THAT(causes(now), Contains("ipfix_missed"));
}

TEST_F(FlowLimits, ARestartAfterALongOutageIsNoGap) {
  for (const std::uint32_t before : {30'000'000U, UINT32_MAX - 10'000'000}) {
    now += 3h;
    router = {.domain = before, .sequence = before};
    begin();
    now += 3h;
    router.sequence = 0;
    begin();
    send({flow(1)});
  }
  EXPECT_EQ(meter.counters().flows_missed, 0U);
}

TEST_F(FlowLimits, AFlowThatBeganBeforeTheHostBootedKeepsItsTime) {
  now = Time(20s);
  begin();
  for (int nth = 0; nth < 3; ++nth) {
    send({flow(1, 50s)});
  }
  EXPECT_THAT(now - last_interval().from, testing::AllOf(testing::Ge(50s), testing::Lt(55s)));
  EXPECT_NE(Dating::between(Time{}, now).from, Time{}) << "that stands for no time";
}

TEST_F(FlowLimits, ABiflowsAnswersCountAtThePortThatItStatesForThem) {
  declared.border_ports = {3};
  send_biflow({{10, 4, 9}, {14, 4, 8}, {10, 4, 3, kReverse}, {14, 4, 9, kReverse}});
  EXPECT_EQ(packets(), 3000U);
  send_biflow({{10, 4, 9}, {14, 4, 3}, {10, 4, 8, kReverse}, {14, 4, 9, kReverse}});
  EXPECT_EQ(packets(), 3000U);
}

TEST_F(FlowLimits, AProbeThatNamesOnePortSeesTheAnswersThere) {
  declared.border_ports = {3};
  send_biflow({{10, 4, 3}});
  EXPECT_EQ(packets(), 3000U);
  send_biflow({{10, 4, 3}, {14, 4, 0}});
  EXPECT_EQ(packets(), 6000U);
}

TEST_F(FlowLimits, ASampledPacketBehindLabelsCounts) {
  const Buffer packet = carrying("192.0.2.1", 17, Buffer(20));
  const auto size = static_cast<std::uint8_t>(packet.size());
  send({router.define(300, {{313, FlowTemplate::kVariable}, {316, 4}, {317, FlowTemplate::kVariable}})});
  send({FlowRouter::set(300, {join({{0}, words({0x64140}), {size}, packet}), 1})});
  EXPECT_EQ(packets(), 1U);
}

TEST_F(FlowLimits, ASampledSectionWithNoAddressIsUnreadable) {
  for (const std::uint16_t element : {314, 316, 317}) {
    send({router.whole(element, {{10, 4, 3}, {element, 8, 0x0123'4567'89AB'CDEF}})});
  }
  EXPECT_EQ(meter.counters().malformed, 3U);
}

TEST(ManyFlowRouters, TheNotesOfSomeHideNoBlindnessOfAnother) {
  constexpr std::uint32_t kRouters = 30;
  const auto address_of = [](std::uint32_t nth) { return INADDR_LOOPBACK + 1 + nth; };
  Routers routers;
  for (std::uint32_t nth = 0; nth < kRouters; ++nth) {
    routers.add({.name = fmt::format("edge{:02}", nth),
                 .senders = {{Address::ipv4(address_of(nth))}},
                 .silent_after = 1h,
                 .measuring = {.sends = Sends::kFlows, .timeout = 1s}});
  }
  process::Ports ports;
  const std::uint16_t port = ports.take();
  Meter meter(table_of("192.0.2.0/24"));
  const auto source = open_ipfix({.protocol = ExportProtocol::kIpfixOrNetflow,
                                  .listen = fmt::format("127.0.0.1:{}", port),
                                  .routers = std::make_shared<const Routers>(routers)});
  source->pull(Clock::now(), meter.tally());
  for (std::uint32_t nth = 0; nth < kRouters; ++nth) {
    // All but the last report more leaving than came, which is only a note. The last sends no template.
    FlowRouter router;
    const FlowRouter::Part noted = router.whole(300, {{12, 4, kVictim}, {1, 4, 100}, {2, 4, 1}, {24, 4, 9}});
    const Buffer bytes = router.datagram(Clock::now(), {nth + 1 < kRouters ? noted : router.records({{}})});
    const Descriptor sender(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
    const sockaddr_in from{.sin_family = AF_INET, .sin_addr = {htonl(address_of(nth))}};
    const sockaddr_in to{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    checked(::bind(sender.fd(), reinterpret_cast<const sockaddr*>(&from), sizeof from), "bind");
    ASSERT_GT(::sendto(sender.fd(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to),
              0);
  }
  EXPECT_TRUE(meter.pull_until(*source, [&] {
    return testing::Value(troubles_of(*source), Contains(testing::ContainsRegex("ipfix_no_template.*edge29")));
  }));
  EXPECT_THAT(troubles_of(*source), Contains(testing::HasSubstr("19 more routers")));
}

}  // namespace
}  // namespace tallycast::detector
