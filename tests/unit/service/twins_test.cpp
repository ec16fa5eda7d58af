// Samples that reach two ingresses.
#include "detector/service/twins.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "detector/ingest/sharing.hpp"
#include "detector/service/sample_exchange.hpp"

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;

constexpr Time kNow{1000s};

TEST(Twins, TheLowestReplicaHoldsAPrintUntilItFallsSilent) {
  Twins twins;
  const auto show = [&](unsigned id, Time now) {
    return twins.answer(to_text({{"version", 1}, {"id", id}, {"prints", {UINT64_MAX, id}}}), now)
        .at("held")
        .get<ingest::Holders>();
  };
  EXPECT_TRUE(show(2, kNow).empty());
  EXPECT_TRUE(show(1, kNow).empty());
  EXPECT_EQ(show(2, kNow + 1s), (ingest::Holders{{UINT64_MAX, 1}}));
  EXPECT_TRUE(show(2, kNow + 2s).empty());
}

/// One router, two replicas and an actor, in simulated time.
class SharedExporter : public testing::Test {
 protected:
  static constexpr ingest::Print kName = 77;
  struct Collector {
    ingest::Sharing sharing{kName, false};
    bool runs = true;
    Time next_call;
    Duration between_calls = 550ms;
    /// So many of its next calls go to the second actor, and so many get no answer in time.
    int astray = 0;
    int unanswered = 0;
    /// So many reach the first actor, but are answered only by the second.
    int times_out = 0;
  };
  struct Outcome {
    /// Samples that entered the rates twice, and that entered none while no replica said so.
    int twice = 0;
    int lost_in_silence = 0;
    int lost = 0;
    bool reported = false;
  };

  /// Both replicas get a sample of port `shared` every 10 ms, and only the second one of port `other`, unless that is
  /// 0.
  Outcome run(Duration length, std::uint64_t shared = 1, std::uint64_t other = 0) {
    Outcome outcome;
    for (const Time end = now + length; now < end; now += 10ms) {
      std::vector<int> counted{dates(0, shared) + dates(1, shared)};
      if (other != 0) {
        counted.push_back(dates(1, other));
      }
      std::vector<ingest::Trouble> troubles;
      for (std::uint16_t id = 0; id < 2; ++id) {
        if (collectors.at(id).runs) {
          call(id);
          collectors.at(id).sharing.add_troubles("It", now, troubles);
        }
      }
      const bool says = std::ranges::count(troubles, "sflow_shared", &ingest::Trouble::cause) > 0;
      for (const int times : counted) {
        outcome.twice += times == 2 ? 1 : 0;
        outcome.lost += times == 0 ? 1 : 0;
        outcome.lost_in_silence += times == 0 && !says ? 1 : 0;
      }
      outcome.reported = outcome.reported || says;
    }
    return outcome;
  }
  void restart(std::uint16_t id) { collectors.at(id) = {{kName, collectors.at(id).sharing.is_shared()}}; }

  Time now = kNow;
  bool actor_runs = true;
  std::array<Collector, 2> collectors;

 private:
  int dates(std::uint16_t id, std::uint64_t port) {
    const ingest::Print print =
        (static_cast<std::uint64_t>(now.time_since_epoch() / 1ms) + (port << 32U)) * 0xD6E8FEB86659FD93;
    Collector& collector = collectors.at(id);
    return collector.runs && collector.sharing.take(port, print, now, now) == ingest::Sharing::Turn::kOwn ? 1 : 0;
  }
  void call(std::uint16_t id) {
    if (Collector& collector = collectors.at(id); now >= collector.next_call) {
      collector.next_call = now + collector.between_calls;
      if (!actor_runs) {
        collector.sharing.hear({.silent = std::vector<std::uint16_t>(collectors[0].runs ? 0 : 1, 0)}, now);
        return;
      }
      ingest::Shown shown;
      collector.sharing.add_prints(now, shown);
      const std::string body = to_text({{"version", 1}, {"id", id}, {"prints", shown.prints}, {"left", shown.left}});
      Json answer = actors_.at(collector.astray-- > 0 ? 1 : 0).answer(body, now);
      answer = collector.times_out-- > 0 ? actors_[1].answer(body, now) : answer;
      if (collector.unanswered-- > 0) {
        collector.sharing.hear({.silent = std::vector<std::uint16_t>()}, now);
        return;
      }
      collector.sharing.hear(
          {answer.at("held").get<ingest::Holders>(), answer.at("followed").get<std::set<ingest::Print>>()}, now);
    }
  }

