#include "sim/world/runs.hpp"

#include "bench/workload/roles.hpp"
#include "sim/world/chaos.hpp"
#include "sim/world/distance.hpp"
#include "sim/world/lost_site.hpp"
#include "sim/world/map_flags.hpp"
#include "sim/world/old_folders.hpp"
#include "sim/world/overload.hpp"

namespace tallycast::sim {
namespace {

Report report_on(Simulation& simulation, const std::function<void()>& run) {
  Report report;
  try {
    run();
  } catch (const std::exception& error) {
    simulation.tell_state();
    report.violation = fmt::format("{} (at {:.3f} ms)", error.what(), to_ms(simulation.world.now().time_since_epoch()));
  }
  const World& world = simulation.world;
  const Service::Figures& figures = simulation.service.figures;
  report.trace = world.fabric.trace;
  report.counts = {{"simulated_ms", world.now().time_since_epoch() / 1ms},
                   {"datagrams", world.fabric.datagrams},
                   {"lost_bytes", world.fabric.lost_bytes},
                   {"processes", simulation.hosts.all().size()},
                   {"reads", figures.reads},
                   {"fresh_reads", figures.fresh_reads},
                   {"flags", figures.flags},
                   {"misses", figures.misses},
                   {"draining_ms", figures.draining_ms}};
  for (const std::unique_ptr<Process>& process : simulation.hosts.all()) {
    for (const Metrics* const metrics : process->all_metrics()) {
      report.add(metrics->list());
    }
  }
  return report;
}

/// One run that a seed picks: faults, healing, and then one of several endings.
class RandomRun {
 public:
  explicit RandomRun(Simulation& simulation)
      : simulation_(&simulation), world_(&simulation.world), dice_(&simulation.world.dice), chaos_(simulation) {}

  void run() {
    const std::size_t replicas = world_->plan.topics.size();
    simulation_->flood(Key{0}, 0.9, 1h, 1 + dice_->below(replicas));
    if (dice_->chance(0.05)) {
      world_->flawless = true;
      simulation_->await_recovery();
    } else {
      suffer();
    }
    const bool linger = dice_->chance(0.05);
    if (!world_->flawless && dice_->chance(0.4)) {
      simulation_->await_convergence(true, linger);
      return;
    }
    simulation_->await_recovery();
    serve();
    simulation_->await_convergence(!lose_core(), linger);
  }

 private:
  void suffer() {
    if (dice_->chance(0.8)) {
      simulation_->run_for(60ms);
    }
    if (dice_->chance(0.3)) {
      chaos_.change_weather();
    }
    // The long ones outlast the publishers' window and the protocol's slowest timers.
    // Forks and takeovers need the time of a few rollups.
    const bool sums = !world_->plan.cluster.aggregators.empty();
    chaos_.run(dice_->chance(sums ? 0.3 : 0.04) ? dice_->between(1s, sums ? 3s : 4s) : dice_->between(50ms, 500ms));
    simulation_->heal();
  }

  /// Floods, and perhaps a stop of saving and the loss of one node or link, which must not delay their flags.
  void serve() {
    const bool may_lose = !world_->flawless;
    if (may_lose && dice_->chance(0.3) && lose_link()) {
      simulation_->run_for(dice_->pick<Duration>({300ms, 300ms, 300ms, 2500ms}));
    }
    simulation_->run_for(kSettling);
    simulation_->service.trust_all(world_->now());
    const bool unsaved = may_lose && dice_->chance(0.15);
    if (unsaved) {
      stop_witnesses(*simulation_);
      // The longest outlasts the publishers' window.
      simulation_->run_for(dice_->pick<Duration>({0ms, 100ms, 1500ms}));
    }
    for (std::uint32_t key = 1; key < kFloodKeys / 2; ++key) {
      simulation_->run_for(dice_->between(0ms, 10ms));
      const double strength = dice_->pick({1.15, 1.15, 2.0, 0.9});
      simulation_->flood(flood_key(world_->plan, key), strength, 30ms, 1 + dice_->below(world_->plan.topics.size()));
      if (key == 2 && may_lose && !cut_ && dice_->chance(0.9) && !(dice_->chance(0.3) && lose_link())) {
        lose_one();
      }
    }
    simulation_->run_for(dice_->pick<Duration>({110ms, 110ms, 110ms, 110ms, 110ms, 110ms, 110ms, 600ms}));
    if (dice_->chance(0.25)) {
      simulation_->await_end_of_alerts();
    }
    simulation_->service.trust_all(kNever);
    if (unsaved) {
      simulation_->heal();
      simulation_->await_recovery();
    }
  }

