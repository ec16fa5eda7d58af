#include "detector/prefix_map/prefix_map.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "detector/prefixes/key_log.hpp"
#include "runtime/config/cluster_file.hpp"
#include "unit/control/memory_register.hpp"

namespace tallycast::detector {
namespace {

using Changes = std::vector<PrefixChange>;
using enum PrefixMap::Outcome::Kind;
using Link = MemoryRegister::Link;

constexpr Duration kLimit = std::chrono::seconds(1);

Prefix nth(std::uint32_t number) { return {Address::ipv4(number << 8U), 24}; }

Changes adding(std::uint32_t first, std::uint32_t count = 1) {
  Changes changes(count);
  std::ranges::generate(changes, [&] { return PrefixChange{.prefix = nth(first++)}; });
  return changes;
}

void allow(const PrefixTable& /*before*/, const PrefixTable& /*after*/) {}

/// As the command does it, but it tries again only once for each of its `rivals`.
PrefixMap::Outcome::Kind change(PrefixMap& map, const Changes& changes, const PrefixMap::Check& check = allow,
                                int rivals = 0) {
  PrefixMap::Outcome outcome = map.change(changes, {}, check, kLimit);
  for (int tries = 0; outcome.kind == kOutdated && tries <= rivals; ++tries) {
    outcome = map.change(changes, map.version(), check, kLimit);
  }
  return outcome.kind;
}

bool follow(PrefixMap& map) {
  const bool first = map.follow(0, kLimit);
  return map.follow(1, kLimit) && first;
}

/// Two shards. The first has the one listed prefix, and at first one of the three spare keys.
class PrefixMaps : public testing::Test {
 protected:
  void TearDown() override { remove_all(folder); }

  std::unique_ptr<PrefixMap> node(std::string_view cache = "") {
    const PrefixTable base(PrefixList(std::vector{Prefix::parse("::/0")}), spare_keys, numbering);
    settings.cluster.shards = 2;
    settings.cluster.variables = {{"traffic", base.keys(), 2, base.schema()}};
    auto map = std::make_unique<PrefixMap>(settings, base, cache);
    map->connect({.register_of = [this](std::uint8_t shard) -> ControlRegister& { return registers.at(shard); },
                  .borrow = [this](std::size_t) { return lent; }},
                 folder);
    return map;
  }

