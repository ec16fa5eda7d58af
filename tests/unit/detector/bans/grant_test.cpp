// An actor that is cut off starts no ban, and a confirmed unban holds at every actor.
#include "detector/bans/grant.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "detector/bans/roll_call.hpp"
#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Link = MemoryRegister::Link;

void isolate(World& world, std::uint16_t id) {
  world.actors[id].cut_off = true;
  world.actors[id].link = Link::kDown;
}

TEST(Grant, ItNeedsTheWitnessesOrMostActorsAndLastsFromTheQuestion) {
  const Time now(100s);
  Grant grant;
  EXPECT_TRUE(grant.holds({0}, 0, now));
  EXPECT_FALSE(grant.holds({0, 1}, 0, now));
  grant.note_actor(1, now);
  grant.note_actor(1, now - 1s);
  grant.note_actor(9, now);
  EXPECT_TRUE(grant.holds({0, 1, 2}, 0, now + Grant::kLength - 1ms));
  EXPECT_FALSE(grant.holds({0, 1, 2}, 0, now + Grant::kLength));
  EXPECT_FALSE(grant.holds({0, 1, 2, 3}, 0, now));
  grant.note_witnesses(now - 1s);
  EXPECT_TRUE(grant.holds({0, 1, 2, 3}, 0, now));
  EXPECT_FALSE(grant.holds({0, 1, 2, 3}, 0, now - 1s + Grant::kLength));
}

TEST(Grant, AnActorThatIsCutOffKeepsItsBansAndStartsNoneUntilItIsBack) {
  World world;
  world.floods = {victim(1)};
  world.run(1s);
  isolate(world, 2);
  world.run(Grant::kLength);
  world.ban(0, victim(2));
  world.unban(0, victim(2));
  world.floods = {victim(1), victim(2), victim(3)};
  world.run(4 * kLinger);
  EXPECT_THAT(world.routes(2), ElementsAre(victim(1)));
  EXPECT_EQ(world.told_at[2][victim(2)] + world.told_at[2][victim(3)], "");
  world.actors[2].link = Link::kUp;
  world.run(1s);
  EXPECT_THAT(world.routes(2), ElementsAre(victim(1), victim(3)));
}

TEST(Grant, AnActorThatIsCutOffKeepsARuleWhileItsFloodGoesOnAndDoesNotWidenIt) {
  const TrafficKind ntp{17, 123};
  for (const std::vector<TrafficKind>& wider : {std::vector<TrafficKind>{ntp, {17, 53}}, {{17}}, {}}) {
    World world;
    world.config.exabgp.flowspec = true;
    world.reload();
    const auto routes = [&] { return std::views::keys(world.at(2).plan(world.clock(2)).routes); };
    world.floods = {victim(1)};
    world.filters = {ntp};
    world.run(1s);
    isolate(world, 2);
    world.run(Grant::kLength);
    world.filters = wider;
    for (int round = 0; round < 8; ++round) {
      world.run(kLinger / 2);
      ASSERT_TRUE(std::ranges::equal(routes(), std::vector{Route{victim(1), ntp}})) << wider.size() << " " << round;
    }
    world.actors[2].link = Link::kUp;
    world.run(1s);
    const Route widest = wider.empty() ? Route{victim(1)} : Route{victim(1), wider.back()};
    EXPECT_EQ(std::ranges::count(routes(), widest), 1);
  }
}

TEST(Grant, MostActorsBanAndUnbanWithTheWitnessesDown) {
  World world;
  world.actors[0].link = world.actors[1].link = Link::kDown;
  world.kill(2);
  world.run(2 * Grant::kLength);
  world.floods = {victim(1)};
  world.run(1s);
  EXPECT_THAT(world.routes(1), ElementsAre(victim(1)));
  world.unban(0, victim(1));
  world.run(1s);
  EXPECT_THAT(world.routes(1), IsEmpty());
}

TEST(Grant, AnAnswerThatHasWaitedGivesNone) {
  World world;
  isolate(world, 2);
  const Message late = world.at(0).crew().message_for(2, world.clock(0));
  world.run(Grant::kLength);
  world.at(2).crew().hear(late, world.clock(2), true);
  EXPECT_FALSE(world.at(2).may_start_ban(world.clock(2)));
}

