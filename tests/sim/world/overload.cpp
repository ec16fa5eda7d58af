#include "sim/world/overload.hpp"

namespace tallycast::sim {
namespace {

/// Keys below this get no other traffic than floods.
constexpr std::uint32_t kFirstLightKey = 512;
/// About what a light entry takes on the wire.
constexpr double kEntryBytes = 4;
constexpr double kTicksPerSecond = 100;
constexpr double kMostOrdinaryLoad = 0.5;
/// The drain must get at least one part in this many of the capacity.
constexpr int kDrainDivisor = 5;
constexpr Duration kFloodLength = 30ms;
/// P8 holds again this long after an outage.
constexpr Duration kAfterOutage = 200ms;

Duration scaled(Duration length, double times) { return std::chrono::duration_cast<Duration>(length * times); }

/// How many light entries in each publisher's tick would take all of the capacity.
double entries_that_fit(const Plan& plan) {
  return plan.capacity.value().node_bytes_per_s / static_cast<double>(plan.topics.size()) / kTicksPerSecond /
         kEntryBytes;
}

/// `entries` in each tick of the first `ingresses`, of `bytes` to twice that.
Background traffic(const Plan& plan, std::size_t ingresses, double entries, std::size_t bytes, Dice dice) {
  return [=, keys = plan.cluster.variables[0].keys](std::uint16_t replica, Time, const auto& add) mutable {
    for (auto left = static_cast<std::size_t>(replica < ingresses ? entries : 0); left > 0; --left) {
      const auto key = static_cast<Key>(kFirstLightKey + dice.below(keys - kFirstLightKey));
      add(0, Entry{key, {bytes + dice.below(bytes), 1}});
    }
  };
}

}  // namespace

Plan draw_overload_plan(std::uint64_t seed, std::size_t replicas) {
  Dice dice(seed);
  replicas = replicas > 0 ? replicas : dice.pick({4, 6, 8, 12});
  Plan plan = small_plan(replicas);
  plan.seed = dice.bits();
  Cluster& cluster = plan.cluster;
  cluster.variables[0].keys = dice.pick({20'000, 60'000, 60'000, 400'000});
  cluster.variables[0].topics = dice.pick({1, 1, 1, 4});
  cluster.leaves.resize(dice.pick({0, 0, 2}));
  cluster.tuning.aligned_ticks = dice.chance(0.15);
  cluster.tuning.spread_over_switches = dice.chance(0.5);
  for (std::size_t replica = dice.pick({1, 2, 3}); replica < replicas; ++replica) {
    cluster.replicas[replica].serves_peers = false;
    plan.topics[replica].emplace();
  }

  const double rate = static_cast<double>(replicas) * dice.pick({400e3, 800e3});
  const auto bytes_in = [rate](Duration time) { return static_cast<std::size_t>(rate * bench::to_seconds(time)); };
  plan.capacity = {.node_bytes_per_s = rate,
                   .link_bytes_per_s = rate * dice.pick({1.0, 3.0, 3.0}),
                   .disk_bytes_per_s = rate * dice.pick({1.5, 4.0}),
                   .link_queue = dice.pick<Duration>({10ms, 40ms}),
                   .socket_bytes = bytes_in(dice.pick<Duration>({20ms, 80ms}))};
  // The defaults, as a share of what a real machine gets through.
  cluster.tuning.replica_retain_bytes = bytes_in(100ms);
  cluster.tuning.witness_retain_bytes = bytes_in(400ms);
  cluster.tuning.witness_log_bytes = bytes_in(1s);
  plan.socket_room = SIZE_MAX;
  plan.spool_bytes = 0;
  plan.inspections_per_read = 100;
  const double load = dice.pick({0.2, 0.35, kMostOrdinaryLoad});
  plan.background = traffic(plan, replicas, load * entries_that_fit(plan), 750, Dice(~plan.seed));
  return plan;
}

OverloadRun::OverloadRun(Simulation& simulation)
    : simulation_(&simulation), world_(&simulation.world), dice_(&simulation.world.dice) {}

void OverloadRun::run() {
  simulation_->flood(Key{0}, 0.9, 1h, 1 + dice_->below(world_->plan.topics.size()));
  simulation_->await_recovery();
  simulation_->run_for(kSettling);
  simulation_->service.trust_all(world_->now());
  endure(60ms);
  // A missed flood ends a run, so those without floods are the ones that tell a slow recovery from none.
  floods_ = dice_->chance(0.7);
  simulation_->service.overloaded = true;
  for (int episodes = dice_->pick({1, 1, 1, 2, 3}); episodes > 0; --episodes) {
    const auto episode = dice_->pick({&OverloadRun::spray, &OverloadRun::spray, &OverloadRun::outage,
                                      &OverloadRun::outage, &OverloadRun::slow_down});
    (this->*(dice_->chance(0.08) ? &OverloadRun::swamp : episode))();
    endure(dice_->between(0ms, 200ms));
  }
  calm_down();
  floods_ = true;
  endure(150ms);
  simulation_->await_end_of_alerts();
  simulation_->service.trust_all(kNever);
  simulation_->await_convergence(true);
}

void OverloadRun::endure(Duration length) {
  for (const Time end = world_->now() + length; world_->now() < end;) {
    if (floods_ && next_flood_key_ < kFirstLightKey) {
      const double strength = dice_->pick({1.15, 2.0, 2.0, 0.9});
      simulation_->flood(Key{next_flood_key_++}, strength, kFloodLength, 1 + dice_->below(world_->plan.topics.size()));
    }
    simulation_->run_for(dice_->between(55ms, 80ms));
  }
}

void OverloadRun::spray() {
  const std::size_t replicas = world_->plan.topics.size();
  const std::size_t ingresses = dice_->pick({replicas, replicas, 1 + dice_->below(replicas)});
  const double times = dice_->pick({1.0, 2.0, 2.0, 5.0, 10.0});
  const Duration length = dice_->between(100ms, times > 2 ? 300ms : 1s);
  world_->tell("{} ingresses are sprayed with {} times the capacity for {:.1f} ms", ingresses, times, to_ms(length));
  const double entries =
      times * entries_that_fit(world_->plan) * static_cast<double>(replicas) / static_cast<double>(ingresses);
  excess_ += scaled(length, times);
  world_->spray = traffic(world_->plan, ingresses, entries, 64, Dice(dice_->bits()));
  endure(length);
  world_->spray = nullptr;
  world_->tell("the spray ends");
}

void OverloadRun::outage() {
  Hosts& hosts = simulation_->hosts;
  const Duration length = dice_->between(100ms, dice_->pick<Duration>({1s, 3s, 3s, 8s}));
  excess_ += scaled(length, kMostOrdinaryLoad);
  simulation_->service.trust_all(kNever);
  for (const NodeId node : hosts.nodes(Role::kSwitch)) {
    hosts.kill(node);
  }
  simulation_->run_for(length);
  for (const NodeId node : hosts.nodes(Role::kReplica)) {
    simulation_->service.require_weakened(node, world_->now() - length);
  }
  // A node that restarts inside the outage has that much more to do when it ends.
  const std::optional<NodeId> restarted =
      dice_->chance(0.25) ? std::optional(hosts.nodes()[dice_->below(hosts.nodes().size())]) : std::nullopt;
  if (restarted) {
    hosts.kill(*restarted);
  }
  for (const NodeId node : hosts.nodes()) {
    hosts.start(node);
  }
  simulation_->run_for(kAfterOutage);
  simulation_->service.trust_all(world_->now());
  if (restarted) {
    simulation_->service.doubt(*restarted);
  }
  endure(100ms);
}

void OverloadRun::slow_down() {
  Capacity& capacity = world_->plan.capacity.value();
  const std::size_t which = dice_->below(3);
  double& rate = *std::array{&capacity.disk_bytes_per_s, &capacity.link_bytes_per_s, &capacity.node_bytes_per_s}[which];
  const double share = dice_->pick({0.15, 0.3});
  const Duration length = dice_->between(200ms, 3s);
  world_->tell("every {} carries {} of the capacity for {:.1f} ms", std::array{"disk", "link", "node"}.at(which), share,
               to_ms(length));
  excess_ += scaled(length, kMostOrdinaryLoad);
  const double usual = std::exchange(rate, share * capacity.node_bytes_per_s);
  // A slow disk must blind nobody. Links and nodes that suddenly carry less than the ordinary load may, for a while.
  if (which == 0) {
    endure(length);
    rate = usual;
  } else {
    endure_swamped(length, [&] { rate = usual; });
  }
}

void OverloadRun::swamp() {
  // Above any cut, and on so many keys that none comes near the threshold.
  constexpr std::size_t kHeavyBytes = 30'000;
  const Duration length = dice_->between(500ms, 3s);
  world_->tell("heavy entries take more than the capacity for {:.1f} ms", to_ms(length));
  excess_ += length;
  const Plan& plan = world_->plan;
  world_->spray = traffic(plan, plan.topics.size(), entries_that_fit(plan), kHeavyBytes, Dice(dice_->bits()));
  endure_swamped(length, [this] { world_->spray = nullptr; });
  // Its backlog is heavy too, so only P10 says when that is gone.
  simulation_->service.swamped = true;
  calm_down();
  simulation_->service.swamped = false;
  simulation_->service.overloaded = true;
}

void OverloadRun::endure_swamped(Duration length, const std::function<void()>& end) {
  simulation_->service.swamped = true;
  endure(length);
  end();
  world_->tell("that ends");
  endure(1s);
  simulation_->service.swamped = false;
}

void OverloadRun::calm_down() {
  constexpr Duration kSteady = 200ms;
  world_->tell("the load is ordinary again");
  const Time began = world_->now();
  Time normal_since = began;
  std::string complaint;
  const auto steady = [&] {
    if (std::string now_wrong = simulation_->abnormal(); !now_wrong.empty()) {
      complaint = std::move(now_wrong);
      normal_since = world_->now();
    }
    return world_->now() - normal_since >= kSteady;
  };
  const Duration bound = kDrainBound + (kDrainDivisor * std::exchange(excess_, {}));
  if (!simulation_->run_until(steady, bound + kSteady)) {
    throw Violation("P10", "{} s after the overload, {}", bound / 1s, complaint);
  }
  world_->tell("the cluster returned to normal after {:.1f} ms", to_ms(normal_since - began));
  simulation_->service.figures.draining_ms += (normal_since - began) / 1ms;
  simulation_->service.overloaded = false;
  simulation_->service.trust_all(world_->now());
}

}  // namespace tallycast::sim
