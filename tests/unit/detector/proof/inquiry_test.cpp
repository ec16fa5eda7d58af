// Whom an actor bans, from the ingresses' samplers to its verdicts, in simulated time.
#include "detector/proof/inquiry.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <ranges>
#include <set>

#include "unit/detector/attacks/scene.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::UnorderedElementsAre;

TEST(Findings, NameTheSourcesAndNetworksThatStandOutAndNotThoseOfABystander) {
  std::mt19937 random(1);
  std::vector<Sample> flood;
  const auto add = [&](int packets, std::uint32_t source, std::uint32_t mask, std::uint8_t host) {
    for (int nth = 0; nth < packets; ++nth) {
      const Time time = Time{1h} + (10us * std::ssize(flood));
      Sample& sample = flood.emplace_back(
          Sample{.since = time, .time = time, .packets = 1, .ip_bytes = 40, .size = 20, .bytes = {0x45, 0, 0, 40}});
      const std::array<std::uint32_t, 2> words{htobe32(source | (random() & mask)), htobe32(0xC000'0200 + host)};
      std::memcpy(&sample.bytes[12], words.data(), sizeof words);
    }
  };
  add(300, 0xCB00'7109, 0, 7);
  add(200, 0xCB00'7180, 0x7F, 7);
  add(100, 0xC612'0000, 0xFFFF, 7);
  add(300, 0, ~0U, 7);
  add(50, 0, 0, 7);
  add(50, 0xC633'6401, 0, 8);
  std::vector<std::pair<std::string, int>> named;
  for (const auto& [prefix, share] : describe(flood, {.packets_per_s = 20'000}).sources) {
    named.emplace_back(prefix.to_string(), std::lround(1000 * share));
  }
  EXPECT_EQ(named, (decltype(named){{"203.0.113.9/32", 300}, {"203.0.113.0/24", 200}, {"198.18.0.0/16", 100}}));
}

TEST(Inquiry, ABusyNeighbourOfTheVictimIsNeitherBannedNorNamed) {
  Scene scene;
  scene.flows = {{9, 9, 3500, 0s, 5s, kHttps, 1400}, {7, 7, 30'000, 1s, 4s, kSyn, 40}};
  scene.run(1010ms, 5s);
  EXPECT_THAT(scene.names(), ElementsAre(kVictim));
  ASSERT_EQ(scene.findings.victims.size(), 1U);
  EXPECT_EQ(scene.findings.victims[0].address.to_string(), "192.0.2.7");
  EXPECT_EQ(scene.findings.kinds.at(0).kind, (TrafficKind{.protocol = 6, .tcp_flags = 0x02}));
}

TEST(Inquiry, AConvictionNamesTheIngressThatLastMovedItOn) {
  Inquiry inquiry(Prefix::parse("192.0.2.0/24"), {.allowance = {{.packets_per_s = 1000}, 1s}, .may_ban = true},
                  {.started = kZero});
  std::vector<Conviction> convictions;
  for (std::uint16_t ingress = 0; ingress < 6; ++ingress) {
    SampledTraffic traffic = flow_record(ingress < 5 ? 500'000 : 3000, ingress * 1s, (ingress + 1) * 1s);
    traffic.ingress = ingress;
    inquiry.hear(traffic);
    const Time now = kZero + ((ingress + 1) * 1s);
    convictions = inquiry.judge({now, now, 2048});
  }
  EXPECT_EQ(std::ranges::count(convictions.at(0).ingresses, 5, &IngressShare::replica), 0);
  EXPECT_EQ(convictions.at(0).latest_ingresses.at(0).replica, 5);
}

TEST(Inquiry, AShortFloodIsNotBlamedOnABusyNeighbour) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    Scene scene(seed);
    scene.ingresses = 1;
    scene.sampling = 50;
    scene.policy.limit = kHighLimit;
    scene.flows = {{9, 9, 50'000, 0s, 2s, kHttps}, {7, 7, 200'000, 700ms, 730ms}};
    scene.run(720ms, 1200ms);
    ASSERT_EQ(scene.findings.victims.at(0).address.to_string(), "192.0.2.7") << seed;
    ASSERT_EQ(scene.findings.kinds.at(0).kind.source_port, 123) << seed;
    ASSERT_THAT(scene.names(), IsEmpty());
  }
}

TEST(Inquiry, AnAddressJustUnderTheLimitIsNeverBannedAndOneJustOverItIs) {
  for (const std::size_t ingresses : {1, 40}) {
    Scene scene;
    scene.ingresses = ingresses;
    scene.policy.limit = {.packets_per_s = 2000};
    scene.flows = {{9, 9, 1990, 0s, 5s}, {7, 7, 2300, 1s, 5s}};
    scene.run(1s, 5s);
    ASSERT_THAT(scene.names(), ElementsAre(kVictim));
    EXPECT_GT(scene.banned[kVictim].at, 1860ms);
    EXPECT_LT(scene.banned[kVictim].at, 2100ms);
  }
}

TEST(Inquiry, ABurstWithinTheAllowanceIsNotBannedHoweverSharp) {
  Scene scene;
  // The second comes just too late to share a second with the first.
  scene.flows = {{7, 7, 490'000, 500ms, 510ms, kHttps, 1500}, {7, 7, 490'000, 1520ms, 1530ms, kHttps, 1500}};
  scene.ingresses = 10;
  scene.run(510ms, 4s);
  EXPECT_THAT(scene.names(), IsEmpty());
}

TEST(Inquiry, PulsesThatTogetherPassTheAllowanceAreBanned) {
  Scene scene;
  for (Duration begin = 0s; begin < 2s; begin += 300ms) {
    scene.flows.push_back({7, 7, 100'000, begin, begin + 40ms});
  }
  scene.run(10ms, 2s);
  EXPECT_THAT(scene.names(), ElementsAre(kVictim));
}

TEST(Inquiry, TenTimesTheLimitIsBannedInTimeWhetherItComesFirstOrSecond) {
  Scene scene;
  scene.flows = {{7, 7, 100'000, 0s, 1s}, {8, 8, 100'000, 1230ms, 2s}};
  scene.run(10ms, 2s);
  EXPECT_LE(scene.banned.at(kVictim).at, 140ms);
  EXPECT_LE(scene.banned.at("192.0.2.8/32").at, 1230ms + 200ms);
}

TEST(Inquiry, SflowProvesTheVictimAmidASpreadOfTrafficAndNothingElse) {
  std::vector<Duration> times;
  for (unsigned seed = 0; seed < 40; ++seed) {
    Scene scene(seed);
    scene.sampling = 4096;
    scene.policy = {.limit = kHighLimit};
    scene.flows = {{0, 255, 70'000, 0s, 4s}, {7, 7, 1'000'000, 1s, 3s}};
    scene.run(1050ms, 4s);
    ASSERT_THAT(scene.names(), ElementsAre(kVictim));
    times.push_back(scene.banned[kVictim].at - 1s);
  }
  std::ranges::sort(times);
  EXPECT_LE(times.back(), 280ms);
  RecordProperty("median_ms", static_cast<int>(times[times.size() / 2] / 1ms));
  RecordProperty("slowest_ms", static_cast<int>(times.back() / 1ms));
}

TEST(Inquiry, SamplingNoiseBansNoAddressAtTheLimit) {
  for (const std::uint32_t sampling : {512, 4096, 65'536, 4'000'000}) {
    Scene scene(sampling);
    scene.ingresses = 1;
    scene.sampling = sampling;
    scene.policy.limit = kHighLimit;
    scene.flows = {{9, 9, 100'000, 0s, 90s}};
    scene.run(1s, 90s);
    EXPECT_THAT(scene.names(), IsEmpty()) << sampling;
  }
}

TEST(Inquiry, SamplesThatAnExporterHeldBackAreNoBurst) {
  for (const Duration batch : {700ms, 1000ms, 5000ms}) {
    Scene scene;
    scene.sampling = 64;
    scene.batch = batch;
    scene.flows = {{9, 9, 9000, 0s, 16s}, {7, 7, 30'000, 0s, 16s}};
    scene.run(0s, 16s);
    EXPECT_THAT(scene.names(), ElementsAre(kVictim));
  }
}

TEST(Inquiry, UnderAStatedHoldFloodsAreStillBannedAndNamedAndANeighbourNearTheLimitIsNot) {
  for (const Duration batch : {kTick, Duration(1s)}) {
    for (const auto& [times, within] : {std::pair(10.0, 400ms), {2.0, 1900ms}, {1.3, 7000ms}}) {
      SCOPED_TRACE(fmt::format("{} times the limit, every {} ms", times, batch / 1ms));
      Scene scene;
      scene.sampling = 8;
      scene.hold = 1s;
      scene.batch = batch;
      const Duration end = 3s + (batch == kTick ? within : 2 * within + 1s);
      scene.flows = {{9, 9, 9000, 0s, end, kHttps}, {7, 7, times * 10'000, 3s, end}};
      scene.run(1s, end);
      ASSERT_THAT(scene.names(), ElementsAre(kVictim));
      const Conviction& verdict = scene.banned[kVictim].verdict;
      EXPECT_THAT(verdict.rate.packets_per_s, testing::AllOf(testing::Gt(10'000), testing::Lt(times * 10'500)));
      EXPECT_EQ(verdict.findings->victims.at(0).address.to_string(), "192.0.2.7");
      EXPECT_EQ(verdict.findings->kinds.at(0).kind, (TrafficKind{17, 123}));
    }
  }
}

TEST(Inquiry, UnderAStatedHoldABanAndItsRecordHaveTheFloodsRate) {
  for (const Duration batch : {kTick, Duration(500ms)}) {
    for (const double per_s : {30e3, 100e3, 200e3}) {
      Scene scene;
      scene.sampling = 8;
      scene.hold = 1s;
      scene.batch = batch;
      scene.flows = {{7, 7, per_s, 2s, 4s}};
      scene.run(2020ms, 8s);
      const double told = scene.banned.at(kVictim).verdict.rate.packets_per_s;
      // One batch does not show how long its traffic took.
      EXPECT_GT(told, batch == kTick ? 0.8 * per_s : 10'000);
      EXPECT_LT(told, 1.2 * per_s);
      EXPECT_NEAR(scene.books.listed().at(0).at("peak").value("packets_per_s", 0.0), per_s, 0.2 * per_s);
    }
  }
}

TEST(Inquiry, ABacklogThatIsReadLateDoesNotRaiseTheRate) {
  constexpr Time kStalledUntil = kZero + 300ms;
  std::vector<Sample> flood{{.since = kZero, .time = kStalledUntil, .packets = 12}};
  for (Time passed = kZero + 1ms; passed <= kZero + 1300ms; passed += 1ms) {
    flood.push_back({.since = passed - 1ms, .time = std::max(passed, kStalledUntil + 1ms), .packets = 12});
  }
  EXPECT_NEAR(rate_of(flood, Time::max()).value().packets_per_s, 12'000, 120);
}

TEST(Inquiry, ClientsNearTheLimitDoNotKeepABanAlive) {
  for (const Duration batch : {kTick, Duration(1s), Duration(3s)}) {
    Scene scene;
    scene.config.linger = 2s;
    scene.sampling = 32;
    scene.hold = 1s;
    scene.batch = batch;
    scene.flows = {{7, 7, 9000, 0s, 20s, kHttps}, {7, 7, 100'000, 1s, 3s}};
    scene.run(1s, 20s);
    EXPECT_LT(scene.banned.at(kVictim).lifted.value(), 7s + 2 * batch);
    EXPECT_EQ(scene.banned.at(kVictim).times, 1);
  }
}

TEST(Inquiry, ASparselySampledFloodIsOneAttackAndOneBanEvenWithNoLinger) {
  for (unsigned seed = 0; seed < 5; ++seed) {
    Scene scene(seed);
    scene.ingresses = 1;
    scene.sampling = 4096;
    scene.config.linger = 0s;
    scene.flows = {{7, 7, 30'000, 0s, 60s}};
    scene.run(5s, 70s);
    EXPECT_EQ(scene.banned.at(kVictim).times, 1);
    EXPECT_GT(scene.banned[kVictim].lifted, 60s);
    EXPECT_THAT(scene.first_calm, testing::Optional(testing::AllOf(testing::Gt(60s), testing::Lt(64s))));
  }
}

TEST(Inquiry, ABurstThatTheRulesWindowLetsPassIsNotBanned) {
  Scene scene;
  scene.window = 5s;
  scene.flows = {{9, 9, 30'000, 0s, 1s}, {0, 255, 5000, 0s, 6s}};
  scene.run(4s, 6s);
  EXPECT_THAT(scene.names(), IsEmpty());
}

TEST(Inquiry, ALongConfirmationAddsUpMoreThanTheIngressesKeep) {
  Scene scene;
  scene.ingresses = 1;
  scene.config.confirm = 5s;
  scene.flows = {{7, 7, 24'000, 0s, 3s}};
  scene.run(10ms, 3s);
  EXPECT_THAT(scene.banned.at(kVictim).at, testing::AllOf(testing::Gt(2s), testing::Lt(2300ms)));
}

TEST(Inquiry, TheLingerCountsForEachAddressFromItsOwnLastMoment) {
  Scene scene;
  scene.config.linger = 2s;
  scene.flows = {{7, 7, 100'000, 0s, 1s}, {7, 7, 8000, 0s, 5s}, {8, 8, 15'000, 0s, 5s}};
  scene.run(10ms, 5s);
  EXPECT_THAT(scene.banned.at(kVictim).lifted, testing::Optional(testing::AllOf(testing::Ge(3s), testing::Lt(3250ms))));
  EXPECT_EQ(scene.banned.at("192.0.2.8/32").lifted, std::nullopt);
}

TEST(Inquiry, TheIngressesThatAnswerProveWhatTheyCanHoweverFarTheyAre) {
  Scene scene;
  scene.blocked = 3;
  scene.round_trip = 300ms;
  scene.flows = {{7, 7, 100'000, 0s, 2s}, {9, 9, 9000, 0s, 2s}};
  scene.run(10ms, 2s);
  EXPECT_THAT(scene.names(), ElementsAre(kVictim));
}

/// The most packets that the host's own flows carry in any span of this length.
double busiest(const std::vector<Flow>& flows, unsigned host, Duration length) {
  double most = 0;
  for (Duration begin = 0s; begin < 4s; begin += kTick) {
    double packets = 0;
    for (const Flow& flow : flows) {
      const std::chrono::duration<double> overlap = std::min(flow.end, begin + length) - std::max(flow.begin, begin);
      packets += flow.first == host ? flow.per_s * std::max(overlap.count(), 0.0) : 0;
    }
    most = std::max(most, packets);
  }
  return most;
}

TEST(Inquiry, RandomTrafficGetsOnlyTheGuiltyBanned) {
  const auto first_seed = static_cast<unsigned>(GTEST_FLAG_GET(random_seed));
  for (unsigned seed = first_seed * 20; seed < first_seed * 20 + 20; ++seed) {
    std::mt19937 random(seed);
    const auto one_of = [&](auto... choices) { return std::array{choices...}.at(random() % sizeof...(choices)); };
    Scene scene(seed);
    scene.policy.limit = {.packets_per_s = 4000};
    scene.ingresses = one_of(1, 3, 12);
    scene.sampling = one_of(1, 1, 8, 32);
    scene.batch = scene.sampling == 1 ? kTick : one_of(10ms, 50ms, 500ms);
    scene.round_trip = one_of(1ms, 80ms);
    for (unsigned flow = 0; flow < 18; ++flow) {
      const Duration begin = kTick * (random() % 300);
      const std::chrono::milliseconds length = one_of(10ms, 100ms, 400ms, 1000ms);
      const auto packets = static_cast<double>(random() % 4400);
      scene.flows.push_back(
          {flow % 6, flow % 6, packets * 1000 / static_cast<double>(length.count()), begin, begin + length});
    }
    scene.run(0s, 5s);
    for (unsigned host = 0; host < 6; ++host) {
      SCOPED_TRACE(fmt::format("seed {}, host {}", seed, host));
      if (scene.banned.contains(fmt::format("192.0.2.{}/32", host))) {
        EXPECT_GT(busiest(scene.flows, host, 1s), 3800);
      } else if (scene.batch <= 50ms) {
        // Looks, slices and the round trip blur the edges of a second, and a sharp burst is sampled too.
        EXPECT_LT(busiest(scene.flows, host, 650ms), scene.sampling == 1 ? 5500 : 7000);
      }
    }
  }
}

TEST(Inquiry, TheRateIsTheVictimsOwn) {
  Scene scene;
  scene.flows = {{7, 7, 2000, 0s, 2s}, {7, 7, 58'000, 1s, 2s}, {9, 9, 9000, 0s, 2s}};
  scene.run(1010ms, 2s);
  EXPECT_NEAR(scene.banned.at(kVictim).verdict.rate.packets_per_s, 60'000, 6000);
}

TEST(Inquiry, APrefixIsBannedWholeOnlyWhereItIsTheUnitAndTheRulesAllow) {
  const auto names = [](const auto& set_up) {
    Scene scene;
    scene.flows = {{64, 127, 100'000, 0s, 1s}, {7, 7, 30'000, 0s, 1s}};
    scene.policy.ban_unit = BanUnit::kPrefix;
    set_up(scene);
    scene.run(10ms, 1s);
    return std::pair(scene.names(), scene.lessor.refusal(kZero + 1s));
  };
  const auto in_group = [](Scene& it) {
    const BanUnit own = std::exchange(it.policy.ban_unit, BanUnit::kHost);
    it.policy.groups = {{.name = "g", .prefixes = {Prefix::parse("192.0.2.0/24")}, .ban_unit = own}};
  };
  EXPECT_THAT(names([](Scene&) {}).first, ElementsAre("192.0.2.0/24"));
  EXPECT_THAT(names(in_group).first, ElementsAre("192.0.2.0/24"));
  EXPECT_THAT(names([](Scene& it) { it.policy.ban_unit = BanUnit::kHost; }).first, ElementsAre(kVictim));
  EXPECT_THAT(
      names([](Scene& it) {
        it.policy.groups = {{.name = "g", .prefixes = {Prefix::parse("192.0.2.128/25")}, .ban_unit = BanUnit::kHost}};
      }).first,
      ElementsAre(kVictim));
  EXPECT_THAT(names([](Scene& it) { it.policy.allow = {Prefix::parse("192.0.2.99")}; }),
              testing::Pair(ElementsAre(kVictim), HasSubstr("overlaps 192.0.2.99/32 on the allow list")));
  EXPECT_THAT(names([](Scene& it) { it.config.exabgp.shortest_v4 = 28; }),
              testing::Pair(ElementsAre(kVictim), HasSubstr("wider than /28")));
}

TEST(Inquiry, AVictimInsideASpreadFloodThatMayNotBeBannedIs) {
  Scene scene;
  scene.policy.ban_unit = BanUnit::kPrefix;
  scene.config.exabgp.shortest_v4 = 28;
  scene.flows = {{0, 255, 200'000, 0s, 2s}, {7, 7, 60'000, 1s, 2s}};
  scene.run(10ms, 2s);
  EXPECT_THAT(scene.names(), ElementsAre(kVictim));
}

TEST(Inquiry, AFloodThatSweepsAPrefixOrIsSparselySampledIsASpreadOne) {
  Scene sweep;
  for (unsigned host = 0; host < 64; ++host) {
    sweep.flows.push_back({host, host, 100'000, 30ms * host, 30ms * (host + 1)});
  }
  Scene sparse;
  sparse.sampling = 4096;
  sparse.policy.limit = kHighLimit;
  sparse.flows = {{0, 15, 400'000, 0s, 2s}};
  for (Scene* scene : {&sweep, &sparse}) {
    scene->policy.ban_unit = BanUnit::kPrefix;
    scene->run(10ms, 2s);
    EXPECT_THAT(scene->names(), ElementsAre("192.0.2.0/24"));
  }
}

TEST(Inquiry, ASlowAnswerDoesNotHideAVictimInASpreadFlood) {
  for (const double spread_per_s : {7000, 40'000}) {
    for (const bool is_far : {false, true}) {
      Scene scene;
      (is_far ? scene.round_trip : scene.lateness) = 700ms;
      scene.flows = {{0, 255, spread_per_s, 0s, 3s}, {7, 7, 40'000, 1500ms, 3s}};
      scene.run(10ms, 3s);
      EXPECT_THAT(scene.names(), ElementsAre(kVictim)) << spread_per_s << " " << is_far;
    }
  }
}

TEST(Inquiry, NothingIsBannedForAlertOnlyOrUnderTheDefaultRoute) {
  for (const bool is_default_route : {false, true}) {
    Scene scene;
    scene.policy.ban_unit = BanUnit::kPrefix;
    if (is_default_route) {
      scene.table = PrefixTable(PrefixList(std::vector{Prefix()}));
    } else {
      scene.policy.groups = {{.name = "g", .prefixes = {Prefix::parse("192.0.0.0/16")}, .alert_only = true}};
    }
    scene.flows = {{7, 7, 100'000, 0s, 500ms}, {0, 255, 100'000, 0s, 500ms}};
    scene.run(10ms, 500ms);
    EXPECT_THAT(scene.names(), IsEmpty());
    EXPECT_THAT(scene.findings.victims, testing::Not(IsEmpty()));
  }
}

std::vector<TrafficKind> filters_for(std::vector<Flow> flows) {
  Scene scene;
  scene.config.exabgp.flowspec = true;
  scene.flows = std::move(flows);
  scene.run(10ms, scene.flows.front().end);
  return scene.banned.at(kVictim).verdict.filters;
}

TEST(Inquiry, FiltersTakeEachKindThatIsOverTheLimitAndSpareTheVictimsClients) {
  const Flow clients{7, 7, 4000, 0s, 2s, kHttps, 1400};
  const Flow ntp{7, 7, 100'000, 0s, 2s, kNtp, 468};
  const TrafficKind ntp_kind{.protocol = 17, .source_port = 123};
  const TrafficKind syn_kind{.protocol = 6, .tcp_flags = 0x02, .destination_port = 80};
  EXPECT_THAT(filters_for({clients, ntp}), ElementsAre(ntp_kind));
  // By bits the SYNs are next to nothing.
  EXPECT_THAT(filters_for({clients, ntp, {7, 7, 20'000, 0s, 2s, kSyn, 40}}), UnorderedElementsAre(ntp_kind, syn_kind));
  EXPECT_THAT(filters_for({clients, ntp, {7, 7, 20'000, 1s, 2s, kSyn, 40}}), ElementsAre(ntp_kind, syn_kind));
  EXPECT_THAT(filters_for({{7, 7, 50'000, 0s, 2s, {6, 0xC2, 0, 80}, 40}, {7, 7, 2000, 0s, 2s, kSyn, 40}}),
              ElementsAre(TrafficKind{.protocol = 6, .tcp_flags = 0xC2, .destination_port = 80}));
}

TEST(Inquiry, FiltersSpareClientsWhoseBurstsTheLimitAllowsWheneverTheFloodBegins) {
  for (const double ntp_per_s : {20'000, 100'000}) {
    for (Duration begin = 900ms; begin < 1300ms; begin += 100ms) {
      Scene scene;
      scene.config.exabgp.flowspec = true;
      scene.flows = {{7, 7, ntp_per_s, begin, 4s}};
      for (Duration burst = 0s; burst < 4s; burst += 1s) {
        scene.flows.push_back({7, 7, 75'000, burst, burst + 80ms, kHttps});
      }
      scene.run(begin + 10ms, 4s);
      EXPECT_THAT(scene.banned.at(kVictim).verdict.filters, ElementsAre(TrafficKind{17, 123})) << ntp_per_s;
    }
  }
}

TEST(Inquiry, AHostWhoseClientsAreNearItsLimitGetsTheOneNarrowRule) {
  constexpr ParsedFields kAnyUdp{17, 0, 0, 9};
  const std::array mixes{std::tuple(ParsedFields{6, 0x10, 0, 443}, kSyn, TrafficKind{6, {}, 0x02, false, 80}),
                         std::tuple(kAnyUdp, kNtp, TrafficKind{17, 123}),
                         std::tuple(kHttps, ParsedFields{6, 0x12, 443, 9}, TrafficKind{6, 443, 0x12}),
                         std::tuple(kHttps, kAnyUdp, TrafficKind{.protocol = 17, .destination_port = 9})};
  const auto first_seed = static_cast<unsigned>(GTEST_FLAG_GET(random_seed));
  for (unsigned seed = first_seed * 24; seed < first_seed * 24 + 24; ++seed) {
    std::mt19937 random(seed);
    const auto one_of = [&](auto... choices) { return std::array{choices...}.at(random() % sizeof...(choices)); };
    const auto& [clients, attack, rule] = mixes.at(seed % mixes.size());
    Scene scene(seed);
    scene.config.exabgp.flowspec = true;
    scene.policy.limit = kHighLimit;
    scene.ingresses = 2;
    scene.sampling = one_of(100, 1000, 4096);
    scene.hold = one_of(0s, 1s);
    scene.batch = one_of(10ms, 10ms, 500ms);
    scene.flows = {{7, 7, one_of(50e3, 80e3, 90e3), 0s, 12s, clients},
                   {7, 7, one_of(200e3, 400e3, 2e6), 3s, 12s, attack}};
    scene.run(one_of(0s, 3s), 12s);
    ASSERT_THAT(scene.names(), ElementsAre(kVictim)) << seed;
    EXPECT_THAT(scene.banned.at(kVictim).verdict.filters, ElementsAre(rule)) << seed;
  }
}

TEST(Inquiry, ManyPortsOfOneProtocolCostThatProtocolAndNoMore) {
  std::vector<Flow> flows{{7, 7, 9000, 0s, 2s, kHttps}};
  for (const int port : {19, 53, 123, 389, 1900, 11'211}) {
    flows.push_back({7, 7, 30'000, 0s, 2s, {17, 0, static_cast<std::uint16_t>(port), 9}});
  }
  EXPECT_THAT(filters_for(flows), ElementsAre(TrafficKind{.protocol = 17, .destination_port = 9}));
  for (Flow& flow : flows) {
    flow.kind.destination_port = flow.kind.source_port;
  }
  EXPECT_THAT(filters_for(flows), ElementsAre(TrafficKind{17}));
}

TEST(Inquiry, LighterVictimsAreProvedThoughHeavyOnesFillAnIngressesQuota) {
  Scene scene;
  scene.ingresses = 1;
  scene.shares = 16;
  scene.policy.limit = {.packets_per_s = 50};
  scene.flows = {{0, 39, 40 * 500, 0s, 5s}, {100, 109, 10 * 100, 0s, 5s}};
  scene.run(10ms, 5s);
  EXPECT_EQ(scene.names().size(), 50U);
}

TEST(Inquiry, AFloodOfTooManyKindsOrOfNoKnownKindIsBlackholed) {
  std::vector<Flow> flows;
  for (const int protocol : {1, 2, 4, 47, 50}) {
    flows.push_back({7, 7, 30'000, 0s, 2s, {static_cast<std::uint8_t>(protocol)}});
  }
  EXPECT_THAT(filters_for(flows), IsEmpty());
  EXPECT_THAT(filters_for({{7, 7, 30'000, 0s, 2s, {}}}), IsEmpty());
}

TEST(Inquiry, KindsThatPassTheLimitOnlyTogetherAreNotToldApart) {
  for (const double clients : {9000, 9900}) {
    EXPECT_THAT(filters_for({{7, 7, clients, 0s, 2s, kHttps}, {7, 7, 4000, 0s, 2s, kNtp}}), IsEmpty());
  }
  EXPECT_THAT(filters_for({{7, 7, 11'500, 0s, 2s, kNtp}}), ElementsAre(TrafficKind{17, 123}));
}

TEST(Inquiry, AShortFloodOfSeveralLightKindsGetsARuleButABurstBesideBusyClientsGetsNone) {
  for (const Duration length : {100ms, 700ms, 1500ms}) {
    Scene scene;
    scene.config.exabgp.flowspec = true;
    scene.flows = {{7, 7, 9000, 0s, 5s, kHttps}};
    for (const int port : {19, 53, 123, 389}) {
      scene.flows.push_back({7, 7, 8000, 1s, 1s + length, {17, 0, static_cast<std::uint16_t>(port), 9}});
    }
    scene.run(1010ms, 5s);
    ASSERT_EQ(scene.banned.size(), length > 100ms ? 1U : 0U);
    for (const auto& [name, ban] : scene.banned) {
      EXPECT_THAT(ban.verdict.filters, ElementsAre(TrafficKind{.protocol = 17, .destination_port = 9}));
    }
  }
}

TEST(Inquiry, AShortFloodOfOneKindNeverCostsBusyClientsTheirTraffic) {
  const auto first_seed = static_cast<unsigned>(GTEST_FLAG_GET(random_seed)) * 24;
  for (unsigned seed = first_seed; seed < first_seed + 24; ++seed) {
    std::mt19937 random(seed);
    const auto one_of = [&](auto... choices) { return std::array{choices...}.at(random() % sizeof...(choices)); };
    Scene scene(seed);
    scene.config.exabgp.flowspec = true;
    scene.policy.limit = kHighLimit;
    scene.ingresses = 2;
    scene.sampling = one_of(100, 1000, 4096);
    scene.hold = one_of(0s, 1s);
    scene.batch = one_of(10ms, 10ms, 500ms);
    const Duration length = kTick * (5 + random() % 200);
    scene.flows = {{7, 7, 90e3, 0s, 10s, kHttps}, {7, 7, one_of(200e3, 400e3, 2e6), 3s, 3s + length}};
    scene.run(one_of(0s, 3s), 10s);
    for (const auto& [name, ban] : scene.banned) {
      EXPECT_THAT(ban.verdict.filters, ElementsAre(TrafficKind{17, 123})) << seed;
    }
  }
}

TEST(Inquiry, AVictimInABusyPrefixIsNamedAndALaterFloodIsANewOne) {
  Scene scene;
  scene.flows = {{1, 3, 21'000, 0s, 12s, kHttps}, {7, 7, 30'000, 2s, 3s}, {7, 7, 30'000, 7s, 8s}};
  scene.run(10ms, 12s);
  ASSERT_THAT(scene.names(), ElementsAre(kVictim));
  EXPECT_THAT(scene.banned[kVictim].verdict.proved_from - kZero, testing::AllOf(testing::Gt(6s), testing::Lt(8s)));
  ASSERT_EQ(scene.findings.victims.size(), 1U);
  EXPECT_EQ(scene.findings.victims[0].address.to_string(), "192.0.2.7");
}

TEST(Inquiry, ABanDescribesItsOwnHostsFloodInAPrefixThatIsAlwaysOverItsLimit) {
  Scene scene;
  scene.sampling = 100;
  scene.flows = {{16, 255, 200'000, 0s, 14s, kHttps}, {8, 8, 90'000, 1s, 4s, kSyn}, {7, 7, 13'000, 6s, 14s}};
  scene.run(10ms, 14s);
  const Findings& told = *scene.banned.at(kVictim).verdict.findings;
  ASSERT_EQ(told.victims.size(), 1U);
  EXPECT_EQ(told.victims[0].address.to_string(), "192.0.2.7");
  EXPECT_EQ(told.kinds.at(0).kind, (TrafficKind{17, 123}));
  EXPECT_TRUE(scene.books.listed().at(0).at("victim").is_null());
}

TEST(Inquiry, CountsProveNothingWhileTheirPacketsAreInDoubt) {
  Inquiry inquiry(Prefix::parse(kVictim), {{kHighLimit, 1s}, 20ms, true}, {.started = kZero});
  for (Time now = kZero + 100ms; now < kZero + 3s; now += 100ms) {
    inquiry.count({now - 130ms, now, SampledLoad::exactly(400'000, 0)});
    inquiry.hear({.has_gap = true});
    ASSERT_THAT(inquiry.judge({now, now, 2048}), IsEmpty());
  }
}

TEST(Inquiry, BesideClaimedBytesCountsProveOnlyTheirPackets) {
  const auto convicts = [](Rate rate, bool has_claims) {
    const Rate limit{.bits_per_s = 1e6, .packets_per_s = 1000};
    Inquiry inquiry(Prefix::parse(kVictim), {{limit, 1s}, 20ms, true}, {.rate = rate, .started = kZero});
    bool convicted = false;
    for (Time now = kZero + 100ms; now < kZero + 3s; now += 100ms) {
      inquiry.count({now - 130ms, now, SampledLoad::exactly(rate.packets_per_s / 10, rate.bits_per_s / 10)});
      inquiry.hear({.has_claims = has_claims});
      convicted = !inquiry.judge({now, now, 2048}).empty() || convicted;
    }
    return convicted;
  };
  EXPECT_TRUE(convicts({.bits_per_s = 1e9}, false));
  EXPECT_FALSE(convicts({.bits_per_s = 1e9}, true));
  EXPECT_TRUE(convicts({.packets_per_s = 5000}, true));
}

TEST(Inquiry, CountsWithNoPacketsConvictOnlyOneAddressOrAPrefixThatMayBeBanned) {
  const auto convicts = [](const char* tracked, bool is_one_victim, double times, bool has_packets = false) {
    Inquiry inquiry(Prefix::parse(tracked), {{kHighLimit, 1s}, 20ms, true, is_one_victim},
                    {.rate = kHighLimit * 20, .started = kZero});
    bool convicted = false;
    for (Time now = kZero + 100ms; now < kZero + 3s; now += 100ms) {
      const Span gain{now - 130ms, now, SampledLoad::exactly(times * 10'000, 0)};
      inquiry.count(gain);
      if (has_packets) {
        inquiry.hear({.shares = {{Prefix::parse(tracked).address(), gain}}});
      }
      for (const Conviction& conviction : inquiry.judge({now, now, 2048})) {
        convicted = convicted || conviction.prefix == Prefix::parse(tracked);
      }
    }
    return convicted;
  };
  EXPECT_TRUE(convicts("192.0.2.7", false, 1.3));
  EXPECT_FALSE(convicts("192.0.2.7", false, 0.99));
  EXPECT_FALSE(convicts("192.0.2.0/24", false, 100));
  EXPECT_TRUE(convicts("192.0.2.0/24", true, 1.3));
  EXPECT_FALSE(convicts("192.0.2.0/24", false, 100, true));
}

TEST(Inquiry, AFloodThatItsCountsProvedBeforeItsPacketsCameEndsInTime) {
  const Prefix victim = Prefix::parse(kVictim);
  Inquiry inquiry(victim, {{kHighLimit, 1s}, 20ms, true}, {.started = kZero});
  SampledTraffic unheard;
  for (Time now = kZero + 100ms; now < kZero + 6s; now += 100ms) {
    if (now <= kZero + 4s) {
      const Span gain{now - 130ms, now, SampledLoad::exactly(0.3 * kHighLimit.packets_per_s, 0)};
      inquiry.count(gain);
      unheard.shares.push_back({victim.address(), gain});
    }
    if ((now - kZero) % 500ms != 0ms) {
      continue;
    }
    if (now > kZero + 1500ms) {
      inquiry.hear(std::exchange(unheard, {}));
    }
    const bool lasts = std::ranges::any_of(inquiry.judge({now, now, 2048}), &Conviction::lasting);
    inquiry.make_room({now, now, 2048});
    if (now > kZero + 1s && (now <= kZero + 4s || now >= kZero + 4500ms)) {
      ASSERT_EQ(lasts, now <= kZero + 4s) << (now - kZero) / 1ms << " ms";
    }
  }
}

/// When, in 30 s, `tracked` has a lasting conviction. `packets` and `published` give the traffic at each time, in
/// multiples of the limit. The packets are all to one address, and are heard one look before they are counted.
std::set<Duration> times_convicted(const char* tracked, Duration period, const auto& packets, const auto& published) {
  const Prefix prefix = Prefix::parse(tracked);
  Inquiry inquiry(prefix, {{kHighLimit, period}, 20ms, true, true}, {.started = kZero});
  const auto gain = [](Duration at, double times) {
    return Span{kZero + at - 130ms, kZero + at, SampledLoad::exactly(times * kHighLimit.packets_per_s / 10, 0)};
  };
  std::set<Duration> times;
  for (Duration at = 100ms; at < 30s; at += 100ms) {
    if (packets(at) > 0) {
      inquiry.hear({.shares = {{Prefix::parse(kVictim).address(), gain(at, packets(at))}}});
    }
    const Inquiry::Look look{kZero + at, kZero + at, 2048};
    std::vector<Conviction> floods = inquiry.judge(look);
    // A reading keeps a ban that stands.
    std::ranges::copy_if(inquiry.readings(), std::back_inserter(floods),
                         [&](const Conviction&) { return times.contains(at - 100ms); });
    for (const Conviction& conviction : floods) {
      if (conviction.prefix == prefix && conviction.lasting) {
        times.insert(at);
      }
    }
    inquiry.make_room(look);
    inquiry.count(gain(at, packets(at) + published(at)));
  }
  return times;
}

auto between(Duration from, Duration to, double times) {
  return [=](Duration at) { return at > from && at <= to ? times : 0; };
}

TEST(Inquiry, AFloodOfCountsNeedsNoNewProofAfterABurstOfPackets) {
  for (const char* const tracked : {kVictim, "192.0.2.0/24"}) {
    for (const Duration period : {1s, 10s}) {
      const std::set<Duration> times = times_convicted(tracked, period, between(10s, 12s, 100), between(0s, 25s, 1.5));
      for (Duration at = 9s; at <= 25s; at += 100ms) {
        ASSERT_TRUE(times.contains(at)) << tracked << " at " << at / 1ms << " ms";
      }
      const std::set<Duration> alone = times_convicted(tracked, period, between(0s, 0s, 0), between(0s, 25s, 1.5));
      ASSERT_THAT(alone, Not(IsEmpty()));
      EXPECT_LE(*times.rbegin(), *alone.rbegin() + (Allowance{.period = period}.grain())) << tracked;
    }
  }
}

TEST(Inquiry, CountsAreProvedAfterAFarLargerFloodOfPackets) {
  const std::set<Duration> times = times_convicted(kVictim, 1s, between(0s, 2s, 100), between(1s, 30s, 3));
  for (Duration at = 3200ms; at < 30s; at += 100ms) {
    ASSERT_TRUE(times.contains(at)) << at / 1ms << " ms";
  }
}

TEST(Inquiry, SeldomReportsProveOnlyWhatTheirWholeSpansShow) {
  for (const Duration every : {3s, 10s, 60s}) {
    for (const auto& [times, reports] : {std::pair(10.0, 1), {2.0, 1}, {1.15, 4}, {0.99, 0}}) {
      Inquiry inquiry(Prefix::parse(kVictim), {{kHighLimit, 1s}, 20ms, true}, {.started = kZero});
      int needed = 0;
      for (int report = 1; report <= 12 && needed == 0; ++report) {
        const Time now = kZero + every * report;
        inquiry.count(
            {now - every, now,
             SampledLoad::exactly(times * kHighLimit.packets_per_s * std::chrono::duration<double>(every).count(), 0)});
        needed = inquiry.judge({now, now, 2048}).empty() ? 0 : report;
        const Inquiry::Look before_next{now + every - 1ms, now + every - 1ms, 2048};
        inquiry.judge(before_next);
        inquiry.make_room(before_next);
        EXPECT_EQ(inquiry.is_calm(), times < 1);
      }
      EXPECT_LE(needed, reports) << times;
      EXPECT_EQ(needed > 0, reports > 0) << times;
    }
  }
}

TEST(SampledTraffic, BytesThatAreOnlyClaimedDoNotPassForCountsWithNoPackets) {
  for (const std::uint32_t claimed : {0U, 9000U}) {
    PacketSampler sampler;
    sampler.offer({.kind = Packet::Kind::kIp,
                   .ip_bytes = 100 + claimed,
                   .destination = Address::ipv4(0xC000'0207),
                   .claimed_bytes = claimed},
                  1);
    sampler.end_tick(kZero, kZero);
    const Time now = kZero + kTick;
    const SampledTraffic sampled = sent_by(sampler, now);
    EXPECT_EQ(sampled.shares.at(0).span.load.bits.sum, 800);
    EXPECT_EQ(sampled.has_claims, claimed != 0);
    EXPECT_FALSE(sampled.has_gap);
  }
}

TEST(SampledTraffic, SamplesWithNoTimeProveNothing) {
  PacketSampler sampler;
  sampler.backdate(Time{});
  sampler.offer({.kind = Packet::Kind::kIp, .ip_bytes = 100}, 256);
  sampler.end_tick(kZero, kZero);
  const SampledTraffic sampled = sent_by(sampler, kZero);
  EXPECT_THAT(sampled.shares, IsEmpty());
  EXPECT_TRUE(sampled.has_gap);
}

TEST(Inquiry, AProofRestsOnTheNewestTrafficThatSuffices) {
  Scene scene;
  scene.flows = {{7, 7, 20'000, 0s, 6s}};
  scene.run(10ms, 6s);
  EXPECT_THAT(scene.banned.at(kVictim).verdict.proved_from - kZero,
              testing::AllOf(testing::Gt(4s), testing::Lt(5500ms)));
}

TEST(FilterChoice, ARuleGoesOnceTheFloodHasLastedForALingerWithoutItsKind) {
  Scene scene;
  scene.config.exabgp.flowspec = true;
  scene.config.linger = 2s;
  Duration start{};
  for (const std::uint16_t port : {19, 123, 389, 1900, 11'211}) {
    scene.flows.push_back({7, 7, 30'000, start, start + 3s});
    scene.flows.back().kind.source_port = port;
    start += 3s;
  }
  scene.run(10ms, start);
  EXPECT_THAT(scene.banned.at(kVictim).verdict.filters, ElementsAre(TrafficKind{17, 11'211}));
}

TEST(FilterChoice, ItBeginsAnewAfterAnExemption) {
  for (const bool is_unbanned : {false, true}) {
    Scene scene;
    scene.config.exabgp.flowspec = true;
    scene.exempt_until = is_unbanned ? kZero + 4s : Time::min();
    for (const std::uint16_t port : {19, 123, 389, 1900, 11'211}) {
      scene.flows.push_back({7, 7, 30'000, 0s, port == 123 ? 6s : 3s});
      scene.flows.back().kind.source_port = port;
    }
    scene.run(10ms, 6s);
    const TrafficKind rule = is_unbanned ? TrafficKind{17, 123} : TrafficKind{17};
    EXPECT_THAT(scene.banned.at(kVictim).verdict.filters, ElementsAre(rule));
  }
}

TEST(Verdict, ABanMustLieWhollyInTrackedPrefixes) {
  const auto why = [](const char* banned, std::initializer_list<const char*> texts) {
    std::vector<Prefix> tracked;
    std::ranges::transform(texts, std::back_inserter(tracked), Prefix::parse);
    const PrefixTable table{PrefixList(tracked)};
    return why_never_banned(Prefix::parse(banned), {}, {}, table).value_or("");
  };
  EXPECT_EQ(why("192.0.2.7", {"192.0.2.0/28"}), "");
  EXPECT_EQ(why("192.0.2.0/24", {"192.0.2.0/25", "192.0.2.0/26", "192.0.2.128/26", "192.0.2.192/26"}), "");
  EXPECT_THAT(why("192.0.2.0/24", {"192.0.2.0/28"}), HasSubstr("in no tracked prefix"));
  EXPECT_THAT(why("192.0.2.0/24", {"192.0.2.0/25", "192.0.2.0/26", "192.0.2.64/26"}),
              HasSubstr("in no tracked prefix"));
  EXPECT_THAT(why("203.0.113.7", {"0.0.0.0/0", "10.0.0.0/24"}), HasSubstr("only the default route"));
  EXPECT_EQ(why("10.0.0.7", {"0.0.0.0/0", "10.0.0.0/24"}), "");
  EXPECT_THAT(why("2001:db8::/48", {"2001:db8::/64"}), HasSubstr("in no tracked prefix"));
}

}  // namespace
}  // namespace tallycast::detector
