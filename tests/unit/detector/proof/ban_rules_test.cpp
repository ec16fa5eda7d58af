// What the rules say about each address, however their groups are nested, named and ordered.
#include "detector/proof/ban_rules.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "detector/alerts/rule_table.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/policy/prefix_search.hpp"
#include "protocol/fast/rates/target_table.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

Prefix net(std::string_view text) { return Prefix::parse(text); }

std::string group(std::string_view name, const std::vector<std::string>& prefixes, std::string_view keys) {
  return fmt::format("[[group]]\nname = '{}'\nprefixes = {}\n{}\n", name, prefixes, keys);
}

/// A rules file, and the prefixes that it is for.
class Site {
 public:
  Site(std::string_view detect, std::string_view groups) {
    Settings settings{.rules_file = "rules.toml"};
    settings.cluster.replicas.resize(3);
    file = RulesFile::parse(settings, fmt::format(R"(version = 1
actions.exabgp.pipe = '/pipe'
response = [{{ name = 'scrub', next_hop_v4 = '192.0.2.9' }}, {{ name = 'upstream', communities = ['65001:666'] }}]
[detect]
pps = 1000
{}
{})",
                                                  detect, groups));
    compiled = file.compile(table);
  }

  [[nodiscard]] BanRules rules() const { return {&file.policy, &file.actions, &table, file.window}; }
  [[nodiscard]] std::vector<std::string> measures(std::string_view victim) const {
    const auto [all, refusal] = rules().measures_for(net(victim));
    std::vector<std::string> texts;
    std::ranges::transform(all, std::back_inserter(texts),
                           [](const Measure& it) { return it.prefix.to_string() + " " + response_of(it); });
    if (refusal) {
      texts.push_back(*refusal);
    }
    return texts;
  }
  static std::string response_of(const Measure& measure) {
    const std::string usual(measure.filters ? kFlowspec : kBlackhole);
    return measure.handling.response.empty() ? usual : measure.handling.response;
  }
  /// The length of each target that the address counts for.
  [[nodiscard]] std::vector<unsigned> lengths(std::string_view address) const {
    const auto counted = file.policy.targets.counted();
    std::vector<unsigned> all;
    std::ranges::transform(longest_around(counted, net(address))->second, std::back_inserter(all), &Counted::length);
    return all;
  }
  [[nodiscard]] std::uint32_t digest() const {
    return TargetTable(RuleTable(compiled, file.window).target_limits()).digest();
  }

  RulesFile file;
  PrefixTable table{PrefixList(std::vector{net("10.0.0.0/24"), net("10.0.1.0/24"), net("10.1.0.0/22"),
                                           net("2001:db8::/48"), net("2001:db8:0:2::80")})};
  Rules compiled;
};

constexpr std::string_view kUdpForHosts = "limit = [{ match = { protocol = 'udp' }, host_pps = 50 }]";
constexpr std::string_view kUdpForPrefixes = "limit = [{ match = { protocol = 'udp' }, pps = 50 }]";

TEST(BanRules, FiltersGoByTheAddressWhicheverLimitWasPassed) {
  const Site site("host_pps = 800\nban_unit = 'prefix'",
                  group("acme", {"10.0.0.0/24", "10.1.0.0/28"}, "response = 'flowspec'") +
                      group("web", {"10.0.0.0/25"}, "host_mbps = 5000\nflowspec = true"));
  EXPECT_THAT(site.measures("10.0.0.7"), ElementsAre("10.0.0.7/32 flowspec"));
  EXPECT_THAT(site.measures("10.0.0.0/24"), ElementsAre("10.0.0.0/24 flowspec"));
  EXPECT_THAT(site.measures("10.1.0.7"), ElementsAre("10.1.0.7/32 flowspec"));
  EXPECT_THAT(site.measures("10.1.0.16"), ElementsAre("10.1.0.16/32 blackhole"));
}

TEST(BanRules, EachPartOfAWideVictimGetsItsOwnResponse) {
  const Site site("ban_unit = 'prefix'", group("a", {"10.0.0.0/25", "10.0.1.0/25"}, "response = 'scrub'") +
                                             group("b", {"10.0.0.128/25"}, "response = 'scrub'") +
                                             group("c", {"10.0.1.128/26"}, "response = 'flowspec'"));
  EXPECT_THAT(site.measures("10.0.0.0/24"), ElementsAre("10.0.0.0/24 scrub"));
  EXPECT_THAT(site.measures("10.0.1.0/24"),
              ElementsAre("10.0.1.0/25 scrub", "10.0.1.128/26 flowspec", "10.0.1.192/26 blackhole"));
}

