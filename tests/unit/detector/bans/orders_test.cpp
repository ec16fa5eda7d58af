// A confirmed order takes effect once, and only a later one undoes it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "detector/bans/stored.hpp"
#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<Prefix> suspended(World& world, std::uint16_t id) {
  std::vector<Prefix> found;
  std::ranges::transform(world.at(id).suspended(world.clock(id)), std::back_inserter(found), &SuspendedBan::prefix);
  return found;
}

void start_empty(World& world, std::uint16_t id) {
  world.actors[id].disk = {};
  world.start(id);
}

TEST(Orders, ActorsThatDifferAndHaveLostTheirFoldersSuspendNoBan) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  for (std::uint16_t id = 0; id < 3; ++id) {
    ++world.limit;
    start_empty(world, id);
    world.actors[id].link = MemoryRegister::Link::kDown;
  }
  world.run(5s);
  world.actors[0].link = MemoryRegister::Link::kUp;
  for (Duration left = 2s; left > 0s; left -= kActorStep) {
    world.run(kActorStep);
    for (std::uint16_t id = 0; id < 3; ++id) {
      if (world.at(id).may_act(world.clock(id)) && !world.at(id).lacks_orders()) {
        EXPECT_THAT(suspended(world, id), IsEmpty()) << id;
        EXPECT_THAT(world.routes(id), ElementsAre(victim(1))) << id;
      }
    }
  }
  EXPECT_TRUE(world.at(0).may_act(world.clock(0)) && !world.at(0).lacks_orders());
  EXPECT_THAT(world.told[victim(1)], testing::Not(HasSubstr("u")));
}

TEST(Orders, ABanIsNotLiftedBecauseAnActorWithOtherRulesHasYetToHearOfIt) {
  World world;
  ++world.limit;
  world.configure(1);
  world.actors[2].cut_off = true;
  world.actors[0].link = world.actors[1].link = MemoryRegister::Link::kDown;
  world.run(5s);
  world.ban(2, victim(1));
  world.run(1s);
  ASSERT_EQ(world.told[victim(1)], "b");
  world.kill(2);
  ASSERT_TRUE(world.at(0).is_judged(world.at(0).board().orders_serial()));
  // The leader has the order and the record of its script before actor 1 has either.
  world.at(0).board().merge(world.actors[2].disk.orders);
  for (const OutputRecord& record : world.actors[2].disk.records) {
    world.at(0).board().merge(record);
  }
  EXPECT_FALSE(world.at(0).is_judged(world.at(0).board().orders_serial()));
  world.run(1s);
  EXPECT_TRUE(world.at(0).is_judged(world.at(0).board().orders_serial()));
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
  EXPECT_EQ(world.told[victim(1)], "b");
}

TEST(Orders, AnActorThatHasYetToReadThePrefixesSuspendsNoBan) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  world.unread = {victim(1)};
  start_empty(world, 0);
  world.run(5s);
  for (std::uint16_t id = 0; id < 3; ++id) {
    EXPECT_THAT(suspended(world, id), IsEmpty()) << id;
  }
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
  EXPECT_THAT(world.routes(1), ElementsAre(victim(1)));
  world.unread = {};
  world.configure(0);
  world.run(1s);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
  EXPECT_EQ(world.told[victim(1)], "b");
}

TEST(Orders, ARetryUndoesNoLaterOrder) {
  World world;
  world.ban(0, victim(1), "first");
  world.unban(0, victim(1), "second");
  EXPECT_THROW(world.unban(0, victim(2), "refused"), Error);
  world.unban(0, std::nullopt, "all");
  world.run(1s);
  world.start(1);
  world.run(1s);
  world.ban(1, victim(1), "first");
  EXPECT_THAT(world.routes(1), IsEmpty());
  EXPECT_THAT(*world.at(1).shortfall(victim(1), true, world.clock(1)), HasSubstr("lifted since"));
  world.ban(1, victim(1));
  world.ban(1, victim(2));
  world.unban(1, victim(1), "second");
  EXPECT_THROW(world.unban(1, victim(2), "refused"), Error);
  EXPECT_THAT(world.unban(1, std::nullopt, "all"), HasSubstr("new bans"));
  EXPECT_THAT(world.routes(1), ElementsAre(victim(1), victim(2)));
}

