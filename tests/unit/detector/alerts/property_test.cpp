// Seeded comparisons with a reference that keeps every entry.
#include <gtest/gtest.h>

#include <numeric>

#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {
namespace {

/// A record's shares are rounded to a 63rd, and a window of one bin may have half of a record.
constexpr double kRounding = 1.04;

/// The highest bit rate of one key over any window of whole bins, from the ticks that arrived by `until`.
double reference_peak(const std::vector<Tick>& ticks, Key key, Duration window, Time until = Time::max()) {
  std::vector<double> bins(200);
  for (const Tick& tick : ticks) {
    for (std::size_t index = 0; index < tick.entries.size() && tick.arrival <= until; ++index) {
      const auto [from, to] = tick.passed[index];
      for (std::int64_t bin = (from - kStart) / kBin; tick.entries[index].key == key && kStart + bin * kBin < to;
           ++bin) {
        const Duration inside = std::min(to, kStart + ((bin + 1) * kBin)) - std::max(from, kStart + (bin * kBin));
        bins.at(bin) += static_cast<double>(tick.entries[index].counts.bytes) * inside / (to - from);
      }
    }
  }
  const std::int64_t length = (window + kBin - Duration(1)) / kBin;
  double peak = 0;
  for (auto first = bins.begin(); first + length <= bins.end(); ++first) {
    peak = std::max(peak, std::accumulate(first, first + length, 0.0));
  }
  return peak * 8 / std::chrono::duration<double>(length * kBin).count();
}

class Seeded : public testing::TestWithParam<unsigned> {
 protected:
  double between(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }
  Duration time_between(Duration low, Duration high) {
    return low + std::chrono::duration_cast<Duration>((high - low) * between(0, 1));
  }
  template <typename T>
  T one_of(std::initializer_list<T> values) {
    return values.begin()[random_() % values.size()];
  }
  Network any_network() {
    return {.ingresses = one_of({1U, 2U, 7U, 40U, 400U, 1000U}),
            .aligned = one_of({false, true}),
            .late_share = one_of({0.0, 0.02, 0.3, 1.0}),
            .delay = one_of<Duration>({0ms, 3ms, 400ms}),
            .seed = random_()};
  }
  /// A limit in bits, or the same one in packets.
  static Rate in_either_unit(double bits_per_s) {
    return GetParam() % 2 == 0 ? Rate{.bits_per_s = bits_per_s} : Rate{.packets_per_s = bits_per_s / 8000};
  }

  static constexpr int kRounds = 12;

 private:
  std::mt19937_64 random_{GetParam()};
};

TEST_P(Seeded, AShortFloodJustOverTheLimitIsAlwaysFlagged) {
  for (int round = 0; round < kRounds; ++round) {
    const double limit = between(8e9, 20e9);
    Rig rig({.rules = rules_with(in_either_unit(limit))});
    rig.run({{kVictim, 1.15 * limit, time_between(10ms, 70ms), 30ms}}, 120ms, any_network());
    ASSERT_EQ(rig.started.size(), 1U) << "round " << round;
  }
}

TEST(Detector, ThousandsOfShortFloodsAtOnceAreAllFlagged) {
  for (const std::uint32_t count : {300U, 1500U, 8000U, 30'000U}) {
    std::vector<Flow> flows;
    flows.reserve(count);
    for (std::uint32_t key = 0; key < count; ++key) {
      flows.push_back({Key{key * key % 3 + (key * 3)}, 1.15 * kLimit, 15ms, 30ms});
    }
    Rig rig;
    rig.run(flows, 70ms, {.ingresses = 40});
    EXPECT_EQ(rig.started.size(), count);
  }
}

TEST_P(Seeded, AShortFloodIsFlaggedWhenOnlyATrickleOfItComesOnTime) {
  for (const unsigned one_in : {4U, 5U, 8U, 12U, 20U, 40U}) {
    const double limit = between(1e9, 20e9);
    std::vector<Tick> ticks =
        ticks_of({.ingresses = 400}, {{kVictim, 1.15 * limit, time_between(10ms, 20ms), 30ms}}, 0ms, 60ms);
    const auto lateness = one_of<Duration>({90ms, 300ms, 630ms});
    for (Tick& tick : ticks) {
      tick.arrival += tick.ingress % one_in == 0 ? 0ms : lateness;
    }
    std::ranges::stable_sort(ticks, {}, &Tick::arrival);
    Rig rig({.rules = rules_with({limit})});
    for (const Tick& tick : ticks) {
      rig.apply(tick);
    }
    ASSERT_EQ(rig.started.size(), 1U) << "one in " << one_in;
  }
}

TEST_P(Seeded, ACrowdJustUnderTheLimitAndAShortBurstAreNeverFlagged) {
  for (int round = 0; round < kRounds; ++round) {
    const double limit = between(8e9, 20e9);
    Rig rig({.rules = rules_with(in_either_unit(limit))});
    rig.run(
        {{Key{1}, 0.9 * limit, time_between(10ms, 20ms), 300ms}, {Key{2}, 4 * limit, time_between(10ms, 99ms), 4ms}},
        350ms, any_network());
    ASSERT_TRUE(rig.started.empty()) << "round " << round;
  }
}

TEST_P(Seeded, AlertsAgreeWithTheReference) {
  for (int round = 0; round < kRounds; ++round) {
    const auto window = one_of<Duration>({10ms, 10ms, 12ms, 20ms, 20ms, 30ms, 33ms, 100ms});
    std::vector<Flow> flows(12);
    for (std::size_t i = 0; i < flows.size(); ++i) {
      flows[i] = {Key(i % 4), between(0, 1.3) * kLimit, time_between(10ms, 150ms), time_between(1ms, 120ms)};
    }
    const std::vector<Tick> ticks = ticks_of(any_network(), flows, 0ms, 300ms);
    Rig rig({.window = window, .rules = rules_with({kLimit}, 10s)});
    for (const Tick& tick : ticks) {
      rig.apply(tick);
    }
    for (const Alert& alert : rig.started) {
      EXPECT_GT(alert.rate.bits_per_s, kLimit * 0.9999);
      EXPECT_LE(alert.rate.bits_per_s, reference_peak(ticks, *alert.key, window, alert.started) * kRounding);
    }
    for (const Key key : {Key{0}, Key{1}, Key{2}, Key{3}}) {
      if (reference_peak(ticks, key, window) > (window <= 30ms ? kRounding : 1.125) * kLimit) {
        EXPECT_EQ(std::ranges::count(rig.started, key, &Alert::key), 1) << "round " << round;
      }
    }
  }
}

TEST_P(Seeded, ADoubleFloodIsFlaggedWithinAMillisecondOfWhatTheDataAllows) {
  const Duration from = time_between(10ms, 70ms);
  const std::vector<Tick> ticks = ticks_of({.ingresses = 400}, {{kVictim, 2 * kLimit, from, 50ms}}, 0ms, 120ms);
  Rig rig;
  for (const Tick& tick : ticks) {
    rig.apply(tick);
  }
  ASSERT_EQ(rig.started.size(), 1U);
  EXPECT_LT(reference_peak(ticks, kVictim, 20ms, rig.started[0].started - 1ms), kLimit);
  EXPECT_LT(rig.started[0].started - kStart - from, 16ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Seeded, testing::Range(0U, 24U));

}  // namespace
}  // namespace tallycast::detector