TEST(BanRules, ADiversionMayBeWideAndCoverAllowedAddresses) {
  const std::string detect = "ban_unit = 'prefix'\nallow = ['10.0.1.53']";
  const Site diverting(detect, group("acme", {"10.0.1.0/24", "10.1.0.0/22"}, "response = 'scrub'"));
  EXPECT_THAT(diverting.measures("10.1.0.0/22"), ElementsAre("10.1.0.0/22 scrub"));
  EXPECT_THAT(diverting.measures("10.0.1.0/24"), ElementsAre("10.0.1.0/24 scrub"));
  EXPECT_THAT(diverting.measures("10.0.1.53"), ElementsAre(HasSubstr("allow list")));
  const Site dropping(detect, group("acme", {"10.1.0.0/24"}, "response = 'upstream'"));
  EXPECT_THAT(dropping.measures("10.1.0.0/23"), ElementsAre(HasSubstr("wider than /24")));
  EXPECT_THAT(dropping.measures("10.0.1.0/24"), ElementsAre(HasSubstr("allow list")));
}

TEST(BanRules, TwoHalvesAreAWhole) {
  const Site site(
      "allow = ['10.0.0.0/25', '10.0.0.128/25']\n"
      "bannable = ['10.0.1.0/25', '10.0.1.128/26', '10.0.1.192/26', '10.0.0.0/24', '10.1.0.0/22']",
      group("a", {"10.1.0.0/25"}, "alert_only = true") + group("b", {"10.1.0.128/25"}, "alert_only = true"));
  const auto why_not = [&](std::string_view prefix) {
    return why_forbidden(net(prefix), site.file.policy, site.file.actions.exabgp, {"scrub", true});
  };
  EXPECT_THAT(why_not("10.0.0.0/24"), Optional(HasSubstr("allow list")));
  EXPECT_EQ(why_not("10.0.1.0/24"), std::nullopt);
  EXPECT_THAT(why_not("10.1.0.0/24"), Optional(HasSubstr("alert_only")));
}

TEST(BanRules, OfTwoGroupsWithOnePrefixTheMilderDecides) {
  const std::string harsh = group("a", {"10.0.0.0/24", "10.0.1.0/24"}, "alert_only = false\nban_unit = 'prefix'");
  const std::string mild =
      group("b", {"10.0.0.0/24"}, "alert_only = true") + group("c", {"10.0.1.0/24"}, "ban_unit = 'host'");
  for (const std::string& groups : {harsh + mild, mild + harsh}) {
    EXPECT_THAT(Site("", groups).measures("10.0.0.7"), ElementsAre(HasSubstr("alert_only")));
    EXPECT_FALSE(Site("", groups).rules().terms_for(net("10.0.1.0/24")).may_ban_prefix);
  }
}

TEST(BanRules, AnIpv6HostThatHoldsOthersIsNotBannedAsAWhole) {
  const Site site("host_pps = 100\nhost_v6_length = 64\nallow = ['2001:db8:0:3::1']",
                  group("resolver", {"2001:db8:0:1::53"}, "host_pps = 900000"));
  const TargetPolicy& rule = site.file.policy.targets.all().at(0);
  for (const char* const shared : {"2001:db8:0:1::/64", "2001:db8:0:2::/64", "2001:db8:0:3::/64"}) {
    const Terms terms = site.rules().terms_for(rule, net(shared));
    EXPECT_TRUE(terms.may_ban && !terms.may_ban_prefix && !terms.is_proved_by_meters) << "its packets name the victim";
  }
  EXPECT_THAT(site.measures("2001:db8:0:4::/64"), ElementsAre("2001:db8:0:4::/64 blackhole"));
  EXPECT_THAT(site.measures("2001:db8:0:1::/124"), ElementsAre("2001:db8:0:1::/124 blackhole"));
}

TEST(BanRules, AFileThatInfersPrefixesIsToldWhatToWrite) {
  EXPECT_THAT([] { Site("ban_prefixes = true", ""); },
              testing::ThrowsMessage<Error>(HasSubstr("ban_unit = \"prefix\"")));
  EXPECT_THAT([] { Site("ban_unit = 'net'", ""); }, testing::ThrowsMessage<Error>(HasSubstr("must be \"host\" or")));
  const Site site("ban_unit = 'prefix'", group("a", {"10.0.0.0/24"}, "ban_prefixes = false"));
  EXPECT_EQ(site.file.policy.unit_of(net("10.0.0.0/24")), BanUnit::kHost);
}