TEST(Orders, NorDoesARetryAtAnActorThatIsCutOffFromAll) {
  for (const std::optional<Prefix>& lifted : {std::optional(victim(1)), std::optional<Prefix>()}) {
    World world;
    world.ban(1, victim(1));
    world.run(1s);
    world.actors[0].cut_off = true;
    world.actors[0].link = MemoryRegister::Link::kDown;
    world.unban(1, lifted, "first");
    world.ban(1, victim(2), "second");
    world.ban(1, victim(1));
    world.unban(1, victim(2), 0s);
    world.run(100s);
    world.unban(0, lifted, "first");
    world.ban(0, victim(2), "second");
    world.heal();
    world.run(2s);
    EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
  }
}

TEST(Orders, NorDoesARetryOfOneThatOnlyAHiddenFolderKnows) {
  World world;
  world.actors[0].cut_off = true;
  world.actors[0].link = MemoryRegister::Link::kDown;
  world.ban(0, victim(1), "first");
  world.unban(0, victim(1));
  world.run(1s);
  world.ban(1, victim(1));
  world.ban(1, victim(1), "first");
  world.heal();
  world.run(2s);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
}

TEST(Orders, ATextThatHasServedBothWaysIsRefused) {
  World world;
  world.ban(0, victim(1), "ticket");
  world.unban(0, victim(1), "ticket");
  EXPECT_THROW(world.ban(0, victim(1), "ticket"), Error);
  EXPECT_THAT(world.routes(0), IsEmpty());
}

TEST(Orders, LiftingAllReachesBansThatTheActorHasNotHeardOfWhateverItsClock) {
  World world(60s);
  world.actors[0].cut_off = world.actors[0].blind = true;
  world.floods = {victim(2)};
  world.run(2s);
  world.ban(2, victim(1));
  world.run(1s);
  world.unban(0, std::nullopt);
  world.run(1s);
  world.ban(1, victim(3));
  world.floods.insert(victim(4));
  world.actors[0].cut_off = false;
  world.run(2s);
  EXPECT_THAT(world.routes(1), ElementsAre(victim(3), victim(4)));
}

TEST(Orders, ANewBanIsSuspendedOnlyUntilActorsWithOtherRulesUpholdIt) {
  for (const bool rules_differ : {false, true}) {
    World world;
    world.limit += rules_differ ? 1 : 0;
    world.configure(1);
    world.run(1s);
    world.ban(0, victim(1));
    EXPECT_EQ(suspended(world, 0).size(), rules_differ ? 1U : 0U);
    EXPECT_EQ(world.routes(0).size(), rules_differ ? 0U : 1U);
    world.run(1s);
    EXPECT_THAT(suspended(world, 0), IsEmpty());
    EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
  }
}

TEST(Orders, RulesThatNotEveryActorHasOnlySuspendABan) {
  World world;
  world.ban(1, victim(1));
  world.run(1s);
  world.kill(1);
  world.kill(2);
  world.allowed = {victim(1)};
  world.start(0);
  world.run(5s);
  EXPECT_THAT(world.routes(0), IsEmpty());
  EXPECT_THAT(suspended(world, 0), ElementsAre(victim(1)));
  world.allowed.clear();
  world.start(1);
  world.run(5s);
  world.configure(0);
  world.run(1s);
  EXPECT_THAT(world.routes(1), ElementsAre(victim(1)));
}

