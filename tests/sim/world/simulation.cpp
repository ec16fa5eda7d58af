#include "sim/world/simulation.hpp"

namespace tallycast::sim {
namespace {

/// Out of step with the tick and the receipts.
constexpr Duration kInspectionInterval = 3700us;

Plan validated(Plan plan) {
  plan.cluster.validate();
  return plan;
}

}  // namespace

Simulation::Simulation(Plan plan, Telling telling)
    : world(validated(std::move(plan)), [this](const Packet& packet) { hosts.deliver(packet); }),
      hosts(world),
      service(world, hosts) {
  world.telling = telling;
  world.on_saved = [this](std::uint8_t shard, const UpdateId& saved) {
    if (two_lack(shard, [&](WitnessProcess& witness) { return witness.applied().has(saved); })) {
      throw Violation("P6", "update {} is acknowledged while two witnesses lack it", name_of(saved));
    }
  };
  world.on_summed = [this](std::uint8_t shard, const UpdateId& summed) {
    if (two_lack(shard, [&](const Process& witness) { return witness.has_on_disk(summed); })) {
      throw Violation("P1", "update {} is in sums while two disks lack it", name_of(summed));
    }
  };
  for (const NodeId node : hosts.nodes()) {
    hosts.start(node);
  }
  inspect();
}

void Simulation::run_for(Duration length) { world.scheduler.run_until(world.now() + length); }

bool Simulation::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Time end = world.now() + limit; !done(); run_for(1ms)) {
    if (world.now() >= end) {
      return false;
    }
  }
  return true;
}

void Simulation::inspect() {
  const bool reads = ++inspections_ % world.plan.inspections_per_read == 0;
  for (const std::unique_ptr<Process>& process : hosts.all()) {
    if (reads) {
      process->check_totals();
    }
    for (const Metrics* const metrics : process->all_metrics()) {
      check_memory(*process, *metrics);
    }
  }
  for (const NodeId node : hosts.nodes()) {
    // A zombie that was still registering may come out ahead of its successor, which then stops.
    if (supervising_ && hosts.had_zombie(node) && hosts.process(node).awake() && hosts.process(node).status().failed) {
      hosts.kill(node);
      hosts.start(node);
    }
  }
  service.inspect();
  world.scheduler.after(kInspectionInterval, [this] { inspect(); });
}

bool Simulation::two_lack(std::uint8_t shard, const std::function<bool(WitnessProcess& witness)>& has) const {
  // A zombie may have outranked the node's present process, whose word then does not count.
  const auto lacks = [&](NodeId node) {
    return hosts.process(node).running() && !hosts.had_zombie(node) && !has(hosts.witness(node));
  };
  const auto recovered = [&](NodeId node) { return lacks(node) && hosts.process(node).status().ready; };
  const std::array all{world.member(shard, witness_id(0)), world.member(shard, witness_id(1)),
                       world.member(shard, witness_id(2))};
  return std::ranges::count_if(all, lacks) >= 2 && std::ranges::count_if(all, recovered) >= 2;
}

void Simulation::check_memory(const Process& process, const Metrics& metrics) const {
  constexpr std::size_t kMostUnsaved = std::size_t{4} << 20U;
  constexpr std::size_t kImagesHeld = 6;
  constexpr std::size_t kKeptForImage = std::size_t{9} << 20U;
  const Tuning& tuning = world.plan.cluster.tuning;
  const std::size_t retained =
      role_of(process.node()) == Role::kReplica ? tuning.replica_retain_bytes : tuning.witness_retain_bytes;
  // While a snapshot crosses a narrow link, several times its size is published.
  const std::size_t for_image = (kImagesHeld * world.fabric.largest_image(process.node(), kDrainBound)) + kMaxDatagram;
  const std::size_t for_calls = std::ranges::max_element(world.histories, {}, &History::room_for_calls)->room_for_calls;
  if (metrics.held_bytes > std::max((2 * retained) + (std::size_t{64} << 10U), for_image) + for_calls ||
      metrics.unsaved_bytes > kMostUnsaved) {
    throw Violation("bounds", "{} holds {} early and {} unsaved bytes", name_of(process.node()), metrics.held_bytes,
                    metrics.unsaved_bytes);
  }
  if (world.plan.capacity && metrics.pinned_bytes > (4 * retained) + kKeptForImage) {
    throw Violation("P10", "{} keeps {} bytes that it cannot drop", name_of(process.node()), metrics.pinned_bytes);
  }
}

