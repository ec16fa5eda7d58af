#include "detector/policy/policy.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ctime>
#include <random>

#include "detector/alerts/rule_table.hpp"
#include "detector/policy/config.hpp"
#include "detector/policy/prefix_search.hpp"
#include "detector/proof/ban_rules.hpp"
#include "unit/detector/alerts/rig.hpp"
#include "unit/detector/bans/support.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Group group(const char* name, std::initializer_list<const char*> members, std::optional<double> bits_per_s) {
  return {.name = name, .prefixes = prefixes(members), .bits_per_s = bits_per_s};
}

class Policies : public testing::Test {
 protected:
  /// The rules of the alerts that 100 Mbit/s to each of the prefixes raises.
  std::vector<std::string> alerts_for(std::initializer_list<const char*> targets) const {
    DetectorOptions options;
    options.rules = compile(policy, *table);
    Rig rig(options);
    std::vector<Flow> flows;
    for (const char* target : targets) {
      flows.push_back({key_of(*table, target), 1e8, 0ms, 1s});
    }
    rig.run(flows, 100ms);
    std::vector<std::string> rules(rig.started.size());
    std::ranges::transform(rig.started, rules.begin(), &Alert::rule);
    return rules;
  }

  std::string why_not(const char* banned) const {
    return why_never_banned(Prefix::parse(banned), policy, {}, *table).value_or("");
  }

  void allow(std::initializer_list<const char*> texts) {
    const std::vector<Prefix> allowed = prefixes(texts);
    policy.allow = {allowed.begin(), allowed.end()};
  }

  void change_first(void (*change)(Group&)) {
    std::vector<Group> groups(policy.groups.begin(), policy.groups.end());
    change(groups[0]);
    policy.groups = Groups(groups);
  }

  /// Why the prefix may not be retired, or empty.
  std::string why_kept(const char* retired) const try {
    const std::array changes{PrefixChange{PrefixChange::Kind::kRetire, Prefix::parse(retired)}};
    require_rules_kept(policy, *table, table->with_changes(changes));
    return "";
  } catch (const Error& error) {
    return error.what();
  }

  void expect_refused(const char* cause) const {
    EXPECT_THAT([&] { compile(policy, *table); }, ThrowsMessage<Error>(HasSubstr(cause)));
  }

  std::shared_ptr<const PrefixTable> table =
      table_of({"10.0.0.0/22", "10.0.1.0/24", "10.0.1.7/32", "10.9.0.0/24", "2001:db8::/48"});
  Policy policy;
};

TEST_F(Policies, TheLongestMatchDecidesInAnyOrder) {
  policy.groups = {group("low", {"10.0.0.0/22"}, 1e7), group("high", {"10.0.1.7"}, 1e9)};
  for (int order = 0; order < 2; ++order) {
    EXPECT_THAT(alerts_for({"10.0.1.7/32", "10.9.0.0/24"}), ElementsAre());
    EXPECT_THAT(alerts_for({"10.0.1.0/24"}), ElementsAre("low"));
    policy.groups = {policy.groups[1], policy.groups[0]};
  }
}

TEST_F(Policies, AGroupInheritsTheLimitThatItLeavesOut) {
  policy.limit.packets_per_s = 1000;
  policy.groups = {group("v6", {"2001:db8::/32"}, 1e12)};
  EXPECT_THAT(alerts_for({"2001:db8::/48"}), ElementsAre("v6"));
  change_first([](Group& it) { it.packets_per_s = 0; });
  EXPECT_THAT(alerts_for({"2001:db8::/48"}), ElementsAre());
}

TEST_F(Policies, TheAllowListBeatsEveryRule) {
  policy.limit.bits_per_s = 1e7;
  policy.groups = {group("host", {"10.0.1.7"}, 1e6)};
  allow({"10.0.0.0/16"});
  EXPECT_THAT(alerts_for({"10.0.1.7/32", "10.0.0.0/22", "10.9.0.0/24"}), ElementsAre("default"));
}

