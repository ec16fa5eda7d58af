// A replica that is given more counts than its ticks can take.
#include <atomic>

#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

class Sprays : public Unstarted, public testing::WithParamInterface<Duration> {};

TEST_P(Sprays, ATickThatDoesNotEndSaysSoInItsMiddleAndLosesNoCount) {
  cluster.aggregators.resize(1);
  cluster = rig::on_loopback(cluster, ports, scratch.path);
  cluster.replicas[0].takes = Takes::kSums;
  start_nodes();
  std::atomic<bool> sprays{false};
  std::atomic<std::uint64_t> rounds{0};
  Replica replica(cluster, 0);
  Adder& adder = replica.variable("traffic").make_adder();
  adder.mark(Time{});
  replica.before_tick([&](Time /*due*/, Time now) {
    for (adder.mark(now - GetParam()); sprays; ++rounds) {
      for (std::uint32_t key = 0; key < kKeys; ++key) {
        EXPECT_TRUE(adder.add(Key{key}, {64, 1}));
      }
    }
  });
  replica.start();
  ASSERT_TRUE(eventually([&] { return replica.status().ready; }));
  const auto first_cause = [&replica] {
    const std::vector<Weakness> weaknesses = replica.status().weaknesses;
    return weaknesses.empty() ? "" : weaknesses.front().cause;
  };
  sprays = true;
  EXPECT_TRUE(eventually([&] { return rounds > 100 && first_cause() == "overloaded"; }));
  sprays = false;
  EXPECT_TRUE(eventually([&] { return first_cause() != "overloaded"; }));
  for (const std::uint32_t key : {0U, 4321U, kKeys - 1}) {
    EXPECT_TRUE(eventually([&] { return total(replica, key) == Counts{64 * rounds, rounds}; }));
  }
}

INSTANTIATE_TEST_SUITE_P(NewOrTooOldForAnyRate, Sprays, testing::Values(0ms, 2s));

}  // namespace
}  // namespace tallycast
