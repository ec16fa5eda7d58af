// Counts that passed at unknown moments of an interval, from real signallers to alerts, against their true times.
#include <gmock/gmock.h>

#include <deque>

#include "protocol/fast/ingress/signaller.hpp"
#include "unit/detect/rig.hpp"
#include "unit/state/rig.hpp"

namespace tallycast::detect {
namespace {

using testing::IsEmpty;

/// Gives the interval that an ingress states for a packet. It reports the packet when that ends.
using Dating = std::function<Period(Time)>;

double bytes_in(Duration length) { return kLimit / 8 * std::chrono::duration<double>(length).count(); }

/// Every order of magnitude is as likely.
Duration draw(std::mt19937_64& random, Duration least, Duration most) {
  const double exponent = std::uniform_real_distribution<double>()(random);
  return std::chrono::duration_cast<Duration>(least * std::pow(1.0 * most / least, exponent));
}

Period exactly(Time at) { return {at, at}; }

Dating in_batches(Duration period, Duration phase = {}) {
  return [=](Time at) {
    const Time from = at - ((at - kStart + period - phase) % period);
    return Period{from, from + period};
  };
}

/// It holds packets for any part of the time that it states.
Dating held(Duration hold, std::uint64_t seed) {
  return [hold, seed, random = std::mt19937_64(seed)](Time at) mutable {
    const Time to = at + (hold * static_cast<int>((seed % 2 == 0 ? random() : seed) % 5) / 4);
    return Period{to - hold, to};
  };
}

std::vector<Dating> any_datings(std::mt19937_64& random, Duration longest) {
  std::vector<Dating> datings(1 + (random() % 4), exactly);
  for (Dating& dating : datings) {
    const Duration length = draw(random, 1ms, longest);
    if (const std::uint64_t kind = random() % 5; kind > 0) {
      dating = kind > 2 ? in_batches(length, Duration(random() % length.count())) : held(length, random());
    }
  }
  return datings;
}

/// Ingresses that date their packets each in its own way, and a detector that gets their signals.
class Site {
 public:
  explicit Site(std::vector<Dating> datings, const DetectorOptions& options = {.rules = rules_with({kLimit})})
      : detector(options), cluster_(rig::small_cluster(1000, 1, static_cast<std::uint16_t>(datings.size()))) {
    for (Dating& dating : datings) {
      KeyLimits limits(options.rules.limits(), 1000);
      ingresses_.emplace_back(cluster_, ingresses_.size(), std::move(dating)).signaller.swap_limits(0, limits);
    }
  }

  /// A packet passes now.
  void pass(std::size_t ingress, double bytes) {
    Ingress& own = ingresses_[ingress % ingresses_.size()];
    if (const double sample = 1500.0 * sampling; sampling > 1) {
      bytes = sample * std::poisson_distribution<int>(bytes / sample)(noise);
    }
    const Period stated = own.dating(now());
    if (bytes > 0) {
      own.unreported[{stated.to, stated.from}] +=
          {static_cast<std::uint64_t>(bytes), static_cast<std::uint64_t>(bytes / 1500)};
    }
  }
  void wait(Duration length) {
    for (detector.elapsed += length; next_tick_ <= now(); next_tick_ += Duration(10ms) / std::ssize(ingresses_)) {
      tick(static_cast<std::uint16_t>(ticks_++ % ingresses_.size()));
    }
  }
  /// A steady multiple of the limit, through all ingresses alike or through one.
  void carry(double times, Duration length, std::optional<std::size_t> only = {}) {
    const Duration step = length > 1s ? 2ms : 100us;
    for (const Time end = now() + length; now() < end; wait(step)) {
      for (std::size_t ingress = 0; times > 0 && ingress < ingresses_.size(); ++ingress) {
        pass(only.value_or(ingress), times * bytes_in(step) / static_cast<double>(ingresses_.size()));
      }
    }
  }
  [[nodiscard]] Time now() const { return kStart + detector.elapsed; }
  /// The multiple of the limit from which the status says that a flood is sure to be flagged.
  [[nodiscard]] double sure() const {
    NodeStatus status{.ready = true};
    detector.detector.add_status(status, now());
    for (const Weakness& weakness : status.weaknesses) {
      status.sure_multiple += static_cast<double>(weakness.unseen.value().bytes) / bytes_in(1s);
    }
    return status.sure_multiple;
  }

  Rig detector;
  std::uint32_t sampling = 1;
  std::mt19937_64 noise;

 private:
  struct Ingress {
    Ingress(const Cluster& cluster, std::size_t index, Dating of_packets)
        : peer(cluster, rig::replica(index)), dating(std::move(of_packets)) {}

