// Policing in a closed loop: traffic, signals, meters, reports on the wire, and each ingress's shares.
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "detector/police/key_gate.hpp"
#include "protocol/fast/rates/frames.hpp"
#include "unit/detector/alerts/map_rig.hpp"

namespace tallycast::detector {
namespace {

/// In packets a second, of 1,000 bytes each.
constexpr double kHeldTo = 200'000;
constexpr Key kNextDoor{8};
constexpr Duration kPoliceStep = 500us;
constexpr double kStepsInSecond = 1s / kPoliceStep;
constexpr int kPoliceSeeds = 20;

Rules policing_rules() { return {.fallback = {.limit = {.packets_per_s = kHeldTo}, .polices = true}}; }

/// Eight ingresses and two meters. Packets come at random, and each loses what its ingress's gate says.
class Policed {
 public:
  static constexpr std::uint16_t kIngresses = 8;
  /// Packets a second at an ingress, by the time since the start.
  using Source = std::function<double(Duration, std::uint16_t ingress)>;

  explicit Policed(std::uint64_t seed, const Rules& rules = policing_rules()) : random(seed), rules_(rules, 20ms) {
    for (std::uint16_t nth = 0; nth < 2; ++nth) {
      const auto send = [this, nth](const RateReport& report, Time at) { this->send(nth, report, at); };
      meters_.emplace_back(DetectorOptions{.rules = rules, .on_report = send});
    }
    for (std::uint16_t nth = 0; nth < kIngresses; ++nth) {
      gates_.emplace_back(rules_.rules().sums);
      phases_.emplace_back(kPoliceStep * (random() % (10ms / kPoliceStep)));
      ticks_.push_back({nth, kStart});
    }
    run(400ms + (kPoliceStep * (random() % 100)));
    began_ = now_;
    flows_.clear();
  }

  void run(Duration length) {
    for (const Time end = now_ + length; now_ < end; now_ += kPoliceStep) {
      while (!events_.empty() && events_.begin()->first <= now_) {
        events_.extract(events_.begin()).mapped()();
      }
      for (Rig& meter : meters_) {
        meter.meter.poll(now_);
      }
      for (std::uint16_t ingress = 0; ingress < kIngresses; ++ingress) {
        if ((now_ - kStart) % 10ms == phases_[ingress] && now_ > kStart) {
          end_tick(ingress);
        }
      }
      for (const auto& [key, source] : sources) {
        carry(key, source);
      }
    }
  }

  /// In multiples of kHeldTo.
  [[nodiscard]] double delivered(Key key, Duration from, Duration to) const {
    return sum(flows_.at(key).passed, from, to) / std::chrono::duration<double>(to - from).count() / kHeldTo;
  }
  [[nodiscard]] double dropped(Key key, Duration from, Duration to) const {
    return sum(flows_.at(key).dropped, from, to);
  }
  /// The least and the most that is delivered in any 20 ms.
  [[nodiscard]] std::pair<double, double> range(Key key, Duration from, Duration to) const {
    std::pair<double, double> range(INFINITY, 0);
    for (; from + 20ms <= to; from += 5ms) {
      const double times = delivered(key, from, from + 20ms);
      range = {std::min(range.first, times), std::max(range.second, times)};
    }
    return range;
  }

  std::mt19937_64 random;
  std::map<Key, Source> sources;
  /// Of each copy of a report.
  double loss = 0;
  /// From ingress 0 to the meters.
  Duration distance{};
  /// For each tick, before it is sent.
  std::function<void(Tick&)> blur = [](Tick&) {};
  std::size_t readings = 0;
  Duration longest_lag{};

 private:
  /// By step.
  struct Fates {
    std::vector<double> passed;
    std::vector<double> dropped;
  };

  static double sum(const std::vector<double>& steps, Duration from, Duration to) {
    return std::accumulate(steps.begin() + (from / kPoliceStep), steps.begin() + (to / kPoliceStep), 0.0);
  }

