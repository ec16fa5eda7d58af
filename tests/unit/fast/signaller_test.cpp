// What a signal holds, and how a relay copies it.
#include "protocol/fast/ingress/signaller.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cmath>
#include <map>
#include <set>

#include "protocol/fast/lane/relay.hpp"
#include "tallycast/rates.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kKeys = 1'000'000;
constexpr std::uint16_t kReplicas = 200;
/// An even share of this limit is 10,000 bytes in a tick.
constexpr Rate kLimit{.bits_per_s = 8 * 10'000 * 100.0 * kReplicas};

/// Within a record's rounding, which is down.
bool is_near(double sent, std::uint64_t counted) {
  const double share = sent / static_cast<double>(counted);
  return share <= 1 && share > 1 - 0x1p-8;
}

class Signals : public testing::Test {
 protected:
  struct Heard {
    std::vector<Signal> frames;
    /// Of this tick, from all its slices: the bytes of each key, and of each key in each bin.
    std::map<Key, double> bytes;
    std::map<Key, std::map<Time, std::array<double, 2>>> bins;
    /// Of the slices that have one.
    std::vector<Period> intervals;
  };

  Signals() { set_limits({kLimit}); }

  void set_limits(const Limits& limits) {
    KeyLimits prepared(limits, kKeys);
    signaller.swap_limits(0, prepared);
  }
  Heard tick(std::span<const Entry> entries = {}) {
    signaller.add(0, entries, {now, now});
    signaller.end_tick({.count = 1, .common = common}, now += 10ms);
    Heard heard;
    for (const rig::Datagram& datagram : sent = peer.take()) {
      EXPECT_LE(datagram.bytes.size(), kMaxDatagram);
      const Signal& signal = heard.frames.emplace_back(parse<Signal>(datagram.frame().body()).value());
      add_up(signal.slices, heard);
      if (!signal.heads.empty() && signal.heads.back().tick.number == signal.tick.number) {
        add_up(signal.heads.back().slices, heard);
      }
    }
    return heard;
  }
  static void add_up(std::span<const Slice> slices, Heard& heard) {
    for (const Slice& slice : slices) {
      if (const Time end(kBin * static_cast<std::int64_t>(slice.last_bin() + 1)); slice.interval_bins > 0) {
        heard.intervals.push_back({end - slice.interval(), end});
      }
      for (std::size_t index = 0; index < slice.size(); ++index) {
        const DatedCounts record = slice[index];
        heard.bytes[record.key()] += record.bytes();
        for (std::size_t bin = 0; bin < kBinsInSlice; ++bin) {
          if (const double share = record.shares().at(bin); share > 0) {
            auto& counts = heard.bins[record.key()][Time(kBin * static_cast<std::int64_t>(slice.first_bin + bin))];
            counts = {counts[0] + (record.bytes() * share), counts[1] + (record.packets() * share)};
          }
        }
      }
    }
  }
  void add_in(Period passed, Counts counts) { signaller.add(0, std::array{Entry{Key{7}, counts}}, passed); }
  void add_at(Time at, Counts counts) { add_in({at, at}, counts); }

  Cluster cluster = rig::small_cluster(kKeys, 1, kReplicas);
  rig::Peer peer{cluster, rig::replica(0)};
  /// The bins begin at this, and the ticks 2 ms into one.
  Time start = Time(100h);
  Time now = start + 2ms;
  CommonTime common{.basis = ClockBasis::kHosts};
  Signaller signaller{peer.context, now};
  std::vector<rig::Datagram> sent;
};

TEST_F(Signals, HoldEveryHeavyEntryWholeAndStateTheLargestThatIsLeftOut) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    rig::Random random(seed);
    std::vector<Entry> adds(random.wide(12));
    std::map<Key, Counts> added;
    for (Entry& entry : adds) {
      entry = {static_cast<Key>(random.below(4000) * 250), {1 + random.wide(seed % 2 == 0 ? 14 : 40), random.wide(8)}};
      added[entry.key] += entry.counts;
    }
    const Heard heard = tick(adds);
    std::uint64_t left_out = 0;
    for (const auto& [key, counts] : added) {
      const auto found = heard.bytes.find(key);
      ASSERT_TRUE(found == heard.bytes.end() || is_near(found->second, counts.bytes));
      left_out = std::max(left_out, found == heard.bytes.end() ? counts.bytes : 0);
    }
    ASSERT_LE(left_out, 5000U) << seed;
    if (!adds.empty()) {
      ASSERT_NEAR(heard.frames.back().cut_share.value() * kReplicas * 10'000, static_cast<double>(left_out), 1) << seed;
    }
  }
}

