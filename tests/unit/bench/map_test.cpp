// Scenarios with regions: their files, their places and paths, and the judge's verdict on spoilt runs.
#include <gmock/gmock.h>

#include <fstream>

#include "bench/run/folders.hpp"
#include "bench/workload/atlas.hpp"
#include "unit/bench/judge_fixture.hpp"

namespace tallycast::bench {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

constexpr std::string_view kTwoRegions = R"(seconds = 10
[traffic]
prefixes_per_tick = 10
total_gbps = 1
[detect]
threshold_gbps = 2
[cluster]
replicas = 5
prefixes = 5_000
[[region]]
name = "west"
replicas = 3
switches = 1
aggregators = 1
witnesses = 2
delay_ms = 10
[[region]]
name = "east"
replicas = 2
switches = 1
witnesses = 1
delay_ms = 4
)";
constexpr std::string_view kPath = "[[path]]\nbetween = [\"east\", \"west\"]\nrtt_ms = 100\nloss = 0.01\n";
constexpr NodeId kWestSwitch{Role::kSwitch, 0};
constexpr NodeId kEastSwitch{Role::kSwitch, 1};

Scenario load_map(std::string_view more) {
  const RunFolder folder(testing::TempDir(), false);
  std::ofstream(folder.path() / "test.toml") << kTwoRegions << kPath << more;
  return load_scenario(folder.path() / "test.toml");
}

/// From the nearest to the core.
std::vector<NodeId> replicas_in(const Scenario& scenario, std::uint8_t region) {
  std::vector<NodeId> replicas;
  const Pool pool = pool_of(scenario, {region});
  for (const std::uint16_t id : *pool) {
    replicas.push_back({Role::kReplica, id});
  }
  std::ranges::sort(replicas, {}, [&](NodeId node) { return place_of(scenario, node).to_core; });
  return replicas;
}

TEST(Map, ADelayIsEachNodesToItsCoreAndHalfOfThePath) {
  const Scenario scenario = load_map("");
  const Atlas atlas(scenario);
  const std::vector<NodeId> west = replicas_in(scenario, 0);
  const std::vector<NodeId> east = replicas_in(scenario, 1);
  ASSERT_THAT(west, SizeIs(3));
  EXPECT_EQ(atlas.delay(west[0], kWestSwitch), 0ms);
  EXPECT_EQ(atlas.delay(west[1], west[2]), 15ms);
  EXPECT_EQ(atlas.delay(west[2], east[1]), 64ms);
  EXPECT_EQ(atlas.delay({Role::kWitness, 1}, {Role::kWitness, 2}), 50ms);
  EXPECT_EQ(atlas.longest(), 64ms);
  EXPECT_EQ(atlas.way(kWestSwitch, east[0], 0s).loss, 0.01);
  EXPECT_EQ(atlas.way(kWestSwitch, west[2], 0s).loss, 0);
}

