// Repair when those who are asked do not do their part.
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

constexpr std::size_t kReplicas = 12;
constexpr NodeId kLast = replica_id(kReplicas - 1);

/// All replicas share a leaf, and each tick is several updates.
Plan one_leaf_plan(std::size_t replica_ring_bytes) {
  Plan plan = small_plan(kReplicas);
  plan.cluster.variables[0].topics = 8;
  plan.cluster.leaves.resize(1);
  plan.cluster.tuning.replica_retain_bytes = replica_ring_bytes;
  plan.cluster.tuning.witness_retain_bytes = plan.cluster.tuning.witness_log_bytes = std::size_t{16} << 20U;
  return busy(std::move(plan), 20);
}

/// The parameter is the size of a replica's ring in KiB. The smaller does not outlast the cut.
class NoAnswerEnds : public testing::TestWithParam<std::size_t> {};

TEST_P(NoAnswerEnds, AndAReplicaStillConvergesAfterACut) {
  Script sim(one_leaf_plan(GetParam() << 10U));
  sim.fabric.drop(of_kind({Kind::kAnswered}));
  const Fabric::RuleId cut = sim.fabric.drop(traffic_of(kLast, true, true));
  sim.run_for(1500ms);
  sim.fabric.lift(cut);
  sim.await_convergence(true);
}

INSTANTIATE_TEST_SUITE_P(Faults, NoAnswerEnds, testing::Values(256, 8192), testing::PrintToStringParamName());

TEST(Faults, AReplicaThatCannotFetchHoldsNoOtherUp) {
  Script sim(one_leaf_plan(std::size_t{1} << 20U));
  sim.fabric.drop(from({kR0}) & of_kind({Kind::kRepairRequest, Kind::kRangeRequest}));
  const Fabric::RuleId burst = sim.fabric.drop(from({kS0, kS1}) & to({kL0}) & updates_of(replica_id(8)));
  sim.run_for(20ms);
  sim.fabric.lift(burst);
  sim.run_for(180ms);
  EXPECT_TRUE(sim.fresh(kLast));
}

}  // namespace
}  // namespace tallycast::sim
