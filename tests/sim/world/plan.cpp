#include "sim/world/plan.hpp"

#include <cmath>
#include "protocol/wire/layout.hpp"

namespace tallycast::sim {
namespace {

constexpr std::size_t kKiB = 1024;

void draw_tuning(Tuning& tuning, std::size_t replicas, Dice& dice) {
  tuning.aligned_ticks = dice.chance(0.3);
  tuning.spread_over_switches = dice.chance(0.3);
  tuning.repair_by_sequence = dice.chance(0.85);
  tuning.trunk_bytes = dice.pick({kMaxDatagram, 9 * kKiB});
  const std::uint64_t width = dice.pick({0ULL, 0ULL, 1ULL << 15U, 1ULL << 16U, 1ULL << 32U});
  tuning.counters_start = width == 0 ? 0 : width - 1 - dice.below(60);
  if (replicas <= kFewReplicas) {
    tuning.registers = dice.pick({4U, 5U, 8U, 64U, 64U});
    tuning.replica_retain_bytes = kKiB * dice.pick({4, 16, 64});
    tuning.witness_retain_bytes = kKiB * dice.pick({4, 16, 128});
    tuning.witness_log_bytes = kKiB * dice.pick({4, 32, 512});
  } else {
    tuning.replica_retain_bytes = replicas * 4 * kKiB;
    tuning.witness_retain_bytes = tuning.witness_log_bytes = replicas * 16 * kKiB;
  }
}

/// Replica 0 always takes everything.
void draw_subscriptions(Plan& plan, Dice& dice) {
  const std::uint32_t topics = Layout(plan.cluster.variables).topics();
  const double partial = plan.topics.size() == kPooledReplicas ? 0 : dice.pick({0.0, 0.3, 0.8});
  for (std::size_t replica = 1; replica < plan.topics.size(); ++replica) {
    if (!dice.chance(partial)) {
      continue;
    }
    plan.cluster.replicas[replica].serves_peers = false;
    std::vector<Topic>& taken = plan.topics[replica].emplace();
    const double share = dice.pick({0.0, 0.5, 0.5, 0.9});
    for (std::uint32_t topic = 0; topic < topics; ++topic) {
      if (dice.chance(share)) {
        taken.push_back(Topic{topic});
      }
    }
  }
}

/// Gives each leaf a host, and the first one a crowd of replicas.
void draw_crowd(Cluster& cluster, Dice& dice) {
  constexpr std::size_t kCrowd = 4;
  if (cluster.replicas.size() < kCrowd || !dice.chance(0.6)) {
    return;
  }
  cluster.leaves.resize(std::max<std::size_t>(cluster.leaves.size(), 2));
  for (std::size_t leaf = 0; leaf < cluster.leaves.size(); ++leaf) {
    cluster.leaves[leaf].address = fmt::format("192.0.2.{}:7400", leaf + 1);
  }
  for (std::size_t replica = 0; replica < cluster.replicas.size(); ++replica) {
    const auto leaf =
        static_cast<std::uint16_t>(replica < kCrowd || dice.chance(0.5) ? 0 : dice.below(cluster.leaves.size()));
    cluster.replicas[replica].leaf = leaf;
    cluster.replicas[replica].address = fmt::format("192.0.2.{}:{}", leaf + 1, 7401 + replica);
  }
}

}  // namespace

Plan small_plan(std::size_t replicas) {
  Plan plan;
  plan.cluster.key.fill(1);
  plan.cluster.switches.resize(2);
  plan.cluster.witnesses.resize(kWitnesses);
  plan.cluster.replicas.resize(replicas);
  plan.cluster.variables = {{.name = "traffic", .keys = 64}};
  plan.cluster.tuning.registers = 64;
  plan.cluster.tuning.replica_retain_bytes = plan.cluster.tuning.witness_retain_bytes = 256 * kKiB;
  plan.cluster.tuning.witness_log_bytes = 256 * kKiB;
  plan.topics.resize(replicas);
  return plan;
}

Plan with_shards(Plan plan, std::uint8_t shards) {
  Cluster& cluster = plan.cluster;
  cluster.shards = shards;
  cluster.witnesses.resize(kWitnesses * shards);
  cluster.variables[0].topics = std::max<std::uint32_t>(cluster.variables[0].topics, shards);
  cluster.tuning.registers *= shards;
  cluster.tuning.replica_retain_bytes *= shards;
  return plan;
}

Key flood_key(const Plan& plan, std::uint32_t nth) {
  return Key{plan.cluster.shards > 1 && nth % 2 == 1 ? plan.cluster.variables[0].keys - nth : nth};
}

Key draw_ordinary_key(Dice& dice, std::uint32_t keys, std::uint32_t reserved, std::uint8_t shards) {
  return static_cast<Key>(reserved + dice.below(keys - (shards > 1 ? 2 * reserved : reserved)));
}

Background random_background(const Plan& plan, std::size_t most) {
  return [variables = plan.cluster.variables, shards = plan.cluster.shards, most, dice = Dice(~plan.seed)](
             std::uint16_t, Time, const auto& add) mutable {
    for (std::size_t left = dice.below(most + 1); left > 0; --left) {
      const auto variable = static_cast<std::uint32_t>(dice.below(variables.size()));
      const Key key = draw_ordinary_key(dice, variables[variable].keys, kFloodKeys, shards);
      const std::uint64_t shift = variable == 0 ? 56 : dice.pick({0, 30, 44, 56});
      add(variable, Entry{key, {1 + (dice.bits() >> shift), 1 + (dice.bits() >> (shift + 4))}});
    }
  };
}

Plan with_growth(Plan plan) {
  Dice dice(plan.seed + 3);
  std::vector<std::uint32_t> first(plan.cluster.variables.size() + 2);
  std::ranges::transform(plan.cluster.variables, first.begin(), &VariableSpec::keys);
  for (const std::uint32_t keys : first) {
    plan.last_keys.push_back(keys + dice.pick({1U, 300U, 300U, 3000U, 40'000U}));
  }
  plan.background = [usual = plan.background, first, last = plan.last_keys, dice](std::uint16_t replica, Time now,
                                                                                  const auto& add) mutable {
    if (usual) {
      usual(replica, now, add);
    }
    const auto variable = static_cast<std::uint32_t>(dice.below(last.size()));
    const double grown = (bench::to_seconds(now.time_since_epoch()) - (0.2 * variable)) * 1.5 / (1 + (replica % 3));
    if (grown > 0 && dice.chance(0.5)) {
      const auto keys = static_cast<std::uint32_t>(std::pow(last[variable] - first[variable], std::min(grown, 1.0)));
      const std::uint64_t shift = variable == 0 ? 58 : dice.pick({0, 44, 56});
      add(variable, Entry{static_cast<Key>(first[variable] + dice.below(keys)),
                          {1 + (dice.bits() >> shift), 1 + (dice.bits() >> (shift + 4))}});
    }
  };
  return plan;
}

Plan with_sums(Plan plan, std::size_t aggregators) {
  plan.cluster.aggregators.resize(aggregators);
  for (NodeSpec& replica : plan.cluster.replicas) {
    replica.takes = Takes::kSums;
  }
  return plan;
}

Plan draw_sums(Plan plan) {
  Dice dice(plan.seed + 1);
  plan = with_sums(std::move(plan), dice.pick({1, 2, 2, 3, 3}));
  const double share_of_updates = dice.pick({0.0, 0.0, 0.4});
  for (NodeSpec& replica : plan.cluster.replicas) {
    replica.takes = dice.chance(share_of_updates) ? Takes::kUpdates : Takes::kSums;
  }
  // Rollups of so many keys have several segments, and partial subscribers take only some.
  if (!plan.capacity && dice.chance(0.04)) {
    plan.cluster.variables[0].keys = 70'000;
    plan.background = random_background(plan, plan.topics.size() <= kFewReplicas ? 20 : 2);
  }
  return plan;
}

Plan draw_plan(std::uint64_t seed, std::size_t replicas) {
  Dice dice(seed);
  replicas = replicas > 0 ? replicas : dice.pick({1, 2, 2, 2, 3, 3, 3, 4, 4, 5, 8});
  Plan plan = small_plan(replicas);
  plan.seed = dice.bits();
  Cluster& cluster = plan.cluster;
  cluster.switches.resize(dice.pick({1, 2, 2, 2, 3}));
  cluster.leaves.resize(dice.pick({0, 0, 0, 0, 1, 2, 3}));
  cluster.variables[0].keys = dice.pick({24, 64, 64, 400});
  cluster.variables[0].topics = replicas <= kFewReplicas ? dice.pick({1, 1, 2, 3, 7, 24}) : dice.pick({1, 1, 2});
  if (dice.chance(0.25)) {
    cluster.variables.push_back({.name = "wide", .keys = 300, .topics = dice.pick({1U, 2U})});
  }
  draw_tuning(cluster.tuning, replicas, dice);
  if (replicas <= kFewReplicas && dice.chance(0.08)) {
    plan = with_shards(std::move(plan), dice.pick({2, 2, 3}));
  }
  draw_subscriptions(plan, dice);
  plan.radius = dice.pick<Duration>({20us, 100us, 100us, 800us});
  plan.longest_sync = dice.pick<Duration>({200us, 1ms, 3ms});
  plan.socket_room = std::max<std::size_t>(dice.pick({256, 4096}), 8 * replicas);
  plan.inspections_per_read = dice.pick({1, 1, 10, 100});
  const bool dense = replicas <= kFewReplicas && cluster.variables[0].topics <= 3 && dice.chance(0.1);
  plan.background = random_background(plan, dense ? 500 : dice.pick({1, 2, 5}));
  draw_crowd(cluster, dice);
  plan.makes_calls = replicas <= kFewReplicas && dice.chance(cluster.variables.size() > 1 ? 0.5 : 0.05);
  return plan;
}

}  // namespace tallycast::sim
