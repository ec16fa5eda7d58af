// The next ticks repeat only the few largest records of one that is lost.
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

/// Whether anything is reported when an ingress loses one tick in which so many keys have half of their limit.
bool is_loss_reported(std::uint32_t keys) {
  Plan plan = small_plan(3);
  plan.cluster.variables[0].keys = 1000;
  const auto bytes = static_cast<std::uint64_t>(bench::gbps_to_bytes_per_s(plan.threshold_gbps) / 200);
  plan.background = [=](std::uint16_t replica, Time, const auto& add) {
    for (std::uint32_t key = 0; replica == 1 && key < keys; ++key) {
      add(0, Entry{Key{kFloodKeys + key}, {bytes, 1}});
    }
  };
  Watched sim(std::move(plan));
  sim.run_for(2s);
  const Fabric::RuleId loss = sim.fabric.drop(from({kR1}) & signals());
  sim.run_for(10ms);
  sim.fabric.lift(loss);
  return sim.run_until([&] { return !sim.hosts.process(kR0).status().weaknesses.empty(); }, 2s);
}

TEST(LostTicks, OneIsReportedOnlyIfItHadMoreLargeRecordsThanAreRepeated) {
  EXPECT_FALSE(is_loss_reported(2));
  EXPECT_TRUE(is_loss_reported(50));
}

}  // namespace
}  // namespace tallycast::sim
