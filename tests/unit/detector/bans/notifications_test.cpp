// What the outputs are told follows the bans and the rules, and stays owed until it is done.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "detector/actor/condition.hpp"
#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// What the leader reports once it has watched for long enough.
Coordinator::Arrears arrears(World& world) {
  world.at(0).arrears(world.clock(0));
  world.run(6s);
  return world.at(0).arrears(world.clock(0));
}

/// Writes all that the actor owes, each as "10.0.0.1/32 ban by alice".
std::vector<std::string> write_lines(World& world, std::uint16_t id = 0) {
  std::vector<std::string> texts;
  for (int turn = 0; turn < 10; ++turn) {
    for (const Notification& line : world.at(id).lines(world.clock(id))) {
      texts.push_back(fmt::format("{} {} by {}", line.record.subject.target.prefix->to_string(),
                                  line.record.on ? "ban" : "unban", line.author.name));
      world.at(id).board().merge(line.record);
    }
    world.run(kActorStep);
  }
  return texts;
}

void order(World& world, bool ban, const Prefix& prefix, const std::string& author) {
  world.give(0, {.ban = ban, .prefix = prefix, .author = {author}});
  world.run(1s);
}

void start_lines(World& world) {
  world.config.json_lines = "/lines";
  world.reload();
  world.run(Coordinator::kAway);
}

TEST(Notifications, BansThatComeAndGoWhileTheLinesStallAreLoggedLater) {
  World world;
  start_lines(world);
  order(world, true, victim(1), "a");
  order(world, false, victim(1), "b");
  order(world, true, victim(1), "c");
  EXPECT_THAT(write_lines(world),
              ElementsAre("10.0.0.1/32 ban by a", "10.0.0.1/32 unban by b", "10.0.0.1/32 ban by c"));
  order(world, false, victim(1), "d");
  order(world, true, victim(1), "e");
  EXPECT_THAT(write_lines(world), ElementsAre("10.0.0.1/32 unban by d", "10.0.0.1/32 ban by e"));
  EXPECT_EQ(world.at(0).take_lost_lines(), 0U);
}

TEST(Notifications, ALeaderThatHasGivenWayStillLogsWhatCameAndWentUnderIt) {
  World world;
  start_lines(world);
  order(world, true, victim(1), "a");
  order(world, false, victim(1), "b");
  world.at(0).crew().set_hands(ActorCrew::Hands::kStalled);
  order(world, true, victim(1), "c");
  EXPECT_THAT(write_lines(world, 1), ElementsAre("10.0.0.1/32 ban by c"));
  order(world, false, victim(1), "d");
  EXPECT_THAT(write_lines(world, 1), ElementsAre("10.0.0.1/32 unban by d"));
  EXPECT_THAT(write_lines(world, 0), ElementsAre("10.0.0.1/32 ban by a"));
  EXPECT_THAT(write_lines(world, 1), ElementsAre(testing::StartsWith("10.0.0.1/32 unban")));
  EXPECT_EQ(world.at(0).take_lost_lines(), 0U);
}

TEST(Notifications, LinesThatAnotherLeaderHasWrittenAreNeitherRepeatedNorCalledLost) {
  World world;
  start_lines(world);
  order(world, true, victim(1), "a");
  world.actors[0].cut_off = true;
  world.run(1s);
  EXPECT_THAT(write_lines(world, 1), ElementsAre("10.0.0.1/32 ban by a"));
  order(world, false, victim(1), "b");
  world.run(1s);
  EXPECT_THAT(write_lines(world, 1), ElementsAre("10.0.0.1/32 unban by b"));
  world.at(0).crew().set_hands(ActorCrew::Hands::kStalled);
  world.heal();
  world.run(1s);
  EXPECT_THAT(write_lines(world, 0), IsEmpty());
  EXPECT_EQ(world.at(0).take_lost_lines(), 0U);
}

TEST(Backlog, AFullOneCountsWhatItDrops) {
  Backlog backlog;
  for (std::size_t i = 0; i < Backlog::kMostLines + 10; ++i) {
    backlog.add({.record = {.on = i % 2 == 0}});
  }
  EXPECT_EQ(backlog.take_lost(), 10U);
  EXPECT_FALSE(backlog.lasts().at(0).on);
}

TEST(Notifications, OrdersThatMeetAFloodsBanAreLoggedWithTheirAuthors) {
  World world;
  start_lines(world);
  world.floods = {victim(1), victim(2)};
  const Prefix wide(victim(0).address(), 24);
  order(world, true, wide, "a");
  write_lines(world);
  order(world, true, victim(1), "b");
  order(world, false, wide, "c");
  EXPECT_THAT(write_lines(world),
              ElementsAre("10.0.0.0/24 unban by c", "10.0.0.2/32 unban by c", "10.0.0.1/32 ban by b"));
}

