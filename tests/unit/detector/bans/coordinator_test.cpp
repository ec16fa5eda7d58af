#include "detector/bans/coordinator.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Coordinator, EveryActorAnnouncesAndOneRunsTheScript) {
  World world;
  world.floods = {victim(1)};
  world.run(kActorStep);
  EXPECT_EQ(world.told[victim(1)], "b");
  world.floods.clear();
  world.run(kLinger - 2 * kActorStep);
  for (std::uint16_t id = 0; id < 3; ++id) {
    EXPECT_THAT(world.routes(id), ElementsAre(victim(1)));
  }
  world.run(6 * kActorStep);
  EXPECT_THAT(world.routes(2), IsEmpty());
  EXPECT_EQ(world.told[victim(1)], "bu");
}

TEST(Coordinator, AfterARestartOrAPauseOfAnyLengthTheHostThatBannedUnbans) {
  for (const bool pause : {false, true}) {
    for (Duration away = kActorStep; away < 12s; away += 450ms) {
      World world;
      world.floods = {victim(1)};
      world.run(1s);
      world.floods = {victim(2)};
      pause ? void(world.actors[0].paused = true) : world.kill(0);
      world.run(away);
      pause ? void(world.actors[0].paused = false) : world.start(0);
      world.run(2s);
      EXPECT_TRUE(world.at(0).crew().leads());
      world.floods.clear();
      world.run(kLinger + Coordinator::kAway + 1s);
      SCOPED_TRACE(away.count());
      EXPECT_EQ(world.told_at[0][victim(1)], "bu");
      // Another host stands in only if this one is away when the ban ends.
      EXPECT_THAT(world.told[victim(1)], testing::AnyOf("bu", away >= kLinger ? "buu" : "bu"));
      EXPECT_EQ(world.told[victim(2)], "bu");
      EXPECT_THAT(world.told_at[0][victim(2)], testing::AnyOf("", "bu"));
    }
  }
}

TEST(Coordinator, AHostThatIsNoLongerAnActorUnbansWhenItsBanEnds) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  world.chosen = {1, 2};
  for (std::uint16_t id = 0; id < 3; ++id) {
    world.configure(id);
  }
  world.run(10s);
  EXPECT_EQ(world.told[victim(1)], "b");
  world.unban(2, victim(1));
  world.run(5s);
  EXPECT_EQ(world.told[victim(1)], "bu");
  EXPECT_EQ(world.told_at[0][victim(1)], "bu");
}

TEST(Coordinator, ActorsThatReturnWithOldRulesBanOnlyWhatTheOthersUphold) {
  for (const std::set<std::uint16_t>& stale : {std::set<std::uint16_t>{0}, {2}, {0, 1}}) {
    World world;
    std::ranges::for_each(stale, [&](std::uint16_t id) { world.kill(id); });
    world.limit = 2000;
    world.allowed = {victim(2)};
    const std::uint16_t fresh = stale.contains(2) ? 0 : 2;
    for (std::uint16_t id = 0; id < 3; ++id) {
      stale.contains(id) ? void() : world.configure(id);
    }
    world.rates = {{victim(2), 9000}, {victim(3), 9000}};
    world.floods = {victim(1), victim(2), victim(3)};
    world.run(1s);
    world.limit = 1000;
    world.allowed.clear();
    std::ranges::for_each(stale, [&](std::uint16_t id) { world.start(id); });
    world.run(5s);
    EXPECT_THAT(world.at(fresh).dissenters(world.clock(fresh)), testing::ElementsAreArray(stale));
    EXPECT_THAT(world.routes(*stale.begin()), ElementsAre(victim(3)));
    // What they proved under the old rules counts no more once they are dead, or have the new ones.
    world.kill(*stale.begin());
    world.run(1s);
    world.limit = 2000;
    world.allowed = {victim(2)};
    std::ranges::for_each(stale, [&](std::uint16_t id) { world.start(id); });
    world.run(2s);
    EXPECT_THAT(world.at(fresh).dissenters(world.clock(fresh)), IsEmpty());
    EXPECT_THAT(world.ever_announced, ElementsAre(victim(3)));
    EXPECT_THAT(world.told, ElementsAre(testing::Pair(victim(3), "b")));
  }
}