TEST(TargetRanges, AnAllowedPrefixHasNoLimitsForHostsOrKinds) {
  const Site site(fmt::format("host_pps = 100\nallow = ['10.0.0.0/24']\n{}", kUdpForPrefixes),
                  group("inner", {"10.0.0.7"}, "host_pps = 5"));
  EXPECT_THAT(site.lengths("10.0.0.7"), ElementsAre());
  EXPECT_THAT(site.lengths("10.0.0.8"), ElementsAre());
  EXPECT_THAT(site.lengths("10.0.1.7"), ElementsAre(32, 0));
}

TEST(TargetRanges, AGroupsOwnPrefixesDoNotDivideItsTargets) {
  const Site site("", group("g", {"10.0.1.0/24", "10.0.1.128/25", "10.1.0.0/23", "10.1.2.0/23"}, kUdpForPrefixes));
  EXPECT_THAT(site.lengths("10.0.1.200"), ElementsAre(24));
  EXPECT_THAT(site.lengths("10.1.2.1"), ElementsAre(22));
  EXPECT_EQ(site.file.policy.targets.applying_to(net("10.1.0.0/22")).size(), 1U);
}

TEST(TargetRanges, AGroupsLengthOfHostsHoldsForWiderLimitsOnKinds) {
  const Site site(kUdpForHosts, group("g", {"2001:db8:0:100::/56"}, "host_v6_length = 64"));
  EXPECT_THAT(site.lengths("2001:db8:0:100::1"), ElementsAre(64));
  EXPECT_THAT(site.lengths("2001:db8::1"), ElementsAre(128));
}

TEST(TargetRanges, TheDigestCoversAllThatAnIngressCountsBy) {
  const auto digest = [](std::string_view detect, const std::vector<std::string>& prefixes) {
    return Site(detect, group("g", prefixes, "host_pps = 5")).digest();
  };
  const std::uint32_t usual = digest("", {"10.0.1.0/24", "2001:db8::/48"});
  EXPECT_EQ(usual, digest("", {"2001:db8::/48", "10.0.1.0/24"}));
  EXPECT_NE(usual, digest("", {"2001:db8::/48"}));
  EXPECT_NE(usual, digest("allow = ['10.0.1.7']", {"10.0.1.0/24", "2001:db8::/48"}));
  EXPECT_NE(usual, digest("host_v6_length = 64", {"10.0.1.0/24", "2001:db8::/48"}));
}

/// Random groups in 10.0.0.0/23 with one key each, and what the manual then says of one address.
class Model {
 public:
  explicit Model(unsigned seed) : random_(seed) {
    for (int i = 0; i < 12; ++i) {
      const std::array choices{
          Line{draw(23, 24), "pps", one_of("300", "5000")},
          Line{draw(23, 24), "window_ms", one_of("500", "4000")},
          Line{draw(23, 24), "ban_unit", one_of("'prefix'", "'prefix'", "'host'")},
          Line{draw(23, 27), "host_pps", one_of("0", "200", "9000")},
          Line{draw(24, 27), "alert_only", one_of("true", "false", "false")},
          Line{draw(23, 27), "response", one_of("'blackhole'", "'flowspec'", "'scrub'", "'upstream'")}};
      const Line& line = choices.at(std::min<std::size_t>(random_() % 8, choices.size() - 1));
      const bool may_repeat = line.key == "alert_only" || line.key == "ban_unit";
      const auto clashes = [&](const Line& it) { return it.prefix == line.prefix && it.key == line.key; };
      if (may_repeat || std::ranges::none_of(lines_, clashes)) {
        lines_.push_back(line);
      }
    }
  }

