#include "detector/ingest/key_claims.hpp"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <future>
#include <thread>

#include "fixtures.hpp"
#include "process/ports.hpp"
#include "runtime/test_hooks.hpp"

namespace tallycast::ingest {
namespace {

constexpr Duration kLimit = std::chrono::seconds(30);

/// A real cluster in this process, with two replicas.
class Claiming : public testing::Test {
 protected:
  void SetUp() override {
    cluster.key = make_cluster_key();
    cluster.variables = {{std::string(kTrafficVariable), base.keys()}, key_claims_variable(base.spare_keys(), 1)};
    cluster.switches = {{.address = ports.take_address()}};
    cluster.replicas = {{.address = ports.take_address()}, {.address = ports.take_address()}};
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      cluster.witnesses.push_back({.address = ports.take_address(), .data_dir = scratch.path(std::to_string(id))});
    }
    nodes.push_back(std::make_unique<Node>(cluster, Role::kSwitch, 0));
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      nodes.push_back(std::make_unique<Node>(cluster, Role::kWitness, static_cast<std::uint16_t>(id)));
    }
    start(0);
    start(1);
  }

  void start(std::uint16_t id) {
    replicas.at(id).reset();
    replicas.at(id) = std::make_unique<Replica>(cluster, id);
    replicas.at(id)->start();
    ASSERT_TRUE(eventually([&] { return replicas.at(id)->status().ready; }));
  }

  bool claim(std::uint16_t id, const std::vector<PrefixChange>& history, Duration limit = kLimit) {
    return KeyClaims(*replicas.at(id), cluster).confirm(base.with_changes(history), limit);
  }

  /// Key 0 had counted (1500, 11) when it passed to another prefix.
  static PrefixTable with_reused_key() {
    const PrefixChange reclaim{
        PrefixChange::Kind::kReclaim, Prefix::parse("10.0.0.0/8"), {1500, 11}, {Prefix::parse("1.0.0.0/8").hash(), 1}};
    return table_of("10.0.0.0/8", 1)
        .with_changes(std::vector{adding("1.0.0.0/8"), retiring("10.0.0.0/8"), reclaim, adding("2.0.0.0/8")});
  }

  Scratch scratch;
  process::Ports ports;
  PrefixTable base = table_of("10.0.0.0/8", 32);
  Cluster cluster;
  std::vector<std::unique_ptr<Node>> nodes;
  std::array<std::unique_ptr<Replica>, 2> replicas;
};

TEST_F(Claiming, NodesMayLoadTheSameChangesInAnyOrder) {
  EXPECT_TRUE(claim(0, {adding("1.0.0.0/8"), adding("2.0.0.0/8")}));
  EXPECT_TRUE(claim(1, {adding("1.0.0.0/8")}));
  EXPECT_TRUE(claim(1, {adding("1.0.0.0/8"), adding("2.0.0.0/8")}));
}

TEST_F(Claiming, ADivergedNodeIsRefusedAndHarmsNobody) {
  ASSERT_TRUE(claim(0, {adding("1.0.0.0/8")}));
  start(0);
  EXPECT_THAT([&] { return claim(1, {adding("2.0.0.0/8")}); }, refuses("uses the key of 2.0.0.0/8"));
  EXPECT_TRUE(claim(0, {adding("1.0.0.0/8")}));
}

TEST_F(Claiming, ARaceHasAtMostOneWinnerAndLeavesTheKeyUsable) {
  std::vector<PrefixChange> agreed;
  for (int round = 0; round < 10; ++round) {
    std::array<std::vector<PrefixChange>, 2> histories{agreed, agreed};
    const auto race = [&](std::uint16_t id) {
      histories.at(id).push_back(adding(fmt::format("1.{}.{}.0/24", round, id)));
      try {
        return claim(id, histories.at(id));
      } catch (const Error&) {
        return false;
      }
    };
    std::future<bool> other = std::async(std::launch::async, race, 1);
    const bool first_won = race(0);
    const bool second_won = other.get();
    ASSERT_FALSE(first_won && second_won);
    agreed = histories.at(second_won ? 1 : 0);
    ASSERT_TRUE(claim(0, agreed));
    ASSERT_TRUE(claim(1, agreed));
  }
}