TEST(Coordinator, AReplacedActorThatReturnsIsNotHeardAndDoesNothing) {
  for (const std::uint16_t id : {0, 2}) {
    World world;
    const std::unique_ptr<Coordinator> old = std::move(world.actors[id].running);
    world.limit = 2000;
    world.start(id);
    world.reload();
    world.run(1s);
    world.ban(1, victim(1));
    for (int step = 0; step < 100; ++step) {
      world.run(kActorStep);
      old->step(world.clock(id));
      for (const int other : {1, 2 - id}) {
        ActorCrew& crew = world.at(other).crew();
        crew.hear(old->crew().message_for(other, world.clock(id)), world.clock(other));
        old->crew().hear(crew.message_for(id, world.clock(other)), world.clock(id), true);
        world.at(other).step(world.clock(other));
        ASSERT_TRUE(world.at(other).may_act(world.clock(other)));
      }
      ASSERT_FALSE(step > 0 && old->may_act(world.clock(id)));
    }
    EXPECT_EQ(world.told[victim(1)], "b");
  }
}

// Its first calls are answered as if to its last run, and the next actor then hears of it for the first time.
TEST(Coordinator, AnActorThatRestartsQuicklyNeverLeadsBesideTheNext) {
  World world;
  world.ban(1, victim(1));
  world.run(1s);
  world.start(0);
  const auto call = [&](std::uint16_t from, std::uint16_t to) {
    ActorCrew& caller = world.at(from).crew();
    ActorCrew& callee = world.at(to).crew();
    callee.hear(caller.message_for(to, world.clock(from)), world.clock(to));
    caller.hear(callee.message_for(from, world.clock(to)), world.clock(from), true);
  };
  world.at(0).step(world.clock(0));
  call(0, 1);
  world.at(0).step(world.clock(0));
  for (int round = 0; round < 2; ++round) {
    call(1, 0);
    call(2, 0);
    call(1, 2);
  }
  world.at(1).step(world.clock(1));
  world.at(0).step(world.clock(0));
  EXPECT_TRUE(world.at(0).crew().leads());
  EXPECT_FALSE(world.at(1).crew().leads());
}

TEST(Coordinator, AReloadThatReachesTheActorsOneByOneInterruptsNoBan) {
  World world;
  world.ban(0, victim(1));
  world.floods = {victim(2)};
  world.run(1s);
  world.allowed = {victim(9)};
  for (const std::uint16_t id : {1, 0, 2}) {
    world.configure(id);
    world.run(1s);
  }
  EXPECT_EQ(world.told[victim(1)] + world.told[victim(2)], "bb");
}

TEST(Coordinator, NewRulesDoNotWaitOutTheTakeoverOfADeadActor) {
  World world;
  world.config.takeover = 40s;
  world.reload();
  world.ban(0, victim(1));
  world.run(1s);
  world.kill(2);
  ++world.limit;
  world.reload();
  world.run(3s);
  EXPECT_TRUE(world.at(0).may_act(world.clock(0)));
}

TEST(Coordinator, AtTheCapAFloodGoesBeforeLingeringBansAndSmallerFloods) {
  World world;
  world.config.exabgp.max_announcements = 2;
  world.config.linger = 60s;
  world.reload();
  world.rates = {{victim(1), 90'000}, {victim(2), 80'000}, {victim(5), 20'000}};
  world.floods = {victim(1), victim(2)};
  world.run(1s);
  world.floods.clear();
  world.run(7s);
  world.floods = {victim(3)};
  world.run(2 * kActorStep);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1), victim(3)));
  world.floods = {victim(3), victim(4)};
  world.run(2 * kActorStep);
  world.floods.insert(victim(5));
  world.run(2 * kActorStep);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(3), victim(5)));
  world.ban(0, victim(6));
  EXPECT_THAT(world.routes(0), ElementsAre(victim(5), victim(6)));
}

TEST(Coordinator, OneRequestTextMayServeAnyOrders) {
  World world;
  const auto ban = [&](unsigned number) { world.ban(0, victim(number), "ticket"); };
  const auto unban = [&](std::optional<Prefix> prefix) { world.unban(0, prefix, "ticket"); };
  world.floods = {victim(1), victim(2), victim(3)};
  world.run(1s);
  unban(victim(1));
  unban(victim(2));
  EXPECT_THAT(world.routes(0), ElementsAre(victim(3)));
  EXPECT_THROW(unban(victim(4)), Error);
  ban(1);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1), victim(3)));
  unban(std::nullopt);
  EXPECT_THAT(world.routes(0), IsEmpty());
}

