// A ban is a lease: it is decided once, runs only while its flood would be seen, and later rules only veto it.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "detector/actor/condition.hpp"
#include "unit/detector/proof/ruled_world.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

std::string acme(std::string_view terms) { return group("acme", "10.0.0.0/24", terms); }

/// It diverts just what it is given.
constexpr const char* kLocal = "[[response]]\nname = 'local'\nnext_hop_v4 = '192.0.2.10'\n";

std::string wide(std::string_view terms) { return group("acme", "10.0.0.0/23", terms); }

class Leased : public testing::Test, public RuledWorld {
 protected:
  void set_linger(Duration span) {
    linger = span;
    load("");
  }
  Ban listed(std::uint16_t id = 1) { return at(id).bans(clock(id)).at(0); }
  /// Expects the ban to stand at every step until then, and to be gone half a second later.
  void expect_end_after(Duration span, std::uint16_t id = 1) {
    for (const Time end = clock(id) + span - 2 * kActorStep; clock(id) < end;) {
      ASSERT_THAT(announced(id), testing::Not(IsEmpty())) << (end - clock(id)) / 1ms << " ms early";
      run(kActorStep);
    }
    run(600ms);
    EXPECT_THAT(announced(id), IsEmpty());
  }
  /// Actor 0 starts on a file of an earlier release, whose lines were all written now.
  void upgrade_from(std::initializer_list<std::string> wishes) {
    Message line =
        decode(fmt::format(R"({{"after":0,"from":0,"leads":false,"life":0,"more":false,"records":[{}],"sent":0,
        "speaks":false,"up_to":0,"version":6,"willing":false,"your_life":0,"your_serial":0}})",
                           fmt::join(wishes, ",")));
    std::ranges::for_each(line.old_wishes, [this](OldWish& it) { it.shift(clock(0).time_since_epoch()); });
    start(0);
    at(0).restore({}, line.old_wishes, clock(0));
    run(1s);
  }
};

/// Its ban has 20 s left. `fields` take the place of its own.
std::string old_wish(std::string_view prefix, std::string_view fields = R"("proof":null)") {
  auto wish = nlohmann::json::parse(
      fmt::format(R"({{"action":0,"actor":0,"at":-1000000,"began":-5000000,"bps":0.0,"diverts":false,"failed":false,
      "filter":null,"filters":[],"group":"","history":[],"in_doubt":false,"kind":1,"last_over":0,"lingers":false,
      "name":800,"on":true,"passed":[0.0,1000.0,1000000000,0],"pps":3000,"prefix":"{}","proved":[0.0,3000.0],
      "response":"","runner":null,"runs":0,"since":1,"stamp":1,"text":"{{}}","unseen_until":null,"until":23000000}})",
                  prefix));
  wish.update(nlohmann::json::parse(fmt::format("{{{}}}", fields)));
  return wish.dump();
}

TEST_F(Leased, ABanEndsOnTimeWhicheverActorsDieOrPauseAsItsFloodEnds) {
  for (const bool dies : {true, false}) {
    set_linger(2s);
    flood({victim(7)}, 3s);
    for (const std::uint16_t id : {0, 2}) {
      dies ? kill(id) : void(actors.at(id).paused = true);
    }
    expect_end_after(2s);
    ever_announced.clear();
    bring_back();
    run(5s);
    EXPECT_THAT(ever_announced, IsEmpty());
  }
}

TEST_F(Leased, TheLingerWaitsForTheFloodsIngress) {
  set_linger(3s);
  flood({victim(7)});
  run(1s);
  EXPECT_TRUE(listed().is_confirmed);
  unheard = {3};
  run(100s);
  restart_all();
  EXPECT_FALSE(listed().is_confirmed);
  EXPECT_THAT(condition_of(at(1), {}, {}, {}, clock(1)).problems,
              testing::Contains(HasSubstr("10.0.0.7/32, are unconfirmed")));
  unheard.clear();
  expect_end_after(2s);
}

TEST_F(Leased, AFloodThatGoesOnUnheardKeepsItsBanUpToTheCap) {
  set_linger(3s);
  lasting = {{victim(7)}};
  run(1s);
  unheard = {3};
  run(10s);
  EXPECT_LT(std::chrono::abs(listed().ends.value() - (clock(1) + kLongestUnconfirmed - 7s)), 1s);
  expect_end_after(listed().ends.value() - clock(1));
}