TEST_F(Policies, ASumCountsEachMemberOnceAndNoAllowedOne) {
  policy.groups = {group("customer", {"10.0.0.0/8", "10.0.0.0/22"}, {})};
  change_first([](Group& it) { it.sum_limit.bits_per_s = 2.5e8; });
  allow({"10.0.1.7"});
  EXPECT_THAT(alerts_for({"10.0.0.0/22", "10.0.1.0/24", "10.0.1.7/32"}), ElementsAre());
  EXPECT_THAT(alerts_for({"10.0.0.0/22", "10.0.1.0/24", "10.9.0.0/24"}), ElementsAre("customer"));
}

TEST_F(Policies, ALimitThatWouldMissPartOfItsPrefixIsRefused) {
  policy.groups = {group("half", {"10.0.1.0/25"}, 1e9)};
  expect_refused("part of 10.0.1.0/25 counts for 10.0.1.0/24");
  policy.groups = {{.name = "sum", .prefixes = prefixes({"10.0.1.0/25"}), .sum_limit = {.bits_per_s = 1e9}}};
  expect_refused("part of 10.0.1.0/25 counts for 10.0.1.0/24");
  policy.groups = {policy.groups[0], group("half", {"10.0.1.0/25"}, 1e9)};
  table = table_of({"10.0.1.0/24", "10.0.1.0/26", "10.0.1.64/26"});
  EXPECT_NO_THROW(compile(policy, *table));
  table = table_of({"0.0.0.0/0", "10.0.1.7/32"});
  EXPECT_NO_THROW(compile(policy, *table));
}

TEST_F(Policies, PartOfATrackedPrefixCanBeAllowedOrOnlyFlagged) {
  policy.limit.bits_per_s = 1e7;
  allow({"10.0.1.0/25", "10.9.0.9"});
  policy.groups = {{.name = "dns", .prefixes = prefixes({"10.9.0.53"}), .alert_only = true}};
  EXPECT_THAT(alerts_for({"10.0.1.7/32", "10.9.0.0/24"}), ElementsAre("default"));
  EXPECT_THAT(why_not("10.0.1.8"), HasSubstr("allow list"));
  EXPECT_THAT(why_not("10.9.0.9"), HasSubstr("allow list"));
  EXPECT_THAT(why_not("10.9.0.53"), HasSubstr("alert_only"));
  EXPECT_EQ(why_not("10.9.0.10"), "");
  allow({"10.8.0.9"});
  expect_refused("holds no tracked prefix");
}

TEST_F(Policies, TheLongestMatchDecidesAlertOnly) {
  policy.groups = {{.name = "all", .prefixes = prefixes({"0.0.0.0/0", "10.0.1.7"}), .alert_only = true},
                   {.name = "ours", .prefixes = prefixes({"10.0.1.0/24", "10.9.0.128/25"}), .alert_only = false}};
  const ActionConfig config{.json_lines = "/dev/null"};
  for (int order = 0; order < 2; ++order) {
    EXPECT_NO_THROW(compile(policy, *table));
    EXPECT_EQ(why_not("10.0.1.8") + why_not("10.9.0.200"), "");
    for (const char* spared : {"10.0.0.1", "10.0.1.7", "10.0.1.0/24", "10.9.0.1", "10.9.0.0/24"}) {
      EXPECT_THAT(why_not(spared), HasSubstr("alert_only")) << spared;
    }
    for (const auto& [tracked, may_ban] :
         {std::pair{"10.0.1.0/24", true}, {"10.9.0.0/24", true}, {"10.0.1.7", false}}) {
      EXPECT_EQ((BanRules{&policy, &config, table.get()}.terms_for(Prefix::parse(tracked)).may_ban), may_ban);
    }
    policy.groups = {policy.groups[1], policy.groups[0]};
  }
}

