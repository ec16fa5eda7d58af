// Whatever becomes of the actors and their folders, each host that ran a ban script runs its unban.
#include <gtest/gtest.h>

#include <random>

#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

constexpr unsigned kPrefixes = 2;

void give_order(World& world, std::uint16_t id, const Prefix& prefix, bool ban) {
  if (world.actors[id].running && !world.actors[id].paused && world.exchange_orders(id)) {
    world.at(id).carry_out({ban, prefix, fmt::format("{}", world.clock(0).time_since_epoch().count()), 0s}, true,
                           world.clock(id));
    world.exchange_orders(id);
  }
}

void run(unsigned seed) {
  SCOPED_TRACE(seed);
  std::mt19937 random(seed);
  World world(seed % 2 == 0 ? 0s : 100s);
  std::array<World::Disk, 3> old_disks;
  for (unsigned turn = 0; turn < 4 + seed % 30; ++turn) {
    // The first actor runs most scripts.
    const auto id = static_cast<std::uint16_t>(random() % 4 % 3);
    World::Actor& actor = world.actors[id];
    const Prefix prefix = victim(random() % kPrefixes);
    const unsigned event = random() % 11;
    if (event < 3) {
      give_order(world, id, prefix, random() % 2 == 0);
    } else if (event == 3) {
      world.floods.erase(prefix) == 0 ? void(world.floods.insert(prefix)) : void();
    } else if (event == 4) {
      actor.running ? world.kill(id) : world.start(id);
    } else if (event == 5) {
      actor.cut_off = !actor.cut_off;
    } else if (event == 6) {
      world.scripts_end = !world.scripts_end;
    } else if (event == 7) {
      std::swap(actor.disk, old_disks.at(id));
      world.start(id);
    } else if (event == 8) {
      actor.paused = !actor.paused;
    } else {
      actor.disk = {};
      world.start(id);
    }
    world.run(kActorStep * (1U << random() % 8));
  }
  world.heal();
  world.scripts_end = true;
  world.floods.clear();
  world.run(2s);
  for (unsigned number = 0; number < kPrefixes; ++number) {
    give_order(world, 0, victim(number), false);
    world.run(kActorStep);
  }
  world.run(30s);
  for (std::uint16_t id = 0; id < 3; ++id) {
    for (const auto& [prefix, runs] : world.told_at.at(id)) {
      EXPECT_EQ(runs.back(), 'u') << "host " << id << " was told " << runs << " of " << prefix.to_string();
    }
  }
}

TEST(ScriptLog, UnderRandomLossesOfFoldersEveryHostUndoesItsBans) {
  const unsigned count = seeds_or(100);
  for (unsigned seed = 0; seed < count; ++seed) {
    run(GTEST_FLAG_GET(random_seed) * count + seed);
  }
}

TEST(ScriptLog, SoItDoesAtTheSeedsThatHaveFoundBugs) { std::ranges::for_each(std::array{2605U, 8149U}, run); }

}  // namespace
}  // namespace tallycast::detector