  void carry(Key key, const Source& source) {
    Fates& fates = flows_[key];
    fates.passed.push_back(0);
    fates.dropped.push_back(0);
    for (std::uint16_t ingress = 0; ingress < kIngresses; ++ingress) {
      if (const double mean = source(now_ - began_, ingress) / kStepsInSecond; mean > 0) {
        const std::uint64_t packets = std::poisson_distribution<std::uint64_t>(mean)(random);
        const double pass = gates_[ingress].pass(key, now_);
        fates.passed.back() += static_cast<double>(packets) * pass;
        fates.dropped.back() += static_cast<double>(packets) * (1 - pass);
        ticks_[ingress].entries.push_back({key, {1000 * packets, packets}});
        ticks_[ingress].passed.emplace_back(now_, now_ + kPoliceStep);
      }
    }
  }

  Duration up_to(Duration most) { return Duration(random() % most.count()); }

  void end_tick(std::uint16_t ingress) {
    Tick tick = std::exchange(ticks_[ingress], {ingress, now_});
    tick.end = now_;
    blur(tick);
    for (Rig& meter : meters_) {
      events_.emplace(now_ + up_to(2ms) + (ingress == 0 ? distance : 0ms), [this, &meter, tick]() mutable {
        tick.arrival = now_;
        meter.apply(tick);
      });
    }
  }

  /// News goes through two switches at once. The rest goes through one, and waits for a tick.
  void send(std::uint16_t meter, const RateReport& report, Time made) {
    if (!report.present) {
      return;
    }
    readings += report.present->rates.size();
    for (const Buffer& part : rates::encode(report, made)) {
      RateReport got = rates::decode(part, made).value_or(RateReport{});
      got.source = meter;
      longest_lag = std::max(longest_lag, got.present.value_or(PresentRates{}).lag);
      for (KeyGate& gate : gates_) {
        for (int copy = 0; copy < (report.present->is_news ? 2 : 1); ++copy) {
          if (!std::bernoulli_distribution(loss)(random)) {
            events_.emplace(made + up_to(report.present->is_news ? 1ms : 11ms),
                            [this, &gate, got] { gate.take(got, rules_, now_); });
          }
        }
      }
    }
  }

