// Policing in the detector: from the rules file and the meters' present rates to what the interfaces drop.
#include <gmock/gmock.h>

#include "detector/drops/drop_book.hpp"
#include "detector/drops/known_orders.hpp"
#include "detector/proof/ban_rules.hpp"
#include "protocol/fast/signal/target.hpp"
#include "unit/detector/bans/support.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::DoubleNear;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kPolicedGroup = "[[group]]\nname = 'acme'\nprefixes = ['10.0.0.0/22']\n";

RulesFile policing_file(std::string_view text, std::vector<InputSpec> inputs = {}) {
  Settings settings{.rules_file = "rules.toml", .inputs = std::move(inputs)};
  settings.cluster.replicas.resize(3);
  return RulesFile::parse(settings, fmt::format("version = 1\n[actions]\njson_lines = '/lines'\n{}", text));
}

std::string policed_group(std::string_view more) { return fmt::format("{}{}\n", kPolicedGroup, more); }

class DropBookTest : public testing::Test {
 protected:
  void use(std::string_view text) {
    configuration = std::make_shared<const Configuration>(Configuration::of(table, policing_file(text), Fit::kWhole));
    book.set_rules(configuration, std::make_shared<const RuleTable>(configuration->compiled, 20ms), nodes);
    book.set_exempt({});
  }

  [[nodiscard]] PresentRate prefix(const char* text, double packets) const {
    return {subject_of(key_of(*table, text)), {.packets_per_s = packets}};
  }
  static PresentRate sum(double packets) { return {subject_of_sum("acme"), {.packets_per_s = packets}}; }
  /// Under the limit that applies to it and has this match.
  [[nodiscard]] PresentRate target(const char* text, double packets, std::string_view match = "") const {
    for (const TargetPolicy* const rule : configuration->rules.policy.targets.applying_to(Prefix::parse(text))) {
      if (describe(rule->match) == match) {
        EXPECT_TRUE(rule->rule.polices);
        const RateTarget named = target_of(Prefix::parse(text), rule->id);
        return {.subject = subject_of(named), .rate = {.packets_per_s = packets}, .target = named};
      }
    }
    throw Error("no such limit");
  }
  /// A meter reads them twice.
  void read(std::vector<PresentRate> rates) {
    std::ranges::for_each(rates, [](PresentRate& one) { one.span = 10ms; });
    for (int turn = 0; turn < 2; ++turn) {
      now += 5ms;
      book.take(0, {now, rates}, now);
    }
  }
  /// The share of UDP packets to the address that pass.
  double pass(const char* address, std::uint8_t protocol = 17) {
    const auto holds = [to = Prefix::parse(address)](const Prefix& around) { return around.contains(to); };
    double least = 1;
    for (const DropRule& rule : book.table(now).rules) {
      const bool covers = holds(rule.to) && std::ranges::none_of(rule.except, holds);
      if (covers && !rule.is_dry && rule.match.protocol.value_or(protocol) == protocol) {
        least = std::min(least, rule.pass);
      }
    }
    return least;
  }

  std::shared_ptr<const PrefixTable> table =
      table_of({"0.0.0.0/0", "10.0.0.0/23", "10.0.1.0/25", "10.0.2.0/23", "10.9.0.0/16"});
  std::shared_ptr<const Configuration> configuration;
  std::set<Prefix> nodes;
  DropBook book;
  Time now{1000h};
};

TEST_F(DropBookTest, ASumOfManyPartsComesAfterALaterSingleFlood) {
  use("[[group]]\nname = 'acme'\nprefixes = ['10.0.0.0/23', '10.9.0.0/16']\non_sum = 'police'\nsum_pps = 1000\n"
      "[[group]]\nname = 'other'\nprefixes = ['10.0.2.0/23']\nresponse = 'police'\npps = 1000");
  read({sum(5000)});
  read({sum(5000), prefix("10.0.2.0/23", 5000)});
  const std::vector<DropRule> rules = book.table(now).rules;
  ASSERT_GT(rules.size(), 2U);
  EXPECT_EQ(rules.front().to, Prefix::parse("10.0.2.0/23"));
}

