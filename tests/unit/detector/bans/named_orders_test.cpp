// An order changes only what it names, and its answer says what else it met.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "detector/bans/exabgp.hpp"
#include "unit/detector/bans/actors.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class NamedOrders : public testing::Test {
 protected:
  NamedOrders() { announce_as(24); }

  void announce_as(std::optional<unsigned> length) {
    world.config.exabgp.responses["scrub"] = {.next_hops = {"192.0.2.9"}, .diverts = true, .lengths = {length}};
    world.reload();
  }
  /// At an actor that took no order.
  std::vector<Prefix> routes_after(Duration span) {
    world.run(span);
    return world.routes(2);
  }
  std::vector<Exemption> exemptions() { return world.at(0).exemptions(world.clock(0)); }
  CommandResult carry_out(const Command& command, bool knows_all = true) {
    return world.at(0).carry_out(command, knows_all, world.clock(0));
  }
  void fail_to_unban(Duration exempt_for) {
    world.ban(0, victim(1));
    world.run(1s);
    world.scripts_fail = true;
    world.unban(0, victim(1), exempt_for);
    world.run(2s);
  }
  static Prefix net(unsigned number, unsigned length = 24) { return {victim(number << 8U).address(), length}; }

  World world;
};

TEST_F(NamedOrders, AShortDiversionLeavesTheOrdersForItsNeighbourAndItsPrefix) {
  world.ban(0, victim(7), {}, "scrub");
  world.ban(0, net(1));
  world.ban(0, victim(8), 2s, "scrub");
  world.ban(0, victim(256 + 8), 2s, "scrub");
  EXPECT_FALSE(world.at(0).bans(world.clock(0)).at(0).ends);
  EXPECT_THAT(world.at(0).shortfall(victim(256 + 8), true, world.clock(0)).value(), HasSubstr("for 10.0.1.0/24"));
  EXPECT_THAT(routes_after(5s), ElementsAre(net(0), net(1)));
  EXPECT_EQ(world.told[net(0)] + world.told[net(1)], "bb");
  world.unban(0, victim(7));
  EXPECT_THAT(routes_after(1s), ElementsAre(net(1)));
}

TEST_F(NamedOrders, ASecondBanOfOnePrefixSaysWhatItCutShort) {
  EXPECT_EQ(world.ban(0, victim(7), 1h, ""), "");
  EXPECT_EQ(world.ban(0, victim(7)), "");
  EXPECT_THAT(world.ban(0, victim(7), 1h, ""), HasSubstr("which had no end"));
  EXPECT_THAT(world.ban(0, victim(7), {}, "scrub"), HasSubstr("which had 60 min left"));
}

TEST_F(NamedOrders, EndingAnExemptionLiftsNoBan) {
  world.ban(0, net(4, 22), {}, "scrub");
  world.unban(0, net(4, 22));
  world.ban(0, net(5), {}, "scrub");
  world.unban(0, net(4, 22), 0s);
  EXPECT_THAT(exemptions(), IsEmpty());
  EXPECT_THROW(world.give(0, {.prefix = net(5), .lasts = 0s, .amends = true}), Error);
  EXPECT_THAT(routes_after(1s), ElementsAre(net(5)));
}

TEST_F(NamedOrders, EndingAnExemptionGivesUpNoScript) {
  fail_to_unban(600s);
  world.unban(0, victim(1), 0s);
  world.run(3s);
  world.scripts_fail = false;
  const std::size_t runs = world.runs.size();
  world.run(20s);
  EXPECT_EQ(world.runs.size(), runs + 1);
}

TEST_F(NamedOrders, APlainUnbanShortensNoExemption) {
  fail_to_unban(720h);
  const Time end = exemptions().at(0).ends;
  EXPECT_THAT(world.unban(0, victim(1)), HasSubstr("for the last time"));
  EXPECT_EQ(exemptions().at(0).ends, end);
  world.run(5s);
  carry_out({false, victim(1), "without witnesses"}, false);
  EXPECT_EQ(exemptions().at(0).ends, end);
}