TEST(Notifications, AFloodsScriptGoesBeforeThoseOfOrders) {
  World world;
  for (unsigned number = 0; number < 400; ++number) {
    world.ban(0, victim(number));
  }
  world.floods = {victim(999)};
  world.run(4 * kActorStep);
  EXPECT_EQ(world.told[victim(999)], "b");
  world.run(5s);
  world.unban(0, std::nullopt);
  world.floods = {victim(998)};
  world.run(4 * kActorStep);
  EXPECT_EQ(world.told[victim(998)], "b");
}

TEST(Notifications, ACarpetKeepsNoUnbanOrOrderWaiting) {
  World world;
  world.ban(0, victim(1));
  world.floods = {victim(2)};
  world.run(5s);
  world.floods.clear();
  world.unban(0, victim(1));
  world.ban(0, victim(3));
  // More floods begin in each step than scripts can run in it.
  for (unsigned next = 10; next < 1200 && world.told[victim(2)] != "bu"; world.run(kActorStep)) {
    for (const unsigned end = next + 12; next < end; ++next) {
      world.floods.insert(victim(next));
    }
  }
  EXPECT_EQ(world.told[victim(1)], "bu");
  EXPECT_EQ(world.told[victim(2)], "bu");
  EXPECT_EQ(world.told[victim(3)], "b");
}

TEST(Notifications, FourSlowScriptsHoldUpNoRetry) {
  World world;
  world.scripts_fail = true;
  world.ban(0, victim(9));
  world.run(4 * kActorStep);
  world.scripts_end = false;
  for (unsigned number = 0; number < 4; ++number) {
    world.ban(0, victim(number));
  }
  world.run(2s);
  EXPECT_EQ(world.told[victim(9)], "bb");
}

TEST(Notifications, AnExemptHostIsNotBlamedForAFloodOnItsPrefix) {
  World world;
  world.ban(0, victim(7));
  world.unban(0, victim(7));
  world.floods = {Prefix(victim(0).address(), 24)};
  world.run(1s);
  EXPECT_FALSE(world.at(0).exemptions(world.clock(0)).at(0).is_over_limit);
  EXPECT_THAT(condition_of(world.at(0), {}, {}, {}, world.clock(0)).problems,
              ElementsAre(testing::HasSubstr("10.0.0.0/24 is over its limit, but holds 10.0.0.7/32")));
}

TEST(Notifications, AnAlertOnASumIsNotCountedAsABan) {
  World world;
  world.detector = [&](std::uint16_t id) {
    world.at(id).take({{{{.last_over = world.clock(id)}, {.rule = "acme"}, true}}}, world.clock(id));
  };
  world.run(1s);
  ASSERT_EQ(world.at(0).plan(world.clock(0)).bans.size(), 1U);
  EXPECT_EQ(condition_of(world.at(0), {}, {}, {}, world.clock(0)).in_force, 0U);
}

TEST(Notifications, AScriptThatFailsIsRunEverMoreRarelyUntilItSucceeds) {
  for (const bool ban : {true, false}) {
    World world;
    world.scripts_fail = ban;
    world.ban(0, victim(1));
    world.run(2 * kActorStep);
    world.scripts_fail = true;
    ban ? void() : void(world.unban(1, victim(1)));
    world.run(60s);
    world.start(0);
    world.run(1s);
    EXPECT_EQ(world.told[victim(1)], ban ? "bbbbbb" : "buuuuuu");
    const Coordinator::Arrears owed = arrears(world);
    EXPECT_TRUE(owed.count == 1 && owed.on == ban && owed.has_failed);
    world.scripts_fail = false;
    world.run(300s);
    EXPECT_EQ(world.told[victim(1)], ban ? "bbbbbbbb" : "buuuuuuuu");
    EXPECT_EQ(arrears(world).count, 0U);
  }
}

TEST(Notifications, AnotherUnbanMakesTheNextTryTheLast) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  world.scripts_fail = true;
  world.unban(0, victim(1));
  world.run(2s);
  world.unban(2, victim(1));
  world.run(60s);
  EXPECT_EQ(world.told[victim(1)], "buuu");
  EXPECT_EQ(arrears(world).count, 0U);
  EXPECT_THROW(world.unban(2, victim(1)), Error);
}

TEST(Notifications, AScriptThatIsReplacedLiftsItsBansBeforeTheNewOneMakesThem) {
  for (const bool restarts : {false, true}) {
    World world;
    world.ban(0, victim(1));
    world.run(1s);
    world.config.script.path = "/new";
    for (const std::uint16_t id : {2, 0, 1}) {
      restarts ? world.start(id) : world.configure(id);
      world.run(2 * kActorStep);
    }
    world.run(5s);
    world.unban(0, victim(1));
    world.run(1s);
    EXPECT_THAT(world.runs, ElementsAre("/notify b", "/notify u", "/new b", "/new u"));
  }
}

