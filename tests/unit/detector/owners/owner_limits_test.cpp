// The table of owners at the limits that the manual states.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/detector/owners/router_world.hpp"

namespace tallycast::detector::owners_test {
namespace {

/// Each router has sent one datagram without samples for each of so many further parts.
void show_parts(World& world, std::uint32_t parts) {
  for (const Router& router : world.routers) {
    for (std::uint32_t part = 1; part <= parts; ++part) {
      for (const std::uint16_t id : router.sends_to) {
        world.nodes[id].gates.hear(router.declared.senders.front(), {{part, 900'000, 0, part}, world.now});
      }
    }
  }
}

TEST(OwnerLimits, TheMostRoutersWithTheLongestAddressesFitTheCellBesideTheMostEndsAndAsManyThatWereRemoved) {
  const auto declare = [](std::uint64_t net) {
    Routers routers;
    for (std::uint32_t nth = 0; nth < 4096; ++nth) {
      detector::Router router{.name = std::to_string(nth)};
      for (std::uint32_t address = 0; address < 16; ++address) {
        router.senders.push_back({Address::ipv6(net + address, nth), Address::ipv6(1, nth)});
      }
      routers.add(router);
    }
    return routers;
  };
  OwnerTable table;
  for (const std::uint64_t net : {100, 200}) {
    table.enter(declare(net), [](std::uint16_t) { return false; });
  }
  ASSERT_EQ(table.holdings.size(), 2 * 4096U);
  for (std::size_t nth = 0; nth < 4096; ++nth) {
    table.holdings[nth].cut = {.ends = Ends((OwnerTable::kMostEnds + nth) / 4096)};
    table.holdings[nth].will = {.bequest = {.names = {1, 2, 3, 4}}};
  }
  ASSERT_EQ(table.ends(), OwnerTable::kMostEnds);
  EXPECT_LE(table.encode({}).size(), kMaxCellBytes);
  table.enter(declare(200), [](std::uint16_t) { return true; });
  EXPECT_EQ(table.holdings.size(), 4096U);
}

TEST(OwnerLimits, MoreEndsThanTheTableHoldsMoveInTurnsAndNothingIsLostOrForced) {
  World world(60);
  for (Router& router : world.routers) {
    router.sends_to = {0, 1, 2};
    router.period = 5;
  }
  world.run(3s);
  show_parts(world, Streams::kMost - 1);
  for (std::size_t nth = 0; nth < world.routers.size(); ++nth) {
    world.routers[nth].declared.owner = 1 + (nth % 2);
  }
  world.apply();
  for (int step = 0; step < 200; ++step) {
    world.run(kStep);
    ASSERT_LE(world.nodes[0].ownership->table().ends(), OwnerTable::kMostEnds);
  }
  for (const Router& router : world.routers) {
    EXPECT_EQ(world.nodes[router.declared.owner].state_of(router.declared), State::kHolder);
  }
  world.finish();
  EXPECT_EQ(world.counted(1), world.packets.size());
  EXPECT_THAT(world.nodes[1].ownership->table().forcings, testing::IsEmpty());
}

TEST(OwnerLimits, ARouterWithTooManyStreamsLeavesOutOnlyItsOwnPacketsAndThatIsReported) {
  for (const std::uint32_t parts : {Streams::kMost - 1, Streams::kMost + 1}) {
    World world;
    world.routers[0].sends_to = {0, 1};
    world.run(3s);
    world.move(1);
    world.run(1s);
    show_parts(world, parts);
    world.run(5s);
    world.finish();
    for (const Packet& packet : world.packets) {
      EXPECT_TRUE(packet.counted == 1 || (parts > Streams::kMost && packet.counted == 0 && packet.is_reported));
    }
  }
}

TEST(OwnerLimits, ARemovedRouterLeavesTheTableOnceItsHolderHasSaidSoOrIsRetired) {
  World world(2);
  world.run(1s);
  world.nodes[0].kill();
  world.routers.pop_back();
  world.apply();
  world.run(1s);
  EXPECT_EQ(world.nodes[1].ownership->table().holdings.size(), 2U);
  world.nodes[1].gates.retired = {0};
  world.run(1s);
  EXPECT_EQ(world.nodes[1].ownership->table().holdings.size(), 1U);
}

TEST(OwnerLimits, TheTableOfTheLastReleaseOpensWholeAndItsHolderKeepsTheRouter) {
  Cell cell{.history = ClusterId{5},
            .value = R"({"version":1,"history":5,"revision":[1,1],"forcings":[[2,3]],"routers":[
    {"from":"198.51.100.0","holder":1},
    {"from":"2001:db8::1","agent":"10.0.0.1","holder":2,"heir":1,"lent":true,"forced":true,"will":[2,4000000,5,[6,6]],
     "cut":{"since_us":1000000,"made_us":2000000,"ends":[[7,8,9,10,3000000]]}}]})"};
  const OwnerTable expected{{1, 1},
                            {{.senders = {{Address::ipv4(0xC6336400)}}, .holder = 1},
                             {.senders = {{Address::ipv6(0x20010DB8ULL << 32U, 1), Address::ipv4(0x0A000001)}},
                              .holder = 2,
                              .heir = 1,
                              .is_lent = true,
                              .is_forced = true,
                              .cut = OwnerCut{Time(1s), Time(2s), {{{7, 8, 9, 10}, Time(3s)}}},
                              .will = Will{2, {Time(4s), 5, {6, 6}}}}},
                            {{2, 3}}};
  EXPECT_EQ(OwnerTable::decode(cell), expected);

  World world;
  world.routers[0].sends_to = {1};
  ASSERT_TRUE(world.shards[0].update(kOwnersCell, {}, [&](const Cell&) { return cell.value; }, 1s));
  world.run(5s);
  EXPECT_EQ(world.nodes[1].state_of(world.routers[0].declared), State::kHolder);
  EXPECT_EQ(world.counted(1), world.packets.size());
}

}  // namespace
}  // namespace tallycast::detector::owners_test
