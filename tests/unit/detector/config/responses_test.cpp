// Responses for each customer: from the rules file to verdicts, and from orders and verdicts to routes.
#include <gmock/gmock.h>

#include "detector/config/rules_file.hpp"
#include "detector/proof/ban_rules.hpp"
#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

constexpr std::string_view kScrub = R"(
[[response]]
name = "scrub"
announce_length_v4 = 24
next_hop_v4 = "192.0.2.9"
communities = ["65001:777"]
)";
constexpr std::string_view kAcme = "[[group]]\nname = 'acme'\nprefixes = ['10.0.0.0/22']\n";

Prefix net(std::string_view text) { return Prefix::parse(text); }

RulesFile parse(std::string_view text, std::string_view detect = "", std::string_view exabgp = "") {
  Settings settings{.rules_file = "rules.toml"};
  settings.cluster.replicas.resize(3);
  return RulesFile::parse(
      settings, fmt::format("version = 1\n[detect]\npps = 1000\n{}\n[actions.exabgp]\npipe = '/pipe'\n{}\n{}\n{}",
                            detect, exabgp, kScrub, text));
}

std::string acme(std::string_view more) { return fmt::format("{}{}", kAcme, more); }

TEST(ResponseFields, OnlyAResponseThatSurelyDivertsMayCoverMoreThanAVictim) {
  const auto refuses = [](const std::string& text, const std::string& cause) {
    EXPECT_THAT([&] { parse(text); }, testing::ThrowsMessage<Error>(HasSubstr(cause))) << text;
  };
  const std::string wide = "[[response]]\nname = 'x'\nannounce_length_v4 = 24\n";
  for (const char* route :
       {"communities = ['1:2']", "next_hop_v4 = '192.0.2.1'", "next_hop_v6 = '0100:0::1'",
        "next_hop_v4 = '192.0.2.9'\ncommunities = ['65001:666']", "next_hop_v4 = '192.0.2.9'\ndrops = true"}) {
    refuses(wide + route, "a victim's neighbours");
  }
  refuses(wide + "next_hop_v4 = '192.0.2.9'\ncommunities = ['65535:666']\ndrops = false", "drops can be false only");
  refuses(wide + "next_hop_v4 = '192.0.2.9 med 1'", "is not an IPv4 address");
  refuses("[[response]]\nname = 'blackhole'", "is taken");
  refuses(std::string(kScrub), "is taken");
  refuses(acme("sum_pps = 1\non_sum = 'blackhole'"), "a sum proves no address");
  refuses(acme("sum_pps = 1\non_sum = 'flowspec'"), "a sum proves no address");
  refuses(acme("on_sum = 'scrub'"), "needs sum_pps");
  refuses(acme("response = 'srcub'"), "the name of a [[response]]");
  refuses(acme("pps = 1\nflowspec = true\nresponse = 'scrub'"), "only one of them");
  refuses("[[group]]\nname = 'g'\nprefixes = ['2001:db8::/32']\nresponse = 'scrub'", "needs next_hop_v6");
  refuses("[[group]]\nname = 'g'\nprefixes = ['10.0.0.0/19']\nsum_pps = 1\non_sum = 'scrub'", "max_announcements");
}

TEST(ResponseFields, OneWithTheBlackholesOwnCommunitiesDropsUnlessItSaysOtherwise) {
  const auto diverts = [](std::string_view route) {
    const std::string text = fmt::format("[[response]]\nname = 'x'\nnext_hop_v4 = '192.0.2.9'\n{}", route);
    return parse(text, "", "communities = ['65001:9999', '65535:65281']").actions.exabgp.responses.at("x").diverts;
  };
  EXPECT_FALSE(diverts("communities = ['65001:9999']"));
  EXPECT_TRUE(diverts("communities = ['65001:9999']\ndrops = false"));
  EXPECT_TRUE(diverts("communities = ['65535:65281']"));
}

TEST(Response, WidensOrDividesAPrefix) {
  const Response response{.lengths = {24, 65}};
  EXPECT_THAT(response.announced_for(net("10.0.1.7"), 1), ElementsAre(net("10.0.1.0/24")));
  EXPECT_THAT(response.announced_for(net("2001:db8::/63"), 4),
              ElementsAre(net("2001:db8::/65"), net("2001:db8:0:0:8000::/65"), net("2001:db8:0:1::/65"),
                          net("2001:db8:0:1:8000::/65")));
  EXPECT_THAT(response.announced_for(net("2001:db8::/32"), 1000), IsEmpty());
}

