// The program in the kernel, at each of its hooks, against the parser in the replica.
#include <linux/capability.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <random>
#include <thread>

#include "detector/inputs/links.hpp"
#include "detector/packets/drop_writer.hpp"
#include "detector/packets/frame_ring.hpp"
#include "detector/packets/record_buffers.hpp"
#include "unit/detector/inputs/on_veth.hpp"

namespace tallycast::detector {
namespace {

DropTable table_for_a_second(std::vector<DropRule> rules, std::vector<Prefix> spared = {}) {
  return {std::move(rules), std::move(spared), Clock::now() + DropTable::kLongestLife};
}

/// Frames in every wrapping and with every kind of header, to a few addresses and ports.
class FrameMaker {
 public:
  explicit FrameMaker(unsigned seed) : random_(seed) {}

  std::uint16_t below(unsigned bound) { return static_cast<std::uint16_t>(random_() % bound); }

  Prefix prefix() {
    const Address to = destination(below(2) == 0);
    return {to, below(20) == 0 ? 0 : to.width() - below(7)};
  }

  DropRule rule(std::uint32_t id) {
    DropRule rule{.id = id, .to = prefix(), .pass = below(8) == 0 ? 1.0 : 0.0, .is_dry = below(5) == 0};
    for (int left = below(3); left > 0; --left) {
      rule.except.push_back(prefix());
    }
    switch (below(7)) {
      case 0:
        rule.match = {.protocol = 17, .source_ports = {53, 55}};
        break;
      case 1:
        rule.match = {.protocol = 6, .destination_ports = {54}};
        break;
      case 2:
        rule.match = {.protocol = 6, .tcp_flags = 2};
        break;
      case 3:
        rule.match = {.fragment = below(2) == 0};
        break;
      case 4:
        rule.match = {.protocol = 1};
        break;
      default:
        break;
    }
    return rule;
  }

  Buffer frame() {
    const bool is_ipv4 = below(2) == 0;
    const Buffer packet = is_ipv4 ? ipv4() : ipv6(below(2) * below(4), 16);
    const std::uint16_t type = is_ipv4 ? 0x0800 : 0x86DD;
    switch (below(6)) {
      case 0:
        return ethernet(0x8100, join({halves({10, type}), packet}));
      case 1:
        return ethernet(0x88A8, join({halves({10, 0x8100, 11, type}), packet}));
      case 2:
        return ethernet(0x8864,
                        join({halves({0x1100, 1, 0, static_cast<std::uint16_t>(is_ipv4 ? 0x21 : 0x57)}), packet}));
      case 3:
        return ethernet(0x8847, join({halves({1, 0x0040, 1, 0x0140}), packet}));
      default:
        return ethernet(type, packet);
    }
  }

  /// A frame behind any of the headers that are looked through, however rare or many.
  Buffer wrapped_frame() {
    Buffer bytes = below(8) == 0 ? ethernet(0x86DD, ipv6(9 + below(60), 1)) : frame();
    const auto insert = [&bytes](const Buffer& header) {
      bytes.insert(bytes.begin() + 12, header.begin(), header.end());
    };
    if (below(2) == 0) {
      // The address of a pseudowire's frame may begin like an IP header.
      bytes[0] = std::array<std::uint8_t, 4>{0x02, 0x22, 0x46, 0x62}.at(below(4));
      bytes = ethernet(0x8847, join({halves({1, 0x0140}), Buffer(std::size_t{4} * below(2)), bytes}));
      for (int left = below(2) * below(12); left > 0; --left) {
        bytes.insert(bytes.begin() + 14, {0, 1, 0, 0x40});
      }
    }
    constexpr auto kTags = std::to_array<std::pair<std::uint16_t, std::size_t>>(
        {{0x8100, 2}, {0x9100, 2}, {0x8926, 4}, {0x893F, 6}, {0x8909, 6}, {0x88E7, 16}});
    for (int left = below(7); left > 0; --left) {
      const auto [type, size] = kTags.at(below(kTags.size()));
      insert(join({halves({type}), Buffer(size, 2)}));
    }
    return bytes;
  }

