// Whatever lowers a reading, no missed flood lies inside a sure rate, and no alert ends as calm during its flood.
// The mutants folder takes the rules away.
#include <gtest/gtest.h>

#include "sim/world/basics.hpp"
#include "unit/detector/alerts/map_rig.hpp"

namespace tallycast::detector {
namespace {

class DoubtRules : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, DoubtRules, testing::Values(1, 2, 3));

constexpr std::uint16_t kFirstOfEast = 2 * MapRig::kInRegion;
constexpr std::uint16_t kLastOfEast = MapRig::kIngresses - 1;
constexpr std::size_t kMeterOfEast = 3;
constexpr Duration kHold = 300ms;

/// Three regions whose meters are held to both bounds.
class Doubted : public MapRig {
 public:
  explicit Doubted(std::uint64_t seed, Duration window = 20ms)
      : MapRig(seed, {.window = window, .rules = rules_with({kLimit}, kHold)}), window_(window) {
    run(window + 2s);
  }

  Key flood(double strength, Duration length, std::uint16_t first = kFirstOfEast, std::uint16_t last = kLastOfEast) {
    const auto key = static_cast<Key>(floods_.size());
    floods_.push_back({key, strength, now + length, first, last});
    add({{key, strength * kLimit, 0ms, length}, first, last});
    return key;
  }

  void watch(Duration length) {
    for (const Time end = now + length; now < end;) {
      run(10ms);
      for (Flood& one : floods_) {
        for (std::size_t meter = 0; meter < meters.size(); ++meter) {
          check(one, meter);
        }
      }
    }
  }
  /// Until every flood has been judged, and every alert should have ended.
  void finish() {
    watch(std::ranges::max(floods_, {}, &Flood::end).end + (2 * window_) + 3s - now);
    for (const Meter& meter : meters) {
      if (meter.ended.size() < meter.started.size()) {
        throw sim::Violation("P8", "an alert outlasts its flood");
      }
    }
  }
  void require_one_alert_each(bool lost_sight) const {
    for (const Meter& meter : meters) {
      if (meter.started.size() != floods_.size()) {
        throw sim::Violation("P8", "{} alerts for {} floods", meter.started.size(), floods_.size());
      }
      if (std::ranges::count(meter.ended, !lost_sight, &Alert::lost_sight) > 0) {
        throw sim::Violation("P8", "an alert has ended {}", lost_sight ? "as calm with no proof" : "unproved");
      }
    }
  }

  /// The meters get none of these ingresses' signals.
  void cut(std::uint16_t first, std::uint16_t last) {
    hears = [=](std::size_t meter, std::uint16_t ingress) {
      return kRegionOfMeter.at(meter) == ingress / kInRegion && (ingress < first || ingress > last);
    };
  }
  void cut_off_east() {
    copies = [](std::size_t from, std::size_t) { return std::vector<Duration>(from == kMeterOfEast ? 0 : 1); };
  }
  void change_east(const std::function<void(Tick&)>& how) {
    change = [how](Tick& tick) { tick.ingress >= kFirstOfEast ? how(tick) : void(); };
  }
  /// Each tick of the east keeps this part of its counts, and says so.
  void cut_entries(double kept, double strength) {
    change_east([=](Tick& tick) {
      tick.cut.share = static_cast<float>((1 - kept) * strength / kInRegion);
      for (Entry& entry : tick.entries) {
        entry.counts.bytes = static_cast<std::uint64_t>(kept * static_cast<double>(entry.counts.bytes));
      }
    });
  }
  void heal() {
    cut(kIngresses, kIngresses);
    copies = [](std::size_t, std::size_t) { return std::vector{Duration{}}; };
    change = [](Tick&) {};
  }

 private:
  struct Flood {
    Key key{};
    double strength = 0;
    Time end;
    std::uint16_t first = 0;
    std::uint16_t last = 0;
    /// By meter: it has flagged the flood, or has said since its end that it might not.
    std::array<bool, kRegionOfMeter.size()> is_settled{};
  };

