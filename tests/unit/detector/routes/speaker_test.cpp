#include "detector/routes/speaker.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <ranges>
#include <sstream>

#include "detector/routes/announcer.hpp"
#include "detector/routes/exabgp_config.hpp"
#include "unit/detector/bans/support.hpp"

namespace tallycast::detector {
namespace {

Response usual() { return ExabgpConfig().blackhole; }

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Route blackhole(const char* prefix) { return {Prefix::parse(prefix)}; }

/// The test plays ExaBGP, with one neighbour that has IPv4 only.
class Speaking : public testing::Test {
 protected:
  void announce(const char* prefix) { speaker.take(announce_command(blackhole(prefix), usual()), now); }
  Receipt receipt(const char* prefix) { return speaker.receipts()[route_id(blackhole(prefix))]; }

  void run(Duration span) {
    for (const Time end = now + span; now < end; now += 50ms) {
      const std::vector<std::string> lines = absl::StrSplit(speaker.next_round(now), '\n', absl::SkipEmpty());
      for (const std::string& line : lines) {
        answer(line);
      }
    }
  }
  void tell_sessions() {
    for (unsigned router = 0; router < routers; ++router) {
      speaker.hear("Neighbor 192.0.2." + std::to_string(9 + router));
      for (const char* text :
           {router >= routers_down ? "   state   ESTABLISHED" : "   state   CONNECT",
            "   ipv4 unicast: enabled enabled disabled", "   ipv6 unicast: enabled disabled disabled"}) {
        speaker.hear(text);
      }
    }
  }
  void tell_table() {
    for (unsigned router = 0; router < routers; ++router) {
      for (const auto& [prefix, attributes] : table) {
        speaker.hear(fmt::format(
            "neighbor 192.0.2.{} local-ip a local-as 1 peer-as 1 router-id b family-allowed in-open ipv4 unicast {} {}",
            9 + router, prefix, attributes));
      }
    }
  }
  void answer(const std::string& line) {
    const std::vector<std::string> words = absl::StrSplit(line, absl::MaxSplits(' ', 3));
    if (is_frozen) {
      backlog.push_back(line);
      return;
    }
    if (words[0] != "show") {
      commands.push_back(line);
    }
    const bool is_refused = !refused.empty() && line.starts_with(refused);
    if (words[2] == "none") {
      speaker.hear("Peer            AS        up/down state       |     #sent     #recvd");
    } else if (words[2] == "extensive") {
      tell_sessions();
    } else if (words[2] == "configuration") {
      std::ranges::for_each(config, [this](const std::string& it) { speaker.hear(it); });
    } else if (words[1] == "adj-rib") {
      tell_table();
    } else if (words[0] == "announce" && !is_refused && !ignores) {
      table[words[2]] = words[3];
    } else if (words[0] == "withdraw" && !is_refused && !ignores) {
      table.erase(words[2]);
    }
    if (acknowledges) {
      speaker.hear(is_refused ? "error" : "done");
    }
  }
  [[nodiscard]] std::vector<std::string> held() const {
    const auto prefixes = std::views::keys(table);
    return {prefixes.begin(), prefixes.end()};
  }

