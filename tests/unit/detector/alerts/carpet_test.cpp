// Thousands of floods at once: what they cost a replica, and that nothing is lost for it.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <set>

#include "protocol/fast/rates/frames.hpp"
#include "unit/detector/alerts/sums_rig.hpp"

namespace tallycast::detector {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr std::uint32_t kCarpetKeys = 2000;
constexpr Network kTwoIngresses{.ingresses = 2};

std::vector<Flow> carpet(double times, std::uint32_t first = 100) {
  return flows_on(keys_from(first, kCarpetKeys), times * kLimit);
}

std::size_t frames_of(const SumsRig& rig, Kind kind) {
  return std::ranges::count(rig.sent, kind, [](const SumsRig::Sent& sent) { return Frame(sent.frame).kind(); });
}

Alert alert_on(const Detector& detector, Key key) {
  const std::vector<Alert> alerts = detector.active_alerts();
  const auto found = std::ranges::find(alerts, key, &Alert::key);
  return found != alerts.end() ? *found : Alert{};
}

/// Rises of `count` keys from `first` on.
RateReport rises(std::uint32_t first, std::uint32_t count, Time at) {
  RateReport report{.limit = {{kLimit}}};
  for (const Key key : keys_from(first, count)) {
    report.peaks.push_back({subject_of(key), report.limit, {2 * kLimit}, {2 * kLimit}, at, at, 1});
  }
  return report;
}

RateReport empty_list(const Detector& detector, Time made) {
  return {.limit = detector.rules()->general(),
          .digest = detector.rules()->plan().digest(),
          .coverage = RateCoverage{.since = made - 1s, .made = made, .peaks_since = made - 200ms, .current_to = made}};
}

TEST(Carpet, ItsRisesArePackedAndItsListsAreShort) {
  SumsRig rig(1);
  rig.sent.clear();
  rig.run(carpet(2), 50ms, kTwoIngresses);
  EXPECT_EQ(rig.started.size(), kCarpetKeys);
  EXPECT_LE(frames_of(rig, Kind::kRates), 2 * kCarpetKeys / 70) << "through each of two switches";
  EXPECT_LE(frames_of(rig, Kind::kRatesAgain), 2 * 10U);
  rig.run(carpet(2), 950ms, kTwoIngresses);
  rig.sent.clear();
  rig.run(carpet(2), 2s, kTwoIngresses);
  EXPECT_EQ(frames_of(rig, Kind::kRates), 0U);
  EXPECT_LE(frames_of(rig, Kind::kRatesLater), 2 * 90U) << "whole lists take 450 frames a second";
  EXPECT_THAT(rig.weaknesses(), IsEmpty());
  EXPECT_THAT(rig.ended, IsEmpty());
  for (const Alert& alert : rig.detector.active_alerts()) {
    ASSERT_NEAR(alert.peak.bits_per_s, 2 * kLimit, 0.02 * kLimit);
    ASSERT_GT(alert.metered.last_over, rig.replica_now() - 500ms);
    ASSERT_GT(alert.metered.count, 0U);
  }
}

TEST(Carpet, FloodsThatAreNewOrHaveGrownDoNotWaitForTheirTurn) {
  SumsRig rig(1);
  std::vector<Flow> flows = carpet(2);
  rig.run(flows, 500ms, kTwoIngresses);
  std::ranges::copy(flows_on(keys_from(10, 20), 9 * kLimit), std::back_inserter(flows));
  std::ranges::for_each(std::span(flows).first(20), [](Flow& flow) { flow.bits_per_s = 9 * kLimit; });
  // One measurement of each key, and then one list.
  rig.run(flows, 700ms, kTwoIngresses);
  for (const Flow& flow : flows | std::views::filter([](const Flow& one) { return one.bits_per_s > 2 * kLimit; })) {
    EXPECT_NEAR(alert_on(rig.detector, flow.key).peak.bits_per_s, 9 * kLimit, 0.1 * kLimit);
  }
}

TEST(Carpet, AShortOneKeepsItsPeaksAndSumsAndEndsOnTime) {
  SumsRig rig(2, rules_with({kLimit}, 2s));
  rig.run(carpet(3), 40ms, kTwoIngresses);
  rig.run({}, 1950ms, kTwoIngresses);
  EXPECT_THAT(rig.ended, IsEmpty());
  rig.run({}, 650ms, kTwoIngresses);
  ASSERT_EQ(rig.ended.size(), kCarpetKeys);
  for (const Alert& alert : rig.ended) {
    ASSERT_GT(alert.peak.bits_per_s, kLimit);
    ASSERT_GE(alert.metered.count, 1U);
  }
  EXPECT_THAT(rig.weaknesses(), IsEmpty());
}

TEST(Carpet, APeakThatHasItsTurnAfterItsAlertHasEndedIsNoMissedFlood) {
  Detector detector({.rules = rules_with({kLimit}), .meters = false, .started = kStart});
  detector.on_rates(rises(0, 1, kStart), kStart);
  for (Time now = kStart + 200ms; now < kStart + 4s; now += 200ms) {
    RateReport list = empty_list(detector, now);
    list.peaks = rises(0, now == kStart + 3200ms ? 1 : 0, kStart).peaks;
    detector.on_rates(list, now);
    ASSERT_THAT(weaknesses_of(detector, now), IsEmpty());
  }
  EXPECT_EQ(detector.ended_alerts().size(), 1U);
  EXPECT_THAT(detector.active_alerts(), IsEmpty());
}

TEST(Carpet, AlertsEndWhileItGoesOnJustUnderTheLimit) {
  SumsRig rig(1, rules_with({kLimit}, 3s));
  rig.run(carpet(2), 500ms, kTwoIngresses);
  rig.run(carpet(0.85), 2950ms, kTwoIngresses);
  EXPECT_THAT(rig.ended, IsEmpty());
  rig.run(carpet(0.85), 850ms, kTwoIngresses);
  EXPECT_EQ(rig.ended.size(), kCarpetKeys);
  EXPECT_EQ(rig.started.size(), kCarpetKeys);
}

TEST(Carpet, AReplicaThatLostItsRisesFlagsItAllByTheNextList) {
  for (const double before : {0.0, 0.8}) {
    SumsRig rig(1);
    rig.run(carpet(before), 500ms, kTwoIngresses);
    rig.loses = [](const SumsRig::Sent& sent) { return Frame(sent.frame).kind() != Kind::kRatesLater; };
    rig.run(carpet(2), 500ms, kTwoIngresses);
    EXPECT_EQ(rig.started.size(), kCarpetKeys);
    EXPECT_TRUE(rig.weaknesses().contains("late_rates"));
  }
}

TEST(Carpet, AReplicaThatLostThatListTooSaysSoUntilTheTurnsHaveFlaggedItAll) {
  SumsRig rig(1);
  rig.run({}, 2s);
  rig.loses = [](const SumsRig::Sent&) { return true; };
  rig.run(carpet(2), 500ms, kTwoIngresses);
  rig.loses = [](const SumsRig::Sent&) { return false; };
  rig.run(carpet(2), 800ms, kTwoIngresses);
  ASSERT_LT(rig.started.size(), kCarpetKeys);
  EXPECT_EQ(rig.weaknesses().at("late_rates"), INFINITY);
  rig.run(carpet(2), 1600ms, kTwoIngresses);
  EXPECT_EQ(rig.started.size(), kCarpetKeys);
  rig.run(carpet(2), 1600ms, kTwoIngresses);
  EXPECT_THAT(rig.weaknesses(), IsEmpty());
}

TEST(Carpet, ItsFlagsTakeNoMemoryAndWaitForNoBook) {
  std::size_t flagged = 0;
  std::size_t shown = 0;
  std::array<std::size_t, 2> in_use{};
  Detector detector({.rules = rules_with({kLimit}),
                     .meters = false,
                     .reserved_tracks = kReservedTracks,
                     .on_alert = [&](const Alert&) { in_use[flagged++ == 0 ? 0 : 1] = mallinfo2().uordblks; },
                     .on_shown = [&](const Alert&) { ++shown; }});
  detector.set_keeper([](bool) {});
  detector.on_rates(rises(0, kCarpetKeys, kStart), kStart);
  EXPECT_EQ(flagged, kCarpetKeys);
  EXPECT_EQ(in_use[0], in_use[1]);
  EXPECT_EQ(shown, 0U);
  detector.catch_up();
  EXPECT_EQ(detector.active_alerts().size(), kCarpetKeys);
}

// Fresh memory is slow to touch, and every replica would touch it at once.
TEST(Carpet, ItsRisesAndListsWaitForTheBookInLittleMemory) {
  SumsRig rig(2, rules_with({kLimit}, 2s));
  rig.detector.set_keeper([](bool) {});
  rig.run(carpet(2), 1500ms, kTwoIngresses);
  const auto in_use = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  rig.detector.catch_up();
  const std::size_t with_backlog = in_use();
  // That frees what the book has taken.
  rig.detector.on_rates(empty_list(rig.detector, rig.replica_now() - 1s), rig.replica_now());
  EXPECT_LE(with_backlog, in_use() + (1U << 20U)) << "as peaks they take 3 MiB";
  EXPECT_EQ(rig.detector.active_alerts().size(), kCarpetKeys);
}

class LateBook : public testing::Test {
 protected:
  LateBook() {
    detector.set_keeper([](bool) {});
    give(rises(0, 1000, kStart), 0s);
  }
  void give(const RateReport& report, Duration at) { detector.on_rates(report, kStart + at); }
  void list(Duration at) { give(empty_list(detector, kStart + at), at); }

