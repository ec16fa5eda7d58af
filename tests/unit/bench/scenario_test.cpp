#include "bench/workload/scenario.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "bench/run/folders.hpp"
#include "bench/workload/floods.hpp"
#include "bench/workload/roles.hpp"

#include "bench/run/plan.hpp"
#include "unit/bench/small_scenario.hpp"

namespace tallycast::bench {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kSmallest = R"(seconds = 10
[traffic]
prefixes_per_tick = 1000
total_gbps = 1
[detect]
threshold_gbps = 2
[cluster]
replicas = 4
prefixes = 5_000
)";

Scenario load(std::string_view more, std::string_view start = kSmallest) {
  const RunFolder folder(testing::TempDir(), false);
  std::ofstream(folder.path() / "test.toml") << start << more;
  return load_scenario(folder.path() / "test.toml");
}

TEST(Scenario, EveryShippedOneCanBePlanned) {
  std::size_t count = 0;
  for (const auto& file : std::filesystem::directory_iterator(TALLYCAST_SOURCE_DIR "/scenarios")) {
    Scenario scenario = load_scenario(file.path());
    scenario.cluster.leaves = scenario.cluster.leaves.value_or(2);
    scenario.cluster.aggregators = scenario.cluster.aggregators.value_or(3);
    EXPECT_EQ(scenario.name, file.path().stem());
    EXPECT_EQ(plan_attacks(scenario, Traffic(scenario)).empty(), scenario.floods.empty());
    EXPECT_GE(plan_faults(scenario).size(), scenario.faults.size());
    ++count;
  }
  EXPECT_GE(count, 20);
}

TEST(Scenario, FillsInDefaults) {
  const Scenario scenario = load("");
  EXPECT_EQ(scenario.name, "test");
  EXPECT_EQ(scenario.ticks(), 1000);
  EXPECT_EQ(scenario.cluster.subscribers, 4);
  EXPECT_EQ(scenario.cluster.topics, 2);
  EXPECT_EQ(scenario.cluster.leaves, std::nullopt);
  EXPECT_EQ(scenario.detect.window, 20ms);
}

TEST(Scenario, ReadsTheNetworkFaultsAndExpectations) {
  const Scenario scenario = load(R"([network]
loss = 0.01
loss_burst = 4
delay_ms = 0.2
jitter_ms = 1
[[fault]]
at_s = 2
do = "kill"
role = "witness"
for_s = 0.5
disk = "old"
[[fault]]
at_s = 3
do = "mute"
role = "all"
[expect]
flag_p99_ms = 25
fresh_share_min = 0.999
)");
  EXPECT_EQ(scenario.network.loss_burst, 4);
  EXPECT_EQ(scenario.network.delay, 200us);
  EXPECT_EQ(scenario.network.jitter, 1ms);
  EXPECT_THAT(scenario.faults,
              testing::ElementsAre(testing::FieldsAre(2s, Harm::kKill, Role::kWitness, 1, 500ms, Disk::kOld,
                                                      std::nullopt, 0, std::nullopt, false, 0, 0s),
                                   testing::FieldsAre(3s, Harm::kMute, std::nullopt, 1, std::nullopt, Disk::kKept,
                                                      std::nullopt, 0, std::nullopt, false, 0, 0s)));
  EXPECT_THAT(scenario.expect, testing::ElementsAre(testing::FieldsAre("flag_p99_ms", true, 25),
                                                    testing::FieldsAre("fresh_share", false, 0.999)));
}

TEST(Scenario, ASprayAddsOnePacketToDistinctPrefixesAtSomeIngresses) {
  Traffic calm(load(""));
  Traffic sprayed(load("[[spray]]\nat_s = 1\nseconds = 2\nevery_s = 4\ningresses = 3\nprefixes_per_tick = 700"));
  for (const auto& [tick, ingresses] : {std::pair(99, 0), {100, 3}, {299, 3}, {300, 0}, {500, 3}, {900, 0}}) {
    std::size_t prefixes = 0;
    for (std::uint16_t replica = 0; replica < 4; ++replica) {
      std::set<Key> keys;
      for (const Entry& entry : sprayed.draw(replica, tick).subspan(calm.draw(replica, tick).size())) {
        EXPECT_EQ(entry.counts, (Counts{64, 1}));
        keys.insert(entry.key);
      }
      prefixes += keys.size();
    }
    EXPECT_EQ(prefixes, 700 * ingresses) << tick;
  }
}

TEST(Scenario, WaitsForRestAsLongAsItsExpectationsAllow) {
  EXPECT_EQ(rest_limit(load("[expect]\ndrain_ms_max = 3000")), 20s);
  EXPECT_EQ(rest_limit(load("[expect]\ndrain_ms_max = 60_000\nconverge_ms_max = 1000")), 66s);
}

