// A cluster's limits and layout, and the manual's list of metrics.
#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Layout, TopicsDivideEachVariablesKeysWithNoGapOrOverlap) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    rig::Random random(seed);
    std::vector<VariableSpec> variables(1 + random.below(3));
    for (VariableSpec& variable : variables) {
      variable.keys = 1 + static_cast<std::uint32_t>(random.wide(24));
      variable.topics = 1 + static_cast<std::uint32_t>(random.below(std::min(variable.keys, 10'000U)));
    }
    const Layout layout(variables);
    std::vector<std::uint32_t> ends(variables.size());
    for (std::uint32_t number = 0; number < layout.topics(); ++number) {
      const Topic topic{number};
      const std::uint32_t variable = layout.variable_of(topic);
      const KeyRange keys = layout.keys_of(topic);
      ASSERT_EQ(keys.begin, std::exchange(ends[variable], keys.end));
      ASSERT_EQ(layout.topic_of(variable, Key{keys.begin}), topic);
      ASSERT_EQ(layout.topic_of(variable, Key{keys.end - 1}), topic);
      ASSERT_LT(layout.group_of(topic), kTopicGroups);
    }
    EXPECT_TRUE(std::ranges::equal(ends, variables, {}, {}, &VariableSpec::keys));
  }
}

TEST(Layout, EveryPartOfAVariableChangesTheDigest) {
  std::set<Digest> digests;
  for (const VariableSpec& variable : std::vector<VariableSpec>{
           {"a", 9, 2, "b"}, {"c", 9, 2, "b"}, {"a", 8, 2, "b"}, {"a", 9, 3, "b"}, {"a", 9, 2, ""}, {"ab", 9, 2, ""}}) {
    EXPECT_TRUE(digests.insert(Layout({variable}).digest()).second);
  }
}

TEST(Cluster, EachBrokenLimitIsRefusedByName) {
  const std::vector<std::pair<std::string, std::function<void(Cluster&)>>> faults{
      {"switches", [](Cluster& cluster) { cluster.switches.clear(); }},
      {"leaves", [](Cluster& cluster) { cluster.leaves.resize(kMaxLeaves + 1); }},
      {"witnesses", [](Cluster& cluster) { cluster.witnesses.resize(5); }},
      {"replicas", [](Cluster& cluster) { cluster.replicas.resize(kMaxReplicas + 1); }},
      {"no key", [](Cluster& cluster) { cluster.key = {}; }},
      {"two nodes", [](Cluster& cluster) { cluster.replicas[0].address = cluster.switches[0].address = "a"; }},
      {"leaf 0", [](Cluster& cluster) { cluster.replicas[0].leaf = 0; }},
      {"used twice", [](Cluster& cluster) { cluster.variables.push_back(cluster.variables[0]); }},
      {"keys of all", [](Cluster& cluster) { cluster.variables.push_back({"more", kMaxKeys, 1, ""}); }},
      {"topics of traffic", [](Cluster& cluster) { cluster.variables[0].topics = 1001; }},
      {"tick", [](Cluster& cluster) { cluster.tuning.tick = {}; }},
      {"registers", [](Cluster& cluster) { cluster.tuning.registers = kMaxRegisters + 1; }},
      {"retained", [](Cluster& cluster) { cluster.tuning.replica_retain_bytes = 100; }},
  };
  EXPECT_NO_THROW(rig::small_cluster(kMaxKeys, kMaxKeys, kMaxReplicas).validate());
  for (const auto& [cause, spoil] : faults) {
    Cluster cluster = rig::small_cluster();
    spoil(cluster);
    EXPECT_THAT([&] { cluster.validate(); }, ThrowsMessage<Error>(HasSubstr(cause)));
  }
}

TEST(Metrics, EachFieldIsListedOnce) {
  std::array<std::uint64_t, sizeof(Metrics) / sizeof(std::uint64_t)> values{};
  std::ranges::generate(values, [next = 0U]() mutable { return ++next; });
  std::vector<std::uint64_t> listed;
  std::ranges::transform(std::bit_cast<Metrics>(values).list(), std::back_inserter(listed), &Metric::value);
  EXPECT_THAT(listed, testing::UnorderedElementsAreArray(values));
}

// If this fails, add the metric's row to docs/internals/metrics.md, or take it out.
TEST(Metrics, TheManualListsExactlyTheLibrarys) {
  std::ifstream manual(TALLYCAST_SOURCE_DIR "/docs/internals/metrics.md");
  std::set<std::string> documented;
  for (std::string line; std::getline(manual, line);) {
    if (line.starts_with("| `")) {
      documented.insert(line.substr(0, line.find('|', line.find('|', 1) + 1)));
    }
  }
  std::set<std::string> kept;
  for (const Metric& metric : Metrics{}.list()) {
    kept.insert("| `" + std::string(metric.name) + (metric.is_counter ? "` | counter " : "` | gauge "));
  }
  std::vector<std::string> in_only_one;
  std::ranges::set_symmetric_difference(documented, kept, std::back_inserter(in_only_one));
  EXPECT_THAT(in_only_one, testing::IsEmpty());
}

}  // namespace
}  // namespace tallycast
