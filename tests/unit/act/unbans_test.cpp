// An unban holds for its flood and not for the next, whatever hides the flood meanwhile.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "detector/act/backup.hpp"
#include "detector/act/docket.hpp"
#include "unit/act/actors.hpp"

namespace tallycast::act {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

enum class Fault : std::uint8_t { kIngressDown, kActorIsIngress, kInputLost, kAllowed, kActorDown, kActorCut, kCount };

/// Actors with real dockets, and a flood on one victim through one of two ingresses.
class Site {
 public:
  explicit Site(std::vector<std::uint16_t> actors = {0, 1, 2}) {
    world.chosen = std::move(actors);
    world.config.linger = 60s;
    world.detector = [this](std::uint16_t id) { detect(id); };
    reload();
    world.run(5s);
  }

  void flood_and_unban() {
    flood = 3;
    world.run(1s);
    world.unban(0, victim(1));
    world.run(1s);
  }

  /// Calls `meanwhile` half way through.
  void suffer(Fault fault, std::uint16_t actor, Duration length, const std::function<void()>& meanwhile = [] {}) {
    const Time from = world.clock(0);
    begin(fault, actor);
    world.run(length / 2);
    meanwhile();
    world.run(length / 2);
    end(fault, actor, from);
    world.run(4s);
  }

  void lose_input(Duration length) {
    const Time from = world.clock(0);
    begin(Fault::kInputLost, 0);
    world.run(length);
    end(Fault::kInputLost, 0, from);
  }

  void allow(bool is_allowed) {
    world.allowed = is_allowed ? std::set{victim(1)} : std::set<Prefix>();
    reload();
  }

  void restart(std::uint16_t id) {
    world.start(id);
    eyes_[id] = {};
    eyes_[id].docket.configure(statutes());
  }

  [[nodiscard]] const std::string& told() { return world.told[victim(1)]; }

  World world;
  /// The ingress that has it.
  std::optional<std::uint16_t> flood;
  std::vector<std::uint16_t> silent;

 private:
  struct Eyes {
    Docket docket;
    Sight sight;
    std::optional<Time> shown;
  };

  [[nodiscard]] Statutes statutes() const { return {&policy_, &world.config, table_.get(), 20ms}; }

  void begin(Fault fault, std::uint16_t actor) {
    if (fault == Fault::kIngressDown || fault == Fault::kActorIsIngress) {
      silent = {3};
    }
    if (fault == Fault::kActorDown || fault == Fault::kActorIsIngress) {
      world.kill(actor);
    } else if (fault == Fault::kAllowed) {
      allow(true);
    } else if (fault == Fault::kActorCut) {
      is_blind_[actor] = world.actors[actor].cut_off = true;
    }
    is_input_lost_ = fault == Fault::kInputLost;
  }

  void end(Fault fault, std::uint16_t actor, Time from) {
    silent.clear();
    if (fault == Fault::kActorDown || fault == Fault::kActorIsIngress) {
      restart(actor);
    } else if (fault == Fault::kAllowed) {
      allow(false);
    } else if (std::exchange(is_blind_[actor], false)) {
      // The calls between actors take longer to resume.
      world.run(600ms);
      world.actors[actor].cut_off = false;
    } else if (std::exchange(is_input_lost_, false)) {
      outage_ = {from, world.clock(0)};
    }
  }

  void reload() {
    world.reload();
    policy_.allow = world.allowed;
    for (Eyes& eyes : eyes_) {
      eyes.docket.configure(statutes());
    }
  }