TEST_F(DropBookTest, DropsOnlyWhatTheLimitCounts) {
  use("[detect]\npps = 1000\nallow = ['10.0.0.9']\n" + policed_group("response = 'police'"));
  read({prefix("10.0.0.0/23", 10'000), prefix("10.9.0.0/16", 10'000)});
  EXPECT_THAT(pass("10.0.0.1"), DoubleNear(0.1, 1e-9));
  for (const char* spared : {"10.0.0.9", "10.0.1.1", "10.0.2.1", "10.9.0.1"}) {
    EXPECT_EQ(pass(spared), 1) << spared;
  }
  now += kReadingLasts;
  EXPECT_THAT(book.table(now).rules, IsEmpty());
}

TEST_F(DropBookTest, HostsThatShareADigestAreEachHeldToTheirOwnRate) {
  use(policed_group("host_pps = 1000\nresponse = 'police'"));
  const auto twin = [this](const char* address, double packets) {
    PresentRate rate = target(address, packets);
    rate.subject = kFirstTarget;
    return rate;
  };
  read({twin("10.0.0.1", 2000), twin("10.0.0.2", 4000)});
  EXPECT_THAT(pass("10.0.0.1"), DoubleNear(0.5, 1e-9));
  EXPECT_THAT(pass("10.0.0.2"), DoubleNear(0.25, 1e-9));
  book.count({}, now += 10s);
  read({twin("10.0.0.3", 10'000)});
  EXPECT_EQ(pass("10.0.0.1"), 1);
  EXPECT_THAT(pass("10.0.0.3"), DoubleNear(0.1, 1e-9));
}

TEST_F(DropBookTest, CapsEachWindowForAWhileAfterAFloodButOnlyWhileAMeterIsHeard) {
  use(policed_group("host_pps = 1000\nhost_mbps = 8\nwindow_ms = 100\nresponse = 'police'"));
  const auto rules_after = [&](Duration pause) {
    book.set_heard(now += pause);
    return book.table(now).rules;
  };
  read({target("10.0.0.1", 10'000)});
  EXPECT_EQ(rules_after(0s).at(0).allowance, (Counts{110'000, 110}));
  const std::vector<DropRule> idle = rules_after(29s);
  ASSERT_EQ(idle.size(), 1);
  EXPECT_EQ(std::tuple(idle[0].to, idle[0].pass, idle[0].allowance.packets, idle[0].window),
            std::tuple(Prefix::parse("10.0.0.1"), 1.0, std::uint64_t{110}, Duration(100ms)));
  EXPECT_EQ(book.report(now).active, 0);
  EXPECT_THAT(book.table(now += 900ms).rules, IsEmpty());
  EXPECT_EQ(rules_after(0s).size(), 1);
  book.set_exempt({Prefix::parse("10.0.0.1")});
  EXPECT_THAT(rules_after(0s), IsEmpty());
  book.set_exempt({});
  EXPECT_THAT(rules_after(1s), IsEmpty());
}

TEST_F(DropBookTest, CapsNoLimitThatMayHoldANarrowerFlood) {
  use(policed_group("host_pps = 1000\npps = 3000\nsum_pps = 5000\nresponse = 'police'\non_sum = 'police'") +
      "[[group]]\nname = 'one'\nprefixes = ['10.0.0.7']\n[[group.limit]]\nmatch = {protocol = 'udp'}\nhost_pps = 500");
  read({sum(900'000), prefix("10.0.0.0/23", 90'000), target("10.0.0.1", 2000), target("10.0.0.7", 9000),
        target("10.0.0.7", 1000, "udp")});
  book.set_heard(now);
  EXPECT_EQ(book.table(now).rules.size(), 5);
  book.set_heard(now += 1s);
  std::vector<std::uint64_t> caps;
  for (const DropRule& rule : book.table(now).rules) {
    caps.push_back(rule.allowance.packets);
  }
  EXPECT_THAT(caps, testing::UnorderedElementsAre(11, 22));
}

TEST_F(DropBookTest, APrefixWaitsUntilAMeterHasReadAllOfItsFloodedHosts) {
  use(policed_group("host_pps = 50\npps = 35000\nresponse = 'police'"));
  const auto turn = [&](int nth, double prefix_packets) {
    now += 5ms;
    book.take(0, {now, {prefix("10.0.2.0/23", prefix_packets)}}, now);
    PresentRates hosts{.at = now, .lag = 5ms * std::min(nth + 1, 3)};
    for (int host = nth % 4 * 100; hosts.rates.size() < 100; ++host) {
      hosts.rates.push_back(target(fmt::format("10.0.{}.{}", 2 + (host / 256), host % 256).c_str(), 375));
    }
    book.take(0, hosts, now);
    return pass("10.0.3.255");
  };
  int nth = 0;
  for (; nth < 40; ++nth) {
    ASSERT_EQ(turn(nth, 153'000), 1) << nth;
  }
  while (turn(nth, 1'000'000) > 0.05) {
    ASSERT_LT(++nth, 60) << "a flood on the prefix itself is still policed";
  }
}

TEST_F(DropBookTest, ServesAKindThenItsHostThenItsPrefixThenItsSum) {
  use(
      policed_group("host_pps = 1000\npps = 3000\nsum_pps = 5000\nresponse = 'police'\non_sum = 'police'\n"
                    "[[group.limit]]\nmatch = {protocol = 'udp'}\nhost_pps = 500"));
  read({sum(52'000), prefix("10.0.0.0/23", 51'000), target("10.0.0.1", 50'300), target("10.0.0.1", 50'000, "udp")});
  EXPECT_THAT(pass("10.0.0.1"), DoubleNear(0.01, 1e-9));
  EXPECT_EQ(pass("10.0.0.1", 6), 1);
  EXPECT_EQ(pass("10.0.0.2"), 1);
  EXPECT_EQ(pass("10.0.2.1"), 1);
}

TEST_F(DropBookTest, PolicesOneKindAndLeavesTheGroupItsBans) {
  use(policed_group("pps = 1000\n[[group.limit]]\nmatch = {protocol = 'udp'}\npps = 500\nresponse = 'police'"));
  read({target("10.0.0.0/23", 5000, "udp"), prefix("10.0.0.0/23", 5000)});
  EXPECT_THAT(pass("10.0.0.1"), DoubleNear(0.1, 1e-9));
  EXPECT_EQ(pass("10.0.0.1", 6), 1);
  EXPECT_EQ(pass("10.0.1.1"), 1);
}

TEST_F(DropBookTest, SparesASubjectThatHoldsWhatMayNotBeDropped) {
  const std::string rules = policed_group("pps = 1000\nhost_pps = 1000\nresponse = 'police'");
  const std::string inner = "[[group]]\nname = 'one'\nprefixes = ['10.0.0.7']\n";
  for (const auto& [text, cause] : {std::pair(rules + inner + "alert_only = true", "has alert_only"),
                                    {rules + inner + "response = 'blackhole'", "has another response"},
                                    {"[detect]\nbannable = ['10.0.0.8/29']\n" + rules, "no prefix in bannable"},
                                    {rules, "10.0.0.7/32 is exempt"}}) {
    book = {};
    use(text);
    book.set_exempt(text == rules ? std::set{Prefix::parse("10.0.0.7")} : std::set<Prefix>());
    read({prefix("10.0.0.0/23", 90'000), target("10.0.0.7", 80'000), target("10.0.0.8", 2000)});
    EXPECT_EQ(pass("10.0.0.7"), 1) << cause;
    EXPECT_EQ(pass("10.0.0.6"), 1) << cause;
    EXPECT_EQ(pass("10.0.0.8"), 0.5) << cause;
    EXPECT_THAT(book.report(now).problems, ElementsAre(HasSubstr(cause)));
  }
}

TEST_F(DropBookTest, AnExemptionOrNewRulesEndItAtOnce) {
  use(policed_group("host_pps = 1000\nresponse = 'police'"));
  const PresentRate flood = target("10.0.0.7", 2000);
  read({flood});
  book.set_exempt({Prefix::parse("10.0.0.0/24")});
  EXPECT_EQ(pass("10.0.0.7"), 1);
  book.set_exempt({});
  read({flood});
  EXPECT_EQ(pass("10.0.0.7"), 0.5);
  use(policed_group("host_pps = 1000"));
  EXPECT_EQ(pass("10.0.0.7"), 1);
}

TEST_F(DropBookTest, NeighboursLoseNothingWhileNodesTakeUpANewLimitForTheFloodedHost) {
  const std::string limits = "prefixes = ['10.0.0.0/22']\nhost_pps = 1000\npps = 3000\nresponse = 'police'";
  use("[[group]]\nname = 'old'\n" + limits);
  const PresentRate of_prefix = prefix("10.0.0.0/23", 51'000);
  read({of_prefix, target("10.0.0.1", 50'000)});
  use("[[group]]\nname = 'new'\n" + limits);
  for (const Time end = now + 1s; now < end;) {
    read({of_prefix});
    ASSERT_EQ(pass("10.0.0.2"), 1);
  }
  read({of_prefix, target("10.0.0.1", 50'000)});
  EXPECT_THAT(pass("10.0.0.1"), DoubleNear(0.02, 1e-9));
}

constexpr std::string_view kHostAndUdp =
    "host_pps = 20000\nresponse = 'police'\n[[group.limit]]\nmatch = {protocol = 'udp'}\nhost_pps = 10000";

TEST_F(DropBookTest, AHostIsHeldAsSoonAsItsFloodChangesKind) {
  use(policed_group(kHostAndUdp));
  read({target("10.0.0.1", 200'000), target("10.0.0.1", 200'000, "udp")});
  EXPECT_EQ(pass("10.0.0.1", 6), 1);
  read({target("10.0.0.1", 200'000), target("10.0.0.1", 0, "udp")});
  EXPECT_THAT(pass("10.0.0.1", 6), DoubleNear(0.1, 1e-9));
}

TEST_F(DropBookTest, AFloodThatSomeIngressCountsUnderOtherLimitsHasNotEnded) {
  use(policed_group(kHostAndUdp));
  read({target("10.0.0.1", 200'000), target("10.0.0.1", 200'000, "udp")});
  PresentRate part = target("10.0.0.1", 100'000, "udp");
  part.is_partial = true;
  for (const Time end = now + 1s; now < end;) {
    read({target("10.0.0.1", 200'000), part});
    ASSERT_EQ(pass("10.0.0.1", 6), 1);
  }
}

TEST_F(DropBookTest, AHostIsHeldAsSoonAsTheLimitOnItsFloodsKindIsRemoved) {
  use(policed_group(kHostAndUdp));
  read({target("10.0.0.1", 200'000), target("10.0.0.1", 200'000, "udp")});
  use(policed_group("host_pps = 20000\nresponse = 'police'"));
  read({target("10.0.0.1", 200'000)});
  EXPECT_THAT(pass("10.0.0.1"), DoubleNear(0.1, 1e-9));
}

TEST_F(DropBookTest, LimitsThatOverlapCostTheNeighboursNothing) {
  use(
      policed_group("host_pps = 30000\npps = 45000\nresponse = 'police'\n"
                    "[[group.limit]]\nmatch = {protocol = 'udp'}\npps = 30000"));
  const auto of_udp = [this](double packets) { return target("10.0.2.0/23", packets, "udp"); };
  read({target("10.0.2.1", 200'000), of_udp(200'000), prefix("10.0.2.0/23", 205'000)});
  EXPECT_EQ(pass("10.0.2.9", 6), 1);
  read({target("10.0.2.1", 200'000), target("10.0.2.2", 200'000), of_udp(400'000), prefix("10.0.2.0/23", 405'000)});
  EXPECT_EQ(pass("10.0.2.9", 6), 1);
}

TEST_F(DropBookTest, AFloodThatSomeIngressCountsForThePrefixAroundCostsThatNothing) {
  use(policed_group("host_pps = 20000\npps = 60000\nresponse = 'police'"));
  read({target("10.0.1.7", 300'000), prefix("10.0.1.0/25", 150'000), prefix("10.0.0.0/23", 160'000)});
  EXPECT_EQ(pass("10.0.0.200"), 1);
  read({target("10.0.1.7", 300'000), prefix("10.0.1.0/25", 300'000), prefix("10.0.0.0/23", 120'000)});
  EXPECT_EQ(pass("10.0.0.200"), 0.5) << "a flood of its own";
}

TEST_F(DropBookTest, GoesByPrefixesThatTheWitnessesHaveNotConfirmed) {
  table = std::make_shared<const PrefixTable>(table->with_unconfirmed({{3, 5}}));
  use(policed_group("host_pps = 1000\nresponse = 'police'"));
  read({target("10.0.0.1", 2000)});
  EXPECT_EQ(pass("10.0.0.1"), 0.5);
}

OrderSet with_unban(Time given) {
  OrderSet orders;
  orders.add(Prefix::parse("10.0.0.1"),
             {.kind = Order::Kind::kExemption, .id = {1, 1}, .given = given, .lasts = 10min});
  return orders;
}

TEST(KnownOrders, AnExemptionLastsItsTimeWhateverTheWallClocksSay) {
  const Time now{1000h};
  for (const Time by_wall : {Time{1h}, Time{500'000h}}) {
    KnownOrders known;
    known.take_stored(with_unban(by_wall), true, now);
    known.take_stored(with_unban(by_wall), true, now + 5min);
    EXPECT_THAT(known.exempt_at(now + 9min), testing::Optional(testing::SizeIs(1)));
    EXPECT_THAT(known.exempt_at(now + 11min), testing::Optional(IsEmpty()));
    known.take_told(with_unban(Time{7h} - 4min), true, now - Time{7h}, now);
    known.take_stored(with_unban(by_wall), true, now);
    EXPECT_THAT(known.exempt_at(now + 5min), testing::Optional(testing::SizeIs(1)));
    EXPECT_THAT(known.exempt_at(now + 7min), testing::Optional(IsEmpty()));
  }
}

TEST(KnownOrders, AnOldCopyEndsNoExemptionAndIsNotEnoughToGoBy) {
  const Time now{1000h};
  KnownOrders known;
  known.take_stored({}, false, now);
  known.take_told({}, false, {}, now);
  EXPECT_EQ(known.exempt_at(now), std::nullopt);
  known.take_told(with_unban(now), true, {}, now);
  known.take_stored({}, true, now);
  EXPECT_THAT(known.exempt_at(now), testing::Optional(testing::SizeIs(1)));
}

TEST_F(DropBookTest, KindsThatOnlyMayOverlapAreEachHeld) {
  use(
      policed_group("response = 'police'\n[[group.limit]]\nmatch = {fragment = true}\nhost_pps = 1000\n"
                    "[[group.limit]]\nmatch = {protocol = 'udp'}\nhost_pps = 1000"));
  read({target("10.0.0.1", 5000, "udp"), target("10.0.0.1", 5000, "fragments")});
  EXPECT_EQ(book.table(now).rules.size(), 2);
}

TEST_F(DropBookTest, NamesAWiderLimitThatItHoldsOnlyLoosely) {
  use(policed_group("host_pps = 1000\npps = 3000\nresponse = 'police'"));
  read({prefix("10.0.0.0/23", 102'000), target("10.0.0.1", 100'000)});
  EXPECT_THAT(book.report(now).problems, IsEmpty());
  read({prefix("10.0.0.0/23", 120'000), target("10.0.0.1", 100'000)});
  EXPECT_THAT(book.report(now).problems, ElementsAre(HasSubstr("a far larger flood inside it")));
}

TEST_F(DropBookTest, AGroupsOwnLimitsAreADryRunWhoeverChoosesToPoliceThem) {
  const std::string rules = policed_group("response = 'police'") +
                            "[[group]]\nname = 'one'\nprefixes = ['10.0.2.0/23']\nhost_pps = 1000\npps = 1000\n";
  for (const bool is_dry : {true, false}) {
    use(rules + (is_dry ? "dry_run = true" : ""));
    read({target("10.0.2.1", 2000), prefix("10.0.2.0/23", 50'000)});
    EXPECT_EQ(pass("10.0.2.1") == 1, is_dry);
    DropCounts counts;
    for (const DropRule& rule : book.table(now).rules) {
      counts[rule.id] = {0, is_dry ? 30U : 7U};
    }
    book.count(counts, now);
    EXPECT_EQ(book.report(now).subjects.at(0).dropped.packets, is_dry ? 30 : 7);
  }
}

TEST_F(DropBookTest, NeverDropsWhatIsSentToANode) {
  nodes = {Prefix::parse("10.0.0.7")};
  const std::string rules = policed_group("pps = 1000\nresponse = 'police'");
  use(rules);
  read({prefix("10.0.0.0/23", 2000)});
  EXPECT_EQ(pass("10.0.0.7"), 1);
  EXPECT_THAT(book.report(now).problems, ElementsAre(HasSubstr("10.0.0.7/32 is a node's address")));
  use("[detect]\nallow = ['10.0.0.7']\n" + rules);
  read({prefix("10.0.0.0/23", 2000)});
  EXPECT_EQ(pass("10.0.0.7"), 1);
  EXPECT_EQ(pass("10.0.0.8"), 0.5);
}

TEST_F(DropBookTest, APrefixWithTooManyHolesLeavesTheOthersTheirRoom) {
  std::vector<Prefix> tracked{Prefix::parse("10.0.0.0/8")};
  for (unsigned nth = 0; nth <= DropTable::kMostRules; ++nth) {
    tracked.push_back(Prefix::parse(fmt::format("10.{}.{}.0/25", nth / 256, nth % 256)));
  }
  table = std::make_shared<PrefixTable>(PrefixList(tracked));
  use("[[group]]\nname = 'acme'\nprefixes = ['10.0.0.0/8']\npps = 1000\nresponse = 'police'");
  read({prefix("10.0.0.0/8", 2000), prefix("10.0.0.0/25", 2000)});
  EXPECT_EQ(book.table(now).rules.size(), 1);
  EXPECT_THAT(book.report(now).problems, ElementsAre(HasSubstr("separate parts")));
}

TEST_F(DropBookTest, LeavesStrangersAndUntrackedAddressesAlone) {
  use("[[group]]\nname = 'acme'\nprefixes = ['10.0.0.0/8']\nhost_pps = 100\nsum_pps = 1000\nresponse = 'police'\n"
      "on_sum = 'police'");
  read({target("10.5.0.1", 1000), sum(2000)});
  EXPECT_EQ(pass("10.5.0.1"), 1);
  EXPECT_EQ(pass("10.0.1.1"), 0.5);
  EXPECT_EQ(pass("10.9.0.1"), 0.5);
}

TEST_F(DropBookTest, ADryRunIsCountedApartAndChangesNothingElse) {
  use(policed_group("sum_pps = 1000\non_sum = 'police'\ndry_run = true") +
      "[[group]]\nname = 'one'\nprefixes = ['10.0.0.7']\nhost_pps = 5000\nresponse = 'police'");
  read({target("10.0.0.7", 10'000), sum(10'000)});
  EXPECT_EQ(pass("10.0.0.7"), 0.5);
  EXPECT_EQ(pass("10.0.2.1"), 1);
  DropCounts counts;
  for (const DropRule& rule : book.table(now).rules) {
    counts[rule.id] = {0, rule.is_dry ? 30U : 7U};
  }
  book.count(counts, now);
  const Json own{{"policing", book.report(now).json()}};
  Json rows{own, own, Json::object()};
  const Json all = take_policing(rows);
  EXPECT_EQ(all.at("dropped").at("packets"), 14);
  EXPECT_EQ(all.at("dry_run").at("packets"), 60);
  EXPECT_EQ(all.at("subjects").at(0).at("rule"), "one, host");
  EXPECT_EQ(all.at("subjects").at(0).at("dropped").at("packets"), 14);
}

TEST(PolicingFields, ABanFollowsOnlyWhereTheGroupNamesOne) {
  const auto bans = [](std::string_view keys) {
    const RulesFile rules = policing_file(policed_group(keys));
    const auto table = table_of({"10.0.0.0/22"});
    return BanRules{&rules.policy, &rules.actions, table.get(), 20ms}.measures_for(Prefix::parse("10.0.0.7")).all;
  };
  EXPECT_THAT(bans("pps = 1\nresponse = 'police'"), IsEmpty());
  EXPECT_EQ(bans("pps = 1\nresponse = 'police'\nthen = 'blackhole'").size(), 1);
  EXPECT_EQ(bans("pps = 1\nresponse = 'police'\n[[response]]\nname = 'police'").size(), 1);
}

TEST(PolicingFields, RefusesWhatCannotWork) {
  const auto refuses = [](std::string_view keys, const char* cause, const std::vector<InputSpec>& inputs = {}) {
    EXPECT_THAT([&] { policing_file(policed_group(keys), inputs); }, testing::ThrowsMessage<Error>(HasSubstr(cause)));
  };
  refuses("pps = 1\nthen = 'blackhole'", "needs response = \"police\"");
  refuses("response = 'police'\nthen = 'police'", "but must be \"blackhole\"");
  refuses("response = 'police'\nthen = 'blackhole'\ndry_run = true", "would not keep `then`");
  refuses("on_sum = 'police'", "needs sum_pps");
  refuses("sum_pps = 1\non_sum = 'police'\nthen_on_sum = 'blackhole'", "a sum proves no address");
  refuses("pps = 1\ndry_run = true", "no limit is policed");
  refuses("[[group.limit]]\nmatch = {protocol = 'udp'}\npps = 1\nresponse = 'blackhole'", "can only be \"police\"");
  for (const InputSpec& input :
       {InputSpec{.replicas = {0}, .listener = ExporterOptions{}}, InputSpec{.replicas = {0}, .pcap = "in.pcap"},
        InputSpec{.replicas = {0}, .interface = "in", .capture = CaptureWay::kRing}}) {
    refuses("response = 'police'", "needs every input to drop", {input});
  }
}

}  // namespace
}  // namespace tallycast::detector
