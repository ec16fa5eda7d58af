#include "sim/world/hosts.hpp"

namespace tallycast::sim {

Hosts::Hosts(World& world) : world_(&world) {
  for (const Role role : {Role::kSwitch, Role::kLeaf, Role::kWitness, Role::kAggregator, Role::kReplica}) {
    std::ranges::copy(nodes(role), std::back_inserter(nodes_));
  }
  hosts_.resize(raw(std::ranges::max(nodes_)) + 1);
  world.plan.cluster.identity = "1-simulated";
  for (const NodeId witness : nodes(Role::kWitness)) {
    hosts_[raw(witness)].medium.is_new = true;
  }
}

std::vector<NodeId> Hosts::nodes(Role role) const {
  std::vector<NodeId> found(world_->plan.cluster.nodes(role).size());
  for (std::size_t index = 0; index < found.size(); ++index) {
    found[index] = node_id(role, index);
  }
  return found;
}

void Hosts::launch(NodeId node) {
  world_->tell("{} starts", name_of(node));
  Host& host = hosts_[raw(node)];
  if (role_of(node) == Role::kReplica) {
    all_.push_back(std::make_unique<ReplicaProcess>(*world_, node, std::move(host.medium)));
  } else if (role_of(node) == Role::kAggregator) {
    all_.push_back(std::make_unique<AggregatorProcess>(*world_, node));
  } else if (role_of(node) == Role::kWitness) {
    all_.push_back(std::make_unique<WitnessProcess>(*world_, node, std::move(host.medium)));
  } else {
    all_.push_back(make_switch(*world_, node));
  }
  host.process = all_.back().get();
}

void Hosts::start(NodeId node) {
  if (const Process* const last = hosts_[raw(node)].process; last == nullptr || !last->running()) {
    launch(node);
  }
}

void Hosts::kill(NodeId node) {
  if (Host& host = hosts_[raw(node)]; host.process->running()) {
    world_->tell("{} is killed", name_of(node));
    host.process->kill();
    host.medium = std::move(host.process->medium);
  }
}

bool Hosts::may_harm_disk(NodeId node) {
  if (role_of(node) != Role::kWitness) {
    return true;
  }
  std::optional<NodeId>& last = harmed_witnesses_[process(node).shard()];
  if (last.value_or(node) != node) {
    const Host& harmed = hosts_[raw(*last)];
    if (harmed.zombie != nullptr || !harmed.process->running() || !harmed.process->status().ready) {
      return false;
    }
  }
  last = node;
  return true;
}

void Hosts::harm_disk(NodeId node, Fate fate) {
  Host& host = hosts_[raw(node)];
  if (fate == Fate::kKept || (host.process->running() && host.process != host.zombie) || !may_harm_disk(node)) {
    return;
  }
  world_->tell("{} has its disk {}", name_of(node), std::array{"kept", "old", "empty", "corrupt"}.at(raw(fate)));
  if (fate == Fate::kCorrupt) {
    host.medium.corrupt(world_->dice);
  } else {
    host.medium = fate == Fate::kOld ? host.backup : Medium{};
  }
}

void Hosts::back_up(NodeId node) {
  if (Host& host = hosts_[raw(node)]; host.process->running()) {
    host.backup = host.process->medium;
  }
}

Process* Hosts::make_zombie(NodeId node, Fate fate, double share) {
  Host& host = hosts_[raw(node)];
  // Whatever a witness's zombie saves goes when it does, so that is the loss of a disk too.
  if (host.zombie != nullptr || !host.process->running() || !may_harm_disk(node)) {
    return nullptr;
  }
  world_->tell("{} is paused and replaced", name_of(node));
  host.process->pause(true);
  if (role_of(node) == Role::kReplica) {
    replica(node).gets_floods = false;
  }
  host.zombie = host.process;
  host.zombie_share = share;
  host.had_zombie = true;
  host.medium = host.zombie->medium;
  harm_disk(node, fate);
  launch(node);
  return host.zombie;
}

void Hosts::kill_zombie(NodeId node) {
  if (Process* const zombie = std::exchange(hosts_[raw(node)].zombie, nullptr)) {
    world_->tell("the zombie of {} is killed", name_of(node));
    zombie->kill();
  }
}

void Hosts::deliver(const Packet& packet) {
  const Host& host = hosts_.at(raw(packet.to));
  world_->census.on_delivered(packet);
  if (host.zombie != nullptr && host.zombie->awake() && world_->dice.chance(host.zombie_share)) {
    host.zombie->deliver(packet);
  } else if (host.process != nullptr) {
    host.process->deliver(packet);
    const bool is_between_witnesses = role_of(packet.from) == Role::kWitness && role_of(packet.to) == Role::kWitness;
    if (is_between_witnesses && !host.process->running() && witness(packet.from).probes(packet.to)) {
      witness(packet.from).on_port_closed(packet.to);
    }
  }
}

std::uint64_t Hosts::sum(std::uint64_t Metrics::* metric) const {
  std::uint64_t total = 0;
  for (const std::unique_ptr<Process>& run : all_) {
    for (const Metrics* const metrics : run->all_metrics()) {
      total += metrics->*metric;
    }
  }
  return total;
}

}  // namespace tallycast::sim