TEST(Map, ACutLosesWhatIsInFlightAndALengtheningHoldsOneWay) {
  const Atlas atlas(load_map(R"([[fault]]
at_s = 1
do = "cut"
region = "east"
for_s = 1
[[fault]]
at_s = 3
do = "lengthen"
from = "west"
to = "east"
by_ms = 30
for_s = 1)"));
  const auto loss = [&](Duration sent) { return atlas.way(kWestSwitch, kEastSwitch, sent).loss; };
  EXPECT_THAT((std::array{loss(949ms), loss(951ms), loss(1999ms), loss(2s)}), ElementsAre(0.01, 1, 1, 0.01));
  EXPECT_EQ(atlas.way(kEastSwitch, kWestSwitch, 1500ms).loss, 1);
  EXPECT_EQ(atlas.way(kEastSwitch, {Role::kWitness, 2}, 1500ms).loss, 0);
  EXPECT_EQ(atlas.way(kWestSwitch, kEastSwitch, 3500ms).delay, 80ms);
  EXPECT_EQ(atlas.way(kEastSwitch, kWestSwitch, 3500ms).delay, 50ms);
  EXPECT_EQ(atlas.way(kWestSwitch, kEastSwitch, 4s).delay, 50ms);
  EXPECT_FALSE(atlas.is_stranded(kEastSwitch));
}

TEST(Map, ACutForGoodStrandsTheSideWithoutTwoWitnesses) {
  const Atlas atlas(load_map("[[fault]]\nat_s = 1\ndo = \"cut\"\nregion = \"west\""));
  EXPECT_TRUE(atlas.is_stranded(kEastSwitch));
  EXPECT_FALSE(atlas.is_stranded(kWestSwitch));
}

TEST(Map, FloodsSpraysAndFaultsKeepToTheirRegions) {
  const Scenario scenario = load_map(R"([[flood]]
at_s = 1
seconds = 1
every_s = 1
ingresses = 2
times_threshold = 2
regions = ["west"]
[[spray]]
at_s = 1
seconds = 1
prefixes_per_tick = 7
regions = ["east"]
[[fault]]
at_s = 1
do = "kill"
role = "core"
region = "west"
[[fault]]
at_s = 2
do = "pause"
role = "replica"
region = "east"
for_s = 0.5
every_s = 1)");
  const Traffic traffic(scenario);
  const std::vector<NodeId> west = replicas_in(scenario, 0);
  const std::vector<NodeId> east = replicas_in(scenario, 1);
  for (const Attack& attack : plan_attacks(scenario, traffic)) {
    const auto enters = [&](NodeId node) { return attack.enters_by(node.id); };
    EXPECT_EQ(std::ranges::count_if(west, enters), 2);
    EXPECT_EQ(std::ranges::count_if(east, enters), 0);
  }
  EXPECT_EQ(traffic.sprayed_entries(east[0].id), 700);
  EXPECT_EQ(traffic.sprayed_entries(west[0].id), 0);
  const std::vector<Fault> faults = plan_faults(scenario);
  EXPECT_THAT(faults.at(0).nodes, ElementsAre(kWestSwitch, NodeId{Role::kWitness, 0}, NodeId{Role::kWitness, 1},
                                              NodeId{Role::kAggregator, 0}));
  EXPECT_NE(faults.at(1).nodes, faults.at(2).nodes);
  for (const Fault& fault : std::span(faults).subspan(1)) {
    EXPECT_THAT(fault.nodes, Each(testing::AnyOfArray(east)));
  }
}

TEST(Map, RefusesMistakesByCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {std::string(kPath), "path.between must name two regions that no other path joins"},
      {"[[region]]\nname = \"east\"", "region.name must differ"},
      {"[[region]]\nname = \"north\"", "needs a [[path]] for every pair"},
      {"[[flood]]\nregions = [\"north\"]", "flood.regions names \"north\", which is no [[region]]"},
      {"[[flood]]\nregions = [\"east\"]\ningresses = 3", "flood.ingresses must be from 1 to 2"},
      {"[[fault]]\nat_s = 1\ndo = \"cut\"", "fault.region is missing"},
      {"[[fault]]\ndo = \"cut\"\nrole = \"all\"", "fault.role is not a known key"},
      {"[[fault]]\nrole = \"aggregator\"\nregion = \"east\"", "fault.region has no node of that role"},
      {"[[fault]]\nat_s = 1\ndo = \"lengthen\"\nfrom = \"east\"\nto = \"east\"\nby_ms = 1", "must be another region"}};
  for (const auto& mistake : cases) {
    EXPECT_THAT([&] { load_map(mistake.first); }, ThrowsMessage<Error>(HasSubstr(mistake.second)));
  }
  constexpr std::string_view kThird = R"([[region]]
name = "north"
witnesses = 1
[[path]]
between = ["north", "west"]
rtt_ms = 1
[[path]]
between = ["north", "east"]
rtt_ms = 1)";
  EXPECT_THAT([&] { load_map(kThird); }, ThrowsMessage<Error>(HasSubstr("must add up to 5 replicas")));
}