class Responses : public testing::Test {
 protected:
  void load(std::string_view text, std::string_view detect = "") { rules = parse(text, detect); }

  static std::vector<std::string> texts_of(const Measures& measures) {
    std::vector<std::string> texts;
    texts.reserve(measures.all.size() + 1);
    for (const Measure& it : measures.all) {
      texts.push_back(it.prefix.to_string() + (it.handling.diverts ? " " + it.handling.response : ""));
    }
    if (measures.refusal) {
      texts.push_back(*measures.refusal);
    }
    return texts;
  }

  RulesFile rules;
  PrefixTable table{
      PrefixList(std::vector{net("10.0.0.0/23"), net("10.0.2.0/24"), net("10.0.3.0/25"), net("10.9.0.0/16")})};
  BanRules ban_rules{&rules.policy, &rules.actions, &table, 20ms};
};

TEST_F(Responses, ASumDivertsOnlyWhatIsWhollyTrackedAndSaysSo) {
  load(acme("sum_pps = 1000\non_sum = 'scrub'"), "allow = ['10.0.2.0/24']");
  EXPECT_THAT(texts_of(ban_rules.measures_for_sum("acme")),
              ElementsAre("10.0.0.0/24 scrub", "10.0.1.0/24 scrub", HasSubstr("10.0.3.0/24 cannot be diverted")));
  load(acme("sum_pps = 1000"));
  EXPECT_THAT(texts_of(ban_rules.measures_for_sum("acme")), IsEmpty());
}

TEST_F(Responses, NoDiversionOutlastsTheKindOfItsResponse) {
  load("[[response]]\nname = 'old'");
  EXPECT_THAT(why_forbidden(net("10.0.1.0/24"), rules.policy, rules.actions.exabgp, {"old", true}),
              Optional(HasSubstr("now drops")));
}

TEST_F(Responses, TheLongestPrefixChoosesWhetherThereAreFilters) {
  load(acme("response = 'flowspec'\n[[group]]\nname = 'in'\nprefixes = ['10.0.2.0/24']\npps = 1\nflowspec = false"));
  EXPECT_TRUE(ban_rules.wants_filters(net("10.0.0.0/23")));
  EXPECT_FALSE(ban_rules.wants_filters(net("10.0.2.0/24")));
  EXPECT_FALSE(ban_rules.wants_filters(net("10.9.0.0/16")));
}

TEST_F(Responses, NothingOutsideBannableIsBannedOrDiverted) {
  load(acme("response = 'scrub'"), "bannable = ['10.9.1.0/24', '10.0.1.0/25']");
  EXPECT_THAT(texts_of(ban_rules.measures_for(net("10.9.1.1"))), ElementsAre("10.9.1.1/32"));
  for (const char* host : {"10.9.0.1", "10.0.1.7"}) {
    EXPECT_THAT(texts_of(ban_rules.measures_for(net(host))), ElementsAre(HasSubstr("bannable")));
  }
}

class Diversions : public testing::Test, public World {
 protected:
  Diversions() {
    config.exabgp.responses["scrub"] = {.next_hops = {"192.0.2.9"}, .diverts = true, .lengths = {24}};
    reload();
  }

  void drop_by_hand_what_floods_divert() {
    floods = diverted = {low};
    reload();
    ban(0, low);
    run(1s);
    ASSERT_TRUE(drops(0));
  }
  bool drops(std::uint16_t id) { return at(id).plan(clock(id)).bans.at({low}).blackhole; }

  Prefix low = net("10.0.0.0/24");
  Prefix high = net("10.0.1.0/24");
};

