// The order in which attacks are studied, and how actors' histories are kept and merged.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "detector/attacks/agenda.hpp"
#include "detector/attacks/attack_history.hpp"
#include "detector/attacks/attack_merge.hpp"
#include "detector/reports/flood_board.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using enum Agenda::Stage;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSupersetOf;

constexpr Time kZero(1h);

TEST(Agenda, NoBacklogKeepsAnotherStageWaiting) {
  for (const Agenda::Stage swamped : {kNew, kProved, kUndecided, kCalm}) {
    Agenda agenda;
    for (std::uint64_t serial = 100; serial < 10'000; ++serial) {
      agenda.put(serial, {swamped, kZero + 1ms, {}, 5});
    }
    for (const Agenda::Stage stage : {kNew, kProved, kUndecided, kCalm}) {
      agenda.put(raw(stage), {stage, stage == swamped ? kZero : kZero + 1s, {}, 1});
    }
    agenda.put(4, {kNew, kZero + 1s, {}, 50});
    agenda.put(5, {kNew, kZero + 2s, {}, 500});
    const std::vector<std::uint64_t> taken = agenda.take(kZero + 1s, 8);
    EXPECT_THAT(taken, testing::AllOf(IsSupersetOf({0, 1, 2, 3, 4}), testing::SizeIs(8)));
    EXPECT_THAT(taken, testing::Not(testing::Contains(5)));
  }
}

TEST(Agenda, OneThatIsNearlyDueOnlyComesAlong) {
  Agenda agenda;
  agenda.put(1, {kCalm, kZero, 50ms});
  agenda.put(1, {kProved, kZero + 100ms, 50ms});
  agenda.put(2, {kUndecided, kZero + 70ms});
  EXPECT_THAT(agenda.take(kZero + 60ms, 8), IsEmpty());
  EXPECT_THAT(agenda.take(kZero + 70ms, 8), ElementsAre(1, 2));
  EXPECT_EQ(agenda.next_due(), std::nullopt);
}

/// An attack from one second to another, or with no end.
Json report(int started, std::optional<int> ended) {
  const auto time = [](int second) { return fmt::format("2027-01-01T00:00:{:02}.000Z", second); };
  return {{"prefix", "192.0.2.0/24"},
          {"rule", "default"},
          {"sum", false},
          {"active", !ended},
          {"peak", {{"bits_per_s", 1}, {"packets_per_s", 1}}},
          {"started", time(started)},
          {"ended", ended ? Json(time(*ended)) : Json()},
          {"updated", time(ended.value_or(started + 1))},
          {"duration_ms", 1000 * (ended.value_or(started + 1) - started)},
          {"victims", Json::array()},
          {"kinds", Json::array()},
          {"actions", Json::array()}};
}

std::vector<Json> listed(std::vector<Json> reports) {
  std::vector<Json> records;
  for (MergedAttack& attack : merge_attacks(std::move(reports))) {
    if (!attack.is_explained) {
      records.push_back(std::move(attack.record));
    }
  }
  return records;
}

/// A plot in steps of a second.
Json plot(int started, const std::vector<int>& packets_per_s) {
  return {{"from", report(started, std::nullopt)["started"]},
          {"step_ms", 1000},
          {"bits_per_s", packets_per_s},
          {"packets_per_s", packets_per_s}};
}

std::vector<int> durations(std::vector<Json> reports) {
  std::vector<int> seconds;
  for (const Json& attack : listed(std::move(reports))) {
    EXPECT_FALSE(attack.contains("interrupted"));
    seconds.push_back(attack.at("duration_ms").get<int>() / 1000);
  }
  return seconds;
}

TEST(AttackHistory, AnActorThatHeardNothingDoesNotJoinSeparateAttacks) {
  for (const Json& blind : {report(0, 30), report(0, std::nullopt)}) {
    EXPECT_THAT(durations({blind, report(0, 1), report(9, 11), report(20, 23)}), ElementsAre(3, 2, 1));
  }
}

TEST(AttackHistory, NorDoesOneThatLostTheFloodForAWhileSplitIt) {
  EXPECT_THAT(durations({report(0, 30), report(0, 30), report(0, 5), report(20, 30)}), ElementsAre(30));
}