    rig::Peer peer;
    Signaller signaller{peer.context, kStart};
    Dating dating;
    /// By the end of their interval, and its beginning.
    std::map<std::pair<Time, Time>, Counts> unreported;
  };

  void tick(std::uint16_t index) {
    auto& [peer, signaller, dating, unreported] = ingresses_[index];
    for (auto due = unreported.begin(); due != unreported.end() && due->first.first <= next_tick_;
         due = unreported.erase(due)) {
      signaller.add(0, std::array{Entry{kVictim, due->second}}, {due->first.second, due->first.first});
    }
    signaller.note_sampled(0, sampling);
    signaller.end_tick({.count = 1, .common = detector.common}, next_tick_);
    for (const rig::Datagram& datagram : peer.take()) {
      detector.meter.receive(parse<Signal>(datagram.frame().body()).value(),
                             {.publisher = index, .now = next_tick_, .common = detector.common});
    }
    while (detector.meter.poll(next_tick_) <= next_tick_) {
    }
  }

  Cluster cluster_;
  std::deque<Ingress> ingresses_;
  Time next_tick_ = kStart + 1700us;
  std::uint64_t ticks_ = 0;
};

// The test is the oracle: each burst is as large as the window before it leaves room for. Its window is longer by the
// overhang that a tick overlooks, and its limit lower by the rounding of records.
TEST(Intervals, NothingIsFlaggedUnlessSomeWindowTrulyPassedTheLimit) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const Duration window = seed % 3 == 0 ? draw(random, 5ms, 500ms) / kBin * kBin : 20ms;
    Site site(any_datings(random, 2s), {.window = window, .rules = rules_with({kLimit})});
    const Duration longest_gap = draw(random, 1ms, 2 * window);
    const std::uint64_t bursts_in_turn = std::uint64_t{1} << (random() % 10);
    std::deque<std::pair<Time, double>> in_window;
    for (std::size_t ingress = 0; site.now() < kStart + 5s; site.wait(draw(random, longest_gap / 4, longest_gap))) {
      std::erase_if(in_window, [&](const auto& burst) { return burst.first < site.now() - window - 600us; });
      double room = 0.98 * bytes_in(window);
      std::ranges::for_each(in_window, [&](const auto& burst) { room = std::max(room - burst.second, 0.0); });
      ingress += random() % bursts_in_turn == 0 ? 1 : 0;
      site.pass(ingress, in_window.emplace_back(site.now(), room / static_cast<double>(1 + (random() % 2))).second);
    }
    site.wait(2s);
    ASSERT_THAT(site.detector.started, IsEmpty()) << seed;
  }
}

TEST(Intervals, AShortFloodAtTheSureRateIsFlaggedOnceItsIntervalsHaveEnded) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const Duration longest = draw(random, 2ms, 2s);
    Site site(any_datings(random, longest));
    const double usual = seed % 3 == 0 ? 0.4 : 0.001;
    site.carry(usual, draw(random, 3s, 4s));
    site.carry(site.sure(), 30ms, seed % 2 == 0 ? std::optional(random()) : std::nullopt);
    site.carry(usual, longest + 20ms);
    // A part that is held for longer than the alert of another part lasts may prove the flood again.
    ASSERT_FALSE(site.detector.started.empty()) << seed;
  }
}

TEST(Intervals, OfSamplesFlagNothingAtTheLimitAndAShortFloodAtTheSureRate) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Site site({held(1s, seed), in_batches(700ms)});
    site.sampling = 64U << (seed % 9);
    site.noise.seed(seed);
    site.carry(seed % 4 == 0 ? 0.99 : 0.5, 10s);
    ASSERT_THAT(site.detector.started, IsEmpty()) << seed;
    const double sure = site.sure();
    site.wait(5s);
    site.carry(sure, 30ms);
    site.wait(1020ms);
    ASSERT_EQ(site.detector.started.size(), 1U) << seed;
  }
}

TEST(Intervals, WeakenNothingWhereTheRulesAllowFiveTimesAsLongAndTheSureRateIsFlaggedByThen) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    const Duration longest = draw(random, 200ms, 2s);
    Rules rules = rules_with({kLimit});
    rules.within = 5 * longest;
    std::vector<Dating> datings = any_datings(random, longest);
    datings.push_back(seed % 4 == 0 ? in_batches(longest) : held(longest, random()));
    Site site(datings, {.rules = rules});
    site.carry(0.01, draw(random, 3s, 5s));
    ASSERT_THAT(site.detector.weaknesses(), IsEmpty()) << seed;
    site.carry(site.sure(), rules.within);
    ASSERT_EQ(site.detector.started.size(), 1U) << seed;
  }
}