TEST_F(Policies, AGroupWithNoLimitGivesItsHoldAndLeavesTheLimitsAlone) {
  policy.limit.bits_per_s = 1e7;
  policy.groups = {group("large", {"10.0.0.0/22"}, 1e9),
                   {.name = "slow", .prefixes = prefixes({"10.0.1.7", "10.9.0.0/24"}), .hold = 9s, .alert_only = true}};
  const RuleTable rules(compile(policy, *table), 20ms);
  for (const auto& [tracked, bits, hold] : {std::tuple{"10.0.1.7", 1e9, 9s},
                                            {"10.9.0.0/24", 1e7, 9s},
                                            {"10.0.1.0/24", 1e9, 2s},
                                            {"2001:db8::/48", 1e7, 2s}}) {
    for (const Rule& rule :
         {rules.rule(subject_of(key_of(*table, tracked))), policy.rule_for(Prefix::parse(tracked))}) {
      EXPECT_EQ(rule.limit.bits_per_s, bits) << tracked;
      EXPECT_EQ(rule.hold, hold) << tracked;
    }
  }
}

TEST_F(Policies, AGroupThatSetsOnlyAWindowLeavesTheLimitsAroundItAlone) {
  policy.limit.bits_per_s = 1e7;
  policy.groups = {{.name = "large", .prefixes = prefixes({"10.0.0.0/22"}), .bits_per_s = 1e9, .hold = 9s},
                   {.name = "bursty", .prefixes = prefixes({"10.0.1.0/24", "10.9.0.0/24"}), .window = 500ms},
                   group("host", {"10.0.1.7"}, 1e6)};
  const RuleTable rules(compile(policy, *table), 20ms);
  for (const auto& [tracked, name, bits, window, hold] : {std::tuple{"10.0.0.0/22", "large", 1e9, 20ms, 9s},
                                                          {"10.0.1.0/24", "large", 1e9, 500ms, 9s},
                                                          {"10.0.1.7", "host", 1e6, 500ms, 2s},
                                                          {"10.9.0.0/24", "bursty", 1e7, 500ms, 2s}}) {
    for (const Rule& rule :
         {rules.rule(subject_of(key_of(*table, tracked))), policy.rule_for(Prefix::parse(tracked))}) {
      EXPECT_EQ(std::tuple(rule.name, rule.limit.bits_per_s, rules.window(rule), rule.hold),
                std::tuple(name, bits, window, hold));
    }
  }
}

TEST_F(Policies, APrefixIsNotRetiredFromUnderItsRule) {
  allow({"10.0.1.7", "10.9.0.0/24"});
  EXPECT_THAT(why_kept("10.0.1.7"), HasSubstr("rule 'allow' would no longer apply to 10.0.1.7/32"));
  EXPECT_EQ(why_kept("10.9.0.0/24"), "");
  allow({"10.0.1.7", "10.0.1.0/24"});
  EXPECT_EQ(why_kept("10.0.1.7"), "");
  allow({});
  policy.groups = {{.name = "sum", .prefixes = prefixes({"10.0.1.0/24"}), .sum_limit = {.bits_per_s = 1e9}},
                   {.name = "flagged", .prefixes = prefixes({"10.0.1.7"}), .alert_only = true}};
  EXPECT_THAT(why_kept("10.0.1.0/24"), HasSubstr("would count for 10.0.0.0/22"));
  EXPECT_EQ(why_kept("10.0.1.7"), "");
}

TEST(PrefixSearch, AgreesWithAScan) {
  std::mt19937 random(1);
  const auto draw = [&] {
    const std::uint64_t bits = random() << 56U;
    return Prefix(random() % 4 == 0 ? Address::ipv6(bits, 0) : Address::ipv4(bits >> 32U), random() % 9);
  };
  for (int round = 0; round < 5000; ++round) {
    std::set<Prefix> list;
    std::generate_n(std::inserter(list, list.end()), round % 30, draw);
    const Prefix prefix = draw();
    const Prefix* around = nullptr;
    const Prefix* within = nullptr;
    for (const Prefix& other : list) {
      around = other.contains(prefix) ? &other : around;
      within = within == nullptr && prefix.contains(other) ? &other : within;
    }
    ASSERT_EQ(longest_around(list, prefix), around);
    ASSERT_EQ(first_within(list, prefix), within);
  }
}

