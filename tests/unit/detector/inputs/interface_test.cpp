#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>

#include "detector/inputs/interface_claim.hpp"
#include "unit/detector/inputs/on_veth.hpp"

namespace tallycast::detector {
namespace {

class Interface : public OnVeth, public testing::WithParamInterface<CaptureWay> {
 protected:
  void SetUp() override {
    OnVeth::SetUp();
    if (!IsSkipped()) {
      source = open("near");
    }
  }

  static std::unique_ptr<Source> open(const std::string& name, const Mirror& inside = {}) {
    return open_interface(name, inside, false, {}, GetParam());
  }

  std::unique_ptr<Source> source;
};

TEST_P(Interface, CountsOnlyWhatArrivesAfterTheFirstPull) {
  send("far", ipv4_frame("192.0.2.1", 999), 5);
  source->pull(Clock::now(), meter.tally());
  send("near", ipv4_frame("192.0.2.1", 999), 7);
  send("far", ipv4_frame("192.0.2.1", 1000), 10);
  send("far", ethernet(0x8100, join({halves({10, 0x86DD}), ip_header("2001:db8::1", 40)})), 3);
  ASSERT_TRUE(meter.pull_until(*source, [&] { return meter.total("2001:db8::/32") == Counts{120, 3}; }));
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{10'000, 10}));
  EXPECT_EQ(meter.counters().skipped, 5U);
  EXPECT_EQ(meter.counters().dropped, 0U);
}

TEST_P(Interface, CountsWhatTheRingDrops) {
  constexpr std::uint64_t kSent = 600'000;
  source->pull(Clock::now(), meter.tally());
  send("far", ipv4_frame("192.0.2.1", 20), kSent);
  source->pull(Clock::now() + std::chrono::milliseconds(100), meter.tally());
  EXPECT_GT(meter.counters().dropped, 0U);
  EXPECT_EQ(meter.counters().matched + meter.counters().dropped, kSent) << "one pull empties the ring";
  EXPECT_THAT(troubles_of(*source), testing::ElementsAre(testing::StartsWith("input_drops")));
}

TEST_P(Interface, DeparturesTakeNoRoomInTheRing) {
  source->pull(Clock::now(), meter.tally());
  for (int round = 0; round < 30; ++round) {
    send("far", ipv4_frame("192.0.2.1", 20), 1000);
    send("near", ipv4_frame("192.0.2.1", 21), 9000);
  }
  source->pull(Clock::now() + std::chrono::milliseconds(100), meter.tally());
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{600'000, 30'000}));
  EXPECT_EQ(meter.counters().dropped, 0U);
}

TEST_P(Interface, GoesRoundTheRing) {
  source->pull(Clock::now(), meter.tally());
  for (std::uint64_t sent = 90'000; sent <= 360'000; sent += 90'000) {
    send("far", ipv4_frame("192.0.2.1", 20), 90'000);
    ASSERT_TRUE(meter.pull_until(*source, [&] { return meter.total("192.0.2.0/24").packets == sent; }));
  }
}

TEST_P(Interface, ReadsOneWithNoLinkHeader) {
  const Descriptor tun(::open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  ifreq request{.ifr_ifrn = {"bare"}};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (tun.fd() < 0 || ::ioctl(tun.fd(), TUNSETIFF, &request) != 0) {
    GTEST_SKIP() << "the kernel has no tun";
  }
  ASSERT_TRUE(ip({"set", "bare", "addrgenmode", "none"}) && ip({"set", "bare", "up"}));
  source = open("bare");
  source->pull(Clock::now(), meter.tally());
  for (const Buffer& packet :
       {carrying("192.0.2.1", 17, Buffer(980)), join({ip_header("2001:db8::1", 540), Buffer(500)})}) {
    ASSERT_GT(::write(tun.fd(), packet.data(), packet.size()), 0);
  }
  EXPECT_TRUE(meter.pull_until(*source, [&] { return meter.total("2001:db8::/32") == Counts{540, 1}; }));
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{1000, 1}));
}

TEST_F(OnVeth, AGuestsMergedPacketsCountSinglyEvenIfXdpIsAskedFor) {
  const Descriptor guest(::open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  ifreq request{.ifr_ifrn = {"guest"}};
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (guest.fd() < 0 || ::ioctl(guest.fd(), TUNSETIFF, &request) != 0) {
    GTEST_SKIP() << "the kernel has no tun";
  }
  ASSERT_TRUE(ip({"set", "guest", "addrgenmode", "none"}) && ip({"set", "guest", "up"}));
  const auto source = open_interface("guest", {}, false, {}, CaptureWay::kXdp);
  source->pull(Clock::now(), meter.tally());
  // The offload header asks for TCP segments of 20 bytes.
  const Buffer merged = join({{1, 1, 54, 0, 20, 0, 34, 0, 16, 0},
                              {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 8, 0},
                              carrying("192.0.2.1", 6, join({Buffer(12), {0x50}, Buffer(7 + (50 * 20))}))});
  ASSERT_GT(::write(guest.fd(), merged.data(), merged.size()), 0);
  EXPECT_TRUE(meter.pull_until(*source, [&] { return meter.total("192.0.2.0/24").packets != 0; }));
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, 50U);
}

TEST_P(Interface, GoesByALongAlternativeNameAndIsStillOneInterface) {
  const std::string name = "mirror-of-the-border-router";
  ASSERT_TRUE(ip({"property", "add", "dev", "near", "altname", name}));
  source = open(name);
  source->pull(Clock::now(), meter.tally());
  send("far", ipv4_frame("192.0.2.1", 1000), 10);
  source->tend();
  EXPECT_TRUE(meter.pull_until(*source, [&] { return meter.total("192.0.2.0/24") == Counts{10'000, 10}; }));
  EXPECT_FALSE(source->lost());
  EXPECT_NE(overlap_among(std::vector<std::string>{name, "near"}), "");
  Descriptor claim;
  Descriptor rival;
  take_interface("cluster", name, claim, [](bool) {});
  EXPECT_THAT([&] { take_interface("cluster", "near", rival, [](bool) {}); }, refuses("still reads near"));
  ASSERT_TRUE(ip({"set", "far", "down"}));
  EXPECT_TRUE(meter.pull_until(*source, [&] {
    return testing::Value(troubles_of(*source), testing::Contains(testing::StartsWith("input_no_carrier")));
  }));
  EXPECT_THAT([&] { open(name + "-2"); }, refuses("No such device"));
}

TEST_P(Interface, CountsWhatThePortDropsButNotWhatOnlyTheHostHasNoUseFor) {
  ASSERT_TRUE(ip({"set", "far", "mtu", "9000"}));
  Time now = Clock::now();
  source->pull(now, meter.tally());
  const auto run = [&](std::uint64_t too_large) {
    const std::uint64_t matched = meter.counters().matched + 200;
    send("far", ipv4_frame("192.0.2.1", 4000), too_large);
    send("far", ethernet(0x8100, join({halves({10, 0x8847, 1, 0x0140}), ip_header("192.0.2.1", 20)})), 100);
    send("far", ethernet(0x88A8, join({halves({10, 0x8100, 11, 0x0800}), ip_header("192.0.2.1", 20)})), 100);
    source->tend();
    EXPECT_TRUE(meter.pull_until(*source, [&] { return meter.counters().matched == matched; }));
    source->tend();
    source->pull(now += std::chrono::seconds(1), meter.tally());
    return meter.counters().dropped;
  };
  EXPECT_EQ(run(0), 0U);
  EXPECT_EQ(run(3), 3U);
  EXPECT_THAT(troubles_of(*source), testing::Contains(testing::ContainsRegex("^input_drops.*MTU")));
}

TEST_P(Interface, CountsWhatAPortBelowItDrops) {
  if (!ip({"add", "top", "type", "bridge", "mcast_snooping", "0"})) {
    GTEST_SKIP() << "the kernel has no bridge";
  }
  ASSERT_TRUE(ip({"set", "top", "addrgenmode", "none"}) && ip({"set", "top", "up"}));
  ASSERT_TRUE(ip({"set", "near", "master", "top"}) && ip({"set", "far", "mtu", "9000"}));
  source = open("top");
  source->pull(Clock::now(), meter.tally());
  send("far", ipv4_frame("192.0.2.1", 4000), 50);
  source->tend();
  EXPECT_TRUE(meter.pull_until(*source, [&] { return meter.counters().dropped == 50; }));
}

TEST_P(Interface, FramesThatOnlyTheCaptureTakesHideNoDrops) {
  ASSERT_TRUE(ip({"set", "far", "mtu", "9000"}));
  source->pull(Clock::now(), meter.tally());
  send("far", ethernet(0x0806, Buffer(46)), 100);
  send("far", ethernet(0x88CC, Buffer(46)), 100);
  send("far", ipv4_frame("192.0.2.1", 4000), 3);
  source->tend();
  source->pull(Clock::now() + std::chrono::seconds(1), meter.tally());
  EXPECT_EQ(meter.counters().dropped, 3U);
}

TEST_P(Interface, AHookOnThePortMakesNoDropsOfFramesThatWereCaptured) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread runs.
  if (std::system("tc qdisc add dev near ingress && tc filter add dev near ingress u32 match ip dst 203.0.113.1") !=
      0) {
    GTEST_SKIP() << "needs tc's filters";
  }
  ASSERT_TRUE(ip({"set", "far", "mtu", "9000"}));
  source->pull(Clock::now(), meter.tally());
  send("far", ethernet(0x8863, Buffer(46)), 100);
  send("far", ipv4_frame("192.0.2.1", 4000), 3);
  source->tend();
  source->pull(Clock::now() + std::chrono::seconds(1), meter.tally());
  EXPECT_EQ(meter.counters().dropped, 3U);
}

/// There is a bridge too, `top`, with no ports.
class Bridge : public Interface {
 protected:
  void SetUp() override {
    Interface::SetUp();
    if (IsSkipped() || !ip({"add", "top", "type", "bridge", "mcast_snooping", "0"})) {
      GTEST_SKIP() << "needs a bridge";
    }
    ASSERT_TRUE(ip({"set", "top", "addrgenmode", "none"}) && ip({"set", "top", "up"}));
  }

  /// A bridge may test an IPv4 header's checksum.
  Buffer frame = ethernet(0x86DD, join({ip_header("2001:db8::1", 60), Buffer(20)}));
};

TEST_P(Bridge, CountsASingleDropOfAPortButNotTheChatterThatItsHostHasNoUseFor) {
  ASSERT_TRUE(ip({"set", "far", "mtu", "9000"}));
  ASSERT_TRUE(ip({"add", "link", "near", "name", "side", "type", "macvlan"}));
  ASSERT_TRUE(ip({"set", "side", "addrgenmode", "none"}) && ip({"set", "side", "up"}));
  const auto new_drops = [&](const char* upper) {
    source = open(upper);
    source->pull(Clock::now(), meter.tally());
    send("far", ethernet(0x88CC, Buffer(46)), 100);
    send("far", ipv4_frame("192.0.2.1", 4000), 1);
    source->tend();
    source->pull(Clock::now() + std::chrono::seconds(1), meter.tally());
    return std::exchange(meter.tally().counters().dropped, 0);
  };
  EXPECT_EQ(new_drops("side"), 1U);
  ASSERT_TRUE(ip({"delete", "side"}) && ip({"set", "near", "master", "top"}));
  EXPECT_EQ(new_drops("top"), 1U);
}

TEST_P(Bridge, NamesAPortThatHasNoCarrierWhileAnotherHasOne) {
  ASSERT_TRUE(ip({"add", "second", "type", "veth", "peer", "name", "other"}));
  for (const char* name : {"second", "other"}) {
    ASSERT_TRUE(ip({"set", name, "addrgenmode", "none"}) && ip({"set", name, "up"}));
  }
  ASSERT_TRUE(ip({"set", "near", "master", "top"}) && ip({"set", "second", "master", "top"}));
  source = open("top");
  source->pull(Clock::now(), meter.tally());
  const auto comes_to_say = [&](const char* words) {
    return eventually([&] {
      source->tend();
      return testing::Value(troubles_of(*source), testing::Contains(testing::HasSubstr(words)));
    });
  };
  ASSERT_TRUE(ip({"set", "far", "down"}));
  ASSERT_TRUE(comes_to_say("near has no carrier"));
  ASSERT_TRUE(ip({"set", "far", "up"}));
  EXPECT_TRUE(comes_to_say("has just been down"));
}

TEST_P(Interface, ResumesAfterTheLinkWasDown) {
  ASSERT_TRUE(ip({"set", "near", "down"}));
  source->pull(Clock::now(), meter.tally());
  EXPECT_THAT(troubles_of(*source),
              testing::ElementsAre(testing::StartsWith("input_down: The interface near is down")));
  ASSERT_TRUE(ip({"set", "near", "up"}));
  EXPECT_TRUE(meter.pull_until(*source, [&] {
    send("far", ipv4_frame("192.0.2.1", 20), 1);
    return meter.counters().matched > 0;
  }));
  EXPECT_TRUE(eventually([&] { return source->troubles().empty(); }));
}

TEST_P(Interface, SaysThatItWasDownOrHadNoCarrierBetweenTwoLooks) {
  for (const char* end : {"near", "far"}) {
    source = open("near");
    source->pull(Clock::now(), meter.tally());
    ASSERT_TRUE(eventually([&] { return source->troubles().empty(); }));
    ASSERT_TRUE(ip({"set", end, "down"}) && ip({"set", end, "up"}));
    source->tend();
    EXPECT_TRUE(eventually([&] {
      return testing::Value(troubles_of(*source), testing::Contains(testing::HasSubstr("has just been down")));
    })) << end;
    send("far", ipv4_frame("192.0.2.1", 20), 1);
    source->pull(Clock::now() + std::chrono::seconds(4), meter.tally());
    EXPECT_THAT(troubles_of(*source), testing::ElementsAre());
  }
}

TEST_P(Interface, NamesARouterWhoseCopiesStopThoughOtherTrackedTrafficComes) {
  source = open("near", {Tunnel::kErspan, {Prefix::parse("198.51.100.1")}, {Prefix::parse("192.0.2.9")}});
  const Buffer inner = ipv4_frame("192.0.2.1", 100);
  const Buffer copy = carrying("192.0.2.9", 47, join({halves({0x1000, 0x88BE, 0, 1, 0x1000, 0, 0, 0}), inner}));
  Time now = Clock::now();
  const auto run = [&](int copies) {
    for (int tick = 0; tick < 20; ++tick) {
      send("far", ethernet(0x0800, copy), copies);
      send("far", ipv4_frame("192.0.2.9", 100), 1);
      source->pull(now += std::chrono::milliseconds(100), meter.tally());
    }
    return testing::Value(troubles_of(*source), testing::Contains(testing::HasSubstr("No copies from 198.51.100.1")));
  };
  ASSERT_TRUE(eventually([&] { return source->troubles().empty(); }));
  EXPECT_TRUE(run(0)) << "none has ever come";
  EXPECT_FALSE(run(1));
  EXPECT_TRUE(run(0));
  EXPECT_FALSE(run(1));
}

TEST_P(Interface, TellsASilentLinkFromOneWithNoCarrier) {
  const Time start = Clock::now();
  source->pull(start, meter.tally());
  ASSERT_TRUE(eventually([&] { return source->troubles().empty(); }));
  source->pull(start + std::chrono::seconds(2), meter.tally());
  EXPECT_THAT(troubles_of(*source), testing::ElementsAre(testing::StartsWith("input_silent")));
  ASSERT_TRUE(ip({"set", "far", "down"}));
  EXPECT_TRUE(eventually([&] { return source->troubles().at(0).cause == "input_no_carrier"; }));
}

TEST_P(Interface, IsSilentAfterItsStatedTimeHoweverQuietItUsuallyIs) {
  Time now = Clock::now();
  source->pull(now, meter.tally());
  ASSERT_TRUE(eventually([&] { return source->troubles().empty(); }));
  for (std::uint64_t sent = 1; sent <= 20; ++sent) {
    now += std::chrono::seconds(1);
    send("far", ipv4_frame("192.0.2.1", 100), 1);
    ASSERT_TRUE(eventually([&] {
      source->pull(now, meter.tally());
      return meter.counters().matched == sent;
    }));
  }
  const auto troubles_after = [&](int seconds) {
    source->pull(now + std::chrono::seconds(seconds), meter.tally());
    return troubles_of(*source);
  };
  EXPECT_THAT(troubles_after(2), testing::ElementsAre(testing::StartsWith("input_silent")));
  source->set_silent_after(std::chrono::minutes(5));
  EXPECT_THAT(troubles_after(300), testing::IsEmpty());
  EXPECT_THAT(troubles_after(301), testing::ElementsAre(testing::StartsWith("input_silent")));
}

TEST_P(Interface, SaysWhenFramesAreFarOverItsMtu) {
  ASSERT_TRUE(ip({"set", "near", "mtu", "9000"}));
  ASSERT_TRUE(ip({"set", "far", "mtu", "9000"}));
  source->pull(Clock::now(), meter.tally());
  send("far", ipv4_frame("192.0.2.1", 8000), 1);
  source->pull(Clock::now(), meter.tally());
  EXPECT_THAT(troubles_of(*source), testing::Not(testing::Contains(testing::StartsWith("input_offload"))));
  // A frame that is already in the ring stands in for segments that the card has merged.
  send("far", ipv4_frame("192.0.2.1", 8000), 1);
  ASSERT_TRUE(ip({"set", "near", "mtu", "1500"}));
  source->pull(Clock::now(), meter.tally());
  EXPECT_THAT(troubles_of(*source), testing::Contains(testing::StartsWith("input_offload")));
}

TEST_P(Interface, TurnsReceiveOffloadOffAndSaysWhenItIsOn) {
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_value value{ETHTOOL_SGRO, 1};
  ifreq request{.ifr_ifrn = {"near"}};
  request.ifr_data = reinterpret_cast<char*>(&value);
  ASSERT_EQ(::ioctl(socket.fd(), SIOCETHTOOL, &request), 0);
  source->tend();
  EXPECT_THAT(troubles_of(*source), testing::Contains(testing::StartsWith("input_offload")));

  source = open("near");
  value.cmd = ETHTOOL_GGRO;
  ASSERT_EQ(::ioctl(socket.fd(), SIOCETHTOOL, &request), 0);
  EXPECT_EQ(value.data, 0U);
  EXPECT_THAT(troubles_of(*source), testing::Not(testing::Contains(testing::StartsWith("input_offload"))));
}

TEST_P(Interface, TurnsReceiveOffloadOffAtThePortsBelowIt) {
  if (!ip({"add", "top", "type", "bridge"}) || !ip({"set", "near", "master", "top"}) || !ip({"set", "top", "up"})) {
    GTEST_SKIP() << "the kernel has no bridge";
  }
  source = open("top");
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_value value{ETHTOOL_SGRO, 1};
  ifreq request{.ifr_ifrn = {"near"}};
  request.ifr_data = reinterpret_cast<char*>(&value);
  ASSERT_EQ(::ioctl(socket.fd(), SIOCETHTOOL, &request), 0);
  source->tend();
  EXPECT_THAT(troubles_of(*source), testing::Contains(testing::StartsWith("input_offload: The interface near")));
  EXPECT_THAT(troubles_of(*open("top")), testing::Not(testing::Contains(testing::StartsWith("input_offload"))));
}

TEST_P(Interface, APortsOwnChatterDoesNotPassForItsMirror) {
  Time now = Clock::now();
  for (int tick = 0; tick < 100; ++tick) {
    send("far", ipv4_frame("192.0.2.1", 100), 1);
    source->pull(now += std::chrono::milliseconds(1), meter.tally());
  }
  for (int second = 1; second < 60; ++second) {
    send("far", ethernet(0x0026, Buffer(46)), second % 2);
    send("far", ipv4_frame("203.0.113.1", 64), second % 10 == 0 ? 1 : 0);
    source->pull(now += std::chrono::seconds(1), meter.tally());
    EXPECT_EQ(troubles_of(*source).empty(), second < 2) << second;
  }
}

TEST_P(Interface, IsLostWhenAnotherTakesItsName) {
  ASSERT_TRUE(ip({"set", "near", "down"}) && ip({"set", "near", "name", "spare", "up"}));
  ASSERT_TRUE(ip({"add", "near", "type", "veth", "peer", "name", "other"}));
  source->tend();
  EXPECT_TRUE(source->lost());
  EXPECT_THAT(troubles_of(*source), testing::Contains(testing::StartsWith("input_down")));
}

TEST_P(Interface, SaysWhenNothingThatArrivesIsIp) {
  const Time start = Clock::now();
  for (int tick = 0; tick < 40; ++tick) {
    send("far", ethernet(0x88E5, Buffer(100)), 1);
    source->pull(start + std::chrono::milliseconds(50 * tick), meter.tally());
  }
  EXPECT_THAT(troubles_of(*source), testing::Contains(testing::StartsWith("input_unreadable")));
}

TEST_P(Interface, DatesABacklogByWhenItArrived) {
  source->pull(Clock::now(), meter.tally());
  const Time before = Clock::now();
  send("far", ipv4_frame("192.0.2.1", 20), 1);
  const Time after = Clock::now();
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  source->pull(Clock::now(), meter.tally());
  ASSERT_EQ(meter.total("192.0.2.0/24").packets, 1U);
  EXPECT_GT(meter.passed().at(0).first.to, before - std::chrono::milliseconds(1));
  EXPECT_LT(meter.passed().at(0).first.to, after + std::chrono::milliseconds(50));
}

TEST_P(Interface, OverlapsWithWhatIsStackedOnIt) {
  using Names = std::vector<std::string>;
  if (!ip({"add", "link", "near", "name", "middle", "type", "macvlan"}) || !ip({"add", "top", "type", "bridge"})) {
    GTEST_SKIP() << "the kernel has no macvlan or no bridge";
  }
  EXPECT_EQ(overlap_among(Names{"near", "far", "top", "absent", "gone"}), "");
  ASSERT_TRUE(ip({"set", "middle", "master", "top"}));
  EXPECT_THAT(overlap_among(Names{"top", "near"}), testing::StartsWith("top receives the packets of near"));
  EXPECT_EQ(overlap_among(Names{"top", "far"}), "");
}

TEST_P(Interface, SaysWhenItIsGone) {
  ASSERT_TRUE(ip({"delete", "near"}));
  ASSERT_TRUE(meter.pull_until(*source, [&] { return source->lost(); }));
  EXPECT_THAT(troubles_of(*source), testing::ElementsAre(testing::HasSubstr("disappeared")));
  EXPECT_THAT([] { open("near"); }, refuses("\"near\": No such device"));
}

std::string name_of_way(const testing::TestParamInfo<CaptureWay>& info) {
  return std::string(kCaptureWayNames.at(raw(info.param)));
}

INSTANTIATE_TEST_SUITE_P(By, Interface, testing::Values(CaptureWay::kAuto, CaptureWay::kRing), name_of_way);
INSTANTIATE_TEST_SUITE_P(By, Bridge, testing::Values(CaptureWay::kAuto, CaptureWay::kRing), name_of_way);

}  // namespace
}  // namespace tallycast::detector
