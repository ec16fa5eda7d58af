#include "detector/inputs/sflow.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <random>
#include <thread>

#include "detector/inputs/exporter_source.hpp"
#include "process/child.hpp"
#include "process/ports.hpp"
#include "runtime/os/descriptor.hpp"
#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

Buffer opaque(const Buffer& bytes) {
  return join({words({static_cast<std::uint32_t>(bytes.size())}), bytes, Buffer((4 - bytes.size() % 4) % 4)});
}

Buffer tagged(std::uint32_t format, const Buffer& body) { return join({words({format}), opaque(body)}); }

Buffer list(std::initializer_list<Buffer> items) {
  return join({words({static_cast<std::uint32_t>(items.size())}), join(items)});
}

Buffer header_record(std::uint16_t ip_bytes) {
  return tagged(1, join({words({1, ip_bytes + 18U, 4}), opaque(ethernet(0x0800, ip_header("192.0.2.1", ip_bytes)))}));
}

/// The exporter gives `frame_bytes`, with a checksum of 4, and sends at most 128 of them.
Buffer cut_record(std::uint32_t frame_bytes, std::uint16_t stated) {
  Buffer header = ethernet(0x0800, ip_header("192.0.2.1", stated));
  header.resize(std::min(frame_bytes - 4, 128U));
  return tagged(1, join({words({1, frame_bytes, 4}), opaque(header)}));
}

Buffer ipv4_record(std::uint32_t ip_bytes) { return tagged(3, words({ip_bytes, 17, 1, 0xC0000201, 0, 0, 0, 0})); }

Buffer flow_sample(std::uint32_t rate, std::initializer_list<Buffer> records, std::uint32_t drops = 0) {
  return tagged(1, join({words({1, 1, rate, 0, drops, 1, 2}), list(records)}));
}

Buffer datagram(std::initializer_list<Buffer> samples, std::uint32_t sequence = 0) {
  return join({words({5, 1, 0xC6336401, 0, sequence, 0}), list(samples)});
}

class Sflow : public testing::Test {
 protected:
  bool parse(const Buffer& bytes) {
    const SflowDatagram parsed = parse_sflow(bytes).value_or(SflowDatagram{.lacking = 1});
    for (const FlowSample& sample : parsed.samples) {
      meter.tally().count(sample.packet, sample.rate);
    }
    return parsed.lacking == 0;
  }

  Meter meter{table_of("192.0.2.0/24\n2001:db8::/32")};
};

TEST_F(Sflow, ScalesAHugeRateExactly) {
  EXPECT_TRUE(parse(datagram({flow_sample(4'000'000, {header_record(1500)})})));
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{6'000'000'000, 4'000'000}));
}

TEST_F(Sflow, CountsEachSampleOnceAtItsOwnRate) {
  const Buffer vendor_format = tagged((4413U << 12U) | 1U, Buffer(10));
  const Buffer expanded = tagged(3, join({words({1, 0, 1, 100, 0, 0, 0, 1, 0, 2}), list({header_record(100)})}));
  EXPECT_TRUE(parse(datagram(
      {tagged(2, Buffer(20)), vendor_format, expanded,
       flow_sample(10, {ipv4_record(999), vendor_format, header_record(200)}), flow_sample(1, {ipv4_record(300)}),
       flow_sample(2, {tagged(4, words({70, 17, 0, 0, 0, 1, 0x20010DB8, 0, 0, 1, 0, 0, 0, 0}))})})));
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{12'300, 111}));
  EXPECT_EQ(meter.total("2001:db8::/32"), (Counts{140, 2}));
}

TEST_F(Sflow, ANumberThatNoProtocolHasNamesNone) {
  const auto protocol_read_from = [](std::uint32_t stated) {
    const Buffer bytes = datagram({flow_sample(1, {tagged(3, words({100, stated, 1, 0xC0000201, 0, 0, 0, 0}))})});
    return parse_sflow(bytes).value().samples.at(0).packet.fields.protocol;
  };
  EXPECT_THAT(protocol_read_from(255), testing::Optional(255));
  EXPECT_FALSE(protocol_read_from(256));
  EXPECT_FALSE(protocol_read_from(UINT32_MAX));
}

TEST_F(Sflow, ReadsAnAgentWithAnIpv6Address) {
  EXPECT_TRUE(
      parse(join({words({5, 2, 0x20010DB8, 0, 0, 1, 0, 1, 1000}), list({flow_sample(3, {header_record(100)})})})));
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{300, 3}));
}

TEST_F(Sflow, DamageCountsNoTraffic) {
  const Buffer whole = datagram({flow_sample(10, {header_record(100)})});
  for (auto cut = whole.begin(); cut != whole.end(); ++cut) {
    EXPECT_FALSE(parse(Buffer(whole.begin(), cut)));
  }
  EXPECT_FALSE(parse(words({4, 1, 0, 0, 0, 0, 0})));
  EXPECT_FALSE(parse(words({5, 1, 0, 0, 0, 0, 0xFFFFFFFF})));
  EXPECT_TRUE(parse(datagram({flow_sample(0, {header_record(100)}), flow_sample(1, {tagged(1, words({1}))})})));
  EXPECT_EQ(meter.counters().malformed, 2U);
  EXPECT_EQ(meter.total("192.0.2.0/24"), Counts{});
}