  void check(Flood& one, std::size_t nth) const {
    const Meter& meter = meters[nth];
    const auto is_calm = [&](const Alert& alert) { return alert.key == one.key && !alert.lost_sight; };
    if (now < one.end) {
      if (std::ranges::any_of(meter.ended, is_calm)) {
        throw sim::Violation("P8", "meter {} calls key {} calm during its flood", nth, raw(one.key));
      }
      return;
    }
    // The sure rate is of the ingresses that are not called silent.
    const auto silent = std::ranges::count_if(meter.coverage.health.silent.named,
                                              [&](std::uint16_t it) { return it >= one.first && it <= one.last; });
    const double seen = one.strength * (1 - (static_cast<double>(silent) / (one.last - one.first + 1)));
    bool& is_settled = one.is_settled.at(nth);
    is_settled = is_settled || has_flagged(nth, one.key) || sure_multiple_of(*meter.detector, now) > seen;
    if (!is_settled && now > one.end + 2s) {
      throw sim::Violation("P9", "meter {} has missed {} times the limit inside its sure rate", nth, seen);
    }
  }

  Duration window_;
  std::vector<Flood> floods_;
};

TEST_P(DoubtRules, AGapStaysInALongWindow) {
  for (const bool is_between_meters : {false, true}) {
    Doubted rig(GetParam(), 8s);
    rig.flood(1.2, 22s);
    rig.watch(9s);
    rig.flood(1.2, 8100ms);
    is_between_meters ? rig.cut_off_east() : rig.cut(kFirstOfEast, kLastOfEast);
    rig.watch(2500ms);
    rig.heal();
    rig.finish();
    EXPECT_EQ(std::ranges::count(rig.meters[0].started, Key{0}, &Alert::key), 1);
    EXPECT_TRUE(rig.weaknesses(0).empty());
  }
}

TEST_P(DoubtRules, ASpellOfCutsStaysInALongWindow) {
  Doubted rig(GetParam(), 8s);
  rig.flood(1.2, 22s);
  rig.watch(9s);
  rig.flood(1.2, 8100ms);
  rig.cut_entries(0.1, 1.2);
  rig.watch(2s);
  rig.heal();
  rig.finish();
}

TEST_P(DoubtRules, AnUnsureClockEndsNoAlertBeforeItsFloodAndKeepsNoneAfterIt) {
  for (const Duration error : {3ms, 20ms, 90ms}) {
    Doubted rig(GetParam());
    const Key key = rig.flood(2, 3s);
    rig.add({{key, 0.8 * kLimit, 3s, kForever}, kFirstOfEast});
    rig.watch(1s);
    rig.change_east([error](Tick& tick) { tick.clock_error = error; });
    rig.finish();
    rig.require_one_alert_each(false);
  }
}

TEST_P(DoubtRules, AnAlertLosesSightOfAFloodWhoseIngressesStayUnheard) {
  Doubted rig(GetParam());
  rig.flood(1.5, 4s, kFirstOfEast, kFirstOfEast + 1);
  rig.watch(1s);
  rig.cut(kFirstOfEast, kFirstOfEast);
  rig.finish();
  rig.require_one_alert_each(true);
}

TEST_P(DoubtRules, AnAlertNeedsProofOnlyFromItsOwnIngresses) {
  Doubted rig(GetParam());
  rig.cut(0, 0);
  rig.watch(1s);
  rig.flood(2, 1s, 1, kLastOfEast);
  rig.finish();
  rig.flood(2, 1s);
  rig.watch(500ms);
  rig.cut(0, 1);
  rig.finish();
  rig.require_one_alert_each(false);
}

TEST_P(DoubtRules, CutsThatCouldHideAFloodKeepNoAlertForEver) {
  Doubted rig(GetParam());
  const Key key = rig.flood(3, 200ms, 0, 1);
  rig.add({{key, 0.3 * kLimit, 200ms, kForever}, 0, 1});
  rig.cut_entries(0, 2);
  rig.finish();
  rig.require_one_alert_each(true);
}

TEST_P(DoubtRules, CountsThatTheirIngressTookInTimeAreFlaggedInEveryRegion) {
  Doubted rig(GetParam());
  rig.change_east([](Tick& tick) {
    for (auto& [from, to] : tick.passed) {
      from -= 620ms;
      to -= 620ms;
    }
  });
  rig.flood(1.5, 100ms);
  rig.finish();
  rig.require_one_alert_each(false);
}

TEST_P(DoubtRules, SumsThatComeTooLateToCountAreReported) {
  Doubted rig(GetParam());
  rig.copies = [](std::size_t, std::size_t) { return std::vector<Duration>{400ms}; };
  rig.change_east([](Tick& tick) {
    for (auto& [from, to] : tick.passed) {
      from -= 500ms;
      to -= 500ms;
    }
  });
  rig.watch(3s);
  rig.flood(10, 100ms);
  rig.finish();
}

TEST_P(DoubtRules, AnIngressOnADetourIsHeard) {
  Doubted rig(GetParam());
  rig.hears = [usual = rig.hears](std::size_t meter, std::uint16_t ingress) {
    return ingress == 1 ? meter == 2 : usual(meter, ingress);
  };
  rig.change = [](Tick& tick) { tick.detour = tick.ingress == 1 ? 7 : 0; };
  rig.watch(3s);
  rig.flood(1.15, 30ms, 0, 1);
  rig.finish();
  rig.require_one_alert_each(false);
  for (const MapRig::Meter& meter : rig.meters) {
    EXPECT_EQ(meter.coverage.health.silent.count, 0);
  }
}

/// Spells of each trouble follow each other, while floods come and go.
void run_troubles(std::uint64_t seed) {
  sim::Dice dice(seed);
  const auto window = dice.pick<Duration>({20ms, 20ms, 200ms, 3s});
  Doubted rig(seed, window);
  const double strength = dice.pick({1.2, 2.0, 5.0});
  for (int spell = 0; spell < 3; ++spell) {
    for (const Duration beyond : {dice.between(100ms, 300ms), dice.between(1s, 5s)}) {
      const auto first = static_cast<std::uint16_t>(kFirstOfEast + dice.below(MapRig::kInRegion));
      rig.flood(strength, window + beyond, dice.chance(0.5) ? first : kFirstOfEast);
    }
    rig.watch(dice.between(0ms, window + 500ms));
    switch (dice.below(5)) {
      case 0:
        rig.cut(static_cast<std::uint16_t>(kFirstOfEast + dice.below(MapRig::kInRegion)), kLastOfEast);
        break;
      case 1:
        rig.cut_off_east();
        break;
      case 2:
        rig.change_east([error = dice.between(2ms, 60ms)](Tick& tick) { tick.clock_error = error; });
        break;
      case 3:
        rig.cut_entries(dice.pick({0.0, 0.5, 0.9}), MapRig::kInRegion * strength);
        break;
      default:
        rig.change_east([](Tick& tick) {
          tick.entries.clear();
          tick.passed.clear();
          tick.omits = true;
        });
    }
    rig.watch(dice.between(20ms, 2s));
    rig.heal();
  }
  rig.finish();
}

TEST_P(DoubtRules, NoSpellsOfTroubleBreakEitherBound) {
  constexpr std::uint64_t kSeeds = 12;
  // With --gtest_shuffle and --gtest_repeat, each round has fresh seeds.
  const std::uint64_t fresh = GTEST_FLAG_GET(shuffle) ? 100 * testing::UnitTest::GetInstance()->random_seed() : 0;
  for (std::uint64_t seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    try {
      run_troubles(fresh + seed);
    } catch (const sim::Violation&) {
      ADD_FAILURE() << "seed " << fresh + seed;
      throw;
    }
  }
}

}  // namespace
}  // namespace tallycast::detector