TEST_F(Claiming, ANodeThatDiesAtAnyPointOfARaceLeavesTheKeyUsable) {
  std::vector<PrefixChange> agreed;
  for (int round = 0; round < 12; ++round) {
    std::array<std::vector<PrefixChange>, 2> histories{agreed, agreed};
    const auto race = [&](std::uint16_t id, Duration limit) {
      histories.at(id).push_back(adding(fmt::format("1.{}.{}.0/24", round, id)));
      try {
        return claim(id, histories.at(id), limit);
      } catch (const Error&) {
        return false;
      }
    };
    std::future<bool> doomed = std::async(std::launch::async, race, 1, std::chrono::milliseconds(300));
    std::future<bool> survivor = std::async(std::launch::async, race, 0, kLimit);
    std::this_thread::sleep_for(std::chrono::milliseconds(4 * round));
    replicas[1]->stop(Duration::zero());
    const bool doomed_won = doomed.get();
    const bool survivor_won = survivor.get();
    ASSERT_FALSE(doomed_won && survivor_won);
    agreed = histories.at(survivor_won ? 0 : 1);
    start(1);
    ASSERT_TRUE(claim(0, agreed));
    ASSERT_TRUE(claim(1, agreed));
  }
}

TEST_F(Claiming, AReusedKeyWhoseTotalIsFromBeforeTheReuseIsWithheldAndHasNoOwnPart) {
  const Prefix first = Prefix::parse("1.0.0.0/8");
  const Entry old{Key{0}, {1000, 10}};
  ASSERT_EQ(replicas[0]->variable("traffic").publish({&old, 1}).get().outcome, Outcome::kSaved);
  ASSERT_TRUE(claim(0, {adding("1.0.0.0/8")}));
  // The backup has the one claim of the first record, or is from before a second.
  for (const std::uint64_t claims_then : {1, 2}) {
    const PrefixChange reclaim{PrefixChange::Kind::kReclaim,
                               Prefix::parse("10.0.0.0/8"),
                               {1500, 11},
                               {first.hash() * claims_then, claims_then}};
    const PrefixTable table =
        table_of("10.0.0.0/8", 1)
            .with_changes(std::vector{adding("1.0.0.0/8"), retiring("10.0.0.0/8"), reclaim, adding("2.0.0.0/8")});
    KeyClaims claims(*replicas[0], cluster);
    ASSERT_TRUE(claims.confirm(table, kLimit));
    EXPECT_TRUE(claims.usable(table).withheld().contains(old.key));
    EXPECT_EQ(claims.usable(table).own_part(old.key, old.counts), Counts{});
  }
}

TEST_F(Claiming, ClaimsOfRelease020StillHold) {
  const Entry twice{Key{0}, {Prefix::parse("1.0.0.0/8").hash() * 2, 2}};
  ASSERT_EQ(replicas[0]->variable("key-claims").publish({&twice, 1}).get().outcome, Outcome::kSaved);
  EXPECT_THAT([&] { return claim(1, {adding("2.0.0.0/8")}); }, refuses("uses the key of 2.0.0.0/8"));
  EXPECT_TRUE(claim(1, {adding("1.0.0.0/8")}));
}

/// Mutes its replica once that has bid, so that what it publishes next is late.
struct MuteAfterBid : Observer {
  void on_applied(const AppliedUpdate& update, Time /*now*/) override {
    if (update.variable == 1 && update.size > 0 && !std::exchange(has_bid, true)) {
      TestHooks::cut(*replica, false, true);
    }
  }

  Replica* replica = nullptr;
  bool has_bid = false;
};

TEST_F(Claiming, TheLateClaimOfANodeThatGaveUpLeavesTheKeyUsable) {
  replicas[1].reset();
  MuteAfterBid mute;
  Replica& late = *(replicas[1] = std::make_unique<Replica>(cluster, 1));
  mute.replica = &late;
  late.observe(mute);
  late.start();
  ASSERT_TRUE(eventually([&] { return late.status().ready; }));
  EXPECT_FALSE(claim(1, {adding("2.0.0.0/8")}, std::chrono::milliseconds(300)));
  EXPECT_TRUE(claim(0, {adding("1.0.0.0/8")}));
  TestHooks::cut(late, false, false);
  late.stop(kLimit);
  start(1);
  EXPECT_TRUE(claim(0, {adding("1.0.0.0/8")}));
  EXPECT_THAT([&] { return claim(1, {adding("2.0.0.0/8")}); }, refuses("uses the key of 2.0.0.0/8"));
}