TEST_F(Policies, CheckingEveryBanAgainstLongListsTakesLessThanMakingThemSeveralTimes) {
  const std::clock_t start = std::clock();
  Group spared{.name = "spared", .alert_only = true};
  for (std::uint32_t i = 0; i < 50'000; ++i) {
    spared.prefixes.emplace_back(Address::ipv4(0x0900'0000 + i), 32);
    policy.allow.emplace(Address::ipv4(0x0800'0000 + i), 32);
  }
  policy.groups = {spared};
  const std::clock_t made = std::clock();
  const ActionConfig config{.json_lines = "/dev/null"};
  for (std::uint32_t i = 0; i < 4096; ++i) {
    const Prefix victim(Address::ipv4(0x0A00'0000 + (i % 1024)), 32);
    ASSERT_FALSE((BanRules{&policy, &config, table.get()}.measures_for(victim).all.empty()));
  }
  EXPECT_LT(std::clock() - made, 5 * (made - start));
}

TEST_F(Policies, MistakesAreRefusedByName) {
  policy.groups = {group("a", {"10.0.1.8"}, 1)};
  expect_refused("10.0.1.8/32 holds no tracked prefix, so its traffic counts for 10.0.1.0/24");
  policy.groups = {group("a", {"10.0.1.7"}, 1), group("b", {"10.0.1.7"}, 2)};
  expect_refused("groups 'a' and 'b' both set limits for 10.0.1.7/32");
  policy.groups = {group("a", {"10.0.1.7"}, 1), group("a", {"10.9.0.0/24"}, 2)};
  expect_refused("'a' is taken");
  policy.groups = {group("a", {"10.0.1.7"}, {})};
  expect_refused("sets no limit");
  policy.groups = {group("a", {}, 1)};
  expect_refused("has no prefixes");
  policy.groups = {group("a", {"10.0.1.7"}, -5)};
  expect_refused("out of range");
  policy.groups = {group("a\nb", {"10.0.1.7"}, 1)};
  expect_refused("control characters");
}

TEST(ActionSettings, TheDefaultIsToWatchAndMistakesAreRefused) {
  Cluster cluster;
  cluster.replicas.resize(6);
  cluster.replicas[1].serves_peers = false;
  EXPECT_TRUE(ActionConfig().watch_only());
  EXPECT_THAT(ActionConfig().actors_in(cluster), ElementsAre(0, 2, 3));
  const auto refuses = [&](const std::function<void(ActionConfig&)>& spoil, const char* cause) {
    ActionConfig config;
    spoil(config);
    EXPECT_THAT([&] { config.validate(cluster); }, ThrowsMessage<Error>(HasSubstr(cause)));
  };
  refuses([](ActionConfig& c) { c.exabgp.shortest_v4 = 0; }, "shortest_v4");
  refuses([](ActionConfig& c) { c.exabgp.shortest_v6 = 0; }, "shortest_v6");
  refuses([](ActionConfig& c) { c.exabgp.blackhole.communities = {"1:2 ]\nshutdown"}; }, "community");
  refuses([](ActionConfig& c) { c.exabgp.blackhole.communities = {"65536:1"}; }, "community");
  refuses([](ActionConfig& c) { c.exabgp.blackhole.next_hops[0] = "192.0.2.1\n"; }, "next_hop_v4");
  refuses([](ActionConfig& c) { c.exabgp.blackhole.next_hops[1] = "192.0.2.1"; }, "next_hop_v6");
  refuses([](ActionConfig& c) { c.script.path = "notify.sh"; }, "absolute path");
  refuses([](ActionConfig& c) { c.actors = {0, 0}; }, "twice");
  refuses([](ActionConfig& c) { c.actors = {6}; }, "not a replica");
  refuses([](ActionConfig& c) { c.actors = {1}; }, "every topic");
}

}  // namespace
}  // namespace tallycast::detector