TEST(Coordinator, ABanLingersThroughARestartOfEveryActor) {
  World world;
  world.floods = {victim(1)};
  world.run(1s);
  world.floods.clear();
  for (std::uint16_t id = 0; id < 3; ++id) {
    world.start(id);
  }
  world.run(kLinger - 1s);
  EXPECT_THAT(world.routes(1), ElementsAre(victim(1)));
  world.run(Coordinator::kAway + 2s);
  EXPECT_EQ(world.told[victim(1)], "bu");
}

TEST(Coordinator, AtTheCapTheOldestBansHaveTheRoutesAtEveryActor) {
  World world;
  world.config.exabgp.max_announcements = 2;
  for (const std::uint16_t id : {2, 1, 0}) {
    world.configure(id);
    world.ban(id, victim(id));
    world.run(kActorStep * 2);
  }
  for (std::uint16_t id = 0; id < 3; ++id) {
    EXPECT_THAT(world.routes(id), ElementsAre(victim(1), victim(2)));
  }
  world.unban(1, victim(2));
  world.run(kActorStep * 2);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(0), victim(1)));
}

TEST(Coordinator, AnActorThatWakesOrReturnsWithAnOldDiskRevivesNoBan) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  const World::Disk old = world.actors[0].disk;
  world.actors[0].paused = true;
  world.floods = {victim(2)};
  world.run(2s);
  world.unban(1, std::nullopt);
  world.run(2s);
  world.floods.clear();
  world.actors[0].paused = false;
  world.run(1s);
  world.actors[0].disk = old;
  world.start(0);
  world.run(1s);
  EXPECT_THAT(world.routes(0), IsEmpty());
  EXPECT_EQ(world.told_at[0][victim(1)], "bu");
  EXPECT_EQ(world.told_at[1][victim(1)], "u");
  EXPECT_EQ(world.told[victim(1)] + world.told[victim(2)], "buubu");
}

TEST(Coordinator, ASecondAttemptAtAnOrderAnswersAsTheFirstAndDoesNothing) {
  World world;
  world.ban(0, victim(1));
  world.unban(0, victim(1), "request");
  world.run(1s);
  EXPECT_NO_THROW(world.unban(1, victim(1), "request"));
  EXPECT_THROW(world.unban(1, victim(1)), Error);
}

TEST(Coordinator, RulesThatForbidABanLiftItForGood) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  for (const std::set<Prefix>& allowed : {std::set{victim(1)}, std::set<Prefix>()}) {
    world.allowed = allowed;
    for (std::uint16_t id = 0; id < 3; ++id) {
      world.configure(id);
    }
    world.run(4s);
    EXPECT_THAT(world.routes(2), IsEmpty());
    EXPECT_EQ(world.told[victim(1)], "bu");
  }
}

/// Leaves a ban that lingers.
void linger(World& world) {
  world.config.linger = 600s;
  world.reload();
  world.floods = {victim(1)};
  world.run(1s);
  world.floods.clear();
  world.run(6s);
}

TEST(Coordinator, AnActorThatRunsAloneWithOldRulesEndsNoFloodsBanForGood) {
  World world;
  linger(world);
  world.kill(1);
  world.kill(2);
  world.run(5s);
  world.allowed = {victim(1)};
  world.start(0);
  world.run(6s);
  world.allowed.clear();
  world.reload();
  world.heal();
  world.run(4s);
  EXPECT_THAT(world.told[victim(1)], testing::EndsWith("b"));
}

TEST(Coordinator, ScriptsForOneAddressRunInOrderAndOnlyAnUnbanIsRepeatedAfterACrash) {
  World world;
  world.scripts_end = false;
  world.ban(0, victim(1));
  world.run(1s);
  world.at(0).crew().resign();
  world.unban(1, victim(1));
  world.run(5s);
  EXPECT_EQ(world.told[victim(1)], "b");
  world.kill(0);
  world.run(Coordinator::kAway + 1s);
  EXPECT_EQ(world.told[victim(1)], "bu");
  world.actors[1].paused = true;
  world.run(2s);
  EXPECT_EQ(world.told[victim(1)], "bu");
  world.kill(1);
  world.scripts_end = true;
  world.run(5s);
  EXPECT_EQ(world.told[victim(1)], "buu");
}

