#include "bench/workload/scenario.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "bench/run/folders.hpp"
#include "bench/workload/floods.hpp"
#include "bench/workload/roles.hpp"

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
    const Scenario scenario = load_scenario(file.path());
    EXPECT_EQ(scenario.name, file.path().stem());
    EXPECT_EQ(plan_attacks(scenario, Traffic(scenario)).empty(), scenario.floods.empty());
    EXPECT_GE(plan_faults(scenario).size(), scenario.faults.size());
    ++count;
  }
  EXPECT_GE(count, 12);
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
              testing::ElementsAre(
                  testing::FieldsAre(2s, Harm::kKill, Role::kWitness, 1, 500ms, Disk::kOld, std::nullopt),
                  testing::FieldsAre(3s, Harm::kMute, std::nullopt, 1, std::nullopt, Disk::kKept, std::nullopt)));
  EXPECT_THAT(scenario.expect, testing::ElementsAre(testing::FieldsAre("flag_p99_ms", true, 25),
                                                    testing::FieldsAre("fresh_share", false, 0.999)));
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
      {"leaves = 0\n[[fault]]\nrole = \"leaf\"", "but cluster.leaves is 0"},
      {"[expect]\nfresh_share = 1", "expect.fresh_share is not a known key"},
      {"[expect]\nspeed_max = 1", "expect.speed_max is not a known key"},
      {"= 3", "test.toml:10: "}};
  for (const auto& mistake : cases) {
    EXPECT_THAT([&] { load(mistake.first); }, ThrowsMessage<Error>(HasSubstr(mistake.second)));
  }
  EXPECT_THAT([] { load("", ""); }, ThrowsMessage<Error>(HasSubstr("seconds is missing")));
}

}  // namespace
}  // namespace tallycast::bench