TEST_F(NamedOrders, AnUnbanLiftsTheSuspendedPartsToo) {
  world.ban(0, net(4, 22), {}, "scrub");
  world.ban(0, net(5), {}, "scrub");
  world.retired = {net(5)};
  world.reload();
  EXPECT_THAT(routes_after(1s), SizeIs(3));
  world.unban(0, net(4, 22));
  world.retired = {};
  world.reload();
  EXPECT_THAT(routes_after(1s), IsEmpty());
}

TEST_F(NamedOrders, PartsOfADiversionThatTwoActorsLiftStayLifted) {
  world.ban(0, net(4, 22), {}, "scrub");
  world.run(1s);
  world.unban(0, net(5), 0s);
  world.unban(1, net(6), 0s);
  EXPECT_THAT(routes_after(100s), ElementsAre(net(4), net(7)));
  world.ban(0, net(4, 22), {}, "scrub");
  EXPECT_THAT(routes_after(1s), SizeIs(4));
}

TEST_F(NamedOrders, ADividedDiversionCancelsTheExemption) {
  for (const std::optional<Prefix>& unbanned : {std::optional(net(4, 22)), std::optional<Prefix>()}) {
    world.ban(0, net(4, 22), {}, "scrub");
    world.unban(0, unbanned);
    world.ban(0, net(4, 22), {}, "scrub");
    EXPECT_THAT(exemptions(), IsEmpty());
  }
}

TEST_F(NamedOrders, ADiversionFollowsTheLengthOfItsResponse) {
  announce_as(std::nullopt);
  world.ban(0, victim(7), {}, "scrub");
  EXPECT_THAT(routes_after(1s), ElementsAre(victim(7)));
  announce_as(24);
  EXPECT_THAT(routes_after(1s), ElementsAre(net(0)));
}

TEST_F(NamedOrders, AnUnbanOutlastsAnEarlierDiversionAtAnActorThatWasCutOff) {
  world.actors[1].cut_off = true;
  world.actors[1].link = MemoryRegister::Link::kDown;
  for (const std::uint16_t id : {0, 1}) {
    world.ban(id, net(4, 23), {}, "scrub");
    world.ban(id, victim(7), {}, "scrub");
    world.run(1s);
  }
  world.unban(0, net(5));
  world.unban(0, net(0));
  world.heal();
  EXPECT_THAT(routes_after(2s), ElementsAre(net(4)));
}

TEST_F(NamedOrders, AWidenedDiversionLeavesNeitherItsRouteNorItsHostExempt) {
  world.ban(0, victim(7), {}, "scrub");
  world.unban(0, net(0));
  world.ban(0, victim(7));
  world.unban(0, victim(7));
  EXPECT_THAT(world.ban(0, victim(7), {}, "scrub"), HasSubstr("its exemption has ended"));
  EXPECT_THAT(exemptions(), IsEmpty());
}

TEST_F(NamedOrders, AWidenedDiversionSuspendsTheExemptionOfItsRouteAndSaysSo) {
  world.ban(0, net(0));
  world.unban(0, net(0), 720h);
  world.ban(0, victim(7));
  EXPECT_THAT(world.ban(0, victim(7), 2s, "scrub"),
              testing::AllOf(HasSubstr("which had no end"), HasSubstr("the exemption of 10.0.0.0/24")));
  world.floods = {victim(99)};
  EXPECT_THAT(routes_after(1s), ElementsAre(net(0), victim(99)));
  EXPECT_THAT(routes_after(2s), IsEmpty());
  EXPECT_GT(exemptions().at(0).ends, world.clock(0) + 719h);
}

TEST_F(NamedOrders, AnUnbanWithATimeLiftsTheDiversionThatSuspendsAnExemption) {
  world.ban(0, net(0));
  world.unban(0, net(0), 720h);
  world.ban(0, victim(7), {}, "scrub");
  world.unban(0, net(0), 2h);
  EXPECT_EQ(exemptions().at(0).ends, world.clock(0) + 2h);
  EXPECT_THAT(routes_after(1s), IsEmpty());
}