/// Two regions of two replicas, 10 ms from end to end and 50 ms apart. The flood is from 500 to 600 ms.
class JudgeOnMap : public JudgeTest {
 protected:
  JudgeOnMap() {
    Scenario& scenario = brief.scenario;
    scenario.regions = {{"west", 2, 1, 0, 2, 10ms}, {"east", 2, 1, 0, 1, 10ms}};
    scenario.paths = {{}, {100ms}, {100ms}, {}};
    west = replicas_in(scenario, 0);
    east = replicas_in(scenario, 1);
  }

  void flood(double strength, const std::vector<std::uint8_t>& regions) {
    const std::uint16_t ingresses = regions.empty() ? 4 : 2;
    brief.scenario.floods = {
        {.at = 500ms, .length = 100ms, .ingresses = ingresses, .times_threshold = strength, .regions = regions}};
    perform();
  }
  void cut_east(Duration begin, Duration end) {
    brief.scenario.faults = {{.at = begin, .harm = Harm::kCut, .length = end - begin, .region = 1}};
    brief.faults = plan_faults(brief.scenario);
  }
  std::vector<Flag>& flags(NodeId replica) { return evidence.lives[replica.id].flags; }

  std::vector<NodeId> west;
  std::vector<NodeId> east;
};

TEST_F(JudgeOnMap, TheTimeOverLightIsTheWorstSubscribersAndNotTheLatests) {
  flood(2, {0});
  flags(west[0])[0].at = 540ms;
  flags(west[1])[0].at = 531ms;
  flags(east[0])[0].at = 580ms;
  flags(east[1])[0].at = 590ms;
  const Report report = verdict();
  EXPECT_EQ(report.get("flag_worst_ms"), 90);
  EXPECT_EQ(report.get("flag_over_light_worst_ms"), 30);
  EXPECT_EQ(report.get("flag_in_region_p99_ms"), 40);
  // An ingress is no distance from itself.
  flags(west[1])[0].at = 545ms;
  EXPECT_EQ(verdict().get("flag_over_light_worst_ms"), 35);
}

TEST_F(JudgeOnMap, AFloodThatEntersEverywhereHasNoTimeInItsRegion) {
  flood(2, {});
  EXPECT_EQ(verdict().get("flag_in_region_p99_ms"), std::nullopt);
}

TEST_F(JudgeOnMap, ACutRegionOwesWhatEntersItAndTheOthersDoNot) {
  flood(2, {1});
  cut_east(100ms, 900ms);
  flags(west[0]).clear();
  EXPECT_EQ(verdict().get("missed_floods"), 0);
  EXPECT_EQ(verdict().get("floods_judged"), 1);
  flags(east[0]).clear();
  EXPECT_EQ(verdict().get("missed_floods"), 1);
}

TEST_F(JudgeOnMap, EachSideOfACutOwesAFloodByItsOwnPart) {
  for (const auto& [strength, missed] : {std::pair(2.2, 0), std::pair(2.3, 1)}) {
    flood(strength, {});
    cut_east(100ms, 900ms);
    flags(east[0]).clear();
    EXPECT_EQ(verdict().get("missed_floods"), missed) << strength;
    EXPECT_EQ(verdict().get("false_flags"), 0);
  }
}

TEST_F(JudgeOnMap, TimesDuringACutLeaveOutTheFarIngresses) {
  flood(4, {});
  cut_east(100ms, 900ms);
  EXPECT_EQ(verdict().get("flag_over_light_worst_ms"), 5);
}

TEST_F(JudgeOnMap, ACutExcusesOnlyWhatItOverlapsWithTheTimeInFlight) {
  flood(2, {0});
  flags(east[1]).clear();
  cut_east(670ms, 900ms);
  EXPECT_EQ(verdict().get("missed_floods"), 0);
  cut_east(690ms, 900ms);
  EXPECT_EQ(verdict().get("missed_floods"), 1);
  cut_east(100ms, 499ms);
  EXPECT_EQ(verdict().get("missed_floods"), 1);
}

