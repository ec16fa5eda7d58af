// Three actors over a simulated ledger, in simulated time.
#include "detector/act/coordinator.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "unit/act/support.hpp"

namespace tallycast::act {
namespace {

using testing::ElementsAre;
using Log = std::vector<std::string>;

constexpr Timing kTiming{.takeover = 500ms, .linger = 3s, .hold = 1s};
constexpr Duration kStep = 50ms;
constexpr unsigned kCap = 3;
constexpr unsigned kSeeds = 300;

/// Keyed by rank and slot.
using Records = std::map<std::pair<std::size_t, std::size_t>, std::optional<Record>>;

/// Odd keys stand for IPv6 addresses, whose records take two slots.
ingest::Prefix victim(std::uint32_t key) {
  return key % 2 == 0 ? ingest::Prefix(ingest::Address::ipv4(key), 32)
                      : ingest::Prefix(ingest::Address::ipv6(1, key), 128);
}

struct Actor final : Effects {
  bool ready(const Subject& subject) override { return !subject.speaker || pipe_works; }
  bool start(const Placed& done, const Demand& /*demand*/) override {
    return act(done, done.record.subject.speaker ? "announce" : "ban");
  }
  bool stop(const Placed& done) override { return act(done, done.record.subject.speaker ? "withdraw" : "unban"); }
  void refuse(const Subject& /*subject*/, Refusal /*refusal*/) override { ++refusals; }
  Speaker speaker() override {
    if (!pipe_works) {
      return Speaker::kAway;
    }
    return std::exchange(speaker_is_new, false) ? Speaker::kBack : Speaker::kListening;
  }
  bool script_waits(const Target& /*target*/, bool /*is_queued*/) override { return scripts_hang; }
  void write(std::size_t slot, const std::optional<Record>& record) override {
    if (survives()) {
      unsent[{rank, slot}] = record;
      if (!record) {
        notes.erase(slot);
      }
    }
  }

  bool act(const Placed& done, const std::string& verb) {
    const bool is_route = done.record.subject.speaker.has_value();
    if ((is_route && !pipe_works) || !survives()) {
      return false;
    }
    (is_route ? routes : bans)->push_back(verb + " by " + std::to_string(rank));
    notes[done.slot] = done.record;
    return true;
  }

  /// False from the effect at which it is killed.
  bool survives() { return !effects_left || (*effects_left)-- > 0; }
  [[nodiscard]] bool struck() const { return effects_left.value_or(0) < 0; }

  std::optional<int> effects_left;
  std::map<std::size_t, Record> notes;
  std::size_t rank = 0;
  Log* routes = nullptr;
  Log* bans = nullptr;
  std::optional<Coordinator> coordinator;
  bool paused = false;
  /// It takes no step, but its replica is heard.
  bool busy = false;
  bool cut_off = false;
  bool mute = false;
  bool pipe_works = true;
  bool speaker_is_new = false;
  bool scripts_hang = false;
  unsigned refusals = 0;
  Records unsent;
  View view;
  std::map<std::uint32_t, detect::Alert> alerts;
};

class World {
 public:
  explicit World(bool one_host = true, bool with_notes = false) : one_host_(one_host), with_notes_(with_notes) {
    for (std::size_t rank = 0; rank < actors.size(); ++rank) {
      restart(rank);
    }
    run(2s);
  }

  void kill(std::size_t rank) { actors[rank].coordinator.reset(); }
  void restart(std::size_t rank) {
    Actor& actor = actors[rank];
    actor.rank = rank;
    actor.routes = &routes;
    actor.bans = &bans;
    actor.unsent.clear();
    actor.alerts.clear();
    actor.effects_left.reset();
    actor.coordinator.emplace(rank, one_host_ ? 0 : rank, actor).configure(kTiming, kCap, true);
  }

  /// A record takes one step to reach the other actors.
  void run(Duration length) {
    for (const Time end = now_ + length; now_ < end; now_ += kStep) {
      const View current = view();
      for (Actor& actor : actors) {
        if (actor.coordinator && !actor.paused && !actor.busy) {
          step(actor, current);
        }
      }
    }
  }

  [[nodiscard]] std::size_t records() const { return view().records.size(); }