TEST_F(Leased, OnlyItsOwnIngressesHoldABan) {
  set_linger(3s);
  flood({victim(7)});
  unheard = {4};
  expect_end_after(3s);
  // This one has too many to name, and ingress 4 was unheard before it.
  for (const std::uint16_t lost : {4, 9}) {
    unheard = {4};
    prove(victim(7), [](Conviction& it) { it.ingresses = {{3, 0.2}}; });
    unheard.insert(lost);
    EXPECT_THAT(announced_after(5s), SizeIs(lost == 4 ? 0 : 1));
  }
}

TEST_F(Leased, AnIngressWithLittleOfAFloodsTotalHoldsItsBanIfThatIsAFloodToo) {
  set_linger(3s);
  const std::vector<IngressShare> five{{1, 0.2}, {2, 0.2}, {3, 0.2}, {4, 0.19}, {5, 0.19}};
  const auto is_held = [&](double packets_per_s, const std::vector<IngressShare>& latest) {
    unheard.clear();
    run(10s);
    prove(victim(7), [&](Conviction& it) {
      it.proved.packets_per_s = packets_per_s;
      it.ingresses = five;
      it.latest_ingresses = latest;
    });
    unheard = {6};
    return !announced_after(5s).empty();
  };
  EXPECT_FALSE(is_held(9000, five));
  EXPECT_TRUE(is_held(9000, {{6, 1}}));
  EXPECT_TRUE(is_held(90'000, five));
}

TEST_F(Leased, ABanWaitsForTheNewOwnerOfItsFloodsRouter) {
  const auto give_to = [this](std::uint16_t owner) {
    Routers declared;
    declared.add({.name = fmt::format("edge{}", owner), .senders = {Sender{}}, .owner = owner});
    routers = std::make_shared<const Routers>(declared);
    set_linger(5s);
  };
  chosen = {0};
  give_to(1);
  lasting = {{.victim = victim(7), .ingress = 1}};
  run(1s);
  give_to(2);
  run(30s);
  lasting.clear();
  const Time last_over = clock(0);
  unheard = {2};
  run(1s);
  // The verdict that the flood has ended comes late, and names only the old owner.
  prove(victim(7), [last_over](Conviction& it) {
    it.last_over = it.proved_from = last_over;
    it.ingresses = {{1, 1}};
  });
  run(60s);
  EXPECT_THAT(announced(0), SizeIs(1));
  unheard.clear();
  run(20s);
  EXPECT_THAT(announced(0), IsEmpty());
  // The move is over, so a flood through the old owner is that one's alone.
  run(601s);
  flood({.victim = victim(8), .ingress = 1});
  unheard = {2};
  expect_end_after(5s, 0);
}

TEST_F(Leased, ABanWaitsForTheHeirThatItsIngressNamesThoughNoActorSawTheMoveBegin) {
  set_linger(5s);
  chosen = {0};
  lasting = {{.victim = victim(7), .ingress = 1}};
  for (int minute = 0; minute < 11; ++minute) {
    at(0).take({.successions = {{1, 2}}}, clock(0));
    run(60s);
  }
  lasting.clear();
  unheard = {2};
  run(60s);
  EXPECT_THAT(announced(0), SizeIs(1));
  unheard.clear();
  run(20s);
  EXPECT_THAT(announced(0), IsEmpty());
}

TEST_F(Leased, ABanWaitsForAnOwnerThatTakesItsRouterBackAndNotForOneThatIsAway) {
  Routers declared;
  declared.add({.name = "edge", .senders = {Sender{}}, .owner = 2, .standby = 1});
  routers = std::make_shared<const Routers>(declared);
  set_linger(5s);
  unheard = {2};
  flood({.victim = victim(7), .ingress = 1});
  expect_end_after(5s);
  // No report of this flood comes between the owner's return and its death.
  flood({.victim = victim(8), .ingress = 1});
  unheard.clear();
  run(2s);
  unheard = {2};
  EXPECT_THAT(announced_after(60s), SizeIs(1));
}

TEST_F(Leased, TheDefaultLingerIsLongerOnlyThroughAnIngressThatNeedsIt) {
  Routers declared;
  declared.add(
      {.name = "slow", .owner = 2, .silent_after = 77s, .measuring = {.sends = Sends::kFlows, .timeout = 60s}});
  routers = std::make_shared<const Routers>(declared);
  states_linger = false;
  load("");
  flood({.victim = victim(7), .ingress = 1});
  expect_end_after(60s);
  flood({.victim = victim(8), .ingress = 2});
  expect_end_after(183'500ms);
}

TEST_F(Leased, AShortLingerThatWasAppliedEarlierOpensAndIsReported) {
  Routers declared;
  declared.add({.name = "quiet", .owner = 0, .silent_after = 30s});
  Settings node{.rules_file = "rules.toml", .routers = std::make_shared<const Routers>(declared)};
  node.cluster.replicas.resize(1);
  const std::string text = "version = 1\n[actions]\nlinger_ms = 5000\njson_lines = '/lines'\n";
  EXPECT_THROW(RulesFile::parse(node, text), Error);
  const auto file = RulesFile::parse(node, text, RulesFile::Origin::kApplied);
  EXPECT_EQ(file.actions.longer_lingers.at(0), 32'500ms);
  EXPECT_THAT(file.amendments, testing::ElementsAre(HasSubstr("the exporter quiet, and run with 32500")));
}

TEST_F(Leased, OneActorThatHearsIsEnoughToEndABanEverywhere) {
  set_linger(3s);
  flood({victim(7)});
  actors[0].blind = actors[1].blind = true;
  run(2500ms);
  EXPECT_TRUE(listed().is_confirmed);
  expect_end_after(500ms);
}

TEST_F(Leased, TheLingerWaitsWhileEveryActorIsDown) {
  set_linger(10s);
  flood({victim(7)});
  run(4s);
  for (std::uint16_t id = 0; id < 3; ++id) {
    kill(id);
  }
  run(60s);
  heal();
  run(1s);
  expect_end_after(5400ms);
}

TEST_F(Leased, AnActorThatWasCutOffRevivesNoBan) {
  set_linger(3s);
  flood({victim(7)});
  run(1s);
  isolate(2);
  EXPECT_THAT(announced_after(60s), IsEmpty());
  bring_back();
  for (int step = 0; step < 40; ++step) {
    ASSERT_THAT(announced_after(kActorStep), IsEmpty());
  }
  EXPECT_THAT(announced(2), IsEmpty());
}

TEST_F(Leased, AReadingExtendsABanUnderAnyNameAndLimitAndStartsNone) {
  linger = 3s;
  load(acme("pps = 1000"));
  flood({victim(7)});
  load(group("renamed", "10.0.0.0/24", "pps = 990"));
  lasting = {{.victim = victim(7), .is_proof = false}, {.victim = victim(8), .is_proof = false}};
  for (int step = 0; step < 200; ++step) {
    ASSERT_THAT(announced_after(kActorStep), ElementsAre("10.0.0.7/32"));
  }
  unban(0, victim(7), 0s);
  EXPECT_THAT(announced_after(5s), IsEmpty());
}

TEST_F(Leased, AProofFromUnderRulesThatSparedItsFloodStartsNoBanUnderNewOnes) {
  load(acme("pps = 1000"));
  lasting = {{.victim = victim(7), .is_spared = true}, {.victim = victim(8)}};
  EXPECT_THAT(announced_after(5s), ElementsAre("10.0.0.8/32"));
}

TEST_F(Leased, NewLimitsLingersAndResponsesLeaveItAsItIs) {
  set_linger(20s);
  flood({victim(7)});
  run(kActorStep);
  for (const Duration span : {1s, 600s}) {
    linger = span;
    load(acme("response = 'scrub'"), "pps = 100000");
    EXPECT_THAT(announced_after(2s), ElementsAre("10.0.0.7/32"));
  }
  expect_end_after(16s);
}

TEST_F(Leased, AFloodThatGoesOnGetsTheNewResponseAtOnce) {
  linger = 5s;
  load(acme("response = 'scrub'"));
  lasting = {{victim(7)}};
  run(2s);
  load("");
  EXPECT_THAT(announced_after(1s), ElementsAre("10.0.0.0/24 scrub", "10.0.0.7/32"));
  EXPECT_THAT(announced_after(5s), ElementsAre("10.0.0.7/32"));
}

TEST_F(Leased, AVetoHoldsAtOnceAndForAsLongAsTheRulesHaveIt) {
  flood({victim(7)});
  for (const auto& [groups, detect] : {std::pair<std::string, std::string>("", "allow = ['10.0.0.7']"),
                                       {"", "bannable = ['10.0.1.0/24']"},
                                       {acme("alert_only = true"), ""}}) {
    load(groups, "pps = 1000\n" + detect);
    EXPECT_THAT(announced_after(kActorStep), IsEmpty());
    load("");
    EXPECT_THAT(announced_after(4 * kActorStep), SizeIs(1));
  }
}

TEST_F(Leased, AnUnbanVoidsItForGood) {
  flood({victim(7)});
  run(1s);
  isolate(2);
  unheard = {3};
  unban(0, victim(7), 0s);
  set_linger(1s);
  run(900s);
  bring_back();
  EXPECT_THAT(announced_after(2s), IsEmpty());
  EXPECT_THAT(announced(2), IsEmpty());
}

TEST_F(Leased, AShorterLingerHoldsForTheFloodAfterAnUnban) {
  lasting = {{victim(7)}};
  run(2s);
  set_linger(3s);
  unban(0, victim(7), 0s);
  EXPECT_THAT(announced_after(2s), SizeIs(1));
  lasting.clear();
  run(kActorStep);
  expect_end_after(3300ms);
}

TEST_F(Leased, PulsesOfOneFloodDoNotFillTheBoard) {
  for (int pulse = 0; pulse < 20; ++pulse) {
    flood({victim(7)});
    run(4s);
  }
  EXPECT_EQ(std::ranges::distance(at(1).board().leases()), 3);
}

TEST_F(Leased, ASumDivertsANewMemberOnlyForANewFlood) {
  load(acme("sum_pps = 1000\non_sum = 'scrub'"));
  flood({.group = "acme"});
  load(wide("sum_pps = 1000\non_sum = 'scrub'"));
  EXPECT_THAT(announced_after(2s), ElementsAre("10.0.0.0/24 scrub"));
  flood({.group = "acme"});
  EXPECT_THAT(announced(), ElementsAre("10.0.0.0/24 scrub", "10.0.1.0/24 scrub"));
}

TEST_F(Leased, AWiderLengthCoversNoDiversionThatWasUnbanned) {
  load(wide("response = 'scrub'"));
  lasting = {{victim(8)}, {victim(256 + 7)}};
  run(1s);
  unban(0, Prefix::parse("10.0.0.0/24"), 20s);
  length = 23;
  load(wide("response = 'scrub'"));
  EXPECT_THAT(announced_after(5s), ElementsAre("10.0.1.0/24 scrub"));
  EXPECT_THAT(announced_after(20s), ElementsAre("10.0.0.0/23 scrub", "10.0.1.0/24 scrub"));
}

TEST_F(Leased, AnUnbanLeavesAnotherResponsesDiversionAroundIt) {
  load(kLocal + wide("response = 'scrub'"));
  ban(0, victim(6), {}, "local");
  run(1s);
  unban(0, victim(6), 60s);
  lasting = {{victim(100)}};
  for (const unsigned host : {7U, 100U}) {
    ban(0, victim(host), {}, "local");
    EXPECT_THAT(announced_after(2s), SizeIs(2));
    unban(0, victim(host), 60s);
    EXPECT_THAT(announced_after(2s), ElementsAre("10.0.0.0/24 scrub"));
  }
}

TEST_F(Leased, AWiderResponseCoversNoDiversionThatWasUnbanned) {
  load(kLocal + wide("response = 'local'"));
  flood({victim(7)});
  EXPECT_THAT(announced(), ElementsAre("10.0.0.7/32 local"));
  unban(0, victim(7), 20s);
  load(kLocal + wide("response = 'scrub'"));
  EXPECT_THAT(announced_after(5s), IsEmpty());
  EXPECT_THAT(announced_after(20s), IsEmpty());
}

TEST_F(Leased, AFilterNeedsItsOwnKindAfterAnUnban) {
  const auto prove_both_kinds = [this](Duration dns_ago) {
    prove(victim(7), [&](Conviction& it) {
      it.filters = {{17, 53}, {17, 123}};
      it.filters_seen = {{{17, 53}, clock(0) - dns_ago}, {{17, 123}, clock(0)}};
    });
  };
  load(acme("response = 'flowspec'"));
  prove_both_kinds(0s);
  EXPECT_THAT(announced_after(3s), SizeIs(2));
  unban(0, victim(7), 5s);
  run(7s);
  prove_both_kinds(10s);
  EXPECT_THAT(announced_after(1s), ElementsAre("10.0.0.7/32 port 123"));
}

TEST_F(Leased, TheWishesOfEarlierReleasesStayInForceUntilTheirEnds) {
  load(acme("response = 'flowspec'") + group("b", "10.0.1.0/24", "response = 'scrub'") +
       group("c", "10.0.2.0/24", "sum_pps = 1000\non_sum = 'scrub'"));
  upgrade_from({old_wish("10.0.0.7/32"), old_wish("10.0.0.8/32", R"("filters":[[17,123,null,false,null]])"),
                old_wish("10.0.0.16/29"), old_wish("10.0.1.7/32"),
                old_wish("0.0.0.0/0", R"("group":"c","proof":{"members":["10.0.2.0/24"]})")});
  EXPECT_THAT(announced(), ElementsAre("10.0.0.16/29", "10.0.0.7/32", "10.0.0.8/32 port 123", "10.0.1.0/24 scrub",
                                       "10.0.2.0/24 scrub"));
  expect_end_after(19s);
}

TEST_F(Leased, AnOldWishThatWasEndedOrDivertedDropsNothing) {
  const auto lifted = [](int of) {
    return fmt::format(R"("proof":{{"members":[],"lifts":[[{},"10.0.0.0/24",[null,null,null,false,null],0]]}})", of);
  };
  upgrade_from({old_wish("10.0.0.1/32"), old_wish("10.0.0.1/32", R"("on":false,"stamp":2)"), old_wish("10.0.0.2/32"),
                old_wish("10.0.0.2/32", lifted(0)), old_wish("10.0.0.3/32", lifted(1)),
                old_wish("10.0.0.4/32", lifted(2)), old_wish("10.0.0.5/32", R"("proof":{"members":[],"droppable":[]})"),
                old_wish("10.0.0.6/32", R"("until":2000000)"),
                old_wish("10.0.1.0/24", R"("response":"scrub","diverts":true)")});
  EXPECT_THAT(announced(), ElementsAre("10.0.1.0/24 scrub"));
}

TEST_F(Leased, VictimsShareADiversionUntilTheLastOfThemHasLingered) {
  linger = 60s;
  load(acme("response = 'scrub'"), "pps = 1000\nallow = ['10.0.0.53']");
  flood({victim(7)});
  const Time started = at(1).bans(clock(1)).at(0).started.value();
  run(29s);
  flood({victim(8)});
  EXPECT_THAT(announced_after(59s), ElementsAre("10.0.0.0/24 scrub"));
  EXPECT_EQ(at(1).bans(clock(1)).at(0).started, started);
  EXPECT_THAT(announced_after(2s), IsEmpty());
}

TEST_F(Leased, TheVictimsOfManyDiversionsLeaveRoomForOtherBans) {
  table = table_of({"10.0.0.0/16"});
  load(group("acme", "10.0.0.0/19", "response = 'scrub'"));
  kill(1);
  kill(2);
  for (unsigned number = 0; number < 18 * 256; ++number) {
    prove(victim(number), [](Conviction&) {});
  }
  run(1s);
  prove(victim(9999), [](Conviction&) {});
  run(4 * kActorStep);
  EXPECT_THAT(announced(0), testing::AllOf(SizeIs(19), testing::Contains(victim(9999).to_string())));
}

TEST_F(Leased, TheUnbanOfAHostLeavesTheDiversionAroundIt) {
  load(acme("sum_pps = 1000\non_sum = 'scrub'"));
  rules->config.script.path = "/notify";
  reload();
  lasting = {{victim(7)}, {.group = "acme"}};
  EXPECT_THAT(announced_after(1s), ElementsAre("10.0.0.0/24 scrub", "10.0.0.7/32"));
  unban(0, victim(7));
  EXPECT_THAT(announced_after(20s), ElementsAre("10.0.0.0/24 scrub"));
  unban(0, Prefix::parse("10.0.0.0/22"));
  EXPECT_THAT(announced_after(1s), IsEmpty());
  unban(0, Prefix::parse("10.0.0.0/22"), 0s);
  run(3s);
  EXPECT_EQ(told[Prefix::parse("10.0.0.0/24")], "bub");
}

TEST_F(Leased, TheUnbanOfABanByHandLeavesTheDiversionAroundIt) {
  load(acme("response = 'scrub'"));
  lasting = {{victim(7)}};
  ban(0, victim(7));
  run(1s);
  unban(0, victim(7));
  EXPECT_THAT(announced_after(20s), ElementsAre("10.0.0.0/24 scrub"));
  unban(0, Prefix::parse("10.0.0.0/22"));
  EXPECT_THAT(announced_after(1s), IsEmpty());
  unban(0, Prefix::parse("10.0.0.0/22"), 0s);
  EXPECT_THAT(announced_after(1s), ElementsAre("10.0.0.0/24 scrub"));
}

TEST_F(Leased, ALiftedBanDoesNotReturnAsADiversion) {
  flood({victim(7)});
  unban(0, victim(7));
  load(acme("response = 'scrub'"));
  EXPECT_THAT(announced_after(5s), IsEmpty());
}

TEST_F(Leased, ARenamedGroupKeepsTheDiversionOfItsSumBesideItsFilters) {
  const std::string terms = "sum_pps = 1000\non_sum = 'scrub'\nresponse = 'flowspec'\nban_unit = 'prefix'";
  load(acme(terms));
  flood({Prefix::parse("10.0.0.0/24")});
  flood({.group = "acme"});
  load(group("acme-ltd", "10.0.0.0/24", terms));
  EXPECT_THAT(announced_after(5s), ElementsAre("10.0.0.0/24 port 123", "10.0.0.0/24 scrub"));
}

TEST_F(Leased, FiltersAreChosenWhileThereIsNoPipe) {
  const Policy policy;
  ActionConfig lines_only{.json_lines = "/lines"};
  lines_only.exabgp.flowspec = true;
  EXPECT_TRUE((BanRules{&policy, &lines_only}.wants_filters(victim(7))));
}

TEST_F(Leased, TheFloodAfterAnUnbannedOneHasOnlyItsOwnFilters) {
  load(acme("response = 'flowspec'"));
  flood({victim(7), 3000, 53});
  unban(0, victim(7), 0s);
  run(2 * kActorStep);
  flood({victim(7)});
  EXPECT_THAT(announced(), ElementsAre("10.0.0.7/32 port 123"));
}

/// The second flood either follows a lull, or has an alert of its own whose proof at first starts with the first's.
void expect_only_own_filters(const std::vector<TrafficKind>& first, bool has_own_alert) {
  SCOPED_TRACE(fmt::format("{} filters, own alert: {}", first.size(), has_own_alert));
  World world;
  world.config.exabgp.flowspec = true;
  world.config.linger = 600s;
  world.reload();
  world.detector = [](std::uint16_t) {};
  const auto prove = [&](const std::vector<TrafficKind>& kinds, Time from, unsigned alert) {
    const Time now = world.clock(0);
    world.at(0).take(
        {{{{.prefix = victim(7), .filters = kinds, .proved_from = from, .last_over = now}, {.id = alert}}}}, now);
    world.run(1s);
  };
  const auto filters = [&] { return world.at(1).plan(world.clock(1)).bans.at({victim(7)}).filters; };
  const auto is_blackhole = [&] { return world.at(1).plan(world.clock(1)).bans.at({victim(7)}).blackhole; };
  const Time start = world.clock(0);
  prove(first, start, 1);
  EXPECT_EQ(is_blackhole(), first.empty());
  world.unban(0, victim(7), 0s);
  world.run(9s);
  if (has_own_alert) {
    prove({{17, 123}}, start, 2);
    EXPECT_THAT(world.routes(1), IsEmpty());
  }
  prove({{17, 123}}, world.clock(0), has_own_alert ? 2 : 1);
  EXPECT_FALSE(is_blackhole());
  EXPECT_THAT(filters(), ElementsAre(TrafficKind{17, 123}));
}

TEST(Lessor, TheFloodAfterAnUnbannedOneHasOnlyItsOwnFilters) {
  for (const bool has_own_alert : {false, true}) {
    expect_only_own_filters({{17, 53}}, has_own_alert);
    expect_only_own_filters({}, has_own_alert);
  }
}

TEST_F(Leased, ANewActorWidensTheRulesThatHideOtherKinds) {
  chosen = {0};
  load(acme("response = 'flowspec'"));
  for (const std::uint16_t port : {19, 123, 389, 1900}) {
    flood({victim(7), 3000, port});
    run(1s);
  }
  EXPECT_THAT(announced(0), SizeIs(4));
  chosen = {1};
  load(acme("response = 'flowspec'"));
  run(1s);
  flood({victim(7), 3000, 11'211});
  EXPECT_THAT(announced(), ElementsAre("10.0.0.7/32 udp"));
}

TEST_F(Leased, KindsThatEndedALingerAgoWidenNoRule) {
  linger = 4s;
  load(acme("response = 'flowspec'"));
  for (const std::uint16_t port : {19, 123, 389, 1900, 11'211}) {
    lasting = {{victim(7), 3000, port}};
    run(10s);
  }
  EXPECT_THAT(announced(), ElementsAre("10.0.0.7/32 port 11211"));
}

TEST_F(Leased, AFloodThatOnlyADeadActorTookForCurrentGivesUpItsRoute) {
  rules->config.exabgp.max_announcements = 1;
  reload();
  lasting = {{victim(7), 8000}};
  run(2s);
  kill(2);
  lasting = {{victim(8)}};
  EXPECT_THAT(announced_after(10s), ElementsAre("10.0.0.8/32"));
}

TEST_F(Leased, AFloodThatHasGrownGetsTheRoute) {
  rules->config.exabgp.max_announcements = 1;
  reload();
  lasting = {{victim(7)}, {victim(8), 1500}};
  EXPECT_THAT(announced_after(2s), ElementsAre("10.0.0.7/32"));
  lasting[1].packets_per_s = 12'000;
  EXPECT_THAT(announced_after(2s), ElementsAre("10.0.0.8/32"));
}

TEST_F(Leased, AnActorThatStopsStoresTheTrueEndsOfManyFloods) {
  chosen = {0};
  load("");
  for (unsigned number = 0; number < 600; ++number) {
    lasting.push_back({victim(number)});
  }
  kill(1);
  kill(2);
  run(5s);
  lasting.clear();
  const Time end = clock(0);
  at(0).crew().resign();
  run(2 * kActorStep);
  restart(0);
  EXPECT_LT(std::chrono::abs(at(0).bans(clock(0)).at(599).ends.value() - end - linger), 1s);
}

TEST_F(Leased, AnExemptAddressIsNotOverItsLimitOnTheWordOfAnEarlierRun) {
  lasting = {{victim(7)}};
  run(1s);
  unban(0, victim(7));
  EXPECT_TRUE(at(0).exemptions(clock(0)).at(0).is_over_limit);
  lasting.clear();
  restart(2);
  run(10s);
  EXPECT_FALSE(at(0).exemptions(clock(0)).at(0).is_over_limit);
}

TEST_F(Leased, ARestartLiftsNoBanBeforeTheNextReportIsDue) {
  linger = 10s;
  load("");
  run(1s);
  prove(victim(7), [this](Conviction& it) { it.report_due = clock(0) + 50s; });
  run(1s);
  restart_all();
  EXPECT_THAT(announced_after(45s), SizeIs(1));
  EXPECT_THAT(announced_after(5s), IsEmpty());
}

TEST(Message, ItCarriesAllOfALeaseAndOfASpell) {
  const Carriers entered_by{{8, 9}, true};
  const Lease::Flood flood{Time(5s), Time(6s), Time(7s), entered_by, 10, 11, "{}"};
  const Lease lease{
      {{victim(7)}, TrafficKind{17, 123}, {"scrub", true}}, 1, 2, UINT64_MAX, {3, Time(4s)}, flood, Time(12s)};
  const Spell spell{1, 2, Time(3s), Time(4s), {5}, Time(6s)};
  Message message;
  message.leases = {{lease}, {spell}};
  const Leases heard = decode(encode(message)).leases;
  const auto fields = [](const Lease& it) {
    const auto& [from, last_over, current_until, carriers, size, packets_per_s, alert] = it.flood;
    return std::tuple(it.remedy, it.number, it.stamp, it.issuer, it.start.stamp, it.start.time, from, last_over,
                      current_until, carriers, size, packets_per_s, alert, it.ends);
  };
  EXPECT_EQ(fields(heard.leases.at(0)), fields(lease));
  const auto& [number, stamp, from, until, unheard, kept_until] = heard.spells.at(0);
  EXPECT_EQ(std::tie(number, stamp, from, until, unheard, kept_until),
            std::tie(spell.number, spell.stamp, spell.from, spell.until, spell.unheard, spell.kept_until));
}

}  // namespace
}  // namespace tallycast::detector