TEST(AttackHistory, ARestartLosesNoAttackAndSplitsNone) {
  const std::filesystem::path folder = testing::TempDir() + fmt::format("attacks-{}", ::getpid());
  create_directories(folder);
  AttackHistory(folder).put(1, report(0, std::nullopt));
  std::ofstream(folder / "attacks", std::ios::app) << R"({"version":1,"serial":2,"attack":{"active":false}})" << '\n';
  const std::vector<std::string> kept = AttackHistory(folder).newest(AttackSearch(10));
  remove_all(folder);
  ASSERT_EQ(kept.size(), 1U);
  EXPECT_THAT(durations({Json::parse(kept[0]), report(5, 30), report(0, 30)}), ElementsAre(30));
}

TEST(AttackHistory, AnAttackThatNoActorSawWholeHasItsWholeLength) {
  const std::filesystem::path folder = testing::TempDir() + fmt::format("parts-{}", ::getpid());
  create_directories(folder);
  AttackHistory(folder).put(1, report(0, std::nullopt));
  AttackHistory(folder).put(2, report(3, 30));
  std::vector<Json> reports;
  for (const std::string& text : AttackHistory(folder).newest(AttackSearch(1))) {
    reports.push_back(Json::parse(text));
  }
  remove_all(folder);
  EXPECT_EQ(reports.size(), 2U);
  reports.push_back(report(0, 10));
  EXPECT_THAT(durations(reports), ElementsAre(30));
}

Json with(Json attack, const Json& fields) {
  attack.update(fields);
  return attack;
}

TEST(AttackHistory, AnActorThatDiedInTheHoldAddsNoneOfItToTheLength) {
  const Json whole = with(report(1, 13), {{"duration_ms", 9000}});
  EXPECT_THAT(durations({with(report(0, 13), {{"interrupted", true}}), whole}), ElementsAre(10));
  EXPECT_THAT(durations({whole, with(report(2, 12), {{"interrupted", true}})}), ElementsAre(9));
  // This one saw the flood go on.
  EXPECT_THAT(durations({with(report(0, 20), {{"interrupted", true}}), whole}), ElementsAre(20));
}

TEST(AttackHistory, EachVictimIsAnAttackAndTheirAlertIsOneOnlyIfItWasMore) {
  const Json first = with(report(0, 9), {{"victim", "192.0.2.7"}});
  const Json second = with(report(5, 12), {{"victim", "192.0.2.8"}});
  const Json explained = with(report(0, 12), {{kExplained, true}});
  // The last is by an actor that has proved no victim.
  EXPECT_THAT(durations({first, second, first, explained, report(0, 12)}), ElementsAre(7, 9));
  EXPECT_THAT(durations({second, explained, with(explained, {{kExplained, false}})}), ElementsAre(7, 12));
}

TEST(AttackHistory, AnActorThatSawOnlyTheTailDoesNotDescribeTheAttack) {
  const Json whole = with(report(0, 30), {{"kinds", {1}}, {"ingresses", {1}}});
  const Json tail = with(report(25, 30), {{"kinds", {2, 3}}, {"ingresses", {2, 3}}});
  EXPECT_THAT(listed({whole, tail}), ElementsAre(with(whole, {{"rates", nullptr}})));
}

TEST(AttackHistory, AnAttackHasTheFullestRatesAndAnyActorsPackets) {
  const Json few = plot(0, {9, 9});
  const Json many = plot(0, std::vector(9, 5));
  EXPECT_THAT(listed({with(report(0, 9), {{"rates", few}, {"sample", nullptr}}),
                      with(report(0, 9), {{"rates", many}, {"sample", "1-a"}}),
                      with(report(0, 9), {{"rates", nullptr}, {"sample", nullptr}})}),
              ElementsAre(with(report(0, 9), {{"rates", many}, {"sample", "1-a"}, {"ingresses", Json::array()}})));
}