TEST(Orders, AnActorThatReturnsWithOtherRulesLiftsOnlyTheBansThatThoseForbid) {
  for (const bool is_paused : {false, true}) {
    World world;
    world.allowed = {victim(0)};
    world.reload();
    world.run(1s);
    bool& is_away = is_paused ? world.actors[2].paused : world.actors[2].cut_off;
    is_away = true;
    world.actors[2].link = MemoryRegister::Link::kDown;
    world.allowed.clear();
    world.configure(0);
    world.configure(1);
    world.run(2s);
    // They take several messages.
    for (unsigned number = 0; number < 300; ++number) {
      world.ban(0, victim(number));
    }
    world.run(3s);
    is_away = false;
    world.run(3s);
    for (unsigned number = 0; number < 300; ++number) {
      ASSERT_EQ(world.told[victim(number)], number == 0 ? "bu" : "b") << number;
    }
  }
}

TEST(Orders, TheHostThatBannedUnderRelease040Unbans) {
  World world;
  const auto run = [](unsigned number, std::uint64_t time, std::uint16_t actor, bool on, OutputRecord before = {}) {
    before.subject = {RecordKind::kScript, {victim(number)}};
    before.stamp = (before.history[actor] = time << kIdBits | 2 * std::uint64_t{actor}) + 1;
    before.on = on;
    return before;
  };
  const OutputRecord lifted = run(2, 5, 2, true);
  for (std::uint16_t id = 0; id < 3; ++id) {
    world.kill(id);
    world.actors[id].disk.records = {
        {.subject = {RecordKind::kOldOrder, {victim(1)}}, .stamp = 1U << kIdBits, .on = true},
        run(1, 4, 1, true),
        lifted,
        run(2, 6, 0, false, lifted)};
  }
  for (std::uint16_t id = 0; id < 3; ++id) {
    world.start(id);
  }
  world.run(5s);
  world.unban(0, victim(1));
  world.run(5s);
  EXPECT_THAT(world.runs, ElementsAre("/notify u"));
  EXPECT_EQ(world.told_at[1][victim(1)], "u");
}

TEST(Orders, RulesThatLiftAWideBanFreeNoVictimInsideIt) {
  World world;
  const Prefix wide(victim(0).address(), 24);
  world.floods = {victim(7)};
  world.run(1s);
  world.ban(0, wide);
  world.allowed = {wide};
  world.reload();
  world.run(5s);
  EXPECT_THAT(world.at(0).suspended(world.clock(0)), IsEmpty());
  EXPECT_THAT(world.routes(2), ElementsAre(victim(7)));
}

TEST(Orders, TheFirstOrderWaitsForActorsThatHadNoCauseToCall) {
  World world;
  world.config = {};
  world.reload();
  world.actors.at(2).cut_off = true;
  world.run(10s);
  ASSERT_FALSE(world.at(0).has_work());
  world.at(0).carry_out({.prefix = victim(1)}, false, world.clock(0));
  ASSERT_TRUE(world.at(0).has_work());
  EXPECT_TRUE(world.at(0).crew().is_alive(2, world.clock(0)));
}

TEST(Orders, BansByHandAreNamedAndCanBeLiftedWhileTheClusterOnlyWatches) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  const ActionConfig acting = std::exchange(world.config, {});
  world.reload();
  world.run(5s);
  EXPECT_TRUE(world.at(1).has_work());
  EXPECT_THAT(suspended(world, 1), ElementsAre(victim(1)));
  world.unban(1, std::nullopt);
  world.config = acting;
  world.reload();
  world.run(1s);
  EXPECT_THAT(world.routes(0), IsEmpty());
}

TEST(Orders, AReplicaThatBecomesTheActorUndoesNoUnban) {
  World world;
  world.chosen = {0};
  world.reload();
  world.actors[1].blind = world.actors[2].blind = true;
  world.floods = {victim(1)};
  world.run(5s);
  world.unban(0, victim(1));
  world.run(5s);
  world.chosen = {1};
  world.reload();
  world.run(4 * kActorStep);
  world.actors[1].blind = false;
  world.run(20s);
  EXPECT_EQ(world.told[victim(1)], "bu");
}

