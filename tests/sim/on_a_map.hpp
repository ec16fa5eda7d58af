// A simulated cluster in several regions, for tests of the exact lane.
#pragma once

#include "sim/script.hpp"

namespace tallycast::sim {

struct Map {
  struct Region {
    std::size_t replicas = 0;
    std::size_t witnesses = 0;
    std::size_t switches = 2;
    std::size_t leaves = 0;
  };

  std::vector<Region> regions;
  /// In milliseconds: from the first region to each later one, then from the second, and so on.
  std::vector<int> round_trips;
  /// One way, from a region's core to its farthest replica.
  Duration spread{};
  /// Between regions.
  double loss = 0;
};

/// Virginia, California and the Netherlands with a witness each, and Tokyo, Singapore and Sao Paulo with none.
inline Map world_map(std::size_t replicas_in_each) {
  const std::size_t n = replicas_in_each;
  return {{{n, 1}, {n, 1}, {n, 1}, {n}, {n}, {n}},
          {74, 86, 172, 236, 121, 153, 109, 173, 173, 235, 173, 189, 73, 265, 338},
          15ms,
          0.001};
}
inline constexpr RegionId kNetherlands = 2;
inline constexpr RegionId kTokyo = 3;
inline constexpr RegionId kSingapore = 4;

/// Replicas are dealt to the regions in turn. Replica r fills about `frames` / sqrt(r + 1) frames in each tick.
inline Plan plan_on(const Map& map, Takes takes, double frames) {
  constexpr double kEntriesInFrame = 200;
  Plan plan = small_plan(0);
  Cluster& cluster = plan.cluster;
  cluster.switches = cluster.witnesses = {};
  const auto name = [](std::size_t region) { return fmt::format("region{}", region); };
  auto round_trip = map.round_trips.begin();
  for (std::size_t at = 0; at < map.regions.size(); ++at) {
    const NodeSpec node{.region = name(at)};
    cluster.switches.insert(cluster.switches.end(), map.regions[at].switches, node);
    cluster.leaves.insert(cluster.leaves.end(), map.regions[at].leaves, node);
    cluster.witnesses.insert(cluster.witnesses.end(), map.regions[at].witnesses, node);
    cluster.aggregators.insert(cluster.aggregators.end(), takes == Takes::kSums ? 1 : 0, node);
    for (std::size_t other = at + 1; other < map.regions.size(); ++other) {
      cluster.paths.push_back({{name(at), name(other)}, *round_trip++ * 1ms});
    }
  }
  for (std::size_t turn = 0; turn < std::ranges::max(map.regions, {}, &Map::Region::replicas).replicas; ++turn) {
    // From the last, so that the busiest replicas are far from the witnesses.
    for (std::size_t at = map.regions.size(); at-- > 0;) {
      cluster.replicas.insert(cluster.replicas.end(), turn < map.regions[at].replicas ? 1 : 0,
                              {.takes = takes, .region = name(at)});
    }
  }
  plan.topics.resize(cluster.replicas.size());
  const auto keys = static_cast<std::uint32_t>(std::max(20 * kEntriesInFrame * frames, 64.0));
  cluster.variables[0].keys = keys;
  plan.threshold_gbps = 1e6;
  cluster.tuning.replica_retain_bytes = std::size_t{4} << 20U;
  cluster.tuning.witness_retain_bytes = cluster.tuning.witness_log_bytes = std::size_t{16} << 20U;
  plan.inspections_per_read = 100;
  plan.background = [=, dice = Dice(plan.seed)](std::uint16_t replica, Time, const auto& add) mutable {
    for (auto left = std::lround(kEntriesInFrame * frames / std::sqrt(replica + 1)); left > 0; --left) {
      add(0, Entry{static_cast<Key>(dice.below(keys)), {dice.bits() >> 38U, dice.bits() >> 44U}});
    }
  };
  return plan;
}

/// A cluster that has started and settled. The real paths are `stretch` times as long as the cluster file says.
class OnAMap : public Simulation {
 public:
  OnAMap(const Map& map, Plan plan, double stretch = 1) : Simulation(std::move(plan)), places(world.plan.cluster) {
    world.fabric.map = [this, map, stretch](const Packet& packet) {
      const auto to_core = [&](NodeId node) {
        return role_of(node) == Role::kReplica ? map.spread * (3 - (index_of(node) / map.regions.size() % 4)) / 3 : 0ms;
      };
      const RegionId from = places.region_of(packet.from);
      const RegionId to = places.region_of(packet.to);
      crossed[packet.kind()] += from != to ? packet.bytes.size() : 0;
      const auto path = std::chrono::duration_cast<Duration>(places.round_trip(from, to) * stretch / 2);
      const double loss = cut == from || cut == to ? 1 : map.loss;
      return Way{to_core(packet.from) + path + to_core(packet.to), from != to ? loss : 0};
    };
    service.overloaded = true;
    require("start", 5s, [this] { return is_ready() && lag() < 1s; });
  }
  OnAMap(const Map& map, Takes takes, double frames) : OnAMap(map, plan_on(map, takes, frames)) {}

  /// Returns how long it took.
  Duration require(std::string_view what, Duration limit, const std::function<bool()>& done) {
    const Time began = world.now();
    if (!run_until(done, limit)) {
      throw Violation("P10", "the cluster does not {} within {} ms", what, limit / 1ms);
    }
    return world.now() - began;
  }

  [[nodiscard]] std::vector<NodeId> nodes_in(RegionId region, Role role) const {
    std::vector<NodeId> nodes;
    for (const std::uint16_t index : places.nodes_in(region, role)) {
      nodes.push_back(node_id(role, index));
    }
    return nodes;
  }
  void crash(NodeId node, Fate fate) {
    hosts.kill(node);
    hosts.harm_disk(node, fate);
  }
  [[nodiscard]] bool is_ready() const {
    return std::ranges::all_of(hosts.nodes(), [this](NodeId node) { return hosts.process(node).status().ready; });
  }
  /// The age of the replica's oldest count that is not acknowledged.
  [[nodiscard]] Duration lag(NodeId node) const {
    return world.now() - std::min(hosts.replica(node).waiting_since(), hosts.replica(node).last_complete());
  }
  [[nodiscard]] Duration lag() const {
    Duration most{};
    for (const NodeId node : hosts.nodes(Role::kReplica)) {
      most = std::max(most, lag(node));
    }
    return most;
  }
  /// Runs on, and returns the lags of all replicas at every 10 ms, sorted.
  std::vector<Duration> lags_for(Duration length) {
    std::vector<Duration> lags;
    for (const Time end = world.now() + length; world.now() < end; run_for(10ms)) {
      std::ranges::transform(hosts.nodes(Role::kReplica), std::back_inserter(lags),
                             [this](NodeId node) { return lag(node); });
    }
    std::ranges::sort(lags);
    return lags;
  }
  /// Stops the traffic, and demands exact totals everywhere.
  void finish() {
    world.publishing = false;
    run_for(1s);
    await_convergence(true);
  }

  Places places;
  std::optional<RegionId> cut;
  /// Bytes between regions.
  std::map<Kind, std::uint64_t> crossed;
};

}  // namespace tallycast::sim
