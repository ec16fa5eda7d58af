// One router's moves, each as a script of events.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <span>

#include "detector/owners/old_owners.hpp"
#include "unit/detector/owners/router_world.hpp"

namespace tallycast::detector::owners_test {
namespace {

class Owners : public testing::Test, public World {
 protected:
  void SetUp() override { run(3s); }

  void expect_each_once() {
    finish();
    EXPECT_EQ(counted(1), packets.size());
    EXPECT_TRUE(std::ranges::all_of(packets, [](const Packet& packet) { return packet.signalled <= 1; }));
  }
  /// Gives for how long packets are missing.
  Duration expect_once_or_reported() {
    finish();
    for (const Packet& packet : packets) {
      EXPECT_TRUE(packet.counted == 1 || (packet.counted == 0 && packet.is_reported))
          << (packet.sent - packets.front().sent) / 1ms << " ms:" << packet.story;
    }
    return kStep * counted(0);
  }
  /// Over the next while, the meters must have each packet once.
  void expect_each_signalled_once(Duration length) {
    const std::size_t first = packets.size();
    run(length);
    EXPECT_THAT(std::span(packets).subspan(first), testing::Each(testing::Field(&Packet::signalled, 1)));
  }
  void declare_same_datagrams() {
    router().declared.same_datagrams = true;
    apply();
  }
  State state(std::uint16_t id) { return nodes[id].state_of(router().declared); }
  void cut_off(std::uint16_t id, Way way = Way::kDown) { nodes[id].ways[0].state = nodes[id].ways[1].state = way; }
  void set_witnesses(Way way) {
    for (std::uint16_t id = 0; id < kReplicas; ++id) {
      cut_off(id, way);
    }
  }
  Router& router() { return routers.front(); }
};

TEST_F(Owners, OnlyTheDeclaredOneCountsARouterThatSendsToAll) {
  router().sends_to = {0, 1, 2};
  run(20s);
  EXPECT_EQ(state(1), State::kOthers);
  EXPECT_FALSE(nodes[1].gates.hold_counts());
  expect_each_once();
}

TEST_F(Owners, ItStaysWithAnOwnerThatRestarts) {
  router().sends_to = {0, 1};
  nodes[0].kill();
  run(20s);
  const Time back = now;
  nodes[0].start();
  run(2s);
  finish();
  EXPECT_EQ(counted(1, back), 2s / kStep);
  EXPECT_EQ(counted(0), 20s / kStep);
}

TEST_F(Owners, WithNoWitnessesItFlagsAndThenCountsAllThatItHeld) {
  set_witnesses(Way::kDown);
  run(60s);
  EXPECT_TRUE(nodes[0].gates.hold_counts());
  EXPECT_EQ(packets.back().signalled, 1);
  EXPECT_EQ(packets.back().counted, 0);
  set_witnesses(Way::kUp);
  expect_each_once();
}

TEST_F(Owners, TheHolderCountsOnUntilTheDeclaredOwnerHearsTheRouter) {
  declare_same_datagrams();
  move(1);
  run(30s);
  EXPECT_EQ(state(0), State::kHolder);
  EXPECT_EQ(packets.back().signalled, 1);
  router().sends_to = {1};
  run(5s);
  EXPECT_EQ(state(1), State::kHolder);
  expect_each_once();
}

TEST_F(Owners, AnHeirSaysThatItHoldsCountsUntilTheyAreInTheTotals) {
  declare_same_datagrams();
  move(1);
  run(1s);
  router().sends_to = {1};
  for (int step = 0; step < 100; ++step) {
    run(kStep);
    EXPECT_EQ(nodes[1].gates.hold_counts(), counted(0) != 0);
  }
  expect_each_once();
}

struct Habits {
  Duration old_delay{};
  Duration new_delay{};
  std::uint32_t tick_ms = 1;
  std::size_t cards = 1;
  unsigned period = 1;
  bool restamps = false;
};

class Move : public Owners, public testing::WithParamInterface<Habits> {
 protected:
  void SetUp() override {
    nodes[0].delay = GetParam().old_delay;
    nodes[1].delay = GetParam().new_delay;
    router().tick_ms = GetParam().tick_ms;
    router().cards.resize(GetParam().cards, router().cards.front());
    router().period = GetParam().period;
    router().restamps = GetParam().restamps;
    run(10s);
  }
};

INSTANTIATE_TEST_SUITE_P(Routers, Move,
                         testing::Values(Habits{}, Habits{.old_delay = 1s}, Habits{.new_delay = 8s},
                                         Habits{.new_delay = 8s, .tick_ms = 1000}, Habits{.tick_ms = 1000},
                                         Habits{.cards = 100}, Habits{.tick_ms = 1000, .period = 100},
                                         Habits{.restamps = true}));

TEST_P(Move, IsExactIfTheRouterSendsToBoth) {
  router().sends_to = {0, 1};
  move(1);
  run(20s);
  EXPECT_EQ(state(0), State::kOthers);
  expect_each_once();
}

TEST_P(Move, IsExactIfTheRouterTurns) {
  declare_same_datagrams();
  move(1);
  run(1s);
  router().sends_to = {1};
  run(20s);
  expect_each_once();
}

TEST_P(Move, IsExactIfTheRouterLeavesItsOwnerWhileTheWitnessesAreAway) {
  router().sends_to = {0, 1};
  move(1);
  run(500ms);
  set_witnesses(Way::kDown);
  run(6s);
  router().sends_to = {1};
  run(14s);
  set_witnesses(Way::kUp);
  run(5s);
  expect_each_once();
}

/// Three probes share a sub-agent. They started within two seconds, and their numbers are close.
class Probes : public Owners, public testing::WithParamInterface<std::tuple<Router::Cards, bool, Duration>> {
 protected:
  void SetUp() override {
    std::tie(router().cards_are, router().has_port_for_each_replica, nodes[1].delay) = GetParam();
    const Time start = router().cards.front().start;
    router().cards = {{start - 900ms, {6000}}, {start - 1500ms, {5000}}, {start, {5500}}};
    router().declared.senders.insert(router().declared.senders.end(), {{Address::ipv4(1)}, {Address::ipv4(2)}});
    apply();
    run(10s);
  }
};

INSTANTIATE_TEST_SUITE_P(Routers, Probes,
                         testing::Combine(testing::Values(Router::Cards::kPorts, Router::Cards::kAddresses,
                                                          Router::Cards::kBehindRelay),
                                          testing::Bool(), testing::Values(0s, 8s)));

TEST_P(Probes, MoveExactlyIfTheySendToBoth) {
  router().sends_to = {0, 1};
  move(1);
  run(20s);
  EXPECT_EQ(state(0), State::kOthers);
  expect_each_once();
}

TEST_P(Probes, CountOnceOrAreReportedIfTheyTurn) {
  declare_same_datagrams();
  move(1);
  run(1s);
  router().sends_to = {1};
  run(20s);
  const bool are_apart = router().cards_are != Router::Cards::kBehindRelay && !router().has_port_for_each_replica;
  EXPECT_LE(expect_once_or_reported(), are_apart ? 0s : 2s);
}

TEST_F(Owners, AMoveIsExactThoughTheRouterTakesANewPortForEachDatagram) {
  router().has_port_for_each_datagram = true;
  router().sends_to = {0, 1};
  run(20s);
  move(1);
  run(10s);
  expect_each_once();
}

TEST_F(Owners, ARouterThatNamesItsPartsAnewForEachReplicaCountsOnceOrIsReported) {
  router().has_parts_for_each_replica = true;
  router().sends_to = {0, 1};
  run(5s);
  move(1);
  run(10s);
  EXPECT_LE(expect_once_or_reported(), 2s);
}

TEST_F(Owners, AMoveIsExactWhicheverReplicaGetsTheRevisionLate) {
  router().sends_to = {0, 1};
  for (const std::uint16_t owner : {1, 0, 1, 0}) {
    nodes[0].lag = 4s;
    move(owner);
    run(10s);
    EXPECT_EQ(state(owner), State::kHolder);
  }
  expect_each_once();
}

TEST_F(Owners, AMoveThatIsTakenBackAtAnyPhaseIsExact) {
  router().sends_to = {0, 1};
  for (Duration phase = kStep; phase < 4s; phase += kStep) {
    move(1);
    run(phase);
    move(0);
    run(4s);
  }
  expect_each_once();
}

TEST_F(Owners, AMoveIsExactThoughTheRouterIsRenamedAndGivenAnAgentWithIt) {
  router().sends_to = {0, 1};
  nodes[0].lag = 1s;
  router().declared.name = "edge";
  router().declared.senders = {{router().declared.senders.front().from, Address::ipv4(7)}, {Address::ipv4(8)}};
  move(1);
  run(10s);
  EXPECT_EQ(state(1), State::kHolder);
  expect_each_once();
}

TEST_F(Owners, ARouterThatBeginsNewNumbersAsItTurnsLosesNothing) {
  declare_same_datagrams();
  router().numbers_apart = true;
  router().tick_ms = 1000;
  run(1s);
  move(1);
  run(1200ms);
  router().sends_to = {1};
  run(10s);
  expect_each_once();
}

TEST_F(Owners, NorDoesOneThatIsRestartedToTurn) {
  declare_same_datagrams();
  move(1);
  run(1s);
  router().reboot(now);
  router().sends_to = {1};
  run(10s);
  expect_each_once();
}

TEST_F(Owners, ARouterThatSendsOtherNumbersToEachLosesTwoSecondsAndThatIsReported) {
  router().numbers_apart = true;
  router().sends_to = {0, 1};
  move(1);
  run(10s);
  EXPECT_LE(expect_once_or_reported(), 2s);
}

TEST_F(Owners, OneWhoseOwnNumbersHappenToGoOnFromTheCutCountsOnce) {
  router().numbers_apart = true;
  // The new owner's first datagram and the old one's last are then of one batch.
  router().period = 100;
  for (std::uint32_t ahead = 0; ahead < 60; ++ahead) {
    const std::uint16_t old = router().declared.owner;
    move(1 - old);
    run(1s);
    router().cards[0].numbers.at(1 - old) = router().cards[0].numbers.at(old) + ahead;
    router().sends_to = {0, 1};
    run(9s);
    router().sends_to = {router().declared.owner};
  }
  EXPECT_LE(expect_once_or_reported(), 60 * 2s);
}

TEST_P(Move, OfARouterThatTurnsAndDeclaresNothingLosesTwoSecondsAndThatIsReported) {
  move(1);
  run(1s);
  router().sends_to = {1};
  run(20s);
  EXPECT_LE(expect_once_or_reported(), 2s + GetParam().old_delay);
}

TEST_F(Owners, ADeadOwnerIsForcedAwayAndTheGapIsReported) {
  router().sends_to = {0, 1};
  move(1);
  run(kStep);
  nodes[0].kill();
  run(8s);
  EXPECT_EQ(packets.back().signalled, 1);
  run(10s);
  EXPECT_EQ(packets.back().counted, 1);
  EXPECT_LE(expect_once_or_reported(), 13s);
}

TEST_F(Owners, AnOwnerThatWasCutOffCountsNothingAgainWhenItReturns) {
  router().sends_to = {0, 1};
  cut_off(0);
  move(1);
  run(30s);
  cut_off(0, Way::kUp);
  run(5s);
  EXPECT_EQ(state(0), State::kOthers);
  EXPECT_LE(expect_once_or_reported(), 13s);
}

TEST_F(Owners, NorDoesOneThatAnotherShardStillRenewed) {
  router().sends_to = {0, 1};
  nodes[0].ways[0].state = Way::kDown;
  run(10s);
  EXPECT_EQ(packets.back().counted, 1);
  move(1);
  run(30s);
  nodes[0].ways[0].state = Way::kUp;
  EXPECT_LE(expect_once_or_reported(), 3s);
  EXPECT_TRUE(std::ranges::all_of(packets, [](const Packet& packet) { return packet.signalled <= 1; }));
}

TEST_F(Owners, NorDoesOneThatWasPausedSignalItsBacklog) {
  router().sends_to = {0, 1};
  nodes[0].is_paused = true;
  move(1);
  run(30s);
  nodes[0].is_paused = false;
  run(5s);
  expect_once_or_reported();
  EXPECT_TRUE(std::ranges::all_of(packets, [](const Packet& packet) { return packet.signalled <= 1; }));
}

TEST_F(Owners, NothingIsForcedWhileAShardLacksTheFence) {
  router().sends_to = {0, 1};
  nodes[0].ways[0].state = nodes[1].ways[1].state = Way::kDown;
  move(1);
  run(30s);
  EXPECT_EQ(state(1), State::kForcing);
  expect_each_once();
}

TEST_F(Owners, AnOutageOfTheWitnessesForcesNothing) {
  router().sends_to = {0, 1};
  nodes[0].lag = 3s;
  move(1);
  run(2500ms);
  set_witnesses(Way::kDown);
  run(30s);
  cut_off(1, Way::kUp);
  run(1s);
  set_witnesses(Way::kUp);
  run(5s);
  expect_each_once();
}

TEST_F(Owners, AnotherShardRenewsTheFirstGrantThoughItsFenceOnceRose) {
  router().sends_to = {0, 1};
  nodes[0].kill();
  move(1);
  run(20s);
  nodes[0].start();
  move(0);
  run(10s);
  nodes[0].kill();
  nodes[0].start();
  const Time restarted = now;
  nodes[0].ways[1].state = Way::kDown;
  run(kStep);
  nodes[0].ways[0].state = Way::kDown;
  nodes[0].ways[1].state = Way::kUp;
  run(30s);
  EXPECT_EQ(counted(0, restarted), 0);
}

TEST_F(Owners, AHolderThatStopsPassesOnWhatIsDeclaredElsewhereWithNoForce) {
  declare_same_datagrams();
  move(1);
  run(1s);
  nodes[0].is_stopping = true;
  router().sends_to = {1};
  run(1s);
  EXPECT_FALSE(nodes[0].ownership);
  EXPECT_EQ(state(1), State::kHolder);
  expect_each_once();
}

TEST_F(Owners, AStandbyCountsWhileTheOwnerIsStoppedAndNothingIsLost) {
  router().sends_to = {0, 1};
  router().declared.standby = 1;
  apply();
  for (int round = 0; round < 3; ++round) {
    run(5s);
    EXPECT_EQ(state(0), State::kHolder);
    nodes[0].stop(5s);
    run(20s);
    EXPECT_FALSE(nodes[0].ownership);
    EXPECT_EQ(packets.back().signalled, 1);
    nodes[0].start();
  }
  expect_each_once();
}

TEST_F(Owners, AStandbyTakesARouterThatSendsNoBatchDuringTheStop) {
  router().sends_to = {0, 1};
  router().declared.standby = 1;
  router().period = 15s / kStep;
  apply();
  for (Duration phase = 0s; phase < 15s; phase += 250ms) {
    run(30s + 250ms);
    nodes[0].stop(5s);
    run(30s);
    EXPECT_EQ(state(1), State::kHolder) << phase / 1ms;
    nodes[0].start();
  }
  expect_each_once();
}

TEST_F(Owners, AStandbyThatStallsThroughTheStopTakesTheRouterWhenItWakesAndNothingIsLost) {
  router().sends_to = {0, 1};
  router().declared.standby = 1;
  apply();
  run(5s);
  nodes[1].is_paused = true;
  nodes[0].stop(5s);
  run(8s);
  EXPECT_FALSE(nodes[0].ownership);
  nodes[1].is_paused = false;
  run(5s);
  EXPECT_EQ(state(1), State::kHolder);
  expect_each_once();
}

TEST_F(Owners, NorDoWitnessesThatStallThroughItKeepTheRouterFromTheStandby) {
  router().sends_to = {0, 1};
  router().declared.standby = 1;
  apply();
  run(5s);
  set_witnesses(Way::kDown);
  nodes[0].stop(2s);
  run(7s);
  EXPECT_TRUE(nodes[0].ownership);
  set_witnesses(Way::kUp);
  run(3s);
  EXPECT_FALSE(nodes[0].ownership);
  EXPECT_EQ(packets.back().counted, 1);
  EXPECT_EQ(counted(2), 0);
}

TEST_F(Owners, AStandbyThatIsDownOrStopsTooDelaysNoReturnOfTheOwner) {
  router().sends_to = {0, 1};
  router().declared.standby = 1;
  apply();
  for (const Duration later : {0s, 1s, 3s, 10s}) {
    nodes[0].stop(5s);
    run(later);
    nodes[1].stop(0s);
    run(10s);
    const Time back = now;
    nodes[0].start();
    run(1s);
    EXPECT_EQ(counted(0, back), 0) << later / 1ms << packets.back().story;
    nodes[1].start();
  }
  EXPECT_EQ(counted(2), 0);
}

TEST_F(Owners, AHolderThatMissedARestoreOfTheTableLosesItsGrant) {
  nodes[0].ways[0].state = Way::kDown;
  shards[0].restore({});
  router().sends_to = {0, 1};
  nodes[0].lag = 1h;
  move(1);
  for (const std::uint16_t id : {1, 2}) {
    nodes[id].kill();
  }
  run(kStep);
  nodes[1].start();
  run(4s);
  const Time lapsed = now;
  run(10s);
  EXPECT_EQ(counted(1, lapsed), 10s / kStep);
}

TEST_F(Owners, OneThatMissedAMoveAndStartsWithOnlySwitchesDoublesNoRate) {
  router().sends_to = {0, 1};
  nodes[0].kill();
  cut_off(0);
  move(1);
  run(30s);
  nodes[0].start();
  expect_each_signalled_once(10s);
  set_witnesses(Way::kDown);
  expect_each_signalled_once(10s);
}

TEST_F(Owners, NorDoesOneThatRanThroughTheMoveWhetherOrNotItHeardTheSwitches) {
  router().sends_to = {0, 1};
  for (const std::uint16_t old : {0, 1}) {
    cut_off(old);
    nodes[old].hears_switches = old == 0;
    move(1 - old);
    run(30s);
    nodes[old].hears_switches = true;
    expect_each_signalled_once(10s);
    cut_off(old, Way::kUp);
    run(5s);
  }
  EXPECT_TRUE(std::ranges::all_of(packets, [](const Packet& packet) { return packet.signalled <= 1; }));
}

TEST_F(Owners, NorDoesOneThatStartsWithNoWitnessesWhileItsStandbyHasTheRouter) {
  router().sends_to = {0, 1};
  router().declared.standby = 1;
  apply();
  run(1s);
  nodes[0].stop(5s);
  run(10s);
  set_witnesses(Way::kDown);
  nodes[0].start();
  expect_each_signalled_once(10s);
  nodes[1].kill();
  run(3s);
  expect_each_signalled_once(10s);
}

TEST_F(Owners, NorDoesAStandbyThatIsCutOffWhileTheOwnerTakesTheRouterBack) {
  router().sends_to = {0, 1};
  router().declared.standby = 1;
  apply();
  run(1s);
  nodes[0].stop(5s);
  run(10s);
  cut_off(1);
  expect_each_signalled_once(10s);
  nodes[0].start();
  run(10s);
  expect_each_signalled_once(10s);
  EXPECT_TRUE(std::ranges::all_of(packets, [](const Packet& packet) { return packet.signalled <= 1; }));
}

TEST_F(Owners, NorDoesOneThatHasNeverReadTheTableAndIsGivenARouterWhoseHolderLacksTheRevision) {
  router().sends_to = {0, 1};
  nodes[1].kill();
  nodes[1].ways[0].state = Way::kDown;
  nodes[1].start();
  nodes[0].lag = 5s;
  run(5s);
  move(1);
  expect_each_signalled_once(4s);
}

TEST_F(Owners, WitnessesThatFailDuringAForcingLeaveTheNewOwnerFlagging) {
  router().sends_to = {0, 1};
  nodes[0].kill();
  move(1);
  run(9s);
  EXPECT_EQ(state(1), State::kForcing);
  set_witnesses(Way::kDown);
  expect_each_signalled_once(10s);
}

TEST_F(Owners, ATrueOwnerThatStartsWithNoWitnessesFlagsWhateverMovedBefore) {
  router().sends_to = {0, 1};
  move(1);
  run(10s);
  nodes[1].kill();
  move(0);
  run(30s);
  set_witnesses(Way::kDown);
  nodes[0].kill();
  nodes[0].start();
  run(600ms);
  expect_each_signalled_once(10s);
}

TEST_F(Owners, SetsThatAnOwnerCouldNotReadAreLeftToOneReplicaAndOnlyIfTheyWereItsOwn) {
  const auto estate = [this](std::uint16_t id) -> Estate& { return nodes[id].gates.gate_of("0")->estate; };
  router().sends_to = {0, 1, 2};
  router().declared.standby = 1;
  apply();
  run(1s);
  nodes[0].stop(5s);
  run(5s - kStep);
  estate(0).unread = {{{}, 7}, {{}, 7}, {{}}, {{.fate = Fate::kOthers}, 8}, {{.fate = Fate::kLeftOut}, 9}};
  nodes[1].ways[0].state = Way::kDown;
  run(1s);
  EXPECT_FALSE(nodes[0].ownership);
  // The standby reads them, and cannot say so.
  nodes[1].ways[0].state = Way::kDelaysSwaps;
  run(600ms);
  EXPECT_EQ(estate(1).inherited.sets, 4U);
  EXPECT_THAT(estate(1).inherited.names, testing::ElementsAre(7, 7));
  nodes[1].kill();
  nodes[0].start();
  for (int step = 0; step < 400; ++step) {
    run(kStep);
    ASSERT_THAT(estate(0).inherited.names, testing::IsEmpty());
  }
  EXPECT_EQ(nodes[0].gates.lost_sets, 4U);
  EXPECT_FALSE(nodes[0].ownership->table().holdings.front().will);
}

/// A datagram whose content and clock follow from its number. Each socket is a stream.
Arrived numbered(std::uint64_t part, std::uint32_t socket, std::uint32_t number, Duration late = {}) {
  return {{part, number, number, number}, Time{} + 100s + (1ms * number) + late, socket, socket};
}

std::vector<Arrived> counted_after(const Ends& ends, std::vector<Arrived> kept) {
  std::ranges::stable_sort(kept, {}, &Arrived::time);
  Handover handover({Time{}, kept.back().time, ends}, false, {}, kept, kept.back().time);
  std::vector<Arrived> counted;
  for (const Arrived& datagram : kept) {
    if (handover.judge(datagram) == Fate::kCounted) {
      counted.push_back(datagram);
    }
  }
  return counted;
}

TEST(Handover, WhatComesByTwoWaysCountsOnlyAfterTheLaterEndWhicheverWayIsShorter) {
  for (const std::uint32_t longer : {1, 2}) {
    std::vector<Arrived> kept;
    for (std::uint32_t number = 50; number <= 150; ++number) {
      kept.push_back(numbered(0, longer, number, 20ms));
      kept.push_back(numbered(0, 3 - longer, number));
    }
    const auto counted = counted_after({numbered(0, 1, 100), numbered(0, 2, 80, 20ms)}, kept);
    EXPECT_EQ(counted.size(), 2 * 50U) << longer;
    EXPECT_TRUE(std::ranges::all_of(counted, [](const Arrived& one) { return one.mark.number > 100; })) << longer;
  }
}

TEST(Handover, HandsOnNoEndOnceItHasCountedThoughThatIsOfAnotherSocket) {
  Handover handover({Time{}, Time{} + 101s, {numbered(0, 1, 100), numbered(0, 2, 100, 1s)}}, false, {}, {},
                    Time{} + 101s);
  Ends awaited;
  handover.add_awaited(awaited);
  EXPECT_EQ(awaited.size(), 2U);
  ASSERT_EQ(handover.judge(numbered(0, 1, 5000)), Fate::kCounted);
  awaited.clear();
  handover.add_awaited(awaited);
  EXPECT_THAT(awaited, testing::IsEmpty());
}

TEST(Handover, APartWithNoEndWaitsForAnEndThatHasNotComeThoughAnotherHas) {
  const Ends ends{numbered(1, 1, 100), numbered(256, 2, 100)};
  EXPECT_THAT(counted_after(ends, {numbered(257, 3, 99), ends[0], numbered(1, 1, 101), numbered(257, 3, 2100)}),
              testing::ElementsAre(numbered(1, 1, 101), numbered(257, 3, 2100)));
}

TEST(OwnerTable, ComesBackWholeAndRefusesDamageAndLaterFormats) {
  const OwnerCut cut{Time(1s), Time(2s), {{{7, 8, 9, 10}, Time(3s), 11}}};
  const OwnerTable table{
      {1, 2},
      {{.senders = {{Address::ipv4(1)}},
        .holder = 3,
        .heir = 0,
        .cut = cut,
        .will = Will{3, {Time(4s), 5, {6, 6, UINT64_MAX}}}},
       {.senders = {{Address::ipv6(1, 2), Address::ipv4(0)}, {Address::ipv4(2), Address::ipv4(0)}, {Address::ipv4(3)}},
        .is_lent = true,
        .is_forced = true,
        .is_vacant = true}},
      {{3, 4}}};
  Cell cell{.history = ClusterId{5}};
  cell.value = table.encode(cell);
  EXPECT_EQ(OwnerTable::decode(cell), table);
  cell.history = ClusterId{6};
  EXPECT_EQ(OwnerTable::decode(cell).revision, RevisionId{});
  for (const char* const value : {"{", "[]", R"({"version":2})", R"({"version":1,"forcings":[],"routers":7})"}) {
    EXPECT_THROW(OwnerTable::decode({.value = value}), Error) << value;
  }
  for (std::size_t size = 1; size < cell.value.size(); ++size) {
    EXPECT_THROW(OwnerTable::decode({.value = cell.value.substr(0, size)}), Error) << size;
  }
  ++cell.value.front();
  EXPECT_THROW(OwnerTable::decode(cell), Error);
}

TEST(OwnerTable, NamesTheOwnerThatEarlierReleasesStored) {
  const Sender sender{Address::ipv4(1), Prefix::parse("198.51.100.1").address()};
  const auto owner_in = [&](std::string_view fields) {
    return old_owner_in(
        std::string(R"({"version":3,"exporters":[{"agent":"198.51.100.1","senders":["0.0.0.1"],)") += fields, sender);
  };
  EXPECT_EQ(owner_in(R"("boots_ms":[7],"owner":2}]})"), 2);
  EXPECT_EQ(owner_in(R"("shares":[{"replica":1,"written_ms":5,"stretches":[]},{"written_ms":9,"stretches":[]}]}]})"),
            0);
  EXPECT_EQ(owner_in(R"("owner":null}]})"), std::nullopt);
  EXPECT_EQ(owner_in("damage"), std::nullopt);
}

}  // namespace
}  // namespace tallycast::detector::owners_test