class SflowSocket : public Sflow {
 protected:
  /// Sends from 127.0.0.`host`.
  static Descriptor socket_at(std::uint32_t host) {
    Descriptor socket(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
    const sockaddr_in from{.sin_family = AF_INET, .sin_addr = {htonl(0x7F000000 + host)}};
    checked(::bind(socket.fd(), reinterpret_cast<const sockaddr*>(&from), sizeof from), "bind");
    return socket;
  }

  void send(const Buffer& bytes, const Descriptor* from = nullptr) const {
    const sockaddr_in to{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    ASSERT_GT(::sendto((from != nullptr ? *from : sender).fd(), bytes.data(), bytes.size(), 0,
                       reinterpret_cast<const sockaddr*>(&to), sizeof to),
              0);
  }

  /// One router sends from 127.0.0.`host` for each of these.
  void declare(std::initializer_list<std::uint32_t> hosts = {1}) {
    Router router{.name = "edge", .silent_after = 1500ms, .measuring = declared};
    for (const std::uint32_t host : hosts) {
      router.senders.push_back({Address::ipv4(0x7F000000 + host)});
    }
    Routers routers;
    routers.add(router);
    options.routers = std::make_shared<const Routers>(routers);
  }

  std::unique_ptr<Source> listen(std::initializer_list<std::uint32_t> hosts = {1}) {
    declare(hosts);
    std::unique_ptr<Source> source = open_sflow(options);
    source->pull(Clock::now(), meter.tally());
    return source;
  }

  process::Ports ports;
  std::uint16_t port = ports.take();
  ExporterOptions options{.listen = fmt::format("127.0.0.1:{}", port)};
  Measuring declared{.sampling = {1, UINT32_MAX}, .timeout = 1s};
  Descriptor sender{::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  Buffer sample = datagram({flow_sample(10, {header_record(100)})});
};

TEST_F(SflowSocket, SkipsTheBacklogThenCounts) {
  declare();
  const auto source = open_sflow(options);
  send(sample);
  source->pull(Clock::now(), meter.tally());
  send(sample);
  send(Buffer(7));
  ASSERT_TRUE(meter.pull_until(*source, [&] { return meter.counters().malformed == 1; }));
  EXPECT_EQ(meter.counters().skipped, 1U);
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{1000, 10}));
}

TEST_F(SflowSocket, RefusesAStranger) {
  const auto source = listen({2});
  send(sample);
  ASSERT_TRUE(meter.pull_until(*source, [&] { return meter.counters().refused == 1; }));
  EXPECT_EQ(meter.total("192.0.2.0/24"), Counts{});
}

TEST_F(SflowSocket, CountsWhatTheKernelDrops) {
  constexpr std::uint64_t kSent = 20'000;
  const auto source = listen();
  for (std::uint64_t i = 0; i < kSent; ++i) {
    send(sample);
  }
  ASSERT_TRUE(meter.pull_until(*source, [&] { return meter.counters().matched + meter.counters().dropped == kSent; }));
  EXPECT_GT(meter.counters().dropped, 0U);
}

/// A listener whose time the test sets.
class SflowExport : public SflowSocket {
 protected:
  /// Loopback delivers before sendto returns.
  void after(Duration wait, std::initializer_list<Buffer> datagrams = {}) {
    for (const Buffer& bytes : datagrams) {
      send(bytes);
    }
    source->pull(now += wait, meter.tally());
  }
  void redeclare(std::initializer_list<std::uint32_t> hosts = {1}) {
    declare(hosts);
    source->set_options(options);
  }
  static Buffer numbered(std::uint32_t sequence, std::uint32_t drops = 7) {
    return datagram({flow_sample(10, {header_record(100)}, drops)}, sequence);
  }

