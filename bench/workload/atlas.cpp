#include "bench/workload/atlas.hpp"

#include <algorithm>
#include <ranges>

#include "bench/workload/floods.hpp"
#include "bench/workload/random.hpp"
#include "protocol/base/node_lists.hpp"

namespace tallycast::bench {
namespace {

std::uint16_t count_in(const Region& region, Role role) {
  switch (role) {
    case Role::kSwitch:
      return region.switches;
    case Role::kWitness:
      return region.witnesses;
    case Role::kReplica:
      return region.replicas;
    case Role::kAggregator:
      return region.aggregators;
    case Role::kLeaf:
      break;
  }
  return 0;
}

}  // namespace

Place place_of(const Scenario& scenario, NodeId node) {
  if (scenario.regions.empty()) {
    return {};
  }
  std::size_t rank = node.role == Role::kWitness ? node.id % kWitnesses : node.id;
  if (node.role == Role::kReplica) {
    rank = shuffled(node.id, scenario.cluster.replicas, Random(scenario.seed, Purpose::kRegions)());
  }
  for (std::size_t index = 0; index < scenario.regions.size(); ++index) {
    const Region& region = scenario.regions[index];
    const std::size_t count = count_in(region, node.role);
    if (rank < count) {
      const Duration to_core = count > 1 ? region.delay * std::int64_t(rank) / std::int64_t(count - 1) : region.delay;
      return {static_cast<std::uint8_t>(index), node.role == Role::kReplica ? to_core : Duration{}};
    }
    rank -= count;
  }
  return {static_cast<std::uint8_t>(rank % scenario.regions.size())};
}

void declare_map(const Scenario& scenario, Cluster& cluster) {
  const std::size_t regions = scenario.regions.size();
  if (regions == 0) {
    return;
  }
  // A scenario's own names can be any text.
  const auto name = [](std::size_t region) { return "region-" + std::to_string(region); };
  for (const Role role : kAllRoles) {
    std::uint16_t id = 0;
    for (NodeSpec& node : tallycast::nodes_of(cluster, role)) {
      node.region = name(place_of(scenario, {role, id++}).region);
    }
  }
  for (std::size_t to = 1; to < regions; ++to) {
    for (std::size_t from = 0; from < to; ++from) {
      cluster.paths.push_back({{name(from), name(to)}, scenario.paths[(from * regions) + to].round_trip});
    }
  }
}

Pool pool_of(const Scenario& scenario, const std::vector<std::uint8_t>& regions) {
  if (regions.empty()) {
    return nullptr;
  }
  auto pool = std::make_shared<std::vector<std::uint16_t>>();
  for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
    if (std::ranges::count(regions, place_of(scenario, {Role::kReplica, replica}).region) > 0) {
      pool->push_back(replica);
    }
  }
  return pool;
}

bool is_drawn(std::uint16_t replica, std::uint16_t count, const Pool& pool, std::uint16_t replicas,
              std::uint64_t salt) {
  if (!pool) {
    return shuffled(replica, replicas, salt) < count;
  }
  const auto found = std::ranges::lower_bound(*pool, replica);
  return found != pool->end() && *found == replica &&
         shuffled(static_cast<std::uint32_t>(found - pool->begin()), static_cast<std::uint32_t>(pool->size()), salt) <
             count;
}

Atlas::Atlas(const Scenario& scenario)
    : regions_(std::max<std::size_t>(scenario.regions.size(), 1)),
      paths_(scenario.paths),
      are_real_(scenario.cluster.real_paths) {
  paths_.resize(regions_ * regions_);
  for (const NodeId node : nodes_of(scenario.cluster)) {
    places_.at(raw(node.role)).push_back(place_of(scenario, node));
  }
  for (std::size_t from = 0; from < scenario.regions.size(); ++from) {
    for (std::size_t to = 0; to < regions_; ++to) {
      longest_ = std::max(longest_, scenario.regions[from].delay + between(from, to) + scenario.regions[to].delay);
    }
  }
  for (const FaultSpec& spec : scenario.faults) {
    if (spec.harm != Harm::kCut && spec.harm != Harm::kLengthen) {
      continue;
    }
    for (const Duration begin : repeats(spec.at, spec.every, spec.length.value_or(Duration{}), scenario.length)) {
      (spec.harm == Harm::kCut ? cuts_ : lengthenings_)
          .push_back({begin, spec.length ? begin + *spec.length : Duration::max(), spec});
    }
    // Repeats that overlap add up.
    longest_ += spec.longer * (spec.every ? 1 + (spec.length.value_or(scenario.length) / *spec.every) : 1);
  }
}

Duration Atlas::delay(NodeId from, NodeId to) const {
  const Place& start = place(from);
  const Place& end = place(to);
  return from == to ? Duration{} : start.to_core + between(start.region, end.region) + end.to_core;
}

bool Atlas::is_cut(std::size_t from, std::size_t to, Duration begin, Duration end) const {
  return from != to && std::ranges::any_of(cuts_, [&](const Change& cut) {
           return (cut.spec.region == from || cut.spec.region == to) && cut.begin <= end && begin < cut.end;
         });
}

bool Atlas::is_stranded(NodeId node) const {
  constexpr Duration kAtTheEnd = Duration::max() - Duration(1);
  const auto is_reached = [&](const Place& witness) {
    return !is_cut(place(node).region, witness.region, kAtTheEnd, kAtTheEnd);
  };
  return std::ranges::count_if(places_.at(raw(Role::kWitness)) | std::views::take(kWitnesses), is_reached) < 2;
}

Way Atlas::way(NodeId from, NodeId to, Duration sent) const {
  const std::uint8_t start = place(from).region;
  const std::uint8_t end = place(to).region;
  Way way = are_real_ ? Way{delay(from, to) - between(start, end)} : Way{delay(from, to), path(start, end).loss};
  for (const auto& [begin, until, spec] : lengthenings_) {
    way.delay += spec.region == start && spec.to == end && begin <= sent && sent < until ? spec.longer : Duration{};
  }
  way.loss = is_cut(start, end, sent, sent + way.delay) ? 1 : way.loss;
  return way;
}

Duration longest_hop(const Scenario& scenario) {
  return scenario.network.delay + scenario.network.jitter + Atlas(scenario).longest();
}

}  // namespace tallycast::bench