TEST(Coordinator, ABoardOfAnySizeReachesAnEmptyActorBeforeItActs) {
  World world;
  for (unsigned number = 0; number < 700; ++number) {
    world.ban(0, victim(number));
  }
  world.run(5s);
  world.actors[0].disk = {};
  world.start(0);
  world.run(1s);
  EXPECT_EQ(world.at(0).bans(world.clock(0)).size(), 700U);
  EXPECT_TRUE(std::ranges::all_of(world.told, [](const auto& told) { return told.second == "b"; }));
}

TEST(Coordinator, VictimsBeyondTheLimitWaitAndPushNoBanOut) {
  World world;
  world.config.script.path.clear();
  world.kill(1);
  world.kill(2);
  world.configure(0);
  world.floods = {victim(9999)};
  world.run(kActorStep);
  for (unsigned number = 0; number < BanBoard::kMostBanned; ++number) {
    world.floods.insert(victim(number));
  }
  world.run(10 * kActorStep);
  const std::vector<Ban> bans = world.at(0).bans(world.clock(0));
  EXPECT_EQ(bans.size(), BanBoard::kMostBanned);
  EXPECT_EQ(bans.back().prefix, victim(9999));
  EXPECT_EQ(world.at(0).lessor().left_out(), 1U);
}

void disturb(World& world, std::mt19937& random, bool may_cut) {
  const auto id = static_cast<std::uint16_t>(random() % 3);
  World::Actor& actor = world.actors[id];
  const Prefix prefix = victim(random() % 4);
  const unsigned event = random() % 8;
  if (event < 2 && world.floods.erase(prefix) == 0) {
    world.floods.insert(prefix);
  } else if (event == 2) {
    actor.running ? world.kill(id) : world.start(id);
  } else if (event == 3) {
    actor.paused = !actor.paused;
  } else if (event == 4) {
    actor.cut_off = may_cut && !actor.cut_off;
  } else if (event > 4 && actor.running && !actor.paused && world.at(id).crew().is_settled(world.clock(id))) {
    event == 5 ? world.ban(id, prefix) : world.unban(id, std::nullopt);
  }
}

// With cuts, or with all who know of a run away, scripts may repeat. What they were told last must still be right.
TEST(Coordinator, UnderRandomFaultsTheActorsAgreeAndEverythingIsLifted) {
  for (unsigned seed = 0; seed < seeds_or(600); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    World world(60s * (static_cast<int>(seed % 3) - 1));
    for (int event = 0; event < 40; ++event) {
      disturb(world, random, seed % 2 == 1);
      world.run(kActorStep * (1 + random() % 20));
    }
    for (std::uint16_t id = 0; id < 3; ++id) {
      world.actors[id].running ? void(world.actors[id].paused = world.actors[id].cut_off = false) : world.start(id);
    }
    world.floods.clear();
    world.run(kLinger + Coordinator::kAway + 1s);
    ASSERT_TRUE(world.at(seed % 3).board().leases().empty());
    const std::vector<Prefix> routes = world.routes(0);
    ASSERT_EQ(world.routes(1), routes);
    ASSERT_EQ(world.routes(2), routes);
    for (unsigned number = 0; number < 4; ++number) {
      ASSERT_EQ(world.told[victim(number)].ends_with("b"), std::ranges::count(routes, victim(number)) == 1);
    }
    world.unban(2, std::nullopt);
    world.floods = {victim(9)};
    world.run(1s);
    ASSERT_THAT(world.routes(0), ElementsAre(victim(9)));
    ASSERT_EQ(std::ranges::count_if(world.told, [](const auto& told) { return told.second.ends_with("b"); }), 1);
    ASSERT_EQ(world.told[victim(9)], "b");
    for (const auto& host : world.told_at) {
      ASSERT_TRUE(
          std::ranges::none_of(host, [](const auto& it) { return it.first != victim(9) && it.second.ends_with("b"); }));
    }
  }
}

}  // namespace
}  // namespace tallycast::detector
