#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "bench/node/tape.hpp"
#include "bench/workload/floods.hpp"
#include "bench/workload/roles.hpp"
#include "bench/workload/traffic.hpp"
#include "unit/bench/small_scenario.hpp"

namespace tallycast::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::map<Key, Counts> by_key(std::span<const Entry> entries) {
  std::map<Key, Counts> counts;
  for (const Entry& entry : entries) {
    counts[entry.key] += entry.counts;
  }
  return counts;
}

TEST(Shuffled, IsAPermutationOfEverySize) {
  for (const std::uint32_t size : {1, 2, 3, 16, 17, 1000}) {
    std::set<std::uint32_t> seen;
    for (std::uint32_t item = 0; item < size; ++item) {
      seen.insert(shuffled(item, size, Random(size)()));
    }
    EXPECT_EQ(seen.size(), size);
    EXPECT_EQ(*seen.rbegin(), size - 1);
  }
}

TEST(Traffic, ATickIsTheSameWheneverItIsDrawn) {
  Traffic traffic(small_scenario());
  const auto first = by_key(traffic.draw(1, 7));
  EXPECT_NE(by_key(traffic.draw(1, 8)), first);
  EXPECT_EQ(by_key(traffic.draw(1, 7)), first);
}

TEST(Traffic, AShareScalesBothBytesAndPrefixes) {
  constexpr int kTicks = 500;
  Traffic traffic(small_scenario());
  EXPECT_DOUBLE_EQ(traffic.share(0), 2 * traffic.share(3));
  for (const std::uint16_t replica : {0, 3}) {
    double prefixes = 0;
    double bytes = 0;
    for (std::uint32_t tick = 0; tick < kTicks; ++tick) {
      for (const auto& [key, counts] : by_key(traffic.draw(replica, tick))) {
        ++prefixes;
        bytes += static_cast<double>(counts.bytes);
        ASSERT_GE(counts.packets, std::max<std::uint64_t>(1, counts.bytes / 1400));
        ASSERT_LE(counts.packets, std::max<std::uint64_t>(1, counts.bytes / 200));
      }
    }
    EXPECT_NEAR(prefixes / kTicks / traffic.share(replica), 200, 1);
    EXPECT_NEAR(bytes / kTicks / traffic.share(replica), 1.25e6, 2e4);
  }
}

TEST(Traffic, PopularityFollowsTheZipfLaw) {
  Scenario scenario = small_scenario();
  scenario.traffic.churn_per_s = 0;
  Traffic traffic(scenario);
  std::map<Key, double> bytes;
  for (std::uint32_t tick = 0; tick < 3000; ++tick) {
    for (const Entry& entry : traffic.draw(0, tick)) {
      bytes[entry.key] += static_cast<double>(entry.counts.bytes);
    }
  }
  const double top = bytes[traffic.shared_key(0, 0)];
  EXPECT_NEAR(top / bytes[traffic.shared_key(9, 0)], std::pow(10, 1.1), 1);
  EXPECT_NEAR(top / bytes[traffic.own_key(0, 0, 0)], 1, 0.05);
}

TEST(Traffic, ChurnRedrawsItsShareOfTheRankingEachSecond) {
  Scenario scenario = small_scenario();
  scenario.traffic.churn_per_s = 0.1;
  const Traffic traffic(scenario);
  int moved = 0;
  for (std::uint32_t rank = 0; rank < 10'000; ++rank) {
    moved += traffic.shared_key(rank, 300) != traffic.shared_key(rank, 400) ? 1 : 0;
  }
  EXPECT_NEAR(moved, 1000, 100);
}

TEST(Traffic, FillsATickOfEveryKeyUnderTheSteepestLaw) {
  Scenario scenario = small_scenario();
  scenario.cluster.prefixes = 50;
  scenario.traffic = {.prefixes_per_tick = 50, .zipf = 10, .ingress_skew = 0, .churn_per_s = 100};
  EXPECT_EQ(by_key(Traffic(scenario).draw(2, 9)).size(), 50);
}

