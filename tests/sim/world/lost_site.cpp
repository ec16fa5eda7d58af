#include "sim/world/lost_site.hpp"

#include "sim/world/chaos.hpp"

namespace tallycast::sim {
namespace {

/// What docs/promises.md allows.
constexpr Duration kSealedIfClosed = 3s;
constexpr Duration kSealedIfSilent = 11s;

NodeId draw_witness(World& world) { return witness_id(world.dice.below(world.plan.cluster.witnesses.size())); }

Fate draw_fate(Dice& dice) { return dice.pick({Fate::kKept, Fate::kOld, Fate::kEmpty, Fate::kCorrupt}); }

std::array<NodeId, 2> peers_of(NodeId witness) {
  const std::size_t index = index_of(witness);
  const std::size_t first = index - (index % kWitnesses);
  return {witness_id(first + ((index + 1) % kWitnesses)), witness_id(first + ((index + 2) % kWitnesses))};
}

/// One or both, of which one may have any disk. Two that start together both need their seal.
void restart_survivors(Simulation& simulation, NodeId lost) {
  Hosts& hosts = simulation.hosts;
  Dice& dice = simulation.world.dice;
  const std::array survivors = peers_of(lost);
  const NodeId unlucky = survivors.at(dice.below(2));
  if (dice.chance(0.3)) {
    hosts.back_up(unlucky);
    simulation.run_for(dice.between(0ms, 100ms));
    std::ranges::for_each(survivors, [&](NodeId node) { hosts.kill(node); });
    hosts.harm_disk(unlucky, dice.pick({Fate::kKept, Fate::kOld}));
  } else {
    hosts.kill(unlucky);
    hosts.harm_disk(unlucky, draw_fate(dice));
  }
  for (const NodeId node : survivors) {
    simulation.run_for(dice.between(0ms, 50ms));
    hosts.start(node);
  }
  const auto is_saved = [&, since = simulation.world.now()](NodeId node) {
    return hosts.replica(node).last_saved() > since && hosts.replica(node).waiting_since() >= since;
  };
  const auto has_recovered = [&] {
    return is_outlived(simulation, lost) && std::ranges::all_of(hosts.nodes(Role::kReplica), is_saved);
  };
  if (!simulation.run_until(has_recovered, kRecoveryBound)) {
    throw Violation("liveness", "after 1 s, saving has not gone on without {}", name_of(lost));
  }
}

void spoil_disk(Simulation& simulation, NodeId witness) {
  SimulatedDisk& disk = *simulation.hosts.process(witness).disk();
  disk.full = simulation.world.dice.chance(0.3);
  disk.stalled_until = disk.full ? Time{} : kNever;
  simulation.world.tell("the disk of {} {}", name_of(witness), disk.full ? "is full" : "hangs");
}

/// It runs on, but cannot write or cannot recover.
void sicken(Simulation& simulation, NodeId witness) {
  World& world = simulation.world;
  if (world.dice.chance(0.7)) {
    spoil_disk(simulation, witness);
    return;
  }
  const NodeId peer = peers_of(witness).at(world.dice.below(2));
  world.tell("{} cannot hear {}", name_of(witness), name_of(peer));
  world.fabric.drop([=](const Packet& packet) { return packet.from == peer && packet.to == witness; });
  simulation.hosts.kill(witness);
  simulation.hosts.start(witness);
}

/// A firewall that rejects makes a running witness's port look closed.
void strike(Simulation& simulation, Time end) {
  World& world = simulation.world;
  Hosts& hosts = simulation.hosts;
  const auto later = [&world, end](Duration wait, std::function<void()> action) {
    if (world.now() + wait < end) {
      world.scheduler.after(wait, std::move(action));
    }
  };
  const NodeId lost = draw_witness(world);
  const Duration length = world.dice.between(20ms, world.dice.pick<Duration>({100ms, 400ms}));
  const bool only_from_peers = world.dice.chance(0.5);
  world.tell("{} is cut off{} for {:.1f} ms", name_of(lost), only_from_peers ? " from its peers" : "", to_ms(length));
  const Match cut = [=, own = traffic_of(lost, true, true)](const Packet& packet) {
    return own(packet) && (!only_from_peers || role_of(packet.from) == role_of(packet.to));
  };
  const Fabric::RuleId rule = world.dice.chance(0.4) ? world.fabric.hold(cut) : world.fabric.drop(cut);
  for (const NodeId peer : peers_of(lost)) {
    later(world.dice.between(0ms, 20ms), [&hosts, peer, lost] { hosts.witness(peer).on_port_closed(lost); });
  }
  for (std::size_t restarts = world.dice.below(4); restarts > 0; --restarts) {
    const NodeId node = world.dice.chance(0.85) ? peers_of(lost).at(world.dice.below(2)) : lost;
    later(world.dice.between(0ms, length), [&hosts, node] { hosts.back_up(node); });
    later(world.dice.between(20ms, length + 40ms), [&hosts, &world, node, later] {
      hosts.kill(node);
      hosts.harm_disk(node, draw_fate(world.dice));
      later(world.dice.between(0ms, 10ms), [&hosts, node] { hosts.start(node); });
    });
  }
  later(length, [&world, rule] { world.fabric.lift(rule); });
  later(length + world.dice.between(0ms, 150ms), [&simulation, end] { strike(simulation, end); });
}

}  // namespace

bool is_outlived(const Simulation& simulation, NodeId witness) {
  return std::ranges::all_of(peers_of(witness), [&](NodeId node) {
    const WitnessProcess& process = simulation.hosts.witness(node);
    return process.running() && process.is_sealed() && process.status().ready;
  });
}

void outlive_a_witness(Simulation& simulation, bool is_sick) {
  World& world = simulation.world;
  Hosts& hosts = simulation.hosts;
  const NodeId lost = draw_witness(world);
  std::ranges::for_each(hosts.nodes(), [&](NodeId node) { hosts.back_up(node); });
  // So that the three differ when it goes.
  world.fabric.weather = {.loss = world.dice.pick({0.0, 0.3}), .loss_burst = 3};
  simulation.run_for(world.dice.between(0ms, 50ms));
  world.fabric.weather = {};
  const bool is_killed = !is_sick && world.dice.chance(0.9);
  if (is_sick) {
    sicken(simulation, lost);
  } else if (is_killed) {
    hosts.kill(lost);
  } else {
    const std::size_t way = world.dice.below(3);
    world.tell("{} is {}", name_of(lost), std::array{"cut off", "deaf", "mute"}.at(way));
    world.fabric.drop(traffic_of(lost, way != 2, way != 1));
  }
  if (!simulation.run_until([&] { return is_outlived(simulation, lost); },
                            is_killed ? kSealedIfClosed : kSealedIfSilent)) {
    throw Violation("liveness", "{} has not been outlived in time", name_of(lost));
  }
  for (std::size_t restarts = 1 + world.dice.below(4); restarts > 0; --restarts) {
    if (const NodeId replica = replica_id(world.dice.below(world.plan.topics.size())); world.dice.chance(0.3)) {
      hosts.kill(replica);
      hosts.start(replica);
    }
    if (is_sick && world.dice.chance(0.5)) {
      hosts.kill(lost);
      hosts.start(lost);
      spoil_disk(simulation, lost);
    }
    simulation.run_for(world.dice.between(0ms, 30ms));
    restart_survivors(simulation, lost);
  }
  hosts.harm_disk(lost, draw_fate(world.dice));
  simulation.heal();
}

void race_seals(Simulation& simulation, Duration length) {
  strike(simulation, simulation.world.now() + length);
  if (simulation.world.dice.chance(0.6)) {
    Chaos(simulation).run(length);
  } else {
    simulation.run_for(length);
  }
  simulation.heal();
}

void run_with_lost_sites(Simulation& simulation) {
  Dice& dice = simulation.world.dice;
  simulation.await_recovery();
  for (std::size_t rounds = 1 + dice.below(2); rounds > 0; --rounds) {
    dice.chance(0.3) ? outlive_a_witness(simulation) : race_seals(simulation, dice.between(200ms, 1500ms));
    simulation.await_recovery();
    // A witness counts itself ready until it hears that it has been fenced.
    simulation.run_for(kSettling);
    simulation.await_recovery();
  }
  simulation.await_convergence(true);
}

}  // namespace tallycast::sim