void Simulation::heal() {
  world.tell("everything heals");
  world.fabric.weather = {};
  world.fabric.lift_all();
  for (const NodeId node : hosts.nodes()) {
    hosts.kill_zombie(node);
    mend(node);
  }
  supervising_ = true;
}

void Simulation::mend(NodeId node) {
  if (SimulatedDisk* const disk = hosts.process(node).disk()) {
    disk->stalled_until = {};
    disk->full = false;
    if (!disk->failure().empty()) {
      hosts.kill(node);
    }
  }
  hosts.start(node);
  hosts.process(node).pause(false);
  for (const Thread::Lane lane : {Thread::Lane::kExact, Thread::Lane::kFast}) {
    hosts.process(node).thread(lane).stall_until(world.now());
  }
  if (role_of(node) == Role::kWitness && hosts.witness(node).second) {
    hosts.witness(node).second->stall_until(world.now(), false);
  }
}

void Simulation::tell_state() const {
  for (const NodeId node : hosts.nodes()) {
    if (Process& process = hosts.process(node); process.running() && role_of(node) >= Role::kWitness) {
      const Metrics& metrics = process.metrics();
      world.tell("{} is {}ready, has refused {} snapshots, and has{}", name_of(node),
                 process.status().ready ? "" : "not ", metrics.snapshots_refused, process.describe_totals());
      for (const std::string& problem : process.status().problems) {
        world.tell("  {}", problem);
      }
    }
  }
}

void Simulation::demand(std::string_view promise, const std::function<std::string()>& complaint) {
  if (!run_until([&] { return complaint().empty(); }, kRecoveryBound)) {
    throw Violation(promise, "after 1 s, {}", complaint());
  }
}

std::string Simulation::unrecovered(Time since, bool fresh) const {
  for (const NodeId node : hosts.nodes()) {
    if (!hosts.process(node).status().ready) {
      return name_of(node) + " is not ready";
    }
    if (role_of(node) != Role::kReplica) {
      continue;
    }
    ReplicaProcess& replica = hosts.replica(node);
    if (replica.last_saved() < since || replica.waiting_since() < since) {
      return name_of(node) + " gets no acknowledgment";
    }
    if (fresh && replica.subscribes() && !replica.ask().value_or(Freshness{}).fresh) {
      return name_of(node) + " is stale";
    }
  }
  return {};
}

std::string Simulation::abnormal() const {
  const Time since = world.now() - kPatience;
  for (const NodeId node : hosts.nodes(Role::kReplica)) {
    if (hosts.replica(node).last_complete() < since) {
      return name_of(node) + " holds counts back";
    }
  }
  for (const NodeId node : hosts.nodes(Role::kWitness)) {
    if (!hosts.process(node).audit()->has_all_saved(since)) {
      return name_of(node) + " is behind";
    }
  }
  return unrecovered(since, true);
}

void Simulation::await_recovery(bool fresh) {
  demand("liveness", [this, since = world.now(), fresh] { return unrecovered(since, fresh); });
  world.tell("the cluster has recovered");
}

void Simulation::await_end_of_alerts() {
  demand("P8", [this] { return service.alerting(); });
}

void Simulation::await_full_detection() {
  for (const Time end = world.now() + kDrainBound; !service.weakened().empty(); run_for(100ms)) {
    if (world.now() >= end) {
      throw Violation("P10", "after {} s of calm, {}", kDrainBound / 1s, service.weakened());
    }
  }
}

