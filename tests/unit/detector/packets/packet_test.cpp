#include "detector/packets/packet.hpp"

#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {
namespace {

Packet parse(const Buffer& frame, Link link = Link::kEthernet) {
  return parse_packet(link, frame, static_cast<std::uint32_t>(frame.size()));
}

std::vector<std::pair<Link, Buffer>> carriers(const Buffer& ip, std::uint16_t type, std::uint16_t ppp_protocol) {
  const Buffer labels = words({0x00010040, 0x00020140});
  return {
      {Link::kEthernet, ethernet(type, ip)},
      {Link::kEthernet, ethernet(0x88A8, join({halves({10, 0x8100, 20, type}), ip}))},
      {Link::kEthernet, ethernet(0x8100, join({halves({10, 0x8847}), labels, ip}))},
      {Link::kEthernet, ethernet(0x8864, join({halves({0x1100, 1, 102, ppp_protocol}), ip}))},
      {Link::kRawIp, ip},
      {Link::kMpls, join({labels, ip})},
      {Link::kLinuxCooked, join({Buffer(14), halves({type}), ip})},
      {Link::kLinuxCooked2, join({halves({type}), Buffer(18), ip})},
      {Link::kBsdLoopback, join({words({2}), ip})},
  };
}

void check_carriers(std::string_view destination, std::uint16_t type, std::uint16_t ppp_protocol) {
  for (const auto& [link, frame] : carriers(ip_header(destination, 100), type, ppp_protocol)) {
    const Packet packet = parse_packet(link, frame, 200);
    EXPECT_EQ(packet.kind, Packet::Kind::kIp);
    EXPECT_EQ(packet.destination, address(destination));
    EXPECT_EQ(packet.ip_bytes, 100U);
    for (auto cut = frame.begin(); cut != frame.end(); ++cut) {
      EXPECT_EQ(parse(Buffer(frame.begin(), cut), link).kind, Packet::Kind::kMalformed);
    }
  }
}

TEST(Packet, FindsIpv4InEveryCarrierUnlessCutShort) { check_carriers("192.0.2.7", 0x0800, 0x0021); }
TEST(Packet, FindsIpv6InEveryCarrierUnlessCutShort) { check_carriers("2001:db8:1::7", 0x86DD, 0x0057); }

TEST(Packet, TellsOtherProtocolsFromDamage) {
  EXPECT_EQ(parse(ethernet(0x0806, Buffer(28))).kind, Packet::Kind::kNotIp);
  EXPECT_EQ(parse(ethernet(0x8847, join({words({0x00020140}), Buffer(40)}))).kind, Packet::Kind::kNotIp);
  EXPECT_EQ(parse(ipv4_frame("192.0.2.7", 19)).kind, Packet::Kind::kMalformed);
  EXPECT_EQ(parse(ethernet(0x0800, ip_header("2001:db8::1", 100))).kind, Packet::Kind::kMalformed);
}

TEST(Packet, FindsIpBehindOtherTagsAndInPseudowires) {
  const Buffer frame = ipv4_frame("192.0.2.7", 100);
  const Buffer typed(frame.begin() + 12, frame.end());
  const Buffer label = words({0x00020140});
  std::vector<Buffer> wrapped{ethernet(0x8926, join({Buffer(4), typed})), ethernet(0x893F, join({Buffer(6), typed})),
                              ethernet(0x88E7, join({Buffer(4), frame})),
                              ethernet(0x8847, join({label, Buffer(4), frame}))};
  // With no control word, the frame's address may begin like anything.
  for (const std::uint8_t first : Buffer{0x00, 0x02, 0x10, 0x45, 0x4C, 0x60, 0xFC}) {
    wrapped.push_back(ethernet(0x8847, join({label, Buffer(12, first), typed})));
  }
  for (const Buffer& bytes : wrapped) {
    EXPECT_EQ(parse(bytes).destination, address("192.0.2.7"));
    EXPECT_EQ(parse(bytes).ip_bytes, 100U);
  }
}

TEST(Packet, APseudowireWhoseAddressBeginsLikeAnIpHeaderCountsForNoStranger) {
  const Buffer label = words({0x00020140});
  for (const Buffer& frame : {ipv4_frame("192.0.2.7", 100), ethernet(0x0806, Buffer(100))}) {
    // The address even states the frame's length.
    const Buffer load = join({halves({0x4500, 114}), Buffer(frame.begin() + 4, frame.end())});
    const Packet packet = parse_packet(Link::kMpls, join({label, load}), 118);
    EXPECT_EQ(packet.kind == Packet::Kind::kIp, frame[13] == 0);
    EXPECT_EQ(packet.destination, frame[13] == 0 ? address("192.0.2.7") : Address{});
  }
}

TEST(Packet, ALabelledPacketThatAlsoReadsAsAPseudowireCountsForItsDestination) {
  const Buffer inner = ip_header("192.0.2.7", 48);
  const Buffer packet =
      join({ip_header("0.48.0.0", 60, 0x08004500), Buffer(inner.begin() + 6, inner.end()), Buffer(28)});
  EXPECT_EQ(parse(join({words({0x00020140}), packet}), Link::kMpls).destination, address("0.48.0.0"));
}

TEST(Packet, AnIpv6LengthDecidesAgainstAPseudowireOnlyIfItFillsTheFrame) {
  // As IPv6, the addresses state 104 bytes, and the inner source begins a routed destination.
  Buffer load = join({halves({0x6487, 0x8812, 64}), Buffer(6, 2), halves({0x86DD}), ip_header("2001:db8::7", 440)});
  load[24] = 0x20;
  const auto destination = [&](std::uint32_t bytes) {
    return parse_packet(Link::kMpls, join({words({0x00020140}), load}), 4 + bytes).destination;
  };
  EXPECT_EQ(destination(454), address("2001:db8::7"));
  EXPECT_NE(destination(104), address("2001:db8::7"));
  EXPECT_EQ(destination(108), destination(104));
}

TEST(Packet, LabelledIpv6CountsInAFrameThatWasCut) {
  for (const char* destination : {"2001:db8::7", "64:ff9b::c000:207"}) {
    const Buffer cut = join({words({0x00020140}), ip_header(destination, 1500), Buffer(60)});
    EXPECT_EQ(parse(cut, Link::kMpls).destination, address(destination));
  }
}

TEST(Packet, ACookedFrameThatKeepsItsInnerTagCountsForItsDestination) {
  for (const std::uint16_t tag : {0x0064, 0x4500}) {
    const Buffer cooked = join({Buffer(14), halves({0x0800, tag, 0x0800}), ip_header("192.0.2.7", 20)});
    EXPECT_EQ(parse(cooked, Link::kLinuxCooked).destination, address("192.0.2.7"));
  }
}

TEST(Packet, AWrappingThatMightHideIpIsNotTakenForChatter) {
  EXPECT_EQ(parse(ethernet(0x88E5, Buffer(100))).kind, Packet::Kind::kMalformed);
  EXPECT_EQ(parse(ethernet(0x8847, join({words({0x00020140}), Buffer(60, 0xAB)}))).kind, Packet::Kind::kMalformed);
}

TEST(Packet, AnAtomicFragmentIsAWholePacket) {
  for (const std::uint16_t more : {0, 1}) {
    const Buffer ip = carrying("2001:db8::1", 44, join({Buffer{17, 0}, halves({more}), Buffer(20)}));
    EXPECT_EQ(transport_of(ip).value().fragment, more == 1);
  }
}

TEST(Packet, AnOffloadedSegmentCountsItsLengthOnTheWire) {
  EXPECT_EQ(parse_packet(Link::kEthernet, ipv4_frame("192.0.2.7", 0), 70'014).ip_bytes, 70'000U);
  const Buffer ipv6 = ethernet(0x86DD, ip_header("2001:db8::1", 40));
  EXPECT_EQ(parse_packet(Link::kEthernet, ipv6, 70'014).ip_bytes, 70'000U);
  EXPECT_EQ(parse_packet(Link::kEthernet, ipv6, 60).ip_bytes, 40U) << "padding is not payload";
}

TEST(Packet, CountsNoMoreThanWasOnTheWire) {
  EXPECT_EQ(parse_packet(Link::kEthernet, ethernet(0x0800, ip_header("192.0.2.7", 65'535)), 64).ip_bytes, 50U);
  EXPECT_EQ(parse_packet(Link::kEthernet, ethernet(0x86DD, ip_header("2001:db8::1", 1500)), 64).ip_bytes, 50U);
}

TEST(Packet, LooksInsideOnlyTheTunnelThatItIsTold) {
  const Buffer frame = ipv4_frame("192.0.2.7", 100);
  const Buffer ip(frame.begin() + 14, frame.end());
  const std::vector<std::tuple<Tunnel, std::uint8_t, Buffer>> wrappings{
      {Tunnel::kErspan, 47, join({halves({0, 0x88BE}), frame})},
      {Tunnel::kErspan, 47, join({halves({0x1000, 0x88BE, 0, 1, 0x1000, 0, 0, 0}), frame})},
      {Tunnel::kErspan, 47, join({halves({0x1000, 0x22EB, 0, 1, 0x2000, 0, 0, 0, 0, 1}), Buffer(8), frame})},
      {Tunnel::kErspan, 47, join({halves({0x1000, 0x22EB, 0, 1, 0x2000, 0, 0, 0, 0, 2U << 10U}), ip})},
      // The mirror cut this one short, and says so.
      {Tunnel::kErspan, 47,
       join({halves({0x1000, 0x88BE, 0, 1, 0x1000, 0x0400, 0, 0}), Buffer(frame.begin(), frame.begin() + 64)})},
      {Tunnel::kGre, 47, join({halves({0xB000, 0x0800}), Buffer(12), ip})},
      {Tunnel::kGre, 47, join({halves({0x2000, 0x6558}), Buffer(4), frame})},
      {Tunnel::kVxlan, 17, join({halves({5000, 4789, 0, 0, 0x0800, 0, 0, 0x100}), frame})},
  };
  for (const auto& [tunnel, protocol, load] : wrappings) {
    for (const char* collector : {"203.0.113.1", "2001:db8::9"}) {
      const Buffer wrapped = carrying(collector, protocol, load);
      const Packet outer = parse(wrapped, Link::kRawIp);
      EXPECT_EQ(tunnel_of(outer.captured), tunnel);
      EXPECT_EQ(inside(tunnel, outer).value().destination, address("192.0.2.7"));
      EXPECT_EQ(inside(tunnel, outer).value().ip_bytes, 100U);
      EXPECT_FALSE(inside(tunnel == Tunnel::kGre ? Tunnel::kErspan : Tunnel::kGre, outer));
    }
  }
  const Buffer liar = carrying("203.0.113.1", 47, join({halves({0, 0x0800}), ip_header("192.0.2.7", 1500)}));
  EXPECT_EQ(inside(Tunnel::kGre, parse(liar, Link::kRawIp)).value().ip_bytes, 20U);
}

Buffer later_fragment(std::string_view destination, std::uint8_t protocol) {
  if (address(destination).family == Family::kIpv6) {
    return carrying(destination, 44, join({Buffer{protocol, 0}, halves({1480}), Buffer(64)}));
  }
  Buffer packet = carrying(destination, protocol, Buffer(60));
  packet[7] = 185;
  return packet;
}

TEST(Unwrapper, AFloodThatLooksLikeTheTunnelCountsForItsVictim) {
  const Buffer udp = halves({5000, 4789, 0, 0});
  const Buffer vxlan = join({udp, halves({0x0800, 0, 0, 0x100})});
  const Buffer erspan = halves({0, 0x88BE});
  const Buffer elsewhere = ipv4_frame("203.0.113.1", 100);
  const std::vector<std::tuple<Tunnel, std::uint8_t, Buffer>> floods{
      {Tunnel::kVxlan, 17, udp},
      {Tunnel::kVxlan, 17, join({udp, Buffer(100)})},
      {Tunnel::kVxlan, 17, join({udp, Buffer(100, 0xFF)})},
      {Tunnel::kVxlan, 17, join({udp, Buffer(8), ipv4_frame("192.0.2.99", 100)})},
      {Tunnel::kVxlan, 17, join({vxlan, Buffer(3)})},
      {Tunnel::kVxlan, 17, join({vxlan, elsewhere})},
      {Tunnel::kGre, 47, join({halves({0, 0x0800}), Buffer(100)})},
      {Tunnel::kGre, 47, join({halves({0, 0x6558}), elsewhere})},
      {Tunnel::kErspan, 47, join({erspan, Buffer(100)})},
      {Tunnel::kErspan, 47, join({erspan, elsewhere})},
      {Tunnel::kErspan, 47, join({erspan, ipv4_frame("192.0.2.99", 100)})},
  };
  Meter meter(table_of("192.0.2.0/24\n2001:db8::/32"));
  for (const auto& [tunnel, protocol, load] : floods) {
    Unwrapper unwrapper({tunnel});
    for (const char* victim : {"192.0.2.7", "2001:db8::7"}) {
      for (const Buffer& sent : {carrying(victim, protocol, load), later_fragment(victim, protocol)}) {
        const Packet counted = unwrapper.unwrap(parse(sent, Link::kRawIp), meter.tally());
        EXPECT_EQ(counted.destination, address(victim));
        EXPECT_EQ(counted.ip_bytes, sent.size());
      }
    }
  }
}

TEST(Unwrapper, MissesNoListedRouterThatMirrorsElsewhere) {
  Meter meter(table_of("192.0.2.0/24"));
  Unwrapper unwrapper(
      {Tunnel::kVxlan, {Prefix::parse("198.51.100.1"), Prefix::parse("198.51.100.2")}, {Prefix::parse("192.0.2.9")}});
  const Buffer copy =
      carrying("192.0.2.9", 17, join({halves({5000, 4789, 0, 0, 0x0800, 0, 0, 0x100}), ipv4_frame("192.0.2.7", 100)}));
  Time now = Clock::now();
  const auto run = [&](bool has_copies) {
    for (int tick = 0; tick < 20; ++tick) {
      unwrapper.begin_pull(now += std::chrono::milliseconds(100));
      if (has_copies) {
        std::ignore = unwrapper.unwrap(parse(copy, Link::kRawIp), meter.tally());
      }
    }
    return unwrapper.silent_end().value_or("");
  };
  EXPECT_EQ(run(false), "any router");
  EXPECT_EQ(run(true), "");
  EXPECT_EQ(run(false), "198.51.100.1");
}

TEST(Unwrapper, NothingThatAMirrorCarriesCountsForItsTrackedCollector) {
  const auto mirrored = [](const Buffer& frame) {
    return carrying("198.51.100.9", 17, join({halves({5000, 4789, 0, 0, 0x0800, 0, 0, 0x100}), frame}));
  };
  Meter meter(table_of("192.0.2.0/24\n198.51.100.0/24"));
  Unwrapper unwrapper({Tunnel::kVxlan, {Prefix::parse("198.51.100.0/24")}, {Prefix::parse("198.51.100.9")}});
  for (const Buffer& sent : {mirrored(ipv4_frame("192.0.2.7", 100)), mirrored(ipv4_frame("203.0.113.1", 100)),
                             mirrored(ethernet(0x0806, Buffer(28))), later_fragment("198.51.100.9", 17)}) {
    meter.tally().count(unwrapper.unwrap(parse(sent, Link::kRawIp), meter.tally()));
  }
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{100, 1}));
  for (std::uint8_t router = 1; router <= 60; ++router) {
    Buffer sent = mirrored(ipv4_frame("203.0.113.1", 100));
    sent[15] = router;
    meter.tally().count(unwrapper.unwrap(parse(sent, Link::kRawIp), meter.tally()));
  }
  EXPECT_EQ(meter.total("198.51.100.0/24"), Counts{});
}

TEST(Unwrapper, OnlyTheNamedEndsMakeACopyThatCanProveABan) {
  const Buffer load = join({halves({0, 0x88BE}), ipv4_frame("192.0.2.7", 100)});
  Meter meter(table_of("192.0.2.0/24"));
  const auto counted = [&](const Mirror& mirror) {
    const Buffer sent = carrying("203.0.113.1", 47, load);
    meter.tally().count(Unwrapper(mirror).unwrap(parse(sent, Link::kRawIp), meter.tally()));
    const Sample& sample = *meter.tally().sampler().latest();
    return std::pair(sample.destination().to_string(), sample.since != Time{});
  };
  const std::vector from{Prefix::parse("198.51.100.1")};
  const std::vector to{Prefix::parse("203.0.113.1")};
  EXPECT_THAT(counted({Tunnel::kErspan, from, to}), testing::Pair("192.0.2.7", true));
  EXPECT_THAT(counted({Tunnel::kErspan}), testing::Pair("192.0.2.7", false));
  EXPECT_THAT(counted({Tunnel::kErspan, to, to}), testing::Pair("203.0.113.1", true));
  EXPECT_THAT(counted({Tunnel::kErspan, from, from}), testing::Pair("203.0.113.1", true));
}

TEST(Sampler, KeepsAnUnbiasedSampleOfASuddenFloodInBoundedRoom) {
  using std::chrono::milliseconds;
  Meter meter(table_of("192.0.2.0/24\n198.51.100.0/24"));
  PacketSampler& sampler = meter.tally().sampler();
  const std::array frames{ipv4_frame("192.0.2.7", 100), ipv4_frame("198.51.100.7", 100)};
  const Time start = Clock::now();
  for (int tick = 0; tick <= 100; ++tick) {
    for (int i = 0; tick > 50 && i < 20'000; ++i) {
      meter.tally().count(parse(frames.at(i % 4 == 0 ? 1 : 0)));
    }
    meter.tally().flush();
    sampler.end_tick(start + milliseconds(10 * tick), start + milliseconds(10 * tick));
  }
  std::array<double, 2> packets{};
  int samples = 0;
  const PacketSampler::Range kept = sampler.visit(start + milliseconds(400), [&](const Sample& sample) {
    packets.at(raw(sample.key)) += static_cast<double>(sample.packets);
    ++samples;
  });
  EXPECT_LT(kept.after, start + milliseconds(400));
  EXPECT_NEAR(packets[0], 750'000, 60'000);
  EXPECT_NEAR(packets[1], 250'000, 35'000);
  EXPECT_LT(samples, 17'000);
}

TEST(Tally, AccountsForEveryFrame) {
  Meter meter(table_of("192.0.0.0/22\n192.0.2.7\n2001:db8::/32"));
  for (int round = 0; round < 50; ++round) {
    for (const Buffer& frame :
         {ipv4_frame("192.0.2.7", 100), ipv4_frame("192.0.2.8", 200), ipv4_frame("10.0.0.1", 30),
          ethernet(0x86DD, carrying("2001:db8::1", 17, Buffer(260))), ethernet(0x0806, {}), Buffer(3)}) {
      meter.tally().count(parse(frame));
    }
  }
  EXPECT_EQ(meter.total("192.0.2.7"), (Counts{5000, 50}));
  EXPECT_EQ(meter.total("192.0.0.0/22"), (Counts{10'000, 50}));
  EXPECT_EQ(meter.total("2001:db8::/32"), (Counts{15'000, 50}));
  std::map<std::string_view, std::uint64_t> metrics;
  for (const Metric& metric : meter.counters().metrics()) {
    metrics[metric.name] = metric.value;
  }
  using testing::Pair;
  EXPECT_THAT(metrics, testing::IsSupersetOf({Pair("traffic_matched", 150U), Pair("traffic_unmatched", 50U),
                                              Pair("traffic_unmatched_bytes", 1500U), Pair("traffic_not_ip", 50U),
                                              Pair("traffic_malformed", 50U)}));
}

TEST(Tally, ANewTableAppliesOnlyToLaterPackets) {
  const PrefixTable before = table_of("192.0.2.0/24", 1);
  const PrefixTable after = before.with_changes(std::vector{adding("192.0.2.7")});
  Meter meter(after);
  meter.tally().replace(Matcher(before));
  meter.tally().count(parse(ipv4_frame("192.0.2.7", 100)));
  meter.tally().replace(Matcher(after));
  meter.tally().count(parse(ipv4_frame("192.0.2.7", 200)));
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{100, 1}));
  EXPECT_EQ(meter.total("192.0.2.7"), (Counts{200, 1}));
}

}  // namespace
}  // namespace tallycast::detector
