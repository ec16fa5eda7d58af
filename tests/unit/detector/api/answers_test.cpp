#include <gmock/gmock.h>

#include "detector/api/counts_api.hpp"
#include "detector/reports/health.hpp"
#include "detector/reports/node_report.hpp"
#include "detector/reports/outlook.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(FreshnessTest, AnAnswerAgesWhileItIsWritten) {
  const Freshness proved{.fresh = true, .age = 15ms};
  EXPECT_TRUE(aged(proved, 5ms, 20ms).fresh);
  EXPECT_FALSE(aged(proved, 5ms + 1ns, 20ms).fresh);
  EXPECT_EQ(aged(proved, 5s, 20ms).age, 5015ms);
  EXPECT_FALSE(aged({.fresh = false, .age = 1ms}, 0ms, 20ms).fresh);
}

TEST(FreshnessTest, AShardThatTurnsStaleWhileTheAnswerIsWrittenIsNamed) {
  const Freshness read{.age = 1s, .stale_shards = {2}, .shard_ages = {{0, 18ms}, {1, 3ms}, {2, 1s}}};
  EXPECT_EQ(aged(read, 5ms, 20ms).stale_shards, (std::vector<std::uint8_t>{0, 2}));
}

TEST(FreshnessTest, AnAgeIsRoundedUpAndAnUnprovenOneIsNull) {
  EXPECT_EQ(to_json(Freshness{.age = 3'100'001ns})["age_ms"], 3.101);
  EXPECT_EQ(to_text(to_json(Freshness{})),
            R"({"fresh":false,"age_ms":null,"silent_publishers":[],"holding_publishers":[]})");
}

TEST(SureRateTest, MultipliesCausesAndTakesTheWorstReportOfEach) {
  NodeReport report{.status = {.ready = true}};
  report.status.weaknesses = {{"long_ticks", Counts{0, 500}}, {"cuts", Counts{0, 100}}, {"long_ticks", Counts{0, 400}}};
  assess(report, {.packets_per_s = 1000});
  EXPECT_EQ(report.sure.value_or(Rate{}).packets_per_s, 1150 + 500 + (1.5 * 100));
}

TEST(PrometheusTest, CountersKeepAllTheirDigits) {
  const NodeReport report{{.role = Role::kWitness, .id = 2, .metrics = {{"drops", "Drops.", true, ~0ULL}}}};
  EXPECT_THAT(to_prometheus(report, true),
              HasSubstr("# TYPE tallycast_drops_total counter\n"
                        "tallycast_drops_total{role=\"witness\",id=\"2\"} 18446744073709551615\n"));
}

class DiagnosisTest : public testing::Test {
 protected:
  DiagnosisTest() {
    for (const NodeName name : names) {
      answers.push_back(
          {http_status::kOk, to_json(NodeReport{.status = {.role = name.role, .id = name.id, .ready = true},
                                                .digests = ClusterDigests::of(cluster)})});
    }
  }

  HttpAnswer& answer(Role role, std::uint16_t id) {
    return answers.at(static_cast<std::size_t>(std::ranges::find(names, NodeName{role, id}) - names.begin()));
  }
  [[nodiscard]] std::vector<std::string> problems() const { return diagnose(cluster, names, answers)["problems"]; }

  Cluster cluster{.switches = {{}, {}}, .witnesses = {{}, {}, {}}, .replicas = std::vector<NodeSpec>(400)};
  std::vector<NodeName> names = names_of(cluster);
  std::vector<HttpAnswer> answers;
};

TEST_F(DiagnosisTest, EmbeddedReplicasAreNamedOnceTheirSilenceMakesAnswersStale) {
  for (const NodeName replica : names_of(cluster, Role::kReplica)) {
    answer(Role::kReplica, replica.id) = {};
  }
  EXPECT_THAT(problems(), ElementsAre());
  answer(Role::kWitness, 0).body["heard_replicas"] = {0};
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("silent: 1, 2, 3,")));
  EXPECT_EQ(diagnose(cluster, names, answers)["all_ready"], false);
  for (std::size_t id = 1; id < cluster.replicas.size() / 2; ++id) {
    answer(Role::kWitness, 1).body["heard_replicas"].push_back(id);
  }
  EXPECT_THAT(problems(), ElementsAre());
}

TEST_F(DiagnosisTest, TheAdviceDependsOnHowManyAreDown) {
  EXPECT_THAT(problems(), ElementsAre());
  answer(Role::kSwitch, 0) = answer(Role::kWitness, 1) = {};
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("another path"), HasSubstr("still saved")));
  answer(Role::kSwitch, 1) = answer(Role::kWitness, 2) = {};
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("With none left"), HasSubstr("Nothing is saved")));
}

TEST_F(DiagnosisTest, UpdatesAreSaidToBeSavedOnlyIfTwoWitnessesAndASwitchAreReady) {
  answer(Role::kWitness, 0) = {};
  answer(Role::kWitness, 1).body["ready"] = false;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("Nothing is saved"), HasSubstr("Not caught up")));
  answer(Role::kWitness, 1).body["ready"] = true;
  answer(Role::kSwitch, 0) = answer(Role::kSwitch, 1) = {};
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("nothing new is saved"), HasSubstr("No answer. Restart no other")));
}

TEST_F(DiagnosisTest, ReleasesWithOneWireFormatAreNotBlamed) {
  answer(Role::kWitness, 1).body.update({{"version", "9.9.9"}, {"ready", false}});
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("Not caught up")));
  for (std::size_t i = 0; i < answers.size(); ++i) {
    answers[i].body["version"] = i == 0 ? "0.5.0" : "0.5.1";
    answers[i].body.erase("wire");
  }
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("Not caught up")));
}

TEST_F(DiagnosisTest, DifferentReleasesAreNamedOnceANodeHasTrouble) {
  answer(Role::kWitness, 1).body.erase("wire");
  answer(Role::kWitness, 1).body["version"] = "0.4.0";
  EXPECT_THAT(problems(), ElementsAre());
  answer(Role::kWitness, 1).body["ready"] = false;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("Not caught up"), HasSubstr("finish the upgrade"),
                                      HasSubstr("witness 1: Release 0.4.0")));
}

TEST_F(DiagnosisTest, OneCauseGivesOneLine) {
  for (std::uint16_t id = 0; id < 400; ++id) {
    answer(Role::kReplica, id).body["problems"] = {"No receipts."};
  }
  EXPECT_THAT(problems(), ElementsAre(AllOf(HasSubstr("replica 3 and 396 more"), HasSubstr("No receipts"))));
}

TEST_F(DiagnosisTest, AComplaintAboutASwitchIsShownOnlyIfTheSwitchSeemsWell) {
  answer(Role::kReplica, 9).body["problems"] = {"Switch 1 does not answer."};
  EXPECT_THAT(problems(), ElementsAre("replica 9: Switch 1 does not answer."));
  answer(Role::kSwitch, 1) = {};
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("switch 1: No answer")));
}

TEST_F(DiagnosisTest, NamesAReplicaThatLacksPrefixChanges) {
  answer(Role::kReplica, 0).body["prefix_changes"] = 5;
  answer(Role::kReplica, 7).body["prefix_changes"] = 3;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("replica 7: 3 of 5")));
}

}  // namespace
}  // namespace tallycast::detector