TEST(Orders, AnUnbanOfAFloodPassesThroughTheRegister) {
  for (const std::optional<Prefix>& prefix : {std::optional(victim(1)), std::optional<Prefix>()}) {
    World world(60s);
    world.floods = {victim(1)};
    world.run(5s);
    world.actors[0].cut_off = true;
    world.unban(1, prefix);
    world.run(1s);
    world.floods.insert(victim(2));
    world.run(1s);
    EXPECT_THAT(world.routes(0), ElementsAre(victim(2)));
  }
}

TEST(Orders, AFolderOfAnyAgeRevivesNoBan) {
  World world;
  world.ban(0, victim(1));
  world.ban(0, victim(2));
  world.run(1s);
  world.kill(2);
  world.unban(0, victim(1), 0s);
  world.run(100s + kLongestUnconfirmed);
  ASSERT_EQ(world.at(0).board().orders().find(victim(1)), nullptr);
  world.kill(0);
  world.kill(1);
  world.ever_announced.clear();
  world.start(2);
  world.actors[2].link = MemoryRegister::Link::kDown;
  world.run(10s);
  EXPECT_THAT(world.ever_announced, IsEmpty());
  world.actors[2].link = MemoryRegister::Link::kUp;
  world.run(1s);
  EXPECT_THAT(world.ever_announced, ElementsAre(victim(2)));
}

TEST(Orders, AReplicaThatIsAnActorAgainRevivesNoBan) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  world.chosen = {0};
  world.reload();
  world.run(5s);
  world.unban(0, victim(1));
  world.run(1s);
  world.kill(0);
  world.actors[1].link = MemoryRegister::Link::kDown;
  world.chosen = {1};
  world.reload();
  world.run(5s);
  world.actors[1].link = MemoryRegister::Link::kUp;
  world.run(1s);
  EXPECT_TRUE(world.at(1).may_act(world.clock(1)));
  EXPECT_EQ(std::ranges::count(world.told[victim(1)], 'b'), 1);
}

TEST(Orders, ActorsThatAllStartWithoutWitnessesTakeUnbansAndBanOnceOneHasTheOrders) {
  World world;
  world.floods = {victim(3)};
  world.ban(0, victim(1));
  world.run(1s);
  world.unban(0, victim(3));
  world.run(1s);
  for (std::uint16_t id = 0; id < 3; ++id) {
    world.start(id);
    world.actors[id].link = MemoryRegister::Link::kDown;
  }
  world.floods.insert(victim(2));
  world.run(10s);
  EXPECT_THAT(world.routes(0), IsEmpty());
  EXPECT_EQ(world.told[victim(1)] + world.told[victim(2)], "b");
  world.unban(1, victim(1));
  world.run(1s);
  EXPECT_EQ(world.told[victim(1)], "bu");
  world.actors[2].link = MemoryRegister::Link::kUp;
  world.run(1s);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(2)));
}

TEST(Orders, WithoutWitnessesAnUnbanTakesEffectOutlastsARestartAndIsSavedLater) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  world.start(1);
  for (World::Actor& actor : world.actors) {
    actor.link = MemoryRegister::Link::kDown;
  }
  world.run(1s);
  ASSERT_TRUE(world.at(1).may_act(world.clock(1)));
  world.unban(1, victim(1));
  world.run(1s);
  EXPECT_EQ(world.told[victim(1)], "bu");
  world.kill(0);
  world.kill(1);
  world.start(2);
  world.run(1s);
  world.kill(2);
  start_empty(world, 0);
  world.run(5s);
  EXPECT_THAT(world.routes(0), IsEmpty());
}

