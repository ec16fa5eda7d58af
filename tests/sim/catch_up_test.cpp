// Catching up by a snapshot while the node is busy.
#include "sim/script.hpp"

namespace tallycast::sim {
namespace {

TEST(CatchingUp, ABackloggedReplicaFinishesASnapshotWhoseLastPageIsLost) {
  Plan plan = small_plan(2);
  plan.cluster.variables[0].keys = 4000;
  Script sim(forgetful(busy(std::move(plan), 100)));
  const Fabric::RuleId deaf = sim.fabric.drop(to({kR1}));
  sim.run_for(500ms);
  sim.fabric.lift(deaf);
  sim.fabric.drop(of_kind({Kind::kSnapshotPage}) &
                  [lost = std::make_shared<std::set<std::uint64_t>>()](const Packet& packet) {
                    const SnapshotPage page = parse<SnapshotPage>(packet.frame().body()).value();
                    return page.page > 0 && (page.page + 1) * SnapshotPage::kDataBytes >= page.image_bytes &&
                           lost->insert(page.image).second;
                  });
  const std::uint64_t before = sim.metrics(kR1).snapshots_installed;
  sim.hosts.process(kR1).set_backlogged(true);
  EXPECT_TRUE(sim.run_until([&] { return sim.metrics(kR1).snapshots_installed > before; }, 5s));
}

}  // namespace
}  // namespace tallycast::sim