TEST(Notifications, ABanWhoseEndNobodySawIsRunAgainAfterItsTimeout) {
  for (const bool returns : {false, true}) {
    World world;
    world.scripts_end = false;
    world.ban(0, victim(1));
    world.run(1s);
    returns ? world.start(0) : world.kill(0);
    world.scripts_end = true;
    world.run(8s);
    EXPECT_EQ(world.told[victim(1)], "b");
    world.run(60s);
    EXPECT_EQ(world.told[victim(1)], "bb");
  }
}

TEST(Notifications, AnUnbanThatSuchABanMayHaveOutlastedIsRunAgain) {
  for (const bool returns : {false, true}) {
    World world;
    world.scripts_end = false;
    world.ban(0, victim(1));
    world.run(1s);
    returns ? world.start(0) : world.kill(0);
    world.scripts_end = true;
    world.unban(1, victim(1));
    world.run(8s);
    EXPECT_EQ(world.told[victim(1)], "bu");
    world.run(60s);
    EXPECT_EQ(world.told[victim(1)], "buu");
  }
}

TEST(Notifications, ScriptsThatWaitTheirTurnAreReported) {
  World world;
  world.scripts_end = false;
  for (unsigned number = 0; number < 20; ++number) {
    world.ban(0, victim(number));
  }
  EXPECT_EQ(arrears(world).count, 20U);
  EXPECT_EQ(world.runs.size(), 8U);
}

TEST(Notifications, ALeaderThatTheOthersRulesLeaveOutStepsDown) {
  World world;
  world.chosen = {1, 2};
  world.limit = 500;
  world.configure(1);
  world.configure(2);
  world.run(1s);
  EXPECT_FALSE(world.at(0).crew().leads());
  EXPECT_TRUE(world.at(1).crew().leads());
}

TEST(Notifications, GivingUpOnAnUnbanIsAdvisedOnlyWhereThatLiftsNoBan) {
  for (const bool is_banned : {false, true}) {
    World world;
    world.ban(0, victim(1));
    world.run(5s);
    world.scripts_fail = true;
    if (is_banned) {
      world.config.script.path = "/renamed";
      world.reload();
    } else {
      world.unban(0, victim(1));
    }
    std::string problems;
    for (int second = 0; second < 8; ++second) {
      world.run(1s);
      problems = testing::PrintToString(condition_of(world.at(0), {}, {}, {}, world.clock(0)).problems);
    }
    EXPECT_THAT(problems, testing::HasSubstr("the unban of 10.0.0.1/32 has yet to be finished by the script"));
    EXPECT_THAT(problems, testing::HasSubstr("is tried again"));
    EXPECT_EQ(problems.find("tallycast unban") == std::string::npos, is_banned);
  }
}

TEST(Notifications, ABanOfRelease030OwesNothingToAScriptThatThereNeverWas) {
  World world;
  world.config.script.path.clear();
  world.reload();
  world.at(0).restore({{.subject = {RecordKind::kScript, {victim(1)}}, .stamp = 1, .on = true}}, {});
  world.run(5s);
  EXPECT_THAT(world.runs, IsEmpty());
}

TEST(Notifications, AScriptIsTheSameOnHostsThatKeepTheRulesInDifferentFolders) {
  World world;
  world.config.script_text = "notify";
  for (std::uint16_t id = 0; id < 3; ++id) {
    world.config.script.path = fmt::format("/{}/notify", id);
    world.configure(id);
  }
  world.ban(0, victim(1));
  world.run(1s);
  world.kill(0);
  world.run(10s);
  world.unban(1, victim(1));
  world.run(1s);
  EXPECT_THAT(world.runs, ElementsAre("/0/notify b", "/1/notify u"));
}

TEST(Notifications, TheLeaseOfALeaderThatDiedAsItUnbannedBansNothingAgain) {
  for (const bool returns : {false, true}) {
    World world;
    world.actors[1].blind = world.actors[2].blind = true;
    world.floods = {victim(1)};
    world.run(2s);
    world.floods.clear();
    world.run(kLinger - 1s);
    // Of what follows, only the note of the unban is kept.
    World::Disk disk = world.actors[0].disk;
    world.actors[0].cut_off = true;
    world.run(1s + 4 * kActorStep);
    ASSERT_EQ(world.told[victim(1)], "bu");
    OutputRecord note = *world.at(0).board().of(RecordKind::kScript).begin();
    Leases heard = world.at(0).board().changes(0).leases;
    world.kill(0);
    disk.records.push_back(note);
    disk.leases.append(heard);
    world.actors[0].disk = disk;
    if (returns) {
      world.start(0);
    } else {
      shift(note, world.clock(1) - world.clock(0));
      heard.shift(world.clock(1) - world.clock(0));
      world.at(1).restore({note}, {});
      world.at(1).restore(heard, {}, world.clock(1));
    }
    world.run(10s);
    EXPECT_EQ(world.told[victim(1)], "bu") << returns;
  }
}