  [[nodiscard]] std::size_t alternatives(Role role) const {
    return is_sharded(role) ? world_->in_each_shard(role) : world_->plan.cluster.nodes(role).size();
  }

  /// Cuts one link that has an alternative, one way or both, if the one that it draws does.
  bool lose_link() {
    const std::vector<NodeId>& nodes = simulation_->hosts.nodes();
    const NodeId a = nodes[dice_->below(nodes.size() - world_->plan.topics.size())];
    const NodeId b = nodes[dice_->below(nodes.size())];
    const auto alone = [this](NodeId node) { return alternatives(role_of(node)) < 2; };
    const auto [upper, lower] = std::minmax(a, b);
    const bool feeds_leaf = role_of(upper) == Role::kSwitch && role_of(lower) == Role::kLeaf;
    if (alone(upper) || (alone(lower) && !feeds_leaf)) {
      return false;
    }
    const std::size_t way = dice_->below(3);
    world_->tell("the link {} {} {} is lost", name_of(a), std::array{"->", "<-", "<->"}.at(way), name_of(b));
    cut_ = world_->fabric.drop([=](const Packet& packet) {
      return (way != 1 && packet.from == a && packet.to == b) || (way != 0 && packet.from == b && packet.to == a);
    });
    return true;
  }

  void lose_one() {
    const Role role = alternatives(Role::kAggregator) > 1 && dice_->chance(0.4)
                          ? Role::kAggregator
                          : dice_->pick({Role::kSwitch, Role::kSwitch, Role::kLeaf, Role::kWitness, Role::kReplica});
    const std::size_t count = world_->plan.cluster.nodes(role).size();
    if (alternatives(role) < 2) {
      return;
    }
    // Any replica of a large cluster may be one that meters for the others.
    const std::size_t replica = role == Role::kReplica && count > kFewReplicas ? 1 + dice_->below(count - 1) : 1;
    const NodeId node = node_id(role, role == Role::kReplica ? replica : dice_->below(count));
    const std::size_t way = dice_->below(3);
    world_->tell("{} is {}", name_of(node), std::array{"lost", "deaf", "mute"}.at(way));
    if (role == Role::kReplica && way == 1) {
      simulation_->service.doubt_hearing(node);
    } else {
      simulation_->service.doubt(node);
    }
    if (way == 0) {
      simulation_->hosts.kill(node);
    } else {
      cut_ = world_->fabric.drop(traffic_of(node, way == 1, way == 2));
    }
  }

  /// Perhaps kills every switch, every witness or both, after a spell of loss that leaves the nodes' totals unequal.
  bool lose_core() {
    if (cut_) {
      world_->fabric.lift(*cut_);
    }
    if (world_->flawless || dice_->chance(0.5)) {
      return false;
    }
    world_->fabric.weather = {.loss = 0.3, .loss_burst = 3};
    simulation_->run_for(30ms);
    world_->fabric.weather = {};
    // Two replicas that have each dropped what the other lacks need a witness, so small rings keep theirs.
    const bool rings_suffice = world_->plan.cluster.tuning.replica_retain_bytes >= std::size_t{64} << 10U;
    const std::size_t which = rings_suffice && !cut_ ? dice_->below(3) : 1;
    for (const NodeId node : simulation_->hosts.nodes()) {
      if (role_of(node) == Role::kSwitch ? which != 0 : role_of(node) == Role::kWitness && which != 1) {
        simulation_->hosts.kill(node);
      }
    }
    return true;
  }