TEST_F(Claiming, ThePledgeOfANodeThatDiedKeepsTheKeyForItsPrefix) {
  const Entry pledge{Key{0}, pledge_for(Prefix::parse("2.0.0.0/8"))};
  ASSERT_EQ(replicas[1]->variable("key-claims").publish({&pledge, 1}).get().outcome, Outcome::kSaved);
  EXPECT_THAT([&] { return claim(0, {adding("1.0.0.0/8")}); }, refuses("uses the key of 1.0.0.0/8"));
  EXPECT_TRUE(claim(0, {adding("2.0.0.0/8")}));
}

// It shows an open bug (see journal/bugs/148-spoilt-claim.md), and is expected to fail.
TEST_F(Claiming, ThePledgesOfTwoRivalsThatBothDiedLeaveTheKeyUsable) {
  for (const char* const prefix : {"1.0.0.0/8", "2.0.0.0/8"}) {
    const Entry pledge{Key{0}, pledge_for(Prefix::parse(prefix))};
    ASSERT_EQ(replicas[1]->variable("key-claims").publish({&pledge, 1}).get().outcome, Outcome::kSaved);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(claim(0, {adding("1.0.0.0/8")})), "uses the key");
}

TEST_F(Claiming, ABackupFromBeforeAnyClaimGivesAReusedKeyNoTotal) {
  const Entry old{Key{0}, {1000, 10}};
  ASSERT_EQ(replicas[0]->variable("traffic").publish({&old, 1}).get().outcome, Outcome::kSaved);
  const PrefixTable table = with_reused_key();
  KeyClaims claims(*replicas[0], cluster);
  ASSERT_TRUE(claims.confirm(table, kLimit));
  EXPECT_EQ(claims.usable(table).own_part(old.key, old.counts), Counts{});
  EXPECT_TRUE(claims.usable(table).withheld().contains(old.key));
  EXPECT_THAT([&] { claims.require_every_addition(table, kLimit); }, refuses("before the first added prefix"));
}

TEST_F(Claiming, AReusedKeyKeepsWhatItHasCountedSinceAWipe) {
  const PrefixTable table = with_reused_key();
  const Entry small{Key{0}, {1000, 10}};
  for (const std::uint16_t id : {0, 1}) {
    KeyClaims claims(*replicas.at(id), cluster);
    ASSERT_TRUE(claims.confirm(table, kLimit));
    EXPECT_THAT(claims.usable(table).withheld(), testing::IsEmpty());
    EXPECT_EQ(claims.usable(table).own_part(small.key, small.counts), small.counts);
    ASSERT_EQ(replicas.at(id)->variable("traffic").publish({&small, 1}).get().outcome, Outcome::kSaved);
  }
}

TEST_F(Claiming, AReusedKeyKeepsATotalOfRelease040ThatNoBackupCouldHold) {
  const Entry large{Key{0}, {1000, 12}};
  ASSERT_EQ(replicas[0]->variable("traffic").publish({&large, 1}).get().outcome, Outcome::kSaved);
  KeyClaims claims(*replicas[0], cluster);
  ASSERT_TRUE(claims.confirm(with_reused_key(), kLimit));
  EXPECT_EQ(claims.usable(with_reused_key()).own_part(large.key, large.counts), large.counts);
}

TEST_F(Claiming, ACutOffNodeGetsNoNewKey) {
  TestHooks::cut(*replicas[0], true, true);
  EXPECT_FALSE(claim(0, {adding("1.0.0.0/8")}, std::chrono::milliseconds(200)));
  TestHooks::cut(*replicas[0], false, false);
  EXPECT_TRUE(eventually([&] { return claim(0, {adding("1.0.0.0/8")}); }));
}

}  // namespace
}  // namespace tallycast::ingest
