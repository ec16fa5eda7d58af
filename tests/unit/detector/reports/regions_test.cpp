#include <fmt/format.h>
#include <gmock/gmock.h>

#include "detector/bans/crew.hpp"
#include "detector/config/distance.hpp"
#include "detector/policy/config.hpp"
#include "detector/reports/health.hpp"
#include "detector/reports/node_report.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr std::array kRegionNames{"a", "b", "c", "d"};

/// Four regions in a row, 100 ms apart, each with 100 replicas. The first has no witness.
Cluster row_of_regions() {
  Cluster cluster;
  for (std::size_t place = 0; place < kRegionNames.size(); ++place) {
    const NodeSpec node{.http = "192.0.2.1:1", .region = kRegionNames.at(place)};
    cluster.switches.insert(cluster.switches.end(), 2, node);
    cluster.aggregators.insert(cluster.aggregators.end(), 2, node);
    cluster.replicas.insert(cluster.replicas.end(), 100, node);
    if (place > 0) {
      cluster.witnesses.push_back(node);
      cluster.paths.push_back({{kRegionNames.at(place - 1), node.region}, 100ms});
    }
  }
  return cluster;
}

class RegionsInStatus : public testing::Test {
 protected:
  /// What the node says while its region hears those that `hears` allows.
  [[nodiscard]] NodeReport report_of(NodeName node) const {
    const std::string own = node.in(cluster).region;
    NodeReport report{.status = {.role = node.role, .id = node.id, .ready = true},
                      .region = own,
                      .usual_age = usual_age(cluster),
                      .digests = ClusterDigests::of(cluster)};
    if (node.role != Role::kAggregator && node.role != Role::kReplica) {
      return report;
    }
    std::vector<std::string> nearest(kRegionNames.begin(), kRegionNames.end());
    const auto steps_to = [&](const std::string& other) { return std::abs(other[0] - own[0]); };
    std::erase_if(nearest, std::not_fn(has_core));
    std::ranges::stable_sort(nearest, {}, steps_to);
    std::vector<RegionStatus>& regions = report.status.regions;
    for (const std::string& other : nearest) {
      if (node.role == Role::kAggregator || std::ranges::none_of(regions, &RegionStatus::heard)) {
        regions.push_back({other, steps_to(other) * step, hears(own, other), "no_switch"});
      }
      if (!hears(own, other)) {
        report.status.problems = {
            fmt::format("Some or all counts are not heard. Nothing at all is heard from {}.", other),
            fmt::format("Detection is weakened. It takes {} kpps.", node.id),
            fmt::format("Switch {} does not answer.", 2 * (other[0] - 'a'))};
      }
    }
    if (node.role == Role::kReplica) {
      report.freshness = {.age = age};
    }
    return report;
  }

  [[nodiscard]] Json health() const {
    const std::vector<NodeName> nodes = names_of(cluster);
    std::vector<HttpAnswer> answers;
    answers.reserve(nodes.size());
    for (const NodeName node : nodes) {
      answers.push_back(is_silent(node) ? HttpAnswer{} : HttpAnswer{http_status::kOk, to_json(report_of(node))});
    }
    return diagnose(cluster, nodes, answers);
  }
  [[nodiscard]] std::vector<std::string> problems() const { return health().at("problems"); }

  Cluster cluster = row_of_regions();
  Duration step = 100ms;
  Duration age = 600ms;
  std::function<bool(const std::string&, const std::string&)> hears = [](auto&&, auto&&) { return true; };
  std::function<bool(const std::string&)> has_core = [](auto&&) { return true; };
  std::function<bool(NodeName)> is_silent = [](NodeName) { return false; };
};

TEST_F(RegionsInStatus, TotalsAreCalledStaleOnlyPastWhatDistanceExplains) {
  EXPECT_THAT(problems(), IsEmpty());
  EXPECT_EQ(health()["regions"][0]["paths"][2],
            (Json{{"to", "d"}, {"heard", true}, {"round_trip_ms", 300}, {"declared_ms", 300}}));
  age = 800ms;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("Totals are stale")));
}

TEST_F(RegionsInStatus, ACutIsOneLineFromEitherSide) {
  hears = [](const std::string& one, const std::string& other) { return (one == "d") == (other == "d"); };
  EXPECT_THAT(problems(), ElementsAre(StartsWith("d: Cut off from every other region.")));
  is_silent = [this](NodeName node) { return node.in(cluster).region == "d"; };
  EXPECT_THAT(problems(), ElementsAre(AllOf(StartsWith("d: Cut off or down"), HasSubstr("restart no witness"))));
  is_silent = [this](NodeName node) { return node.in(cluster).region != "d"; };
  EXPECT_THAT(problems(), ElementsAre(StartsWith("d: Cut off from"),
                                      AllOf(StartsWith("a, b, c: Cut off or down"), HasSubstr("fewer than two"))));
}

