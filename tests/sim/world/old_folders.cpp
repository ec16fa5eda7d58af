#include "sim/world/old_folders.hpp"

namespace tallycast::sim {
namespace {

/// Kills some or all of the other nodes. Fewer than half of the replicas lose their marks too.
void cut_power(Simulation& simulation) {
  Dice& dice = simulation.world.dice;
  const double share = dice.pick({0.0, 0.3, 1.0, 1.0});
  std::size_t may_forget = (simulation.world.plan.cluster.replicas.size() - 1) / 2;
  for (const NodeId node : simulation.hosts.nodes()) {
    if (role_of(node) != Role::kWitness && dice.chance(share)) {
      simulation.hosts.kill(node);
      if (role_of(node) == Role::kReplica && may_forget > 0 && dice.chance(0.5)) {
        simulation.hosts.harm_disk(node, Fate::kEmpty);
        --may_forget;
      }
    }
  }
}

}  // namespace

Plan draw_old_folders_plan(std::uint64_t seed, std::size_t replicas) {
  return seed % 3 == 0 ? draw_sums(draw_plan(seed, replicas)) : draw_plan(seed, replicas);
}

void run_with_old_folders(Simulation& simulation) {
  World& world = simulation.world;
  Hosts& hosts = simulation.hosts;
  Dice& dice = world.dice;
  const auto shard = static_cast<std::uint8_t>(dice.below(world.plan.cluster.shards));
  const std::size_t first = dice.below(kWitnesses);
  const auto witness = [&](std::size_t nth) { return world.member(shard, witness_id((first + nth) % kWitnesses)); };

  // What lies under each mount point. The first copy may be from before the first start.
  std::vector<Medium> hidden(dice.pick<std::size_t>({2, 3}));
  for (std::size_t nth = 0; nth < hidden.size(); ++nth) {
    hidden[nth] = dice.chance(0.8) ? hosts.process(witness(nth)).medium : Medium{};
    if (dice.chance(0.7)) {
      simulation.run_for(dice.between(0ms, 200ms));
      hidden[nth] = dice.chance(0.8) ? hosts.process(witness(nth)).medium : hidden[nth];
    }
  }
  const auto swap_folders = [&] {
    for (std::size_t nth = 0; nth < hidden.size(); ++nth) {
      hosts.kill(witness(nth));
      world.tell("{} gets its other folder", name_of(witness(nth)));
      std::swap(hidden[nth], hosts.folder(witness(nth)));
    }
  };
  simulation.await_recovery();

  // The third witness misses anything from nothing to all that follows the copies.
  const auto missed = dice.pick<Duration>({0ms, 0ms, 50ms, 500ms, kUntilMarked});
  simulation.run_for(kUntilMarked - missed);
  if (missed > 0ms || dice.chance(0.7)) {
    hosts.kill(witness(2));
  }
  simulation.run_for(missed);
  swap_folders();
  cut_power(simulation);
  for (const NodeId node : hosts.nodes()) {
    const Duration late = dice.chance(0.7) ? dice.between(0ms, 30ms) : dice.between(0ms, 900ms);
    world.scheduler.after(late, [&hosts, node] { hosts.start(node); });
  }
  simulation.run_for(2500ms);

  const auto has_recovered = [&](std::size_t nth) { return hosts.process(witness(nth)).status().ready; };
  if (!has_recovered(0) && !has_recovered(1)) {
    swap_folders();
  }
  simulation.heal();
  simulation.await_recovery();
  simulation.await_convergence(true);
}

}  // namespace tallycast::sim
