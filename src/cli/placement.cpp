#include "cli/placement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "detector/prefixes/text.hpp"
#include "runtime/config/sizing.hpp"

namespace tallycast::cli {
namespace {

constexpr std::array kServices{Role::kSwitch, Role::kWitness, Role::kAggregator, Role::kLeaf};

using Hosts = std::vector<std::string>;

Hosts named_hosts(const InitOptions& options, Role role) {
  const auto named = options.hosts_by_role.find(role);
  return named == options.hosts_by_role.end() ? Hosts() : named->second;
}

Hosts dealt(const Hosts& from, std::size_t count) {
  Hosts hosts;
  hosts.reserve(count);
  for (std::size_t i = 0; i < count; ++i) {
    hosts.push_back(from[i % from.size()]);
  }
  return hosts;
}

/// For any role but the aggregator's.
Hosts hosts_of(const InitOptions& options, Role role) {
  if (Hosts named = named_hosts(options, role); !named.empty() || role == Role::kLeaf) {
    const std::size_t witnesses = kWitnesses * options.deployment.shards.value_or(0);
    return role == Role::kWitness && named.size() < witnesses ? dealt(named, witnesses) : named;
  }
  if (options.hosts.empty()) {
    throw Error(fmt::format("no host is given for a {}: use --hosts, or name the hosts of every role", name_of(role)));
  }
  const std::map<Role, std::size_t> counts{{Role::kSwitch, kDefaultSwitches},
                                           {Role::kWitness, kWitnesses * options.deployment.shards.value_or(1)},
                                           {Role::kReplica, options.hosts.size()}};
  return dealt(options.hosts, counts.at(role));
}

/// The option may give a number in place of hosts.
Hosts aggregator_hosts(const InitOptions& options) {
  Hosts named = named_hosts(options, Role::kAggregator);
  const std::optional<unsigned> count = named.size() == 1 ? detector::parse_number(named.front()) : std::nullopt;
  if (!named.empty() && !count) {
    return named;
  }
  if (count > kMaxAggregators) {
    throw Error(fmt::format("--aggregators takes hosts, or a number up to {}", kMaxAggregators));
  }
  return dealt(hosts_of(options, Role::kWitness),
               count.value_or(default_aggregators(hosts_of(options, Role::kReplica).size())));
}

std::string host_in(const std::string& text) { return text.substr(text.find('=') + 1); }

/// For each host on which several replicas have a leaf, how many they are.
std::map<std::string, std::size_t> crowds_of(const Placement& placement) {
  std::map<std::string, std::size_t> crowds;
  for (const std::string& leaf : placement.hosts.at(Role::kLeaf)) {
    if (const auto count = std::ranges::count(placement.hosts.at(Role::kReplica), leaf, host_in); count > 1) {
      crowds[leaf] = static_cast<std::size_t>(count);
    }
  }
  return crowds;
}

Needs needs_of(const Placement& placement, std::size_t prefixes, const PlannedLoad& load) {
  Ingresses ingresses{placement.hosts.at(Role::kReplica).size(), prefixes,
                      placement.hosts.at(Role::kAggregator).size()};
  for (const auto& [host, count] : crowds_of(placement)) {
    ++ingresses.crowds;
    ingresses.in_crowds += count;
  }
  return needs_of(ingresses, load);
}

/// Gives each role that names no hosts some of --hosts for itself. Returns what is still lacking.
Hosts set_apart(Placement& placement, const InitOptions& options, const std::map<Role, std::size_t>& wanted) {
  std::set<std::string> named;
  for (const Role role : kServices) {
    std::ranges::copy(named_hosts(options, role), std::inserter(named, named.end()));
  }
  std::set<std::string> taken;
  for (const auto& [host, count] : crowds_of(placement)) {
    taken.insert(host);
  }
  Hosts lacks;
  for (const Role role : kServices) {
    Hosts& hosts = placement.hosts[role];
    if (const Hosts given = named_hosts(options, role); given.empty() || detector::parse_number(given.front())) {
      hosts.clear();
      for (const std::string& text : options.hosts) {
        if (hosts.size() < wanted.at(role) && named.insert(host_in(text)).second) {
          hosts.push_back(host_in(text));
        }
      }
    }
    const std::size_t before = taken.size();
    taken.insert(hosts.begin(), hosts.end());
    if (const std::size_t own = taken.size() - before; own < wanted.at(role)) {
      lacks.push_back(fmt::format("{} more for the role of {}", wanted.at(role) - own, name_of(role)));
    }
  }
  return lacks;
}

}  // namespace

void Placement::connect(Cluster& cluster) const {
  cluster.paths = paths;
  if (spreads || (first_tier && cluster.switches.size() > kDefaultSwitches)) {
    cluster.tuning.spread_over_switches = true;
  }
  if (!first_tier) {
    return;
  }
  const auto crowds = crowds_of(*this);
  std::vector<std::uint16_t> above;
  std::vector<std::uint16_t> for_the_rest;
  // A host's last leaf is its replicas' home, and any other stands by.
  std::map<std::string, std::uint16_t> homes;
  for (std::size_t index = 0; index < cluster.leaves.size(); ++index) {
    const auto id = static_cast<std::uint16_t>(index);
    if (const std::string& host = hosts.at(Role::kLeaf)[id]; crowds.contains(host)) {
      homes[host] = id;
    } else {
      (above.size() < *first_tier ? above : for_the_rest).push_back(id);
    }
  }
  std::map<std::string, std::size_t> turns;
  for (std::size_t id = 0; id < cluster.leaves.size() && !above.empty(); ++id) {
    if (!std::ranges::binary_search(above, id)) {
      const std::size_t turn = turns.try_emplace(hosts.at(Role::kLeaf)[id], turns.size()).first->second;
      cluster.leaves[id].leaf = above[turn % above.size()];
    }
  }
  for (std::size_t id = 0, turn = 0; id < cluster.replicas.size(); ++id) {
    if (const auto home = homes.find(host_in(hosts.at(Role::kReplica)[id])); home != homes.end()) {
      cluster.replicas[id].leaf = home->second;
    } else if (!for_the_rest.empty()) {
      cluster.replicas[id].leaf = for_the_rest[turn++ % for_the_rest.size()];
    }
  }
}

Placement place_nodes(const InitOptions& options, std::size_t prefixes) {
  Placement placement{.shards = options.deployment.shards.value_or(1)};
  for (const Role role : kAllRoles) {
    placement.hosts[role] = role == Role::kAggregator ? aggregator_hosts(options) : hosts_of(options, role);
  }
  if (options.load.prefixes_per_tick == 0) {
    return placement;
  }
  const Needs needs = needs_of(placement, prefixes, options.load);
  placement.first_tier = needs.first_tier;
  placement.shards = options.deployment.shards.value_or(needs.shards);
  if (placement.shards < needs.shards) {
    throw Error(fmt::format("this load needs {} shards; leave out --shards, or raise it", needs.shards));
  }
  const std::map<Role, std::size_t> wanted{{Role::kSwitch, needs.switches},
                                           {Role::kWitness, kWitnesses * placement.shards},
                                           {Role::kAggregator, placement.hosts[Role::kAggregator].size()},
                                           {Role::kLeaf, needs.first_tier + needs.leaves}};
  if (const Hosts lacks = needs.are_apart ? set_apart(placement, options, wanted) : Hosts(); !lacks.empty()) {
    throw Error(
        fmt::format("this load needs {} switches, {} witnesses, {} aggregators and {} leaves, each on a host with none "
                    "of the others. Give more hosts ({}), or a higher --host-datagrams if they carry over {} a second",
                    needs.switches, wanted.at(Role::kWitness), wanted.at(Role::kAggregator), wanted.at(Role::kLeaf),
                    fmt::join(lacks, ", "), options.load.host_datagrams));
  }
  return placement;
}

}  // namespace tallycast::cli