  void detect(std::uint16_t id) {
    auto& [docket, sight, shown] = eyes_[id];
    const Time now = world.clock(id);
    const Duration offset = now - world.clock(0);
    const std::vector<std::uint16_t> unheard = is_blind_[id] ? std::vector<std::uint16_t>{3, 4} : silent;
    docket.follow(world.at(id).unbanned(now));
    sight.follow(unheard, now);
    const bool sees = flood && std::ranges::count(unheard, *flood) == 0 && !is_input_lost_ && world.allowed.empty();
    carrier_ = sees ? *flood : carrier_;
    if (sees || shown) {
      sight.note(3, {outage_.from + offset, outage_.to + offset});
      const Time began = shown.value_or(now);
      docket.enter({.prefix = victim(1),
                    .passed = world.actors[id].allowance,
                    .began = began,
                    .last_over = now,
                    .unseen_from = sight.unseen_from({flood.value_or(3)}, began),
                    .lasting = sees},
                   {.ingresses = {{.replica = carrier_, .share = 1}}}, nullptr, now);
      shown = sees ? std::optional(began) : std::nullopt;
    }
    if (std::optional<std::vector<Verdict>> verdicts = docket.review(now, sight)) {
      world.at(id).want(std::move(*verdicts));
    }
  }

  Policy policy_{.limit = {.packets_per_s = 1000}};
  std::shared_ptr<const ingest::PrefixTable> table_ = table_of({"10.0.0.0/8"});
  std::array<Eyes, 3> eyes_;
  std::array<bool, 3> is_blind_{};
  bool is_input_lost_ = false;
  std::uint16_t carrier_ = 3;
  Spell outage_;
};

TEST(Unbans, UnderRandomFaultsOneHoldsForItsFloodAndNotForTheNext) {
  const char* const seeds = std::getenv("TALLYCAST_ACTOR_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (unsigned seed = 0; seed < (seeds == nullptr ? 100 : std::stoul(seeds)); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Site site(seed % 3 == 0 ? std::vector<std::uint16_t>{0} : std::vector<std::uint16_t>{0, 1, 2});
    const auto suffer = [&](const std::function<void(Fault)>& meanwhile) {
      const auto fault = static_cast<Fault>(random() % raw(Fault::kCount));
      const auto actor = static_cast<std::uint16_t>(random() % site.world.chosen.size());
      site.suffer(fault, actor, 2 * kStep * (1 + random() % 150), [&] { meanwhile(fault); });
      return raw(fault);
    };
    site.flood_and_unban();
    for (int round = 0; round < 3; ++round) {
      const unsigned fault = suffer([&](Fault present) {
        const auto other = static_cast<std::uint16_t>(random() % site.world.chosen.size());
        if ((present == Fault::kIngressDown || present == Fault::kAllowed || present == Fault::kInputLost) &&
            random() % 2 == 0) {
          site.restart(other);
        }
      });
      ASSERT_EQ(site.told(), "bu") << fault;
    }
    site.flood.reset();
    site.world.run(kLull + 1s + kStep * (random() % 100));
    const unsigned fault = suffer([&](Fault) { site.flood = 3; });
    ASSERT_THAT(site.told(), testing::MatchesRegex("bub+")) << fault;
  }
}

TEST(Unbans, RemovingAnAllowEntryBansNoFinishedFloodForAnActorThatWasAway) {
  for (const std::string_view how : {"restarted", "dead", "paused"}) {
    Site site;
    site.flood = 3;
    site.world.run(1s);
    site.flood.reset();
    site.world.run(6s);
    site.world.actors[2].paused = how == "paused";
    if (how == "dead") {
      site.world.kill(2);
    } else if (how == "restarted") {
      site.restart(2);
    }
    site.suffer(Fault::kAllowed, 0, 4s);
    site.world.actors[2].paused = false;
    site.world.run(2s);
    EXPECT_EQ(site.told(), "bu") << how;
    site.flood = 3;
    site.world.run(2 * kStep);
    EXPECT_EQ(site.told(), "bub") << how;
  }
}

TEST(Unbans, AFloodThatWasSeenToEndIsNotHiddenByAnIngressThatWasAwayAllAlong) {
  Site site;
  site.silent = {4};
  site.world.run(5s);
  site.flood_and_unban();
  site.flood.reset();
  site.world.run(8s);
  site.silent.clear();
  site.world.run(1s);
  site.flood = 4;
  site.world.run(2s);
  EXPECT_EQ(site.told(), "bub");
}

TEST(Unbans, OneHoldsThroughLossesOfInputThatFollowEachOther) {
  for (Duration between = 100ms; between < 4s; between += 300ms) {
    Site site;
    site.flood_and_unban();
    for (const Duration loss : {4s, 5s, 3s, 6s}) {
      site.lose_input(loss);
      site.world.run(between);
    }
    site.world.run(4s);
    ASSERT_EQ(site.told(), "bu") << between / 1ms;
    site.flood.reset();
    site.world.run(kLull + 1s);
    site.lose_input(4s);
    site.flood = 3;
    site.world.run(2s);
    ASSERT_EQ(site.told(), "bub") << between / 1ms;
  }
}

TEST(Sight, KeepsEachLossOfEachCarrierOnce) {
  Sight sight;
  const Time start(1000s);
  sight.note(3, {start, start + 4s});
  sight.note(3, {start + 5s, start + 10s});
  sight.note(3, {start + 5001ms, start + 10s});
  sight.note(4, {start + 7s, start + 10s});
  EXPECT_THAT(sight.unseen_from({3, 4}, start + 10s), ElementsAre(start, start + 5s, start + 7s));
  EXPECT_THAT(sight.unseen_from({4}, start + 10s), ElementsAre(start + 7s));
}

TEST(Unbans, AnActorThatRunsAloneWithOldRulesEndsNoFloodsBanForGood) {
  Site site;
  site.flood = 3;
  site.world.run(1s);
  site.flood.reset();
  site.world.run(6s);
  site.world.kill(1);
  site.world.kill(2);
  site.world.run(5s);
  site.suffer(Fault::kAllowed, 0, 6s);
  site.restart(1);
  site.restart(2);
  site.world.run(4s);
  EXPECT_THAT(site.told(), testing::EndsWith("b"));
}

TEST(Unbans, TheNextFloodIsBannedAtOnceThoughTheIngressOfTheLastIsDead) {
  Site site;
  site.flood_and_unban();
  site.silent = {3};
  site.world.run(15s);
  site.flood = 4;
  site.world.run(2 * kStep);
  EXPECT_EQ(site.told(), "bub");
}

TEST(Unbans, TheNextFloodIsNotTakenForOneThatMovedUnlessItsOwnIngressWasLost) {
  for (const bool is_own : {false, true}) {
    Site site;
    site.flood_and_unban();
    site.flood.reset();
    site.silent = {is_own ? std::uint16_t{3} : std::uint16_t{5}};
    site.world.run(800ms);
    site.silent.resize(is_own ? 0 : 1);
    site.world.run(2700ms);
    site.flood = 4;
    site.world.run(2 * kStep);
    EXPECT_EQ(site.told(), "bub") << is_own;
  }
}

TEST(Unbans, OneThatALoneActorTookWhileAnIngressWasAwayHoldsForNoLaterFlood) {
  for (const std::optional<Prefix>& lifted : {std::optional<Prefix>(), std::optional(victim(1))}) {
    Site site({0, 1});
    site.world.kill(1);
    site.silent = {3};
    site.world.run(2s);
    site.world.ban(0, victim(1));
    site.world.run(1s);
    site.world.unban(0, lifted);
    site.world.run(5s);
    site.silent.clear();
    site.world.run(1s);
    site.flood = 3;
    site.world.run(kGrace + 1s);
    EXPECT_EQ(site.told(), "bub") << lifted.has_value();
  }
}

TEST(Unbans, OneThatIsGivenWhileTheIngressIsAwayHolds) {
  Site site;
  site.flood = 3;
  site.world.run(1s);
  site.suffer(Fault::kActorIsIngress, 2, 16s, [&] { site.world.unban(0, victim(1)); });
  EXPECT_EQ(site.told(), "bu");
}

TEST(Unbans, OneHoldsIfItsIngressStallsAsTheRulesBeginToLetItsFloodPass) {
  Site site;
  site.flood_and_unban();
  site.suffer(Fault::kIngressDown, 0, 5s, [&] { site.allow(true); });
  site.world.run(3s);
  site.allow(false);
  site.world.run(5s);
  EXPECT_EQ(site.told(), "bu");
}

TEST(Unbans, OneHoldsIfItsIngressStallsAsTheRulesCeaseToLetItsFloodPass) {
  for (const bool is_next : {false, true}) {
    Site site;
    site.flood_and_unban();
    site.allow(true);
    site.world.run(7s);
    site.allow(false);
    site.flood.reset();
    site.world.run(is_next ? 4s : 0s);
    site.suffer(Fault::kIngressDown, 0, 4s, [&] { site.flood = 3; });
    EXPECT_EQ(site.told(), is_next ? "bub" : "bu");
  }
}

TEST(Unbans, OneHoldsIfAnActorHearsOfItOnlyAfterTheRulesLetItsFloodPass) {
  // Whose wish was renewed last depends on the moment.
  for (int steps = 20; steps < 200; steps += 3) {
    Site site;
    site.flood = 3;
    site.world.run(steps * kStep);
    site.world.actors[2].cut_off = true;
    site.world.unban(0, victim(1));
    site.suffer(Fault::kAllowed, 0, 4 * kStep, [&] {
      site.world.actors[2].cut_off = false;
      site.world.run(7s);
    });
    ASSERT_EQ(site.told(), "bu") << steps;
  }
}

TEST(Unbans, OneHoldsIfAnActorFlagsItsFloodOnlyAfterTheOthersHaveAHigherLimit) {
  World world;
  world.config.linger = 60s;
  world.reload();
  world.run(5s);
  world.actors[2].blind = true;
  world.floods = {victim(1)};
  world.run(4 * kStep);
  world.unban(0, victim(1));
  world.run(2 * kStep);
  world.limit = 900'000;
  world.configure(0);
  world.configure(1);
  world.actors[2].blind = false;
  world.run(2 * kStep);
  world.configure(2);
  world.run(7s);
  world.limit = 1000;
  world.reload();
  // The flood takes a moment to be proved again.
  world.floods.clear();
  world.run(4 * kStep);
  EXPECT_EQ(world.told[victim(1)], "bu");
}

TEST(Unbans, OneThatComesEarlyInItsFloodDoesNotHaveTheWishesRewrittenAtEveryStep) {
  Site site;
  site.flood_and_unban();
  site.world.run(5s);
  const std::uint64_t serial = site.world.at(0).board().serial();
  site.world.run(100 * kStep);
  EXPECT_LT(site.world.at(0).board().serial() - serial, 100U);
}

TEST(Unbans, TheWishOfADeadActorDelaysTheBanOfTheNextFloodOnlyBriefly) {
  Site site;
  site.flood_and_unban();
  site.world.run(5s);
  site.flood.reset();
  site.world.run(1s);
  site.world.kill(2);
  site.world.run(1500ms);
  site.flood = 3;
  site.world.run(kGrace + 1s);
  EXPECT_EQ(site.told(), "bub");
}

TEST(Unbans, AnActorThatReturnsFromACutUndoesNoneThatItMissed) {
  Site site;
  site.suffer(Fault::kActorCut, 0, 4s, [&] {
    site.flood = 3;
    site.world.run(1s);
    site.world.unban(1, victim(1));
  });
  EXPECT_EQ(site.told(), "bu");
}

TEST(Unbans, NorDoesOneThatHearsOnlyTheBackup) {
  Site site;
  World& world = site.world;
  world.actors[0].cut_off = true;
  site.suffer(Fault::kIngressDown, 0, 4s, [&] {
    world.ban(1, victim(1));
    world.unban(1, victim(1));
    world.run(kStep);
    const Time now = world.clock(0);
    const std::vector<Counts> backup = encode_backup(world.at(1).board().orders(), {}, 1);
    world.at(0).restore(decode_backup(backup, {}, *table_of({"10.0.0.0/8"}), now, world.at(0).crew().wall(now)), {},
                        now);
    site.flood = 3;
  });
  EXPECT_THAT(world.routes(0), IsEmpty());
}

TEST(Unbans, AnActorThatMissedTheEndOfAFloodLiftsNoBanOfTheNext) {
  Site site;
  site.flood_and_unban();
  site.suffer(Fault::kActorCut, 0, 4s, [&] {
    site.flood.reset();
    site.world.run(5s);
    site.flood = 3;
  });
  EXPECT_EQ(site.told(), "bub");
  EXPECT_THAT(site.world.routes(0), ElementsAre(victim(1)));
}

}  // namespace
}  // namespace tallycast::act
