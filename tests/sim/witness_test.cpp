// A witness that cannot recover, cannot keep up or has lost its files stays bounded, and says so.
#include <gmock/gmock.h>

#include "sim/sums_script.hpp"

namespace tallycast::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::size_t kRing = std::size_t{64} << 10U;

/// Two replicas that together publish about 1 MB a second, in full datagrams.
Plan steady() {
  Plan plan = small_plan(2);
  plan.cluster.variables[0].keys = 2000;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = kRing;
  plan.cluster.tuning.witness_log_bytes = kRing;
  plan.background = [](std::uint16_t, Time, const auto& add) {
    for (std::uint32_t key = kFloodKeys; key < 2000; ++key) {
      add(0, Entry{Key{key}, {key, 1}});
    }
  };
  return plan;
}

Match between(NodeId one, NodeId other) { return from({one, other}) & to({one, other}); }

std::vector<std::string> problems(const Script& sim, NodeId node) { return sim.hosts.process(node).status().problems; }

/// Runs the cluster, and expects the witness to pin no more than `most`, and its folder to stay small.
void expect_bounded(Script& sim, NodeId witness, std::size_t most) {
  const std::uint64_t before = sim.fabric.bytes_of_updates;
  const std::size_t logged = sim.hosts.process(witness).medium.log_bytes();
  EXPECT_FALSE(sim.run_until([&] { return sim.metrics(witness).pinned_bytes > most; }, 6s));
  EXPECT_LT(sim.hosts.process(witness).medium.log_bytes(), logged + (2 * most));
  EXPECT_GT(sim.fabric.bytes_of_updates - before, 3 * most);
}

TEST(Witness, OneThatRestartsAndCannotReachAnotherStaysBounded) {
  Script sim(steady());
  sim.fabric.drop(between(kW0, kW1));
  sim.restart(kW0, Fate::kKept);
  expect_bounded(sim, kW0, 4 * kRing);
  EXPECT_THAT(problems(sim, kW0), Contains(HasSubstr("Witness 1 does not answer")));
  sim.finish();
}

TEST(Witness, OneThatRestartsBesideAnotherWhichNeverStoresItsLifeStaysBounded) {
  Script sim(steady());
  sim.fabric.drop(of_kind({Kind::kVectorRequest}) & from({kW0}) & to({kW1}) & [&](const Packet& packet) {
    return parse<VectorRequest>(packet.frame().body()).value().announce != Life{};
  });
  sim.restart(kW0, Fate::kEmpty);
  expect_bounded(sim, kW0, 20 * kRing);
  sim.finish();
}

TEST(Witness, OneThatCannotGetOneStreamDoesNotPileUpTheOthers) {
  Script sim(steady());
  sim.fabric.drop(to({kW0}) & (updates_of(kR0) | of_kind({Kind::kSnapshotPage})));
  expect_bounded(sim, kW0, 20 * kRing);
  sim.finish();
}

TEST(Witness, OneBehindAPathThatDropsLargeDatagramsSaysThatItLags) {
  Plan plan = steady();
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = std::size_t{16} << 20U;
  Script sim(std::move(plan));
  EXPECT_FALSE(sim.run_until([&] { return !problems(sim, kW2).empty(); }, 3s));
  sim.fabric.drop(to({kW2}) & [](const Packet& packet) { return packet.bytes.size() > 1250; });
  sim.run_for(2500ms);
  EXPECT_THAT(problems(sim, kW2), Contains(HasSubstr("lacks updates")));
  EXPECT_THAT(problems(sim, kW0), testing::IsEmpty());
  sim.heal();
  EXPECT_TRUE(sim.run_until([&] { return problems(sim, kW2).empty(); }, 1s));
  sim.finish();
}

TEST(Witness, OneWhoseFilesAreGoneGivesNoReceiptUntilItHasWrittenThemAgain) {
  Script sim(small_plan(2));
  sim.publish(kR0);
  sim.stall(kW0, 200ms);
  sim.hosts.process(kW0).disk()->empty();
  sim.run_for(1ms);
  bool has_spoken = false;
  const Fabric::RuleId watch = sim.fabric.drop(of_kind({Kind::kDigest, Kind::kProgress}) & from({kW0}) &
                                               [&](const Packet&) { return has_spoken = true; });
  sim.run_for(150ms);
  EXPECT_FALSE(has_spoken);
  EXPECT_THAT(problems(sim, kW0), Contains(HasSubstr("Files have gone")));
  sim.fabric.lift(watch);
  sim.run_for(100ms);
  EXPECT_TRUE(sim.ready(kW0));
  for (const NodeId witness : {kW1, kW2}) {
    sim.hosts.process(witness).disk()->empty();
  }
  sim.run_for(50ms);
  std::ranges::for_each(sim.hosts.nodes(), [&](NodeId node) { sim.hosts.kill(node); });
  sim.finish();
  EXPECT_EQ(sim.total(kR1), kCounts);
}

}  // namespace
}  // namespace tallycast::sim