TEST(AttackHistory, ThatOfAnEarlierReleaseOpensWholeAndOutlastsNewEntries) {
  const std::filesystem::path folder = testing::TempDir() + fmt::format("earlier-{}", ::getpid());
  create_directories(folder);
  std::filesystem::copy_file(TALLYCAST_SOURCE_DIR "/tests/fixtures/bans-0.3.0/replica-0/attacks", folder / "attacks");
  const std::vector<std::string> before = AttackHistory(folder).newest(AttackSearch(10));
  AttackHistory(folder).put(3, report(0, 1));
  const std::vector<std::string> after = AttackHistory(folder).newest(AttackSearch(10));
  remove_all(folder);
  ASSERT_EQ(before.size(), 2U);
  EXPECT_THAT(after, ElementsAre(before[0], before[1], testing::HasSubstr("2027-01-01T")));
  const Json attack = listed({Json::parse(before[0]), Json::parse(before[0])}).at(0);
  EXPECT_EQ(attack.at("victims").at(0).at("address"), "198.51.100.1");
  EXPECT_EQ(attack.at("actions").size(), 1U);
  EXPECT_TRUE(attack.at("victim").is_null());
}

class StoredHistory : public testing::Test {
 protected:
  StoredHistory() {
    create_directories(folder);
    AttackHistory history(folder);
    for (const int start : {0, 10}) {
      const std::uint64_t serial = history.next_serial();
      history.put(serial, with(report(start, start + 1), {{"rates", plot(start, {9})}}));
      history.packets().put(serial, "sum", "packets");
    }
  }
  ~StoredHistory() override { remove_all(folder); }

  [[nodiscard]] std::vector<std::string> kept() const { return AttackHistory(folder).newest(AttackSearch(10)); }
  /// No mode stops root, but a link to itself does.
  void make_unreadable() const {
    rename(file, folder / "aside");
    create_symlink(file, file);
  }

  std::filesystem::path folder = testing::TempDir() + fmt::format("stored-{}", ::getpid());
  std::filesystem::path file = folder / "attacks";
};

TEST_F(StoredHistory, AStartThatCannotReadItLosesNeitherOldAttacksNorNewOnes) {
  const std::vector<std::string> before = kept();
  make_unreadable();
  {
    AttackHistory history(folder);
    history.put(history.next_serial(), report(20, 21));
    EXPECT_THAT(history.problem(), testing::HasSubstr("until it can read"));
  }
  ASSERT_TRUE(is_symlink(file));
  {
    AttackHistory history(folder);
    history.put(history.next_serial(), report(30, 31));
    rename(folder / "aside", file);
  }
  EXPECT_THAT(kept(), ElementsAre(testing::HasSubstr("00:30"), before.at(0), before.at(1)));
}

TEST_F(StoredHistory, EveryFlippedBitIsReportedAndSpoilsOnlyItsLine) {
  remove_all(folder / "packets");
  const std::string whole = read_text_file(file);
  const std::string second = kept().at(0);
  for (std::size_t bit = 0; bit < 8 * whole.find('\n'); ++bit) {
    std::string text = whole;
    text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << (bit % 8)));
    std::fstream(file) << text;
    const AttackHistory history(folder);
    ASSERT_THAT(history.newest(AttackSearch(10)), ElementsAre(second)) << text;
    ASSERT_THAT(history.problem(), testing::HasSubstr("Damaged lines"));
  }
}

TEST_F(StoredHistory, ANewRunAddsToItWithNoSecondCopyEvenAfterHalfALine) {
  std::ofstream(file, std::ios::app) << R"({"version":4,"ser)";
  create_hard_link(file, folder / "same");
  AttackHistory(folder).put(3, report(20, 21));
  EXPECT_TRUE(equivalent(file, folder / "same"));
  EXPECT_EQ(kept().size(), 3U);
  EXPECT_EQ(AttackHistory(folder).problem(), "");
}

TEST_F(StoredHistory, ADiskThatHangsIsReported) {
  make_unreadable();
  const AttackHistory history(folder);
  ASSERT_EQ(::mkfifo((folder / "hung").c_str(), S_IRWXU), 0);
  rename(folder / "hung", file);
  for (const Time end = Clock::now() + 60s; Clock::now() < end && !history.problem().ends_with("stalled.");) {
    std::this_thread::sleep_for(50ms);
  }
  EXPECT_THAT(history.problem(), testing::EndsWith("stalled."));
  const std::fstream release(file);
  rename(folder / "aside", file);
}

TEST(AttackHistory, AClockThatIsAheadLengthensNoAttack) {
  EXPECT_THAT(durations({report(0, 8), report(5, 13)}), ElementsAre(8));
}

/// As this release writes it, with a hold of 2 s.
Json entry(int started, std::optional<int> ended, const Json& fields = Json::object()) {
  const Json closed = ended ? report(0, *ended + 2)["ended"] : Json();
  return with(with(report(started, ended), {{"victim", nullptr}, {"rates", nullptr}, {kClosed, closed}}), fields);
}

