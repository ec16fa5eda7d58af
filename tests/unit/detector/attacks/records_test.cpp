// What the history says of some traffic, in simulated time.
#include <gmock/gmock.h>

#include "unit/detector/attacks/scene.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr const char* kHost = "192.0.2.7";
constexpr ParsedFields kDns{17, 0, 53, 9};

double second_of(const Json& time) {
  return std::chrono::duration<double>(wall_time_in(time).time_since_epoch() - kZero.time_since_epoch()).count();
}

double peak_of(const Json& record) { return record.at("peak").at("packets_per_s"); }

double top_of_plot(const Json& record) {
  return std::ranges::max(record.at("rates").at("packets_per_s").get<std::vector<double>>());
}

std::vector<std::string> all(const Json& list, const char* field) {
  std::vector<std::string> values;
  std::ranges::transform(list, std::back_inserter(values), [&](const Json& item) { return item.value(field, ""); });
  return values;
}

/// Its times are within `slack` seconds of these, and its peak and plot within 15% of this rate.
void expect_flood(const Json& record, double from, double to, double per_s, double slack = 0.25) {
  SCOPED_TRACE(record.dump());
  EXPECT_NEAR(second_of(record.at("started")), from, slack);
  EXPECT_NEAR(second_of(record.at("ended")), to, slack);
  EXPECT_NEAR(record.at("duration_ms").get<double>() / 1000,
              second_of(record.at("ended")) - second_of(record.at("started")), 1e-6);
  EXPECT_NEAR(peak_of(record), per_s, 0.15 * per_s);
  EXPECT_NEAR(top_of_plot(record), per_s, 0.15 * per_s);
  EXPECT_GE(peak_of(record), top_of_plot(record));
}

/// The limit is 1,000 packets a second.
class Records : public testing::Test {
 protected:
  Records() {
    scene.policy.limit = {.packets_per_s = 1000};
    scene.ingresses = 1;
  }

  /// The alert lasts for as long as the floods do.
  void run(Duration alert_at, Duration end) {
    scene.run(alert_at, end);
    Duration last_over = scene.published_per_s > 0 ? end : alert_at;
    for (const Flow& flow : scene.flows) {
      last_over = flow.end < end ? std::max(last_over, flow.end) : last_over;
    }
    scene.finish(last_over);
  }

  /// By victim, which is empty for none.
  [[nodiscard]] std::map<std::string, Json> listed() const {
    std::map<std::string, Json> records;
    for (const Json& one : scene.books.listed()) {
      EXPECT_TRUE(records.emplace(one.at("victim").is_null() ? "" : one.value("victim", ""), one).second) << one;
    }
    return records;
  }

  Scene scene;
  AttackHistory& history = scene.books.history;
  ActionNotes& notes = scene.books.notes;
};

