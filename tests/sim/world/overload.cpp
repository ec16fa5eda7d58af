#include "sim/world/overload.hpp"

#include "sim/world/chaos.hpp"

namespace tallycast::sim {
namespace {

/// So many keys get no other traffic than floods.
constexpr std::uint32_t kReservedKeys = 512;
/// About what a light entry takes on the wire.
constexpr double kEntryBytes = 4;
constexpr double kTicksPerSecond = 100;
constexpr Duration kFloodLength = 30ms;
/// P8 holds again this long after an outage.
constexpr Duration kAfterOutage = 200ms;

/// Each of 400 publishers has about this much of a real witness's thread.
constexpr Speed kShareOfThread{.bytes_per_s = 800e3, .datagrams_per_s = 2700};
/// Receipts and polls do not shrink with the cluster, so machines have room for this many more publishers in each
/// shard.
constexpr std::size_t kSteadyShares = 8;
constexpr std::size_t kLarge = 100;
/// A run's cost follows its entries. So a large cluster has few, and each takes this many times as long to merge and
/// save.
constexpr double kWeightIfLarge = 16;

/// How many light entries in each publisher's tick would take all of the capacity.
double entries_that_fit(const Plan& plan) {
  return plan.capacity.value().node.bytes_of_counts_per_s() / static_cast<double>(plan.topics.size()) /
         kTicksPerSecond / kEntryBytes;
}

/// `entries` in each tick of the first `ingresses`, of `bytes` to twice that.
Background traffic(const Plan& plan, std::size_t ingresses, double entries, std::size_t bytes, Dice dice) {
  return [=, keys = plan.cluster.variables[0].keys, shards = plan.cluster.shards](std::uint16_t replica, Time,
                                                                                  const auto& add) mutable {
    for (auto left = static_cast<std::size_t>(replica < ingresses ? entries : 0); left > 0; --left) {
      const Key key = draw_ordinary_key(dice, keys, kReservedKeys, shards);
      add(0, Entry{key, {bytes + dice.below(bytes), 1}});
    }
  };
}

/// What a subscriber gets through at most, with the headers that a large cluster's short updates add.
double bytes_of_updates_per_s(const Capacity& capacity, const Cluster& cluster) {
  constexpr double kHeaderBytesOfTick = 140;
  const double headers =
      kHeaderBytesOfTick * kTicksPerSecond * static_cast<double>(cluster.replicas.size() * cluster.shards);
  return std::min(capacity.node.bytes_of_counts_per_s() + headers, capacity.node.bytes_per_s);
}

Capacity draw_capacity(const Cluster& cluster, Dice& dice) {
  const Speed real = kShareOfThread * static_cast<double>(cluster.replicas.size() + (kSteadyShares * cluster.shards));
  Capacity capacity{.node = real, .fast = real};
  capacity.node.weight_of_counts = cluster.replicas.size() >= kLarge ? kWeightIfLarge : 1;
  capacity.link = {real.bytes_per_s * dice.pick({2.0, 3.0, 3.0}), real.datagrams_per_s * dice.pick({0.75, 2.0})};
  // A switch sends each frame to about ten ports, and receipts and rates to every replica.
  capacity.switch_link = {real.bytes_per_s * 25, real.datagrams_per_s * cluster.shards * dice.pick({4.0, 8.0})};
  capacity.disk_bytes_per_s = bytes_of_updates_per_s(capacity, cluster) * dice.pick({1.5, 4.0});
  capacity.links_have_classes = dice.chance(0.6);
  capacity.link_queue =
      capacity.links_have_classes ? dice.pick<Duration>({10ms, 40ms}) : dice.pick<Duration>({5ms, 5ms, 5ms, 40ms});
  const double buffered_s = dice.pick({0.02, 0.08});
  capacity.socket_bytes = static_cast<std::size_t>(bytes_of_updates_per_s(capacity, cluster) * buffered_s);
  capacity.fast_socket_bytes = static_cast<std::size_t>(capacity.fast.bytes_per_s * buffered_s);
  return capacity;
}

}  // namespace

Plan draw_overload_plan(std::uint64_t seed, std::size_t replicas) {
  Dice dice(seed);
  if (replicas == 0) {
    replicas = dice.chance(0.03) ? dice.pick({100, 200, 300}) : dice.pick({4, 6, 8, 12});
  }
  Plan plan = small_plan(replicas);
  plan.seed = dice.bits();
  plan.cluster.variables[0].keys = replicas >= kLarge ? 20'000 : dice.pick({20'000, 60'000, 60'000, 400'000});
  plan.cluster.variables[0].topics = dice.pick({1, 1, 1, 4});
  plan = with_shards(std::move(plan), dice.pick({1, 1, 1, 1, 2, 3}));
  Cluster& cluster = plan.cluster;
  cluster.leaves.resize(dice.pick({0, 0, 2}));
  cluster.tuning.aligned_ticks = dice.chance(0.15);
  cluster.tuning.spread_over_switches = dice.chance(0.5);
  for (std::size_t replica = dice.pick({1, 2, 3}); replica < replicas; ++replica) {
    cluster.replicas[replica].serves_peers = false;
    plan.topics[replica].emplace();
  }

  plan.capacity = draw_capacity(cluster, dice);
  const auto bytes_in = [rate = bytes_of_updates_per_s(*plan.capacity, cluster)](Duration time) {
    return static_cast<std::size_t>(rate * bench::to_seconds(time));
  };
  // The defaults, as a share of what a real machine gets through.
  cluster.tuning.replica_retain_bytes = bytes_in(100ms);
  cluster.tuning.witness_retain_bytes = bytes_in(400ms);
  cluster.tuning.witness_log_bytes = bytes_in(1s);
  plan.socket_room = SIZE_MAX;
  plan.inspections_per_read = 100;
  const double share = static_cast<double>(replicas) / static_cast<double>(replicas + (kSteadyShares * cluster.shards));
  // In a large cluster's short updates, an entry takes about twice the bytes.
  const double load = share * dice.pick({0.15, 0.3, 0.4}) * (replicas >= kLarge ? 0.5 : 1);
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
  world_->census.begin(world_->now());
  // A rollup leaves every 400 ms. Of many keys, one that repeats the last is followed by a smaller one on a new base.
  endure(world_->plan.cluster.aggregators.empty() ? 400ms : 800ms);
  world_->census.take_as_healthy(world_->now());
  // A missed flood ends a run, so those without floods are the ones that tell a slow recovery from none.
  floods_ = dice_->chance(0.8);
  simulation_->service.overloaded = true;
  // Signals then wait behind a spray or a drain. That is a known breach of P8:
  // journal/bugs/164-queues-with-no-classes.md.
  const Capacity& capacity = world_->plan.capacity.value();
  simulation_->service.swamped = !capacity.links_have_classes && capacity.link_queue > kPromisedDistance;
  for (int episodes = dice_->pick({1, 1, 1, 2, 3}); episodes > 0; --episodes) {
    const auto episode =
        dice_->pick({&OverloadRun::spray, &OverloadRun::spray, &OverloadRun::spray, &OverloadRun::swamp,
                     &OverloadRun::outage, &OverloadRun::outage, &OverloadRun::stall, &OverloadRun::stop_saving,
                     &OverloadRun::stop_saving, &OverloadRun::slow_down, &OverloadRun::choke, &OverloadRun::lose});
    (this->*episode)();
    endure(dice_->between(0ms, 200ms));
    found_backlog_ = !simulation_->abnormal().empty();
  }
  calm_down();
  floods_ = true;
  endure(150ms);
  simulation_->await_end_of_alerts();
  simulation_->await_full_detection();
  simulation_->service.trust_all(kNever);
  simulation_->await_convergence(true);
}

void OverloadRun::endure(Duration length) {
  for (const Time end = world_->now() + length; world_->now() < end;) {
    if (floods_ && next_flood_ < kReservedKeys) {
      const double strength = dice_->pick({1.15, 2.0, 2.0, 0.9});
      if (strength > 1) {
        world_->census.on_flood();
      }
      simulation_->flood(flood_key(world_->plan, next_flood_++), strength, kFloodLength,
                         1 + dice_->below(world_->plan.topics.size()));
    }
    simulation_->run_for(dice_->between(55ms, 80ms));
  }
}

void OverloadRun::endure_swamped(Duration length, const std::function<void()>& end) {
  const bool was_swamped = std::exchange(simulation_->service.swamped, true);
  endure(length);
  end();
  world_->tell("that ends");
  endure(kAfterOutage);
  simulation_->service.swamped = was_swamped;
}

void OverloadRun::begin_count() { world_->census.begin(world_->now()); }

void OverloadRun::end_count(std::string_view trouble) const {
  // A later episode may find a backlog, whose drain rightly adds to the traffic.
  if (!found_backlog_) {
    world_->census.require_no_more(trouble, world_->now());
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
  world_->spray = traffic(world_->plan, ingresses, entries, 64, Dice(dice_->bits()));
  endure(length);
  world_->spray = nullptr;
  world_->tell("the spray ends");
}

void OverloadRun::swamp() {
  // On so many keys that none comes near the threshold.
  constexpr std::size_t kHeavyBytes = 30'000;
  const Duration length = dice_->between(500ms, 3s);
  world_->tell("heavy entries take more than the capacity for {:.1f} ms", to_ms(length));
  const Plan& plan = world_->plan;
  world_->spray = traffic(plan, plan.topics.size(), entries_that_fit(plan), kHeavyBytes, Dice(dice_->bits()));
  endure_swamped(length, [this] { world_->spray = nullptr; });
}

void OverloadRun::outage() {
  Hosts& hosts = simulation_->hosts;
  const Duration length = dice_->between(100ms, dice_->pick<Duration>({1s, 3s, 3s, 8s}));
  simulation_->service.trust_all(kNever);
  for (const NodeId node : hosts.nodes(Role::kSwitch)) {
    hosts.kill(node);
  }
  begin_count();
  simulation_->run_for(length);
  end_count("an outage");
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

void OverloadRun::stall() {
  Hosts& hosts = simulation_->hosts;
  const std::vector<NodeId> nodes = dice_->chance(0.5) ? hosts.nodes() : hosts.nodes(Role::kSwitch);
  const Duration length = dice_->between(100ms, 1s);
  world_->tell("{} nodes pause for {:.1f} ms", nodes.size(), to_ms(length));
  simulation_->service.trust_all(kNever);
  begin_count();
  for (const NodeId node : nodes) {
    hosts.process(node).pause(true);
  }
  simulation_->run_for(length);
  end_count("a stall");
  for (const NodeId node : nodes) {
    hosts.process(node).pause(false);
  }
  simulation_->run_for(kAfterOutage);
  simulation_->service.trust_all(world_->now());
  endure(100ms);
}

void OverloadRun::stop_saving() {
  begin_count();
  const std::vector<NodeId> stopped = stop_witnesses(*simulation_);
  endure(dice_->between(200ms, 3s));
  end_count("a stop of saving");
  for (const NodeId witness : stopped) {
    simulation_->mend(witness);
  }
}

void OverloadRun::slow_down() {
  Capacity& capacity = world_->plan.capacity.value();
  const Capacity usual = capacity;
  const std::size_t which = dice_->below(3);
  const double share = dice_->pick({0.15, 0.3});
  const Duration length = dice_->between(200ms, 3s);
  world_->tell("every {} carries {} of the capacity for {:.1f} ms", std::array{"disk", "link", "node"}.at(which), share,
               to_ms(length));
  *std::array{&capacity.disk_bytes_per_s, &capacity.link.bytes_per_s, &capacity.node.bytes_per_s}[which] =
      share * (which == 0 ? usual.node.bytes_of_counts_per_s() : usual.node.bytes_per_s);
  capacity.fast = usual.fast * (which == 2 ? share : 1);
  // A slow disk must blind nobody. Links and nodes that suddenly carry less than the ordinary load may.
  if (which == 0) {
    endure(length);
    capacity = usual;
  } else {
    endure_swamped(length, [&] { capacity = usual; });
  }
}

void OverloadRun::choke() {
  const Role role = dice_->pick({Role::kSwitch, Role::kSwitch, Role::kWitness});
  // For each publisher, as in the scenario `choked`.
  const double rate =
      (role == Role::kSwitch ? 1000 : 125) * static_cast<double>(world_->plan.topics.size() + kSteadyShares);
  const Duration length = dice_->between(300ms, 3s);
  world_->tell("every {} carries {} datagrams a second for {:.1f} ms", name_of(role), rate, to_ms(length));
  const auto throttle = [&](double datagrams_per_s) {
    for (const NodeId node : simulation_->hosts.nodes(role)) {
      world_->throttle(node, datagrams_per_s);
    }
  };
  const auto end = [&] {
    end_count("a throttle");
    throttle(0);
  };
  begin_count();
  throttle(rate);
  if (role == Role::kWitness) {
    endure(length);
    end();
  } else {
    endure_swamped(length, end);
  }
}

void OverloadRun::lose() {
  const double loss = dice_->pick({0.01, 0.05, 0.15});
  world_->fabric.weather = {.loss = loss, .loss_burst = dice_->pick({1.0, 4.0})};
  const Duration length = dice_->between(300ms, 3s);
  world_->tell("the network loses {} for {:.1f} ms", loss, to_ms(length));
  begin_count();
  simulation_->service.merely_lossy = !simulation_->service.swamped;
  endure_swamped(length, [this] {
    end_count("loss");
    world_->fabric.weather = {};
  });
  simulation_->service.merely_lossy = false;
}

void OverloadRun::calm_down() {
  constexpr Duration kOverloadSteady = 200ms;
  world_->tell("the load is ordinary again");
  const Time began = world_->now();
  Time normal_since = began;
  std::string complaint;
  const auto steady = [&] {
    if (std::string now_wrong = simulation_->abnormal(); !now_wrong.empty()) {
      complaint = std::move(now_wrong);
      normal_since = world_->now();
    }
    return world_->now() - normal_since >= kOverloadSteady;
  };
  if (!simulation_->run_until(steady, kDrainBound + kOverloadSteady)) {
    throw Violation("P10", "{} s after the overload, {}", kDrainBound / 1s, complaint);
  }
  world_->tell("the cluster returned to normal after {:.1f} ms", to_ms(normal_since - began));
  simulation_->service.figures.draining_ms += (normal_since - began) / 1ms;
  simulation_->service.overloaded = simulation_->service.swamped = false;
  simulation_->service.trust_all(world_->now());
}

}  // namespace tallycast::sim