  std::array<Twins, 2> actors_;
};

TEST_F(SharedExporter, NoSampleEntersTheRatesTwiceAfterEitherReplicaWasPausedOrRestarted) {
  run(3s);
  for (Duration away = 100ms; away < 5s; away += 130ms) {
    for (const std::uint16_t kind : {0, 1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << away / 1ms << " ms, kind " << kind);
      collectors.at(kind % 2).runs = false;
      EXPECT_EQ(run(away).twice, 0);
      collectors.at(kind % 2).runs = true;
      if (kind >= 2) {
        restart(kind % 2);
      }
      const Outcome back = run(1700ms);
      EXPECT_EQ(back.twice, 0);
      EXPECT_LE(back.lost_in_silence, 1);
      const Outcome settled = run(5s);
      EXPECT_EQ(settled.twice + settled.lost, 0);
    }
  }
}

TEST_F(SharedExporter, NorWhenBothAreStarvedAndCallLate) {
  run(3s);
  for (Duration holder = 550ms; holder < 1500ms; holder += 70ms) {
    for (Duration twin = 550ms; twin < 1500ms; twin += 70ms) {
      collectors[0].between_calls = holder;
      collectors[1].between_calls = twin;
      EXPECT_EQ(run(20s).twice, 0) << "calls every " << holder / 1ms << " and " << twin / 1ms << " ms";
    }
  }
}

TEST_F(SharedExporter, OneAnswerWithNoMatchAndALateCallCountNothingTwice) {
  run(3s);
  collectors[1].sharing.hear({}, now);
  collectors[1].next_call = now + 1490ms;
  EXPECT_EQ(run(2s).twice, 0);
}

TEST_F(SharedExporter, NorDoThreeCallsToAnotherActor) {
  run(3s);
  for (const std::uint16_t id : {0, 1}) {
    collectors.at(id).astray = 3;
    EXPECT_EQ(run(6s).twice, 0) << id;
  }
}

TEST_F(SharedExporter, NorDoesAHolderThatReturnsWhileItsTwinGetsNoAnswer) {
  run(3s);
  collectors[0].runs = false;
  run(6s);
  collectors[0].runs = true;
  collectors[1].unanswered = 3;
  EXPECT_EQ(run(6s).twice, 0);
}

TEST_F(SharedExporter, NorOneThatReturnsAsItsTwinTakesOverByAnotherActorsAnswer) {
  for (Duration away = 1500ms; away < 4s; away += 70ms) {
    run(6s);
    collectors[0].runs = false;
    run(away);
    collectors[0].runs = true;
    collectors[0].next_call = now;
    collectors[1].times_out = 2;
    EXPECT_EQ(run(4s).twice, 0) << away / 1ms;
  }
}

TEST_F(SharedExporter, NorATwinThatIsTooStarvedToCall) {
  run(3s);
  collectors[1].next_call = now + 10s;
  EXPECT_EQ(run(15s).twice, 0);
}

TEST_F(SharedExporter, NorAPauseInTheMiddleOfAPull) {
  run(3s);
  const Time pull = now;
  collectors[0].runs = false;
  run(6s);
  int counted = 0;
  for (Time arrival = pull + 2s; arrival < now; arrival += 10ms) {
    counted += collectors[0].sharing.take(1, 5, arrival, pull) == ingest::Sharing::Turn::kOwn ? 1 : 0;
  }
  EXPECT_EQ(counted, 0);
  collectors[0].runs = true;
  EXPECT_EQ(run(3s).twice, 0);
}