TEST_F(NamedOrders, NoNewLengthCoversAnExemptNeighbour) {
  world.ban(0, net(4), {}, "scrub");
  world.ban(0, net(5), {}, "scrub");
  world.unban(0, net(5));
  announce_as(23);
  EXPECT_THAT(routes_after(2s), ElementsAre(net(4)));
}

TEST_F(NamedOrders, EachOrderThatSharesARouteGetsALine) {
  world.config.json_lines = "/lines";
  world.reload();
  std::vector<std::string> reasons;
  for (const std::vector<unsigned>& hosts : {std::vector{7U}, {9U, 8U}}) {
    for (const unsigned host : hosts) {
      world.give(0, {true, victim(host), "", {}, "scrub", {"alice", std::to_string(host)}});
    }
    for (int step = 0; step < 10; ++step) {
      world.run(kActorStep);
      for (const Notification& line : world.at(0).lines(world.clock(0))) {
        reasons.push_back(line.author.reason);
        world.at(0).board().merge(line.record);
      }
    }
  }
  EXPECT_THAT(reasons, ElementsAre("7", "9", "8"));
}

TEST_F(NamedOrders, ADiversionKeepsItsLengthUntilEveryActorHasTheNewOne) {
  world.ban(0, net(4, 22), {}, "scrub");
  world.run(1s);
  world.config.exabgp.responses["scrub"].lengths = {23};
  ++world.limit;
  world.configure(0);
  EXPECT_THAT(routes_after(2s), SizeIs(4));
  world.reload();
  EXPECT_THAT(routes_after(2s), SizeIs(2));
}

TEST_F(NamedOrders, NoNewLengthCoversALiftedPart) {
  world.ban(0, net(4, 22), {}, "scrub");
  world.unban(0, net(4));
  world.unban(0, net(5));
  announce_as(23);
  EXPECT_THAT(routes_after(2s), ElementsAre(net(6), net(7)));
}

TEST_F(NamedOrders, ADiversionOfRelease090CanBeRetriedAndReplaced) {
  const std::uint64_t request = name_of("ban 10.0.4.0/23 ticket");
  OrderSet old;
  for (const unsigned number : {4U, 5U}) {
    old.add(net(number), {.id = {99, number}, .request = request, .stamp = 1, .handling = {"scrub", true}});
  }
  old.add({{.digest = request, .stamp = 2}});
  world.at(0).board().merge(old);
  Command retry{true, net(4, 23), "ticket", {}, "scrub"};
  EXPECT_EQ(carry_out(retry).outcome, CommandResult::Outcome::kDone);
  EXPECT_THAT(world.at(0).filed_under(retry), ElementsAre(net(4), net(5)));
  retry.lasts = 2s;
  EXPECT_EQ(carry_out(retry).outcome, CommandResult::Outcome::kRefused);
  EXPECT_THAT(world.ban(0, net(4, 23), 2s, "scrub"), HasSubstr("which had no end"));
  EXPECT_THAT(routes_after(3s), IsEmpty());
}

TEST_F(NamedOrders, AHostsDiversionThatOneOfRelease090WouldOutlastIsRefusedAndNamesThat) {
  OrderSet old;
  old.add(net(0), {.id = {99, 1}, .stamp = 1, .handling = {"scrub", true}});
  world.at(0).board().merge(old);
  const CommandResult result = carry_out({true, victim(7), "new", 2s, "scrub"});
  EXPECT_EQ(result.outcome, CommandResult::Outcome::kRefused);
  EXPECT_THAT(result.cause, HasSubstr("Give this order for 10.0.0.0/24"));
  EXPECT_THAT(routes_after(3s), ElementsAre(net(0)));
  world.ban(0, net(0), 2s, "scrub");
  EXPECT_THAT(routes_after(3s), IsEmpty());
}

