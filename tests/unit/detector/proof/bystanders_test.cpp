// One host's flood costs its neighbours nothing, and costs that host no more than its rules say.
#include <gmock/gmock.h>

#include "unit/detector/attacks/scene.hpp"

namespace tallycast::detector {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

constexpr ParsedFields kDns{17, 0, 0, 53};

void limit_host(Scene& scene, double packets_per_s) {
  scene.policy.targets.add({.rule = {"own", {.packets_per_s = packets_per_s}}}, {Prefix::parse(kVictim)});
  scene.policy.targets.resolve(scene.policy.groups, {});
}

std::string story_of(const Scene& scene) {
  std::string text = fmt::format(": {} ingresses, 1 in {}, hold {} ms, batch {} ms, round trip {} ms, pause {}-{} ms",
                                 scene.ingresses, scene.sampling, scene.hold / 1ms, scene.batch / 1ms,
                                 scene.round_trip / 1ms, scene.pause.first / 1ms, scene.pause.second / 1ms);
  for (const Flow& flow : scene.flows) {
    text += fmt::format("; {} pps to {} at {}-{} ms", flow.per_s, flow.first, flow.begin / 1ms, flow.end / 1ms);
  }
  for (const auto& [name, ban] : scene.banned) {
    text += fmt::format("; {} banned at {} ms", name, ban.at / 1ms);
  }
  return text;
}

TEST(Bystanders, SampledHostsJustOverTheLimitAreBannedAlone) {
  for (unsigned seed = 0; seed < 12; ++seed) {
    Scene scene(seed);
    scene.ingresses = 1;
    scene.sampling = 1000;
    scene.hold = seed % 2 == 0 ? 1s : 0s;
    scene.policy = {.limit = kHighLimit};
    const unsigned hosts = seed < 8 ? 1 : 20;
    scene.flows = {{128, 255, 80e3, 0s, 30s}, {1, hosts, 120e3 * hosts, 3s, 25s}};
    scene.run(3s, 30s);
    EXPECT_THAT(scene.names(), Each(EndsWith("/32"))) << seed;
  }
}

TEST(Bystanders, ABurstThatIsTooSmallToBanItsHostBansNobody) {
  Scene scene;
  scene.policy = {.limit = {.packets_per_s = 1000}};
  scene.flows = {{128, 255, 600, 0s, 6s}, {7, 7, 3000, 2s, 2230ms}};
  scene.run(2010ms, 6s);
  EXPECT_THAT(scene.names(), IsEmpty());
}

/// 192.0.2.0/28 is flooded from 21 s on, and each of ten neighbours has a record of its last 20 s.
std::vector<std::string> bans_beside_flows(std::uint64_t packets, Duration reported, BanUnit unit) {
  Scene scene;
  scene.policy = {.limit = {.packets_per_s = 1000}, .ban_unit = unit};
  scene.flows = {{0, 15, 5000, 21s, 26s}};
  for (std::uint32_t host = 200; host < 210; ++host) {
    scene.flow_records.emplace(reported, flow_record(packets, reported - 20s, reported, {}, host));
  }
  scene.run(21'010ms, 26s);
  return scene.names();
}

TEST(Units, NoMixOfFlowsAndPacketsChangesWhatIsBanned) {
  for (const auto& [packets, reported] : {std::pair(200, 20'900ms), {200, 24s}, {10'000, 24s}}) {
    EXPECT_THAT(bans_beside_flows(packets, reported, BanUnit::kHost), IsEmpty());
    EXPECT_THAT(bans_beside_flows(packets, reported, BanUnit::kPrefix), ElementsAre("192.0.2.0/24"));
  }
}

// Three hosts have half the limit each, in one flow each.
TEST(Units, APrefixIsBannedByTheFirstRecordsOfAFewLargeFlows) {
  for (const Duration timeout : {5s, 60s}) {
    Scene scene;
    scene.policy.ban_unit = BanUnit::kPrefix;
    for (const std::uint32_t host : {1, 2, 3}) {
      scene.flow_records.emplace(timeout, flow_record(5000 * (timeout / 1s), 0s, timeout, {}, host));
    }
    scene.run(timeout, timeout + 200ms);
    EXPECT_THAT(scene.names(), ElementsAre("192.0.2.0/24"));
  }
}

// The hosts are over the limit together, or one is so alone. Their neighbour's records have another length.
TEST(Units, UnevenRecordsBanNoNeighbour) {
  struct Host {
    std::uint32_t host;
    unsigned per_s;
    Duration timeout;
  };
  const std::vector<Host> spread{{1, 5280, 2s}, {2, 5280, 2s}, {3, 5280, 2s}, {200, 1410, 8s}};
  for (const std::vector<Host>& hosts : {spread, {{7, 12'000, 8s}, {200, 8000, 1s}}}) {
    Scene scene;
    for (const auto& [host, per_s, timeout] : hosts) {
      for (Duration end = timeout; end < 40s; end += timeout) {
        scene.flow_records.emplace(end, flow_record(per_s * (timeout / 1s), end - timeout, end, {}, host));
      }
    }
    scene.run(2s, 40s);
    EXPECT_EQ(scene.names(), std::vector<std::string>(hosts.size() == 2 ? 1 : 0, kVictim));
  }
}

TEST(Bystanders, ALateLookAtAFloodThatIsOverBansNoNeighbour) {
  for (const double clients : {0, 100}) {
    Scene scene;
    scene.policy = {.limit = {.packets_per_s = 1000}};
    scene.flows = {{128, 255, 850, 0s, 8s}, {7, 7, clients, 0s, 8s}, {7, 7, 3000, 3s, 3450ms}};
    scene.pause = {3100ms, 5100ms};
    scene.run(3010ms, 8s);
    EXPECT_THAT(scene.names(), Each(kVictim));
  }
}

TEST(Bystanders, AnIngressThatDoesNotAnswerDoesNotMakeAVictimSeemLight) {
  Scene scene;
  scene.ingresses = 2;
  scene.blocked = 1;
  scene.policy = {.limit = {.packets_per_s = 1000}};
  scene.flows = {{128, 255, 900, 0s, 5s}, {7, 7, 1700, 1s, 5s}};
  scene.run(1s, 5s);
  EXPECT_THAT(scene.names(), IsEmpty());
}

TEST(Bystanders, AHostThatPassesOnlyItsOwnLimitIsBannedAlone) {
  Scene scene;
  scene.policy = {.limit = {.packets_per_s = 1000}};
  limit_host(scene, 500);
  scene.flows = {{128, 255, 700, 0s, 4s}, {7, 7, 800, 1s, 4s}};
  scene.run(1s, 4s);
  EXPECT_THAT(scene.names(), ElementsAre(kVictim));
}

TEST(Bystanders, RandomFloodsOnAFewHostsNeverBanAnother) {
  const auto first_seed = static_cast<unsigned>(GTEST_FLAG_GET(random_seed)) * 40;
  for (unsigned seed = first_seed; seed < first_seed + 40; ++seed) {
    std::mt19937 random(seed);
    const auto one_of = [&](auto... choices) { return std::array{choices...}.at(random() % sizeof...(choices)); };
    Scene scene(seed);
    scene.policy = {.limit = {.packets_per_s = 1000}};
    scene.ingresses = one_of(1, 3);
    scene.sampling = one_of(1, 1, 2, 10, 40);
    scene.hold = scene.sampling == 1 ? 0s : one_of(0s, 1s);
    scene.batch = scene.sampling == 1 ? kTick : one_of(10ms, 10ms, 500ms);
    scene.round_trip = one_of(1ms, 1ms, 80ms);
    scene.pause.first = kTick * (random() % 800);
    scene.pause.second = scene.pause.first + one_of(0s, 2s);
    scene.flows = {{one_of(0U, 128U), 255, one_of(500.0, 700.0, 900.0), 0s, 14s}};
    for (unsigned flood = random() % 4; flood < 4; ++flood) {
      const unsigned host = one_of(7, 7, 8, 9);
      const Duration begin = 2s + kTick * (random() % 500);
      scene.flows.push_back(
          {host, host, one_of(1200.0, 2000.0, 9000.0), begin, begin + one_of(100ms, 400ms, 900ms, 4000ms)});
    }
    scene.run(2s, 14s);
    EXPECT_THAT(scene.names(), Each(EndsWith("/32"))) << seed << story_of(scene);
  }
}

TEST(Units, TwoSteadyHostsThatPassTheLimitOnlyTogetherGetTheirPrefixBanned) {
  for (const auto& [sampling, hold] : {std::pair(1, 0s), {10, 0s}, {10, 1s}}) {
    Scene scene;
    scene.sampling = sampling;
    scene.hold = hold;
    scene.policy = {.limit = {.packets_per_s = 1000}, .ban_unit = BanUnit::kPrefix};
    scene.flows = {{6, 6, 700, 0s, 20s}, {7, 7, 700, 0s, 20s}};
    scene.run(10ms, sampling == 1 ? 2500ms : 20s);
    EXPECT_THAT(scene.names(), ElementsAre("192.0.2.0/24")) << sampling;
  }
}

TEST(Units, APrefixAtItsLimitIsNotBannedBySamplingNoise) {
  for (const std::uint32_t sampling : {512, 65'536}) {
    Scene scene(sampling);
    scene.sampling = sampling;
    scene.policy = {.limit = kHighLimit, .ban_unit = BanUnit::kPrefix};
    scene.flows = {{0, 255, 100'000, 0s, 30s}};
    scene.run(1s, 30s);
    EXPECT_THAT(scene.names(), IsEmpty()) << sampling;
  }
}

TEST(Units, APrefixGetsTheFilterOfItsFlood) {
  Scene scene;
  scene.policy.ban_unit = BanUnit::kPrefix;
  scene.config.exabgp.flowspec = true;
  scene.flows = {{0, 255, 5000, 0s, 2s, kHttps}, {0, 255, 40'000, 1s, 2s}};
  scene.run(1s, 2s);
  EXPECT_THAT(scene.banned.at("192.0.2.0/24").verdict.filters, ElementsAre(TrafficKind{17, 123}));
}

TEST(Readings, ABurstTooSmallForAProofExtendsABanAndStartsNone) {
  for (const bool is_banned : {false, true}) {
    Scene scene;
    scene.config.linger = 10s;
    scene.flows = {{7, 7, 30'000, 0s, is_banned ? 1s : 0s}, {7, 7, 30'000, 9s, 9200ms}, {7, 7, 9000, 10s, 22s}};
    scene.run(10ms, 22s);
    ASSERT_EQ(scene.banned.size(), is_banned ? 1U : 0U);
    for (const auto& [name, ban] : scene.banned) {
      EXPECT_EQ(ban.times, 1);
      EXPECT_THAT(ban.lifted, testing::Optional(testing::AllOf(testing::Gt(19s), testing::Lt(19'600ms))));
    }
  }
}

TEST(OwnTerms, TheUsualTrafficOfAHostWithAHighLimitGetsNoFilterAndRenewsNoBan) {
  Scene scene;
  scene.config.exabgp.flowspec = true;
  scene.config.linger = 1s;
  scene.policy.limit = {.bits_per_s = 5e6, .packets_per_s = 500};
  limit_host(scene, 900'000);
  scene.flows = {{7, 7, 2000, 0s, 8s, kDns, 60}, {7, 7, 1500, 2s, 4s, kNtp, 1400}};
  scene.run(10ms, 8s);
  const Scene::Banned& ban = scene.banned.at(kVictim);
  EXPECT_GT(ban.at, 2s);
  EXPECT_THAT(ban.verdict.filters, ElementsAre(TrafficKind{17, 123}));
  EXPECT_THAT(ban.lifted, testing::Optional(testing::Lt(5500ms)));
}

TEST(OwnTerms, AGroupInsideATrackedPrefixGetsItsFilters) {
  Scene scene;
  scene.policy.groups = {{.name = "g", .prefixes = {Prefix::parse("192.0.2.0/28")}, .response = "flowspec"}};
  scene.flows = {{7, 7, 40'000, 0s, 1s}};
  scene.run(10ms, 1s);
  EXPECT_THAT(scene.banned.at(kVictim).verdict.filters, ElementsAre(TrafficKind{17, 123}));
}

TEST(OwnTerms, AVictimWhosePacketsAreYetToComeWaitsForItsFilter) {
  Scene scene;
  scene.ingresses = 1;
  scene.samples = 32;
  scene.config.exabgp.flowspec = true;
  scene.policy.limit = {.packets_per_s = 5};
  scene.flows = {{0, 249, 250 * 20, 0s, 10s}};
  scene.run(10ms, 10s);
  EXPECT_EQ(scene.banned.size(), 250U);
  for (const auto& [name, ban] : scene.banned) {
    ASSERT_THAT(ban.verdict.filters, ElementsAre(TrafficKind{17, 123})) << name;
  }
}

TEST(OwnTerms, CountsWithNoPacketsAreHeldToTheHostsOwnLimit) {
  for (const double per_s : {1500, 50'000}) {
    Scene scene;
    const Prefix host = Prefix::parse(kVictim);
    scene.table = PrefixTable(PrefixList(std::vector{host}));
    scene.policy.limit = {.packets_per_s = 1000};
    limit_host(scene, 2000);
    scene.published_per_s = per_s;
    scene.run(10ms, 3s);
    EXPECT_EQ(scene.banned.size(), per_s > 2000 ? 1U : 0U);
  }
}

TEST(OwnTerms, TheProofUnderALongWindowReachesBackAsFarAsItsAlertAtABusyIngress) {
  Scene scene;
  scene.ingresses = 1;
  scene.window = 20s;
  scene.policy.limit = {.packets_per_s = 1000};
  scene.flows = {{16, 255, 15'000, 0s, 16s}, {7, 7, 2000, 0s, 15s}, {8, 8, 900, 0s, 16s}};
  scene.run(10s, 16s);
  EXPECT_THAT(scene.names(), ElementsAre(kVictim));
}

}  // namespace
}  // namespace tallycast::detector