  Speaker speaker;
  Time now = Time(1000s);
  /// The attributes of each prefix's route.
  std::map<std::string, std::string> table;
  std::vector<std::string> config{"neighbor 192.0.2.9 {", "    route-refresh disable;", "    processes [ tallycast ];"};
  std::string refused;
  std::vector<std::string> commands;
  unsigned routers = 1;
  unsigned routers_down = 0;
  bool acknowledges = true;
  /// As after a reload that has failed.
  bool ignores = false;
  bool is_frozen = false;
  std::vector<std::string> backlog;
};

constexpr const char* kLikeABan = "next-hop 192.0.2.1 origin igp community blackhole";

TEST_F(Speaking, ARouteThatNobodyRenewsIsWithdrawnAfterItsLease) {
  announce("10.0.0.1");
  announce("10.0.0.2");
  speaker.take("shutdown", now);
  run(10s);
  announce("10.0.0.2");
  run(4900ms);
  EXPECT_THAT(held(), ElementsAre("10.0.0.1/32", "10.0.0.2/32"));
  run(200ms);
  EXPECT_THAT(held(), ElementsAre("10.0.0.2/32"));
  EXPECT_EQ(receipt("10.0.0.1"), Receipt::kNone);
}

TEST_F(Speaking, AnErrorOrAMissingFamilyIsPutDownToItsOwnRoute) {
  refused = "announce route 10.0.0.2";
  for (const char* prefix : {"10.0.0.1", "10.0.0.2", "10.0.0.3", "2001:db8::1"}) {
    announce(prefix);
  }
  run(1s);
  EXPECT_THAT((std::array{receipt("10.0.0.1"), receipt("10.0.0.2"), receipt("10.0.0.3"), receipt("2001:db8::1")}),
              ElementsAre(Receipt::kAccepted, Receipt::kRefused, Receipt::kAccepted, Receipt::kNoSession));
  refused.clear();
  announce("10.0.0.2");
  run(1s);
  EXPECT_EQ(receipt("10.0.0.2"), Receipt::kAccepted);
}

TEST_F(Speaking, AWithdrawalThatIsRefusedOrUnansweredIsReportedAndRepeated) {
  announce("10.0.0.1");
  run(1s);
  refused = "withdraw";
  run(kLease);
  EXPECT_EQ(speaker.receipts()[kSpeakerId], Receipt::kRefused);
  refused.clear();
  is_frozen = true;
  run(6s);
  EXPECT_EQ(speaker.receipts()[kSpeakerId], Receipt::kNoSession);
  is_frozen = false;
  run(6s);
  EXPECT_THAT(held(), IsEmpty());
  EXPECT_EQ(speaker.announcements(), "");
  EXPECT_EQ(speaker.receipts()[kSpeakerId], Receipt::kAccepted);
}

TEST_F(Speaking, AnExabgpWithAnotherSourceOfRoutesGetsNoCommand) {
  const std::map<std::string, std::function<void()>> causes{
      {"a route for 10.0.0.1/32", [this] { table["10.0.0.1/32"] = kLikeABan; }},
      {"a route for 10.9.0.0/16", [this] { table["10.9.0.0/16"] = "next-hop 198.51.100.77"; }},
      {"the processes 'own' and 'tallycast'", [this] { config.emplace_back("    processes [ own ];"); }},
      {"exabgpcli", [this] { speaker = Speaker(true); }},
      {"api.ack is off", [this] { acknowledges = false; }}};
  for (const auto& [cause, bring_about] : causes) {
    speaker = Speaker();
    table.clear();
    config.resize(3);
    acknowledges = true;
    bring_about();
    announce("10.0.0.1");
    run(3s);
    EXPECT_THAT(speaker.receipts(), ElementsAre(testing::Pair(kSpeakerId, Receipt::kNoSession)));
    EXPECT_THAT(speaker.note(now), HasSubstr(cause));
    run(kLease);
    EXPECT_THAT(commands, IsEmpty()) << cause;
  }
}

TEST_F(Speaking, OnceRefusedItOnlyWithdrawsItsOwnRoutesUntilTheOthersAreGone) {
  announce("10.0.0.1");
  announce("10.0.0.2");
  run(1s);
  table["10.0.0.1/32"] = "next-hop 198.51.100.77";
  run(3s);
  announce("10.0.0.3");
  run(kLease - 3s);
  EXPECT_THAT(held(), ElementsAre("10.0.0.1/32"));
  table.clear();
  announce("10.0.0.3");
  run(3s);
  EXPECT_THAT(held(), ElementsAre("10.0.0.3/32"));
  EXPECT_EQ(speaker.note(now), "");
}

TEST_F(Speaking, ARouteThatAReloadHasDroppedIsAnnouncedAgain) {
  announce("10.0.0.1");
  run(1s);
  table.clear();
  run(3s);
  EXPECT_THAT(held(), ElementsAre("10.0.0.1/32"));
  EXPECT_EQ(speaker.note(now), "");
}

TEST_F(Speaking, AWithdrawalThatIsHeldBackIsRepeatedButNotAtEveryTurn) {
  announce("10.0.0.1");
  run(1s);
  ignores = true;
  run(kLease);
  commands.clear();
  run(10s);
  EXPECT_THAT(commands, testing::Each(testing::StartsWith("withdraw route 10.0.0.1")));
  EXPECT_THAT(commands.size(), testing::AllOf(testing::Ge(4), testing::Le(6)));
}

TEST_F(Speaking, CommandsThatAreAcknowledgedAndNotCarriedOutAreReported) {
  announce("10.0.0.1");
  run(1s);
  ignores = true;
  run(kLease - 1s);
  announce("10.0.0.2");
  run(10s);
  EXPECT_EQ(receipt("10.0.0.2"), Receipt::kRefused);
  EXPECT_THAT(speaker.note(now),
              testing::AllOf(HasSubstr("withdraw the route for 10.0.0.1"), HasSubstr("failed reload")));
}

TEST_F(Speaking, AnInheritedRouteIsOnlyWithdrawnUnlessAnActorRenewsIt) {
  for (const char* prefix : {"10.0.0.1", "10.0.0.2"}) {
    speaker.inherit(announce_command(blackhole(prefix), usual()), now);
  }
  table["10.0.0.1/32"] = kLikeABan;
  run(3s);
  EXPECT_THAT(commands, IsEmpty());
  announce("10.0.0.2");
  run(3s);
  EXPECT_THAT(held(), ElementsAre("10.0.0.2/32"));
}

TEST_F(Speaking, LateAnswersAreNotTakenForAnEmptyList) {
  table["10.9.0.0/16"] = "next-hop 198.51.100.77";
  run(1s);
  is_frozen = true;
  run(1s);
  announce("10.0.0.1");
  run(7s);
  is_frozen = false;
  // It wakes, and works through what it was sent.
  for (const std::string& line : std::exchange(backlog, {})) {
    answer(line);
    is_frozen = true;
    run(50ms);
    is_frozen = false;
  }
  std::ranges::for_each(std::exchange(backlog, {}), [this](const std::string& line) { answer(line); });
  run(2s);
  EXPECT_THAT(commands, IsEmpty());
  EXPECT_THAT(speaker.note(now), HasSubstr("that is no ban's"));
}

TEST_F(Speaking, AWithdrawalIsReportedIfItWaits) {
  routers = 100;
  for (const char* prefix : {"10.0.0.1", "10.0.0.2", "10.0.0.3"}) {
    announce(prefix);
  }
  run(500ms);
  speaker.take(withdraw_command(announce_command(blackhole("10.0.0.1"), usual())), now);
  run(500ms);
  EXPECT_THAT(held(), ElementsAre("10.0.0.2/32", "10.0.0.3/32"));
  is_frozen = true;
  speaker.take(withdraw_command(announce_command(blackhole("10.0.0.2"), usual())), now);
  run(6s);
  EXPECT_THAT(speaker.note(now), HasSubstr("has yet to withdraw the route for 10.0.0.2/32"));
}

TEST_F(Speaking, ARouteIsWithdrawnUnderAllAttributesThatItHadEvenByALaterBridge) {
  std::vector<std::string> withdrawals;
  for (const Response& response :
       {Response{usual().next_hops, {"1:1"}}, {{"192.0.2.2"}, usual().communities}, usual()}) {
    const std::string command = announce_command(blackhole("10.0.0.1"), response);
    withdrawals.push_back(withdraw_command(command));
    speaker.take(command, now);
    run(1s);
  }
  const std::vector<std::string> left = absl::StrSplit(speaker.announcements(), '\n', absl::SkipEmpty());
  speaker.take(withdrawals.back(), now);
  commands.clear();
  run(1s);
  EXPECT_EQ(std::exchange(commands, {}), withdrawals);
  speaker = Speaker();
  std::ranges::for_each(left, [this](const std::string& line) { speaker.inherit(line, now); });
  run(kLease);
  EXPECT_EQ(commands, withdrawals);
}

TEST_F(Speaking, ARouterWithNoSessionHasTheOldFormOfARouteTakenOutOfItsQueue) {
  routers = 2;
  routers_down = 1;
  announce("10.0.0.1");
  run(1s);
  EXPECT_THAT(speaker.note(now), HasSubstr("the router 192.0.2.9 gets no routes"));
  const std::string before = std::exchange(commands, {}).back();
  const std::string after = announce_command(blackhole("10.0.0.1"), {usual().next_hops, {"1:1"}});
  speaker.take(after, now);
  run(1s);
  EXPECT_THAT(commands, ElementsAre("neighbor 192.0.2.9 " + withdraw_command(before),
                                    "neighbor 192.0.2.9 " + withdraw_command(after), after));
}

TEST(ExabgpConfig, ItHasANeighbourForEachRouterAndRefusesWhatCannotWork) {
  const ExabgpSetup setup{"/pipe", "2001:db8::2", "192.0.2.2", 65001, {"2001:db8::1", "2001:db8::3"}, 65002};
  EXPECT_THAT(
      exabgp_config(setup, "/bin/tallycast"),
      testing::AllOf(HasSubstr("run /bin/tallycast exabgp /pipe;"), HasSubstr("neighbor 2001:db8::1 {"),
                     HasSubstr("neighbor 2001:db8::3 {"), HasSubstr("router-id 192.0.2.2;"),
                     HasSubstr("local-as 65001;"), HasSubstr("peer-as 65002;"), HasSubstr("adj-rib-in false;")));
  const std::map<std::string, std::function<void(ExabgpSetup&)>> faults{
      {"--router-id", [](ExabgpSetup& it) { it.router_id.clear(); }},
      {"different families", [](ExabgpSetup& it) { it.routers = {"192.0.2.1"}; }},
      {"is a prefix", [](ExabgpSetup& it) { it.routers = {"2001:db8::/64"}; }},
      {"full path", [](ExabgpSetup& it) { it.pipe = "/pipe; static"; }}};
  for (const auto& [cause, spoil] : faults) {
    ExabgpSetup spoilt = setup;
    spoil(spoilt);
    EXPECT_THAT([&] { exabgp_config(spoilt, "/bin/tallycast"); }, testing::ThrowsMessage<Error>(HasSubstr(cause)));
  }
}

TEST(Listing, ACommandAndItsLineInExabgpsListAgree) {
  const auto expect = [](const char* prefix, std::optional<TrafficKind> filter, const char* line) {
    const RouteListing sent = listing_of(announce_command({Prefix::parse(prefix), filter}, usual()));
    EXPECT_EQ(sent.key, listing_of(line).key);
    EXPECT_EQ(sent.effect, listing_of(line).effect);
  };
  expect("2001:db8::7", {}, "ipv6 unicast 2001:db8::7/128 next-hop 100:0::1 origin igp community blackhole");
  expect("10.0.0.2", TrafficKind{6, 80, 0x12},
         "ipv4 flow flow destination-ipv4 10.0.0.2/32 protocol =tcp source-port =80 "
         "tcp-flags [ =syn+ack&!fin+rst+push+urg+ece+cwr ] extended-community rate-limit:0");
  expect("2001:db8::7", TrafficKind{.protocol = 17, .fragment = true},
         "ipv6 flow flow destination-ipv6 2001:db8::7/128/0 next-header =udp fragment [ is-fragment first-fragment ] "
         "extended-community rate-limit:0");
  expect("10.0.0.2", TrafficKind{.protocol = 99},
         "ipv4 flow flow destination-ipv4 10.0.0.2/32 protocol =unknown protocol type 99 "
         "extended-community rate-limit:0");
  for (const char* odd : {"", "/", "a /", "flow /", "a 1.2.3.4/32 next-hop"}) {
    EXPECT_NO_THROW(listing_of(odd));
  }
}

TEST(Listing, AnOperatorsBlackholeWithOtherAttributesIsNoBan) {
  const auto effect = [](const std::string& rest) {
    return listing_of("ipv4 unicast 10.0.0.1/32 next-hop 192.0.2.1 origin igp " + rest).effect;
  };
  const std::string own =
      listing_of(announce_command(blackhole("10.0.0.1"), {usual().next_hops, {"65535:65281", "9:1", "10:1"}})).effect;
  EXPECT_EQ(effect("community [ 10:1 9:1 no-export ]"), own);
  EXPECT_NE(effect("community [ 10:1 no-export ]"), own);
  EXPECT_NE(effect("community [ 10:1 9:1 blackhole ]"), own);
  EXPECT_NE(effect("med 5 community [ 10:1 9:1 no-export ]"), own);
}

TEST(Note, ItCrossesThePipeBesideTheReceipts) {
  const Folder folder;
  const Descriptor bridge(::open(folder.pipe("pipe").c_str(), O_RDWR | O_CLOEXEC));
  const Descriptor actor(::open((folder / "pipe").c_str(), O_RDWR | O_CLOEXEC));
  give_receipt(bridge, route_id(blackhole("10.0.0.1")), Receipt::kAccepted);
  for (const char* text : {"the router 2001:db8::1 has no session", "12345", ""}) {
    give_note(bridge, text);
    EXPECT_EQ(note_on(actor), text);
  }
  EXPECT_EQ(receipt_for(actor, route_id(blackhole("10.0.0.1"))), Receipt::kAccepted);
}

TEST(Announcer, APipeThatIsUnreadStuckOrNoPipeIsReportedAndHoldsNothingUp) {
  const Folder folder;
  Report report;
  Announcer announcer(report);
  std::map<Route, std::uint64_t> routes;
  for (unsigned host = 0; host < kMostAnnouncements; ++host) {
    const Route route{{Address::ipv4(0x0A00'0000 + host), 32}};
    routes[route] = route_id(route);
  }
  const Time now = Clock::now();
  EXPECT_THAT(announcer.keep({routes}, {.pipe = folder.script("file", "")}, now).trouble,
              HasSubstr("not a named pipe"));
  const ExabgpConfig config{.pipe = folder.pipe("pipe")};
  EXPECT_THAT(announcer.keep({routes}, config, now).trouble, HasSubstr("nothing is reading"));

  const Descriptor bridge(::open(config.pipe.c_str(), O_RDWR | O_CLOEXEC));
  give_receipt(bridge, kSpeakerId, Receipt::kAccepted);
  give_receipt(bridge, routes.begin()->second, Receipt::kAccepted);
  EXPECT_THAT(announcer.keep({routes}, config, now).accepted, ElementsAre(routes.begin()->second));
  EXPECT_TRUE(announcer.keep({routes}, config, now + 1s).speaks);
  EXPECT_THAT(announcer.keep({routes}, config, now + 7s).trouble, HasSubstr("is stuck"));
}

TEST(Announcer, AWithdrawalWaitsUntilTheOtherActorsKnowItsCause) {
  const Folder folder;
  Report report;
  Announcer announcer(report);
  const ExabgpConfig config{.pipe = folder.pipe("pipe")};
  const Descriptor bridge(::open(config.pipe.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  const auto sent = [&](const Announcer::Wanted& wanted) {
    announcer.keep(wanted, config, Time(1000s));
    std::string text(1000, ' ');
    text.resize(std::max<ssize_t>(::read(bridge.fd(), text.data(), text.size()), 0));
    return text;
  };
  EXPECT_EQ(sent({{{blackhole("10.0.0.1"), 1}}, 5, 0}),
            "announce route 10.0.0.1/32 next-hop 192.0.2.1 community [ 65535:666 ] origin igp\n");
  EXPECT_EQ(sent({{}, 6, 5}), "");
  EXPECT_EQ(sent({{}, 7, 6}), "withdraw route 10.0.0.1/32 next-hop 192.0.2.1 community [ 65535:666 ] origin igp\n");
}

TEST(Announcer, ANewRunWithdrawsTheRoutesThatTheLastOneLeftAndThatAreNoLongerWanted) {
  const Folder folder;
  const ExabgpConfig config{.pipe = folder.pipe("pipe")};
  const Descriptor bridge(::open(config.pipe.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ASSERT_TRUE(take_pipe(bridge));
  give_note(bridge, "a note is no route");
  give_receipt(bridge, kSpeakerId, Receipt::kAccepted);
  Announcer::Wanted wanted;
  std::set<std::uint64_t> lifted;
  for (unsigned host = 0; host < 40; ++host) {
    const Route route{{Address::ipv4(0x0A00'0000 + host), 32}};
    give_receipt(bridge, route_id(route), Receipt::kAccepted);
    if (host % 2 == 0) {
      wanted.routes[route] = route_id(route);
    } else {
      lifted.insert(route_id(route));
    }
  }
  Report report;
  Announcer announcer(report);
  announcer.keep({wanted.routes, 1, 0}, config, Time(1000s));
  // Another actor has a new ban, of which this one has yet to hear.
  give_receipt(bridge, route_id(blackhole("10.9.9.9")), Receipt::kAccepted);
  announcer.keep({wanted.routes, 1, 1}, config, Time(1000s));
  std::string text(10'000, ' ');
  text.resize(std::max<ssize_t>(::read(bridge.fd(), text.data(), text.size()), 0));
  std::set<std::uint64_t> withdrawn;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("withdraw ")) {
      withdrawn.insert(route_id(line));
    }
  }
  EXPECT_EQ(withdrawn, lifted);
}

}  // namespace
}  // namespace tallycast::detector