TEST(Intervals, FromJustAfterOneBinsEdgeToJustAfterTheNextKeepBothMargins) {
  for (Duration begin = 1s; begin < 1010ms; begin += 300us) {
    Site site({in_batches(kBin, 40us), in_batches(kBin, 450us)});
    site.carry(0.9, begin);
    site.wait(20ms);
    ASSERT_TRUE(site.detector.started.empty() && site.detector.weaknesses().empty());
    site.carry(1.15, 30ms);
    site.wait(20ms);
    ASSERT_EQ(site.detector.started.size(), 1U);
  }
}

TEST(Intervals, OfASecondDelayAFlagByLittleMoreThanItsProofNeeds) {
  for (const auto& [times, delay] : {std::pair(10, 140ms), {2, 1100ms}}) {
    Site site({[](Time at) { return Period{at - 1s, at}; }});
    site.carry(times, delay * 3 / 4);
    EXPECT_THAT(site.detector.started, IsEmpty());
    site.carry(times, delay / 4);
    EXPECT_EQ(site.detector.started.size(), 1U) << times;
  }
}

TEST(Intervals, OfAnyLengthGiveAFloodOneAlertOfItsTrueSizeWhichThenEnds) {
  for (const Duration length : std::initializer_list<Duration>{10ms, 100ms, 3s, 120s}) {
    for (const auto& datings : {std::vector{in_batches(length)},
                                {in_batches(length), in_batches(length, length / 3), exactly},
                                {held(length, 2)}}) {
      Site site(datings);
      site.carry(1.5, 12 * length);
      EXPECT_THAT(site.detector.ended, IsEmpty()) << length.count();
      site.carry(0.8, (4 * length) + 1s);
      ASSERT_EQ(site.detector.started.size(), 1U) << length.count();
      ASSERT_EQ(site.detector.ended.size(), 1U) << length.count();
      EXPECT_THAT(site.detector.ended[0].peak.bits_per_s / kLimit, testing::AllOf(testing::Gt(1.2), testing::Lt(1.52)));
    }
  }
}

TEST(Intervals, AtOneIngressDelayNoFloodWithExactTimesAtAnother) {
  Site site({held(1s, 2), exactly});
  site.carry(0.5, 3s, 0);
  site.carry(1.15, 30ms, 1);
  site.wait(10ms);
  EXPECT_EQ(site.detector.started.size(), 1U);
}

TEST(Intervals, AddUpWithExactCountsAndMakeUpMinSamples) {
  Rules rules = rules_with({kLimit});
  rules.min_samples = 4;
  for (const double exact : {0.0, 0.95}) {
    Site site({in_batches(1s), exactly}, {.rules = rules});
    for (; site.now() < kStart + 8s; site.wait(1ms)) {
      site.pass(0, (1.15 - exact) * bytes_in(1ms));
      site.pass(1, exact * bytes_in(1ms));
    }
    EXPECT_EQ(site.detector.started.size(), 1U) << exact;
  }
}

TEST(Intervals, TheDatedSumsOfTheListsHaveNearlyAllOfAFloodOnce) {
  for (const Dating& dating : {Dating(exactly), in_batches(12ms), in_batches(3s), held(1s, 2)}) {
    DatedSum sum;
    Site site({dating}, {.rules = rules_with({kLimit}), .on_report = [&](const RateReport& report, Time) {
                           std::ranges::for_each(report.peaks, [&](const RatePeak& peak) { sum.add(peak.passed); });
                         }});
    site.carry(10, 3s);
    site.wait(2s);
    EXPECT_THAT(sum.bits / (30 * kLimit), testing::AllOf(testing::Gt(0.95), testing::Lt(1.005)));
    EXPECT_TRUE(sum.from < kStart + 10ms && sum.from > kStart - 1100ms && sum.to > kStart + 2990ms);
  }
}

TEST(Intervals, OfFiveSecondsShowAtTheirMeanRateInEverySurveyAndAmongThePeaks) {
  std::vector<RateSurvey> surveys;
  Rate top;
  Site site({in_batches(5s)}, {.survey = true, .on_report = [&](const RateReport& report, Time now) {
                                 if (report.survey && now > kStart + 7s) {
                                   surveys.push_back(*report.survey);
                                 }
                                 std::ranges::for_each(report.peaks,
                                                       [&](auto& peak) { top = highest(top, peak.rate); });
                               }});
  site.carry(1, 20s);
  ASSERT_GE(surveys.size(), 12U);
  for (const RateSurvey& survey : surveys) {
    EXPECT_NEAR(survey.all_keys.bits_per_s / kLimit, 1, 0.02);
    EXPECT_NEAR(survey.busiest.at(0).rate.bits_per_s / kLimit, 1, 0.1);
  }
  EXPECT_NEAR(top.bits_per_s / kLimit, 1, 0.04);
}

}  // namespace
}  // namespace tallycast::detect