TEST_F(Diversions, OneByHandOutlastsEveryFolderAndIsLiftedAsItWasGiven) {
  ban(0, net("10.0.0.0/23"), {}, "scrub");
  run(1s);
  for (std::uint16_t id = 0; id < 3; ++id) {
    kill(id);
    actors.at(id).disk = {};
  }
  heal();
  run(5s);
  EXPECT_THAT(routes(2), ElementsAre(low, high));
  EXPECT_EQ(at(2).plan(clock(2)).responses.at(high).next_hops[0], "192.0.2.9");
  unban(1, net("10.0.0.0/23"));
  run(5s);
  EXPECT_THAT(routes(2), IsEmpty());
  EXPECT_EQ(told[high].back(), 'u');
}

TEST_F(Diversions, OneThatAnActorUpholdsKeepsUpNoBlackholeThatItForbids) {
  drop_by_hand_what_floods_divert();
  allowed.insert(low);
  configure(2);
  run(2s);
  for (std::uint16_t id = 0; id < 3; ++id) {
    EXPECT_FALSE(drops(id)) << id;
    EXPECT_EQ(at(id).suspended(clock(id)).size(), 1) << id;
  }
}

TEST_F(Diversions, ABlackholeThatAllForbidIsLiftedForGoodThoughItsPrefixIsDiverted) {
  drop_by_hand_what_floods_divert();
  allowed.insert(low);
  reload();
  run(5s);
  allowed.clear();
  reload();
  run(2s);
  EXPECT_FALSE(drops(0));
}

TEST_F(Diversions, AMessageKeepsThoseThatAreUpheldApartFromDrops) {
  const Message message{.standing = {.upheld = BanSet{{low}, {high}}}};
  EXPECT_EQ(decode(encode(message)).standing, message.standing);
}

TEST_F(Diversions, AScriptUndoesADropBeforeItDivertsTheSamePrefixAndTheReverse) {
  run(Coordinator::kAway);
  ban(0, low);
  run(1s);
  ban(1, low, {}, "scrub");
  run(1s);
  EXPECT_EQ(told[low], "bub");
  scripts_fail = true;
  ban(2, low);
  run(500ms);
  scripts_fail = false;
  run(2s);
  EXPECT_EQ(told[low], "bubuub");
  ban(0, low, {}, "blackhole");
  run(1s);
  EXPECT_EQ(told[low], "bubuub");
}

TEST_F(Diversions, AScriptIsToldThatItUndoesOneThoughEveryFolderIsLost) {
  ban(0, low, 5s, "scrub");
  run(4900ms);
  for (std::uint16_t id = 0; id < 3; ++id) {
    kill(id);
    actors.at(id).disk = {};
  }
  run(1s);
  heal();
  run(Coordinator::kAway + 5s);
  EXPECT_EQ(told[low], "bu");
  EXPECT_EQ(last_handling, (Handling{"scrub", true}));
}

TEST_F(Diversions, TheLinesSayThatADropHasBecomeADiversion) {
  config.json_lines = "/lines";
  reload();
  std::vector<std::string> lines;
  run(Coordinator::kAway);
  for (const char* response : {"", "scrub"}) {
    ban(0, low, {}, response);
    for (int step = 0; step < 10; ++step) {
      run(kActorStep);
      for (const Notification& line : at(0).lines(clock(0))) {
        lines.push_back((line.record.on ? "ban " : "unban ") + line.record.handling.response);
        at(0).board().merge(line.record);
      }
    }
  }
  EXPECT_THAT(lines, ElementsAre("ban ", "unban ", "ban scrub"));
}

TEST(BanWithATime, EndsAtEveryActorWithNoLeaderOrWitnessAndNeverReturns) {
  World world;
  world.ban(0, victim(1), 30s, "");
  world.run(1s);
  world.kill(0);
  for (World::Actor& actor : world.actors) {
    actor.cut_off = true;
    actor.link = MemoryRegister::Link::kDown;
  }
  world.run(28s);
  EXPECT_THAT(world.routes(2), ElementsAre(victim(1)));
  world.run(2s);
  EXPECT_THAT(world.routes(2), IsEmpty());
  EXPECT_THAT(world.at(2).suspended(world.clock(2)), IsEmpty());
  world.ever_announced.clear();
  world.heal();
  world.run(10s);
  EXPECT_THAT(world.ever_announced, IsEmpty());
  EXPECT_THAT(world.at(0).board().orders().live(), IsEmpty());
  EXPECT_EQ(world.told_at[0][victim(1)], "bu");
}

}  // namespace
}  // namespace tallycast::detector