  /// Any of its first bytes may be wrong, and it may end anywhere.
  Buffer damaged_frame() {
    Buffer bytes = below(2) == 0 ? frame() : wrapped_frame();
    for (int left = below(4); left > 0; --left) {
      bytes[12 + below(std::min<unsigned>(bytes.size() - 12, 60))] = static_cast<std::uint8_t>(random_());
    }
    bytes.resize(below(4) == 0 ? 22 + below(bytes.size() - 21) : bytes.size());
    return bytes;
  }

 private:
  Address destination(bool is_ipv4) {
    return is_ipv4 ? Address::ipv4(0xC000'0200U + below(64)) : Address::ipv6(0x2001'0DB8'0000'0000, below(64));
  }
  std::uint8_t protocol() { return std::array<std::uint8_t, 3>{1, 6, 17}.at(below(3)); }
  Buffer transport() {
    const auto some = [this](unsigned first, unsigned choices) {
      return static_cast<std::uint16_t>(first + below(choices));
    };
    return join({halves({some(53, 3), some(53, 3), 0, 0, 0, 0, some(0x5000, 4)}), Buffer(6 + below(2) * 600)});
  }

  Buffer ipv4() {
    const std::size_t options = below(4) == 0 ? 40 : 0;
    const Buffer load = join({Buffer(options), transport()});
    Buffer header = ip_header(destination(true).to_string(), static_cast<std::uint16_t>(20 + load.size()));
    header[0] = static_cast<std::uint8_t>(0x45 + (options / 4));
    header[6] = std::array<std::uint8_t, 4>{0, 0x40, 0x20, 0x01}.at(below(4));
    header[9] = protocol();
    header[10] = header[11] = 0;
    std::uint32_t sum = 0;
    for (std::size_t at = 0; at < header.size(); at += 2) {
      sum += u16_at(header, at);
    }
    std::ranges::copy(halves({static_cast<std::uint16_t>(0xFFFF - (sum % 0xFFFF))}), &header[10]);
    return join({header, load});
  }

  /// Each extension has up to so many words of 8 bytes.
  Buffer ipv6(int extensions, unsigned words) {
    std::uint8_t next = protocol();
    Buffer load = transport();
    for (int left = extensions; left > 0; --left) {
      const bool is_fragment = below(3) == 0;
      Buffer extension(is_fragment ? 8 : 8 * (1 + below(words)));
      extension[0] = std::exchange(next, is_fragment ? 44 : 60);
      extension[1] = static_cast<std::uint8_t>((extension.size() / 8) - 1);
      extension[3] = is_fragment ? std::array<std::uint8_t, 3>{0, 1, 16}.at(below(3)) : 0;
      load = join({extension, load});
    }
    Buffer header = ip_header(destination(false).to_string(), static_cast<std::uint16_t>(40 + load.size()));
    header[6] = next;
    return join({header, load});
  }

  std::mt19937 random_;
};

/// The ids of the rules that police the frame, where each passes all or nothing. The one that decides is first.
std::vector<std::uint32_t> rules_for(const DropTable& table, const Buffer& frame) {
  const Packet packet = parse_packet(Link::kEthernet, frame, frame.size());
  const auto holds = [&](const Prefix& prefix) { return prefix.contains(packet.destination); };
  std::vector<std::uint32_t> ids;
  for (const DropRule& rule : table.rules) {
    if (packet.kind == Packet::Kind::kIp && rule.pass == 0 && holds(rule.to) &&
        std::ranges::none_of(rule.except, holds) && std::ranges::none_of(table.spared, holds) &&
        rule.match.fit(MatchedFields::of(packet)) == KindFit::kSure) {
      ids.push_back(rule.id);
    }
  }
  std::ranges::stable_partition(ids, [&](std::uint32_t id) { return !table.rules[id].is_dry; });
  return ids;
}

class KernelProgram : public OnVeth, public testing::WithParamInterface<Hook> {
 protected:
  void SetUp() override {
    OnVeth::SetUp();
    if (IsSkipped()) {
      return;
    }
    buffers = attach();
    // Only what the program has passed is offered to a protocol, or forwarded by a bridge.
    ASSERT_TRUE(ip({"add", "top", "type", "bridge", "mcast_snooping", "0"}) && ip({"set", "near", "master", "top"}));
    ASSERT_TRUE(ip({"set", "top", "addrgenmode", "none"}) && ip({"set", "top", "up"}));
    behind = std::make_unique<TappedPort>("top", interface_index("top"));
    passed = std::make_unique<FrameRings>(*behind, Tunnel::kNone);
    // A bridge begins to forward a moment after its port is up.
    ASSERT_TRUE(eventually([&] { return near_shows("state forwarding"); }));
  }