TEST_F(Records, APublishedFloodHasItsOwnBesideASmallVictim) {
  scene.published_per_s = 500'000;
  scene.flows = {{7, 7, 3000, 4s, 6s}};
  run(10ms, 12s);
  expect_flood(listed().at(kHost), 4, 6, 3000);
  expect_flood(listed().at(""), 0, 12, 500'000, 0.5);
}

TEST_F(Records, TrafficThatCannotBeFetchedIsNotAVictims) {
  scene.ingresses = 2;
  scene.blocked = 1;
  scene.flows = {{7, 7, 8000, 0s, 6s}};
  run(10ms, 9s);
  for (const auto& [victim, ingress] : {std::pair(kHost, 0), {"", 1}}) {
    expect_flood(listed().at(victim), 0, 6, 4000);
    EXPECT_EQ(listed().at(victim).at("ingresses"), Json({{{"replica", ingress}, {"name", nullptr}, {"share", 1.0}}}));
    EXPECT_EQ(listed().at(victim).at("missing_ingresses"), Json({{{"replica", 1}, {"name", nullptr}}}));
  }
}

TEST_F(Records, AnIngressThatRestartsBeforeItsSamplesHaveLeftIsNamedAsMissing) {
  scene.ingresses = 2;
  scene.blocked = 1;
  scene.restarts_at = 2s;
  scene.flows = {{7, 7, 8000, 0s, 6s}};
  run(10ms, 9s);
  EXPECT_EQ(listed().at(kHost).value("missing_ingresses", Json()), Json({{{"replica", 1}, {"name", nullptr}}}));
}

TEST_F(Records, AnIngressThatLosesPacketsIsNamedAsMissingOnlyForThatTime) {
  scene.flows = {{7, 7, 8000, 0s, 2s}, {8, 8, 8000, 4s, 6s}, {9, 9, 8000, 8s, 9s}};
  scene.loses = {4500ms, 5s};
  run(10ms, 12s);
  EXPECT_FALSE(listed().at(kHost).contains(kMissing));
  EXPECT_TRUE(listed().at("192.0.2.8").contains(kMissing));
  EXPECT_FALSE(listed().at("192.0.2.9").contains(kMissing));
}

TEST_F(Records, WhatADeadActorHadYetToWriteDoesNotSplitAnAttack) {
  scene.policy.hold = 200ms;
  scene.flows = {{7, 7, 5000, 0s, 9s}};
  scene.run(10ms, 4900ms);
  std::vector<Json> entries;
  for (const std::string& text : history.newest(AttackSearch(100))) {
    Json& entry = entries.emplace_back(Json::parse(text));
    interrupt(entry, wall_time_in(entry.at("updated")));
    // The next run gets the samples that the ingress had yet to deliver.
    Json rest = Json::parse(text);
    rest["started"] = to_utc(WallTime(floor<std::chrono::milliseconds>((kZero + 4900ms).time_since_epoch())));
    entries.push_back(rest);
  }
  EXPECT_EQ(std::ranges::count(merge_attacks(entries), false, &MergedAttack::is_explained), 1);
}

TEST_F(Records, SumsWhoseTimesWereRoundedOutwardGiveNoPeakOverTheTrueRate) {
  Alert alert{.id = 1, .key = Key{0}, .limit = scene.policy.limit, .started = kZero};
  scene.books.recorder.flag(alert, {}, {.allowance = {alert.limit, 1s}}, kZero);
  for (Time from = kZero; from < kZero + 5s; from += 200ms) {
    scene.books.recorder.count(alert.subject(), {from, from + 220ms, SampledLoad::exactly(18'000, 0)});
  }
  scene.books.turn(scene.table, kZero + 5s);
  EXPECT_THAT(peak_of(listed().at("")), testing::AllOf(testing::Ge(81'000), testing::Le(90'000)));
}

TEST(SampleSender, ANewRunLeavesTheTimeSinceTheLastOneMissing) {
  Books books;
  const Configuration configuration;
  const PrefixTable table{PrefixList(std::vector{Prefix::parse("192.0.2.0/24")})};
  Alert alert{.id = 1, .key = Key{0}, .limit = {.packets_per_s = 1000}, .started = kZero};
  const auto hear_run = [&](std::uint64_t run, Time began, Time now) {
    books.follow(std::array<std::uint16_t, 1>{0}, {}, now);
    books.recorder.flag(alert, {}, {.allowance = {alert.limit, 1s}}, now);
    SampleSender sender(0, run, began);
    sender.flag(SampleInterest::of(alert, 0), true, now);
    sender.cut({nullptr, &configuration, kExactTime}, now);
    books.feed.take(read_batches(sender.parcel_for(0).bytes, kExactTime).at(0), now);
    books.turn(table, now);
  };
  // The first alert ends while its ingress is down.
  alert.last_over = kZero + 3s;
  alert.ended = kZero + 4s;
  hear_run(1, kZero - 1min, kZero + 3s);
  alert = {.id = 2, .key = Key{0}, .limit = alert.limit, .started = kZero + 6100ms};
  hear_run(2, kZero + 6s, kZero + 6200ms);
  EXPECT_THAT(books.listed(),
              testing::AllOf(testing::SizeIs(2),
                             testing::Each(testing::Truly([](const Json& it) { return it.contains(kMissing); }))));
}

TEST_F(Records, AFloodInOneFlowRecordHasThatFlowsTimesAndPort) {
  scene.flow_records = {{13s, flow_record(50'000, 0s, 10s, 3s)}};
  run(13s, 15s);
  expect_flood(listed().at(kHost), 0, 10, 5000);
  EXPECT_EQ(listed().size(), 1U);
  EXPECT_EQ(scene.findings.victims.at(0).address.to_string(), kHost);
  EXPECT_EQ(listed().at(kHost).at("kinds").at(0).at("source_port"), 123);
}

TEST_F(Records, AWeakFloodUnderAHoldStartsWithinThatHold) {
  scene.sampling = 10;
  scene.hold = 1s;
  scene.flows = {{7, 7, 1500, 2s, 22s}};
  run(7s, 27s);
  EXPECT_NEAR(second_of(listed().at(kHost).at("started")), 2, 1);
  EXPECT_NEAR(second_of(listed().at(kHost).at("rates").at("from")), 2, 1);
  EXPECT_NEAR(second_of(listed().at(kHost).at("ended")), 22, 1);
}

TEST_F(Records, AFloodStartsBeforeALongWindowIsFull) {
  scene.window = 10s;
  scene.flows = {{7, 7, 300, 0s, 30s, kHttps}, {7, 7, 1200, 4s, 22s}};
  run(10s, 30s);
  expect_flood(listed().at(kHost), 4, 22, 1500, 1.25);
}

TEST_F(Records, AnIngressThatExportsFlowsHasItsShare) {
  scene.ingresses = 2;
  scene.flows = {{7, 7, 4000, 0s, 8s}};
  for (Duration due = 1s; due <= 8s; due += 1s) {
    scene.flow_records.emplace(due, flow_record(16'000, due - 1s, due));
  }
  run(10ms, 12s);
  const Json largest = listed().at(kHost).at("ingresses").at(0);
  EXPECT_EQ(largest.at("replica"), 1);
  EXPECT_NEAR(largest.at("share").get<double>(), 0.9, 0.02);
}

TEST_F(Records, ABurstIsNotBlamedOnANeighbourWhoseFlowIsReportedAroundIt) {
  for (const Duration reported : {19'700ms, 20'100ms, 20'250ms}) {
    Scene burst;
    burst.policy = scene.policy;
    burst.flows = {{9, 9, 2500, 20s, 20'160ms}};
    burst.flow_records = {{reported, flow_record(5000, reported - 10s, reported)}};
    burst.run(20'010ms, 22s);
    ASSERT_EQ(burst.findings.victims.size(), 1U);
    EXPECT_EQ(burst.findings.victims[0].address.to_string(), "192.0.2.9");
    EXPECT_GT(burst.findings.victims[0].share, 0.8);
  }
}

TEST_F(Records, ABurstKeepsItsVictimThroughALongHoldHoweverLateItsSamplesAre) {
  for (const Duration round_trip : {2ms, 12'000ms}) {
    Scene burst;
    burst.policy = scene.policy;
    burst.round_trip = round_trip;
    burst.flows = {{9, 9, 900, 0s, 12s, kHttps}, {7, 7, 3000, 1s, 1020ms}};
    burst.run(1020ms, 12s);
    EXPECT_EQ(burst.findings.victims.at(0).address.to_string(), kHost);
  }
}

TEST_F(Records, AFlowUnderTheLimitDoesNotProlongAFlood) {
  scene.flows = {{7, 7, 2200, 18'500ms, 22'500ms}};
  scene.flow_records = {{20s, flow_record(8500, 10s, 20s)}, {30s, flow_record(8500, 20s, 30s)}};
  run(18'510ms, 32s);
  EXPECT_NEAR(second_of(listed().at(kHost).at("ended")), 22.5, 0.25);
  EXPECT_LT(scene.last_over, 23s);
}

TEST_F(Records, AFlowOverTheLimitProlongsAFlood) {
  scene.flows = {{7, 7, 2200, 18'500ms, 22'500ms}};
  scene.flow_records = {{20s, flow_record(8500, 10s, 20s)}, {30s, flow_record(12'000, 20s, 30s)}};
  run(18'510ms, 32s);
  EXPECT_NEAR(second_of(listed().at(kHost).at("ended")), 30, 0.25);
}

TEST_F(Records, TheRecordsOfASteadyFlowDoNotAddUpWhereTheirIntervalsOverlap) {
  for (const Duration end : {20s, 30s, 40s}) {
    scene.flow_records.emplace(end, flow_record(1'000'000, end - 11'500ms, end));
  }
  run(20s, 42s);
  EXPECT_THAT(peak_of(listed().at(kHost)), testing::AllOf(testing::Gt(85'000), testing::Le(100'000)));
  EXPECT_THAT(top_of_plot(listed().at(kHost)), testing::AllOf(testing::Gt(85'000), testing::Le(100'000)));
}

TEST_F(Records, ASpreadFloodDoesNotNameAHostWhoseTrafficIsAsBefore) {
  scene.flows = {{5, 5, 400, 0s, 9s, kHttps}, {128, 255, 5000, 4s, 7s}};
  run(4010ms, 9s);
  EXPECT_THAT(all(listed().at("").at("victims"), "address"),
              testing::AllOf(testing::Not(IsEmpty()), testing::Not(testing::Contains("192.0.2.5"))));
}

TEST_F(Records, AFloodThatWasFlaggedLateDoesNotNameItEither) {
  scene.flows = {{5, 5, 400, 0s, 12s, kHttps}, {128, 255, 1100, 4s, 10s}};
  run(8s, 12s);
  EXPECT_NEAR(second_of(listed().at("").at("started")), 4, 0.5);
  EXPECT_THAT(all(listed().at("").at("victims"), "address"), testing::Not(testing::Contains("192.0.2.5")));
  expect_flood(listed().at(""), 4, 10, 1500, 0.5);
}

TEST_F(Records, HostsThatRiseALittleAreNamedBeforeOneWithAFewNewPackets) {
  scene.flows = {{5, 6, 780, 0s, 9s}, {5, 6, 300, 4s, 7s}, {9, 9, 10, 4s, 7s}};
  run(4010ms, 9s);
  EXPECT_THAT(all(listed().at("").at("victims"), "address"), UnorderedElementsAre("192.0.2.5", "192.0.2.6"));
}

TEST_F(Records, ASparselySampledFloodBesideAVictimHasItsOwn) {
  scene.sampling = 500;
  scene.flows = {{7, 7, 20'000, 0s, 50s}, {128, 255, 1700, 0s, 50s}};
  run(500ms, 55s);
  EXPECT_GT(listed().at("").at("duration_ms"), 40'000);
}

TEST_F(Records, SamplesThatWereLostWithAnIngressAreNoFloodOfTheRest) {
  scene.flows = {{7, 7, 20'000, 0s, 8s}};
  scene.on_look = [this](Time now, std::span<const Conviction>) {
    const Duration time = now - kZero;
    // The meters date a little of it differently at both ends.
    scene.published_per_s = (time > 4s && time < 5s) || time < 200ms || (time > 7800ms && time < 8s) ? 20'000 : 0;
  };
  run(10ms, 10s);
  EXPECT_FALSE(listed().contains(""));
}

TEST_F(Records, PulsesAreNotDescribedByTheTrafficBetweenThem) {
  scene.flows = {{5, 5, 700, 0s, 12s, kHttps}};
  for (Duration pulse = 2s; pulse < 10s; pulse += 1s) {
    scene.flows.push_back({7, 7, 4000, pulse, pulse + 50ms});
  }
  run(2010ms, 12s);
  EXPECT_THAT(all(listed().at("").at("victims"), "address"), ElementsAre(kHost));
  EXPECT_EQ(listed().at("").at("kinds").at(0).at("protocol"), "udp");
}

TEST_F(Records, ANeighboursBurstsDoNotLengthenAVictimsFlood) {
  scene.flows = {{7, 7, 20'000, 0s, 3s}};
  for (Duration burst = 4s; burst < 12s; burst += 1s) {
    scene.flows.push_back({9, 9, 3000, burst, burst + 30ms});
  }
  scene.run(10ms, 13s);
  scene.finish(11s);
  expect_flood(listed().at(kHost), 0, 3, 20'000);
}

TEST_F(Records, ABurstBesideALargeFloodHasItsOwn) {
  scene.flows = {{7, 7, 15'000, 0s, 12s}, {9, 9, 8000, 4s, 4100ms}};
  run(10ms, 14s);
  expect_flood(listed().at(""), 4, 4.1, 8000);
  EXPECT_THAT(all(listed().at("").at("victims"), "address"), ElementsAre("192.0.2.9"));
}

TEST_F(Records, AVictimsPeakIsThatOfItsShortRise) {
  scene.flows = {{5, 5, 500, 0s, 3s, kHttps}, {7, 7, 2000, 0s, 3s}, {7, 7, 10'000, 1700ms, 2s}};
  run(10ms, 5s);
  expect_flood(listed().at(kHost), 0, 3, 12'000);
}

TEST_F(Records, AFloodBesideAVictimHasItsOwnTimesPlotHostsAndPackets) {
  scene.flows = {{7, 7, 20'000, 0s, 8s}, {128, 131, 3000, 2s, 6s, kDns}};
  run(10ms, 10s);
  const Json rest = listed().at("");
  expect_flood(rest, 2, 6, 3000);
  EXPECT_EQ(rest.at("id"), listed().at(kHost).at("id"));
  EXPECT_EQ(rest.at("ingresses").size(), 1U);
  EXPECT_THAT(all(rest.at("victims"), "address"),
              UnorderedElementsAre("192.0.2.128", "192.0.2.129", "192.0.2.130", "192.0.2.131"));
  const std::string packets = history.packets().read(rest.at("sample"));
  EXPECT_THAT(packets, testing::HasSubstr(std::string("\xC0\0\2\x80", 4)));
  EXPECT_THAT(packets, testing::Not(testing::HasSubstr(std::string("\xC0\0\2\7", 4))));
}

TEST_F(Records, VictimsThatTakeLongToProveAreNoFloodOfTheRest) {
  scene.sampling = 10;
  scene.hold = 1s;
  scene.flows = {{8, 15, 8 * 2000, 1s, 10s}};
  run(1100ms, 15s);
  EXPECT_EQ(listed().size(), 8U);
  EXPECT_FALSE(listed().contains(""));
}

TEST_F(Records, ARestartInTheHoldEndsAnAttackWithItsFlood) {
  scene.policy.hold = 30s;
  scene.flows = {{7, 7, 5000, 0s, 2s}};
  scene.run(10ms, 12s);
  for (const std::string& text : history.newest(AttackSearch(100))) {
    Json entry = Json::parse(text);
    EXPECT_EQ(entry.at("active"), true);
    interrupt(entry, wall_time_in(entry.at("updated")));
    EXPECT_NEAR(second_of(entry.at("ended")), 2, 0.2);
    EXPECT_NEAR(entry.at("duration_ms").get<double>(), 2000, 200);
  }
  scene.finish(2s);
  expect_flood(listed().at(kHost), 0, 2, 5000);
}

TEST_F(Records, ALimitThatAFloodNeverPassedIsNotIts) {
  scene.flows = {{7, 7, 3000, 0s, 4s}};
  scene.on_look = [this](Time now, std::span<const Conviction>) {
    if (now > kZero + 2s) {
      scene.flag.rule = "acme";
      scene.flag.limit = scene.terms.allowance.limit = {.packets_per_s = 50'000};
      scene.books.recorder.set_terms(scene.flag.subject(), scene.table.prefix_of(Key{0}), scene.terms);
    }
  };
  run(10ms, 6s);
  EXPECT_THAT(history.newest(AttackSearch(100)),
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::HasSubstr(R"("rule":"default")"))));
  EXPECT_EQ(listed().at(kHost).at("limit").at("packets_per_s"), 1000);
}

TEST_F(Records, AnAddressThatCountsProveIsTheVictim) {
  scene.table = PrefixTable(PrefixList(std::vector{Prefix::parse(kHost)}));
  scene.published_per_s = 10'000;
  run(10ms, 3s);
  EXPECT_THAT(all(listed().at(kHost).at("victims"), "address"), ElementsAre(kHost));
}

TEST_F(Records, AVictimHasTheBanAroundItAndARouteThatCameLate) {
  scene.flows = {{7, 7, 5000, 0s, 2s}};
  run(10ms, 4s);
  std::vector<Ban> bans{{.prefix = Prefix::parse("192.0.2.0/24"), .by_hand = true},
                        {.prefix = Prefix::parse("192.0.2.0/28")}};
  for (const Duration time : {4s, 20s, 40s}) {
    bans.back().blackholed = time == 40s;
    notes.note(bans, {}, history, kZero + time);
  }
  EXPECT_THAT(all(listed().at(kHost).at("actions"), "action"), ElementsAre("ban", "blackhole"));
  notes.note({}, {}, history, kZero + 70s);
  EXPECT_TRUE(notes.empty());
}

TEST_F(Records, ThePacketsHaveSomeOfAWeakPartBesideOneThatIsFarLarger) {
  scene.sampling = 100;
  scene.flows = {{7, 7, 5000, 0s, 10s, kDns}, {7, 7, 50e6, 10s, 13s}};
  run(10ms, 15s);
  EXPECT_THAT(history.packets().read(listed().at(kHost).at("sample")),
              testing::HasSubstr(std::string("\xC0\0\2\7\0\x35", 6)));
}

TEST_F(Records, EachVictimOfOneAlertHasItsOwnWhetherOrNotAnythingIsBanned) {
  for (const bool bans : {true, false}) {
    Scene two;
    two.config.exabgp.pipe = bans ? "/pipe" : "";
    two.sampling = 16;
    two.flows = {{9, 9, 1000, 0s, 12s, kHttps}, {7, 7, 90'000, 1s, 5s}, {8, 8, 30'000, 5s, 8s, kSyn}};
    two.run(1010ms, 12s);
    EXPECT_EQ(two.names().size(), bans ? 2U : 0U);
    const std::vector<Json> records = two.books.listed();
    ASSERT_EQ(records.size(), 2U);
    expect_flood(records[0], 1, 5, 90'000, 0.15);
    expect_flood(records[1], 5, 8, 30'000, 0.15);
    EXPECT_NEAR(peak_of(records[0]), 90'000, 9000);
    EXPECT_NEAR(peak_of(records[1]), 30'000, 3000);
    EXPECT_EQ(records[0].at("kinds").at(0).at("source_port"), 123);
    EXPECT_EQ(records[1].at("kinds").at(0).at("tcp_flags"), "S");
    ASSERT_EQ(two.findings.victims.size(), 2U);
    EXPECT_NEAR(two.findings.victims[0].share, 0.79, 0.03);
    EXPECT_NEAR(two.findings.kinds.at(1).share, 0.2, 0.03);
  }
}

TEST_F(Records, EachPartOfAFloodWeighsByItsTrafficAndWhatCameAroundIsLeftOut) {
  for (const Duration hold : {0s, 1s}) {
    Scene parts;
    parts.sampling = 16;
    parts.hold = hold;
    parts.flows = {{7, 7, 5000, 0s, 25s, kHttps}, {7, 7, 200'000, 2s, 10s}, {7, 7, 50'000, 10s, 19s, kSyn}};
    parts.run(2010ms, 25s);
    ASSERT_EQ(parts.books.listed().size(), 1U);
    const Json kinds = parts.books.listed()[0].at("kinds");
    EXPECT_EQ(kinds.at(0).at("source_port"), 123);
    EXPECT_EQ(parts.findings.kinds.at(0).kind, (TrafficKind{17, 123}));
    for (const auto& [place, share] : {std::pair(0, 1600.0 / 2135), {1, 450.0 / 2135}}) {
      EXPECT_NEAR(kinds.at(place).value("share", 0.0), share, 0.04);
      EXPECT_NEAR(parts.findings.kinds.at(place).share, share, 0.04);
    }
  }
}

TEST_F(Records, ABurstThatIsTooShortForAProofStaysInItsAlertsFindings) {
  scene.flows = {{8, 8, 10'000, 1s, 1050ms, kSyn}, {7, 7, 2000, 2s, 4s}};
  run(1010ms, 5s);
  EXPECT_THAT(listed(), UnorderedElementsAre(testing::Key(""), testing::Key(kHost)));
  EXPECT_EQ(scene.findings.victims.size(), 2U);
}

TEST_F(Records, ASpreadFloodStaysOnRecordBesideALaterOneThatIsFarLarger) {
  scene.policy.limit = {.packets_per_s = 10'000};
  scene.sampling = 16;
  scene.flows = {{128, 255, 20'000, 1s, 3s, kSyn}, {7, 7, 3'000'000, 4s, 19s}};
  run(1010ms, 20s);
  EXPECT_THAT(listed(), UnorderedElementsAre(testing::Key(""), testing::Key(kHost)));
}

double sampled_peak(unsigned seed, std::uint32_t sampling, std::vector<Flow> flows) {
  Scene scene(seed);
  scene.policy.limit = {.packets_per_s = 3000};
  scene.ingresses = 1;
  scene.sampling = sampling;
  scene.flows = std::move(flows);
  scene.run(scene.flows.front().begin + 50ms, scene.flows.back().end + 1s);
  scene.finish(scene.flows.back().end);
  return peak_of(scene.books.listed().at(0));
}

TEST(Recorder, ACarpetThatItCannotKeepUpWithLeavesRoomForLargerFloods) {
  Recorder recorder;
  std::uint32_t keys = 0;
  const auto is_recorded = [&](double times_limit) {
    const Rate limit{.packets_per_s = 100};
    Alert alert{.id = ++keys, .key = Key{keys}, .limit = limit, .started = kZero};
    alert.peak = limit * times_limit;
    recorder.flag(alert, {}, {}, kZero);
    return recorder.follows(alert.subject());
  };
  for (const double times_limit : {2, 10, 100}) {
    std::size_t recorded = 0;
    for (std::size_t flood = 0; flood < 2 * kAttacksKept; ++flood) {
      recorded += is_recorded(times_limit) ? 1 : 0;
    }
    EXPECT_GE(recorded, times_limit == 2 ? kAttacksKept : 1000);
    EXPECT_FALSE(is_recorded(times_limit));
  }
}

TEST(Recorder, ALargeFloodDoesNotWaitBehindACarpet) {
  Books books;
  const Rate limit{.packets_per_s = 100};
  for (std::uint32_t key = 0; key <= 5000; ++key) {
    Alert alert{.id = key + 1, .key = Key{key}, .limit = limit, .started = kZero};
    alert.peak = limit * (key < 5000 ? 1.5 : 100);
    books.recorder.flag(alert, {}, {.allowance = {limit, 1s}}, kZero);
  }
  books.turn(PrefixTable(PrefixList(std::vector{Prefix::parse("192.0.2.0/24")})), kZero);
  EXPECT_THAT(books.history.newest(AttackSearch(1000)),
              testing::Contains(testing::HasSubstr(R"("packets_per_s":10000)")));
}

TEST(SampledPeaks, AreThoseOfThePulsesHoweverLongTheseGoOn) {
  for (const int pulses : {3, 20}) {
    std::vector<Flow> flows;
    for (Duration begin = 2030ms; std::ssize(flows) < pulses; begin += 1210ms) {
      flows.push_back({7, 7, 10'000, begin, begin + 500ms});
    }
    for (unsigned seed = 1; seed <= 3; ++seed) {
      EXPECT_NEAR(sampled_peak(seed, 10, flows), 10'000, 1000) << pulses << " pulses, seed " << seed;
    }
  }
}

TEST(SampledPeaks, AreNotInflatedBySparseSamples) {
  for (unsigned seed = 1; seed <= 10; ++seed) {
    EXPECT_LT(sampled_peak(seed, 100, {{7, 7, 4000, 2s, 22s}}), 4500) << seed;
  }
}

}  // namespace
}  // namespace tallycast::detector