  Simulation* simulation_;
  World* world_;
  Dice* dice_;
  Chaos chaos_;
  std::optional<Fabric::RuleId> cut_;
};

/// The shares follow their cost: a run with sums takes as long as three with faults alone, and an overload or a
/// distance as fifty.
Trial draw_trial(std::uint64_t seed) {
  Dice dice(~seed);
  const bool sums = dice.chance(0.35);
  if (dice.chance(0.01)) {
    return sums ? Trial::kOverloadWithSums : Trial::kOverload;
  }
  if (dice.chance(0.005)) {
    return Trial::kDistance;
  }
  if (dice.chance(0.01)) {
    return Trial::kOldFolders;
  }
  if (dice.chance(0.04)) {
    return Trial::kLostSite;
  }
  if (dice.chance(0.01)) {
    return Trial::kMap;
  }
  return sums ? Trial::kSums : Trial::kFaults;
}

Plan plan_of(const bench::Scenario& scenario, bench::Traffic& traffic) {
  const bench::ClusterShape& shape = scenario.cluster;
  Plan plan = small_plan(shape.replicas);
  plan.seed = scenario.seed;
  Cluster& cluster = plan.cluster;
  cluster.switches.resize(shape.switches);
  cluster.leaves.resize(shape.leaves.value_or(0));
  cluster.variables[0].keys = shape.prefixes;
  cluster.variables[0].topics = shape.topics;
  cluster.tuning = {.aligned_ticks = scenario.traffic.aligned_ticks, .registers = shape.registers};
  cluster.tuning.replica_retain_bytes = std::size_t{shape.replicas} << 15U;
  cluster.tuning.witness_retain_bytes = cluster.tuning.witness_log_bytes = std::size_t{shape.replicas} << 18U;
  for (std::uint16_t replica = 0; replica < shape.replicas; ++replica) {
    plan.topics[replica] = bench::topics_of(scenario, replica);
    cluster.replicas[replica].serves_peers = !plan.topics[replica];
  }
  if (const std::size_t aggregators = shape.aggregators.value_or(0); aggregators > 0) {
    plan = with_sums(std::move(plan), aggregators);
  }
  bench::declare_map(scenario, plan.cluster);
  plan.inspections_per_read = 10;
  plan.window = scenario.detect.window;
  plan.threshold_gbps = scenario.detect.threshold_gbps;
  // Ticks count from the world's beginning, and rankings also change while the cluster starts and the last flags come.
  constexpr std::uint32_t kTicksAround = 10s / bench::kTick;
  plan.popular = traffic.popular(plan.threshold_gbps / 4, scenario.ticks() + kTicksAround);
  plan.background = [&traffic](std::uint16_t replica, Time now, const auto& add) {
    for (const Entry& entry :
         traffic.draw(replica, static_cast<std::uint32_t>(now.time_since_epoch() / bench::kTick))) {
      add(0, entry);
    }
  };
  return plan;
}

/// Starts a scenario's fault at one node, and returns what ends it.
std::function<void()> strike(Simulation& simulation, const bench::Fault& fault, NodeId node) {
  Hosts& hosts = simulation.hosts;
  Fabric& fabric = simulation.world.fabric;
  if (fault.harm == bench::Harm::kKill) {
    hosts.kill(node);
    hosts.harm_disk(node, std::array{Fate::kKept, Fate::kEmpty, Fate::kOld}.at(raw(fault.disk)));
    return [&hosts, node] { hosts.start(node); };
  }
  if (fault.harm == bench::Harm::kPause) {
    hosts.process(node).pause(true);
    return [&hosts, node] { hosts.process(node).pause(false); };
  }
  // The map has the cuts.
  if (fault.harm == bench::Harm::kCut) {
    return [] {};
  }
  if (fault.harm == bench::Harm::kThrottle) {
    simulation.world.throttle(node, fault.datagrams_per_s);
    return [&simulation, node] { simulation.world.throttle(node, 0); };
  }
  const Fabric::RuleId rule =
      fabric.drop(traffic_of(node, fault.harm != bench::Harm::kMute, fault.harm != bench::Harm::kDeafen));
  return [&fabric, rule] { fabric.lift(rule); };
}

void schedule_faults(Simulation& simulation, const std::vector<bench::Fault>& faults) {
  Scheduler& scheduler = simulation.world.scheduler;
  const auto harms = std::make_shared<std::map<NodeId, int>>();
  for (const bench::Fault& fault : faults) {
    for (const bench::NodeId struck : fault.nodes) {
      const NodeId node = node_id(struck.role, struck.id);
      scheduler.after(fault.begin - 1s, [&simulation, node] { simulation.hosts.back_up(node); });
      scheduler.after(fault.begin, [&simulation, &scheduler, &fault, harms, node] {
        ++(*harms)[node];
        simulation.service.doubt(node);
        scheduler.after(fault.end.value_or(24h) - fault.begin, [=, &simulation, end = strike(simulation, fault, node)] {
          end();
          if (--(*harms)[node] == 0) {
            simulation.service.trust(node, simulation.world.now() + kRecoveryBound);
          }
        });
      });
    }
  }
}

}  // namespace

void Report::add(const Report& other) {
  trace += other.trace;
  for (const auto& [name, value] : other.counts) {
    counts[name] += value;
  }
  for (const auto& [name, value] : other.peaks) {
    peaks[name] = std::max(peaks[name], value);
  }
}

void Report::add(const std::vector<Metric>& metrics) {
  for (const Metric& metric : metrics) {
    if (metric.is_counter && metric.value > 0) {
      counts[std::string(metric.name)] += metric.value;
    }
  }
}

Report run_seed(std::uint64_t seed, Choices choices, Telling telling) {
  const Trial trial = choices.trial == Trial::kAny ? draw_trial(seed) : choices.trial;
  if (trial == Trial::kDistance) {
    const Setback setback = draw_setback(seed);
    Simulation simulation(plan_for(setback, seed), telling);
    return report_on(simulation, [&] { DistanceRun(simulation, setback).run(); });
  }
  if (trial == Trial::kMap) {
    return run_scenario(draw_map_scenario(seed), telling);
  }
  const auto chosen = [&choices](Plan plan) { return choices.grows ? with_growth(std::move(plan)) : plan; };
  if (trial == Trial::kOldFolders) {
    Simulation simulation(chosen(draw_old_folders_plan(seed, choices.replicas)), telling);
    return report_on(simulation, [&] { run_with_old_folders(simulation); });
  }
  if (trial == Trial::kLostSite) {
    Simulation simulation(chosen(draw_old_folders_plan(seed, choices.replicas)), telling);
    return report_on(simulation, [&] { run_with_lost_sites(simulation); });
  }
  const bool overloads = trial == Trial::kOverload || trial == Trial::kOverloadWithSums;
  if (trial == Trial::kFaults && choices.replicas == 0 && Dice(seed + 2).chance(0.003)) {
    choices.replicas = kPooledReplicas;
  }
  Plan drawn = chosen((overloads ? draw_overload_plan : draw_plan)(seed, choices.replicas));
  const bool sums = trial == Trial::kSums || trial == Trial::kOverloadWithSums;
  Simulation simulation(sums ? draw_sums(std::move(drawn)) : std::move(drawn), telling);
  const Plan& plan = simulation.world.plan;
  const Tuning& tuning = plan.cluster.tuning;
  simulation.world.tell("{} shards, {} topics, {} registers, rings of {} and {} bytes, radius {} ms{}",
                        plan.cluster.shards, plan.cluster.variables[0].topics, tuning.registers,
                        tuning.replica_retain_bytes, tuning.witness_retain_bytes, to_ms(plan.radius),
                        tuning.spread_over_switches.value_or(false) ? ", spread" : "");
  if (const std::optional<Capacity>& capacity = plan.capacity) {
    simulation.world.tell(
        "{} replicas and {} keys; nodes, links and disks carry {}, {} and {} bytes a second; links queue {} ms, with{} "
        "classes",
        plan.topics.size(), plan.cluster.variables[0].keys, capacity->node.bytes_of_counts_per_s(),
        capacity->link.bytes_per_s, capacity->disk_bytes_per_s, capacity->link_queue / 1ms,
        capacity->links_have_classes ? "" : "out");
    OverloadRun run(simulation);
    return report_on(simulation, [&run] { run.run(); });
  }
  RandomRun run(simulation);
  return report_on(simulation, [&run] { run.run(); });
}

Report run_scenario(const bench::Scenario& scenario, Telling telling) {
  bench::Traffic traffic(scenario);
  const std::vector<bench::Fault> faults = bench::plan_faults(scenario);
  Simulation simulation(plan_of(scenario, traffic), telling);
  for (const NodeId node : scenario.regions.empty() ? std::vector<NodeId>{} : simulation.hosts.nodes()) {
    simulation.world.host_clocks.of(node) = {true, bench::clock_offset_of(scenario, {role_of(node), index_of(node)})};
  }
  std::optional<MapFlags> map_flags;
  Report report = report_on(simulation, [&] {
    // Farther sites owe exact totals and flags, but no fresh answers.
    const Duration hop = bench::longest_hop(scenario);
    const bool near = hop <= 3ms;
    const Cluster& cluster = simulation.world.plan.cluster;
    const int hops = (cluster.aggregators.empty() ? 2 : 4) + (cluster.leaves.empty() ? 0 : 1);
    simulation.service.overloaded = !near;
    simulation.service.extra_delay = std::max<Duration>((hops * hop) - (2 * kPromisedDistance), 0ms);
    simulation.world.fabric.weather = scenario.network;
    const auto lay_map = [&](Time start) {
      simulation.world.fabric.map = [&world = simulation.world, atlas = bench::Atlas(scenario), &map_flags,
                                     start](const Packet& it) {
        if (map_flags) {
          map_flags->count(it);
        }
        return atlas.way({role_of(it.from), index_of(it.from)}, {role_of(it.to), index_of(it.to)}, world.now() - start);
      };
    };
    lay_map(simulation.world.now() + 24h);
    // A first start takes several round trips.
    simulation.run_for(scenario.regions.empty() ? 0ms : 16 * hop);
    simulation.await_recovery(near);
    simulation.run_for(kSettling);
    lay_map(simulation.world.now());
    simulation.service.trust_all(simulation.world.now());
    if (!scenario.regions.empty()) {
      map_flags.emplace(simulation, scenario, faults);
    }
    for (bench::Attack attack : bench::plan_attacks(scenario, traffic)) {
      if (map_flags) {
        map_flags->attack(attack);
        continue;
      }
      attack.begin += simulation.world.now().time_since_epoch();
      attack.end += simulation.world.now().time_since_epoch();
      simulation.service.attack(attack);
    }
    schedule_faults(simulation, faults);
    simulation.run_for(scenario.length);
    if (map_flags) {
      map_flags->finish();
    }
    simulation.await_convergence(std::ranges::all_of(faults, [](const bench::Fault& fault) { return !!fault.end; }));
  });
  if (map_flags) {
    map_flags->add_to(report);
  }
  return report;
}

}  // namespace tallycast::sim