  static std::unique_ptr<RecordBuffers> attach() {
    return std::make_unique<RecordBuffers>(interface_index("near"), Tunnel::kNone, GetParam());
  }

  /// Waits for so many frames.
  static void take(Tap& tap, std::size_t frames, const std::function<void(const Tap::Arrival&)>& visitor = {}) {
    std::size_t taken = 0;
    ASSERT_TRUE(eventually([&] {
      tap.begin_pass();
      for (Tap::Arrival arrival; tap.next(arrival); ++taken) {
        visitor ? visitor(arrival) : void();
      }
      return taken >= frames;
    }));
    EXPECT_EQ(taken, frames);
  }

  /// The id of the rule that polices it, by a table that is renewed so that a pause cannot let it expire.
  std::optional<std::uint32_t> verdict_on(const Buffer& frame, DropTable& table) {
    std::optional<std::uint32_t> rule;
    do {
      table.expires = Clock::now() + DropTable::kLongestLife;
      EXPECT_EQ(buffers->drop(table), 0U);
      send("far", frame, 1);
      take(*buffers, 1, [&](const Tap::Arrival& arrival) { rule = arrival.rule; });
    } while (Clock::now() > table.expires);
    return rule;
  }

  /// A bridge may test an IPv4 header's checksum.
  static Buffer frame_to(std::string_view destination) {
    return ethernet(0x86DD, join({ip_header(destination, 60), Buffer(20)}));
  }