std::string Simulation::unconverged(bool saving) {
  for (const NodeId node : hosts.nodes(Role::kReplica)) {
    if (saving && hosts.process(node).awake() && !hosts.replica(node).drained()) {
      return name_of(node) + " has counts that are not saved";
    }
  }
  for (std::uint8_t shard = 0; shard < world.plan.cluster.shards; ++shard) {
    if (std::string complaint = disagreement(shard); !complaint.empty()) {
      return complaint;
    }
  }
  return {};
}

std::string Simulation::disagreement(std::uint8_t shard) {
  std::vector<Process*> subscribers;
  const Audit* full = nullptr;
  // The only copies of a saved update may be at the witnesses, and a partial subscriber may have passed it.
  const bool witness_left = std::ranges::any_of(hosts.nodes(Role::kWitness), [&](NodeId node) {
    return hosts.process(node).awake() && hosts.process(node).shard() == shard;
  });
  for (const NodeId node : hosts.nodes()) {
    Process& process = hosts.process(node);
    const bool is_replica = role_of(node) == Role::kReplica;
    const bool partial = is_replica && world.plan.topics[index_of(node)];
    if (!process.awake() || process.audit(shard) == nullptr || (partial && !witness_left)) {
      continue;
    }
    if (is_replica && !hosts.replica(node).ask()) {
      return name_of(node) + " has not caught up";
    }
    if (witness_left && !process.audit(shard)->has_all_saved()) {
      return name_of(node) + " lacks a saved update";
    }
    subscribers.push_back(&process);
    full = full == nullptr && !partial ? process.audit(shard) : full;
  }
  for (Process* const process : subscribers) {
    if (full != nullptr && !process->audit(shard)->agrees_with(*full)) {
      return name_of(process->node()) + " has other totals than " + name_of(subscribers.front()->node());
    }
  }
  return {};
}

void Simulation::await_convergence(bool saving, bool linger) {
  world.tell("the traffic stops");
  world.publishing = false;
  // After an overload, the second starts when the drain ends.
  const auto draining = [this](NodeId node) {
    return hosts.process(node).awake() &&
           std::ranges::any_of(hosts.process(node).all_metrics(),
                               [](const Metrics* metrics) { return metrics->held_keys > 0; });
  };
  if (saving && world.fabric.queueing &&
      !run_until([&] { return std::ranges::none_of(hosts.nodes(Role::kReplica), draining); }, kDrainBound)) {
    throw Violation("P10", "counts are still held back {} s after the traffic stopped", kDrainBound / 1s);
  }
  const Time end = world.now() + kRecoveryBound;
  demand("P3", [this, saving] { return unconverged(saving); });
  if (linger) {
    world.scheduler.run_until(end);
    if (const std::string complaint = unconverged(saving); !complaint.empty()) {
      throw Violation("P3", "after 1 s, {} again", complaint);
    }
  }
  for (const std::unique_ptr<Process>& process : hosts.all()) {
    process->check_all_totals();
  }
  std::ranges::for_each(world.histories, &History::check_no_gaps);
}

void Simulation::flood(Key key, double strength, Duration length, std::size_t ingresses) {
  world.tell("a flood of {} times the threshold starts on key {}", strength, raw(key));
  const Duration now = world.now().time_since_epoch();
  service.attack(
      {.begin = now,
       .end = now + length,
       .key = key,
       .ingresses = static_cast<std::uint16_t>(ingresses),
       .replicas = static_cast<std::uint16_t>(world.plan.topics.size()),
       .salt = world.dice.bits(),
       .bytes_per_s = bench::gbps_to_bytes_per_s(world.plan.threshold_gbps) * strength / static_cast<double>(ingresses),
       .strength = strength});
}

}  // namespace tallycast::sim
