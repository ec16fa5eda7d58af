// Nodes that mean different prefixes by a key.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "protocol/fast/rates/frames.hpp"
#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

using testing::UnorderedElementsAre;

Rules named(std::vector<KeyName> names) {
  Rules rules = rules_with({kLimit});
  rules.names = std::move(names);
  return rules;
}

std::vector<Key> keys_of(const std::vector<Alert>& alerts) {
  std::vector<Key> keys(alerts.size());
  std::ranges::transform(alerts, keys.begin(), [](const Alert& alert) { return alert.key.value(); });
  return keys;
}

/// The ingresses and the meter agree on keys 1 and 2. Key 3 has two names, and 4 and 5 have one on one side only.
class Names : public testing::Test {
 protected:
  Names() {
    rig.loses = [this](Signal signal) {
      std::deque<Buffer> labels;
      for (Slice& slice : signal.slices) {
        Buffer& own = labels.emplace_back();
        for (std::size_t position = 0; position < slice.size(); ++position) {
          at_ingresses.label(slice[position].key(), position, own);
        }
        slice.labels = own;
      }
      rig.meter.receive(signal, {.now = Time(1us * signal.clock.end.time_us), .common = rig.common});
      return true;
    };
  }
  void flood(std::uint32_t keys = 5) { rig.run(flows_on(keys_from(1, keys), 2 * kLimit), 1500ms, {.ingresses = 1}); }

  KeyNames at_ingresses{std::vector<KeyName>{{Key{2}, 20}, {Key{3}, 30}, {Key{4}, 40}}};
  std::vector<std::pair<RateReport, Time>> reports;
  Rig rig{{.rules = named({{Key{2}, 20}, {Key{3}, 33}, {Key{5}, 50}}),
           .survey = true,
           .on_report = [this](const RateReport& report, Time now) { reports.emplace_back(report, now); }}};
};

TEST_F(Names, AMeterJudgesEachKeyAloneAndSaysWhatItLeavesOut) {
  flood();
  EXPECT_THAT(keys_of(rig.started), UnorderedElementsAre(Key{1}, Key{2}));
  EXPECT_TRUE(rig.weaknesses().contains("prefix_changes"));
  rig.run(flows_on({Key{1}, Key{2}}, 2 * kLimit), 3s, {.ingresses = 1});
  EXPECT_FALSE(rig.weaknesses().contains("prefix_changes"));
}

TEST_F(Names, AReplicaLeavesOutTheRatesThatAMeterNamesOtherwise) {
  flood(2);
  for (const std::uint32_t name : {20U, 22U}) {
    Detector replica({.rules = named({{Key{2}, name}}), .meters = false});
    for (const auto& [report, now] : reports) {
      for (const Buffer& part : rates::encode(report, now)) {
        replica.on_rates(rates::decode(part, now).value(), now);
      }
    }
    const Time end = reports.back().second;
    const std::size_t agreed = name == 20 ? 2 : 1;
    EXPECT_EQ(replica.active_alerts().size(), agreed);
    EXPECT_EQ(replica.peaks(end).size(), agreed);
    EXPECT_EQ(replica.busiest(9, end).size(), agreed);
    EXPECT_EQ(weaknesses_of(replica, end).contains("prefix_changes"), name != 20);
  }
}

TEST_F(Names, AKeyThatPassesToAnotherPrefixHasNoPast) {
  flood();
  rig.detector.set_rules(named({{Key{2}, 22}}));
  for (const Duration more : {0ms, 300ms, 1500ms}) {
    rig.run({{Key{1}, 2 * kLimit, 0ms, kForever}}, more, {.ingresses = 1});
    EXPECT_THAT(keys_of(rig.detector.active_alerts()), UnorderedElementsAre(Key{1}));
    EXPECT_TRUE(rig.detector.ended_alerts().empty());
    EXPECT_EQ(rig.detector.peaks(kStart + rig.elapsed).size(), 1U);
    EXPECT_EQ(rig.detector.busiest(9, kStart + rig.elapsed).size(), 1U);
  }
  EXPECT_EQ(rig.started.size(), 2U);
  EXPECT_THAT(keys_of(rig.ended), UnorderedElementsAre(Key{2}));
}

}  // namespace
}  // namespace tallycast::detector
