#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "detector/reports/agreement.hpp"
#include "detector/revisions/node_change.hpp"
#include "detector/revisions/table_difference.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(RevokedTokens, AVeryLongListIsReadPromptly) {
  const auto time_for = [](std::size_t count, int times) {
    std::string text;
    for (std::size_t number = 0; number < count; ++number) {
      text += fmt::format("[[token]]\nname = 't{0}'\nrole = 'read'\nsha256 = '{0:064}'\n", number);
    }
    Section top = Section::parse("cluster.toml", text);
    const std::clock_t began = std::clock();
    for (int turn = 0; turn < times; ++turn) {
      EXPECT_EQ(read_tokens(top).size(), count);
    }
    return std::clock() - began;
  };
  // Comparing every pair would make this ratio about 60.
  EXPECT_LT(time_for(30'000, 1), 12 * time_for(500, 60));
}

TEST(Agreement, TellsEqualNumbersOfTwoHistoriesApart) {
  const Cluster cluster{.switches = {{}, {}}};
  const auto at = [](int generation) {
    return HttpAnswer{200, {{"revision", 2}, {"revision_generation", generation}}};
  };
  const Agreement found = Agreement::of(cluster, names_of(cluster), std::vector{at(9), at(5)});
  EXPECT_FALSE(found.is_whole);
  EXPECT_THAT(found.problems, ElementsAre(testing::StartsWith("switch 1: Revision 2 has not arrived")));
}

class ChangingNodes : public testing::Test {
 protected:
  [[nodiscard]] NodeChange change() const { return NodeChange::of({Role::kSwitch, 0}, started, started.cluster, next); }

  Settings started{.cluster = {.key = make_cluster_key(),
                               .switches = {{"192.0.2.1:1"}},
                               .witnesses = {{"192.0.2.1:2"}, {"192.0.2.1:3"}, {"192.0.2.1:4"}},
                               .replicas = {{"192.0.2.1:5"}},
                               .variables = {{"v", 1, 1}}}};
  Settings next = started;
};

TEST_F(ChangingNodes, AKeyThatWaitsForARestartHoldsNoRenamingBack) {
  next.cluster.replicas[0].serves_peers = false;
  next.cluster.replicas[0].name = "lon1";
  EXPECT_EQ(change().cluster.replicas[0].name, "lon1");
  EXPECT_THAT(change().needs_restart, ElementsAre("replica"));
}

TEST_F(ChangingNodes, AnotherNodesFolderIsNoChange) {
  next.cluster.replicas[0].data_dir = "/elsewhere";
  next.cluster.replicas.push_back({"192.0.2.1:6"});
  EXPECT_EQ(change().cluster.replicas.size(), 2U);
  EXPECT_THAT(change().needs_restart, IsEmpty());
}

TEST_F(ChangingNodes, AReplicaIsAddedWithoutTheLeafThatWaitsForARestart) {
  next.cluster.leaves.push_back({"192.0.2.1:6"});
  next.cluster.replicas.push_back({.address = "192.0.2.1:7", .leaf = 0});
  EXPECT_NO_THROW(change().cluster.validate());
  EXPECT_THAT(change().needs_restart, ElementsAre("leaf", "replica"));
}

TEST_F(ChangingNodes, AMapWaitsForARestartAndSoDoesAReplicaInANewRegion) {
  for (const Role role : kAllRoles) {
    std::ranges::for_each(nodes_of(next.cluster, role), [](NodeSpec& node) { node.region = "europe"; });
  }
  next.cluster.paths = {{{"europe", "asia"}, std::chrono::milliseconds(160)}};
  next.cluster.replicas.push_back({.address = "192.0.2.1:6", .region = "asia"});
  EXPECT_EQ(change().cluster.replicas, started.cluster.replicas);
  EXPECT_THAT(change().needs_restart, ElementsAre("switch", "witness", "replica", "paths"));

  started = next;
  next.cluster.replicas.push_back({.address = "192.0.2.1:7", .region = "asia"});
  EXPECT_EQ(change().cluster.replicas.size(), 3U);
  EXPECT_THAT(change().needs_restart, IsEmpty());
  next.cluster.switches[0].site = "fra";
  EXPECT_THAT(change().needs_restart, ElementsAre("switch"));
}

std::vector<Prefix> prefixes(std::initializer_list<const char*> texts) {
  std::vector<Prefix> parsed;
  std::ranges::transform(texts, std::back_inserter(parsed), Prefix::parse);
  return parsed;
}

std::vector<std::string> texts_of(std::span<const PrefixChange> changes) {
  std::vector<std::string> texts;
  for (const auto& [kind, prefix] : changes) {
    texts.push_back(fmt::format("{}{}", kind == PrefixChange::Kind::kAdd ? '+' : '-', prefix.to_string()));
  }
  return texts;
}

TEST(TableDifference, LeadsToTheListAndBack) {
  const PrefixList first(prefixes({"10.0.0.0/8", "10.1.0.0/16", "2001:db8::/32"}));
  const PrefixList second(prefixes({"10.0.0.0/8", "192.0.2.0/24"}));
  PrefixTable table(first, 4);
  EXPECT_THAT(texts_of(changes_to(second, table)), ElementsAre("+192.0.2.0/24", "-10.1.0.0/16", "-2001:db8::/32"));
  table = table.with_changes(changes_to(second, table));
  EXPECT_THAT(changes_to(second, table), IsEmpty());
  EXPECT_THAT(texts_of(changes_to(first, table)), ElementsAre("+10.1.0.0/16", "+2001:db8::/32", "-192.0.2.0/24"));
}

TEST(TableDifference, PutsOffOnlyWhatABanRestsOn) {
  const PrefixTable table(PrefixList(prefixes({"10.0.0.0/8", "10.1.0.0/16", "10.2.0.0/16", "10.2.3.0/24"})), 4);
  std::vector<PrefixChange> changes = changes_to(PrefixList(prefixes({"10.2.3.0/25", "10.9.0.0/16"})), table);
  EXPECT_THAT(texts_of(put_off_for(prefixes({"10.1.0.7/32", "10.2.3.0/24"}), table, changes)),
              ElementsAre("+10.2.3.0/25", "-10.1.0.0/16", "-10.2.3.0/24"));
  EXPECT_THAT(texts_of(changes), ElementsAre("+10.9.0.0/16", "-10.0.0.0/8", "-10.2.0.0/16"));
}

}  // namespace
}  // namespace tallycast::detector