TEST_F(RegionsInStatus, TwoHalvesNameEachOther) {
  hears = [](const std::string& one, const std::string& other) { return (one < "c") == (other < "c"); };
  EXPECT_THAT(problems(), ElementsAre(StartsWith("c, d: Nothing is heard from a, b"),
                                      StartsWith("a, b: Nothing is heard from c, d")));
}

TEST_F(RegionsInStatus, ARegionThatOnlyThisHostCannotReachIsNotCalledCutOff) {
  is_silent = [this](NodeName node) { return node.in(cluster).region == "a"; };
  EXPECT_THAT(problems(), ElementsAre(StartsWith("a: No node there answers this host, but other regions hear")));
}

TEST_F(RegionsInStatus, ALostCoreSaysWhereItsReplicasHaveTurned) {
  hears = [](const std::string& /*one*/, const std::string& other) { return other != "d"; };
  is_silent = [this](NodeName node) { return node.role == Role::kSwitch && node.in(cluster).region == "d"; };
  EXPECT_THAT(problems(), ElementsAre(AllOf(StartsWith("d: The core is lost"), HasSubstr("(100 to c)")),
                                      StartsWith("switch 6, switch 7: No answer.")));
}

TEST_F(RegionsInStatus, ARegionThatAnotherReachesIsNotCalledCutOff) {
  // The third and the fourth have only ingresses, which use the second's core. The first is frozen.
  cluster.switches.resize(4);
  cluster.aggregators.resize(4);
  has_core = [](const std::string& region) { return region < "c"; };
  is_silent = [this](NodeName node) { return node.in(cluster).region == "a"; };
  hears = [](const std::string& /*one*/, const std::string& other) { return other != "a"; };
  EXPECT_THAT(problems(), ElementsAre(StartsWith("a: Cut off or down")));
}

TEST_F(RegionsInStatus, ARegionThatHearsNoCoreIsNotCalledReady) {
  cluster.switches.resize(6);
  cluster.aggregators.resize(6);
  has_core = [](const std::string& region) { return region != "d"; };
  hears = [](auto&&, auto&&) { return false; };
  EXPECT_EQ(health()["regions"][3]["state"], "cut_off");
}

TEST_F(RegionsInStatus, NodesThatAreAllDownAreNoCut) {
  is_silent = [](NodeName) { return true; };
  EXPECT_THAT(problems(), testing::Each(HasSubstr("To start it")));
}

TEST_F(RegionsInStatus, APathFarLongerThanDeclaredIsNamedOnce) {
  cluster.paths[0].round_trip = 40ms;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("between a and b is 100 ms, and the cluster file says 40")));
}

TEST(Distance, TheDefaultActorsAreInDifferentRegionsAndBesideTheWitnesses) {
  Cluster cluster = row_of_regions();
  EXPECT_THAT(ActionConfig().actors_in(cluster), ElementsAre(100, 200, 300));
  cluster.replicas.resize(200);
  EXPECT_THAT(ActionConfig().actors_in(cluster), ElementsAre(100, 0, 101));
}

TEST(Distance, AnActorOutwaitsAFarLeadersLostSegmentAndNotItsDeath) {
  constexpr Duration kTravel = 6 * 340ms;
  std::array<BanBoard, 2> boards;
  ActorCrew first(0, 1, boards[0], {});
  ActorCrew second(1, 2, boards[1], {});
  Time now(1h);
  first.configure({0, 1}, 500ms, now, kTravel);
  second.configure({0, 1}, 500ms, now, kTravel);
  const auto second_leads_within = [&](Duration span, bool in_touch) {
    bool has_led = false;
    for (const Time end = now + span; now < end; now += 50ms) {
      first.step(now);
      second.step(now);
      has_led = has_led || second.leads();
      if (in_touch) {
        second.hear(first.message_for(1, now), now);
        first.hear(second.message_for(0, now), now, true);
      }
    }
    return has_led;
  };
  // The first call, a while in touch, and a segment that is sent again.
  EXPECT_FALSE(second_leads_within(kTravel, false));
  EXPECT_FALSE(second_leads_within(1s, true));
  EXPECT_TRUE(first.leads());
  EXPECT_FALSE(second_leads_within(4 * 340ms, false));
  EXPECT_TRUE(second_leads_within(1300ms, false));
}

}  // namespace
}  // namespace tallycast::detector
