// What the history says of some traffic, in simulated time.
#include <gmock/gmock.h>

#include "detector/attacks/attack_merge.hpp"
#include "detector/attacks/pcap_file.hpp"
#include "unit/service/scene.hpp"

namespace tallycast::act {
namespace {

using service::Json;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr const char* kHost = "192.0.2.7";
constexpr ingest::ParsedFields kDns{17, 0, 53, 9};

double second_of(const Json& time) {
  return std::chrono::duration<double>(service::wall_time_in(time).time_since_epoch() - kZero.time_since_epoch())
      .count();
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
    scene.on_look = [this](Time now, std::span<const Conviction> convictions) { look(now, convictions); };
  }

  void look(Time now, std::span<const Conviction> convictions) {
    service::CaseState& attack = scene.attack;
    attack.serial = serial;
    metered = std::max(metered, attack.alert.started);
    attack.meter({metered, now, Load::exactly(packets_between(metered - kZero, now - kZero), 0)});
    metered = now;
    std::ranges::transform(convictions, std::inserter(attack.convicted, attack.convicted.end()), &Conviction::prefix);
    record.take_victims(attack, archive, now);
    service::CaseRecord::examine(attack, archive);
    record.write(attack, archive, now);
  }

  [[nodiscard]] double packets_between(Duration from, Duration to) const {
    using Seconds = std::chrono::duration<double>;
    double packets = scene.published_per_s * Seconds(to - from).count();
    for (const Flow& flow : scene.flows) {
      packets += flow.per_s * std::max(Seconds(std::min(to, flow.end) - std::max(from, flow.begin)).count(), 0.0);
    }
    return packets;
  }

  void close(Time now) {
    scene.attack.closed = scene.attack.alert.ended = now;
    scene.attack.inquiry->finish();
    record.take_victims(scene.attack, archive, now);
    record.write(scene.attack, archive, now);
  }

  void run(Duration alert_at, Duration end) {
    scene.run(alert_at, end);
    close(kZero + end);
  }

  /// By victim, which is empty for none.
  [[nodiscard]] std::map<std::string, Json> listed() const {
    std::vector<Json> entries;
    for (const std::string& text : history.newest(service::AttackSearch(100))) {
      entries.push_back(Json::parse(text));
    }
    std::map<std::string, Json> records;
    for (const auto& [one, reports, is_explained] : service::merge_attacks(std::move(entries))) {
      EXPECT_TRUE(is_explained ||
                  records.emplace(one.at("victim").is_null() ? "" : one.value("victim", ""), one).second);
    }
    return records;
  }

  Scene scene;
  service::AttackHistory history{""};
  service::ActionNotes notes;
  service::Archive archive{&history, &notes, &scene.table, &scene.policy.groups,
                           std::make_shared<std::vector<std::string>>()};
  service::CaseRecord record;
  std::uint64_t serial = history.next_serial();
  Time metered;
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
  scene.on_look = [this](Time now, std::span<const Conviction> convictions) {
    scene.attack.alert.ingresses = {{0, 0.5}, {1, 0.5}};
    look(now, convictions);
  };
  run(10ms, 9s);
  for (const auto& [victim, ingress] : {std::pair(kHost, 0), {"", 1}}) {
    expect_flood(listed().at(victim), 0, 6, 4000);
    EXPECT_EQ(listed().at(victim).at("ingresses"), Json({{{"replica", ingress}, {"name", nullptr}, {"share", 1.0}}}));
  }
}

TEST_F(Records, AFloodInOneFlowRecordHasThatFlowsTimesAndPort) {
  scene.attack.alert = {.key = Key{0}, .rule = "default", .limit = scene.policy.limit, .started = kZero + 13s};
  Inquiry& inquiry = scene.attack.inquiry.emplace(Prefix::parse("192.0.2.0/24"), Terms{{scene.policy.limit, 1s}, 20ms},
                                                  scene.attack.alert);
  inquiry.hear(flow_record(50'000, 0s, 10s, 3s));
  const Time now = kZero + 13'020ms;
  look(now, inquiry.judge({now, now, 2048}));
  close(now + 2s);
  expect_flood(listed().at(kHost), 0, 10, 5000);
  const Figures whole = inquiry.whole({});
  EXPECT_LT(abs(whole.began - kZero) + abs(whole.last_over - kZero - 10s), 500ms);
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
  scene.flows = {{7, 7, 2000, 0s, 8s}};
  scene.on_look = [this, due = Duration(1s)](Time now, std::span<const Conviction> convictions) mutable {
    scene.attack.alert.ingresses = {{0, 1}};
    look(now, convictions);
    if (due <= 8s && now >= kZero + due) {
      scene.attack.inquiry->hear(flow_record(18'000, due - 1s, due));
      due += 1s;
    }
  };
  run(10ms, 12s);
  const Json largest = listed().at(kHost).at("ingresses").at(0);
  EXPECT_EQ(largest.at("replica"), 3);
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

TEST_F(Records, AFlowUnderTheLimitDoesNotProlongAFlood) {
  scene.flows = {{7, 7, 2200, 18'500ms, 22'500ms}};
  scene.flow_records = {{20s, flow_record(8500, 10s, 20s)}, {30s, flow_record(8500, 20s, 30s)}};
  run(18'510ms, 32s);
  EXPECT_NEAR(second_of(listed().at(kHost).at("ended")), 22.5, 0.25);
  EXPECT_LT(scene.attack.inquiry->last_over(), kZero + 23s);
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
  scene.on_look = [this](Time now, std::span<const Conviction> convictions) {
    const Duration time = now - kZero;
    // The meters date a little of it differently at both ends.
    scene.published_per_s = (time > 4s && time < 5s) || time < 200ms || (time > 7800ms && time < 8s) ? 20'000 : 0;
    look(now, convictions);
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
  scene.attack.inquiry->flagged(kZero + 11s);
  close(kZero + 13s);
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
  for (const std::string& text : history.newest(service::AttackSearch(100))) {
    Json entry = Json::parse(text);
    EXPECT_EQ(entry.at("active"), true);
    service::interrupt(entry, service::wall_time_in(entry.at("updated")));
    EXPECT_NEAR(second_of(entry.at("ended")), 2, 0.2);
    EXPECT_NEAR(entry.at("duration_ms").get<double>(), 2000, 200);
  }
  close(kZero + 32s);
  expect_flood(listed().at(kHost), 0, 2, 5000);
}

TEST_F(Records, ALimitThatAFloodNeverPassedIsNotIts) {
  scene.flows = {{7, 7, 3000, 0s, 4s}};
  scene.on_look = [this](Time now, std::span<const Conviction> convictions) {
    if (now > kZero + 2s) {
      scene.attack.alert.rule = "acme";
      scene.attack.alert.limit = {.packets_per_s = 50'000};
    }
    look(now, convictions);
  };
  run(10ms, 6s);
  EXPECT_THAT(history.newest(service::AttackSearch(100)),
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::HasSubstr(R"("rule":"default")"))));
  EXPECT_EQ(listed().at(kHost).at("limit").at("packets_per_s"), 1000);
}

TEST_F(Records, AnAddressThatCountsProveIsTheVictim) {
  scene.table = ingest::PrefixTable(ingest::PrefixList(std::vector{Prefix::parse(kHost)}));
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

}  // namespace
}  // namespace tallycast::act