  std::set<Key> flagged;
  Detector detector{{.rules = rules_with({kLimit}), .meters = false, .on_alert = [this](const Alert& alert) {
                       const Key key = alert.key.value();
                       EXPECT_TRUE(alert.active() ? flagged.insert(key).second : flagged.erase(key) == 1);
                     }}};
};

TEST_F(LateBook, EndsNoAlertWhoseFloodHasComeBackMeanwhile) {
  list(500ms);
  give(rises(0, 300, kStart + 510ms), 510ms);
  detector.catch_up();
  list(520ms);
  EXPECT_EQ(flagged.size(), 300U);
  detector.catch_up();
  EXPECT_EQ(detector.stats().alerts_active, 300U);
  EXPECT_EQ(detector.stats().alerts_started, 1000U);
  list(800ms);
  detector.catch_up();
  list(1s);
  EXPECT_THAT(flagged, IsEmpty());
}

TEST_F(LateBook, ThatStarvesHoldsUpNoFlagAndLosesNoAlertInBoundedMemory) {
  const std::size_t before = mallinfo2().uordblks;
  Duration at = 0s;
  for (std::uint32_t pulse = 0; pulse < 1000; ++pulse) {
    at += 20ms;
    give(rises(0, 1001 + pulse, kStart + at), at);
    ASSERT_EQ(flagged.size(), 1001 + pulse);
  }
  EXPECT_LT(mallinfo2().uordblks, before + (16U << 20U));
  detector.catch_up();
  EXPECT_EQ(detector.active_alerts().size(), 2000U);
  const auto lists_until = [&](Duration end) {
    for (; at < end; at += 20ms) {
      list(at);
      detector.catch_up();
    }
  };
  const Duration last = at;
  lists_until(last + 200ms);
  EXPECT_EQ(flagged.size(), 2000U) << "the book never saw the last rises";
  lists_until(last + 300ms);
  EXPECT_THAT(flagged, IsEmpty());
}

// Against a book that is never late: the same floods are flagged at every moment, or for longer.
TEST(Carpet, ThatMovesAndPulsesOverALossyLinkIsFlaggedHoweverLateTheBookIs) {
  std::mt19937_64 random(10801);
  std::array<SumsRig, 2> rigs{SumsRig(2), SumsRig(2)};
  rigs[1].detector.set_keeper([](bool) {});
  for (SumsRig& rig : rigs) {
    rig.loses = [chance = std::mt19937(1)](const SumsRig::Sent&) mutable { return chance() % 50 == 0; };
  }
  const auto flagged = [](const SumsRig& rig) {
    std::multiset<Key> keys;
    std::ranges::for_each(rig.started, [&](const Alert& alert) { keys.insert(*alert.key); });
    std::ranges::for_each(rig.ended, [&](const Alert& alert) { keys.erase(keys.find(*alert.key)); });
    return keys;
  };
  for (int step = 0; step < 40; ++step) {
    const std::uint32_t first = 100 + (random() % 8 * 500);
    const bool is_on = step < 25 && random() % 2 == 0;
    const Duration length = 10ms * (4 + (random() % 25));
    for (SumsRig& rig : rigs) {
      rig.run(is_on ? carpet(2, first) : std::vector<Flow>{}, length, kTwoIngresses);
    }
    const std::multiset<Key> late = flagged(rigs[1]);
    ASSERT_TRUE(std::ranges::includes(late, flagged(rigs[0]))) << step;
    ASSERT_TRUE(!is_on || std::ranges::includes(late, keys_from(first, kCarpetKeys))) << step;
    ASSERT_EQ(std::ranges::adjacent_find(late), late.end());
    if (random() % 3 == 0 || step > 35) {
      rigs[1].detector.catch_up();
    }
  }
  EXPECT_THAT(flagged(rigs[1]), IsEmpty());
  EXPECT_THAT(rigs[1].detector.active_alerts(), IsEmpty());
}

TEST(Carpet, TheStatusSaysWhereSignalsHaveWaited) {
  const auto problems_of = [](Duration span, Duration on_the_way, Duration at_meter) {
    Rig rig;
    Time now = kStart;
    for (std::uint64_t number = 1; rig.elapsed < 1s; rig.elapsed += span) {
      const Time begin = kStart + rig.elapsed;
      now = begin + span + on_the_way + at_meter;
      const Tick tick{0, begin, begin + span, now, {{kVictim, {1000, 1}}}, {.share = 0.2F}};
      signal_of(tick, 1, number++, [&](const Signal& signal) {
        rig.meter.receive(signal, {.now = now, .common = rig.common, .waited = at_meter});
      });
      rig.meter.poll(now);
    }
    NodeStatus status{.ready = true};
    rig.detector.add_status(status, now);
    EXPECT_EQ(status.weaknesses.size(), 2U);
    return fmt::format("{}", fmt::join(status.problems, " "));
  };
  EXPECT_THAT(problems_of(60ms, 0ms, 0ms),
              AllOf(HasSubstr("late at ingresses"), Not(HasSubstr("switches")), Not(HasSubstr("too low"))));
  EXPECT_THAT(problems_of(10ms, 0ms, 50ms), AllOf(HasSubstr("wait at the meters"), Not(HasSubstr("switches"))));
  EXPECT_THAT(problems_of(10ms, 50ms, 0ms), AllOf(HasSubstr("switches"), Not(HasSubstr("processor"))));
}

TEST(Carpet, TheKeeperDoesTheWorkThatItIsWokenForAndEndsAtOnce) {
  std::atomic<int> turns = 0;
  AlertKeeper keeper([&] {
    ++turns;
    turns.notify_one();
  });
  for (const bool is_urgent : {false, true, true, false}) {
    const int before = turns;
    keeper.wake(is_urgent);
    turns.wait(before);
  }
  EXPECT_GE(turns, 4);
}

RateReport mixed_list() {
  std::mt19937 random(1);
  RateReport list{.limit = {{kLimit}}, .coverage = RateCoverage{.made = kStart}};
  for (std::uint32_t key = 0; key < 1'000'000; key += 1 + (random() % 999)) {
    const Time at = kStart - (5ms * (random() % 16 / 15));
    const Rate rate{static_cast<float>(random()), 5};
    if (key % 2 == 0) {
      list.brief.push_back({Key{key}, key % 3 == 0, key % 5 == 0 ? Time::min() : at, key % 5 < 2 ? Time::min() : at});
      list.brief.back().calm_from = key % 5 == 1 ? at - 1s : list.brief.back().calm_from;
    } else {
      list.peaks.push_back({subject_of(Key{key}), list.limit, rate, key % 7 == 0 ? Rate{1} : rate, at, at, 1});
      list.peaks.back().name = key % 11 == 0 ? key : 0;
      list.peaks.back().regions = key % 13 == 0 ? 5 : 0;
    }
  }
  return list;
}

TEST(Frames, TheFullAndTheBriefPeaksOfALongListComeBackAsTheyWent) {
  const RateReport list = mixed_list();
  auto peak = list.peaks.begin();
  auto brief = list.brief.begin();
  Subject next{};
  for (const Buffer& bytes : rates::encode(list, kStart)) {
    const RateReport part = rates::decode(bytes, kStart).value();
    const auto [first, last] = std::pair(part.coverage->first, part.coverage->last);
    EXPECT_EQ(std::exchange(next, Subject{raw(last) + 1}), first);
    for (const RatePeak& one : part.peaks) {
      const auto fields = [](auto& it) {
        return std::tie(it.subject, it.rate, it.proven, it.at, it.last_over, it.name, it.regions);
      };
      ASSERT_TRUE(fields(one) == fields(*peak++) && one.subject >= first && one.subject <= last);
    }
    for (const BriefPeak& one : part.brief) {
      const auto fields = [](auto& it) { return std::tie(it.key, it.is_flood, it.last_over, it.calm_from); };
      ASSERT_TRUE(fields(one) == fields(*brief++) && subject_of(one.key) >= first && subject_of(one.key) <= last);
    }
  }
  EXPECT_TRUE(peak == list.peaks.end() && brief == list.brief.end() && next > kLastSubject);
}

}  // namespace
}  // namespace tallycast::detector
