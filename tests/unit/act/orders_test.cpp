// A confirmed order takes effect once, and only a later one undoes it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "detector/act/backup.hpp"
#include "unit/act/actors.hpp"

namespace tallycast::act {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(Orders, ARetryUndoesNoLaterOrder) {
  World world;
  world.at(0).ban(victim(1), "first", world.clock(0));
  world.at(0).unban(victim(1), "second", world.clock(0));
  EXPECT_THROW(world.at(0).unban(victim(2), "refused", world.clock(0)), Error);
  world.at(0).unban(std::nullopt, "all", world.clock(0));
  world.run(1s);
  world.start(1);
  world.run(1s);
  world.at(1).ban(victim(1), "first", world.clock(1));
  EXPECT_THAT(world.routes(1), IsEmpty());
  EXPECT_THAT(*world.at(1).shortfall(victim(1), true, world.clock(1)), HasSubstr("lifted since"));
  world.ban(1, victim(1));
  world.ban(1, victim(2));
  world.at(1).unban(victim(1), "second", world.clock(1));
  EXPECT_THROW(world.at(1).unban(victim(2), "refused", world.clock(1)), Error);
  EXPECT_THAT(world.at(1).unban(std::nullopt, "all", world.clock(1)), HasSubstr("new bans"));
  EXPECT_THAT(world.routes(1), ElementsAre(victim(1), victim(2)));
}

TEST(Orders, ATextThatHasServedBothWaysIsRefused) {
  World world;
  world.at(0).ban(victim(1), "ticket", world.clock(0));
  world.at(0).unban(victim(1), "ticket", world.clock(0));
  EXPECT_THROW(world.at(0).ban(victim(1), "ticket", world.clock(0)), Error);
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

TEST(Orders, AnActorThatComesLateToAFloodUndoesNoUnban) {
  for (const bool saw_it_before : {false, true}) {
    World world;
    world.config.linger = 600s;
    world.reload();
    world.run(5s);
    world.actors[0].blind = !saw_it_before;
    world.floods = {victim(1)};
    world.run(2s);
    world.actors[0].blind = true;
    world.unban(1, victim(1));
    world.run(10s + 3 * kStep);
    world.actors[0].blind = false;
    world.run(5s);
    world.kill(1);
    world.kill(2);
    world.run(20s);
    EXPECT_EQ(world.told[victim(1)], "bu");
    world.floods.clear();
    world.run(10s);
    world.floods = {victim(1)};
    world.run(2 * kStep);
    EXPECT_EQ(world.told[victim(1)], "bub");
  }
}

TEST(Orders, AnActorThatRestartsAsTheNextFloodBeginsDoesNotTakeItForTheLast) {
  World world;
  world.config.linger = 600s;
  world.reload();
  world.floods = {victim(1)};
  world.run(1s);
  world.unban(1, victim(1));
  world.kill(0);
  world.floods.clear();
  world.run(20s);
  world.start(0);
  world.run(1s);
  world.floods = {victim(1)};
  world.run(1s);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(1)));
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
  EXPECT_THAT(world.at(0).suspended(world.clock(0)), ElementsAre(victim(1)));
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
  const auto run = [](unsigned number, std::uint64_t time, std::uint16_t actor, bool on, Record before = {}) {
    before.subject = {RecordKind::kScript, {victim(number)}};
    before.stamp = (before.history[actor] = time << kIdBits | 2 * std::uint64_t{actor}) + 1;
    before.on = on;
    return before;
  };
  const Record lifted = run(2, 5, 2, true);
  for (std::uint16_t id = 0; id < 3; ++id) {
    world.kill(id);
    world.actors[id].disk = {{.subject = {RecordKind::kOrder, {victim(1)}}, .stamp = 1U << kIdBits, .on = true},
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

TEST(Orders, BansByHandAreNamedAndCanBeLiftedWhileTheClusterOnlyWatches) {
  World world;
  world.ban(0, victim(1));
  world.run(1s);
  const ActionConfig acting = std::exchange(world.config, {});
  world.reload();
  world.run(5s);
  EXPECT_TRUE(world.at(1).has_work());
  EXPECT_THAT(world.at(1).suspended(world.clock(1)), ElementsAre(victim(1)));
  world.unban(1, std::nullopt);
  world.config = acting;
  world.reload();
  world.run(1s);
  EXPECT_THAT(world.routes(0), IsEmpty());
}

TEST(Orders, WatchingForAWhileUndoesNoUnbanAndSparesNoLaterFlood) {
  World world;
  world.floods = {victim(1), victim(2), victim(3)};
  world.run(2s);
  world.unban(0, victim(1));
  world.unban(0, victim(2));
  world.run(1s);
  const ActionConfig acting = std::exchange(world.config, {.linger = kLinger});
  world.reload();
  world.floods.erase(victim(2));
  for (std::uint16_t id = 0; id < 3; ++id) {
    world.run(3 * kLinger);
    world.start(id);
  }
  world.floods.insert(victim(2));
  world.run(3 * kLinger);
  world.config = acting;
  world.reload();
  world.run(2s);
  EXPECT_THAT(world.routes(0), ElementsAre(victim(2), victim(3)));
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
  world.run(4 * kStep);
  world.actors[1].blind = false;
  world.run(20s);
  EXPECT_EQ(world.told[victim(1)], "bu");
}

TEST(Orders, AnUnbanOfAFloodPassesThroughTheBackup) {
  for (const std::optional<Prefix>& prefix : {std::optional(victim(1)), std::optional<Prefix>()}) {
    World world(60s);
    world.floods = {victim(1)};
    world.run(5s);
    world.actors[0].cut_off = true;
    world.unban(1, prefix);
    world.run(1s);
    world.floods.insert(victim(2));
    world.run(1s);
    const Time now = world.clock(0);
    const std::vector<Counts> backup = encode_backup(world.at(1).board().orders(), {}, 1);
    world.at(0).restore(decode_backup(backup, {}, *table_of({"10.0.0.0/8"}), now, world.at(0).crew().wall(now)), {},
                        now);
    EXPECT_THAT(world.routes(0), ElementsAre(victim(2)));
  }
}

/// Gives orders as an actor does, with a backup that is always at hand, and knows what the confirmed ones call for.
class Operator {
 public:
  explicit Operator(unsigned seed) : random_(seed), world_(60s * (static_cast<int>(seed % 3) - 1)) {}

  void disturb() {
    const auto id = static_cast<std::uint16_t>(random_() % 3);
    World::Actor& actor = world_.actors[id];
    const unsigned event = random_() % 10;
    if (event == 0) {
      actor.running ? world_.kill(id) : world_.start(id);
    } else if (event == 1) {
      actor.paused = !actor.paused;
    } else if (event == 2) {
      actor.cut_off = !actor.cut_off;
    } else if (event == 3) {
      // It restarts on an old copy of its folder, or on none.
      std::swap(actor.disk, old_disks_.at(id));
      world_.start(id);
    } else if (actor.running && !actor.paused && world_.at(id).may_act(world_.clock(id))) {
      give(id, event == 4 && !given_.empty() ? given_[random_() % given_.size()] : new_order());
    }
    world_.run(kStep * (1 + random_() % 20));
  }

  void check() {
    for (std::uint16_t id = 0; id < 3; ++id) {
      world_.actors[id].running ? void(world_.actors[id].paused = world_.actors[id].cut_off = false) : world_.start(id);
    }
    visit_backup(0);
    world_.run(2s);
    for (std::uint16_t id = 0; id < 3; ++id) {
      ASSERT_THAT(world_.routes(id), testing::ElementsAreArray(banned_));
    }
  }

 private:
  struct Order {
    bool ban = false;
    std::optional<Prefix> prefix;
    std::string request;
  };

  Order new_order() {
    const unsigned kind = random_() % 8;
    const Order order{kind < 4, kind == 7 ? std::nullopt : std::optional(victim(random_() % 4)),
                      std::to_string(given_.size())};
    if (!order.prefix) {
      banned_.clear();
    } else if (banned_.erase(*order.prefix); order.ban) {
      banned_.insert(*order.prefix);
    }
    return given_.emplace_back(order);
  }

  void give(std::uint16_t id, const Order& order) {
    visit_backup(id);
    try {
      order.ban ? world_.at(id).ban(*order.prefix, order.request, world_.clock(id))
                : world_.at(id).unban(order.prefix, order.request, world_.clock(id));
    } catch (const Error& error) {
      EXPECT_FALSE(order.ban) << error.what();
    }
    backup_ = encode_backup(world_.at(id).board().orders(), backup_, id);
    decoded_ = decode_backup(backup_, {}, *table_, {});
  }

  void visit_backup(std::uint16_t id) { world_.at(id).restore(decoded_, {}, world_.clock(id)); }

  std::mt19937 random_;
  World world_;
  std::shared_ptr<const ingest::PrefixTable> table_ = table_of({"10.0.0.0/8"});
  std::array<std::vector<Record>, 3> old_disks_;
  std::vector<Counts> backup_;
  std::vector<Record> decoded_;
  std::vector<Order> given_;
  std::set<Prefix> banned_;
};

TEST(Orders, UnderRandomFaultsRetriesAndOldDisksTheLastConfirmedOneStands) {
  const char* const seeds = std::getenv("TALLYCAST_ACTOR_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (unsigned seed = 0; seed < (seeds == nullptr ? 60 : std::stoul(seeds)); ++seed) {
    SCOPED_TRACE(seed);
    Operator who(seed);
    for (int event = 0; event < 40; ++event) {
      who.disturb();
    }
    ASSERT_NO_FATAL_FAILURE(who.check());
  }
}

}  // namespace
}  // namespace tallycast::act