  /// A replica that has run until it wrote to the first shard's versions of the others.
  std::unique_ptr<PrefixMap> run_until_introduced() {
    const auto version = [this] { return registers[0].back_up()["prefix-versions"].version; };
    const std::uint64_t before = version();
    auto map = node();
    map->connect({.register_of = [this](std::uint8_t shard) -> ControlRegister& { return registers.at(shard); },
                  .read = [](auto, auto) { return std::vector<Counts>(); }});
    map->start();
    for (const Time end = Clock::now() + (60 * kLimit); version() == before && Clock::now() < end;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    map->stop();
    return map;
  }

  std::uint32_t spare_keys = 3;
  unsigned numbering = 0;
  std::string lent;
  Settings settings;
  std::array<MemoryRegister, 2> registers;
  std::filesystem::path folder = testing::TempDir() + "prefix-map-" + std::to_string(::getpid());
};

TEST_F(PrefixMaps, RivalsForOneKeyGetAKeyEach) {
  const auto one = node();
  const auto other = node();
  const auto get_in_between = [&](const auto&, const auto&) {
    if (!other->table()->find(nth(2))) {
      EXPECT_EQ(change(*other, adding(2)), kDone);
    }
  };
  EXPECT_EQ(change(*one, adding(1, 2), get_in_between, 1), kDone);
  ASSERT_TRUE(follow(*other));
  EXPECT_EQ(other->table()->find(nth(2)), Key{1});
  EXPECT_EQ(other->table()->find(nth(1)), Key{2});
  EXPECT_EQ(one->table()->records(), other->table()->records());
  EXPECT_EQ(one->table()->room(), 1U);
  EXPECT_EQ(one->table()->record_of(Key{3}), std::nullopt);
}

TEST_F(PrefixMaps, ACallThatWasHeldUpUndoesNoLaterChange) {
  const auto slow = node();
  const auto other = node();
  ASSERT_TRUE(follow(*slow));
  const PrefixMap::Version seen = slow->version();
  ASSERT_EQ(change(*other, adding(1)), kDone);
  ASSERT_EQ(change(*other, {{PrefixChange::Kind::kRetire, nth(1)}}), kDone);
  EXPECT_EQ(slow->change(adding(1), seen, allow, kLimit).kind, kOutdated);
  EXPECT_EQ(slow->table()->retired_keys(), 1U);
}

TEST_F(PrefixMaps, ACallThatWasHeldUpUndoesNoLaterOneThatFoundNothingToChange) {
  const auto slow = node();
  ASSERT_EQ(change(*slow, adding(1)), kDone);
  const PrefixMap::Version seen = slow->version();
  // The first of these is there already, and the second goes to the other shard.
  ASSERT_EQ(change(*node(), adding(1, 2)), kDone);
  const Changes removal{{PrefixChange::Kind::kRetire, nth(1)}};
  EXPECT_EQ(slow->change(removal, seen, allow, kLimit).kind, kOutdated);
  EXPECT_EQ(slow->table()->retired_keys(), 0U);
}

TEST_F(PrefixMaps, UndoingARenumberingListsThePrefixesThatWereAddedSince) {
  const std::array before{registers[0].back_up(), registers[1].back_up()};
  numbering = 1;
  auto renumbered = node();
  ASSERT_EQ(change(*renumbered, adding(1, 2)), kDone);
  ASSERT_EQ(change(*renumbered, {{PrefixChange::Kind::kRetire, nth(1)}}), kDone);
  const std::string cache = std::exchange(renumbered, nullptr)->cache();
  numbering = 0;
  registers[0].restore(before[0]);
  registers[1].restore(before[1]);
  ASSERT_TRUE(follow(*node(cache)));
  EXPECT_EQ(read_text_file(folder / "lost-prefixes.txt"), "0.0.2.0/24\n");
}

TEST_F(PrefixMaps, ACacheFromBeforeARenumberingListsNothingAsLost) {
  const std::array without{registers[0].back_up(), registers[1].back_up()};
  auto absent = node();
  ASSERT_EQ(change(*absent, adding(1)), kDone);
  const std::string cache = std::exchange(absent, nullptr)->cache();
  numbering = 1;
  registers[0].restore(without[0]);
  registers[1].restore(without[1]);
  ASSERT_TRUE(follow(*node(cache)));
  EXPECT_FALSE(exists(folder / "lost-prefixes.txt"));
}

TEST_F(PrefixMaps, ARefusalChangesNothing) {
  const auto map = node();

  EXPECT_EQ(change(*map, adding(1), [](const auto&, const auto&) { throw Error("no"); }), kRefused);
  registers[1].set_link(Link::kDown);
  EXPECT_EQ(change(*map, adding(1, 2)), kUnavailable);
  registers[1].set_link(Link::kUp);
  ASSERT_TRUE(follow(*map));
  EXPECT_EQ(map->table()->changes(), 0U);
}

TEST_F(PrefixMaps, AChangeWhoseAnswerIsLostIsMadeOnce) {
  const auto map = node();
  registers[0].set_link(Link::kLosesAnswersToSwaps);
  EXPECT_EQ(change(*map, adding(1, 2)), kDone);
  EXPECT_EQ(map->table()->changes(), 2U);
}

TEST_F(PrefixMaps, AChangeThatStopsHalfWaySaysSoAndCanBeRepeated) {
  const auto map = node();
  const auto fail_after_first = [&](const PrefixTable& before, const auto&) {
    registers[1].set_link(before.changes() == 0 ? Link::kUp : Link::kDown);
  };
  EXPECT_EQ(change(*map, adding(1, 2), fail_after_first), kUnknown);
  registers[1].set_link(Link::kUp);
  EXPECT_EQ(change(*map, adding(1, 2)), kDone);
  EXPECT_EQ(map->table()->changes(), 2U);
  registers[0].set_link(Link::kDown);
  EXPECT_EQ(change(*map, adding(3)), kDone) << "a shard that is full is not needed";
}

TEST_F(PrefixMaps, ThoseOfAShardThatIsDownAreBorrowedFromANodeThatComesLater) {
  const auto other = node();
  ASSERT_EQ(change(*other, adding(1, 2)), kDone);
  registers[1].set_link(Link::kDown);
  const auto early = node();
  EXPECT_FALSE(follow(*early));
  lent = other->cache();
  early->start();
  for (const Time end = Clock::now() + (20 * kLimit); !early->table()->find(nth(2)) && Clock::now() < end;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  early->stop();
  EXPECT_EQ(early->table()->find(nth(2)), Key{2});
  EXPECT_FALSE(early->table()->is_confirmed(Key{2}));

  const auto late = node();
  ASSERT_TRUE(late->follow(0, kLimit));
  EXPECT_EQ(late->table()->find(nth(2)), Key{2}) << "before the first shard's counts are let go";
}

TEST_F(PrefixMaps, TheCacheHoldsForEachShardUntilItsWitnessesAnswer) {
  const MemoryRegister::Cells backup = registers[0].back_up();
  ASSERT_EQ(change(*node(), adding(1, 2)), kDone);
  const std::string cache = cached_prefixes(folder);
  registers[0].restore(backup);
  ASSERT_EQ(change(*node(), adding(7)), kDone);

  const auto late = node(cache);
  EXPECT_EQ(late->table()->prefix_of(Key{1}), nth(1));
  EXPECT_FALSE(late->table()->is_confirmed(Key{1}));
  registers[1].set_link(Link::kDown);
  EXPECT_FALSE(follow(*late));
  EXPECT_EQ(late->table()->prefix_of(Key{1}), nth(7));
  EXPECT_TRUE(late->table()->is_confirmed(Key{1}));
  EXPECT_EQ(late->table()->prefix_of(Key{2}), nth(2));
  EXPECT_FALSE(late->table()->is_confirmed(Key{2}));
  EXPECT_THROW(std::ignore = late->cells(1), Error);
  late->await_stored();
  EXPECT_EQ(read_text_file(folder / "lost-prefixes.txt"), "0.0.1.0/24\n");
  EXPECT_EQ(node(cached_prefixes(folder))->table()->records(), late->table()->records());
}

TEST_F(PrefixMaps, AChangeEndsThoughTheRegisterHasGoneBackInItsHistory) {
  const auto map = node();
  ASSERT_EQ(change(*map, adding(1)), kDone);
  std::destroy_at(registers.data());
  std::construct_at(registers.data());
  const Changes removal{{PrefixChange::Kind::kRetire, nth(1)}};
  EXPECT_THAT(map->change(removal, map->version(), allow, kLimit / 100).cause,
              testing::HasSubstr("lack prefix changes"));
}

TEST_F(PrefixMaps, APrefixIsListedAsLostIfARestoreRetiredItButNotIfACommandDid) {
  const Changes removal{{PrefixChange::Kind::kRetire, nth(1)}};
  ASSERT_EQ(change(*node(), adding(1)), kDone);
  const std::string tracking = cached_prefixes(folder);
  ASSERT_EQ(change(*node(), removal), kDone);
  ASSERT_TRUE(follow(*node(tracking)));
  EXPECT_FALSE(exists(folder / "lost-prefixes.txt"));

  registers[0].restore(registers[0].back_up());
  ASSERT_TRUE(follow(*node(tracking)));
  EXPECT_EQ(read_text_file(folder / "lost-prefixes.txt"), "0.0.1.0/24\n");
}

TEST_F(PrefixMaps, AReplicaThatCannotReadANewKeysTotalGivesWayToAnother) {
  const auto map = node();
  map->connect({.register_of = [this](std::uint8_t shard) -> ControlRegister& { return registers.at(shard); },
                .read = [](auto, auto) -> std::vector<Counts> { throw Error("not subscribed"); },
                .may_follow_loss = [] { return true; }});
  EXPECT_EQ(change(*map, adding(1)), kUnavailable);
}

TEST_F(PrefixMaps, OnlyOneOfTwoRivalsFencesAShardAndItCanStillChangeThat) {
  const auto one = node();
  const auto other = node();
  ASSERT_TRUE(follow(*one) && follow(*other));
  PrefixMap::Version won = one->version();
  PrefixMap::Version lost = won;
  EXPECT_EQ(one->fence(0, won, kLimit), Swap::Outcome::kDone);
  EXPECT_EQ(other->fence(0, lost, kLimit), Swap::Outcome::kConflict);
  EXPECT_EQ(other->change(adding(2), lost, allow, kLimit).kind, kOutdated);
  EXPECT_EQ(one->change(adding(1), won, allow, kLimit).kind, kDone);
}

TEST_F(PrefixMaps, ADamagedCacheIsPassedOver) {
  ASSERT_EQ(change(*node(), adding(1)), kDone);
  std::string cache = cached_prefixes(folder);
  EXPECT_EQ(node(cache.substr(0, 9))->table()->changes(), 0U);
  ++cache[cache.size() / 2];
  EXPECT_EQ(node(cache)->table()->changes(), 0U);
}

TEST_F(PrefixMaps, AfterALargeChangeASmallOneFetchesOnlyTheHead) {
  spare_keys = 100'000;
  const auto one = node();
  const auto other = node();
  ASSERT_EQ(change(*one, adding(1, 90'000)), kDone);
  ASSERT_TRUE(follow(*other));
  const CellLog::Cells cells = other->cells(1);
  MemoryRegister::Cells stored = registers[1].back_up();
  stored.erase("prefix-versions");
  EXPECT_EQ(MemoryRegister::Cells(cells.begin(), cells.end()), stored);
  EXPECT_LT(cells.back().second.value.size(), 10'000U);

  registers[1].restore({cells.back()});
  ASSERT_EQ(change(*one, adding(0)), kDone);
  ASSERT_TRUE(follow(*other));
  EXPECT_EQ(other->table()->find(nth(90'000)), Key{90'000});
  EXPECT_EQ(other->table()->find(nth(0)), Key{90'001});
  EXPECT_THROW(follow(*node()), Error) << "its pieces are gone";
}

TEST_F(PrefixMaps, AShardsCountsAreLetGoOnlyOnceAllAddedPrefixesAreKnown) {
  const auto other = node();
  ASSERT_EQ(change(*other, adding(1)), kDone);
  const std::string old = other->cache();
  ASSERT_EQ(change(*other, {{.prefix = Prefix::parse("2001:db8::/32")}}), kDone);
  registers[1].set_link(Link::kDown);
  for (const std::string& cache : {old, std::string()}) {
    const auto alone = node(cache);
    EXPECT_FALSE(alone->follow(0, kLimit));
    EXPECT_FALSE(alone->is_confirmed(0, *alone->table()));
    EXPECT_THAT(alone->problems(), testing::Contains(testing::HasSubstr("added in shard 1")));
  }
  EXPECT_TRUE(node(other->cache())->follow(0, kLimit)) << "one whose copy is current waits for no other shard";

  const auto late = node(old);
  EXPECT_FALSE(late->follow(0, kLimit));
  registers[1].set_link(Link::kUp);
  EXPECT_TRUE(late->follow(0, kLimit));
  EXPECT_EQ(late->table()->longest_match(Prefix::parse("2001:db8::/32").address()), Key{2});
  EXPECT_THAT(late->problems(), testing::IsEmpty());
}

TEST_F(PrefixMaps, APrefixIsNotAddedBehindTheBackOfTheShardAroundIt) {
  const auto map = node();
  ASSERT_EQ(change(*map, adding(1)), kDone);
  registers[0].set_link(Link::kDown);
  EXPECT_EQ(change(*map, {{.prefix = Prefix::parse("2001:db8::/32")}}), kUnavailable);
  EXPECT_EQ(map->table()->changes(), 1U);
}

TEST_F(PrefixMaps, ShardsThatHaveNoVersionsOfEachOtherGetThemFromTheFirstReplica) {
  ASSERT_EQ(change(*node(), {adding(1).front(), {.prefix = Prefix::parse("2001:db8::/32")}}), kDone);
  for (MemoryRegister& shard : registers) {
    MemoryRegister::Cells cells = shard.back_up();
    ASSERT_EQ(cells.erase("prefix-versions"), 1U);
    shard.restore(cells);
  }
  const auto first = run_until_introduced();
  registers[1].set_link(Link::kDown);
  EXPECT_FALSE(node()->follow(0, kLimit));
  EXPECT_TRUE(node(first->cache())->follow(0, kLimit));
}

TEST_F(PrefixMaps, AShardThatWasRestoredAloneLearnsWhatTheOthersHaveGainedSinceItsBackup) {
  const auto map = node();
  ASSERT_EQ(change(*map, {adding(1).front(), {.prefix = Prefix::parse("2001:db9::/32")}}), kDone);
  const std::string old = map->cache();
  const MemoryRegister::Cells backup = registers[0].back_up();
  ASSERT_EQ(change(*map, {{.prefix = Prefix::parse("2001:db8::/32")}}), kDone);
  registers[0].restore(backup);
  const auto first = run_until_introduced();
  registers[1].set_link(Link::kDown);
  EXPECT_FALSE(node(old)->follow(0, kLimit)) << "it would save the new prefix's traffic under the one around it";
  EXPECT_TRUE(node(first->cache())->follow(0, kLimit));
}

/// The first shard has the /23, and is full. Its halves go to the second.
class DividedPrefix : public PrefixMaps {
 protected:
  void SetUp() override {
    writer = node();
    ASSERT_EQ(change(*writer, {{.prefix = whole}}), kDone);
  }
  /// It may still be writing its cache.
  void TearDown() override {
    writer.reset();
    PrefixMaps::TearDown();
  }
  static bool is_tracked(const PrefixTable& table) {
    return table.longest_match(nth(2).address()) && table.longest_match(nth(3).address());
  }

  Prefix whole = Prefix::parse("0.0.2.0/23");
  Changes division{{.prefix = nth(2)}, {.prefix = nth(3)}, {PrefixChange::Kind::kRetire, whole}};
  std::unique_ptr<PrefixMap> writer;
};

TEST_F(DividedPrefix, IsTrackedAtEveryStepThoughAShardFailsBetweenThem) {
  const auto fail_after_first = [&](const PrefixTable& before, const auto&) {
    EXPECT_TRUE(is_tracked(before));
    for (MemoryRegister& shard : registers) {
      shard.set_link(before.changes() == 1 ? Link::kUp : Link::kDown);
    }
  };
  EXPECT_EQ(change(*writer, division, fail_after_first), kUnknown);
  EXPECT_TRUE(is_tracked(*writer->table()));
  registers[0].set_link(Link::kUp);
  registers[1].set_link(Link::kUp);
  EXPECT_EQ(change(*writer, division), kDone);
  EXPECT_EQ(writer->table()->retired_keys(), 1U);
}

TEST_F(DividedPrefix, IsRetiredAtANodeOnlyOnceThatHasItsParts) {
  const auto reader = node();
  ASSERT_TRUE(follow(*reader));
  ASSERT_EQ(change(*writer, division), kDone);
  registers[1].set_link(Link::kDown);
  EXPECT_FALSE(reader->follow(0, kLimit));
  EXPECT_TRUE(is_tracked(*reader->table()));
  registers[1].set_link(Link::kUp);
  EXPECT_TRUE(reader->follow(0, kLimit));
  EXPECT_EQ(reader->table()->records(), writer->table()->records());
}

TEST_F(DividedPrefix, IsRetiredWhileTheOtherShardIsDownAtANodeThatHasItsParts) {
  ASSERT_EQ(change(*writer, adding(2, 2)), kDone);
  const auto reader = node();
  ASSERT_TRUE(follow(*reader));
  registers[1].set_link(Link::kDown);
  ASSERT_EQ(change(*writer, {division.back()}), kDone);
  EXPECT_TRUE(reader->follow(0, kLimit));
  EXPECT_EQ(reader->table()->retired_keys(), 1U);
}

TEST_F(DividedPrefix, CanBeDividedAgainAfterARestoreOfEitherShard) {
  const std::array backups{registers[0].back_up(), registers[1].back_up()};
  ASSERT_EQ(change(*writer, division), kDone);
  for (std::size_t shard = 0; shard < backups.size(); ++shard) {
    registers.at(shard).restore(backups.at(shard));
    writer = node();
    ASSERT_TRUE(follow(*writer));
    EXPECT_EQ(writer->table()->changes(), shard == 0 ? 3U : 2U);
    EXPECT_EQ(change(*writer, division), kDone);
    const auto reader = node();
    ASSERT_TRUE(follow(*reader));
    EXPECT_TRUE(is_tracked(*reader->table()) && reader->table()->retired(Key{1}));
  }
}

TEST_F(DividedPrefix, IsJoinedAgainWithNoGap) {
  ASSERT_EQ(change(*writer, division), kDone);
  const auto reader = node();
  ASSERT_TRUE(follow(*reader));
  ASSERT_EQ(change(*writer, {{PrefixChange::Kind::kRetire, nth(2)}, {.prefix = whole}}), kDone);
  EXPECT_TRUE(reader->follow(1, kLimit));
  EXPECT_TRUE(is_tracked(*reader->table()));
}

TEST_F(DividedPrefix, StaysAsItIsIfTheLastShardHasNoRoomForItsParts) {
  const KeyRecord filler{Key{3}, KeyRecord::State::kRetired, Prefix::parse("::1/128"), {1, 1}};
  const std::size_t fillers = (std::size_t{32} << 20U) / KeyLog{{filler}}.encode().size();
  CellLog log(kPrefixesName);
  ASSERT_TRUE(log.refresh(registers[1], kLimit));
  ASSERT_EQ(log.append(registers[1], KeyLog{std::vector(fillers, filler)}.encode(), kLimit), Swap::Outcome::kDone);
  ASSERT_TRUE(follow(*writer));
  std::ranges::copy(adding(4, 4), std::back_inserter(division));
  EXPECT_THROW(std::ignore = writer->table_after(division), Error);
  EXPECT_EQ(change(*writer, division), kRefused);
  EXPECT_FALSE(writer->table()->retired(Key{1}));
}

}  // namespace
}  // namespace tallycast::detector