  Prefix draw(unsigned shortest, unsigned longest) {
    const Address address = Address::ipv4(0x0A00'0000 + (random_() % 512));
    return {address, shortest + static_cast<unsigned>(random_() % (longest - shortest + 1))};
  }
  /// Each call gives the groups other names and another order.
  std::string text() {
    std::ranges::shuffle(lines_, random_);
    std::string all;
    for (const auto& [prefix, key, value] : lines_) {
      all += group(std::to_string(random_()), {prefix.to_string()}, fmt::format("{} = {}", key, value));
    }
    return all;
  }
  /// The longest prefix decides, and then the `mild` value.
  [[nodiscard]] std::string value(const Prefix& host, std::string_view key, std::string usual,
                                  std::string_view mild = "") const {
    std::pair<unsigned, bool> best;
    for (const Line& line : lines_) {
      if (const std::pair rank(line.prefix.length(), line.value == mild);
          line.key == key && line.prefix.contains(host) && rank > best) {
        best = rank;
        usual = line.value;
      }
    }
    return usual;
  }

 private:
  struct Line {
    Prefix prefix;
    std::string key;
    std::string value;
  };
  std::string one_of(auto... choices) { return std::array{choices...}.at(random_() % sizeof...(choices)); }

  std::mt19937 random_;
  std::vector<Line> lines_;
};

std::vector<Prefix> hosts_in(const Prefix& prefix) {
  std::vector<Prefix> hosts;
  for (std::uint32_t bits = prefix.address().ipv4_bits(); prefix.contains(Address::ipv4(bits)); ++bits) {
    hosts.emplace_back(Address::ipv4(bits), 32);
  }
  return hosts;
}

void expect_limits(const Site& site, const Model& model, const Prefix& host) {
  const Prefix tracked(host.address(), 24);
  const double of_prefix = std::stod(model.value(host, "pps", "1000"));
  const double own = std::stod(model.value(host, "host_pps", "0"));
  const Duration window = 1ms * std::stoi(model.value(host, "window_ms", "20"));
  const RuleTable metered(site.compiled, site.file.window);
  const Rule& rule = metered.rule(subject_of(*site.table.find(tracked)));
  EXPECT_EQ(std::pair(rule.limit.packets_per_s, metered.window(rule)), std::pair(of_prefix, window));
  std::vector<std::pair<double, Duration>> of_hosts;
  for (const TargetPolicy* const it : site.file.policy.targets.applying_to(host)) {
    of_hosts.emplace_back(it->rule.limit.packets_per_s, metered.window(metered.target_rule(it->id)->rule));
  }
  EXPECT_EQ(of_hosts, std::vector(own > 0 ? 1 : 0, std::pair(own, window)));
  const Terms terms = site.rules().terms_for(tracked);
  EXPECT_EQ(terms.may_ban_prefix, model.value(host, "ban_unit", "'prefix'", "'host'") == "'prefix'");
  const OwnTerms found = terms.of_part(host, terms.allowance);
  EXPECT_EQ(found.allowance, (Allowance{{.packets_per_s = own > 0 ? own : of_prefix}, std::max<Duration>(window, 1s)}));
  EXPECT_EQ(found.flowspec, model.value(host, "response", "") == "'flowspec'");
}

void expect_measures(const Site& site, const Model& model, const Prefix& victim) {
  const std::vector<Prefix> hosts = hosts_in(victim);
  const auto is_spared = [&](const Prefix& host) { return model.value(host, "alert_only", "", "true") == "true"; };
  const bool may_drop = std::ranges::none_of(hosts, is_spared);
  const Measures measures = site.rules().measures_for(victim);
  for (const Prefix& host : hosts) {
    std::string found;
    for (const Measure& measure : measures.all) {
      found += measure.prefix.contains(host) ? fmt::format("'{}'", Site::response_of(measure)) : "";
    }
    const std::string own = model.value(host, "response", "'blackhole'");
    // A spared address may be diverted with its neighbours.
    if (own == "'scrub'" && is_spared(host)) {
      ASSERT_THAT(found, testing::AnyOf("", own));
    } else {
      ASSERT_EQ(found, own == "'scrub'" || may_drop ? own : "") << victim.to_string();
    }
    ASSERT_TRUE(!found.empty() || measures.refusal);
  }
}

TEST(BanRules, RandomGroupsGiveEachAddressWhatTheManualSays) {
  const auto first_seed = static_cast<unsigned>(GTEST_FLAG_GET(random_seed)) * 100;
  for (unsigned seed = first_seed; seed < first_seed + 100 && !HasFailure(); ++seed) {
    Model model(seed);
    for (int order = 0; order < 2; ++order) {
      const std::string groups = model.text();
      SCOPED_TRACE(groups);
      const Site site("ban_unit = 'prefix'", groups);
      for (int i = 0; i < 8; ++i) {
        expect_limits(site, model, model.draw(32, 32));
        expect_measures(site, model, i % 2 == 0 ? model.draw(32, 32) : model.draw(24, 27));
      }
    }
  }
}

}  // namespace
}  // namespace tallycast::detector