  RuleTable rules_;
  Time now_ = kStart;
  Time began_ = kStart;
  std::deque<Rig> meters_;
  std::deque<KeyGate> gates_;
  std::vector<Duration> phases_;
  std::vector<Tick> ticks_;
  std::multimap<Time, std::function<void()>> events_;
  std::map<Key, Fates> flows_;
};

Policed::Source evenly(double times, Duration until = kForever) {
  return [=](Duration at, std::uint16_t) { return at < until ? times * kHeldTo / Policed::kIngresses : 0; };
}

/// From 2 to 100, as often under 14 as over it.
double any_multiple(std::mt19937_64& random) { return 2 * std::pow(50, std::uniform_real_distribution()(random)); }

void expect_held(const Policed& world, Duration from, Duration to) {
  const auto [least, most] = world.range(kVictim, from, to);
  EXPECT_GE(least, 0.8);
  EXPECT_LE(most, 1.2);
}

class Policing : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Policing, testing::Range(0, kPoliceSeeds));

TEST_P(Policing, HoldsAFloodToItsLimitWithin50MsAndSparesItsNeighbour) {
  Policed world(GetParam());
  world.loss = GetParam() % 2 == 0 ? 0 : 0.2;
  world.sources = {{kVictim, evenly(GetParam() < 2 ? 2 : any_multiple(world.random))}, {kNextDoor, evenly(0.9)}};
  world.run(500ms);
  expect_held(world, 50ms, 500ms);
  EXPECT_EQ(world.dropped(kNextDoor, 0ms, 500ms), 0);
}

TEST_P(Policing, HoldsAFloodThatMovesBetweenIngresses) {
  Policed world(GetParam());
  const double times = any_multiple(world.random);
  const Duration stay = 1ms * (3 + (world.random() % 100));
  world.sources[kVictim] = [=](Duration at, std::uint16_t ingress) {
    return at / stay % Policed::kIngresses == ingress ? times * kHeldTo : 0;
  };
  world.run(500ms);
  expect_held(world, 50ms, 500ms);
}

TEST_P(Policing, FollowsAFloodThatGrowsOrShrinksWithin50Ms) {
  Policed world(GetParam());
  world.loss = 0.1;
  for (Duration from{}; from < 800ms; from += 200ms) {
    world.sources[kVictim] = evenly(any_multiple(world.random));
    world.run(200ms);
    expect_held(world, from + 50ms, from + 200ms);
  }
}

TEST_P(Policing, DropsNothingFrom50MsAfterAFloodHasStopped) {
  Policed world(GetParam());
  world.loss = 0.1;
  world.sources[kVictim] = evenly(any_multiple(world.random));
  world.run(200ms);
  world.sources[kVictim] = evenly(0.9);
  world.run(400ms);
  EXPECT_EQ(world.dropped(kVictim, 250ms, 600ms), 0);
  const std::size_t readings = world.readings;
  world.run(100ms);
  EXPECT_EQ(world.readings, readings);
}

TEST_P(Policing, HoldsAFloodInPulsesToItsLimitOnAverage) {
  Policed world(GetParam());
  const Duration period = 1ms * (35 + (world.random() % 100));
  const Duration pulse = 1ms * (5 + (world.random() % 16));
  const double times = any_multiple(world.random) * period / pulse;
  world.sources[kVictim] = [=](Duration at, std::uint16_t) {
    return at % period < pulse ? times * kHeldTo / Policed::kIngresses : 0;
  };
  world.run(10 * period);
  EXPECT_NEAR(world.delivered(kVictim, 3 * period, 10 * period), 1, 0.2) << pulse / 1ms << " in " << period / 1ms;
  world.sources[kVictim] = evenly(0.9);
  world.run(500ms);
  EXPECT_EQ(world.dropped(kVictim, (9 * period) + pulse + 250ms, (10 * period) + 500ms), 0);
}

TEST_P(Policing, HoldsPulsesOnTopOfUsualTraffic) {
  Policed world(GetParam());
  const Duration period = 1ms * (50 + (world.random() % 30));
  world.sources[kVictim] = [=](Duration at, std::uint16_t) {
    return (at % period < 20ms ? 4.8 : 0.8) * kHeldTo / Policed::kIngresses;
  };
  world.run(20 * period);
  EXPECT_NEAR(world.delivered(kVictim, 5 * period, 20 * period), 1, 0.2) << period / 1ms;
}

TEST_P(Policing, HoldsAFloodAtAFarIngress) {
  Policed world(GetParam());
  world.distance = 1ms * (10 + (world.random() % 60));
  const double times = any_multiple(world.random);
  world.sources[kVictim] = [=](Duration, std::uint16_t ingress) { return ingress == 0 ? times * kHeldTo : 0; };
  world.run(600ms);
  expect_held(world, 60ms + world.distance, 600ms);
}

TEST_P(Policing, HoldsAFloodWhoseCountsAreVagueOrThinned) {
  Rules rules = policing_rules();
  rules.fallback.window = 200ms;
  Policed world(GetParam(), rules);
  world.blur = [is_thinned = GetParam() % 2 == 0](Tick& tick) {
    if (is_thinned) {
      tick.sampling = 64;
      return;
    }
    tick.coarse_from = {};
    std::ranges::fill(tick.passed, std::pair(tick.end - 30ms, tick.end));
  };
  world.sources[kVictim] = evenly(5);
  world.run(800ms);
  expect_held(world, 300ms, 800ms);
}

TEST_P(Policing, FailsOpenWhenNoReportsCome) {
  Policed world(GetParam());
  world.sources[kVictim] = evenly(10);
  world.run(200ms);
  world.loss = 1;
  world.run(600ms);
  expect_held(world, 50ms, 500ms);
  EXPECT_EQ(world.dropped(kVictim, 200ms + kReadingLasts, 800ms), 0);
}

TEST_P(Policing, LeavesTrafficUnderItsLimitAloneHoweverItMoves) {
  Policed world(GetParam());
  const Duration stay = 1ms * (1 + (world.random() % 30));
  world.sources[kVictim] = [=](Duration at, std::uint16_t ingress) {
    return at / stay % Policed::kIngresses == ingress ? 0.9 * kHeldTo : 0;
  };
  world.sources[kNextDoor] = [](Duration at, std::uint16_t) { return at % 40ms < 4ms ? kHeldTo / 2 : 0; };
  world.run(500ms);
  EXPECT_EQ(world.readings, 0);
}

/// Each of 100 senders halves its window once in a round trip with a loss, and otherwise adds a packet.
TEST_P(Policing, LetsSendersThatBackOffHaveMostOfTheLimit) {
  struct Sender {
    Duration round_trip;
    double window = 40;
    double lost = 0;
  };
  Policed world(GetParam());
  std::vector<Sender> senders(100);
  std::ranges::generate(senders, [&] { return Sender{1ms * (10 + (world.random() % 70))}; });
  for (Duration at{}; at < 4s; at += 1ms) {
    double times = 0;
    for (const Sender& sender : senders) {
      times += sender.window * 1s / sender.round_trip / kHeldTo;
    }
    world.sources[kVictim] = evenly(times);
    world.run(1ms);
    const double loss = world.dropped(kVictim, at, at + 1ms) / (times * kHeldTo / 1000);
    for (Sender& sender : senders) {
      sender.lost += loss * sender.window * 1ms / sender.round_trip;
      if (at % sender.round_trip == 0ms) {
        const bool has_lost = std::bernoulli_distribution(1 - std::exp(-std::exchange(sender.lost, 0)))(world.random);
        sender.window = has_lost ? std::max(sender.window / 2, 2.0) : sender.window + 1;
      }
    }
  }
  EXPECT_NEAR(world.delivered(kVictim, 2s, 4s), 1, 0.2);
}

Rules with_policed_sum(double times) {
  Rules rules = policing_rules();
  rules.sums.push_back(group("all", {.packets_per_s = times * kHeldTo}, keys_from(0, 16)));
  rules.sums.back().rule.polices = true;
  return rules;
}

TEST_P(Policing, AFloodOnOneKeyCostsTheOthersInItsSumNothing) {
  Policed world(GetParam(), with_policed_sum(2.5));
  world.loss = 0.1;
  world.sources[kNextDoor] = evenly(0.9);
  Duration at{};
  for (int pulse = 0; pulse < 12; ++pulse) {
    world.sources[kVictim] = evenly(world.random() % 3 == 0 ? 0 : any_multiple(world.random));
    const Duration length = 1ms * (1 + (world.random() % 150));
    world.run(length);
    at += length;
  }
  EXPECT_EQ(world.dropped(kNextDoor, 0ms, at), 0);
}

TEST_P(Policing, PulsesThatGoRoundTheKeysCostTheOthersInTheirSumNothing) {
  Policed world(GetParam(), with_policed_sum(2.5));
  const Duration period = 1ms * (35 + (world.random() % 130));
  world.sources[kNextDoor] = evenly(0.9);
  for (const Key key : keys_from(0, 6)) {
    world.sources[key] = [=](Duration at, std::uint16_t) {
      return at / period == raw(key) && at % period < 15ms ? 10 * kHeldTo : 0;
    };
  }
  world.run(9 * period);
  EXPECT_EQ(world.dropped(kNextDoor, 0ms, 9 * period), 0);
}

TEST_P(Policing, HoldsASumSoonAfterAFloodOnOneKeyHasSpreadOverAll) {
  Policed world(GetParam(), with_policed_sum(2));
  world.sources[kVictim] = evenly(8, 200ms);
  for (const Key key : keys_from(0, 16)) {
    if (key != kVictim) {
      world.sources[key] = [](Duration at, std::uint16_t) { return at < 200ms ? 0 : kHeldTo / 15; };
    }
  }
  world.run(400ms);
  double times = 0;
  for (const Key key : keys_from(0, 16)) {
    times += world.delivered(key, 250ms, 400ms);
  }
  EXPECT_NEAR(times / 2, 1, 0.2);
}

TEST(PolicingACarpet, SmallFloodsDoNotProlongTheDropsAfterALargeOne) {
  Rules rules = policing_rules();
  rules.each.push_back(group("small", {.packets_per_s = 500}, keys_from(16, 2000)));
  rules.each.back().rule.polices = true;
  Policed world(0, rules);
  for (const Key key : keys_from(16, 2000)) {
    world.sources[key] = [](Duration, std::uint16_t ingress) { return ingress == 0 ? 3000 : 0; };
  }
  for (Duration from{}; from < 600ms; from += 200ms) {
    world.sources[kVictim] = evenly(5);
    world.run(110ms);
    world.sources[kVictim] = evenly(0.5);
    world.run(90ms);
    EXPECT_GT(world.dropped(kVictim, from + 100ms, from + 110ms), 0);
    EXPECT_EQ(world.dropped(kVictim, from + 160ms, from + 200ms), 0);
  }
}

TEST(PolicingACarpet, AMeterSaysHowLongItsFloodsWaitToBeRead) {
  for (const auto& [floods, lag] : {std::pair(128U, 0ms), {129U, 5ms}, {384U, 10ms}}) {
    Policed world(floods);
    for (const Key key : keys_from(0, floods)) {
      world.sources[key] = evenly(50);
    }
    world.run(60ms);
    EXPECT_EQ(world.longest_lag, lag) << floods;
  }
}

TEST_P(Policing, HoldsACarpetToItsSumsLimitWithin50Ms) {
  Policed world(GetParam(), with_policed_sum(2));
  for (const Key key : keys_from(0, 8)) {
    world.sources[key] = evenly(GetParam() % 2 == 0 ? 0.6 : 10);
  }
  world.run(300ms);
  for (Duration from = 50ms; from < 300ms; from += 25ms) {
    double times = 0;
    for (const Key key : keys_from(0, 8)) {
      times += world.delivered(key, from, from + 25ms);
    }
    EXPECT_NEAR(times / 2, 1, 0.2) << from / 1ms;
  }
}

TEST_P(Policing, EachSideOfACutHoldsWhatEntersIt) {
  const Rules rules{.fallback = {.limit = {kLimit}, .polices = true}};
  MapRig rig(GetParam());
  std::deque<KeyGate> gates(rig.meters.size());
  for (std::size_t meter = 0; meter < gates.size(); ++meter) {
    rig.start(meter, {.rules = rules, .on_present = std::bind_front(&KeyGate::take, &gates[meter])});
  }
  const auto expect_passes = [&](std::array<double, 4> times, Duration length) {
    for (; length > 0ms; length -= 5ms) {
      for (std::size_t meter = 0; meter < gates.size(); ++meter) {
        ASSERT_NEAR(gates[meter].pass(kVictim, rig.now) * times.at(meter), 1, 0.2) << meter << ' ' << length / 1ms;
      }
      rig.run(5ms);
    }
  };
  rig.run(600ms);
  rig.add({{kVictim, 9 * kLimit, 0ms, kForever}});
  rig.run(45ms);
  expect_passes({3, 3, 3, 3}, 5ms);
  rig.run(220ms);
  expect_passes({9, 9, 9, 9}, 200ms);
  rig.copies = [](std::size_t from, std::size_t to) { return std::vector<Duration>((from == 3) == (to == 3) ? 1 : 0); };
  rig.run(270ms);
  expect_passes({6, 6, 6, 3}, 600ms);
}

TEST(PolicingRules, AMeterReadsNothingUnlessALimitPolices) {
  Policed world(0, rules_with({.packets_per_s = kHeldTo}));
  world.sources[kVictim] = evenly(10);
  world.run(200ms);
  EXPECT_EQ(world.readings, 0);
}

TEST(PolicingRules, AGateGoesByItsOwnRules) {
  const RateReport report{.present = PresentRates{kStart, {{subject_of(kVictim), {.packets_per_s = 4 * kHeldTo}}}}};
  const auto pass_under = [&](const Rules& rules) {
    KeyGate gate;
    gate.take(report, RuleTable(rules, 20ms), kStart);
    return gate.pass(kVictim, kStart);
  };
  Rules rules = policing_rules();
  rules.fallback.limit.packets_per_s *= 2;
  EXPECT_NEAR(pass_under(rules), 0.5, 1e-6);
  EXPECT_EQ(pass_under(rules_with({.packets_per_s = kHeldTo})), 1);
  rules.names = {{kVictim, 77}};
  EXPECT_EQ(pass_under(rules), 1);
}

}  // namespace
}  // namespace tallycast::detector