TEST_F(SharedExporter, TheTwinOfADeadHolderCountsWithinFourSeconds) {
  run(3s);
  collectors[0].runs = false;
  run(4s);
  const Outcome later = run(5s);
  EXPECT_EQ(later.lost, 0);
  EXPECT_FALSE(later.reported);
}

TEST_F(SharedExporter, TheBacklogOfAPauseIsLeftToTheReplicaThatRanOn) {
  for (const std::uint16_t id : {0, 1}) {
    run(5s);
    const Time paused = now;
    collectors.at(id).runs = false;
    const int lacking = run(15s).lost;
    collectors.at(id).runs = true;
    int counted = 0;
    for (Time arrival = paused; arrival < now; arrival += 10ms) {
      counted += collectors.at(id).sharing.take(1, 5, arrival, now) == ingest::Sharing::Turn::kOthers ? 0 : 1;
    }
    EXPECT_NEAR(counted, lacking, 200) << "the totals may be off by two seconds of samples";
  }
}

TEST_F(SharedExporter, WithNoActorTheHolderAloneCountsWhileItRuns) {
  run(3s);
  actor_runs = false;
  for (const bool holder_runs : {true, false, true}) {
    restart(0);
    collectors[0].runs = holder_runs;
    const Outcome change = run(6s);
    EXPECT_LE(change.twice, holder_runs ? 55 : 0);
    const Outcome settled = run(20s);
    EXPECT_EQ(settled.twice + settled.lost, 0);
    EXPECT_EQ(settled.reported, holder_runs) << "nobody can tell that the holder still gets the samples";
  }
}

// It is expected to fail: journal/bugs/1042-twin-restart-false-alert.md.
TEST_F(SharedExporter, KnownIssueAHolderThatIsCutOffFromTheActorsCountsNothingTwice) {
  run(3s);
  collectors[0].next_call = kNever;
  const Outcome cut = run(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cut.twice, 0), "cut.twice");
}

TEST_F(SharedExporter, AHolderThatIsCutOffFromTheActorsSaysSoUntilOneAnswers) {
  run(3s);
  collectors[0].next_call = kNever;
  run(10s);
  EXPECT_TRUE(run(10ms).reported);
  collectors[0].next_call = now;
  run(5s);
  const Outcome healed = run(1s);
  EXPECT_EQ(healed.twice + healed.lost, 0);
  EXPECT_FALSE(healed.reported);
}

TEST_F(SharedExporter, AReplicaWhoseTwinIsGoneWaitsOnceAndSaysSo) {
  run(3s);
  collectors[1].runs = false;
  EXPECT_EQ(run(5s).lost, 0);
  restart(0);
  const Outcome first = run(5s);
  EXPECT_EQ(first.lost, 300);
  EXPECT_EQ(first.lost_in_silence, 0);
  restart(0);
  EXPECT_EQ(run(5s).lost, 0);
}

TEST_F(SharedExporter, APortThatTheHolderLacksIsReportedAndThenCounted) {
  run(3s);
  EXPECT_TRUE(run(2s, 1, 2).reported);
  const Outcome later = run(10s, 1, 2);
  EXPECT_EQ(later.twice + later.lost, 0);
  run(1min);
  EXPECT_EQ(run(1s, 1, 2).lost, 0) << "it stays this replica's while it is quiet";
  run(2s, 2);
  EXPECT_EQ(run(1s, 2).twice, 0) << "until the holder gets it too";
}

TEST_F(SharedExporter, OneShortFloodAtSuchAPortIsReported) {
  run(3s);
  run(10ms, 1, 2);
  EXPECT_TRUE(run(2s).reported);
}

TEST_F(SharedExporter, APortThatBeginsAtBothCountsOnceFromItsFirstSample) {
  run(3s);
  for (std::uint64_t port = 2; port < 50; ++port) {
    const Outcome outcome = run(port * 70ms, port);
    EXPECT_EQ(outcome.twice + outcome.lost, 0) << port;
    EXPECT_FALSE(outcome.reported) << port;
  }
}

}  // namespace
}  // namespace tallycast::service
