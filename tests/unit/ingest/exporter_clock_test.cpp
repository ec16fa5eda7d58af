// Steady traffic through paths that delay it, in simulated time. Rates are in units of the true one.
#include "detector/ingest/exporter_clock.hpp"

#include <gtest/gtest-spi.h>

#include <deque>
#include <random>

#include "fixtures.hpp"

namespace tallycast::ingest {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1000s};
constexpr int kMs = 20'000;
constexpr std::chrono::duration<double, std::milli> kMillisecond{1};

/// From the millisecond at which a datagram was sent, to that of its arrival or to its uptime.
using Path = std::function<double(int)>;
using Uptime = std::function<std::optional<std::uint32_t>(int)>;

Time at(double ms) { return kStart + std::chrono::duration_cast<Duration>(ms * 1.0ms); }
int ms_of(Time time) { return static_cast<int>((time - kStart) / 1ms); }

struct Outcome {
  /// In any 20 ms.
  double highest = 0;
  /// Of the last 2 s, the part that was dated, and within 120 ms of its arrival.
  double prompt = 0;
  /// The most seconds of traffic that a ban could place within one second.
  double provable = 0;
  bool late = false;
};

Outcome run(const Path& path, const Uptime& uptime, int first = 0) {
  std::vector<std::pair<double, int>> arrivals;
  for (int sent = first; sent < kMs; ++sent) {
    arrivals.emplace_back(path(sent), sent);
  }
  std::ranges::sort(arrivals);
  ExporterClock clock;
  Outcome outcome;
  std::vector<double> by_ms(std::size_t{2} * kMs);
  std::vector<double> by_second(by_ms.size() / 100);
  for (const auto& [arrival, sent] : arrivals) {
    auto [dating, share, late, arrears] = clock.date(uptime(sent), at(arrival), 8);
    dating.since -= arrears ? std::max(arrears->by_pace, arrears->since_start) : 0s;
    EXPECT_LE(dating.to, at(arrival));
    const int from = ms_of(dating.from);
    const int to = std::max(ms_of(dating.to), from + 1);
    for (int ms = std::max(from, 0); ms < to; ++ms) {
      by_ms.at(ms) += share / (to - from);
    }
    for (int tenth = std::max(0, static_cast<int>(arrival) / 100 - 9); tenth * 100 <= ms_of(dating.since); ++tenth) {
      by_second.at(tenth) += share / 1000;
    }
    outcome.prompt += sent >= kMs - 2000 && at(arrival) - dating.to < 120ms ? share / 2000 : 0;
    outcome.late = outcome.late || late;
  }
  for (auto ms = by_ms.begin(); ms + 20 < by_ms.end(); ++ms) {
    outcome.highest = std::max(outcome.highest, std::accumulate(ms, ms + 20, 0.0) / 20);
  }
  outcome.provable = std::ranges::max(by_second);
  return outcome;
}

Uptime in_steps(int ms, std::uint32_t first = 123'000) {
  return [=](int sent) { return first + static_cast<std::uint32_t>(sent / ms * ms); };
}

/// What is sent from `begin` on waits, and comes at `speed` times its pace from `release` until it has caught up.
Path held(int begin, int release, double speed) {
  return [=](int sent) { return sent < begin ? sent : std::max<double>(sent, release + (sent - begin) / speed); };
}

double halved(int sent) { return sent < 7300 ? std::max(sent, 2 * sent - 5300) : held(7300, 9300, 30)(sent); }
double punctual(int sent) { return sent; }

void expect_harmless(const Outcome& outcome) {
  EXPECT_LT(outcome.highest, 1.11);
  EXPECT_LT(outcome.provable, 1.05);
  EXPECT_GT(outcome.prompt, 0.98);
}

