// Traffic that must not be flagged, floods that must be, and what their alerts and the status then say.
#include <gmock/gmock.h>

#include "detector/alerts/advice.hpp"
#include "detector/alerts/target_outlook.hpp"
#include "protocol/fast/ingress/signaller.hpp"
#include "protocol/fast/meter/listing.hpp"
#include "protocol/fast/rates/target_table.hpp"
#include "unit/detector/alerts/sums_rig.hpp"

namespace tallycast::detector {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;

constexpr Network kOneIngress{.ingresses = 1};

Counts counts_of(double times_limit, Duration length) {
  const auto bytes =
      static_cast<std::uint64_t>(times_limit * kLimit / 8 * std::chrono::duration<double>(length).count());
  return {bytes, bytes / 1000};
}

/// Ends a tick of 10 ms at each of two ingresses, after `fill` has seen it.
void run(Rig& rig, Duration length, const std::function<void(Tick&)>& fill = [](Tick&) {}) {
  for (const Duration end = rig.elapsed + length; rig.elapsed < end; rig.elapsed += 10ms) {
    for (std::uint16_t ingress = 0; ingress < 2; ++ingress) {
      const Time begin = kStart + rig.elapsed;
      Tick tick{ingress, begin, begin + 10ms, begin + 10ms};
      fill(tick);
      rig.apply(tick);
    }
  }
}

auto exact(std::uint16_t ingress, double times_limit) {
  return [=](Tick& tick) {
    if (tick.ingress == ingress) {
      tick.entries.push_back({kVictim, counts_of(times_limit, 10ms)});
    }
  };
}

/// As much, but all in one bin.
auto at_once(std::uint16_t ingress, double times_limit) {
  return [=](Tick& tick) {
    exact(ingress, times_limit)(tick);
    tick.passed.assign(tick.entries.size(), {tick.begin + 1ms, tick.begin + 2ms});
  };
}

/// Adds a count that passed at unknown moments of the last `interval`.
void report(Tick& tick, double times_limit, Duration interval) {
  tick.entries.push_back({kVictim, counts_of(times_limit, interval)});
  tick.passed.emplace_back(tick.end - interval, tick.end);
  tick.coarse_from = {};
}

auto reported_every(Duration interval, double times_limit) {
  return [=](Tick& tick) {
    if (tick.ingress == 0 && (tick.end - kStart) % interval == Duration{}) {
      report(tick, times_limit, interval);
    }
  };
}

double share_of_second(const Rig& rig) {
  const std::vector<IngressShare> ingresses = rig.ended.at(0).ingresses;
  const auto found = std::ranges::find(ingresses, 1, &IngressShare::replica);
  return found != ingresses.end() ? found->share : 0;
}

TEST(FalseFlags, JumboSamplesAmongSmallOnesAreWeighedByTheirOwnSize) {
  Rig rig({.rules = rules_with({((10 * 9000) + (200 * 64)) * 8e3 / 0.9})});
  std::mt19937 random(1);
  run(rig, 90s, [&](Tick& tick) {
    for (const Key key : keys_from(0, tick.ingress == 0 && (tick.end - kStart) % 100ms == 0ms ? 40 : 0)) {
      const std::uint64_t jumbo = std::poisson_distribution<std::uint64_t>(1)(random);
      const std::uint64_t small = std::poisson_distribution<std::uint64_t>(20)(random);
      tick.entries.push_back({key, {1000 * ((9000 * jumbo) + (64 * small)), 1000 * (jumbo + small)}});
      tick.passed.emplace_back(tick.end - 100ms, tick.end);
    }
    tick.coarse_from = {};
    tick.sampling = 1000;
    tick.largest_sample = 9000;
  });
  EXPECT_EQ(rig.started.size(), 0U);
}

TEST(FalseFlags, AFloodThatCellsFlaggedIsNotProvedAgainByALaterCount) {
  Rig rig;
  run(rig, 30s, reported_every(1s, 0.8));
  run(rig, 6s);
  run(rig, 1s, exact(0, 30));
  run(rig, 15s);
  run(rig, 1s, reported_every(1s, 0.02));
  run(rig, 1s);
  EXPECT_EQ(rig.started.size(), 1U);
}

TEST(FalseFlags, ARecordNeverHasMoreThanItsCount) {
  for (std::uint32_t count = 1; count < 100'000; ++count) {
    const auto value = static_cast<float>(count);
    const DatedCounts record(kVictim, value, value, 0, 0);
    ASSERT_THAT(record.packets(), testing::AllOf(testing::Le(value), testing::Gt(0.984F * value)));
    ASSERT_THAT(record.bytes(), testing::AllOf(testing::Le(value), testing::Gt(0.996F * value)));
  }
}

TEST(ListedPeaks, APeakKeepsItsOwnEntriesAndItsInterval) {
  const rates::Listing listing(0);
  for (const bool is_outlier_first : {true, false}) {
    const RatePeak usual{.limit = {{kLimit}}, .rate = {0.7 * kLimit}, .proven = {0.7 * kLimit}, .samples = 9};
    const RatePeak outlier{
        .limit = {{kLimit}}, .rate = {9 * kLimit}, .proven = {9 * kLimit}, .samples = 1, .interval = 3s};
    rates::Listing::Listed listed;
    listing.add(listed, is_outlier_first ? outlier : usual, 5);
    listing.add(listed, is_outlier_first ? usual : outlier, 5);
    EXPECT_EQ(listed.peak.proven, usual.proven);
    EXPECT_EQ(listed.peak.interval, 3s);
  }
}

TEST(MissedFloods, ACountThatNoRecordHoldsIsSignalledInSeveral) {
  constexpr std::uint64_t kPackets = 6'000'000'000;
  const Cluster cluster = rig::small_cluster();
  for (const Duration interval : {0s, 60s}) {
    rig::Peer peer(cluster, rig::replica(0));
    Signaller signaller(peer.context, kStart);
    const Time end = kStart + 10ms;
    signaller.add(0, std::array{Entry{kVictim, {64 * kPackets, kPackets}}}, {end - 1ms - interval, end - 1ms});
    signaller.end_tick({.count = 1, .common = {.basis = ClockBasis::kHosts}}, end);
    double packets = 0;
    for (const rig::Datagram& datagram : peer.take()) {
      const Frame frame = datagram.frame();
      Signal signal = parse<Signal>(frame.body()).value();
      for (const TickHead& head : signal.heads) {
        std::ranges::copy(head.slices, std::back_inserter(signal.slices));
      }
      for (const Slice& slice : signal.slices) {
        for (std::size_t index = 0; index < slice.size(); ++index) {
          packets += slice[index].packets();
        }
      }
    }
    EXPECT_NEAR(packets / kPackets, 0.99, 0.01);
  }
}

TEST(MissedFloods, RareEntriesAddUpToMinSamples) {
  Rules rules = rules_with({kLimit});
  rules.min_samples = kMaxMinSamples;
  Rig rig({.rules = rules});
  for (unsigned entries = 0; entries < kMaxMinSamples; ++entries) {
    EXPECT_THAT(rig.started, IsEmpty());
    run(rig, 10ms, at_once(0, 2000));
    run(rig, 190ms);
  }
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_THAT(rig.weaknesses(), Contains(testing::Key("min_samples")));
}

TEST(MissedFloods, EachBinWithTrafficIsAnEntryAndAnOldOutlierHidesNone) {
  for (const bool has_outlier : {false, true}) {
    Rules rules = rules_with({kLimit});
    rules.min_samples = has_outlier ? 3 : 6;
    Rig rig({.rules = rules});
    run(rig, 10ms, at_once(0, has_outlier ? 2000 : 0));
    run(rig, 2s);
    ASSERT_THAT(rig.started, IsEmpty());
    run(rig, 30ms, exact(0, 10));
    EXPECT_EQ(rig.started.size(), 1U) << has_outlier;
  }
}

TEST(MissedFloods, EntriesAddUpUnderALongWindowAndAmongSmallSamples) {
  Rules rules = rules_with({kLimit});
  rules.min_samples = kMaxMinSamples;
  Rig slow({.window = 60s, .rules = rules});
  run(slow, 55s, reported_every(500ms, 1.3));
  EXPECT_EQ(slow.started.size(), 1U);

  Rig sampled({.rules = rules});
  run(sampled, 20s, [](Tick& tick) {
    tick.sampling = 16'384;
    tick.largest_sample = tick.ingress == 0 && (tick.end - kStart) % 200ms == 0ms ? 9000 : 64;
    tick.entries.push_back({kVictim, {std::uint64_t{tick.sampling} * tick.largest_sample, tick.sampling}});
    tick.passed.emplace_back(tick.begin + 1ms, tick.begin + 2ms);
  });
  EXPECT_THAT(sampled.started, Not(IsEmpty()));
}

TEST(MissedFloods, AQuickerIngressThinsNoSampledFlood) {
  Rig rig;
  const auto late_at_first = [](double times_limit) {
    return [=](Tick& tick) {
      tick.sampling = 16;
      exact(0, times_limit)(tick);
      exact(1, 0.05)(tick);
      tick.begin -= tick.ingress == 0 ? 200ms : 0ms;
      tick.end = tick.begin + 10ms;
    };
  };
  run(rig, 1s, late_at_first(0.05));
  run(rig, 30ms, late_at_first(2));
  EXPECT_EQ(rig.started.size(), 1U);
}

// Its records lose nearly a 64th by their rounding.
TEST(MissedFloods, TheWeakestIsFlaggedWhereverItLiesAmongLongWindows) {
  constexpr std::uint64_t kPacketsInTick = 8192 + 127;
  for (Duration begin = 500ms; begin < 3500ms; begin += 10ms) {
    Rig rig({.window = 10s, .rules = rules_with({.packets_per_s = 100 * kPacketsInTick / kWeakestFlood})},
            rig::small_cluster(1000, 1, 2));
    run(rig, begin);
    run(rig, 10010ms, [](Tick& tick) { tick.entries.assign(tick.ingress, {kVictim, {.packets = kPacketsInTick}}); });
    ASSERT_EQ(rig.started.size(), 1U) << begin / 1ms;
  }
}

TEST(MissedFloods, TheShortestWindowKeepsEvidenceAsLongAsABinDoes) {
  Rig rig({.window = kMinWindow, .rules = rules_with({kLimit})});
  run(rig, 68s, [](Tick& tick) {
    if ((tick.end - kStart) % 4s == 2s * tick.ingress) {
      report(tick, 0.7, 4s);
    }
  });
  EXPECT_THAT(rig.started, Not(IsEmpty()));
}

TEST(Ends, AnAlertWaitsForItsIngressesUsualIntervalThoughItsFirstCountWasShort) {
  Rig rig;
  run(rig, 29990ms, reported_every(10s, 0.5));
  run(rig, 10ms, [](Tick& tick) {
    reported_every(10s, 0.5)(tick);
    reported_every(1s, 20)(tick);
  });
  run(rig, 10s);
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_THAT(rig.ended, IsEmpty());
  run(rig, 2s);
  EXPECT_EQ(rig.ended.size(), 1U);
}

TEST(Ends, UsualTrafficKeepsNoAlertForASecondLongWindow) {
  for (Duration lead = 100ms; lead < 3s; lead += 700ms) {
    SumsRig rig(1, {.fallback = {.limit = {kLimit}, .hold = 200ms, .window = 5s}});
    const Flow usual{kVictim, 0.002 * kLimit, 0ms, kForever};
    rig.run({usual, {kVictim, 1000 * kLimit, lead, 10ms}}, lead + 5200ms, kOneIngress);
    ASSERT_EQ(rig.started.size(), 1U);
    EXPECT_THAT(rig.ended, IsEmpty());
    rig.run({usual}, 1400ms, kOneIngress);
    ASSERT_EQ(rig.ended.size(), 1U);
    rig.run({usual, {kVictim, 1000 * kLimit, 0ms, 10ms}}, 20ms, kOneIngress);
    EXPECT_EQ(rig.started.size(), 2U) << "the next flood waits for no list";
  }
}

TEST(Ends, AFloodThatBarelyFillsLongWindowsHasOneAlert) {
  Rig rig({.window = 5s, .rules = rules_with({kLimit}, 10ms)});
  run(rig, 40s, exact(0, 1.02));
  EXPECT_EQ(rig.started.size(), 1U);
  EXPECT_THAT(rig.ended, IsEmpty());
}

TEST(Ingresses, OneThatReportsInBatchesHasItsTrueShare) {
  for (const double of_second : {0.2, 0.6}) {
    Rig rig;
    run(rig, 20s, [=](Tick& tick) {
      reported_every(1s, 3 * (1 - of_second))(tick);
      exact(1, 3 * of_second)(tick);
    });
    run(rig, 3s);
    EXPECT_NEAR(share_of_second(rig), of_second, 0.05);
  }
}

TEST(Ingresses, UnderALongWindowTheSharesFollowTheFlood) {
  Rig rig({.window = 10s, .rules = rules_with({kLimit})});
  run(rig, 3s, exact(0, 4));
  run(rig, 12s, exact(1, 4));
  run(rig, 25s);
  EXPECT_GT(share_of_second(rig), 0.75);
}

TEST(Ingresses, AShortFloodNamesTheOneThatJoinedItLate) {
  for (Duration lead = 500ms; lead < 750ms; lead += 30ms) {
    Rig rig;
    run(rig, lead);
    run(rig, 40ms, exact(0, 2));
    run(rig, 100ms, exact(1, 50));
    run(rig, 2s);
    EXPECT_GT(share_of_second(rig), 0.9);
  }
}

TEST(Ingresses, AFloodAmongManyWarmKeysNamesItsOwn) {
  const auto warm = [](Tick& tick) {
    for (const Key key : keys_from(100, 200)) {
      tick.entries.push_back({key, counts_of(0.2, 10ms)});
    }
  };
  for (Duration lead = 500ms; lead < 750ms; lead += 30ms) {
    Rig rig;
    run(rig, lead, warm);
    run(rig, 30ms, [&](Tick& tick) {
      warm(tick);
      exact(1, 5)(tick);
    });
    run(rig, 2s, warm);
    EXPECT_NEAR(share_of_second(rig), 1, 0.01);
  }
}

TEST(Ingresses, SoDoesOneThatIsASingleRecordOrLiesAmongListedKeys) {
  for (const double usual : {0.2, 0.35}) {
    const auto busy = [=](Tick& tick) {
      for (const Key key : keys_from(100, 200)) {
        tick.entries.push_back({key, counts_of(usual, 10ms)});
      }
    };
    Rig rig;
    run(rig, 500ms, busy);
    run(rig, 10ms, [&](Tick& tick) {
      busy(tick);
      exact(1, 5)(tick);
    });
    run(rig, 2s, busy);
    EXPECT_NEAR(share_of_second(rig), 1, 0.01) << usual;
  }
}

TEST(SureRate, IntervalsAreHeldAgainstTheWindowOfEachRuleThatHasALimit) {
  for (const auto& [usual, own] : {std::pair<Duration, Duration>(2s, 20ms), {20ms, 2s}}) {
    Rules rules{.each = {group("own", {kLimit}, {kVictim})}};
    rules.each[0].rule.window = own;
    Rig rig({.window = usual, .rules = rules});
    run(rig, 3s, reported_every(100ms, 0.1));
    EXPECT_EQ(rig.weaknesses().contains("long_intervals"), own < usual);
  }
}

TEST(SureRate, LongIntervalsAreReportedOnlyWhileTheyComeAndForSecondsAfter) {
  Rules rules = rules_with({kLimit});
  rules.within = 55ms;
  Rig rig({.rules = rules});
  const auto reports = [&rig](Duration interval, Duration length) {
    // It lies across the edge of a bin, as a sample's does that reaches back to the datagram before.
    run(rig, length, [interval](Tick& tick) {
      report(tick, 0.1, interval);
      tick.passed.back() = {tick.end - 4ms - interval, tick.end - 4ms};
    });
    return rig.weaknesses().contains("long_intervals");
  };
  EXPECT_FALSE(reports(5ms, 3s));
  EXPECT_TRUE(reports(6ms, 20s));
  EXPECT_FALSE(reports(2ms, 2s));
  EXPECT_TRUE(reports(500ms, 10ms) || reports(2ms, 400ms));
  EXPECT_FALSE(reports(2ms, 2s));
}

TEST(SureRate, ItAllowsForWhereLongWindowsBegin) {
  NodeStatus status;
  add_coarseness(status, RuleTable(rules_with({kLimit}), 2s), {.interval = 120ms}, "");
  ASSERT_THAT(status.weaknesses, IsEmpty());
  EXPECT_LT(status.sure_multiple, 1.4);
  for (Duration begin = 500ms; begin < 1500ms; begin += 20ms) {
    Rig rig({.window = 2s, .rules = rules_with({kLimit})});
    run(rig, 4s, [&](Tick& tick) {
      const Duration end = tick.end - kStart;
      const Duration shared = std::min<Duration>(end, begin + 2010ms) - std::max<Duration>(end - 120ms, begin);
      if (shared > 0ms) {
        reported_every(120ms, status.sure_multiple * shared / 120ms)(tick);
      }
    });
    ASSERT_EQ(rig.started.size(), 1U) << begin / 1ms;
  }
}

TEST(SureRate, AMeterThatIsYoungerThanAWindowPromisesLess) {
  Rig rig({.window = 20s, .rules = rules_with({kLimit})});
  run(rig, 15s);
  EXPECT_GT(rig.weaknesses().at("new_meter"), 2 * kLimit);
  run(rig, 7s);
  EXPECT_THAT(rig.weaknesses(), IsEmpty());
}

TEST(SureRate, ItGoesByTheMetersAgeAndByHowOftenTheyHaveRestarted) {
  const RuleTable rules(rules_with({kLimit}), 20s);
  const auto sure_after = [&](Duration life) {
    Outlook outlook(kStart);
    Time now = kStart + kForever;
    for (; now < kStart + kForever + 19s; now += 200ms) {
      const RateCoverage list{.since = now - 1s,
                              .made = now,
                              .peaks_since = now - 200ms,
                              .current_to = now,
                              .running_since = now - ((now - kStart) % life)};
      outlook.note({.limit = rules.general(), .digest = rules.plan().digest(), .coverage = list}, {}, rules, now);
    }
    NodeStatus status{.ready = true};
    outlook.add_weaknesses(status, rules, {}, now);
    return sure_rate(status, {kLimit}).value().bits_per_s / kLimit;
  };
  EXPECT_DOUBLE_EQ(sure_after(2 * kForever), kWeakestFlood) << "only the replica is young";
  EXPECT_GE(sure_after(4s), kWeakestFlood * 5);
}

TEST(SureRate, SamplesAreSparserIfTheyAreLargeOrHeld) {
  const auto is_sparse = [](Rate limit, const Coarseness& counts) {
    NodeStatus status;
    add_coarseness(status, RuleTable({.fallback = {.limit = limit}, .within = 20s}, 20ms), counts, "");
    return !status.weaknesses.empty();
  };
  EXPECT_FALSE(is_sparse({120e6}, {1000, 1500}));
  EXPECT_TRUE(is_sparse({120e6}, {1000, 9000}));
  EXPECT_FALSE(is_sparse({.packets_per_s = 2650}, {1000, 100, 20ms}));
  EXPECT_TRUE(is_sparse({.packets_per_s = 2650}, {1000, 100, 2s}));
}

TEST(SureRate, TwoCausesMultiply) {
  NodeStatus status;
  status.weaken("other_rules", "", Counts{.packets = 9000});
  status.weaken("long_intervals", "", Counts{.packets = 79'000});
  EXPECT_DOUBLE_EQ(sure_rate(status, {.packets_per_s = 1000}).value().packets_per_s, 800'150);
}

/// It has had one empty list of targets.
Outlook listed_for(const RuleTable& rules) {
  Outlook outlook(kStart);
  const RateCoverage list{.since = kStart - 1s, .made = kStart, .peaks_since = kStart - 200ms, .current_to = kStart};
  outlook.note({.limit = kUnitOfTargets, .digest = TargetTable(rules.target_limits()).digest(), .coverage = list}, {},
               *rules.of_targets(), kStart);
  return outlook;
}

TEST(SureRate, QuietHostsAreTakenToBeCountedAsCoarselyAsTheKeys) {
  const RuleTable rules({.targets = {{{.limit = {kLimit}}, 1, 2}}}, 20ms);
  NodeStatus status;
  add_target_weakness(status, listed_for(rules), *rules.of_targets(), {500, 0, 1s}, kStart);
  EXPECT_THAT(status.problems, Contains(testing::HasSubstr("long_intervals")));
}

TEST(SureRate, LimitsForHostsGoByTheirOwnWindows) {
  const RuleTable rules({.targets = {{{.limit = {kLimit}, .window = 2s}, 1, 2}}}, 20ms);
  NodeStatus status;
  EXPECT_LT(add_target_weakness(status, listed_for(rules), *rules.of_targets(), {.interval = 50ms}, kStart), 1.25);
  EXPECT_THAT(status.problems, IsEmpty());
}

TEST(Advice, MembersThatPassANewSumOnlyTogetherAreListedAsUnsure) {
  const RuleTable table({.sums = {group("new", {8e6}, {Key{3}, Key{2}})}}, 20ms);
  const auto peak = [](Key key) { return RecordedPeak{.subject = subject_of(key), .window = 20ms, .rate = {5e6}}; };
  EXPECT_THAT(advise(table, std::array{peak(Key{1}), peak(Key{2})}, {}).flagged, IsEmpty());
  const Advice advice = advise(table, std::array{peak(Key{3}), peak(Key{2})}, {});
  ASSERT_EQ(advice.flagged.size(), 2U);
  EXPECT_FALSE(advice.flagged[0].is_sure);
}

TEST(Advice, ItGoesByTheRulesOfTheFile) {
  Rules rules{.each = {group("default", {}, {Key{1}})}, .sums = {group("new", {1e6}, {Key{3}, Key{2}})}};
  const RuleTable table(rules, 20ms);
  const auto peak = [](Key key) { return RecordedPeak{.subject = subject_of(key), .window = 20ms, .rate = {5e6}}; };
  const Advice advice = advise(table, std::array{peak(Key{1}), peak(Key{2})}, {});
  EXPECT_EQ(advice.suggestions.size(), 1U);
  ASSERT_EQ(advice.flagged.size(), 1U);
  EXPECT_EQ(advice.flagged[0].rule->name, "new");
}

}  // namespace
}  // namespace tallycast::detector