  std::unique_ptr<Source> source = listen();
  Time now = Clock::now();
};

TEST_F(SflowExport, BelievesAnIpLengthOnlyWhereTheExporterGivesNoOther) {
  const auto counted = [&](std::uint32_t frame_bytes, std::uint16_t stated) {
    const std::uint64_t before = meter.total("192.0.2.0/24").bytes;
    after(10ms, {datagram({flow_sample(1, {cut_record(frame_bytes, stated)})})});
    return meter.total("192.0.2.0/24").bytes - before;
  };
  EXPECT_EQ(counted(68, 65'535), 50U);
  EXPECT_EQ(counted(68, 1500), 50U);
  EXPECT_EQ(counted(132, 65'535), 114U);
  EXPECT_EQ(counted(132, 1500), 1500U);
  EXPECT_EQ(counted(514, 500), 500U) << "the length leaves out the checksum that was stripped";
  EXPECT_EQ(counted(132, 1500), 114U) << "it has shown that it gives true lengths";
}

TEST_F(SflowExport, CountsADuplicateOnceAndTellsLossFromReorderingAndRestarts) {
  after(10ms, {numbered(1001), numbered(1001), numbered(1003), numbered(1002), numbered(1003)});
  after(10ms, {numbered(1), numbered(2)});
  after(600ms, {numbered(3)});
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 60U);
  EXPECT_EQ(meter.counters().duplicates, 2U);
  EXPECT_THAT(troubles_of(*source), ElementsAre());
  after(10ms, {numbered(6)});
  after(600ms);
  EXPECT_EQ(meter.counters().missed, 2U);
  EXPECT_THAT(troubles_of(*source), ElementsAre(StartsWith("sflow_missed: The sFlow exporter edge skips")));
}

TEST_F(SflowExport, ALengthAboveItsHeaderShowsThatLengthsAreTrue) {
  const auto short_header = [](std::uint32_t frame_bytes, std::uint16_t stated) {
    Buffer header = ethernet(0x0800, ip_header("192.0.2.1", stated));
    header.resize(64);
    return datagram({flow_sample(1, {tagged(1, join({words({1, frame_bytes, 4}), opaque(header)}))})});
  };
  after(10ms, {short_header(130, 9216)});
  EXPECT_EQ(meter.total("192.0.2.0/24").bytes, 112U);
}

TEST_F(SflowExport, ALengthThatIsOnlyStatedProvesNoBanAndIsReported) {
  after(10ms, {datagram({flow_sample(1, {cut_record(132, 9216)})})});
  EXPECT_EQ(meter.total("192.0.2.0/24").bytes, 9216U);
  EXPECT_EQ(meter.tally().sampler().latest()->ip_bytes, 114U);
  EXPECT_THAT(troubles_of(*source), ElementsAre(HasSubstr("not by mbps")));
}

TEST_F(SflowExport, CountsADuplicateOnceAfterAThousandOthers) {
  const auto dated = [](std::uint32_t number) {
    return join({words({5, 1, 0xC6336401, 0, number, 50'000 + number}),
                 list({tagged(1, join({words({number, 1, 10, 0, 0, 1, 2}), list({header_record(100)})}))})});
  };
  for (std::uint32_t number = 1; number <= 2000; ++number) {
    after(1ms, {dated(number), dated(number > 1000 ? number - 1000 : number)});
  }
  after(600ms);
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 20'000U);
  EXPECT_EQ(meter.counters().missed, 0U);
}

TEST_F(SflowExport, NamesAnExporterWhoseDatagramsAreCutShort) {
  const Buffer one = flow_sample(10, {header_record(100)});
  Buffer cut = datagram({one, one, one, one, one, one, one});
  cut.resize(cut.size() - (5 * one.size() / 2));
  for (int tick = 0; tick < 40; ++tick) {
    after(100ms, {cut});
  }
  EXPECT_THAT(troubles_of(*source), ElementsAre(StartsWith("sflow_unreadable")));
}

TEST_F(SflowExport, NamesAnExporterWhoseUptimeRunsTooFastToDateItsSamples) {
  for (std::uint32_t number = 1; number < 100; ++number) {
    after(
        20ms,
        {join({words({5, 1, 0xC6336401, 0, number, 60'000 * number}), list({flow_sample(10, {header_record(100)})})})});
  }
  EXPECT_THAT(troubles_of(*source), ElementsAre(StartsWith("sflow_late")));
}

TEST_F(SflowExport, TwoSamplersWithOneIdShowNoDrops) {
  const auto dropping = [](std::uint32_t number, std::uint32_t drops) {
    return tagged(1, join({words({number, 1, 10, 10 * number, drops, 1, 2}), list({header_record(100)})}));
  };
  for (std::uint32_t number = 1; number < 100; ++number) {
    after(10ms, {datagram({dropping(number, 0), dropping(number, 5000)}, number)});
  }
  EXPECT_EQ(meter.counters().exporter_drops, 0U);
  after(10ms, {datagram({dropping(100, 5003)}, 100)});
  EXPECT_EQ(meter.counters().exporter_drops, 3U);
}

TEST_F(SflowExport, ASubAgentThatSendsOnlyCountersIsNoFault) {
  const Buffer counters = join({words({5, 1, 0xC6336401, 1, 0, 0}), list({tagged(2, Buffer(20))})});
  for (int tick = 0; tick < 40; ++tick) {
    after(100ms, {sample, counters});
  }
  EXPECT_THAT(troubles_of(*source), ElementsAre());
}

TEST_F(SflowExport, NamesEachWayInWhichAnExporterFails) {
  after(10ms, {words({9U << 16U, 0, 0, 0, 0, 0, 0})});
  EXPECT_THAT(troubles_of(*source), ElementsAre(HasSubstr("NetFlow")));
  after(10ms, {datagram({tagged(2, Buffer(20))}, 1)});
  after(2000ms);
  EXPECT_THAT(troubles_of(*source), ElementsAre(StartsWith("sflow_no_samples")));
  after(10ms, {numbered(2)});
  EXPECT_THAT(troubles_of(*source), ElementsAre());
  after(10ms, {numbered(3, 12)});
  EXPECT_EQ(meter.counters().exporter_drops, 5U);
  EXPECT_THAT(troubles_of(*source), ElementsAre(StartsWith("sflow_drops")));
  after(31'000ms, {join({words({5, 1, 0xC6336401, 7, 0, 0}), list({flow_sample(10, {header_record(100)})})})});
  EXPECT_THAT(troubles_of(*source),
              ElementsAre(StartsWith("sflow_silent: The sFlow exporter edge, in its sub-agent 0, has stopped")));
}

TEST_F(SflowExport, NamesAnExporterWhoseSamplesCannotBeReadBesideOneThatWorks) {
  const Buffer neighbour = join({words({5, 1, 0xC6336401, 1, 0, 0}), list({flow_sample(10, {header_record(100)})})});
  const Buffer readable = flow_sample(10, {header_record(100)});
  const Buffer cut_short =
      flow_sample(10, {tagged(1, join({words({1, 118, 4}), opaque(ethernet(0x0800, Buffer(8)))}))});
  const Buffer token_ring = flow_sample(10, {tagged(1, join({words({3, 118, 4}), opaque(Buffer(64))}))});
  const Buffer not_ip = flow_sample(10, {tagged(1, join({words({1, 118, 4}), opaque(Buffer(64))}))});
  for (const Buffer& bad : {datagram({cut_short}), datagram({token_ring}), datagram({not_ip}),
                            datagram({flow_sample(10, {})}), datagram({flow_sample(0, {header_record(100)})}),
                            Buffer(sample.begin(), sample.end() - 8), datagram({readable, cut_short})}) {
    for (int tick = 0; tick < 40; ++tick) {
      after(50ms, {bad, neighbour});
    }
    EXPECT_THAT(troubles_of(*source),
                ElementsAre(StartsWith("sflow_unreadable: The sFlow exporter edge, in its sub-agent 0,")));
    for (int tick = 0; tick < 40; ++tick) {
      after(50ms, {datagram({readable, not_ip}), neighbour});
    }
    EXPECT_THAT(troubles_of(*source), ElementsAre());
  }
}

TEST_F(SflowExport, KeepsTheSparsestRateBetweenSamplesUntilTheExporterLeavesIt) {
  for (int tick = 0; tick < 50; ++tick) {
    after(100ms, {tick % 10 == 0 ? datagram({flow_sample(16'384, {header_record(100)})}) : sample});
    EXPECT_EQ(source->sampling(), 16'384U);
  }
  for (int tick = 0; tick < 100; ++tick) {
    after(100ms, {sample});
  }
  EXPECT_EQ(source->sampling(), 10U);
}

TEST_F(SflowSocket, ASampleWithNoHeaderCountsWhereATunnelIsExpected) {
  options.inside.tunnel = Tunnel::kVxlan;
  const auto source = listen();
  send(datagram({flow_sample(10, {ipv4_record(100)})}));
  EXPECT_TRUE(meter.pull_until(*source, [&] { return meter.total("192.0.2.0/24") == Counts{1000, 10}; }));
}

/// A sample that has its own number and pool, from port 1.
Buffer counted_sample(std::uint32_t sequence, std::uint32_t pool) {
  return tagged(1, join({words({sequence, 1, 10, pool, 0, 1, 2}), list({header_record(100)})}));
}

TEST_F(SflowExport, NamesAnExporterThatSendsTwiceTheSamplesOfItsPool) {
  for (std::uint32_t number = 1; number < 2000; ++number) {
    after(2ms, {datagram({counted_sample(number, 5 * number)})});
  }
  EXPECT_THAT(troubles_of(*source),
              ElementsAre(StartsWith("exporter_misdeclared: The sFlow exporter edge sends more")));
}

TEST_F(SflowExport, NamesAnExporterThatCapsItsSamplesWithoutCountingDrops) {
  std::uint32_t pool = 0xFFFF'F000;
  std::uint32_t number = 0;
  // The pool wraps, and is brought up to date only at every hundredth sample.
  for (; number < 1000; ++number) {
    after(2ms, {datagram({counted_sample(number, pool += number % 100 == 0 ? 1000 : 0)}, number + 1)});
  }
  EXPECT_THAT(troubles_of(*source), testing::Not(testing::Contains(StartsWith("sflow_drops"))));
  for (; number < 1600; ++number) {
    after(2ms, {datagram({counted_sample(number, pool += 30)}, number + 1)});
  }
  EXPECT_THAT(troubles_of(*source), testing::Contains(testing::ContainsRegex("sflow_drops.*sample pool")));
}

TEST_F(SflowExport, NamesAFloodOfUnknownFramesBesideReadableOnes) {
  const Buffer unknown = flow_sample(10, {tagged(1, join({words({1, 118, 4}), opaque(ethernet(0x88E5, Buffer(50)))}))});
  for (int tick = 0; tick < 1000; ++tick) {
    after(2ms, {tick % 10 == 0 ? datagram({unknown}) : sample});
  }
  EXPECT_THAT(troubles_of(*source), ElementsAre(StartsWith("sflow_unreadable")));
}

TEST_F(SflowExport, NamesOneAddressThatSendsAnotherVersion) {
  redeclare({1, 2});
  const Descriptor other = socket_at(2);
  after(10ms, {sample});
  send(words({4, 1, 0x7F000002, 1, 1, 0}), &other);
  after(10ms, {sample});
  EXPECT_THAT(troubles_of(*source), ElementsAre(StartsWith("sflow_unreadable: What 127.0.0.2 sends is not sFlow")));
}

TEST_F(SflowExport, CountsASampleOnceThoughItComesByTwoWaysInOtherDatagrams) {
  redeclare({1, 2});
  const Descriptor relay = socket_at(2);
  for (const Descriptor* way : {&std::as_const(sender), &relay}) {
    send(datagram({counted_sample(1, 0)}, 1), way);
  }
  after(1ms, {datagram({counted_sample(2, 0), counted_sample(3, 0)}, 2)});
  send(datagram({counted_sample(2, 0)}, 2), &relay);
  send(datagram({counted_sample(3, 0)}, 3), &relay);
  after(1ms);
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 30U);
}

TEST_F(SflowExport, KnowsASampleThatComesByTwoWaysAfterTheRouterHasRestarted) {
  redeclare({1, 2});
  const Descriptor relay = socket_at(2);
  std::uint32_t datagrams = 0;
  for (const std::uint32_t first : {900'000, 1}) {
    const std::uint64_t before = meter.total("192.0.2.0/24").packets;
    for (std::uint32_t number = first; number < first + 100; ++number) {
      send(datagram({counted_sample(number, 0)}, 5000 + ++datagrams), &relay);
      after(1ms, {datagram({counted_sample(number, 0)}, datagrams)});
    }
    EXPECT_LE(meter.total("192.0.2.0/24").packets - before, 1010U);
  }
}

/// A router whose samples each give a source, an input and an output.
class SflowPorts : public SflowExport {
 protected:
  using Ports = std::array<std::uint32_t, 3>;
  static constexpr std::uint32_t kInternal = 0x3FFF'FFFF;
  static constexpr std::uint32_t kDiscarded = 0x4000'0102;

  /// Sends these samples of each of 200 packets, over 2 s. Gives how many times each packet was counted.
  double counted(Samples samples, std::initializer_list<Ports> of_packet) {
    declared.border_ports = {1, 100, 101};
    declared.samples = samples;
    source.reset();
    source = listen();
    const std::uint64_t before = meter.total("192.0.2.0/24").packets;
    for (int round = 0; round < 200; ++round) {
      for (const Ports& at : of_packet) {
        send(datagram({tagged(1, join({words({1, at[0], 10, 0, 0, at[1], at[2]}), list({header_record(100)})}))}));
      }
      after(10ms);
    }
    return static_cast<double>(meter.total("192.0.2.0/24").packets - before) / 2000;
  }
  /// In the same unit, the evidence that an actor would get.
  double proved() {
    PacketSampler& sampler = meter.tally().sampler();
    sampler.end_tick(now, now);
    double packets = 0;
    sampler.visit({}, [&](const Sample& one) { packets += static_cast<double>(one.packets); });
    return packets / 2000;
  }
  void expect_once(Samples samples, std::initializer_list<Ports> of_packet) {
    SCOPED_TRACE(testing::PrintToString(std::vector(of_packet)));
    EXPECT_EQ(counted(samples, of_packet), 1);
    EXPECT_THAT(troubles_of(*source), ElementsAre());
  }
  static auto advises(const std::string& text) {
    return ElementsAre(testing::AllOf(StartsWith("exporter_misdeclared: The sFlow exporter edge "), HasSubstr(text)));
  }
};

TEST_F(SflowPorts, OnlyArrivalsAtBorderPortsCount) {
  expect_once(Samples::kArrivals, {{1, 1, 2}, {3, 3, 4}});
  EXPECT_EQ(meter.counters().not_entering, 200U);
  expect_once(Samples::kArrivals, {{1, 1, 2}, {1, 2, 1}});
  for (const Ports& at : {Ports{1, 1, 1}, {11, 100, 200}, {0, 1, 2}, {1, 0, 0}, {1, kInternal, kInternal}}) {
    expect_once(Samples::kArrivals, {at});
  }
}

TEST_F(SflowPorts, WhatIsSampledBothWaysAndShowsItCountsAsItArrives) {
  expect_once(Samples::kBoth, {{1, 1, 2}, {2, 1, 2}});
  expect_once(Samples::kBoth, {{1, 1, 2}});
  expect_once(Samples::kBoth, {{11, 100, kDiscarded}});
  for (const std::uint32_t unknown : {0U, kInternal, 0xFFFF'FFFFU, 0x8000'0000U}) {
    expect_once(Samples::kBoth, {{1, 1, unknown}, {2, unknown, 2}});
  }
  expect_once(Samples::kDepartures, {{2, 1, 2}});
}

TEST_F(SflowPorts, TrafficThatLeavesByItsPortOfArrivalCountsAndProvesOnce) {
  expect_once(Samples::kBoth, {{1, 1, 1}, {1, 1, 1}});
  EXPECT_EQ(proved(), 1);
  EXPECT_EQ(counted(Samples::kBoth, {{1, 1, 1}, {1, 1, 1}, {1, 1, 2}, {2, 1, 2}}), 2);
  EXPECT_THAT(troubles_of(*source), ElementsAre());
}

TEST_F(SflowPorts, SoDoesThatBetweenTwoVlansOfATrunkOrTwoBundles) {
  expect_once(Samples::kBoth, {{1, 101, 102}, {1, 101, 102}});
  EXPECT_EQ(proved(), 1);
  expect_once(Samples::kBoth, {{11, 100, 200}, {21, 100, 200}});
}

TEST_F(SflowPorts, WhatIsSampledTwiceCountsOnceWhateverItsSamplesShow) {
  expect_once(Samples::kTwice, {{1, 1, 0}, {1, 1, 1}});
  EXPECT_EQ(proved(), 1);
  expect_once(Samples::kTwice, {{1, 1, 102}, {1, 1, 102}});
  expect_once(Samples::kTwice, {{1, 1, 200}, {21, 1, 200}});
  expect_once(Samples::kTwice, {{11, 100, 2}, {2, 100, 2}});
  expect_once(Samples::kTwice, {{1, 1, kDiscarded}});
}

TEST_F(SflowPorts, ARouterThatShowsOnlySomeDirectionsProvesNoMoreThanPassedAndIsNamed) {
  counted(Samples::kBoth, {{1, 1, 0}, {1, 1, 1}});
  EXPECT_EQ(proved(), 1);
  EXPECT_THAT(troubles_of(*source), advises(R"(samples = "twice")"));
  counted(Samples::kBoth, {{11, 100, 2}, {2, 100, 2}});
  EXPECT_THAT(troubles_of(*source), advises(R"(samples = "twice")"));
}

TEST_F(SflowPorts, DeparturesThatAreNotDeclaredAreLeftOutAndNamedUntilTheyAre) {
  EXPECT_EQ(counted(Samples::kArrivals, {{1, 1, 2}, {2, 1, 2}}), 1);
  EXPECT_THAT(troubles_of(*source), advises(R"(samples = "both")"));
  declared.samples = Samples::kBoth;
  redeclare();
  EXPECT_THAT(troubles_of(*source), ElementsAre());
}

TEST_F(SflowPorts, ARouterOfWhichNothingCountsIsNamedUnlessItHasNoBorder) {
  EXPECT_EQ(counted(Samples::kBoth, {{2, 1, 2}}), 0);
  EXPECT_THAT(troubles_of(*source), advises("its border port 1 only as it leaves"));
  EXPECT_EQ(counted(Samples::kArrivals, {{7, 7, 2}, {8, 8, 2}}), 0);
  EXPECT_THAT(troubles_of(*source), advises("the ports 7, 8,"));
  declared.border_ports.emplace();
  redeclare();
  for (int tick = 0; tick < 50; ++tick) {
    after(100ms, {sample});
  }
  EXPECT_EQ(meter.total("192.0.2.0/24"), Counts{});
  EXPECT_THAT(troubles_of(*source), ElementsAre());
}

TEST_F(SflowExport, OfTwoRoutersInSeriesOnlyTheBorderCounts) {
  Routers routers;
  for (const std::uint32_t host : {1, 2}) {
    declared.border_ports = host == 1 ? std::vector{1U} : std::vector<std::uint32_t>();
    routers.add({.name = std::to_string(host), .senders = {{Address::ipv4(0x7F000000 + host)}}, .measuring = declared});
  }
  options.routers = std::make_shared<const Routers>(routers);
  source->set_options(options);
  const Descriptor core = socket_at(2);
  for (std::uint32_t number = 1; number <= 100; ++number) {
    send(numbered(number), &core);
    after(30ms, {numbered(number)});
  }
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 1000U);
  EXPECT_THAT(troubles_of(*source), ElementsAre());
}

TEST_F(SflowExport, RoutersThatNameNoAgentCountAsTheyAreDeclared) {
  const Descriptor second = socket_at(2);
  std::uint32_t number = 1;
  const auto counted = [&] {
    const std::uint64_t before = meter.total("192.0.2.0/24").packets;
    for (int nth = 0; nth < 50; ++nth) {
      ++number;
      const Buffer samples = list({counted_sample(number, 0)});
      send(join({words({5, 1, 0, 0, 9000 + number, 900'000 + number}), samples}), &second);
      after(1ms, {join({words({5, 1, 0, 0, number, 900'000 + number}), samples})});
    }
    return meter.total("192.0.2.0/24").packets - before;
  };
  redeclare({1, 2});
  EXPECT_EQ(counted(), 500U);
  Routers apart;
  for (const std::uint32_t host : {1, 2}) {
    apart.add({.name = std::to_string(host), .senders = {{Address::ipv4(0x7F000000 + host)}}, .measuring = declared});
  }
  options.routers = std::make_shared<const Routers>(apart);
  source->set_options(options);
  EXPECT_EQ(counted(), 1000U);
}

TEST_F(SflowExport, TheLowerOfTheStatedAndTheDeclaredRateCountsUnlessTheDeclarationOverrules) {
  const auto counted_under = [this](Sampling sampling, bool overrules = false) {
    declared.sampling = sampling;
    declared.sampling_overrules = overrules;
    redeclare();
    const std::uint64_t before = meter.total("192.0.2.0/24").packets;
    after(10ms, {sample});
    return meter.total("192.0.2.0/24").packets - before;
  };
  EXPECT_EQ(counted_under({4, 4}), 4U);
  EXPECT_EQ(meter.counters().left_out_packets, 6U);
  EXPECT_THAT(troubles_of(*source), ElementsAre(HasSubstr("Write sampling = 10 in")));
  EXPECT_EQ(counted_under({50, 50}), 10U);
  EXPECT_THAT(troubles_of(*source), ElementsAre(HasSubstr("Write sampling = 10 in")));
  EXPECT_EQ(counted_under({50, 50}, true), 50U);
  EXPECT_THAT(troubles_of(*source), ElementsAre());
  EXPECT_EQ(counted_under({4, 50}), 10U);
  EXPECT_THAT(troubles_of(*source), ElementsAre());
}

TEST_F(SflowExport, CountsAllOfASamplerForAWholeRouterWithOneUplink) {
  for (std::uint32_t number = 1; number <= 1000; ++number) {
    after(
        1ms,
        {datagram({tagged(1, join({words({number, 0, 10, 0, 0, 1 + (number % 3), 9}), list({header_record(100)})}))})});
  }
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 10'000U);
}

/// An agent whose packets are all alike.
struct Probe {
  std::uint32_t datagrams = 0;
  std::uint32_t uptime_ms = 0;
  std::uint32_t samples = 0;
  std::uint32_t sub_agent = 0;
  std::uint32_t tick_ms = 1;
  std::uint32_t agent = 0xC6336401;

  Buffer next(std::uint32_t after_ms = 10) {
    ++samples;
    return join({words({5, 1, agent, sub_agent, ++datagrams, (uptime_ms += after_ms) / tick_ms * tick_ms}),
                 list({counted_sample(samples, 10 * samples)})});
  }
};

class SflowRuns : public SflowExport {
 protected:
  /// Sends a datagram each 10 ms.
  void play(Probe& probe, int datagrams, const Descriptor* from = nullptr) {
    for (int i = 0; i < datagrams; ++i, ++sent) {
      send(probe.next(), from);
      after(10ms);
    }
  }
  /// These uptimes run ahead of the real arrivals, and that is left out.
  std::vector<std::string> losses() {
    std::vector<std::string> troubles = troubles_of(*source);
    std::erase_if(troubles, [](const std::string& trouble) { return trouble.starts_with("sflow_late"); });
    return troubles;
  }
  void expect_all_counted() {
    EXPECT_EQ(meter.total("192.0.2.0/24").packets, 10 * sent);
    EXPECT_EQ(meter.counters().missed, 0U);
    EXPECT_THAT(losses(), ElementsAre());
  }

  std::uint64_t sent = 0;
};

TEST_F(SflowRuns, ThePacketsOfDatagramsThatNeverComeAreReportedAndThoseOfOvertakenOnesAreNot) {
  Probe probe{.uptime_ms = 900'000};
  play(probe, 30);
  const Buffer overtaken = probe.next();
  for (int lost = 0; lost < 7; ++lost) {
    probe.next();
  }
  play(probe, 3);
  after(10ms, {overtaken});
  play(probe, 100);
  EXPECT_EQ(meter.counters().left_out_packets, 70U);
}

TEST_F(SflowRuns, AllCountThoughAPortOrTheNumbersRestart) {
  Probe probe{.uptime_ms = 900'000};
  play(probe, 30);
  probe.samples = 0;
  play(probe, 400);
  probe.samples = probe.datagrams = 0;
  play(probe, 400);
  expect_all_counted();
}

TEST_F(SflowRuns, ButALateCopyFromBeforeTheRestartDoesNot) {
  Probe probe{.uptime_ms = 900'000};
  Probe copies = probe;
  play(probe, 300);
  probe = {};
  for (int i = 0; i < 300; ++i) {
    play(probe, 1);
    send(copies.next());
  }
  after(10ms);
  expect_all_counted();
}

TEST_F(SflowRuns, NorDoLateCopiesOfAnAgentsFirstDatagrams) {
  std::uint32_t sub_agent = 0;
  for (const std::uint32_t tick_ms : {1, 1000}) {
    for (const bool goes_on : {true, false}) {
      Probe probe{.samples = static_cast<std::uint32_t>(sent), .sub_agent = ++sub_agent, .tick_ms = tick_ms};
      Probe copies = probe;
      const std::uint64_t before = meter.total("192.0.2.0/24").packets;
      play(probe, 400);
      for (int i = 0; i < (goes_on ? 50 : 400); ++i) {
        after(0ms, {copies.next()});
      }
      play(probe, goes_on ? 10 : 0);
      after(2s);
      EXPECT_EQ(meter.total("192.0.2.0/24").packets - before, goes_on ? 4100U : 4000U) << tick_ms;
    }
  }
}

TEST_F(SflowRuns, NorCopiesAtTheirOwnPaceWhoseUptimesAgreeToTheMillisecond) {
  for (int way = 0; way < 2; ++way) {
    Probe probe;
    for (std::uint32_t i = 0; i < 300; ++i) {
      after(10ms, {probe.next(9 + (i % 3))});
    }
  }
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 3000U);
  EXPECT_EQ(meter.counters().duplicates, 300U);
}

TEST_F(SflowRuns, NorSuchCopiesWithACoarseUptimeFromTheSameSocket) {
  for (int way = 0; way < 2; ++way) {
    Probe probe{.tick_ms = 1000};
    play(probe, 400);
  }
  after(2s);
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 4000U);
}

TEST_F(SflowRuns, NorACopyAtAnotherInputWhoseSamplesAreForgotten) {
  const Buffer bytes = Probe{7000, 900'000, 7000}.next();
  after(10ms, {bytes});
  meter.tally().gates().copies_of(options.routers->all().front()).samples = RouterCopies().samples;
  port = ports.take();
  options.listen = fmt::format("127.0.0.1:{}", port);
  const auto first = std::exchange(source, listen());
  after(10ms, {bytes});
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 10U);
  EXPECT_EQ(meter.counters().duplicates, 1U);
}

TEST_F(SflowRuns, NorThoseOfASecondAgentThatIsTheSameRouter) {
  redeclare({1, 2});
  Probe probe{7000, 900'000, 7000};
  Probe twin = probe;
  ++twin.agent;
  for (int i = 0; i < 100; ++i, ++sent) {
    after(10ms, {twin.next(), probe.next()});
  }
  expect_all_counted();
}

TEST_F(SflowRuns, EqualSamplesOfTwoSubAgentsAllCount) {
  std::array probes{Probe{.uptime_ms = 900'000}, Probe{.uptime_ms = 900'000, .sub_agent = 1}};
  for (int i = 0; i < 200; ++i) {
    play(probes.at(i % 2), 1);
  }
  expect_all_counted();
}

TEST_F(SflowRuns, AnExporterThatRestartsWithAnotherAddressIsNotMissed) {
  redeclare({1, 66, 77, 78});
  for (const std::uint32_t host : {66, 77, 78}) {
    const Descriptor from = socket_at(host);
    Probe probe{.uptime_ms = 100'000 - (1000 * host), .samples = 1000 * host};
    play(probe, 300, &from);
  }
  expect_all_counted();
}

TEST_F(SflowRuns, AnExporterThatChangesItsAddressIsNotMissed) {
  redeclare({1, 66, 77, 78});
  Probe probe{.datagrams = 7000, .uptime_ms = 900'000};
  for (const int stay : {300, 1, 1, 1, 2, 300, 300}) {
    for (const std::uint32_t host : {66, 77, 78}) {
      const Descriptor from = socket_at(host);
      play(probe, stay, &from);
    }
  }
  expect_all_counted();
}

TEST_F(SflowRuns, NorIfTheChangeLosesSomeAndDelaysOthers) {
  redeclare({1, 66, 77, 78});
  const Descriptor old_way = socket_at(66);
  Probe probe{.datagrams = 7000, .uptime_ms = 900'000};
  play(probe, 100, &old_way);
  const Buffer delayed = probe.next();
  probe.next();
  play(probe, 3);
  send(delayed, &old_way);
  play(probe, 3300);
  EXPECT_EQ(meter.counters().missed, 1U);
  EXPECT_THAT(losses(), ElementsAre());
}

TEST_F(SflowRuns, ProbesWithOneNameAreFollowedEachByItself) {
  for (const bool has_own_socket : {true, false}) {
    for (const std::uint32_t older_ms : {600'000, 20'000, has_own_socket ? 300 : 5000}) {
      SCOPED_TRACE(older_ms);
      source.reset();
      source = listen();
      const Descriptor own = socket_at(1);
      const auto first = static_cast<std::uint32_t>(sent);
      Probe young{first, 900'000 + first, first};
      Probe old{first + 5000, young.uptime_ms + older_ms, first + 1'000'000};
      for (int i = 0; i < 150; ++i) {
        play(young, 1);
        play(old, 1, has_own_socket ? &own : nullptr);
      }
      expect_all_counted();
      play(young, 200);
      EXPECT_THAT(losses(), ElementsAre(testing::ContainsRegex("sflow_silent.*had 2 senders")));
      old = {.samples = old.samples};
      play(old, 1, &own);
      expect_all_counted();
    }
  }
}

TEST_F(SflowRuns, AndTheSamplesOfBothHaveTimes) {
  const Time start = Clock::now();
  std::array probes{Probe{180'000, 600'000, 180'000}, Probe{0, 5000, 0}};
  for (std::uint32_t ms = 0; sent < 200;) {
    std::this_thread::sleep_for(1ms);
    const std::uint32_t before = std::exchange(ms, static_cast<std::uint32_t>((Clock::now() - start) / 1ms));
    after(1ms, {probes[0].next(ms - before), probes[1].next(ms - before)});
    sent += 2;
  }
  expect_all_counted();
  EXPECT_GT(std::ranges::count_if(meter.passed(), [](const auto& one) { return one.first != Period{}; }), 100);
}

TEST_F(SflowExport, NamesAnExporterWithNoUptimeUnlessAHoldIsDeclared) {
  source.reset();
  declared.timeout.reset();
  source = listen();
  after(10ms, {sample, sample, sample});
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 30U);
  EXPECT_THAT(meter.passed(), testing::Each(testing::Key(Period{})));
  EXPECT_THAT(troubles_of(*source), ElementsAre(StartsWith("sflow_no_uptime")));
  EXPECT_EQ(source->interval(now), 1s);
}

TEST_F(SflowExport, NamesAnExporterThatSamplesMergedPackets) {
  const auto troubles_after = [&](const Buffer& record, std::uint16_t mtu = Measuring().mtu) {
    source.reset();
    declared.mtu = mtu;
    source = listen();
    after(10ms, {datagram({flow_sample(10, {record})})});
    return troubles_of(*source);
  };
  for (const Buffer& record : {cut_record(56'058, 56'040), cut_record(180'000, 0), ipv4_record(20'000)}) {
    EXPECT_THAT(troubles_after(record), ElementsAre(StartsWith("input_offload")));
  }
  EXPECT_THAT(troubles_after(cut_record(2858, 2840)), ElementsAre(StartsWith("input_offload")));
  EXPECT_THAT(troubles_after(cut_record(9018, 9000)),
              ElementsAre(testing::ContainsRegex("^input_offload: .*raise mtu")));
  EXPECT_THAT(troubles_after(cut_record(9018, 9000), 9000), ElementsAre());
  EXPECT_THAT(troubles_after(cut_record(1518, 65'535)), ElementsAre()) << "only the packet's sender says so";
}

/// A port that samples 2,000 arrivals a second at 1 in 200, and 40,000 departures at 1 in 8,000.
class SflowTwoRates : public SflowExport {
 protected:
  /// True if drops were reported at any time. It sends only `share` of its samples.
  bool reports_drops(bool has_one_pool, double share) {
    std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    bool has_reported = false;
    for (std::uint32_t ms = 0, number = 0; ms < 120'000; ms += 10) {
      for (const auto& [rate, per_ms] : {std::pair(200U, 2U), {8000U, 40U}}) {
        if (std::bernoulli_distribution(share * 10 * per_ms / rate)(random)) {
          const std::uint32_t pool = (ms + 100'000) * (has_one_pool ? 42 : per_ms);
          send(datagram({tagged(1, join({words({++number, 1, rate, pool, 0, 1, 2}), list({header_record(100)})}))}));
        }
      }
      after(10ms);
      has_reported = has_reported || std::ranges::count(source->troubles(), "sflow_drops", &InputTrouble::cause) != 0;
    }
    return has_reported;
  }
};

TEST_F(SflowTwoRates, WithOnePoolShowNoDrops) { EXPECT_FALSE(reports_drops(true, 1)); }
TEST_F(SflowTwoRates, WithAPoolEachShowNoDrops) { EXPECT_FALSE(reports_drops(false, 1)); }
TEST_F(SflowTwoRates, StillShowACap) { EXPECT_TRUE(reports_drops(true, 0.25)); }

TEST_F(SflowSocket, RefusesABadOrBusyAddress) {
  for (const char* text : {"", "6343", "127.0.0.1", "127.0.0.1:70000", "127.0.0.1:0", "localhost:6343", "::1:6343"}) {
    EXPECT_THAT([&] { open_sflow({.listen = text}); }, refuses("expected a numeric address and a port")) << text;
  }
  const auto first = listen();
  EXPECT_THAT([&] { open_sflow(options); }, refuses("already in use"));
}

TEST_F(SflowSocket, CountsWhatPmacctExports) {
  const std::string pmacctd = find_program("pmacctd");
  if (pmacctd.empty()) {
    GTEST_SKIP() << "pmacctd is not installed (Debian: pmacct)";
  }
  const Scratch scratch;
  std::vector<RecordedFrame> frames;
  for (int i = 0; i < 50; ++i) {
    frames.push_back({std::chrono::seconds(1), ipv4_frame("192.0.2.1", 500)});
    frames.push_back({std::chrono::seconds(1), ethernet(0x86DD, join({ip_header("2001:db8::1", 300), Buffer(260)}))});
  }
  // pmacctd sometimes keeps its last few samples for good, so untracked traffic follows to push these out.
  frames.resize(400, {std::chrono::seconds(1), ipv4_frame("203.0.113.1", 500)});
  const auto config =
      scratch.write("pmacctd.conf", fmt::format("pcap_savefile: {}\n"
                                                "plugins: sfprobe\n"
                                                "sfprobe_receiver: {}\n"
                                                "sfprobe_agentip: 127.0.0.1\n"
                                                "pmacctd_ext_sampling_rate: 1000\n",
                                                scratch.write_capture(frames).string(), options.listen));
  const auto source = listen();
  process::Child exporter({pmacctd, "-f", config}, scratch.path("log"));
  EXPECT_TRUE(meter.pull_until(*source, [&] { return meter.counters().matched == 100; }));
  exporter.wait(std::chrono::seconds(10));
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{25'000'000, 50'000}));
  EXPECT_EQ(meter.total("2001:db8::/32"), (Counts{15'000'000, 50'000}));
  EXPECT_EQ(meter.counters().malformed, 0U);
}

}  // namespace
}  // namespace tallycast::detector
