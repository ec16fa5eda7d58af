// An actor that has yet to read the changes of prefixes draws no conclusion from a prefix's absence.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "detector/proof/ban_rules.hpp"
#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class UnreadPrefixes : public testing::Test {
 protected:
  void flood() {
    world.floods = {victim(1)};
    world.run(1s);
    ASSERT_EQ(world.told[victim(1)], "b");
  }

  void restart_unread(std::uint16_t id) {
    world.unread = {victim(1)};
    world.start(id);
    world.actors[id].blind = true;
    world.unread = {};
  }

  World world;
};

TEST_F(UnreadPrefixes, AFloodsBanStaysInForce) {
  flood();
  restart_unread(0);
  for (Duration left = 10s; left > 0s; left -= kActorStep) {
    world.run(kActorStep);
    for (std::uint16_t id = 0; id < 3; ++id) {
      if (world.at(id).may_act(world.clock(id))) {
        ASSERT_THAT(world.routes(id), ElementsAre(victim(1))) << id;
      }
    }
  }
  EXPECT_TRUE(world.at(0).may_act(world.clock(0)));
  EXPECT_EQ(world.told[victim(1)], "b");
}

TEST_F(UnreadPrefixes, TheLeaderBansAndUnbansAFloodThatTheOthersProve) {
  restart_unread(0);
  world.run(1s);
  ASSERT_TRUE(world.at(0).crew().leads());
  flood();
  world.floods = {};
  world.run(kLinger + Coordinator::kAway + 1s);
  EXPECT_EQ(world.told[victim(1)], "bu");
  EXPECT_THAT(world.routes(0), IsEmpty());
}

TEST_F(UnreadPrefixes, ARouteOutlastsTheActorsThatVouchedForIt) {
  flood();
  restart_unread(0);
  world.run(1s);
  world.kill(1);
  world.kill(2);
  world.run(3s);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
}

TEST_F(UnreadPrefixes, ActorsThatAllLackThePrefixLeaveItsBanAsItIs) {
  flood();
  for (std::uint16_t id = 0; id < 3; ++id) {
    restart_unread(id);
  }
  world.ever_announced = {};
  world.run(4s);
  EXPECT_THAT(world.ever_announced, IsEmpty());
  world.reload();
  world.run(500ms);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
  EXPECT_EQ(world.told[victim(1)], "b");
}

TEST_F(UnreadPrefixes, TheLeaderUnbansAPrefixThatTheOthersKnowToBeRetired) {
  world.ban(0, victim(1));
  world.run(1s);
  restart_unread(0);
  world.retired = {victim(1)};
  world.configure(1);
  world.configure(2);
  world.ever_announced = {};
  world.run(Coordinator::kAway + 1s);
  EXPECT_EQ(world.told[victim(1)], "bu");
  EXPECT_THAT(world.ever_announced, IsEmpty());
  EXPECT_THAT(world.at(1).dissenters(world.clock(1)), IsEmpty());
}

TEST_F(UnreadPrefixes, ABanByHandReturnsWithItsRetiredPrefix) {
  world.ban(0, victim(1));
  world.run(1s);
  world.retired = {victim(1)};
  world.reload();
  world.run(Coordinator::kAway + 10s);
  EXPECT_THAT(world.routes(0), IsEmpty());
  EXPECT_EQ(world.at(0).suspended(world.clock(0)).size(), 1);
  world.retired = {};
  world.reload();
  world.run(1s);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
  EXPECT_EQ(world.told[victim(1)], "bub");
}

TEST_F(UnreadPrefixes, AnOrderToBanIsLeftToAnotherActor) {
  restart_unread(0);
  world.run(1s);
  EXPECT_EQ(world.at(0).carry_out({true, victim(1), "ticket"}, true, world.clock(0)).outcome,
            CommandResult::Outcome::kUnavailable);
  world.run(1s);
  world.ban(1, victim(1), "ticket");
  world.run(1s);
  EXPECT_EQ(world.told[victim(1)], "b");
}

TEST_F(UnreadPrefixes, AnUnbanIsTakenForABanThatMayBeOutOfReach) {
  restart_unread(0);
  world.run(1s);
  EXPECT_EQ(world.at(0).carry_out({false, victim(1), "ticket"}, false, world.clock(0)).outcome,
            CommandResult::Outcome::kDone);
}

TEST(UnreadTable, AMessageSaysSo) {
  EXPECT_TRUE(decode(encode(Message{})).standing.has_read_prefixes);
  EXPECT_FALSE(decode(encode(Message{.standing = {.has_read_prefixes = false}})).standing.has_read_prefixes);
}

TEST(UnreadTable, AProofIsJudgedByTheRulesForItsAddress) {
  const PrefixTable read = *table_of({"192.0.2.0/24"});
  const PrefixTable unread = read.with_unconfirmed({{0, 1}});
  const Policy policy{.limit = {.packets_per_s = 1000}, .allow = {victim(2)}};
  const ActionConfig config;
  const auto bans = [&](const PrefixTable& table, const Prefix& prefix) {
    return !BanRules{&policy, &config, &table}.measures_for(prefix).all.empty();
  };
  EXPECT_TRUE(bans(unread, victim(1)));
  EXPECT_FALSE(bans(read, victim(1)));
  EXPECT_FALSE(bans(unread, victim(2)));
}

}  // namespace
}  // namespace tallycast::detector