TEST(ExporterClock, NoBacklogReadsAsMoreThanItWas) {
  for (const int grain : {1, 10, 100, 1000}) {
    SCOPED_TRACE(grain);
    for (const Path& path : {Path(punctual), Path(halved), held(5000, 6000, 10), held(5400, 6400, 10),
                             held(5000, 5500, 20), held(3000, 11'000, 100), held(3000, 4500, 1.5)}) {
      expect_harmless(run(path, in_steps(grain)));
    }
  }
}

TEST(ExporterClock, NorAtAnyPhaseOfAWholeSecond) {
  const Path path = [](int ms) { return ms < 4500 ? std::max(ms, 2 * ms - 2500) : held(4500, 6500, 30)(ms); };
  for (int phase = 0; phase < 1000; phase += 37) {
    EXPECT_LT(run(path, [=](int sent) { return in_steps(1000)(sent + phase); }).highest, 1.11) << "at " << phase;
  }
}

// It is expected to fail: journal/bugs/74-late-sflow-bans.md.
TEST(ExporterClock, KnownIssueNorOneThatBuildsAndDrainsWithinAWholeSecond) {
  const Path path = [](int ms) { return ms < 2400 ? std::max(ms, 2 * ms - 2100) : held(2400, 2700, 30)(ms); };
  const double highest = run(path, in_steps(1000)).highest;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(highest, 1.11), "highest");
}

TEST(ExporterClock, AFloodAtAQuietRouterThatCountsWholeSecondsIsAllDated) {
  ExporterClock clock;
  for (int sent = 920; sent < 5000; sent += 1000) {
    clock.date(in_steps(1000)(sent), at(sent), 1);
  }
  double dated = 0;
  for (int sent = 5020; sent < 5620; ++sent) {
    dated += clock.date(in_steps(1000)(sent), at(sent), 8).share;
  }
  EXPECT_GT(dated, 0.97 * 600);
}

TEST(ExporterClock, NorDoesOneThatIsTheFirstThingHeard) {
  for (const int grain : {1, 10}) {
    for (const double speed : {1.5, 10.0, 1000.0}) {
      const Outcome outcome = run(held(0, 4000, speed), in_steps(grain));
      EXPECT_LT(outcome.highest, 1.11) << speed;
      EXPECT_LT(outcome.provable, 1.05) << speed;
    }
  }
  EXPECT_LT(run(held(0, 4000, 100), in_steps(1000)).provable, 1.05);
}

TEST(ExporterClock, NorOneThatComesBesideNewerDatagramsOrBackwards) {
  const auto is_held = [](int sent) { return sent >= 5000 && sent < 8000; };
  expect_harmless(run([&](int sent) { return is_held(sent) ? 9000 + (sent - 5000) / 10.0 : sent; }, in_steps(1)));
  expect_harmless(run([&](int sent) { return is_held(sent) ? 7700 + (8000 - sent) / 10.0 + 300 : sent; }, in_steps(1)));
}

TEST(ExporterClock, FollowsAnUptimeThatWrapsDriftsRestartsOrIsSet) {
  for (const Uptime& uptime :
       {in_steps(1, UINT32_MAX - 5000), Uptime([](int sent) { return static_cast<std::uint32_t>(sent * 1.005); }),
        Uptime([](int sent) { return static_cast<std::uint32_t>(sent * 0.995); }),
        Uptime([](int sent) { return sent < 9000 ? sent + 777'000 : sent - 9000; }),
        Uptime([](int sent) { return sent < 9000 ? sent + 500 : sent; }),
        Uptime([](int sent) { return sent < 9000 ? sent : sent + 3'600'000; })}) {
    expect_harmless(run(punctual, uptime));
  }
}

TEST(ExporterClock, LosesNothingToJitterAndRecoversFromALongerPath) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const Outcome jittery = run([&](int sent) { return sent + static_cast<double>(random() % 20); }, in_steps(1));
  EXPECT_GT(jittery.prompt, 0.97);
  EXPECT_FALSE(jittery.late);
  for (const int grain : {1, 1000}) {
    const Outcome longer = run([](int sent) { return sent < 5000 ? sent : sent + 2000; }, in_steps(grain));
    expect_harmless(longer);
    EXPECT_TRUE(longer.late);
  }
}

TEST(ExporterClock, AnUptimeThatNeverMovesProvesLess) {
  const Uptime stuck = [](int) { return 5000; };
  expect_harmless(run(held(5000, 6000, 10), stuck));
  EXPECT_LT(run(halved, stuck).provable, 1.05);
  EXPECT_GT(run(punctual, [](int sent) { return std::min(sent, 3000); }).prompt, 0.98);
}

TEST(ExporterClock, ABatchThatIsStampedAsItLeavesProvesNoMoreThanItsPause) {
  const Path batched = [](int sent) { return sent - sent % 2000 + 2000 + sent % 2000 / 20.0; };
  EXPECT_LT(run(batched, [&](int sent) { return static_cast<std::uint32_t>(batched(sent)); }).provable, 1.05);
}

TEST(ExporterClock, WithNoClockAQueueOfAnyLengthProvesNoMoreThanItsPace) {
  const auto slowed = [](int sent) {
    return sent < 9000 ? std::max(sent, 3 * sent - 10'000) : held(9000, 17'000, 5)(sent);
  };
  for (const Uptime& uptime : {Uptime([](int) { return std::nullopt; }), Uptime([](int) { return 5000; })}) {
    for (const Path& path : {Path(halved), Path(slowed), held(5000, 6000, 2), held(5000, 13'000, 4)}) {
      EXPECT_LT(run(path, uptime).provable, 1.11);
    }
    EXPECT_GT(run(punctual, uptime).prompt, 0.99);
  }
}

TEST(ExporterClock, NorDoesOneAfterAStallThatMadeThePaceUneven) {
  for (const int stall : {300, 600, 900}) {
    for (int begin = 100; begin + stall < 6000; begin += 370) {
      const Path path = [=](int sent) {
        return (sent < 6000 ? held(begin, begin + stall, 50) : held(6000, 14'000, 4))(sent);
      };
      EXPECT_LT(run(path, [](int) { return std::nullopt; }).provable, 1.11) << stall << " ms from " << begin;
    }
  }
}

TEST(ExporterClock, NorOneThatFollowsTwoEvenSeconds) {
  for (int begin = 2100; begin < 4500; begin += 300) {
    EXPECT_LT(run(held(begin, begin + 1500, 3), [](int) { return std::nullopt; }).provable, 1.11) << begin;
  }
}

TEST(ExporterClock, NorOneThatFollowsSecondsAtHalfSpeed) {
  for (int begin = 2500; begin < 3400; begin += 100) {
    const Path path = [=](int sent) -> double {
      if (sent < begin + 1200) {
        return std::max(sent, (2 * sent) - begin);
      }
      return (sent < 6000 ? held(begin + 1200, begin + 2400, 50) : held(6000, 14'000, 4))(sent);
    };
    EXPECT_LT(run(path, [](int) { return std::nullopt; }).provable, 1.11) << begin;
  }
}

TEST(Arrears, EndAndFollowTheNewPaceAfterTrafficHasFallenForGood) {
  Arrears arrears;
  for (int sent = 0; sent < 100'000; ++sent) {
    const Duration waited = arrears.add(at(sent), sent < 10'000 ? 10 : 1).by_pace;
    ASSERT_TRUE(sent < 72'000 || waited <= Arrears::kEven) << sent;
  }
  EXPECT_GT(arrears.add(at(102'000), 1).by_pace, 1900ms);
}

TEST(ExporterClock, NorDoesOneInTheFirstSecondsOfASenderWithNoClock) {
  for (int begin = 10; begin < 4000; begin += 330) {
    for (const double speed : {1.5, 2.0, 50.0}) {
      const Outcome outcome = run(held(begin, begin + 1000, speed), [](int) { return std::nullopt; });
      EXPECT_LT(outcome.provable, 1.11) << "from " << begin << " at " << speed;
    }
  }
}

TEST(ExporterClock, NorDoesASenderThatIsSlowFromItsStartAndThenCatchesUp) {
  for (const double speed : {0.3, 0.6, 0.9}) {
    for (const int until : {1000, 3000, 7000}) {
      const Path path = [=](int sent) {
        const double slow = std::min(sent / speed, until + ((sent - (speed * until)) / 2));
        return std::max(slow, held(6000, 14'000, 4)(sent));
      };
      EXPECT_LT(run(path, [](int) { return std::nullopt; }).provable, 1.25) << speed << " until " << until;
    }
  }
}

TEST(Arrears, OfTheStartAreSlightAtASteadyPaceAndOtherwiseBoundedInLengthAndTime) {
  Arrears arrears;
  for (int sent = 0; sent < 40'000; ++sent) {
    const Arrears::Wait wait = arrears.add(at(sent), sent < 20'000 ? 1 : 10);
    ASSERT_LE(wait.since_start, sent < 20'000 ? 150ms : sent <= 30'000 ? 5s : 0s) << sent;
    ASSERT_EQ(wait.is_starting, sent < 5000);
  }
}

// It is expected to fail: journal/bugs/2311-stall-spoils-pace.md.
TEST(ExporterClock, KnownIssueNorDoesOneThatIsTheFirstThingHeardFromASenderWithNoClock) {
  const double provable = run(held(0, 2000, 2), [](int) { return std::nullopt; }).provable;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(provable, 1.11), "provable");
}

TEST(ExporterClock, ABatchThatLeavesInARushReadsAsItsTrueRate) {
  for (const int period : {4, 25, 100, 500}) {
    for (const int first : {0, 5000}) {
      SCOPED_TRACE(testing::Message() << "every " << period << " ms from " << first);
      const Path path = [=](int sent) {
        return sent < first ? sent : sent - sent % period + period + sent % period / 100.0;
      };
      const Outcome outcome = run(path, [&](int sent) { return static_cast<std::uint32_t>(path(sent)); });
      EXPECT_LT(outcome.highest, period == 4 ? 1.2 : 1.11);
      EXPECT_GT(outcome.prompt, 0.98);
    }
  }
}

/// An exporter that sends what it has each second, with the uptime at which each datagram leaves.
class SlowBatches : public testing::Test {
 protected:
  /// Gives the part of the batch that was dated over the whole pause. `wait` gives the ms before each datagram.
  double send(int datagrams, const std::function<double(int)>& wait) {
    const double due = 1000.0 * ++seconds_ + static_cast<double>(random() % 100) / 100;
    double sent = due;
    double spread = 0;
    for (int index = 0; index < datagrams; ++index) {
      sent += index == 0 ? 0 : wait(index);
      const ExporterClock::Verdict verdict = clock.date(static_cast<std::uint32_t>(sent), at(sent), 8);
      spread += verdict.dating.from < at(due - 600) ? verdict.share : 0;
    }
    return spread / datagrams;
  }

  ExporterClock clock;
  std::minstd_rand random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)

 private:
  int seconds_ = 0;
};

TEST_F(SlowBatches, AreSpreadOverTheirPauseHoweverTheyAreHeldUp) {
  for (int second = 0; second < 3; ++second) {
    send(4, [](int) { return 0.1; });
  }
  for (int second = 0; second < 200; ++second) {
    const double pace = std::array{0.01, 0.1, 0.1, 1.0, 2.0}.at(random() % 5);
    const double stall = std::array{0, 0, 1, 5, 30, 90}.at(random() % 6);
    const auto wait = [&](int index) { return index % 15 == 0 ? pace + stall : pace; };
    EXPECT_GT(send(30 + static_cast<int>(random() % 15), wait), 0.97) << second << ": " << pace << ", " << stall;
    EXPECT_FALSE(clock.may_be_catching_up());
  }
}

TEST_F(SlowBatches, ThatNeverRushAreKnownByComingEachSecond) {
  for (int second = 0; second < 20; ++second) {
    const double spread = send(40, [](int) { return 1.0; });
    EXPECT_TRUE(second < 3 || spread > 0.97) << second;
  }
}

TEST_F(SlowBatches, EndOnceTheExporterStreams) {
  for (int second = 0; second < 5; ++second) {
    send(40, [](int) { return 0.1; });
  }
  EXPECT_NEAR(send(625, [](int) { return 1.0; }), 0.2, 0.01);
  EXPECT_EQ(send(40, [](int) { return 1.0; }), 0);
}

TEST_F(SlowBatches, AreKnownToThinAFloodBeforeOneComes) {
  EXPECT_EQ(clock.hold(at(0)), 0s);
  for (int second = 0; second < 5; ++second) {
    send(4, [](int) { return 0.1; });
  }
  EXPECT_NEAR(clock.hold(at(5600)) / kMillisecond, 1000, 5);
  EXPECT_NEAR(clock.hold(at(9000)) / kMillisecond, 4000, 5);
  send(625, [](int) { return 1.0; });
  EXPECT_EQ(clock.hold(at(6700)), 0s);
}

/// Sends 10 samples each millisecond, and gives the part of them that is dated within that time.
double flood(ExporterClock& clock, int begin, int length) {
  double dated = 0;
  for (int sent = begin; sent < begin + length; ++sent) {
    const ExporterClock::Verdict verdict = clock.date(sent, at(sent), 10);
    dated += verdict.dating.from >= at(begin - 20) ? verdict.share : 0;
  }
  return dated / length;
}

TEST(ExporterClock, TheFirstFloodAtARouterThatHasSentOnlySeldomIsDated) {
  for (const int gap : {300, 600, 1000, 3000}) {
    ExporterClock clock;
    for (int sent = 0; sent < 10 * gap; sent += gap) {
      clock.date(sent, at(sent), 1);
    }
    EXPECT_GT(flood(clock, 10 * gap, 80), 0.85) << gap;
  }
}

TEST(ExporterClock, AFewLoneSamplesThatComeTogetherAreNoBatch) {
  for (const int together : {2, 3, 10}) {
    for (const int begin : {8200, 8600, 9000}) {
      ExporterClock clock;
      for (int sent = 1000; sent <= 8000; sent += 1000) {
        for (int index = 0; index < together; ++index) {
          clock.date(sent, at(sent + (0.05 * index)), 1);
        }
      }
      EXPECT_EQ(clock.hold(at(begin)), 0s);
      EXPECT_GT(flood(clock, begin, 80), 0.85) << together << " together, a flood at " << begin;
    }
  }
}

/// Which of 40 pulses, one each second from the tenth on, are dated as they came, beside lone samples at `others`.
std::string pulses_beside(std::deque<int> others) {
  ExporterClock clock;
  std::string seen;
  for (int begin = 10'000; begin < 50'000; begin += 1000) {
    for (; !others.empty() && others.front() < begin; others.pop_front()) {
      clock.date(others.front(), at(others.front()), 1);
    }
    seen += flood(clock, begin, 100) > 0.85 ? 'X' : '.';
  }
  return seen;
}

TEST(ExporterClock, PulsesAreNoBatchesAtARouterThatHasSentOffTheirBeat) {
  for (int phase = 130; phase < 870; phase += 35) {
    EXPECT_EQ(pulses_beside({3000 + phase}), std::string(40, 'X')) << phase;
    EXPECT_EQ(pulses_beside({10'000 + phase}), std::string(40, 'X')) << phase;
  }
}

TEST(ExporterClock, NorOnceItDoesSoAfterTheyWereTakenForBatches) {
  for (int phase = 510; phase < 870; phase += 35) {
    EXPECT_EQ(pulses_beside({20'000 + phase}).substr(11), std::string(29, 'X')) << phase;
  }
}

TEST(ExporterClock, PacedBatchesStayKnownThoughTheirTimerIsLateOrHasLittleToSend) {
  for (const int late : {30, 200, 450}) {
    ExporterClock clock;
    for (const int sent : {1000, 4000, 5000}) {
      clock.date(sent, at(sent), 1);
    }
    for (int second = 6; second < 30; ++second) {
      const double dated = flood(clock, (1000 * second) + (second == 15 ? late : 0), 40);
      EXPECT_TRUE(second < 9 || dated == 0) << late << " ms late, in second " << second;
    }
  }
}

TEST(ExporterClock, ShortVisitsThatMayBeBatchesAreInDoubt) {
  ExporterClock clock;
  for (int sent = 0; sent < 3000; ++sent) {
    if (sent % 400 < 30) {
      clock.date(sent, at(sent), 8);
    }
  }
  EXPECT_TRUE(clock.may_be_catching_up());
}

TEST(ExporterClock, ARushThatStallsAgainWithinAWholeSecondIsStillABacklog) {
  for (const int stall : {22, 30, 60}) {
    const Path path = [=](int sent) { return held(5100, sent < 5150 ? 5400 : 5401 + stall, 50)(sent); };
    EXPECT_LT(run(path, in_steps(1000)).highest, 1.11) << stall;
  }
}

TEST(ExporterClock, WhatFollowsALullIsDatedInTimeForAFlagAndIsInDoubtIfItIsFaster) {
  for (const std::size_t samples : {2, 20}) {
    ExporterClock clock;
    for (int sent = 0; sent < 700; ++sent) {
      clock.date(sent, at(sent), 2);
      EXPECT_FALSE(clock.may_be_catching_up());
    }
    double dated = 0;
    for (int sent = 1600; sent < 1630; ++sent) {
      dated += clock.date(sent, at(sent), samples).share / 30;
    }
    EXPECT_GT(dated, 0.6) << samples;
    EXPECT_EQ(clock.may_be_catching_up(), samples == 20);
  }
}

/// The rate in each 20 ms, when steady traffic goes to one router after another for `turn` ms. They all report it.
std::vector<double> wander(int routers, const std::function<int(int)>& turn, bool at_random, bool has_uptime) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<ExporterClock> clocks(routers);
  std::vector<double> by_ms(kMs);
  for (int sent = 0, router = 0, leaves = 0; sent < kMs; ++sent) {
    if (sent == leaves) {
      leaves += turn(sent);
      router = (at_random ? static_cast<int>(random() % 1000) : router + 1) % routers;
    }
    const auto uptime = has_uptime ? std::optional<std::uint32_t>(sent + 7919 * router) : std::nullopt;
    const ExporterClock::Verdict verdict = clocks[router].date(uptime, at(sent), 18);
    const double from = (verdict.dating.from - kStart) / kMillisecond;
    const double to = (verdict.dating.to - kStart) / kMillisecond;
    for (int ms = std::max(0, static_cast<int>(from)); ms < to; ++ms) {
      by_ms[ms] += verdict.share * (std::min<double>(to, ms + 1) - std::max<double>(from, ms)) / (to - from);
    }
  }
  std::vector<double> rates;
  for (auto ms = by_ms.begin(); ms + 20 < by_ms.end(); ++ms) {
    rates.push_back(std::accumulate(ms, ms + 20, 0.0) / 20);
  }
  return rates;
}

// A crowd at 0.9 of the limit must read under it, and a flood at 1.15 over it.
TEST(ExporterClock, TrafficThatMovesBetweenRoutersReadsAsItsTrueRate) {
  std::minstd_rand random(2);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::map<std::string, std::function<int(int)>> turns{
      {"up to 10", [&](int) { return 1 + static_cast<int>(random() % 10); }},
      {"up to 60", [&](int) { return 1 + static_cast<int>(random() % 60); }},
      {"changing", [](int ms) { return std::array{3, 11, 37, 160, 1}.at(ms / 1000 % 5); }}};
  for (const int ms : {1, 2, 3, 5, 10, 11, 12, 21, 37, 160}) {
    turns[std::to_string(ms)] = [ms](int) { return ms; };
  }
  for (const auto& [name, turn] : turns) {
    for (const int routers : {2, 4, 16}) {
      for (const int kind : {0, 1, 2}) {
        SCOPED_TRACE(testing::Message() << name << " ms, " << routers << " routers, kind " << kind);
        const std::vector<double> rates = wander(routers, turn, kind == 1, kind != 2);
        EXPECT_LT(std::ranges::max(rates), 1 / 0.9) << "at " << std::ranges::max_element(rates) - rates.begin();
        EXPECT_GT(std::accumulate(rates.begin() + 9000, rates.begin() + 10'000, 0.0) / 1000, 1 / 1.15);
      }
    }
  }
}

}  // namespace
}  // namespace tallycast::ingest