TEST(Scenario, ARateIsAcceptedOnAnyFault) {
  const Scenario scenario = load(R"([[fault]]
at_s = 1
do = "throttle"
role = "witness"
datagrams_per_s = 25_000
[[fault]]
at_s = 2
do = "kill"
role = "switch"
datagrams_per_s = 200_000
)");
  const std::vector<Fault> faults = plan_faults(scenario);
  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0].harm, Harm::kThrottle);
  EXPECT_EQ(faults[0].datagrams_per_s, 25'000);
  EXPECT_EQ(faults[1].harm, Harm::kKill);
}

TEST(Scenario, OnlyLinksWithinTheCoreHaveNoDelay) {
  using testing::ElementsAre;
  const Scenario apart = load("");
  EXPECT_THAT(impairment_of(apart, {Role::kSwitch, 0}).beside, ElementsAre(Role::kSwitch, Role::kAggregator));
  EXPECT_THAT(impairment_of(apart, {Role::kWitness, 0}).beside, ElementsAre());
  const Scenario beside = load("[network]\nwitnesses_beside_switches = true");
  EXPECT_THAT(impairment_of(beside, {Role::kWitness, 0}).beside, testing::Contains(Role::kAggregator));
  EXPECT_THAT(impairment_of(beside, {Role::kReplica, 0}).beside, ElementsAre());
}

TEST(Scenario, RefusesMistakesByLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"replica = 3", ":10: cluster.replica is not a known key"},
      {"subscribers = 5", ":10: cluster.subscribers must be from 0 to 4"},
      {"topics = 0", "cluster.topics must be from 1 to 5000"},
      {"switches = 1.5", "cluster.switches must be a whole number"},
      {"[netwrok]", "netwrok is not a known key"},
      {"[network]\nloss = 1.5", ":11: network.loss must be from 0 to 1"},
      {"[network]\nloss = nan", "network.loss must be a number"},
      {"[flood]", "each headed [[flood]]"},
      {"[[flood]]\nat_s = 1\nseconds = 1", "flood.times_threshold is missing"},
      {"[[flood]]\nat_s = 1\nsecond = 1", "flood.second is not a known key"},
      {"[[flood]]\nevery_s = 0", "flood.every_s must be from 0.001"},
      {"[[fault]]\ndo = \"melt\"", "fault.do must be one of \"kill\""},
      {"[[fault]]\nrole = \"witness\"\ncount = 4", "fault.count must be from 1 to 3"},
      {"[[fault]]\nat_s = 1\ndo = \"throttle\"\nrole = \"all\"", "fault.datagrams_per_s is missing"},
      {"[[fault]]\ndatagrams_per_s = 0", "fault.datagrams_per_s must be from 1 to"},
      {"leaves = 0\n[[fault]]\nrole = \"leaf\"", "but cluster.leaves is 0"},
      {"aggregators = 0\n[[fault]]\nrole = \"aggregator\"", "but cluster.aggregators is 0"},
      {"shards = 0", "cluster.shards must be from 1 to"},
      {"[[spray]]\nat_s = 1\nseconds = 1", "spray.prefixes_per_tick is missing"},
      {"[[spray]]\nprefixes_per_tick = 5001", "spray.prefixes_per_tick must be from 1 to 5000"},
      {"[expect]\nfresh_share = 1", "expect.fresh_share is not a known key"},
      {"[expect]\nspeed_max = 1", "expect.speed_max is not a known key"},
      {"= 3", "test.toml:10: "}};
  for (const auto& mistake : cases) {
    EXPECT_THAT([&] { load(mistake.first); }, ThrowsMessage<Error>(HasSubstr(mistake.second)));
  }
  EXPECT_THAT([] { load("", ""); }, ThrowsMessage<Error>(HasSubstr("seconds is missing")));
}

TEST(Brief, AddsAggregatorsToMeterForMoreThan64SubscribersThatTakeUpdates) {
  Scenario scenario = small_scenario();
  scenario.cluster.aggregators = 0;
  scenario.cluster.replicas = 65;
  scenario.cluster.subscribers = 64;
  EXPECT_FALSE(make_brief(scenario, {}).scenario.cluster.has_aggregators());
  scenario.cluster.subscribers = 65;
  const ClusterShape cluster = make_brief(scenario, {}).scenario.cluster;
  EXPECT_TRUE(cluster.has_aggregators() && cluster.meters_added && !cluster.takes_sums());
}

TEST(ClockOffsets, FillTheirRangeAndStayTheSameForANode) {
  const Scenario scenario = small_scenario();
  std::vector<double> offsets_ms(400);
  for (std::uint16_t id = 0; id < 400; ++id) {
    offsets_ms[id] = to_ms(clock_offset_of(scenario, {Role::kReplica, id}));
  }
  EXPECT_NEAR(std::ranges::min(offsets_ms), -0.49, 0.01);
  EXPECT_NEAR(std::ranges::max(offsets_ms), 0.49, 0.01);
  EXPECT_EQ(to_ms(clock_offset_of(scenario, {Role::kReplica, 7})), offsets_ms[7]);
}

}  // namespace
}  // namespace tallycast::bench