  /// The keys that a detector would have alerts for.
  std::set<std::uint32_t> flooded;
  std::array<Actor, 3> actors;
  Log routes;
  Log bans;

 private:
  void step(Actor& actor, const View& current) {
    if (actor.cut_off) {
      actor.view.fresh = false;
    } else {
      actor.view = current;
    }
    detect(actor);
    actor.coordinator->step(with_notes_ ? noted(actor.view, actor.rank) : actor.view, now_);
    if (actor.struck()) {
      kill(actor.rank);
    } else if (!actor.cut_off && !actor.mute) {
      for (const auto& [place, record] : std::exchange(actor.unsent, {})) {
        saved_[place] = record;
      }
    }
  }

  void detect(Actor& actor) {
    for (const std::uint32_t key : flooded) {
      if (!actor.alerts.contains(key)) {
        actor.coordinator->demand({{.prefix = victim(key)},
                                   actor.alerts[key] = {.id = ++alerts_, .key = Key{key}, .started = now_},
                                   true,
                                   true});
      }
    }
    for (auto alert = actor.alerts.begin(); alert != actor.alerts.end() && actor.view.fresh;) {
      if (flooded.contains(alert->first)) {
        ++alert;
        continue;
      }
      alert->second.ended = now_;
      actor.coordinator->demand({{.prefix = victim(alert->first)}, alert->second, true, true});
      alert = actor.alerts.erase(alert);
    }
  }

  [[nodiscard]] View view() const {
    View view{.fresh = true};
    for (const Actor& actor : actors) {
      view.silent[actor.rank] = !actor.coordinator || actor.paused || actor.cut_off;
    }
    for (const auto& [place, record] : saved_) {
      if (record) {
        view.records.push_back(
            {place.first, place.second, decode(0, encode(*record)).at(0).record, false, width_of(record->subject)});
      }
    }
    return view;
  }

  [[nodiscard]] View noted(View view, std::size_t reader) const {
    const std::vector<Placed> recorded = view.records;
    view.keeps_notes.set();
    for (const Actor& actor : actors) {
      view.keeps_notes[actor.rank] = one_host_ || actor.rank == reader;
      for (const auto& note : actor.notes) {
        const auto covers = [&](const Placed& placed) {
          return placed.rank == actor.rank && placed.slot == note.first &&
                 placed.record.subject == note.second.subject && placed.record.version >= note.second.version;
        };
        if (view.keeps_notes[actor.rank] && std::ranges::none_of(recorded, covers)) {
          view.records.insert(view.records.begin(),
                              {actor.rank, note.first, note.second, true, width_of(note.second.subject)});
        }
      }
    }
    return view;
  }