TEST_F(NamedOrders, ADiversionIsConfirmedOnlyWithAllItsRoutes) {
  world.ban(0, net(4, 23), {}, "scrub");
  world.at(0).crew().set_speaker(true, {route_id({net(5)})});
  EXPECT_FALSE(world.at(0).shortfall(net(4, 23), true, world.clock(0)));
  EXPECT_THAT(world.at(0).unconfirmed_for(net(4, 23), world.clock(0)), ElementsAre(net(4)));
  world.at(0).crew().set_speaker(true, {route_id({net(4)}), route_id({net(5)})});
  EXPECT_EQ(world.at(0).shortfall(net(4, 23), true, world.clock(0)), "");
}

TEST_F(NamedOrders, ASuspendedBanIsListedAndResumedWithItsTerms) {
  world.give(0, {true, victim(7), "", 2h, "scrub", {"alice", "ticket"}});
  world.ban(0, net(1));
  world.run(1s);
  world.cells.restore(world.cells.back_up());
  for (std::uint16_t id = 0; id < 3; ++id) {
    world.actors[id].disk = {};
    world.start(id);
  }
  EXPECT_THAT(routes_after(5s), IsEmpty());
  const SuspendedBan suspended = world.at(0).suspended(world.clock(0)).at(0);
  world.give(0, {.ban = true, .prefix = suspended.ordered, .amends = true});
  EXPECT_THAT(routes_after(1s), ElementsAre(net(0)));
  for (const Ban& ban : {static_cast<const Ban&>(suspended), world.at(0).bans(world.clock(0)).at(0)}) {
    EXPECT_EQ(ban.response + " " + ban.author.name + " " + ban.author.reason, "scrub alice ticket");
    EXPECT_LT(std::chrono::abs(ban.ends.value() - world.clock(0) - 2h), 10s);
  }
}

TEST_F(NamedOrders, AnUnbanOfAllExemptsNothingThatTheRulesHaveLifted) {
  world.floods = {victim(1)};
  world.run(1s);
  world.allowed = {victim(1)};
  world.reload();
  EXPECT_THAT(routes_after(1s), IsEmpty());
  world.unban(0, std::nullopt);
  world.run(1s);
  EXPECT_THAT(exemptions(), IsEmpty());
  world.allowed.clear();
  world.reload();
  EXPECT_THAT(routes_after(1s), ElementsAre(victim(1)));
}

TEST_F(NamedOrders, AnUnbanTellsOfTheWiderExemptionThatOutlastsIt) {
  world.ban(0, net(0));
  world.unban(0, net(0));
  world.ban(0, victim(7));
  EXPECT_EQ(carry_out({false, victim(7), "short", 2s}).exempt_until, world.clock(0) + kDefaultExemption);
  EXPECT_THAT(world.at(0).shortfall(victim(7), false, world.clock(0)).value(), HasSubstr("wider exemption"));
}

TEST_F(NamedOrders, AnotherTimeUnderTheTextOfABanThatHasRunOutIsRefused) {
  carry_out({true, victim(1), "ticket", 1s});
  world.run(4s);
  EXPECT_EQ(carry_out({true, victim(1), "ticket", 1h}).outcome, CommandResult::Outcome::kRefused);
  EXPECT_EQ(carry_out({true, victim(1), "ticket", 1s}).outcome, CommandResult::Outcome::kDone);
}

TEST_F(NamedOrders, ATimedBanBringsNoLiftedBanBack) {
  world.config.linger = 600s;
  world.reload();
  world.floods = {victim(1)};
  world.run(1s);
  world.floods.clear();
  world.unban(0, victim(1));
  world.run(1s);
  world.ban(0, victim(1), 2s, "");
  EXPECT_THAT(routes_after(3s), IsEmpty());
  world.floods = {victim(1)};
  EXPECT_THAT(routes_after(1s), ElementsAre(victim(1)));
}

}  // namespace
}  // namespace tallycast::detector