TEST_F(Signals, ASprayTakesASecondFrameOnlyAboveATenthOfAShareAndAFloodInItStillGoes) {
  for (const std::uint64_t bytes : {950U, 1500U}) {
    std::vector<Entry> spray;
    spray.reserve(44'001);
    for (std::uint32_t key = 0; key < 44'000; ++key) {
      spray.push_back({Key{key * 20}, {bytes, 1}});
    }
    spray.push_back({Key{7}, {11'500, 10}});
    const Heard heard = tick(spray);
    ASSERT_EQ(heard.frames.size(), bytes > 1000 ? 2U : 1U);
    EXPECT_TRUE(heard.bytes.contains(Key{7}));
    EXPECT_EQ(heard.frames[0].totals, (Counts{(44'000 * bytes) + 11'500, 44'010}));
  }
}

TEST_F(Signals, NoKeyOfASprayLacksMoreThanTheCutAndNoneIsOverstated) {
  for (const std::uint64_t size : {64U, 1500U}) {
    rig::Random random(size);
    std::vector<Entry> adds(300'000);
    std::map<Key, Counts> added;
    for (std::size_t index = 0; index < adds.size(); ++index) {
      adds[index] = {static_cast<Key>(index % 1000 == 999 ? 7 : random.below(kKeys)), {size, 1}};
      added[adds[index].key] += adds[index].counts;
    }
    Heard heard = tick(adds);
    const double cut = heard.frames.back().cut_share.value() * kReplicas * 10'000;
    EXPECT_TRUE(is_near(heard.bytes.at(Key{7}), added.at(Key{7}).bytes));
    for (const auto& [key, counts] : added) {
      ASSERT_TRUE(heard.bytes.contains(key) ? is_near(heard.bytes[key], counts.bytes)
                                            : static_cast<double>(counts.bytes) <= cut + 1);
    }
  }
}

class Carpet : public Signals {
 protected:
  static constexpr std::uint32_t kFloods = 10'000;
  static constexpr Key kLargest{7};

  /// A tick of this length, in which each flood has twice its share of the limit, and the largest eight times.
  Heard carpet(Duration length) {
    std::vector<Entry> entries{{kLargest, {80'000, 80}}};
    for (std::uint32_t nth = 0; nth < kFloods; ++nth) {
      entries.push_back({Key{nth * 64}, {20'000 + random_.below(100), 20}});
    }
    for (; length > 10ms; length -= 10ms, now += 10ms) {
      signaller.add(0, entries, {now, now});
    }
    return tick(entries);
  }

 private:
  rig::Random random_{1};
};

TEST_F(Carpet, ALateTickSendsFewerKeysButThoseWhole) {
  const Heard heard = carpet(200ms);
  EXPECT_TRUE(is_near(heard.bytes.at(kLargest), 1'600'000));
  const auto is_whole = [](const auto& key) { return key.second > 390'000; };
  EXPECT_GT(std::ranges::count_if(heard.bytes, is_whole), 500);
  EXPECT_LT(heard.bytes.size(), kFloods / 4);
  EXPECT_GT(heard.frames.back().cut_share.value() * kReplicas, 2);
}

TEST_F(Carpet, WhileTicksAreLateTheLargestFloodAlwaysGoesAndTheOthersTakeTurns) {
  carpet(100ms);
  Heard before;
  std::set<Key> seen_for_a_window;
  for (const Time end = now + 1300ms; now < end;) {
    Heard heard = carpet(20ms);
    ASSERT_LE(heard.frames.size(), 35U);
    ASSERT_TRUE(heard.bytes.contains(kLargest));
    for (const auto& [key, bytes] : heard.bytes) {
      if (before.bytes.contains(key)) {
        seen_for_a_window.insert(key);
      }
    }
    before = std::move(heard);
  }
  EXPECT_EQ(seen_for_a_window.size(), kFloods + 1);
}

TEST_F(Carpet, BriefWaitsForACoreLeaveNoFloodOutButRepeatedOnesDo) {
  for (int pause = 0; pause < 5; ++pause) {
    now += 60ms;
    for (int timely = 0; timely < 8; ++timely) {
      ASSERT_EQ(carpet(10ms).bytes.size(), kFloods + 1);
    }
  }
  for (int pause = 0; pause < 5; ++pause) {
    now += 30ms;
    tick();
  }
  EXPECT_LT(carpet(10ms).bytes.size(), kFloods / 4);
}

TEST_F(Carpet, SignalsAreWholeAgainSoonAfterAnyPause) {
  now += 1h;
  for (const Time end = now + 200ms; now < end;) {
    tick();
  }
  EXPECT_EQ(carpet(10ms).bytes.size(), kFloods + 1);
}

TEST_F(Signals, AreBoundedWhenEveryEntryIsHeavyAndTheLargestGoFirst) {
  std::vector<Entry> entries;
  entries.reserve(50'000);
  for (std::uint32_t key = 0; key < 50'000; ++key) {
    entries.push_back({Key{key}, {100'000 + key, 100}});
  }
  const Heard heard = tick(entries);
  EXPECT_LE(heard.frames.size() * kReplicas, 20'000U);
  EXPECT_EQ(raw(heard.bytes.begin()->first) + heard.bytes.size(), 50'000U);
  EXPECT_GT(heard.frames.back().cut_share.value() * kReplicas, 10);
}

TEST_F(Signals, ManyHugeCountsTakeLittleMemory) {
  const auto peak_mib = [] {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss / 1024;
  };
  std::vector<Entry> entries(8000);
  for (std::uint32_t key = 0; key < entries.size(); ++key) {
    entries[key] = {Key{key}, {UINT64_MAX / 2, UINT64_MAX / 2}};
  }
  const auto before = peak_mib();
  EXPECT_FALSE(tick(entries).frames.empty());
  EXPECT_LT(peak_mib() - before, 64);
}

TEST_F(Signals, ASumIsOneMoreEntryHoweverLightItsMembersAre) {
  Limits limits{.general = kLimit, .sums = {{kLimit}}};
  std::vector<Entry> entries;
  for (std::uint32_t key = 0; key < 5000; ++key) {
    limits.sums[0].keys.push_back(Key{key});
    entries.push_back({Key{2 * key}, {64, 1}});
  }
  set_limits(limits);
  const Heard heard = tick(entries);
  EXPECT_EQ(heard.frames.size(), 1U);
  EXPECT_TRUE(is_near(heard.bytes.at(Key{kMaxKeys}), 160'000));
  EXPECT_EQ(signaller.ended(0).size(), 5000U);
  EXPECT_EQ(heard.frames[0].totals.packets, 5000U);
}

TEST_F(Signals, ASumNeverPassesForAKeyHoweverItIsDatedOrItsVariableGrows) {
  set_limits({.general = kLimit, .sums = {{kLimit, {Key{1}}}}});
  std::uint32_t keys = kKeys;
  for (const Counts counts : {Counts{400'000, 500}, Counts{40'000'000, 40'000}}) {
    for (const Duration length : {0ms, 300ms}) {
      signaller.add(0, std::array{Entry{Key{1}, counts}}, {now + 2ms - length, now + 2ms});
      signaller.grow(0, keys += 100);
      const Heard heard = tick();
      std::vector<Key> named;
      named.reserve(heard.bytes.size());
      for (const auto& [key, bytes] : heard.bytes) {
        named.push_back(key);
      }
      EXPECT_EQ(named, (std::vector{Key{1}, Key{kMaxKeys}}));
      EXPECT_EQ(signaller.ended(0).size(), 1U);
    }
  }
}

TEST_F(Signals, TotalsKeepLongIntervalsApartAndLeaveOutWhatIsOld) {
  const Time end = now + 10ms;
  signaller.add(0, std::array{Entry{Key{1}, {4'000'000, 40'000}}}, {end - 4s, end}, Lanes::kFastOnly);
  add_at(now - 5s, {900'000, 9000});
  add_at(now, {700, 7});
  const Signal signal = tick().frames.at(0);
  EXPECT_EQ(signal.totals, (Counts{700, 7}));
  EXPECT_EQ(signal.lasting.packets.value(), 40'000);
  EXPECT_NEAR(signal.lasting.bins, 800, 1);
  add_at(now - 5s, {900'000, 9000});
  EXPECT_EQ(tick().frames.at(0).totals, (Counts{.packets = 1}));
}

TEST_F(Signals, RepeatTheLargestEntriesThreeTimesAndThenOnlyBeat) {
  tick(std::array{Entry{Key{1}, {1'000'000, 1000}}});
  for (std::size_t repeat = 0; repeat < kTicksRepeated; ++repeat) {
    EXPECT_EQ(tick().frames.at(0).heads.size(), 1U);
  }
  std::size_t beats = 0;
  for (int idle = 0; idle < 100; ++idle) {
    beats += tick().frames.size();
  }
  EXPECT_EQ(beats, 10U);
}

TEST_F(Signals, RepeatNothingFromAnotherEra) {
  tick(std::array{Entry{Key{1}, {1'000'000, 1000}}});
  ++common.era;
  EXPECT_TRUE(tick(std::array{Entry{Key{1}, {1, 1}}}).frames.at(0).heads.empty());
}

TEST_F(Signals, DateCountsByWhenTheyPassedAndLeaveOutWhatIsTooOld) {
  add_at(start + 3ms, {21'000, 21});
  add_at(start + 11ms, {42'000, 42});
  add_at(start - 298ms, {50'000, 50});
  add_at(start - 700ms, {70'000, 70});
  const auto bins = tick().bins.at(Key{7});
  ASSERT_EQ(bins.size(), 3U);
  EXPECT_TRUE(is_near(bins.at(start)[0], 21'000));
  EXPECT_TRUE(is_near(bins.at(start + 10ms)[0], 42'000));
  EXPECT_TRUE(is_near(bins.at(start - 300ms)[0], 50'000));
  EXPECT_TRUE(std::ranges::equal(signaller.ended(0), std::array{Entry{Key{7}, {183'000, 183}}}));
}

TEST_F(Signals, DateALoneAddAsTheyDateSeveralHoweverManyMarksATickHas) {
  const auto passed = [this](std::uint32_t key) { return start + 9ms - (key * 1ms); };
  for (std::uint32_t key = 0; key < 600; ++key) {
    const Period at{passed(key), passed(key)};
    signaller.add(0, std::array{Entry{Key{key}, {200'000, 200}}}, at);
    const Entry half{Key{1000 + key}, {100'000, 100}};
    signaller.add(0, std::array{half, half}, at);
  }
  const Heard heard = tick();
  for (std::uint32_t key = 0; key < 600; ++key) {
    const auto& bins = heard.bins.at(Key{key});
    ASSERT_EQ(bins, heard.bins.at(Key{1000 + key}));
    ASSERT_EQ(bins.size(), 1U);
    ASSERT_TRUE(is_near(bins.at(passed(key) - (passed(key).time_since_epoch() % kBin))[0], 200'000));
  }
}

TEST_F(Signals, StateAllOfAnIntervalAndLittleMore) {
  for (Duration length = 6ms; length < kMaxInterval * 5 / 4; length = length * 5 / 4) {
    const Period passed{now - std::min(length, kMaxInterval), now};
    add_in(passed, {100'000, 100});
    const Heard heard = tick();
    const Period stated = heard.intervals.at(0);
    EXPECT_TRUE(stated.from <= passed.from + BinGrid::kHeadStart && stated.to >= passed.to);
    EXPECT_LE(stated.to - stated.from, (length * 33 / 32) + 10ms);
    EXPECT_TRUE(is_near(heard.bytes.at(Key{7}), 100'000));
    EXPECT_EQ(heard.frames.at(0).interval() / 1us, (passed.to - passed.from) / 1us);
  }
  add_in({now - kMaxInterval - 1ms, now}, {100'000, 100});
  const Heard heard = tick();
  EXPECT_TRUE(heard.bytes.empty() && heard.frames.at(0).omits());
}

TEST_F(Signals, OverlookOnlyALittleOfAnIntervalThatOverhangsItsBin) {
  add_in({start - 50us, start + 5400us}, {100'000, 100});
  const Heard heard = tick();
  EXPECT_TRUE(heard.intervals.empty() && is_near(heard.bins.at(Key{7}).at(start)[0], 100'000));
  add_in({start, start + 5600us}, {100'000, 100});
  EXPECT_EQ(tick().intervals, (std::vector<Period>{{start, start + 10ms}}));
}

TEST_F(Signals, FitTheSmallestDatagramsThoughEachRecordHasItsOwnIntervalAndName) {
  cluster.tuning.datagram_bytes = kMinDatagramBytes;
  rig::Peer small(cluster, rig::replica(0));
  Signaller own(small.context, now);
  KeyLimits limits({.general = kLimit, .names = {{Key{7}, 1}}}, kKeys);
  own.swap_limits(0, limits);
  for (int ticks = 0; ticks < 6; ++ticks) {
    for (Duration ago = 0ms; ago < 500ms; ago += 5ms) {
      own.add(0, std::array{Entry{Key{7}, {1'000'000, 1}}}, {now - ago - 1s, now - ago});
    }
    own.end_tick({.count = 1, .common = common}, now += 10ms);
    for (const rig::Datagram& datagram : sent = small.take()) {
      EXPECT_LE(datagram.bytes.size(), kMinDatagramBytes);
    }
    EXPECT_GE(sent.size(), 3U);
  }
}

TEST_F(Signals, DateBytesAndPacketsApartWhereBothHaveLimits) {
  set_limits({{kLimit.bits_per_s, 100 * 100.0 * kReplicas}});
  add_at(start + 3ms, {6400, 100});
  add_at(start + 11ms, {15'000, 10});
  const auto bins = tick().bins.at(Key{7});
  EXPECT_EQ(bins.at(start)[1], 100);
  EXPECT_EQ(bins.at(start + 10ms)[1], 10);
  EXPECT_TRUE(is_near(bins.at(start + 10ms)[0], 15'000));
}

TEST_F(Signals, NoBinReopensWhenTheCommonTimeStepsBack) {
  for (const Duration step : {Duration(300us), Duration(2ms), Duration(7ms), Duration(40ms)}) {
    std::map<Time, double> bins;
    for (int ticks = 0; ticks < 30; ++ticks) {
      common.offset -= ticks == 10 ? step : 0ms;
      for (Duration at = 50us; at < 10ms; at += 100us) {
        add_at(now + at, {1000, 1});
      }
      Heard heard = tick();
      for (const auto& [bin, counts] : heard.bins[Key{7}]) {
        bins[bin] += counts[0];
      }
    }
    for (const auto& [bin, bytes] : bins) {
      EXPECT_LE(bytes, 52'000 + (bins.contains(bin + kBin) ? 3000 : 0)) << step.count();
    }
    EXPECT_GT(bins.rbegin()->first, now + common.offset - 10ms);
  }
}

TEST_F(Signals, BinsReopenAsFarBackAsALostClockSaidThatItMightErr) {
  common.error = 300ms;
  tick();
  common.offset -= 250ms;
  common.error = 0ms;
  tick();
  add_at(now + 2ms, {100'000, 100});
  EXPECT_TRUE(tick().bytes.contains(Key{7}));
}

TEST_F(Signals, CountsThatWerePublishedByACallAreSignalledAndNotPublishedAgain) {
  signaller.add(0, std::array{Entry{Key{7}, {30'000, 3}}, Entry{Key{8}, {1, 1}}}, {now, now}, Lanes::kFastOnly);
  EXPECT_TRUE(is_near(tick(std::array{Entry{Key{7}, {10'000, 1}}}).bytes.at(Key{7}), 40'000));
  EXPECT_TRUE(std::ranges::equal(signaller.ended(0), std::array{Entry{Key{7}, {10'000, 1}}}));
}

TEST_F(Signals, MoreBusyVariablesThanFramesAreReportedAndStillSaved) {
  for (std::size_t index = 0; index < kMostSignalFrames; ++index) {
    cluster.variables.push_back({.name = std::to_string(index), .keys = 1});
  }
  rig::Peer crowded(cluster, rig::replica(0));
  Signaller many(crowded.context, now);
  for (std::uint32_t variable = 0; variable <= kMostSignalFrames; ++variable) {
    many.add(variable, std::array{Entry{Key{0}, {1, 1}}}, {now, now});
  }
  many.end_tick({.count = 1, .common = common}, now + 10ms);
  EXPECT_EQ(crowded.take().size(), kMostSignalFrames);
  EXPECT_EQ(many.ended(kMostSignalFrames).size(), 1U);
  NodeStatus status;
  many.add_status(status, now + 10ms);
  EXPECT_EQ(status.weaknesses.at(0).cause, "many_variables");
}

TEST_F(Signals, ACrowdedTickKeepsTheLimitedVariablesAndShowsThatItLacksOthers) {
  for (std::size_t index = 0; index < kMostSignalFrames; ++index) {
    cluster.variables.push_back({.name = std::to_string(index), .keys = 1});
  }
  rig::Peer crowded(cluster, rig::replica(0));
  Signaller many(crowded.context, now);
  KeyLimits limits({.general = {.packets_per_s = 1000}}, 1);
  many.swap_limits(kMostSignalFrames, limits);
  for (std::uint32_t variable = 0; variable <= kMostSignalFrames; ++variable) {
    many.add(variable, std::array{Entry{Key{0}, {1, 1}}}, {now, now});
  }
  many.end_tick({.count = 1, .common = common}, now + 10ms);
  const auto datagrams = crowded.take();
  const Signal last = parse<Signal>(datagrams.back().frame().body()).value_or(Signal{});
  EXPECT_EQ(last.variable, kMostSignalFrames);
  EXPECT_GT(last.variables, datagrams.size());
}

TEST(KeyLimits, RefuseBadFiguresAndKeys) {
  for (const Limits& limits : {Limits{.general = {-1}}, Limits{.general = {0, NAN}}, Limits{.groups = {{{INFINITY}}}},
                               Limits{.groups = {{{1}, {Key{10}}}}}, Limits{.sums = {{{1}, {Key{10}}}}}}) {
    EXPECT_THROW(KeyLimits(limits, 10), Error);
  }
}

TEST_F(Signals, ARelayCopiesThemOnlyFromTheirMakerAndToWhoeverAskedLately) {
  rig::Peer own(cluster, rig::kSwitch);
  FastRelay relay(own.context, now);
  for (const auto& [index, feeds] : {std::pair(1, kSignalFeed), {2, kRateFeed}}) {
    rig::Peer node(cluster, rig::replica(index));
    relay.receive(rig::replica(index), node.context.send(rig::kSwitch, FastHello{.feeds = feeds}).bytes(), now);
  }
  ASSERT_EQ(own.take().size(), 4U) << "a probe and a Welcome for each";
  tick();
  const auto copies = [&](NodeId from) {
    relay.receive(from, sent.at(0).bytes, now);
    relay.poll(now);
    std::vector<NodeId> ports;
    std::ranges::transform(own.take(), std::back_inserter(ports), &rig::Datagram::to);
    return ports;
  };
  EXPECT_EQ(copies(rig::replica(0)), std::vector{rig::replica(1)});
  EXPECT_TRUE(copies(rig::replica(3)).empty());
  now += timers::kFastLapse;
  EXPECT_TRUE(copies(rig::replica(0)).empty());
}

TEST_F(Signals, SayForAsLongAsHeadsAreRepeatedThatCountsWereTooOldToSend) {
  add_at(now - 600ms, {1000, 1});
  add_at(Time{}, {1000, 1});
  EXPECT_FALSE(tick().frames.at(0).omits());
  add_at(now - 700ms, {1000, 1});
  for (std::size_t later = 0; later <= kTicksRepeated; ++later) {
    EXPECT_TRUE(tick().frames.at(0).omits());
  }
  add_at(now, {1000, 1});
  EXPECT_FALSE(tick().frames.at(0).omits());
}

TEST_F(Signals, OfAnIdleReplicaStateAStepToANewKeeperAtOnce) {
  while (tick().frames.empty()) {
  }
  ++common.keeper;
  EXPECT_TRUE(tick().frames.empty()) << "with no step to state";
  ++common.keeper;
  common.error = 15ms;
  EXPECT_EQ(tick().frames.at(0).clock.error_us, 15'000);
  EXPECT_TRUE(tick().frames.empty());
}

using KnownIssuesOfCarpets = Carpet;

// Expected to fail: journal/bugs/4037-carpet-fills-machine-hides-most-floods.md.
TEST_F(KnownIssuesOfCarpets, EveryFloodIsSignalledWhileTicksAreLate) {
  std::set<Key> signalled;
  for (int nth = 0; nth < 3; ++nth) {
    const Heard heard = carpet(100ms);
    for (const auto& [key, bytes] : heard.bytes) {
      signalled.insert(key);
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(signalled.size(), kFloods + 1), "signalled");
}

}  // namespace
}  // namespace tallycast