TEST(Orders, BansThatOnlyARestoredRegisterKnowsWaitForAnActorsCopyOrACommand) {
  for (const bool resumes : {false, true}) {
    World world;
    world.ban(0, victim(1));
    world.ban(0, victim(2));
    world.run(1s);
    const MemoryRegister::Cells backup = world.cells.back_up();
    world.unban(0, victim(1), 0s);
    world.run(100s);
    world.kill(1);
    world.kill(2);
    world.cells.restore(backup);
    world.ever_announced.clear();
    // The second run finds a register that has been written since the restore.
    world.actors[0].disk = {};
    for (int run = 0; run < 2; ++run) {
      world.actors[0].disk.orders = {};
      world.start(0);
      world.run(10s);
      EXPECT_THAT(world.ever_announced, IsEmpty());
      EXPECT_THAT(suspended(world, 0), ElementsAre(victim(1), victim(2)));
    }
    if (resumes) {
      world.ban(0, std::nullopt);
      world.run(2s);
      EXPECT_THAT(world.routes(0), ElementsAre(victim(1), victim(2)));
    }
    start_empty(world, 1);
    world.start(2);
    world.run(5s);
    EXPECT_THAT(world.routes(0), ElementsAre(victim(2)));
    EXPECT_THAT(suspended(world, 0), IsEmpty());
    EXPECT_THAT(world.told[victim(1)], testing::EndsWith("u"));
    EXPECT_THAT(world.told[victim(2)], testing::EndsWith("b"));
  }
}

TEST(Orders, AfterARestoreAFolderThatMissedAnUnbanRevivesNoBan) {
  World world;
  world.ban(0, victim(1));
  world.ban(0, victim(2));
  world.run(1s);
  const MemoryRegister::Cells backup = world.cells.back_up();
  world.ban(0, victim(3));
  world.run(1s);
  world.kill(0);
  world.kill(1);
  world.unban(2, victim(1));
  world.unban(2, victim(3));
  world.run(1s);
  world.kill(2);
  world.cells.restore(backup);
  world.ever_announced.clear();
  world.start(0);
  world.start(1);
  world.run(5s);
  world.ban(0, victim(4));
  world.run(1s);
  EXPECT_THAT(world.ever_announced, ElementsAre(victim(4)));
  EXPECT_THAT(suspended(world, 1), ElementsAre(victim(1), victim(2), victim(3)));
  world.start(2);
  world.run(5s);
  EXPECT_THAT(world.ever_announced, ElementsAre(victim(2), victim(4)));
  EXPECT_THAT(suspended(world, 0), IsEmpty());
}

TEST(Orders, AnActorWithOtherRulesThatHearsOfARestoreFirstWithdrawsNoBan) {
  World world;
  world.ban(0, victim(1));
  world.limit = 1200;
  world.configure(1);
  world.kill(2);
  world.run(2s);
  world.cells.restore(world.cells.back_up());
  world.exchange_orders(1);
  // As if it had just started.
  world.at(1).set_follows_orders(false);
  world.at(1).step(world.clock(1));
  world.at(0).crew().hear(world.at(1).crew().message_for(0, world.clock(1)), world.clock(0));
  world.at(0).step(world.clock(0));
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
}

TEST(Orders, ABanThatAnotherActorsRulesForbidIsListedAsSuspended) {
  World world;
  world.ban(0, victim(1));
  world.allowed = {victim(1)};
  world.configure(1);
  world.run(1s);
  EXPECT_THAT(world.at(0).bans(world.clock(0)), IsEmpty());
  EXPECT_THAT(suspended(world, 0), ElementsAre(victim(1)));
}

TEST(Orders, AnotherTimeUnderTheSameTextIsRefused) {
  World world;
  world.ban(0, victim(1));
  const auto unban_for = [&](Duration time) {
    return world.at(0).carry_out({false, victim(1), "ticket", time}, true, world.clock(0)).outcome;
  };
  EXPECT_EQ(unban_for(60s), CommandResult::Outcome::kDone);
  EXPECT_EQ(unban_for(7200s), CommandResult::Outcome::kRefused);
  EXPECT_EQ(unban_for(60s), CommandResult::Outcome::kDone);
}

