#include "detector/reports/monitor.hpp"

#include <gmock/gmock.h>

#include <atomic>

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(Monitor, ANodeThatStandsStillIsBlindWithinTwoSecondsAndUntilItGoesOn) {
  std::mutex node;
  const Monitor monitor({Role::kReplica, 0}, [&node] {
    const std::scoped_lock held(node);
    return NodeReport{
        .status = {.ready = true}, .freshness = Freshness{.fresh = true}, .detects = true, .sure = Rate{1e9}};
  });
  {
    const std::scoped_lock held(node);
    std::this_thread::sleep_for(1900ms);
    for (const auto& report : {monitor.last(), monitor.latest()}) {
      EXPECT_EQ(detection_json(*report), (Json{{"state", "blind"}, {"causes", {"stalled"}}, {"sure", nullptr}}));
      EXPECT_THAT(to_prometheus(*report, false), HasSubstr(R"(cause="stalled"} 1)"));
      EXPECT_EQ(to_json(*report).at("fresh"), false);
    }
    EXPECT_TRUE(monitor.is_stuck());
  }
  for (const Time limit = Clock::now() + 60s; is_stalled(*monitor.latest());) {
    ASSERT_LT(Clock::now(), limit);
  }
  // A scrape that comes only afterwards must still learn of it.
  EXPECT_THAT(to_prometheus(*monitor.latest(), false), HasSubstr(R"(cause="stalled",state="blind"})"));
}

TEST(Monitor, ANewReportClaimsNoSightOnAnOldProof) {
  const Monitor monitor({Role::kReplica, 0}, [] {
    return NodeReport{.status = {.ready = true}, .detects = true, .sure = Rate{1e9}, .proved_to = Clock::now() - 2s};
  });
  EXPECT_EQ(detection_json(*monitor.latest()).at("state"), "blind");
}

TEST(Monitor, ReportsGoOnWhileNoWitnessAnswers) {
  std::mutex witness;
  std::atomic<int> reports = 0;
  const Monitor monitor({Role::kReplica, 0}, [&] {
    ++reports;
    return NodeReport{.status = {.ready = true}, .ask_freshness = [&witness] {
                        const std::scoped_lock held(witness);
                        return Freshness{.fresh = true};
                      }};
  });
  const auto await = [&](bool is_fresh) {
    const int before = reports;
    for (const Time limit = Clock::now() + 60s;
         reports < before + 3 || monitor.latest()->freshness.value().fresh != is_fresh;) {
      ASSERT_LT(Clock::now(), limit);
      std::this_thread::sleep_for(10ms);
    }
  };
  {
    const std::scoped_lock held(witness);
    await(false);
  }
  await(true);
}

}  // namespace
}  // namespace tallycast::detector
