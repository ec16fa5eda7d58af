// Orders under random faults: lost and old folders, partitions, retries, wrong clocks, restores and a flaky register.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

constexpr unsigned kPrefixes = 4;

/// What one operator may expect: the last confirmed order stands, unless one whose outcome is unknown has taken effect.
class Oracle {
 public:
  /// With right clocks, a confirmed order also overrules the unknown ones before it.
  explicit Oracle(bool are_clocks_right) : are_clocks_right_(are_clocks_right) {}

  void note(const Command& command, bool is_confirmed) {
    for (unsigned number = 0; number < kPrefixes; ++number) {
      if (command.prefix && command.prefix != victim(number)) {
        continue;
      }
      if (!is_confirmed) {
        unknown_.at(number).insert(command.ban);
        continue;
      }
      confirmed_.at(number) = command.ban;
      if (are_clocks_right_ && command.prefix) {
        unknown_.at(number).clear();
      }
    }
  }

  void check(const std::vector<Prefix>& bans) const {
    for (unsigned number = 0; number < kPrefixes; ++number) {
      const bool is_banned = std::ranges::count(bans, victim(number)) != 0;
      ASSERT_TRUE(is_banned == confirmed_.at(number) || unknown_.at(number).contains(is_banned))
          << "victim " << number << (is_banned ? " is banned" : " is free");
    }
  }

 private:
  bool are_clocks_right_;
  std::array<bool, kPrefixes> confirmed_{};
  std::array<std::set<bool>, kPrefixes> unknown_;
};

class Operator {
 public:
  explicit Operator(unsigned seed)
      : random_(seed),
        world_(60s * (static_cast<int>(seed % 3) - 1)),
        oracle_(seed % 3 == 1),
        restores_(seed % 2 == 1) {}

  void take_turn() {
    const auto id = static_cast<std::uint16_t>(random_() % 3);
    if (random_() % 2 == 0) {
      disturb(id);
    } else if (is_at_work(id)) {
      const bool is_retry = random_() % 4 == 0 && !given_.empty();
      give(id, is_retry ? given_[random_() % given_.size()] : new_command());
    }
    world_.run(kActorStep * (1 + random_() % 15));
    if (is_at_work(id) && read(id) && !is_restoring_) {
      std::vector<Prefix> bans = world_.routes(id);
      // Until a restore is settled, a confirmed ban may be listed as suspended instead.
      if (world_.at(id).board().orders().is_restoring()) {
        std::ranges::transform(world_.at(id).suspended(world_.clock(id)), std::back_inserter(bans),
                               &SuspendedBan::prefix);
      }
      oracle_.check(bans);
    }
  }

  void heal_and_check() {
    world_.heal();
    world_.run(15s);
    const std::vector<Prefix> bans = world_.routes(0);
    oracle_.check(bans);
    ASSERT_EQ(world_.routes(1), bans);
    ASSERT_EQ(world_.routes(2), bans);
    ASSERT_TRUE(world_.at(0).suspended(world_.clock(0)).empty());
  }

 private:
  /// Where the register is restored, this actor keeps its folder. No order can outlast the loss of every copy.
  static constexpr std::uint16_t kKeeper = 2;

  struct Given {
    Command command;
    unsigned attempts = 0;
    bool is_confirmed = false;
  };

  bool is_at_work(std::uint16_t id) {
    return world_.actors[id].running && !world_.actors[id].paused && world_.at(id).may_act(world_.clock(id));
  }

  bool read(std::uint16_t id) {
    const bool has_read = world_.exchange_orders(id);
    is_restoring_ = is_restoring_ && (!has_read || id != kKeeper);
    return has_read;
  }

  void disturb(std::uint16_t id) {
    World::Actor& actor = world_.actors[id];
    const unsigned event = random_() % 8;
    if (event == 0) {
      actor.running ? world_.kill(id) : world_.start(id);
    } else if (event == 1) {
      actor.paused = !actor.paused;
    } else if (event == 2) {
      actor.cut_off = !actor.cut_off;
    } else if (event == 3 && (!restores_ || id != kKeeper)) {
      // It restarts on an old copy of its folder, or on none.
      std::swap(actor.disk, old_disks_.at(id));
      world_.start(id);
    } else if (event == 4 && restores_ && is_at_work(kKeeper) && read(kKeeper)) {
      world_.run(kActorStep);
      world_.cells.restore(std::exchange(backup_, world_.cells.back_up()));
      is_restoring_ = true;
    } else {
      actor.link = static_cast<MemoryRegister::Link>(random_() % 4 % 3);
    }
  }

  Given& new_command() {
    const unsigned kind = random_() % 10;
    const std::optional<Prefix> prefix = kind == 9 ? std::nullopt : std::optional(victim(random_() % kPrefixes));
    return given_.emplace_back(Given{{kind < 5, prefix, fmt::format("request {}", given_.size())}});
  }

  /// As Actions::carry_out().
  void give(std::uint16_t id, Given& given) {
    const bool knows_all = read(id);
    const bool is_first = ++given.attempts == 1;
    if (world_.at(id).carry_out(given.command, knows_all, world_.clock(id)).outcome != CommandResult::Outcome::kDone) {
      return;
    }
    const bool is_saved = read(id) && (knows_all || world_.at(id).stands(given.command));
    if (!given.is_confirmed) {
      given.is_confirmed = is_first && is_saved && !is_restoring_;
      oracle_.note(given.command, given.is_confirmed);
    }
  }

  std::mt19937 random_;
  World world_;
  Oracle oracle_;
  bool restores_;
  /// The register has yet to get the keeper's copy.
  bool is_restoring_ = false;
  MemoryRegister::Cells backup_;
  std::array<World::Disk, 3> old_disks_;
  std::vector<Given> given_;
};

void run(unsigned seed) {
  SCOPED_TRACE(seed);
  Operator who(seed);
  for (int turn = 0; turn < 80; ++turn) {
    ASSERT_NO_FATAL_FAILURE(who.take_turn());
  }
  who.heal_and_check();
}

TEST(Orders, UnderRandomFaultsTheLastConfirmedOneStands) {
  // --gtest_random_seed chooses another batch of seeds.
  const unsigned count = seeds_or(120);
  for (unsigned seed = 0; seed < count; ++seed) {
    run(GTEST_FLAG_GET(random_seed) * count + seed);
  }
}

TEST(Orders, SoItDoesAtTheSeedsThatHaveFoundBugs) { std::ranges::for_each(std::array{4160U, 10'531U, 26'314U}, run); }

}  // namespace
}  // namespace tallycast::detector