TEST(ScriptLog, OneOfVersion1IsRead) {
  MemoryRegister cells;
  const BanSubject script{.kind = RecordKind::kScript, .target = {victim(1)}, .name = 7};
  Buffer bytes;
  Writer{bytes}(std::uint8_t{1}, std::uint32_t{1}, std::uint16_t{2}, StoredPrefix::of(victim(1)), script.name,
                std::uint64_t{9});
  const auto write = [&](const Cell&) { return std::optional(std::string(bytes.begin(), bytes.end())); };
  ASSERT_TRUE(cells.update("ban-scripts", {}, write, 1s));
  const ScriptLogStore::Entries entries = ScriptLogStore(cells, 0).exchange(ScriptLogStore::Entries()).value();
  ASSERT_EQ(entries.size(), 1);
  EXPECT_THAT(entries[0], testing::FieldsAre(2, script, 9, Handling{}));
}

TEST(ScriptLog, ABanScriptIsUndoneThoughEveryFolderIsLost) {
  for (const std::uint16_t survivor : {0, 1}) {
    World world;
    world.floods = {victim(1)};
    world.run(kActorStep);
    ASSERT_EQ(world.told_at[0][victim(1)], "b");
    world.floods.clear();
    for (std::uint16_t id = 0; id < 3; ++id) {
      world.kill(id);
    }
    start_empty(world, survivor);
    world.run(30s);
    EXPECT_EQ(world.told[victim(1)], "bu");
  }
}

TEST(ScriptLog, SoIsOneThatCameStraightAfterAnUnbanThoughTheOthersHeardOnlyOfThat) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  world.scripts_end = false;
  world.unban(0, victim(1));
  world.run(1s);
  world.ban(0, victim(1));
  world.run(1s);
  world.at(0).script_ended(std::exchange(world.actors[0].scripts, {}).at(0), true, world.clock(0));
  world.at(1).crew().hear(world.at(0).crew().message_for(1, world.clock(0)), world.clock(1));
  world.actors[0].cut_off = world.scripts_end = true;
  world.run(2 * kActorStep);
  ASSERT_EQ(world.told_at[0][victim(1)], "bub");
  world.unban(1, victim(1));
  start_empty(world, 0);
  world.run(30s);
  EXPECT_EQ(world.told_at[0][victim(1)], "bubu");
}

TEST(ScriptLog, ABanScriptWaitsOnlyBrieflyForTheWitnesses) {
  World world;
  world.actors[0].link = MemoryRegister::Link::kDown;
  world.floods = {victim(1)};
  world.run(ScriptLog::kLongestWait);
  EXPECT_THAT(world.ever_announced, ElementsAre(victim(1)));
  EXPECT_THAT(world.runs, IsEmpty());
  world.run(kActorStep);
  EXPECT_EQ(world.told[victim(1)], "b");
}

TEST(ActionIds, OnlyARepeatHasTheIdOfAnEarlierAction) {
  World world;
  world.scripts_fail = true;
  world.ban(0, victim(1));
  world.run(500ms);
  world.scripts_fail = false;
  world.run(3s);
  // The host that banned and a stand-in both unban.
  world.actors[0].cut_off = true;
  world.unban(1, victim(1));
  world.run(5s);
  world.actors[0].cut_off = false;
  world.run(1s);
  world.ban(0, victim(1));
  world.run(1s);
  ASSERT_EQ(world.told[victim(1)], "bbuub");
  const std::vector<std::uint64_t>& ids = world.action_ids;
  EXPECT_TRUE(ids[0] == ids[1] && ids[2] == ids[3]);
  EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), 3U);
}

}  // namespace
}  // namespace tallycast::detector