TEST(Floods, RepeatOnNewPrefixesWhileTheyCanFinish) {
  Scenario scenario = small_scenario();
  scenario.floods = {{.at = 100ms, .length = 300ms, .every = 200ms, .prefixes = 2, .ingresses = 3}};
  const std::vector<Attack> attacks = plan_attacks(scenario, Traffic(scenario));
  std::set<Key> keys;
  for (const Attack& attack : attacks) {
    keys.insert(attack.key);
    EXPECT_EQ(attack.enters_by(0) + attack.enters_by(1) + attack.enters_by(2) + attack.enters_by(3), 3);
    EXPECT_NEAR(3.0 * static_cast<double>(attack.between(0s, 1s).bytes), 2e9 / 8 * 0.3, 3);
  }
  EXPECT_EQ(keys.size(), 8);
  EXPECT_EQ(attacks.back().end, 1s);

  scenario.floods[0].prefixes = 3000;
  EXPECT_THROW(plan_attacks(scenario, Traffic(scenario)), Error);
}

TEST(Floods, StrengthDecidesWhatIsOwed) {
  const auto owed = [](double times, Duration length) {
    Scenario scenario = small_scenario();
    scenario.floods = {{.length = length, .times_threshold = times}};
    const Attack attack = plan_attacks(scenario, Traffic(scenario)).at(0);
    return std::pair(attack.must_be_flagged(), attack.must_not_be_flagged());
  };
  EXPECT_EQ(owed(1.15, 30ms), std::pair(true, false));
  EXPECT_EQ(owed(4, 10ms), std::pair(true, false));
  EXPECT_EQ(owed(1.15, 29ms), std::pair(false, false));
  EXPECT_EQ(owed(0.9, 500ms), std::pair(false, true));
  EXPECT_EQ(owed(4, 4500us), std::pair(false, true));
}

TEST(Roles, SubscribersAreSpreadAndPartialOnesTakeHalf) {
  Scenario scenario = small_scenario();
  scenario.cluster = {.replicas = 40, .subscribers = 4, .partial_subscribers = 1, .prefixes = 100, .topics = 10};
  std::map<std::uint16_t, std::size_t> taken;
  for (std::uint16_t replica = 0; replica < 40; ++replica) {
    if (const auto topics = topics_of(scenario, replica); !topics || !topics->empty()) {
      taken[replica] = topics ? topics->size() : 10;
    }
  }
  EXPECT_EQ(taken, (std::map<std::uint16_t, std::size_t>{{4, 10}, {14, 5}, {24, 10}, {34, 10}}));
}

TEST(Roles, FaultsTakeNodesInTurnAndSpareThoseAlreadyDown) {
  Scenario scenario = small_scenario();
  scenario.cluster.switches = 3;
  scenario.faults = {{.at = 0ms, .role = Role::kSwitch},
                     {.at = 200ms, .role = Role::kSwitch, .length = 150ms, .every = 250ms}};
  std::vector<int> struck;
  for (const Fault& fault : plan_faults(scenario)) {
    struck.push_back(fault.nodes.at(0).id);
  }
  EXPECT_THAT(struck, ElementsAre(0, 1, 2, 1));
}

TEST(Tape, GivesBackTheTicksAndFloodsExactly) {
  Scenario scenario = small_scenario();
  scenario.traffic.total_gbps = 10'000;
  scenario.floods = {{.at = 3ms, .length = 21ms, .every = 11ms, .prefixes = 3, .ingresses = 4}};
  Traffic traffic(scenario);
  const std::vector<Attack> attacks = plan_attacks(scenario, traffic);
  MemoryFile file;
  record_tape(file, traffic, attacks, 2, scenario.ticks());

  Tape tape(file.path(), scenario.ticks());
  std::vector<Entry> expected;
  std::vector<Entry> added;
  for (std::uint32_t tick = 0; tick < scenario.ticks(); ++tick) {
    std::ranges::copy(tape.read_tick(tick), std::back_inserter(added));
    const Interval passed{tick * kTick, (tick + 1) * kTick};
    tape.play_floods(passed, {}, [&](Duration at, std::span<const Key> keys, Counts counts) {
      EXPECT_TRUE(passed.begin <= at && at < passed.end && at % 1ms == 0ms);
      const Attack& attack = *std::ranges::find(attacks, keys.front(), &Attack::key);
      EXPECT_TRUE(attack.begin < at + 1ms && at < attack.end);
      EXPECT_LE(counts.bytes, attack.between(at, at + 1020us).bytes);
      std::ranges::for_each(keys, [&](Key key) { added.push_back({key, counts}); });
    });
    std::ranges::copy(traffic.draw(2, tick), std::back_inserter(expected));
  }
  for (const Attack& attack : attacks) {
    expected.push_back({attack.key, attack.between(0s, 1s)});
  }
  EXPECT_EQ(by_key(added), by_key(expected));
}

}  // namespace
}  // namespace tallycast::bench