  bool one_host_;
  bool with_notes_;
  Time now_;
  Records saved_;
  std::uint64_t alerts_ = 0;
};

void flood(World& world, Duration length) {
  world.flooded = {1};
  world.run(length);
}

void calm(World& world, Duration length = 15s) {
  world.flooded.clear();
  world.run(length);
}

TEST(Coordinator, OneAttackMakesOneActionAtOnceAndLeavesNoRecord) {
  World world;
  flood(world, 2 * kStep);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0"));
  flood(world, 10s);
  calm(world, 2s);
  flood(world, 1s);
  calm(world);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0", "withdraw by 0"));
  EXPECT_THAT(world.bans, ElementsAre("ban by 0", "unban by 0"));
  EXPECT_EQ(world.records(), 0U);
}

TEST(Coordinator, TheNextActorActsForADeadOneEvenAfterAShortAlert) {
  World world;
  world.kill(0);
  flood(world, 100ms);
  calm(world);
  EXPECT_THAT(world.routes, ElementsAre("announce by 1", "withdraw by 1"));
}

TEST(Coordinator, ARestartOfAnyLengthGivesOneAnnouncementAndOneWithdrawal) {
  for (Duration down = 0ms; down < 9s; down += kStep) {
    World world;
    flood(world, 1s);
    world.kill(0);
    flood(world, std::min<Duration>(down, 2s));
    calm(world, down - 2s);
    world.restart(0);
    world.run(500ms);
    calm(world);
    ASSERT_THAT(world.routes, ElementsAre("announce by 0", testing::StartsWith("withdraw"))) << down.count();
    ASSERT_EQ(world.bans.size(), 2U);
    ASSERT_EQ(world.records(), 0U);
  }
}

TEST(Coordinator, ACrashBetweenRecordAndActionDelaysItAndLosesNothing) {
  World world;
  flood(world, kStep);
  world.kill(0);
  flood(world, 12s);
  calm(world);
  EXPECT_THAT(world.routes, ElementsAre("announce by 1", "withdraw by 1"));
}

TEST(Coordinator, ACrashBeforeTheConfirmationLeavesNoRouteBehind) {
  World world(false);
  flood(world, kStep);
  world.actors[0].mute = true;
  flood(world, kStep);
  world.restart(0);
  world.actors[0].mute = false;
  flood(world, 3s);
  calm(world);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0", "withdraw by 0"));
}

/// Kills actor 0 at one of its effects, with all that it has not yet published. False if it has fewer effects.
bool attack_with_a_kill(World& world, int effects, Duration down) {
  world.actors[0].effects_left = effects;
  Duration dead{};
  for (Duration time{}; time < 60s; time += kStep) {
    time < 15s ? flood(world, kStep) : calm(world, kStep);
    dead += world.actors[0].struck() ? kStep : 0ms;
    if (world.actors[0].struck() && dead > down) {
      world.actors[0].mute = false;
      world.restart(0);
    }
  }
  return dead > 0s;
}

TEST(Coordinator, WhereverAKillFallsThereIsOneAnnouncementAndOneWithdrawal) {
  using testing::StartsWith;
  for (const Duration down : std::initializer_list<Duration>{0ms, 300ms, 450ms, 500ms, 950ms, 1s, 3s, 12s, 25s}) {
    for (const bool records_are_late : {false, true}) {
      int effects = 0;
      for (;; ++effects) {
        SCOPED_TRACE(testing::Message() << down.count() << " " << records_are_late << " " << effects);
        World world(true, true);
        world.actors[0].mute = records_are_late;
        if (!attack_with_a_kill(world, effects, down)) {
          break;
        }
        ASSERT_THAT(world.routes, ElementsAre(StartsWith("announce"), StartsWith("withdraw")));
        ASSERT_THAT(world.bans, ElementsAre(StartsWith("ban"), StartsWith("unban")));
        ASSERT_EQ(world.records(), 0U);
      }
      ASSERT_GE(effects, records_are_late ? 6 : 12);
    }
  }
}

TEST(Coordinator, AnActorAloneOnItsHostRestartsFromAnyKillWithNothingRepeated) {
  for (int effects = 0; effects < 12; ++effects) {
    World world(false, true);
    ASSERT_TRUE(attack_with_a_kill(world, effects, 200ms));
    ASSERT_THAT(world.routes, ElementsAre(testing::StartsWith("announce"), testing::StartsWith("withdraw"))) << effects;
    ASSERT_EQ(world.bans.size(), 2U) << effects;
  }
}

TEST(Coordinator, ABusyActorKeepsWhatItHasRecorded) {
  World world(true, true);
  flood(world, kStep);
  world.actors[0].busy = true;
  flood(world, 5s);
  EXPECT_THAT(world.bans, ElementsAre());
  world.actors[0].busy = false;
  flood(world, kStep);
  EXPECT_THAT(world.bans, ElementsAre("ban by 0"));
}

TEST(Coordinator, ANeighbourSoonDoesWhatADeadActorOnlyRecorded) {
  World world(true, true);
  flood(world, kStep);
  world.kill(0);
  flood(world, 3 * kTiming.takeover);
  calm(world);
  EXPECT_THAT(world.routes, ElementsAre("announce by 1", "withdraw by 1"));
}

TEST(Coordinator, ARouteAnnouncedWhileCutOffIsWithdrawnAfterAKill) {
  World world(false, true);
  world.actors[0].cut_off = true;
  flood(world, 2s);
  world.actors[0].cut_off = false;
  world.restart(0);
  calm(world);
  EXPECT_THAT(world.routes,
              testing::UnorderedElementsAre("announce by 0", "announce by 1", "withdraw by 0", "withdraw by 1"));
}

TEST(Coordinator, AnOutageDoesNotHoldAnActionUp) {
  World world;
  world.actors[0].cut_off = true;
  flood(world, kTiming.takeover);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0"));
}

TEST(Coordinator, NothingIsWithdrawnWhileStale) {
  World world;
  flood(world, 1s);
  calm(world, 1s);
  for (Actor& actor : world.actors) {
    actor.cut_off = true;
  }
  world.run(100s);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0"));
}

TEST(Coordinator, AnActorThatWakesAfterTheAttackDoesNotRepeatIt) {
  World world;
  flood(world, 1s);
  world.actors[0].paused = true;
  calm(world);
  world.actors[0].paused = false;
  calm(world);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0", "withdraw by 1"));
  EXPECT_EQ(world.records(), 0U);
}

TEST(Coordinator, ABrokenPipePassesTheRouteOn) {
  World world(false);
  world.actors[0].pipe_works = false;
  flood(world, 2s);
  world.actors[0].pipe_works = true;
  flood(world, 2s);
  calm(world);
  EXPECT_THAT(world.routes, ElementsAre("announce by 1", "withdraw by 1"));
  EXPECT_THAT(world.bans, ElementsAre("ban by 0", "unban by 0"));
}

TEST(Coordinator, ARouteIsWithdrawnFromTheHostThatHasIt) {
  World world(false);
  flood(world, 1s);
  world.kill(0);
  flood(world, 5s);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0"));
  flood(world, 10s);
  calm(world);
  world.restart(0);
  calm(world);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0", "announce by 1", "withdraw by 1", "withdraw by 0"));
  EXPECT_THAT(world.bans, ElementsAre("ban by 0", "unban by 1"));
}

TEST(Coordinator, AnnouncementsAreCappedAndWaitingOnesFollow) {
  World world;
  world.flooded = {1, 2, 3, 4, 5};
  world.run(5s);
  EXPECT_EQ(world.routes.size(), kCap);
  EXPECT_EQ(world.bans.size(), 5U);
  EXPECT_EQ(world.actors[0].refusals, 2U);
  world.flooded.erase(1);
  world.run(10s);
  EXPECT_THAT(std::span(world.routes).subspan(kCap), ElementsAre("withdraw by 0", testing::StartsWith("announce")));
}

TEST(Coordinator, UnderRandomFaultsEveryAttackIsActedOnAndEverythingIsLifted) {
  for (unsigned run = 0; run < 2 * kSeeds; ++run) {
    const unsigned seed = run % kSeeds;
    const bool with_notes = run >= kSeeds;
    SCOPED_TRACE(with_notes);
    std::mt19937 random(seed);
    World world(true, with_notes);
    for (int event = 0; event < 40; ++event) {
      const std::size_t rank = random() % 3;
      Actor& actor = world.actors[rank];
      switch (random() % 4) {
        case 0:
          world.flooded = world.flooded.empty() ? std::set<std::uint32_t>{1} : std::set<std::uint32_t>{};
          break;
        case 1:
          actor.paused = random() % 3 == 0;
          break;
        case 2:
          actor.cut_off = random() % 3 == 0;
          break;
        default:
          // With no notes, an actor that is killed while cut off forgets what it did meanwhile: a documented edge.
          if (actor.coordinator && (with_notes || actor.unsent.empty())) {
            world.kill(rank);
          } else if (!actor.coordinator && !actor.cut_off) {
            world.restart(rank);
            actor.view = {};
            actor.paused = false;
            world.run(kStep);
          }
      }
      world.run(kStep * (random() % 60));
    }
    for (Actor& actor : world.actors) {
      actor.paused = actor.cut_off = false;
      if (!actor.coordinator) {
        world.restart(actor.rank);
      }
    }
    flood(world, 12s);
    ASSERT_THAT(world.routes.back(), testing::StartsWith("announce")) << seed;
    calm(world);
    ASSERT_THAT(world.routes.back(), testing::StartsWith("withdraw")) << seed;
    ASSERT_THAT(world.bans.back(), testing::StartsWith("unban")) << seed;
    ASSERT_EQ(world.records(), 0U) << seed;
  }
}

TEST(Coordinator, ARouteThatExabgpLostIsAnnouncedAgainEvenIfItsOwnerIsDead) {
  World world;
  flood(world, 1s);
  world.actors[0].speaker_is_new = true;
  world.run(300ms);
  world.kill(0);
  world.actors[2].speaker_is_new = true;
  world.run(1s);
  world.flooded = {};
  world.run(10s);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0", "announce by 0", "announce by 1", "withdraw by 1"));
  EXPECT_THAT(world.bans, ElementsAre("ban by 0", "unban by 1"));
}

TEST(Coordinator, TheNextHostAnnouncesWhenASessionGoesDown) {
  World world(false);
  flood(world, 1s);
  world.actors[0].pipe_works = false;
  world.run(1s);
  EXPECT_EQ(world.actors[0].coordinator->in_force(), 1U) << "only the ban";
  world.actors[0].pipe_works = true;
  world.run(5s);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0", "announce by 1"));
  world.flooded = {};
  world.run(10s);
  EXPECT_EQ(world.records(), 0U);
}

TEST(Coordinator, ABanWhoseScriptNeverStartedPassesToTheNextActorOnlyIfItsOwnerDies) {
  World world;
  world.actors[0].scripts_hang = true;
  flood(world, 30s);
  EXPECT_THAT(world.bans, ElementsAre("ban by 0"));
  world.kill(0);
  world.run(3s);
  EXPECT_THAT(world.bans, ElementsAre("ban by 0", "ban by 1"));
}

TEST(Coordinator, ABanByHandOutlastsEveryRestartUntilItIsLifted) {
  World world;
  ASSERT_TRUE(world.actors[2].coordinator->order(victim(1), true));
  world.run(1s);
  for (std::size_t rank = 0; rank < 3; ++rank) {
    world.restart(rank);
  }
  world.run(30s);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0"));
  EXPECT_TRUE(world.actors[1].coordinator->bans().at(0).by_hand);
  world.actors[1].coordinator->order(victim(1), false);
  world.run(150ms);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0", "withdraw by 0"));
  world.run(10s);
  EXPECT_THAT(world.bans, ElementsAre("ban by 0", "unban by 0"));
  EXPECT_EQ(world.records(), 0U);
}

TEST(Coordinator, AnUnbanHoldsForTheRunningAlertThroughARestartButNotForTheNext) {
  World world;
  flood(world, 3s);
  world.actors[0].coordinator->order(victim(1), false);
  world.run(100ms);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0", "withdraw by 0"));
  world.run(10s);
  world.restart(0);
  world.run(30s);
  EXPECT_EQ(world.routes.size(), 2U);
  EXPECT_THAT(world.actors[1].coordinator->bans(), testing::IsEmpty());
  world.flooded = {};
  world.run(100ms);
  flood(world, 10s);
  EXPECT_THAT(world.routes, ElementsAre("announce by 0", "withdraw by 0", "announce by 0"));
}

TEST(Record, OneSpoiltByALateUpdateIsNotBelieved) {
  const TrafficKind filter{6, 443, 0x12};
  const Record route{{{.prefix = victim(1), .filter = filter}, 2}, 5, true};
  const Record ban{{sum_target("customer")}, 1, false, 123'456};
  std::vector<Counts> bank = encode(route);
  bank.push_back(encode(ban).at(0));
  EXPECT_THAT(decode(0, bank),
              ElementsAre(testing::Field(&Placed::record, route), testing::Field(&Placed::record, ban)));
  for (const std::size_t slot : {0, 1}) {
    std::vector<Counts> spoilt = encode(route);
    spoilt[slot] += encode(ban)[0];
    EXPECT_THAT(decode(0, spoilt), testing::IsEmpty());
  }
}

TEST(Record, OneOfRelease020IsStillRead) {
  const Counts stored{0x4d00000005, 0x1e240ff93dbd2};
  const Record route{{{Target::Type::kKey, 77}, 2}, 5, true, 123'456};
  EXPECT_THAT(decode(0, {&stored, 1}), ElementsAre(testing::Field(&Placed::record, route)));
}

}  // namespace
}  // namespace tallycast::act