TEST(Grant, AnActorThatMayBanAloneDoesSoOnceItHasHadTheOrders) {
  World world;
  world.config.ban_alone = true;
  world.reload();
  world.start(1);
  isolate(world, 1);
  isolate(world, 2);
  world.run(2 * Grant::kLength);
  world.floods = {victim(1)};
  world.run(1s);
  EXPECT_THAT(world.routes(1), IsEmpty());
  EXPECT_THAT(world.routes(2), ElementsAre(victim(1)));
}

TEST(Grant, AnOldFolderAndAnOldMessageBringNoBanBack) {
  World world;
  world.floods = {victim(1)};
  world.run(1s);
  const World::Disk old = world.actors[2].disk;
  Message late = world.at(0).crew().message_for(2, world.clock(0));
  late.orders = world.at(0).board().orders();
  world.unban(0, victim(1));
  world.run(500ms);
  world.actors[2].disk = old;
  world.start(2);
  isolate(world, 2);
  world.run(500ms);
  world.at(2).crew().hear(late, world.clock(2));
  world.run(2s);
  ASSERT_TRUE(world.at(2).may_act(world.clock(2)));
  EXPECT_THAT(world.routes(2), IsEmpty());
}

TEST(RollCall, ItNamesAnActorThatIsCutOffHoweverLongThatLasts) {
  World world;
  world.floods = {victim(1)};
  world.run(1s);
  isolate(world, 2);
  world.unban(0, victim(1));
  RollCall roll_call(world.at(0).board(), world.at(0).crew());
  world.run(10 * Grant::kLength);
  EXPECT_THAT(roll_call.lacking(true), ElementsAre(2));
  EXPECT_THAT(world.routes(2), ElementsAre(victim(1)));
  world.heal();
  world.run(1s);
  EXPECT_THAT(roll_call.lacking(true), ElementsAre(1, 2)) << "the second round has only begun";
  world.run(kActorStep);
  EXPECT_THAT(roll_call.lacking(true), IsEmpty());
  EXPECT_THAT(world.routes(2), IsEmpty());
}

TEST(RollCall, AnActorThatRestartsInTheSecondRoundMakesItBeginAgain) {
  World world;
  world.ban(0, victim(1));
  world.unban(0, victim(1));
  RollCall roll_call(world.at(0).board(), world.at(0).crew());
  world.run(kActorStep);
  roll_call.lacking(true);
  world.start(2);
  world.run(1s);
  EXPECT_THAT(roll_call.lacking(true), ElementsAre(1, 2));
  world.run(kActorStep);
  EXPECT_THAT(roll_call.lacking(true), IsEmpty());
}

/// Floods begin and are unbanned, while actors are cut off, paused, and restarted on any folder that they have had.
class Storm {
 public:
  struct Tally {
    unsigned confirmed = 0;
    unsigned unconfirmed = 0;
    /// Steps at which an actor without a grant had a flood that it did not ban.
    unsigned held_back = 0;
  };

  Storm(unsigned seed, Tally& tally) : random_(seed), calm_(4 + seed % 5 * 8), tally_(&tally) {}

  void take_step() {
    const auto id = static_cast<std::uint16_t>(random_() % 3);
    // A call is short, so faults come faster during one.
    if (random_() % (call_ ? 3 : calm_) == 0) {
      disturb(id);
    } else if (random_() % 30 == 0) {
      world_.floods.insert(victim(world_.floods.size()));
    } else if (!call_ && random_() % 10 == 0 && is_at_work(id) && !world_.routes(id).empty()) {
      const Prefix host = world_.routes(id).at(random_() % world_.routes(id).size());
      world_.unban(id, host, 1h);
      call_ = {id, host, RollCall(world_.at(id).board(), world_.at(id).crew()), world_.clock(id) + 2s};
    }
    world_.run(kActorStep);
    follow_call();
    for (std::uint16_t actor = 0; actor < 3; ++actor) {
      check(actor);
    }
  }

  void heal_and_check() {
    world_.heal();
    world_.run(5s);
    for (const Prefix& host : world_.floods) {
      const bool is_exempt = world_.at(0).board().orders().exempts(host, world_.clock(0));
      ASSERT_TRUE(is_exempt || !lifted_.contains(host));
      for (std::uint16_t id = 0; id < 3; ++id) {
        ASSERT_EQ(std::ranges::count(world_.routes(id), host), is_exempt ? 0 : 1) << host.to_string();
      }
    }
  }

