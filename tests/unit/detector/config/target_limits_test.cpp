// Limits for hosts and kinds of traffic: from the rules file to the targets that packets count for, and to bans.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <netinet/in.h>

#include "detector/config/rules_file.hpp"
#include "detector/inputs/tally.hpp"
#include "detector/proof/ban_rules.hpp"
#include "protocol/fast/ingress/target_adder.hpp"
#include "unit/detector/attacks/sent_samples.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr Time kNow{100s};
constexpr ParsedFields kWeb{IPPROTO_TCP, 0x10, 5000, 443};
constexpr std::string_view kRules = R"(
[detect]
pps = 9000
mbps = 80
host_pps = 1000
host_v6_length = 64
allow = ["10.0.0.9"]
[actions]
json_lines = "/lines"
[[group]]
name = "large"
prefixes = ["10.0.1.1", "2001:db8::1"]
host_pps = 20000
[[group]]
name = "free"
prefixes = ["10.0.2.0/24"]
host_pps = 0
[[group]]
name = "acme"
prefixes = ["10.0.0.0/20", "10.1.0.0/16"]
window_ms = 100
[[group.limit]]
match = { tcp_flags = "syn", destination_ports = [443, 80] }
host_pps = 100
[[group.limit]]
match = { protocol = "udp", source_ports = [53, 123] }
mbps = 5
[[group.limit]]
match = { fragment = true }
host_mbps = 1
)";

RulesFile parse(std::string_view text) {
  Settings settings{.rules_file = "rules.toml"};
  settings.cluster.replicas.resize(3);
  return RulesFile::parse(settings, fmt::format("version = 1\n{}", text));
}

TEST(TargetIds, DifferForGroupsWhoseNamesHaveOneDigestInWhateverOrder) {
  const std::string one = "[[group]]\nname = \"customer-46437\"\nprefixes = [\"10.0.1.0/24\"]\nhost_pps = 5000\n";
  const std::string other = "[[group]]\nname = \"customer-63391\"\nprefixes = [\"10.0.2.0/24\"]\nhost_pps = 5000\n";
  const auto ids_in = [](const std::string& text) {
    std::map<std::uint32_t, std::string> ids;
    for (const RulesFile rules = parse(text); const TargetRule& target : rules.policy.targets.compile()) {
      ids[target.id] = ids[target.proof_id] = target.rule.name;
    }
    return ids;
  };
  EXPECT_EQ(ids_in(one + other).size(), 4U);
  EXPECT_EQ(ids_in(one + other), ids_in(other + one));
}

class TargetLimits : public testing::Test {
 protected:
  TargetLimits() {
    auto counter = std::make_unique<TargetCounter>(rules.policy.targets.counted(), table, targets);
    tally.swap_targets(counter);
    tally.spare_in(spared);
    tally.date(Dating::at(kNow));
  }

  /// What the packet counts for. A star marks what no ban of a host may rest on.
  std::vector<std::string> count(const Packet& packet) {
    tally.count(packet);
    tally.flush();
    std::vector<std::string> names;
    targets.collect(
        targets.waiting(), kNow, [](const auto&) {},
        [&](const RateTarget& target, Counts counts) {
          for (const TargetRule& one : compiled.targets) {
            if (one.id == target.limit || one.proof_id == target.limit) {
              names.push_back(fmt::format("{} {}{}{}", prefix_of(target).to_string(),
                                          full_name(one.rule.name, false, one.match),
                                          one.proof_id != 0 && one.id == target.limit ? "*" : "",
                                          counts.bytes == packet.ip_bytes ? "" : fmt::format(" {} B", counts.bytes)));
            }
          }
        });
    return names;
  }
  static Packet to(std::string_view address, ParsedFields fields = kWeb) {
    return {
        .kind = Packet::Kind::kIp, .ip_bytes = 100, .destination = Prefix::parse(address).address(), .fields = fields};
  }

  RulesFile rules = parse(kRules);
  PrefixTable table{PrefixList(std::vector{Prefix::parse("10.0.0.0/20"), Prefix::parse("10.1.0.0/24"),
                                           Prefix::parse("10.1.1.0/24"), Prefix::parse("255.255.255.0/24"),
                                           Prefix::parse("2001:db8::/48"), Prefix::parse("2001:db9::/96")})};
  Rules compiled = rules.compile(table);
  TargetAdder targets;
  Adder traffic{table.keys(), 1024};
  Adder spared{table.keys(), 1024};
  TrafficTally tally{Matcher(table, rules.policy.allow), traffic};
};