  std::unique_ptr<RecordBuffers> buffers;
  std::unique_ptr<TappedPort> behind;
  std::unique_ptr<FrameRings> passed;
};

TEST_P(KernelProgram, ShowsWhatTheWholeFrameWouldOnceItHasMetItsWrapping) {
  const auto shown = [](const Packet& packet) {
    const MatchedFields fields = MatchedFields::of(packet);
    return std::tuple(packet.destination, packet.ip_bytes, fields.protocol, fields.fragment, fields.source_port,
                      fields.destination_port, fields.tcp_flags);
  };
  for (const bool has_met : {false, true}) {
    FrameMaker maker(1);
    for (int nth = 0; nth < 1000; ++nth) {
      const Buffer frame = maker.frame();
      send("far", frame, 1);
      take(*buffers, 1, [&](const Tap::Arrival& arrival) {
        const Packet packet = parse_packet(*arrival.link, arrival.frame, arrival.wire_bytes);
        buffers->allow_for(packet);
        EXPECT_TRUE(!has_met || shown(packet) == shown(parse_packet(Link::kEthernet, frame, frame.size()))) << nth;
      });
    }
  }
}

TEST_P(KernelProgram, PolicesByTheRuleThatTheReplicasParserFinds) {
  FrameMaker maker(2);
  int policed = 0;
  for (int round = 0; round < 60; ++round) {
    DropTable table{.spared = {maker.prefix()}};
    for (std::uint32_t id = 0; id < 12; ++id) {
      table.rules.push_back(maker.rule(id));
    }
    for (int nth = 0; nth < 100; ++nth) {
      const Buffer frame = nth % 2 == 1 ? maker.damaged_frame() : maker.wrapped_frame();
      const std::vector<std::uint32_t> due = rules_for(table, frame);
      const std::optional<std::uint32_t> rule = verdict_on(frame, table);
      policed += rule ? 1 : 0;
      ASSERT_EQ(rule, due.empty() ? std::nullopt : std::optional(due.front()))
          << round << " " << nth << testing::PrintToString(frame);
    }
  }
  EXPECT_GT(policed, 500);
}

TEST_P(KernelProgram, FindsEachPortOfTheLongestList) {
  DropRule rule{.id = 7, .to = Prefix::parse("2001:db8::/64"), .match = {.protocol = 17}, .pass = 0};
  for (std::uint32_t port = 1; port <= UINT16_MAX; ++port) {
    if (port % 1000 != 0) {
      rule.match.destination_ports.push_back(static_cast<std::uint16_t>(port));
    }
  }
  DropTable table{.rules = {rule}};
  for (const std::uint16_t port : {0, 1, 64, 65, 999, 1000, 1001, 32'768, 65'000, 65'535}) {
    const Buffer frame = ethernet(0x86DD, carrying("2001:db8::1", 17, halves({9, port, 8, 0})));
    EXPECT_EQ(verdict_on(frame, table).has_value(), port % 1000 != 0) << port;
  }
}

TEST_P(KernelProgram, RecordsEveryFrameAndPassesItsShareOfThem) {
  const std::vector<DropRule> rules{{.id = 1, .to = Prefix::parse("2001:db8::/64"), .pass = 0.9},
                                    {.id = 2, .to = Prefix::parse("2001:db8::7"), .pass = 0.25},
                                    {.id = 3, .to = Prefix::parse("2001:db8:1::/64"), .pass = 0, .is_dry = true}};
  std::map<std::uint32_t, std::size_t> by_rule;
  for (int round = 0; round < 200; ++round) {
    buffers->drop(table_for_a_second(rules));
    for (const char* to : {"2001:db8::7", "2001:db8::8", "2001:db8:1::1", "2001:db8:2::1"}) {
      send("far", frame_to(to), 50);
    }
    take(*buffers, 200, [&](const Tap::Arrival& arrival) { ++by_rule[arrival.rule.value_or(0)]; });
  }
  EXPECT_NEAR(by_rule[1], 1000, 300);
  EXPECT_NEAR(by_rule[2], 7500, 300);
  EXPECT_NEAR(by_rule[3], 10'000, 300);
  take(*passed, by_rule[0] + by_rule[3]);
}

TEST_P(KernelProgram, DropsNothingOnceItsTableIsEmptyOrTwoSecondsOld) {
  DropTable table{.rules = {{.id = 1, .to = Prefix::parse("::/0"), .pass = 0}}};
  DropTable empty;
  EXPECT_EQ(verdict_on(frame_to("2001:db8::7"), table), 1U);
  EXPECT_EQ(verdict_on(frame_to("2001:db8::7"), empty), std::nullopt);
  table.expires = Time::max();
  buffers->drop(table);
  std::this_thread::sleep_for(DropTable::kLongestLife);
  send("far", frame_to("2001:db8::7"), 1);
  take(*buffers, 1, [](const Tap::Arrival& arrival) { EXPECT_EQ(arrival.rule, std::nullopt); });
}

TEST_P(KernelProgram, DropsOnlyOnceMoreThanItsAllowanceHasPassedInAWindow) {
  const auto capped = [](std::uint32_t id, const char* to, Counts allowance) {
    return DropRule{.id = id, .to = Prefix::parse(to), .allowance = allowance, .window = std::chrono::hours(1)};
  };
  DropTable table{.rules = {capped(1, "192.0.2.1", {0, 5}), capped(2, "192.0.2.2", {1000, 0}),
                            capped(3, "2001:db8::7", {600, 50})}};
  // A pause makes verdict_on() send a frame again, which spends the allowance sooner.
  const auto expect_passes = [&](const Buffer& frame, int frames) {
    const Time start = Clock::now();
    int passes = 0;
    while (passes <= frames && !verdict_on(frame, table)) {
      ++passes;
    }
    EXPECT_TRUE(passes == frames || (passes < frames && Clock::now() - start > DropTable::kLongestLife)) << passes;
  };
  expect_passes(ipv4_frame("192.0.2.1", 100), 6);
  expect_passes(join({ipv4_frame("192.0.2.2", 100), Buffer(900)}), 11);
  expect_passes(frame_to("2001:db8::7"), 11);
  EXPECT_EQ(verdict_on(ipv4_frame("192.0.2.3", 100), table), std::nullopt);

  table.rules[0].window = Duration(1);
  for (int nth = 0; nth < 20; ++nth) {
    EXPECT_EQ(verdict_on(ipv4_frame("192.0.2.1", 100), table), std::nullopt);
  }
  table.rules[1].id += DropTable::kMostRules;
  expect_passes(ipv4_frame("192.0.2.2", 100), 11);
}

TEST_P(KernelProgram, DropsNothingUntilItsSavingsAreSpentToo) {
  using std::chrono::seconds;
  DropTable table{
      .rules = {
          {.id = 1, .to = Prefix::parse("::/0"), .allowance = {0, 5}, .window = seconds(1), .savings = seconds(4)}}};
  const Time start = Clock::now();
  int passes = 0;
  while (!verdict_on(frame_to("2001:db8::7"), table)) {
    ASSERT_LE(++passes, 30 + (10 * ((Clock::now() - start) / seconds(1))));
  }
  EXPECT_TRUE(passes >= 20 || Clock::now() - start > DropTable::kLongestLife) << passes;
}

TEST_P(KernelProgram, FindsEachOfTheMostRules) {
  DropTable table;
  for (std::uint32_t id = 0; id < DropTable::kMostRules; ++id) {
    table.rules.push_back({.id = id, .to = {Address::ipv4(0xC612'0000 + (2 * id)), 32}, .pass = 0});
  }
  for (const std::uint32_t id : {0U, 1U, 8191U, 8192U, 16'383U}) {
    EXPECT_EQ(verdict_on(ipv4_frame(Address::ipv4(0xC612'0000 + (2 * id)).to_string(), 46), table), id);
    EXPECT_EQ(verdict_on(ipv4_frame(Address::ipv4(0xC612'0001 + (2 * id)).to_string(), 46), table), std::nullopt);
  }
}

TEST_P(KernelProgram, WakesItsReaderOnlyForAFrame) {
  for (int round = 0; round < 3; ++round) {
    while (!buffers->is_at_rest()) {
      take(*buffers, 0);
    }
    pollfd bell{buffers->descriptors().at(0), POLLIN};
    EXPECT_EQ(::poll(&bell, 1, 0), 0);
    send("far", frame_to("2001:db8::7"), 1);
    EXPECT_EQ(::poll(&bell, 1, 30'000), 1);
    take(*buffers, 1);
  }
}

TEST_P(KernelProgram, AccountsForEveryFrameOfSeveralSendersThatOutrunItsReader) {
  constexpr std::uint64_t kEach = 150'000;
  ASSERT_TRUE(ip({"set", "near", "nomaster"}));
  const Buffer frame = ipv4_frame("192.0.2.1", 200);
  {
    const auto flood = [&] { send("far", frame, kEach); };
    const std::array<std::jthread, 2> senders{std::jthread(flood), std::jthread(flood)};
  }
  std::uint64_t accounted = 0;
  std::uint64_t estimate = 0;
  buffers->begin_pass();
  for (Tap::Arrival arrival; buffers->next(arrival); ++accounted) {
    estimate += arrival.picked_from;
  }
  accounted += buffers->new_drops();
  // A veth with XDP has a queue of its own, which may overflow.
  EXPECT_TRUE(GetParam() == Hook::kXdp || accounted == 2 * kEach) << accounted;
  EXPECT_NEAR(estimate, accounted, 20'000);
  // One more frame is recorded by chance, and all after that.
  EXPECT_TRUE(eventually([&] {
    send("far", frame, 1000);
    buffers->begin_pass();
    for (Tap::Arrival arrival; buffers->next(arrival);) {
    }
    return buffers->new_drops() == 0;
  }));
}

TEST_P(KernelProgram, TakesThePlaceOfOneWhoseProcessWasKilled) {
  buffers.reset();
  if (const pid_t child = ::fork(); child == 0) {
    const auto left = attach();
    left->drop(table_for_a_second({{.to = Prefix::parse("::/0"), .pass = 0}}));
    ::_exit(0);
  } else {
    ASSERT_EQ(::waitpid(child, nullptr, 0), child);
  }
  remove_dead_xdp_programs(interface_index("near"));
  buffers = attach();
  remove_dead_xdp_programs(interface_index("near"));
  EXPECT_TRUE(buffers->is_attached());
  EXPECT_TRUE(eventually([&] {
    send("far", frame_to("2001:db8::7"), 1);
    take(*buffers, 1);
    passed->begin_pass();
    Tap::Arrival arrival;
    return passed->next(arrival);
  }));
  buffers.reset();
  EXPECT_FALSE(has_xdp_program(interface_index("near")));
}

std::string name_of_hook(const testing::TestParamInfo<Hook>& at) {
  return std::array{"Xdp", "Tc", "TcFilter"}.at(raw(at.param));
}

INSTANTIATE_TEST_SUITE_P(At, KernelProgram, testing::Values(Hook::kXdp, Hook::kTc, Hook::kTcFilter), name_of_hook);

using DroppingInterface = OnVeth;

TEST_F(DroppingInterface, CountsWhatItDropsInTheTotalsAndByRule) {
  const auto source = open_interface("near");
  ASSERT_TRUE(source->can_drop());
  source->pull(Clock::now(), meter.tally());
  DropCounts drops;
  std::uint64_t sent = 0;
  ASSERT_TRUE(meter.pull_until(*source, [&] {
    source->take_drops(drops);
    if (drops.empty()) {
      source->drop(table_for_a_second({{.id = 7, .to = Prefix::parse("192.0.2.1"), .pass = 0}}));
      send("far", ipv4_frame("192.0.2.1", 1000), 1);
      send("far", ipv4_frame("192.0.2.2", 100), 1);
      ++sent;
    }
    return !drops.empty();
  }));
  EXPECT_EQ(drops, (DropCounts{{7, {1000, 1}}}));
  EXPECT_EQ(meter.total("192.0.2.0/24"), (Counts{1100 * sent, 2 * sent}));
}

TEST_F(DroppingInterface, SaysWhyItCannot) {
  for (const auto& [tunnel, way, cause] : {std::tuple{Tunnel::kNone, CaptureWay::kRing, "capture = \"ring\""},
                                           std::tuple{Tunnel::kGre, CaptureWay::kAuto, "a mirror's copies"}}) {
    const auto source = open_interface("near", {tunnel}, false, {}, way);
    EXPECT_FALSE(source->can_drop());
    source->drop(table_for_a_second({{.pass = 0}}));
    EXPECT_THAT(troubles_of(*source), testing::Contains(testing::HasSubstr(cause)));
  }
}

TEST_F(DroppingInterface, SaysWhyItHasNoXdpAndCountsAnyway) {
  ASSERT_TRUE(ip({"add", "link", "near", "name", "side", "type", "macvlan"}) && ip({"set", "side", "up"}));
  const auto source = open_interface("side", {}, false, {}, CaptureWay::kXdp);
  EXPECT_THAT(troubles_of(*source), testing::Contains(testing::HasSubstr("without XDP, because")));
  EXPECT_TRUE(source->can_drop());
}

TEST_F(DroppingInterface, NeedsOnlyTheCapabilitiesOfItsUnitExceptForXdp) {
  // Capabilities belong to a thread.
  std::jthread([] {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, 2> held{};
    for (const int capability : {CAP_NET_RAW, CAP_NET_ADMIN, CAP_BPF, CAP_PERFMON}) {
      __user_cap_data_struct& word = held.at(CAP_TO_INDEX(capability));
      word.effective = word.permitted |= CAP_TO_MASK(capability);
    }
    ASSERT_EQ(::syscall(SYS_capset, &header, held.data()), 0);
    const auto source = open_interface("near", {}, false, {}, CaptureWay::kXdp);
    EXPECT_TRUE(source->can_drop());
    EXPECT_THAT(troubles_of(*source), testing::Contains(testing::HasSubstr("CAP_SYS_ADMIN")));
  }).join();
}

TEST_F(DroppingInterface, SaysThatAnXdpProgramWhichItCannotJoinComesFirst) {
  const RecordBuffers other(interface_index("near"), Tunnel::kNone, Hook::kXdp);
  const auto source = open_interface("near");
  source->pull(Clock::now(), meter.tally());
  send("far", ipv4_frame("192.0.2.1", 100), 3);
  EXPECT_TRUE(meter.pull_until(*source, [&] { return meter.counters().matched == 3; }));
  EXPECT_TRUE(other.is_attached());
  // With no file system for BPF, or a kernel that refuses extensions, libxdp has no dispatcher.
  const bool is_shared = near_shows("xdp_dispatcher");
  EXPECT_NE(testing::Value(troubles_of(*source), testing::Contains(testing::HasSubstr("drops or redirects"))),
            is_shared);
}

TEST_F(DroppingInterface, StopsWarningOfAnXdpProgramThatIsGoneAndTakesItsPlaceIfAsked) {
  for (const CaptureWay way : {CaptureWay::kAuto, CaptureWay::kXdp}) {
    const RecordBuffers other(interface_index("near"), Tunnel::kNone, Hook::kXdp);
    const auto source = open_interface("near", {}, false, {}, way);
    ASSERT_TRUE(ip({"set", "near", "xdp", "off"}));
    source->tend();
    EXPECT_THAT(troubles_of(*source), testing::Not(testing::Contains(testing::HasSubstr("drops or redirects"))));
    EXPECT_TRUE(way == CaptureWay::kAuto || source->lost());
  }
}

TEST_F(DroppingInterface, IsLostOnceItsXdpProgramIsRemoved) {
  const auto source = open_interface("near", {}, false, {}, CaptureWay::kXdp);
  source->tend();
  EXPECT_FALSE(source->lost());
  ASSERT_TRUE(ip({"set", "near", "xdp", "off"}));
  source->tend();
  EXPECT_THAT(troubles_of(*source), testing::Contains(testing::HasSubstr("a program was removed")));
}

TEST_F(DroppingInterface, SignalsAFloodThatItHadNoRoomForButAddsItToNoTotal) {
  constexpr std::uint64_t kSent = 300'000;
  Adder signals(2, 1U << 16U);
  meter.tally().signal_in(signals);
  const auto source = open_interface("near");
  source->pull(Clock::now(), meter.tally());
  send("far", ipv4_frame("192.0.2.1", 200), kSent);
  source->pull(Clock::now() + std::chrono::seconds(1), meter.tally());
  std::uint64_t signalled = 0;
  signals.collect([&](std::span<const Entry> entries, std::optional<Period>) {
    for (const Entry& entry : entries) {
      signalled += entry.counts.packets;
    }
  });
  EXPECT_GT(meter.counters().dropped, kSent / 4);
  EXPECT_EQ(meter.total("192.0.2.0/24").packets, meter.counters().matched);
  EXPECT_EQ(meter.counters().matched + meter.counters().dropped, kSent);
  EXPECT_NEAR(signalled, meter.counters().dropped, 20'000);
}

TEST(DropWriter, LeavesOutTheLastRulesThatFindNoRoom) {
  const auto written = std::make_unique<kernel::Table>();
  DropTable table{.rules = std::vector<DropRule>(kernel::kMostRulesInRange, {.pass = 0})};
  EXPECT_EQ(write_drop_table(table, *written), 0U);
  table.rules.resize(100, {.pass = 0});
  const std::size_t kept = 100 - write_drop_table(table, *written);
  EXPECT_THAT(kept, testing::AllOf(testing::Ge(28U), testing::Le(kernel::kMostRulesInRange)));
  EXPECT_EQ(written->ranges[0].rules, kept);
}

TEST(DropWriter, ARuleThatFindsNoRoomTakesNoLaterOneWithIt) {
  const auto written = std::make_unique<kernel::Table>();
  DropTable table{
      .rules = std::vector<DropRule>(kernel::kMostRulesInRange + 1, {.to = Prefix::parse("192.0.2.1"), .pass = 0})};
  table.rules.push_back({.to = Prefix::parse("192.0.2.9"), .pass = 0});
  EXPECT_EQ(write_drop_table(table, *written), 1U);
}

}  // namespace
}  // namespace tallycast::detector