 private:
  struct Call {
    std::uint16_t actor = 0;
    Prefix host;
    RollCall roll_call;
    Time deadline;
    bool is_saved = false;
  };

  bool is_at_work(std::uint16_t id) {
    return world_.actors[id].running && !world_.actors[id].paused && world_.at(id).may_act(world_.clock(id));
  }

  void disturb(std::uint16_t id) {
    World::Actor& actor = world_.actors[id];
    const unsigned event = random_() % 8;
    if (event < 2) {
      call_ = call_ && call_->actor == id ? std::nullopt : call_;
      if (event == 0) {
        std::swap(actor.disk, old_disks_.at(id));
      }
      const auto reach = std::pair(actor.cut_off, actor.link);
      world_.start(id);
      std::tie(actor.cut_off, actor.link) = reach;
      routes_.at(id).clear();
    } else if (event == 2) {
      actor.paused = !actor.paused;
    } else if (event == 3) {
      isolate(world_, id);
    } else if (event == 4) {
      actor.cut_off = !actor.cut_off;
      actor.link = static_cast<Link>(random_() % 3);
    } else {
      actor.paused = actor.cut_off = false;
      actor.link = Link::kUp;
    }
  }

  /// As Actions::carry_out().
  void follow_call() {
    if (!call_ || world_.actors[call_->actor].paused) {
      return;
    }
    call_->is_saved = call_->is_saved || world_.exchange_orders(call_->actor);
    if (call_->roll_call.lacking(call_->is_saved).empty() && call_->is_saved) {
      lifted_.insert(call_->host);
      ++tally_->confirmed;
      call_.reset();
    } else if (world_.clock(call_->actor) > call_->deadline) {
      ++tally_->unconfirmed;
      call_.reset();
    }
  }

  void check(std::uint16_t id) {
    const World::Actor& actor = world_.actors[id];
    const Time now = world_.clock(id);
    // What was sent to it during a pause may bring a ban that another actor has started.
    if (!actor.cut_off || actor.link != Link::kDown || !actor.backlog.empty()) {
      in_touch_.at(id) = now;
    }
    if (actor.paused) {
      return;
    }
    const std::vector<Prefix> routes = world_.routes(id);
    const bool is_fenced = now - in_touch_.at(id) > Grant::kLength;
    for (const Prefix& host : routes) {
      ASSERT_FALSE(lifted_.contains(host)) << "actor " << id << " bans " << host.to_string() << " after its unban";
      ASSERT_TRUE(!is_fenced || std::ranges::count(routes_.at(id), host) != 0)
          << "actor " << id << " has started the ban of " << host.to_string() << " alone";
    }
    tally_->held_back += is_fenced && routes.size() + lifted_.size() < world_.floods.size() ? 1 : 0;
    routes_.at(id) = routes;
  }

  std::mt19937 random_;
  unsigned calm_;
  Tally* tally_;
  World world_;
  std::array<World::Disk, 3> old_disks_;
  std::optional<Call> call_;
  /// The hosts whose unbans were confirmed.
  std::set<Prefix> lifted_;
  std::array<Time, 3> in_touch_{world_.clock(0), world_.clock(1), world_.clock(2)};
  std::array<std::vector<Prefix>, 3> routes_;
};

TEST(Orders, UnderRandomFaultsAConfirmedUnbanHoldsAtEveryActorAndNoneBansAlone) {
  Storm::Tally tally;
  // --gtest_random_seed chooses another batch of seeds.
  const unsigned count = seeds_or(40);
  for (unsigned seed = GTEST_FLAG_GET(random_seed) * count, left = count; left > 0; ++seed, --left) {
    SCOPED_TRACE(seed);
    Storm storm(seed, tally);
    for (int step = 0; step < 600; ++step) {
      ASSERT_NO_FATAL_FAILURE(storm.take_step());
    }
    ASSERT_NO_FATAL_FAILURE(storm.heal_and_check());
  }
  EXPECT_GT(tally.confirmed, count);
  EXPECT_GT(tally.unconfirmed, count / 4);
  EXPECT_GT(tally.held_back, count);
}

}  // namespace
}  // namespace tallycast::detector