TEST_F(TargetLimits, OnlyPacketsThatCountForATargetAreEvidenceOnIt) {
  const Configuration configuration{.table = std::make_shared<const PrefixTable>(PrefixList(
                                        std::vector{Prefix::parse("10.0.0.0/20"), Prefix::parse("10.0.1.0/24")})),
                                    .rules = parse(R"(
[[detect.limit]]
match = { protocol = "tcp" }
pps = 100
[[group]]
name = "web"
prefixes = ["10.0.0.80"]
[[group.limit]]
match = { protocol = "tcp" }
pps = 90000
)")};
  TrafficTally nested(Matcher(*configuration.table, {}), traffic);
  nested.date(Dating::at(kNow));
  for (const char* const address : {"10.0.0.7", "10.0.0.80", "10.0.1.7"}) {
    nested.count(to(address));
  }
  nested.flush();
  nested.sampler().end_tick(kNow, kNow);
  const RateTarget target = target_of(Prefix::parse("10.0.0.0/20"), configuration.rules.policy.targets.all()[0].id);
  const SampledTraffic sampled =
      sent_by(nested.sampler(), kNow + 10ms, {.subject = WholeSubject(target)}, configuration);
  ASSERT_EQ(sampled.shares.size(), 1);
  EXPECT_EQ(sampled.shares[0].address, Prefix::parse("10.0.0.7").address());
}

TEST_F(TargetLimits, AHostHasTheLimitOfTheLongestPrefixThatSetsOne) {
  EXPECT_THAT(count(to("10.0.1.0")), ElementsAre("10.0.1.0/32 default"));
  EXPECT_THAT(count(to("10.0.1.1")), ElementsAre("10.0.1.1/32 large"));
  EXPECT_THAT(count(to("10.0.1.2")), ElementsAre("10.0.1.2/32 default"));
  EXPECT_THAT(count(to("255.255.255.255")), ElementsAre("255.255.255.255/32 default"));
  for (const char* const lifted_allowed_or_untracked : {"10.0.2.255", "10.0.0.9", "10.1.2.1"}) {
    EXPECT_THAT(count(to(lifted_allowed_or_untracked)), IsEmpty());
  }
  EXPECT_EQ(rules.policy.rule_for(Prefix::parse("10.1.0.0/24")).window, std::nullopt)
      << "a window is for its own limits";
}

TEST_F(TargetLimits, AnIpv6HostIsNoWiderThanItsGroupOrItsTrackedPrefix) {
  EXPECT_THAT(count(to("2001:db8::2")), ElementsAre("2001:db8::/64 default"));
  EXPECT_THAT(count(to("2001:db8::1")), ElementsAre("2001:db8::1/128 large"));
  EXPECT_THAT(count(to("2001:db9::1")), ElementsAre("2001:db9::/96 default"));
}

TEST_F(TargetLimits, APacketCountsForEachKindThatItFits) {
  const std::string all = "10.1.1.7/32 default";
  EXPECT_THAT(count(to("10.1.1.7", {IPPROTO_TCP, 0xC2, 5000, 80})),
              UnorderedElementsAre(all, "10.1.1.7/32 acme, tcp to 80,443 flags S"));
  EXPECT_THAT(count(to("10.1.1.7", {IPPROTO_TCP, 0x12, 5000, 80})), ElementsAre(all));
  EXPECT_THAT(count(to("10.1.1.7", {IPPROTO_TCP, 0x02, 53, 22})), ElementsAre(all));
  // The first fragment of an answer from port 53, and a later one whose data look the same.
  std::array<std::uint8_t, 28> ip{0x45, 0, 0, 28, 0, 0, 0x20, 0, 64, 17, 0, 0, 1, 1, 1, 1, 10, 1, 1, 7, 0, 53, 9, 9};
  EXPECT_THAT(count(parse_packet(Link::kRawIp, ip, 28)),
              UnorderedElementsAre(all, "10.1.1.7/32 acme, fragments", "10.1.1.0/24 acme, udp from 53,123"));
  ip[7] = 1;
  EXPECT_THAT(count(parse_packet(Link::kRawIp, ip, 28)), UnorderedElementsAre(all, "10.1.1.7/32 acme, fragments"));
}

TEST_F(TargetLimits, HearsayAndClaimedBytesCountForAnAlertAndForNoProof) {
  Packet packet = to("10.0.0.7");
  packet.claimed_bytes = 30;
  EXPECT_THAT(count(packet), ElementsAre("10.0.0.7/32 default 70 B", "10.0.0.7/32 default* 30 B"));
  packet.is_hearsay = true;
  EXPECT_THAT(count(packet), ElementsAre("10.0.0.7/32 default*"));
}

TEST_F(TargetLimits, AProvedFloodLastsUntilItsNextProofOnlyWhileItsTrafficIsListed) {
  for (const auto& [interval, patience] : {std::pair(0s, 3s), {2s, 3s}, {4s, 5s}, {10s, 21s}}) {
    const HostProof proof{.last_over = kNow, .renewed_by = kNow + 40s, .interval = interval};
    const auto by = [&](const MeteredSums& sums, bool is_active, Time now) {
      const Alert alert{.ended = is_active ? std::nullopt : std::optional(now),
                        .of_target = std::make_shared<Alert::OfTarget>(Alert::OfTarget{.proof = proof})};
      return convictions_by(alert, sums, now).at(0);
    };
    const auto lasts = [&](Duration listed, Duration now, bool is_active = true) {
      const MeteredSums sums{{{.from = kNow + listed - 100ms, .to = kNow + listed}}};
      return by(sums, is_active, kNow + now).lasting;
    };
    SCOPED_TRACE(interval.count());
    EXPECT_TRUE(lasts(10s, 10s + patience - 1ms));
    EXPECT_FALSE(lasts(10s, 10s + patience));
    EXPECT_TRUE(lasts(-10s, patience - 1ms));
    EXPECT_TRUE(by({}, true, kNow + patience - 1ms).lasting);
    EXPECT_FALSE(by({}, true, kNow + patience).lasting);
    EXPECT_TRUE(lasts(39s, 39s));
    EXPECT_FALSE(lasts(40s, 40s));
    EXPECT_FALSE(lasts(1s, 1s, false));
  }
}

TEST_F(TargetLimits, AFlagOnAHostIsAReadingThatProvesNothing) {
  const Alert alert{.of_target = std::make_shared<Alert::OfTarget>()};
  const std::vector<Conviction> seen = convictions_by(alert, {.last_over = kNow}, kNow + 200ms);
  ASSERT_EQ(seen.size(), 1U);
  EXPECT_TRUE(!seen[0].is_proof && seen[0].last_over == kNow);
}

TEST_F(TargetLimits, ThousandsOfGroupsMayShareAsManyRatesAsTheRefusalSays) {
  const auto compile = [this](unsigned rates) {
    std::string file;
    for (unsigned host = 0; host < 2000; ++host) {
      file += fmt::format("[[group]]\nname = 'g{}'\nprefixes = ['10.0.{}.{}']\nhost_pps = {}\n", host, host / 256,
                          host % 256, 1000 + (host % rates));
    }
    std::ignore = parse(file).compile(table);
  };
  EXPECT_NO_THROW(compile(128));
  EXPECT_THAT([&] { compile(129); }, testing::ThrowsMessage<Error>(HasSubstr("room for 128 pairs")));
}

TEST_F(TargetLimits, ABadLimitIsRefusedWithItsCause) {
  for (const auto& [text, cause] : std::initializer_list<std::pair<std::string_view, std::string_view>>{
           {"host_v6_length = 32", "host_v6_length must be from 48 to 128"},
           {"host_pps = -1", "host_pps must"},
           {"host_pps = 1e30", "out of range"},
           {"limit = [{ pps = 1 }]", "match must have a protocol"},
           {"limit = [{ match = { protocol = 'udp' } }]", "needs a limit"},
           {"limit = [{ match = { protocol = 'udp' }, sum_pps = 1 }]", "sum_pps is not a known key"},
           {"limit = [{ match = { protocol = 'upd' }, pps = 1 }]", "protocol must be"},
           {"limit = [{ match = { port = 53 }, pps = 1 }]", "port is not a known key"},
           {"limit = [{ match = { source_ports = [] }, pps = 1 }]", "must list ports"},
           {"limit = [{ match = { source_ports = [65536] }, pps = 1 }]", "must list ports"},
           {"limit = [{ match = { protocol = 'icmp', source_ports = [1] }, pps = 1 }]", "only to TCP and UDP"},
           {"limit = [{ match = { protocol = 'udp', tcp_flags = 'S' }, pps = 1 }]", "only to TCP"},
           {"limit = [{ match = { tcp_flags = 'syn,ack' }, pps = 1 }]", "syn+ack"},
           {"limit = [{ match = { tcp_flags = 'S.' }, pps = 1 }, { match = { tcp_flags = 'syn+ack' }, pps = 2 }]",
            "both limit tcp flags S. for each prefix in 10.0.0.0/20"},
           {"host_pps = 1\n[[group]]\nname = 'b'\nprefixes = ['10.0.0.0/20']\nhost_mbps = 1", "'a' and 'b' both limit"},
           {"host_pps = 1\n[[group]]\nname = 'b'\nprefixes = ['10.9.0.1']\nhost_pps = 1", "holds no tracked prefix"}}) {
    const std::string file = fmt::format("[[group]]\nname = 'a'\nprefixes = ['10.0.0.0/20']\n{}", text);
    EXPECT_THAT([&] { std::ignore = parse(file).compile(table); },
                testing::ThrowsMessage<Error>(HasSubstr(std::string(cause))));
  }
}

}  // namespace
}  // namespace tallycast::detector
