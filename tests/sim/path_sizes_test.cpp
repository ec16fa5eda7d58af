// Hosts with jumbo frames, and a path between them that may drop those in silence.
#include "sim/watched.hpp"

namespace tallycast::sim {
namespace {

Plan jumbo_plan(std::size_t leaves) {
  Plan plan = busy(small_plan(40), 100);
  plan.cluster.tuning.trunk_bytes = 9000;
  plan.cluster.aggregators.resize(3);
  plan.cluster.leaves.resize(leaves);
  return plan;
}

Match jumbo() {
  return [](const Packet& packet) { return packet.bytes.size() > kMaxDatagram; };
}

/// The parameter is the number of leaves.
class JumboHosts : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(, JumboHosts, testing::Values(0, 2));

TEST_P(JumboHosts, UseLargeTrunksOnlyWhileThePathCarriesThem) {
  Watched sim(jumbo_plan(GetParam()));
  int trunks = 0;
  bool is_narrow = false;
  sim.fabric.drop(jumbo() & [&](const Packet& packet) {
    trunks += is_probe(packet.kind()) ? 0 : 1;
    return is_narrow;
  });
  const auto trunks_in_floods = [&] {
    trunks = 0;
    sim.expect_flags();
    sim.run_for(200ms);
    return trunks;
  };
  EXPECT_GT(trunks_in_floods(), 0);

  sim.service.trust_all(kNever);
  is_narrow = true;
  sim.run_for(600ms);
  trunks = 0;
  sim.run_for(2s);
  EXPECT_EQ(trunks, 0);
  sim.service.trust_all(sim.world.now() - kPatience);
  EXPECT_EQ(trunks_in_floods(), 0);

  is_narrow = false;
  sim.run_for(2s);
  EXPECT_GT(trunks_in_floods(), 0);
  sim.finish();
}

}  // namespace
}  // namespace tallycast::sim