std::vector<Json> found_in(const AttackHistory& history, const HttpQuery& query = {}) {
  std::vector<Json> entries;
  for (const std::string& text : history.newest({{query}, {}})) {
    entries.push_back(Json::parse(text));
  }
  return entries;
}

TEST(AttackHistory, TheRecordsOfVersion4AreListedAsTheyWereStored) {
  const std::filesystem::path folder = TALLYCAST_SOURCE_DIR "/tests/fixtures/attacks-4";
  std::vector<Json> stored;
  std::ifstream file(folder / "attacks");
  for (std::string line; std::getline(file, line);) {
    stored.push_back(with(Json::parse(line).at("attack"), {{"sample", nullptr}}));
  }
  ASSERT_EQ(stored.size(), 3U);
  EXPECT_THAT(listed(found_in(AttackHistory(folder))), ElementsAre(stored[2], stored[1]));
}

TEST(AttackHistory, ARecordThatWasStoredWithNullSharesOpensWithItsPackets) {
  const std::filesystem::path folder = testing::TempDir() + fmt::format("null-shares-{}", ::getpid());
  copy(TALLYCAST_SOURCE_DIR "/tests/fixtures/attacks-5", folder, std::filesystem::copy_options::recursive);
  {
    const AttackHistory history(folder);
    const std::vector<Json> list = listed(found_in(history));
    ASSERT_EQ(list.size(), 1U);
    EXPECT_EQ(list[0].at("victims"), Json::parse(R"([{"address": "198.18.7.7", "share": 1.0}])"));
    EXPECT_EQ(list[0].at("kinds"),
              Json::parse(R"([{"protocol": "udp", "source_port": 123, "tcp_flags": null, "fragment": false}])"));
    EXPECT_GT(history.packets().read(list[0].at("sample")).size(), 10'000U);
    EXPECT_EQ(history.problem(), "");

    const Json later = with(list[0], {{"started", to_utc(Stretch::of(list[0]).to)}, {"rates", nullptr}});
    EXPECT_EQ(record_of(std::vector{list[0], later}).at("kinds"), list[0].at("kinds"));
  }
  remove_all(folder);
}

TEST(AttackHistory, PartsAroundRestartsAddUpToTheWholeAttack) {
  const auto through = [](int replica) { return Json::array({{{"replica", replica}, {"share", 1}}}); };
  const Json first =
      entry(0, 10, {{kInterrupted, true}, {"rates", plot(0, std::vector(10, 100))}, {"ingresses", through(0)}});
  const Json second = entry(8, 20, {{"rates", plot(8, std::vector(12, 200))}, {"ingresses", through(1)}});
  const Json attack = listed({first, second, second}).at(0);
  EXPECT_EQ(attack["ingresses"], Json::parse(R"([{"replica":1,"share":0.75},{"replica":0,"share":0.25}])"));
  EXPECT_EQ(attack["duration_ms"], 20'000);
  SampledLoad plotted;
  for (const Span& step : steps_in(attack["rates"])) {
    plotted += step.load;
  }
  EXPECT_NEAR(plotted.packets.sum, 3200, 20);
}

TEST(AttackHistory, AFloodThatResumesWithinTheHoldIsOneAttackHoweverLateItIsProvedAgain) {
  EXPECT_THAT(durations({entry(0, 5), entry(0, 5), entry(6, 9), entry(6, 9)}), ElementsAre(9));
  EXPECT_THAT(durations({entry(0, 5), entry(0, 5), entry(8, 9), entry(8, 9)}), ElementsAre(1, 5));
}

TEST(AttackHistory, ASearchThatEndsBeforeARestartGetsTheLaterPartToo) {
  AttackHistory history("");
  history.put(1, entry(0, 5, {{kInterrupted, true}}));
  history.put(2, entry(6, 20));
  history.put(3, entry(30, 40));
  EXPECT_THAT(durations(found_in(history, {{"until", "2027-01-01T00:00:03"}})), ElementsAre(20));
}

TEST(AttackHistory, ACountIsOfAttacksAndNotOfTheirParts) {
  AttackHistory history("");
  history.put(1, entry(0, 1, {{"victim", "192.0.2.7"}}));
  history.put(2, entry(10, 15, {{kInterrupted, true}}));
  history.put(3, entry(10, 18, {{kInterrupted, true}}));
  history.put(4, entry(12, 14, {{"victim", "192.0.2.8"}}));
  history.put(5, entry(16, 30));
  EXPECT_THAT(durations(found_in(history, {{"count", "3"}})), ElementsAre(2, 20, 1));
  EXPECT_EQ(durations(found_in(history, {{"count", "1"}})).front(), 2);
}

TEST(AttackHistory, TheLatestAttackIsTheLastToStartAndNotTheLastToBeProved) {
  AttackHistory history("");
  history.put(1, entry(1, 5, {{"victim", "192.0.2.7"}}));
  history.put(2, entry(0, 5, {{"victim", "192.0.2.8"}}));
  EXPECT_THAT(durations(found_in(history, {{"count", "1"}})), ElementsAre(4));
}

TEST(AttackHistory, ThePacketsOfAPrefixAreThoseOfItsLatestAlertUnderAnyLimit) {
  AttackHistory history("");
  history.put(1, entry(0, 1, {{"id", 1}, {"match", "udp"}}));
  history.put(2, entry(10, 12, {{"id", 2}, {kExplained, true}}));
  history.put(3, entry(11, 12, {{"id", 2}, {kOfRest, true}}));
  history.put(4, entry(11, 12, {{"id", 2}, {"victim", "192.0.2.7"}}));
  EXPECT_THAT(found_in(history, {{"of", "192.0.2.0/24"}, {"count", "1"}}),
              ElementsAre(entry(10, 12, {{"id", 2}, {kExplained, true}, {"sample", nullptr}})));
}

TEST(AttackHistory, TheRecordsOfOneAlertHaveOneIdWhicheverActorDatedThemFirst) {
  const auto victim = [](const char* address, int started, int id) {
    return entry(started, 9, {{"victim", address}, {"id", id}});
  };
  const std::vector<Json> list = listed({victim("192.0.2.7", 0, 30'001), victim("192.0.2.7", 1, 10'000),
                                         victim("192.0.2.8", 0, 50'002), victim("192.0.2.8", 1, 30'001)});
  EXPECT_EQ(list.at(0)["id"], 10'000);
  EXPECT_EQ(list.at(1)["id"], 10'000);
}

TEST(AttackHistory, WhatOneActorCouldNotFetchIsNoAttackIfAnotherCould) {
  const Json unfetched = entry(0, 9, {{kOfRest, true}, {kExplained, false}, {kPartial, true}});
  EXPECT_THAT(durations({unfetched, entry(0, 9, {{kExplained, true}, {kPartial, true}})}), ElementsAre(9));
  EXPECT_THAT(durations({unfetched, entry(0, 9, {{kExplained, true}})}), IsEmpty());
}

TEST(AttackHistory, AnActorCopiesOnlyWhatItLacks) {
  AttackHistory history("");
  history.put(history.next_serial(), entry(0, 5));
  for (int copies = 0; copies < 2; ++copies) {
    std::vector<Json> others{entry(0, 5), entry(10, 12, {{"sample", "7-a"}}), entry(20, std::nullopt)};
    history.copy(others, wall_time_in(report(22, 22)["ended"]));
  }
  const std::vector<Json> kept = found_in(history);
  EXPECT_THAT(kept, testing::SizeIs(3));
  EXPECT_THAT(durations(kept), ElementsAre(1, 2, 5));
  EXPECT_EQ(kept.at(0)["active"], false);
  EXPECT_THAT(durations(found_in(history, {{"sample", "7-a"}})), ElementsAre(2));
  EXPECT_EQ(history.page(history.page(0, 2).last, 2).texts.size(), 1U);
}

TEST(FloodBoard, AnAlertThatMovesToAnotherRuleEndsUnderBoth) {
  const PrefixTable table(PrefixList(std::vector{Prefix::parse("192.0.2.0/24")}));
  FloodBoard board;
  board.note({.key = Key{0}, .rule = "default"});
  board.note({.key = Key{0}, .rule = "customer", .ended = kZero});
  EXPECT_THAT(board.list(table, kZero),
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::Field(&FloodSeries::active, false))));
  EXPECT_THAT(board.list(table, kZero + 1h), IsEmpty());
}

}  // namespace
}  // namespace tallycast::detector
