// Each region's meters judge the world's sum. The mutants folder takes some of their rules away.
#include <gtest/gtest.h>

#include "sim/world/basics.hpp"
#include "unit/detector/alerts/map_rig.hpp"

namespace tallycast::detector {
namespace {

/// The parameter seeds the phases of the ticks.
class RegionalSumsRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, RegionalSumsRules, testing::Values(1, 2, 3));

constexpr std::size_t kEastMeter = 3;
constexpr std::uint16_t kMiddle = MapRig::kInRegion;
constexpr std::uint16_t kEast = 2 * MapRig::kInRegion;
constexpr Duration kLongestPath = 200ms;
constexpr Flow kWeakest{kVictim, 1.15 * kLimit, 0ms, 30ms};
constexpr Flow kCrowd{kVictim, 0.9 * kLimit, 0ms, kForever};

void demand(bool holds, std::string_view otherwise, std::string_view promise = "P8") {
  if (!holds) {
    throw sim::Violation(promise, "{}", otherwise);
  }
}

void require_alerts(const MapRig& rig, std::size_t count) {
  for (const MapRig::Meter& meter : rig.meters) {
    demand(meter.started.size() == count, fmt::format("{} alerts, and not {}", meter.started.size(), count));
  }
}

/// Crosses the limit only with all of its ingresses.
void require_flags_of(MapRig& rig, const MapRig::Stream& stream, Duration within = 45ms) {
  const std::size_t before = rig.meters.front().started.size();
  rig.add(stream);
  rig.run(kLongestPath + within);
  require_alerts(rig, before + 1);
}

bool names(const SomeReplicas& some, std::uint16_t replica) { return std::ranges::count(some.named, replica) == 1; }

TEST_P(RegionalSumsRules, TheWeakestFloodIsFlaggedThoughItsBinsCome200MsApart) {
  MapRig rig(GetParam());
  for (std::uint32_t key = 0; key < 4; ++key) {
    require_flags_of(rig, {{Key{key}, kWeakest.bits_per_s, 0ms, kWeakest.length}});
  }
}

TEST_P(RegionalSumsRules, AFloodWaitsOnlyForItsOwnPath) {
  MapRig rig(GetParam());
  rig.add({kFlood, 0, kMiddle - 1});
  rig.run(22ms);
  demand(rig.has_flagged(0) && rig.has_flagged(1), "its own region waits");
  rig.run(MapRig::path(0, 1) + 3ms);
  demand(rig.has_flagged(2), "the next region waits");
  rig.run(kLongestPath - MapRig::path(0, 1));
  demand(rig.has_flagged(kEastMeter), "the farthest region waits");
}

TEST_P(RegionalSumsRules, ARegionCountsOnceThoughTwoMetersSendItAndFramesAreDoubledLateOrLost) {
  MapRig rig(GetParam());
  rig.hears = [&rig, usual = rig.hears](std::size_t meter, std::uint16_t ingress) {
    return usual(meter, ingress) && rig.random() % 8 != 0;
  };
  rig.copies = [&rig](std::size_t, std::size_t) {
    return std::vector<Duration>(rig.random() % 4, 1ms * (rig.random() % 30));
  };
  rig.add({kCrowd});
  rig.add({{Key{8}, kCrowd.bits_per_s, 0ms, kForever}, 0, kMiddle - 1});
  rig.run(1s);
  rig.start(1);
  rig.run(1s);
  require_alerts(rig, 0);
}

TEST_P(RegionalSumsRules, SignalsThatComeAfterAnotherMetersSumOfThemCountOnce) {
  MapRig rig(GetParam());
  for (const Duration lag : {2ms, 7ms, 25ms}) {
    rig.lags[1] = lag;
    rig.add({{Key{8}, kCrowd.bits_per_s, 0ms, 200ms}, 0, kMiddle - 1});
    require_flags_of(rig, {{static_cast<Key>(10 + (lag / 1ms)), kWeakest.bits_per_s, 0ms, 30ms}, 0, kMiddle - 1});
  }
}

TEST_P(RegionalSumsRules, AReplicaThatTwoRegionsHearCountsUnderItsHome) {
  MapRig rig(GetParam());
  rig.hears = [usual = rig.hears](std::size_t meter, std::uint16_t ingress) {
    return usual(meter, ingress) || (meter == 2 && ingress < kMiddle);
  };
  rig.add({{Key{8}, kCrowd.bits_per_s, 0ms, kForever}, 0, kMiddle - 1});
  rig.run(1s);
  require_alerts(rig, 0);
  // Only the other region hears it now.
  rig.hears = [both = rig.hears](std::size_t meter, std::uint16_t ingress) {
    return meter > 1 && both(meter, ingress);
  };
  require_flags_of(rig, {kWeakest}, 55ms);
}

TEST_P(RegionalSumsRules, ReplicasThatAreSplitBetweenTwoMetersAreReported) {
  MapRig rig(GetParam());
  rig.hears = [usual = rig.hears](std::size_t meter, std::uint16_t ingress) {
    return ingress < kMiddle ? meter == (ingress == 2 ? 1 : 0) : usual(meter, ingress);
  };
  rig.run(1s);
  for (std::size_t meter = 0; meter < rig.meters.size(); ++meter) {
    const std::optional<Heard> heard = rig.meters[meter].detector->heard(rig.now);
    demand(rig.weaknesses(meter).contains("silent_ingress") && heard && heard->unheard == std::set<std::uint16_t>{2},
           "the ingress that the greatest sums lack is not named", "P9");
  }
}

TEST_P(RegionalSumsRules, ALaterFrameRepairsLostOnes) {
  for (const Duration lost_from : {10ms, 20ms, 30ms}) {
    MapRig rig(GetParam());
    rig.copies = [&rig, from = rig.now + lost_from](std::size_t, std::size_t) {
      return std::vector<Duration>(rig.now >= from && rig.now < from + 15ms ? 0 : 1);
    };
    require_flags_of(rig, {{kVictim, 2 * kLimit, 0ms, 15ms}, kEast}, 75ms);
  }
}

TEST_P(RegionalSumsRules, UnsureClocksFlagNoCrowdThatMovesBetweenRegions) {
  for (const Duration error : {3ms, 8ms}) {
    MapRig rig(GetParam());
    rig.change = [error](Tick& tick) { tick.clock_error = tick.ingress >= kEast ? error : Duration{}; };
    rig.run(1s);
    // The east's clocks are behind, so it dates its traffic into the west's.
    for (Duration at{}; at < 600ms; at += 123ms) {
      rig.add({{kVictim, kCrowd.bits_per_s, at, 60ms}, 0, 0});
      rig.add({{kVictim, kCrowd.bits_per_s, at + 60ms - error, 60ms}, kEast});
    }
    rig.run(1s);
    require_alerts(rig, 0);
    demand(names(rig.meters[0].coverage.health.unsure, kEast), "the clock is not named", "P9");
  }
}

TEST_P(RegionalSumsRules, AnUnsureClockThinsOnlyItsOwnSmallCounts) {
  MapRig rig(GetParam());
  rig.change = [](Tick& tick) { tick.clock_error = tick.ingress == kEast ? 8ms : 0ms; };
  rig.add({{kVictim, 0.05 * kLimit, 0ms, kForever}, kEast, kEast});
  rig.run(1s);
  require_flags_of(rig, {kWeakest, kEast + 1});
  require_flags_of(rig, {{Key{8}, 2 * kLimit, 0ms, 30ms}, kEast, kEast});
}

TEST_P(RegionalSumsRules, WhereAllClocksAreUnsureTheirTrafficIsThinnedOnce) {
  MapRig rig(GetParam());
  rig.change = [](Tick& tick) { tick.clock_error = 3ms; };
  rig.run(1500ms);
  require_flags_of(rig, {{kVictim, 1.35 * kLimit, 0ms, 40ms}});
}

TEST_P(RegionalSumsRules, TheCutsOfAllRegionsAddUpInTheSureRate) {
  MapRig rig(GetParam());
  rig.change = [](Tick& tick) { tick.cut.share = 0.02F; };
  rig.run(1s);
  // The regions' own cuts are part of it.
  const double least = 1 + (MapRig::kIngresses * 0.02) + 0.017;
  for (std::size_t meter = 0; meter < rig.meters.size(); ++meter) {
    demand(rig.weaknesses(meter)["cuts"] >= least * kLimit, "the sure rate is too low", "P9");
    EXPECT_LT(rig.weaknesses(meter)["cuts"], (least + 0.01) * kLimit);
  }
}

TEST_P(RegionalSumsRules, NoMoreStaysInOtherRegionsThanTheListsState) {
  MapRig rig(GetParam());
  rig.run(1s);
  const double stated = rig.meters[0].coverage.shortfall;
  EXPECT_NEAR(stated, 0.018, 0.0001);
  // Rounding takes up to 0.4% of it.
  rig.add({{kVictim, 0.998 * kLimit, 0ms, kForever}, 0, kMiddle - 1});
  rig.add({{kVictim, 1.1 * stated * kLimit, 0ms, kForever}, kMiddle});
  rig.run(kLongestPath + 70ms);
  demand(rig.has_flagged(0), "more is left out than is stated", "P9");
}

TEST_P(RegionalSumsRules, LightKeysDoNotCross) {
  MapRig rig(GetParam());
  const auto bytes_in_a_second = [&rig] {
    rig.meters[0].bytes_sent = 0;
    rig.run(1s);
    return rig.meters[0].bytes_sent;
  };
  const std::size_t idle = bytes_in_a_second();
  for (const Flow& flow : flows_on(keys_from(0, 200), 0.015 * kLimit)) {
    rig.add({flow});
  }
  EXPECT_EQ(bytes_in_a_second(), idle);
  EXPECT_LT(idle, 5000);
}

TEST_P(RegionalSumsRules, AFarRegionIsNotWeakForBeingFar) {
  MapRig rig(GetParam());
  rig.run(2s);
  rig.add({kFlood, kEast});
  for (int look = 0; look < 10; ++look) {
    rig.run(100ms);
    for (std::size_t meter = 0; meter < rig.meters.size(); ++meter) {
      demand(rig.weaknesses(meter).empty(), "a weakness is reported", "P9");
    }
  }
  rig.copies = [](std::size_t, std::size_t) { return std::vector<Duration>{60ms}; };
  rig.run(1s);
  demand(rig.weaknesses(0).contains("late_signals"), "a longer path is not reported", "P9");
}

TEST_P(RegionalSumsRules, EachSideOfACutFlagsWhatEntersItAndSaysWhichRegionsItLacks) {
  MapRig rig(GetParam());
  rig.copies = [](std::size_t from, std::size_t to) {
    return std::vector<Duration>(from == kEastMeter || to == kEastMeter ? 0 : 1);
  };
  rig.add({kWeakest, kEast});
  rig.add({{Key{8}, kWeakest.bits_per_s, 0ms, 30ms}, 0, kEast - 1});
  rig.run(85ms);
  require_alerts(rig, 1);
  rig.run(1s);
  demand(rig.meters[0].coverage.health.lacked == 0b100 && rig.meters[kEastMeter].coverage.health.lacked == 0b011 &&
             rig.meters[0].coverage.health.silent.count == MapRig::kInRegion,
         "the regions are not named", "P9");
  NodeStatus status{.ready = true};
  rig.meters[kEastMeter].detector->add_status(status, rig.now, {.regions = {"west", "middle", "east"}});
  EXPECT_TRUE(status.problems.at(0).ends_with("Nothing at all is heard from west, middle."));
  // A region that is lacked keeps no alert alive.
  EXPECT_EQ(rig.meters[0].ended.size(), 1);
}

TEST_P(RegionalSumsRules, ABreakInARegionsSumsIsReported) {
  MapRig rig(GetParam());
  rig.run(2s);
  rig.copies = [&rig, until = rig.now + 150ms](std::size_t from, std::size_t) {
    return std::vector<Duration>(from == kEastMeter && rig.now < until ? 0 : 1);
  };
  rig.run(700ms);
  demand(std::isinf(rig.weaknesses(0)["late_signals"]), "a rate is called sure", "P9");
}

TEST_P(RegionalSumsRules, AnAlertLastsAsLongAsItsFarFloodAndDescribesIt) {
  MapRig rig(GetParam(), {.rules = rules_with({kLimit}, 50ms)});
  rig.add({{kVictim, 0.5 * kLimit, 0ms, 2s}, 1, 1});
  rig.add({{kVictim, 1.5 * kLimit, 0ms, 2s}, kEast + 1, kEast + 2});
  rig.run(2s);
  require_alerts(rig, 1);
  demand(rig.meters[0].ended.empty(), "the alert has ended");
  rig.run(1s);
  require_alerts(rig, 1);
  for (const MapRig::Meter& meter : rig.meters) {
    ASSERT_EQ(meter.ended.size(), 1);
    const Alert& alert = meter.ended.front();
    EXPECT_NEAR(alert.peak.bits_per_s, 2 * kLimit, 0.02 * kLimit);
    EXPECT_EQ(alert.regions, 0b101);
    ASSERT_EQ(alert.ingresses.size(), 3);
    for (const auto [replica, share] : alert.ingresses) {
      EXPECT_NEAR(share, replica == 1 ? 0.25 : 0.375, 0.06) << replica;
    }
  }
}

TEST_P(RegionalSumsRules, AGroupsSumIsAddedOverRegions) {
  Rules rules = rules_with({10 * kLimit});
  rules.sums.push_back(group("customer", {kLimit}, keys_from(0, 3)));
  MapRig rig(GetParam(), {.rules = rules});
  const auto add = [&rig](double strength) {
    for (std::uint16_t region = 0; region < 3; ++region) {
      const auto first = static_cast<std::uint16_t>(region * MapRig::kInRegion);
      rig.add({{Key{region}, strength * kLimit / 3, 0ms, 30ms}, first, static_cast<std::uint16_t>(first + 1)});
    }
    rig.run(kLongestPath + 45ms);
  };
  add(0.9);
  require_alerts(rig, 0);
  add(1.15);
  require_alerts(rig, 1);
}

TEST_P(RegionalSumsRules, AFarGroupWithOtherMembersDoesNotCountAndIsReported) {
  const auto with_members = [](std::uint32_t count) {
    Rules rules = rules_with({10 * kLimit});
    rules.sums.push_back(group("customer", {kLimit}, keys_from(0, count)));
    return DetectorOptions{.rules = rules};
  };
  MapRig rig(GetParam(), with_members(3));
  rig.start(kEastMeter, with_members(8));
  rig.add({kFlood, kEast});
  rig.run(2200ms);
  demand(rig.meters[0].started.empty(), "a stranger's traffic counts for the group");
  EXPECT_TRUE(rig.weaknesses(0).contains("other_rules"));
}

TEST_P(RegionalSumsRules, AHostIsFlaggedAndProvedByTheWorldsSum) {
  Rules rules = rules_with({10 * kLimit});
  rules.targets.push_back({{.limit = {kLimit}, .hold = 200ms}, 11, 12});
  MapRig rig(GetParam(), {.rules = rules});
  rig.host_limit = 12;
  rig.add({{Key{8}, kCrowd.bits_per_s, 0ms, kForever}});
  require_flags_of(rig, {kWeakest});
  rig.run(1s);
  EXPECT_TRUE(rig.meters[0].proved.empty());
  rig.add({kFlood});
  rig.run(kLongestPath + (rules.confirm * 4 / 5));
  for (const MapRig::Meter& meter : rig.meters) {
    demand(!meter.proved.empty() && meter.proved.back().target().high >> 32U == raw(kVictim), "no proof");
  }
  require_alerts(rig, 2);
}

TEST_P(RegionalSumsRules, FarSamplesProveAFloodAsSoonAsNearOnesAndNoCrowd) {
  MapRig rig(GetParam());
  constexpr std::uint32_t kSampling = 200;
  rig.change = [&rig](Tick& tick) {
    tick.sampling = kSampling;
    for (Entry& entry : tick.entries) {
      const double mean = static_cast<double>(entry.counts.bytes) / (1500.0 * kSampling);
      const std::uint64_t samples = std::poisson_distribution<std::uint64_t>(mean)(rig.random);
      entry.counts = {samples * kSampling * 1500, samples * kSampling};
    }
  };
  rig.add({{Key{8}, kCrowd.bits_per_s, 0ms, kForever}});
  rig.add({{kVictim, 0.2 * kLimit, 0ms, kForever}, 0, kEast - 1});
  rig.run(2s);
  require_alerts(rig, 0);
  require_flags_of(rig, {{kVictim, 1.8 * kLimit, 0ms, 120ms}, kEast}, 140ms);
  EXPECT_EQ(rig.meters[0].coverage.sampling, kSampling);
}

TEST_P(RegionalSumsRules, FarCountsWithIntervalsProveAFloodAndNoCrowd) {
  MapRig rig(GetParam());
  // Each ingress reports every 100 ms, and all at different times.
  std::map<std::pair<std::uint16_t, Key>, Counts> held;
  rig.change = [&held](Tick& tick) {
    std::ranges::for_each(tick.entries, [&](const Entry& entry) { held[{tick.ingress, entry.key}] += entry.counts; });
    tick.entries.clear();
    for (auto& [whose, counts] : held) {
      if (whose.first == tick.ingress && (tick.end - kStart) / 10ms % 10 == tick.ingress % 10 && counts != Counts{}) {
        tick.entries.push_back({whose.second, std::exchange(counts, {})});
      }
    }
    tick.passed.assign(tick.entries.size(), {tick.end - 100ms, tick.end});
    tick.coarse_from = {};
  };
  rig.add({{Key{8}, kCrowd.bits_per_s, 0ms, kForever}});
  rig.add({{kVictim, 0.2 * kLimit, 0ms, kForever}, 0, kEast - 1});
  rig.run(2s);
  require_alerts(rig, 0);
  require_flags_of(rig, {{kVictim, 3 * kLimit, 0ms, 100ms}, kEast}, 220ms);
  demand(names(rig.meters[0].coverage.health.coarse, kEast), "far intervals are not reported", "P9");
}

TEST_P(RegionalSumsRules, TheSurveyIsOfTheWorld) {
  MapRig rig(GetParam(), {.survey = true});
  rig.add({kFlood});
  rig.add({{Key{8}, kLimit, 0ms, kForever}, kEast});
  rig.run(4s);
  const Detector& detector = *rig.meters[0].detector;
  EXPECT_NEAR(detector.network_rate(rig.now).bits_per_s, 3 * kLimit, 0.1 * kLimit);
  const std::vector<KeyRate> busiest = detector.busiest(5, rig.now);
  ASSERT_EQ(busiest.size(), 2);
  EXPECT_NEAR(busiest[0].rate.bits_per_s, 2 * kLimit, 0.1 * kLimit);
  // With no limit, the busiest keys cross all the same, so that their peaks can guide the choice of one.
  const std::vector<RecordedPeak> peaks = detector.peaks(rig.now);
  ASSERT_EQ(peaks.size(), 2);
  EXPECT_NEAR(peaks[0].rate.bits_per_s + peaks[1].rate.bits_per_s, 3 * kLimit, 0.1 * kLimit);
}

TEST_P(RegionalSumsRules, TheFloodsOfACarpetTakeTurnsAndEachHasOneAlertForAsLongAsItLasts) {
  constexpr std::uint32_t kFloods = 1400;
  MapRig rig(GetParam(), {.rules = rules_with({kLimit}, 50ms)});
  // Each needs two regions, so those must measure the same bins.
  for (const Flow& flow : flows_on(keys_from(100, kFloods), 1.15 * kLimit)) {
    rig.add({{flow.key, flow.bits_per_s, 0ms, 2500ms}, kEast - 1, kEast});
  }
  const auto bytes_in = [&rig](Duration length) {
    rig.meters[kEastMeter].bytes_sent = 0;
    rig.run(length);
    return rig.meters[kEastMeter].bytes_sent;
  };
  rig.run(1s);
  const std::size_t bytes = bytes_in(1s);
  require_flags_of(rig, {kWeakest});
  rig.run(250ms);
  for (const MapRig::Meter& meter : rig.meters) {
    demand(std::ranges::all_of(meter.ended, [](const Alert& one) { return one.key == kVictim; }), "an alert has ended");
  }
  // A sum of each for each 15 ms would be 1.7 MB.
  demand(bytes < 700'000, "too much crosses", "P10");
  rig.run(3s);
  require_alerts(rig, kFloods + 1);
  for (const MapRig::Meter& meter : rig.meters) {
    demand(meter.ended.size() == kFloods + 1, "an alert goes on");
  }
}

TEST_P(RegionalSumsRules, ACarpetCrossesWithinABoundAndItsLargestFloodsFirst) {
  MapRig rig(GetParam());
  for (const Flow& flow : flows_on(keys_from(100, 25'000), 1.5 * kLimit)) {
    rig.add({{flow.key, flow.bits_per_s, 0ms, 200ms}, kEast, kEast});
  }
  rig.run(100ms);
  rig.meters[kEastMeter].bytes_sent = 0;
  rig.add({{kVictim, 6 * kLimit, 0ms, 30ms}, kEast + 1});
  rig.run(100ms);
  demand(rig.meters[kEastMeter].bytes_sent < 160'000'000 / 8 / 10, "too much crosses", "P10");
  rig.run(MapRig::path(1, 2) - 100ms + 45ms);
  demand(rig.has_flagged(2), "a large flood waits for small ones");
  rig.run(1s);
  demand(rig.weaknesses(2).contains("cuts"), "what was given up is not reported", "P9");
}

}  // namespace
}  // namespace tallycast::detector