TEST(Notifications, AFloodThatIsOverIsNotBannedAgainByAnActorThatWakesWithItsVerdict) {
  for (Duration flood = 2s; flood <= 3s; flood += 250ms) {
    for (Duration pause = kLinger + 2s; pause <= kLinger + Coordinator::kAway; pause += 250ms) {
      World world;
      world.floods = {victim(1)};
      world.run(flood);
      world.floods.clear();
      world.actors[1].paused = true;
      world.run(pause);
      // The thread that would take the verdict back is slower than the one that steps.
      world.detector = [](std::uint16_t) {};
      world.actors[1].paused = false;
      world.run(10s);
      EXPECT_EQ(world.told[victim(1)], "bu") << flood / 1ms << " " << pause / 1ms;
    }
  }
}

TEST(Notifications, AfterAnUnbanAProofWhoseLingerIsOverBansOnlyIfItsFloodGoesOn) {
  for (const bool is_new : {false, true}) {
    World world;
    world.floods = {victim(1)};
    world.run(1s);
    world.floods.clear();
    const Time ended = world.clock(1);
    world.run(kLinger + 1s);
    ASSERT_EQ(world.told[victim(1)], "bu");
    world.detector = [](std::uint16_t) {};
    world.at(1).take({{{{.prefix = victim(1), .proved_from = ended, .last_over = ended, .lasting = is_new}}}},
                     world.clock(1));
    world.run(10s);
    EXPECT_EQ(world.told[victim(1)], is_new ? "bubu" : "bu");
  }
}

TEST(Notifications, ActorsThatChooseDifferentFiltersForOneFloodWidenNone) {
  World world;
  world.config.exabgp.flowspec = true;
  world.reload();
  world.floods = {victim(1)};
  world.proof = 1s;
  const auto routes_with = [&](std::uint16_t seer, std::vector<TrafficKind> filters) {
    world.filters = std::move(filters);
    for (std::uint16_t id = 0; id < 3; ++id) {
      world.actors[id].blind = id != seer;
    }
    world.run(2 * kActorStep);
    return world.routes(0).size();
  };
  EXPECT_EQ(routes_with(0, {{17, 1}, {17, 2}, {17, 3}, {17, 4}}), 4U);
  EXPECT_EQ(routes_with(1, {{17, 1}, {17, 2}, {17, 3}, {17, 5}}), 5U);
  EXPECT_EQ(routes_with(2, {{17}}), 1U);
}

TEST(Notifications, TwoHostsThatUnbanAtOnceEachDoSoOnce) {
  World world;
  world.actors[1].cut_off = true;
  world.floods = {victim(1)};
  world.run(4s);
  world.actors[1].cut_off = false;
  world.run(1s);
  world.scripts_end = false;
  // Both hear of the order before either hears of the other's script.
  world.unban(0, victim(1));
  world.exchange_orders(0);
  world.exchange_orders(1);
  world.actors[1].cut_off = true;
  world.run(kActorStep);
  world.actors[1].cut_off = false;
  world.run(1s);
  world.scripts_end = true;
  world.run(5s);
  EXPECT_EQ(world.told_at[0][victim(1)], "bu");
  EXPECT_EQ(world.told_at[1][victim(1)], "bu");
}

TEST(Notifications, ARestartedActorAddsToItsEarlierFilters) {
  World world;
  world.config.exabgp.flowspec = true;
  world.reload();
  world.kill(1);
  world.kill(2);
  world.floods = {victim(1)};
  world.filters = {{17, 123}};
  world.run(2s);
  world.filters = {{17, 53}};
  world.start(0);
  world.run(2s);
  EXPECT_EQ(world.routes(0).size(), 2U);
  world.unban(0, victim(1), 0s);
  world.floods.clear();
  world.run(3s);
  world.floods = {victim(1)};
  world.run(1s);
  EXPECT_EQ(world.routes(0).size(), 1U);
}

TEST(Notifications, AFloodTakesThePlaceOfABanThatLingers) {
  World world;
  world.config.script.path.clear();
  world.config.linger = 600s;
  world.kill(1);
  world.kill(2);
  world.configure(0);
  for (unsigned number = 0; number < BanBoard::kMostBanned; ++number) {
    world.floods.insert(victim(number));
  }
  world.run(10 * kActorStep);
  world.floods = {victim(9999)};
  world.run(1s + 4 * kActorStep);
  EXPECT_EQ(world.at(0).bans(world.clock(0)).back().prefix, victim(9999));
}

}  // namespace
}  // namespace tallycast::detector