TEST_F(JudgeOnMap, ALostCoreExcusesNothingUnlessItsRegionIsCutOffToo) {
  flood(2, {1});
  flags(east[0]).clear();
  fault(Role::kSwitch, 1, 100ms, 900ms, 900ms);
  EXPECT_EQ(verdict().get("missed_floods"), 1);
  cut_east(100ms, 900ms);
  EXPECT_EQ(verdict().get("missed_floods"), 0);
}

TEST_F(JudgeOnMap, CatchingUpCountsFromTheHeal) {
  flood(2, {1});
  cut_east(100ms, 400ms);
  for (const NodeId node : brief.faults.at(0).nodes) {
    LifeEvidence& life = node.role == Role::kReplica ? evidence.lives[node.id] : evidence.lives.emplace_back();
    life.node = node;
    life.served = {0ms, node == east[1] ? 730ms : 410ms};
  }
  EXPECT_EQ(verdict().get("catch_up_ms"), 330);
  evidence.lives[east[1].id].served.pop_back();
  EXPECT_THAT(verdict().problems, testing::Contains(HasSubstr("never served again")));
}

TEST_F(JudgeTest, AMissIsUnreportedUnlessEachWhoMissedItShowsAWeaknessWithinTwoSeconds) {
  evidence.lives[1].flags.clear();
  evidence.lives[2].flags.clear();
  evidence.lives[1].admissions = {{2400ms}};
  evidence.lives[2].admissions = {{400ms}, {2600ms}};
  EXPECT_EQ(verdict().get("unreported_misses"), 1);
  evidence.lives[2].admissions = {{900ms}};
  EXPECT_EQ(verdict().get("unreported_misses"), 0);
  EXPECT_EQ(verdict().get("missed_floods"), 1);
}

TEST_F(JudgeTest, AWeaknessExcusesNoMissOfAFloodThatItsSureRateStillPromised) {
  const double flood_bits_per_s = brief.attacks.at(0).strength * brief.scenario.detect.threshold_gbps * 1e9;
  evidence.lives[1].flags.clear();
  evidence.lives[1].admissions = {{.at = 900ms, .sure_bits_per_s = 0.9 * flood_bits_per_s}};
  EXPECT_EQ(verdict().get("unreported_misses"), 1);
  evidence.lives[1].admissions.push_back({.at = 1000ms, .sure_bits_per_s = 1.1 * flood_bits_per_s});
  EXPECT_EQ(verdict().get("unreported_misses"), 0);
}

TEST_F(JudgeTest, TotalsThatAreBehindMustStillBeTheSumUnderTheirVector) {
  constexpr std::size_t kApplied = 50;
  brief.came_to_rest = false;
  for (std::uint16_t publisher = 0; publisher < brief.scenario.cluster.replicas; ++publisher) {
    Stream& stream = evidence.lives[publisher].streams[0];
    for (const auto& body : std::span(bodies[publisher]).first(kApplied)) {
      std::ranges::for_each(body, [&](const auto& entry) {
        stream.updates[kApplied - 1].checksum_so_far += checksum_of(entry.first, entry.second);
      });
    }
    evidence.lives[0].positions.push_back({publisher, stream.life, stream.first_number + kApplied - 1});
  }
  const auto wrong_with = [this](std::size_t updates) {
    const Judge judge(brief, evidence);
    const std::vector<Counts> held = totals(updates);
    Comparison comparison{.answered = true, .is_of_vector = true};
    for (std::uint32_t key = 0; key < held.size(); ++key) {
      comparison.check(Key{key}, held[key], judge.totals()[key]);
    }
    return judge.report({&comparison, 1}).get("wrong_totals");
  };
  EXPECT_EQ(wrong_with(kApplied), 0);
  EXPECT_GT(wrong_with(kApplied - 1), 0);
}

}  // namespace
}  // namespace tallycast::bench
