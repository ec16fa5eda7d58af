// An unban exempts its target from automatic bans for a stated time, whatever traffic comes and whoever sees it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void flood(World& world) {
  world.floods = {victim(1)};
  world.run(2s);
  ASSERT_EQ(world.told[victim(1)], "b");
}

void disturb(World& world, std::mt19937& random) {
  const auto id = static_cast<std::uint16_t>(random() % 3);
  World::Actor& actor = world.actors[id];
  const std::array<std::function<void()>, 7> events{
      [&] { actor.running ? world.kill(id) : world.start(id); },
      [&] { actor.paused = !actor.paused; },
      [&] { actor.cut_off = !actor.cut_off; },
      [&] { actor.blind = !actor.blind; },
      [&] {
        actor.disk = {};
        world.start(id);
      },
      [&] { world.floods = world.floods.empty() ? std::set{victim(1)} : std::set<Prefix>(); },
      [&] {
        world.limit = world.limit > 1000 ? 1000 : 9000;
        world.reload();
      }};
  events.at(random() % events.size())();
}

TEST(Exemptions, UnderRandomFaultsOneHoldsForItsTimeAndNoLonger) {
  for (unsigned seed = 0; seed < seeds_or(100); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    World world;
    flood(world);
    const Time end = world.clock(0) + 40s;
    world.unban(seed % 3, seed % 2 == 0 ? std::optional(victim(1)) : std::nullopt, 40s);
    world.run(1s);
    world.ever_announced.clear();
    while (world.clock(0) < end - 6s) {
      disturb(world, random);
      world.run(kActorStep * (1 + random() % 60));
    }
    world.limit = 1000;
    world.floods = {victim(1)};
    world.heal();
    world.reload();
    world.run(end - kActorStep - world.clock(0));
    ASSERT_THAT(world.ever_announced, IsEmpty());
    world.run(4 * kActorStep);
    ASSERT_THAT(world.routes(0), ElementsAre(victim(1)));
  }
}

TEST(Exemptions, TheNextBanNeedsProofFromAfterTheEnd) {
  for (const Duration lasts : {0s, 3s}) {
    World world;
    world.proof = 1s;
    flood(world);
    world.unban(1, victim(1), lasts);
    world.run(lasts + world.proof);
    EXPECT_EQ(world.told[victim(1)], "bu");
    world.run(2 * kActorStep);
    EXPECT_EQ(world.told[victim(1)], "bub");
    EXPECT_GT(world.at(0).bans(world.clock(0)).at(0).started, world.clock(0) - 1s);
  }
}

TEST(Exemptions, ABanThatOnlyLingeredDoesNotReturn) {
  World world;
  world.config.linger = 300s;
  world.reload();
  flood(world);
  world.unban(1, victim(1), 5s);
  world.run(4s);
  world.floods.clear();
  world.run(400s + kLongestUnconfirmed);
  EXPECT_EQ(world.told[victim(1)], "bu");
  EXPECT_THAT(world.at(2).board().orders().live(), IsEmpty());
}

TEST(Exemptions, OneIsListedGetsANewEndOnlyIfThatIsStatedAndIsCancelledByABan) {
  World world;
  flood(world);
  const auto listed = [&] { return world.at(2).exemptions(world.clock(2)); };
  world.unban(2, victim(1));
  EXPECT_EQ(listed().at(0).ends, world.clock(2) + kDefaultExemption);
  EXPECT_TRUE(listed().at(0).is_over_limit);
  world.floods.clear();
  world.run(6s);
  EXPECT_FALSE(listed().at(0).is_over_limit);
  EXPECT_THROW(world.unban(2, victim(1)), Error);
  world.unban(2, victim(1), 7s);
  EXPECT_EQ(listed().at(0).ends, world.clock(2) + 7s);
  world.ban(2, victim(1));
  EXPECT_THAT(listed(), IsEmpty());
}

TEST(Exemptions, AnUnbanOfAllExemptsOnlyWhatWasBanned) {
  World world;
  flood(world);
  world.kill(1);
  world.kill(2);
  world.unban(0, std::nullopt);
  world.floods.insert(victim(2));
  world.run(2s);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(2)));
  world.unban(0, victim(1), 0s);
  world.run(2s);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1), victim(2)));
}

TEST(Exemptions, OneCoversTheFloodsInsideItsPrefix) {
  World world;
  const Prefix wide(victim(0).address(), 24);
  world.ban(0, wide);
  world.unban(0, wide);
  world.run(1s);
  world.floods = {victim(1), victim(256)};
  world.run(1s);
  EXPECT_THAT(world.ever_announced, ElementsAre(victim(256)));
}

TEST(Exemptions, AnActorWithAWrongWallClockNeitherCutsNorProlongsOne) {
  for (const Duration skew : {-3600s, 3600s}) {
    World world;
    flood(world);
    world.unban(0, victim(1), 20s);
    world.run(10s);
    world.skew = skew;
    world.actors[1].disk = {};
    world.start(1);
    world.ever_announced.clear();
    world.run(9s);
    EXPECT_THAT(world.ever_announced, IsEmpty());
    world.run(2s);
    EXPECT_THAT(world.routes(1), ElementsAre(victim(1)));
  }
}

}  // namespace
}  // namespace tallycast::detector
