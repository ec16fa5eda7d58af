#include "cli/region_plan.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>
#include <span>

#include "cli/host_list.hpp"
#include "protocol/machine/places.hpp"
#include "runtime/config/sizing.hpp"

namespace tallycast::cli {
namespace {

/// If both fail, the next region's meters take over.
constexpr std::size_t kAggregatorsInRegion = 2;

/// Deals nodes over hosts, and keeps those of one role apart.
class Dealer {
 public:
  explicit Dealer(std::vector<ListedHost> hosts) : hosts_(std::move(hosts)), loads_(hosts_.size()) {
    const bool has_only_ingresses = std::ranges::all_of(
        hosts_, [](const ListedHost& it) { return !it.is_core && it.roles == std::set{Role::kReplica}; });
    for (std::size_t host = 0; host < hosts_.size(); ++host) {
      hosts_[host].is_core = hosts_[host].is_core || has_only_ingresses;
      std::ranges::for_each(hosts_[host].roles, [&](Role role) { give(role, host); });
    }
  }

  [[nodiscard]] const ListedHost& host(std::size_t index) const { return hosts_[index]; }
  [[nodiscard]] const std::vector<std::size_t>& of(Role role) const { return nodes_.at(raw(role)); }
  [[nodiscard]] std::size_t count(Role role, const std::string& region) const {
    return std::ranges::count(of(role), region, [&](std::size_t index) { return hosts_[index].region; });
  }
  [[nodiscard]] std::size_t cores(const std::string& region) const {
    return std::ranges::count_if(hosts_, [&](const ListedHost& it) { return it.is_core && it.region == region; });
  }

  /// Adds a node on a core host of the region, as far as can be from the role's nodes from number `since` on.
  void deal(Role role, const std::string& region, std::size_t since = 0) {
    const auto rivals = std::span(of(role)).subspan(since);
    const auto cost = [&](std::size_t index) {
      const ListedHost& it = hosts_[index];
      const auto shares_site = [&](std::size_t rival) {
        return !it.site.empty() && hosts_[rival].site == it.site && hosts_[rival].region == region;
      };
      return std::tuple(!it.is_core || it.region != region, std::ranges::count(rivals, index),
                        std::ranges::count_if(rivals, shares_site), loads_[index]);
    };
    std::size_t best = 0;
    for (std::size_t index = 1; index < hosts_.size(); ++index) {
      best = cost(index) < cost(best) ? index : best;
    }
    give(role, best);
  }

  /// Gives the region so many nodes of the role, unless the list has placed some there.
  void fill(Role role, const std::string& region, std::size_t wanted) {
    for (std::size_t left = count(role, region) == 0 && cores(region) > 0 ? wanted : 0; left > 0; --left) {
      deal(role, region);
    }
  }

  /// The region's hosts that have a switch or a leaf.
  [[nodiscard]] std::size_t senders(const std::string& region) const {
    std::set found(of(Role::kSwitch).begin(), of(Role::kSwitch).end());
    found.insert(of(Role::kLeaf).begin(), of(Role::kLeaf).end());
    return std::ranges::count(found, region, [&](std::size_t index) { return hosts_[index].region; });
  }

 private:
  void give(Role role, std::size_t host) {
    nodes_.at(raw(role)).push_back(host);
    ++loads_[host];
  }

  std::vector<ListedHost> hosts_;
  std::vector<std::size_t> loads_;
  std::array<std::vector<std::size_t>, kAllRoles.size()> nodes_;
};

Places places_of(const std::vector<ListedHost>& hosts, const std::vector<PathSpec>& paths) {
  Cluster map{.paths = paths};
  for (const PathSpec& path : paths) {
    for (const std::string& end : path.between) {
      if (std::ranges::count(hosts, end, &ListedHost::region) == 0) {
        throw Error(fmt::format("a path leads to {:?}, which is no host's region", end));
      }
    }
  }
  for (const ListedHost& host : hosts) {
    const auto leads_there = [&](const PathSpec& path) { return std::ranges::count(path.between, host.region) > 0; };
    if (host.region != hosts.front().region && std::ranges::none_of(paths, leads_there)) {
      throw Error(fmt::format("no path leads to the region {:?}; give its round trip to another in a --paths-file",
                              host.region));
    }
    // Any role will do.
    map.switches.push_back({.address = host.host, .region = host.region});
  }
  return Places(map);
}

std::vector<RegionId> all_regions(const Places& places) {
  std::vector<RegionId> all(places.regions());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

/// The regions in which the mean update reaches its second witness soonest. They differ, if the cores allow that.
std::array<RegionId, kWitnesses> regions_of_witnesses(const Places& places, const Dealer& dealer) {
  std::vector<RegionId> cores;
  std::vector<std::size_t> replicas;
  for (const RegionId region : all_regions(places)) {
    cores.insert(cores.end(), std::min(dealer.cores(places.name_of(region)), kWitnesses), region);
    replicas.push_back(dealer.count(Role::kReplica, places.name_of(region)));
  }
  if (cores.empty()) {
    throw Error("no host can be a witness; give three the role of core or of witness");
  }
  cores.resize(std::max(cores.size(), kWitnesses), cores.front());
  const auto cost = [&](const std::array<RegionId, kWitnesses>& chosen) {
    Duration sum{};
    for (const RegionId from : all_regions(places)) {
      std::array<Duration, kWitnesses> trips{};
      std::ranges::transform(chosen, trips.begin(), [&](RegionId to) { return places.round_trip(from, to); });
      std::ranges::sort(trips);
      sum += trips[1] * static_cast<std::int64_t>(replicas[from]);
    }
    return std::pair(kWitnesses - std::set(chosen.begin(), chosen.end()).size(), sum);
  };
  std::array best{cores[0], cores[1], cores[2]};
  for (std::size_t third = 2; third < cores.size(); ++third) {
    for (std::size_t second = 1; second < third; ++second) {
      for (std::size_t first = 0; first < second; ++first) {
        best = std::ranges::min(best, std::array{cores[first], cores[second], cores[third]}, {}, cost);
      }
    }
  }
  return best;
}

/// By region: what its own replicas need, with those of the regions that have no core and are nearest to it.
std::map<std::string, Needs> needs_by_region(const Places& places, const Dealer& dealer, Ingresses each,
                                             const PlannedLoad& load) {
  std::map<std::string, std::size_t> served;
  for (const RegionId region : all_regions(places)) {
    const std::vector<RegionId> nearest = places.regions_from(region, Role::kSwitch);
    const auto core = std::ranges::find_if(nearest, [&](RegionId it) {
      return dealer.cores(places.name_of(it)) + dealer.count(Role::kSwitch, places.name_of(it)) > 0;
    });
    if (core == nearest.end()) {
      throw Error("no host can be a switch; give some the role of core or of switch");
    }
    served[places.name_of(*core)] += dealer.count(Role::kReplica, places.name_of(region));
  }
  std::map<std::string, Needs> needs;
  for (const auto& [region, replicas] : served) {
    each.replicas = replicas;
    each.elsewhere = dealer.of(Role::kReplica).size() - replicas;
    needs[region] = load.prefixes_per_tick == 0 ? Needs() : needs_of(each, load);
  }
  return needs;
}

/// If any region has leaves, all do.
void deal_senders(Dealer& dealer, const std::string& region, const Needs& need, bool has_leaves,
                  const PlannedLoad& load) {
  const std::size_t leaves = need.first_tier + need.leaves;
  dealer.fill(Role::kSwitch, region, need.switches);
  dealer.fill(Role::kLeaf, region, has_leaves ? std::max(leaves, kDefaultSwitches) : 0);
  // Witnesses and aggregators mostly receive, so they can share a host with a node that mostly sends.
  if (need.are_apart &&
      (dealer.senders(region) < need.switches + leaves || dealer.count(Role::kLeaf, region) < leaves)) {
    throw Error(
        fmt::format("this load needs {} switches and {} leaves{}, each on a host of its own. List more core "
                    "hosts, or give a higher --host-datagrams if they carry over {} a second",
                    need.switches, leaves, region.empty() ? "" : " in " + region, load.host_datagrams));
  }
}

/// Leaves of the first tier feed the region's other leaves, and those its replicas.
void connect_region(Placement& placement, const std::string& region, std::size_t first_tier) {
  std::vector<std::uint16_t> leaves;
  for (std::uint16_t id = 0; const NodeSpec& leaf : placement.specs[Role::kLeaf]) {
    leaves.insert(leaves.end(), leaf.region == region ? 1 : 0, id++);
  }
  const std::span<const std::uint16_t> below = std::span(leaves).subspan(first_tier);
  for (std::size_t turn = 0; first_tier > 0 && turn < below.size(); ++turn) {
    placement.specs[Role::kLeaf][below[turn]].leaf = leaves[turn % first_tier];
  }
  for (std::size_t turn = 0; NodeSpec & replica : placement.specs[Role::kReplica]) {
    replica.leaf = replica.region == region && !below.empty() ? below[turn++ % below.size()] : replica.leaf;
  }
}

/// Each site, with its region, and each region with no site.
std::set<std::pair<std::string, std::string>> core_places(const Cluster& cluster) {
  std::set<std::pair<std::string, std::string>> places;
  for (const Role role : {Role::kSwitch, Role::kWitness, Role::kAggregator}) {
    for (const NodeSpec& node : cluster.nodes(role)) {
      if (!cluster.paths.empty()) {
        places.emplace(node.region, "");
      }
      if (!node.site.empty()) {
        places.emplace(node.region, node.site);
      }
    }
  }
  return places;
}

std::string name_of_place(const std::string& region, const std::string& site) {
  const std::string within = region.empty() ? "" : " in " + region;
  return site.empty() ? "the region " + region : "the site " + site + within;
}

}  // namespace

Placement place_listed_hosts(const InitOptions& options, std::size_t prefixes) {
  const std::vector<ListedHost> hosts = read_hosts(options.hosts_file);
  Placement placement{.paths = options.paths_file.empty() ? std::vector<PathSpec>() : read_paths(options.paths_file)};
  const Places places = places_of(hosts, placement.paths);
  Dealer dealer(hosts);
  const std::size_t aggregators =
      places.regions() > 1 ? kAggregatorsInRegion : default_aggregators(dealer.of(Role::kReplica).size());
  const std::map<std::string, Needs> needs = needs_by_region(places, dealer, {0, prefixes, aggregators}, options.load);
  const bool has_leaves = std::ranges::any_of(needs, [](const auto& it) { return it.second.leaves > 0; });
  std::size_t shards = 1;
  for (const auto& [region, need] : needs) {
    deal_senders(dealer, region, need, has_leaves, options.load);
    shards = std::max(shards, need.shards);
  }
  const std::size_t listed = dealer.of(Role::kWitness).size();
  placement.shards =
      options.deployment.shards.value_or(listed > 0 ? std::max<std::size_t>(listed / kWitnesses, 1) : shards);
  if (placement.shards < shards) {
    throw Error(fmt::format("this load needs {} shards, with three witnesses each", shards));
  }
  for (std::size_t shard = 0; listed == 0 && shard < placement.shards; ++shard) {
    for (const RegionId region : regions_of_witnesses(places, dealer)) {
      dealer.deal(Role::kWitness, places.name_of(region), shard * kWitnesses);
    }
  }
  for (const std::string& region : std::views::keys(needs)) {
    dealer.fill(Role::kAggregator, region, std::min(aggregators, dealer.cores(region)));
  }
  for (const Role role : kAllRoles) {
    placement.hosts[role] = {};
    for (const std::size_t index : dealer.of(role)) {
      const ListedHost& host = dealer.host(index);
      const bool is_named = role == Role::kReplica && !host.name.empty();
      placement.hosts[role].push_back(is_named ? host.name + "=" + host.host : host.host);
      placement.specs[role].push_back({.region = host.region, .site = host.site});
    }
  }
  for (const auto& [region, need] : needs) {
    connect_region(placement, region, need.first_tier);
    placement.spreads = placement.spreads || need.switches > kDefaultSwitches;
  }
  return placement;
}

std::vector<std::string> weak_places(const Cluster& cluster) {
  std::vector<std::string> warnings;
  for (const auto& place : core_places(cluster)) {
    const auto is_there = [&](const NodeSpec& node) {
      return node.region == place.first && (place.second.empty() || node.site == place.second);
    };
    const std::string name = name_of_place(place.first, place.second);
    for (std::size_t first = 0; first < cluster.witnesses.size(); first += kWitnesses) {
      if (std::ranges::count_if(std::span(cluster.witnesses).subspan(first, kWitnesses), is_there) > 1) {
        warnings.push_back(
            fmt::format("losing {} would stop saving, and could lose saved totals, since it has two "
                        "witnesses of one shard. Move one elsewhere.",
                        name));
        break;
      }
    }
    for (const Role role : {Role::kSwitch, Role::kAggregator}) {
      if (!cluster.nodes(role).empty() && std::ranges::all_of(cluster.nodes(role), is_there)) {
        warnings.push_back(fmt::format("losing {} would stop all detection, since it has every {}. Add one elsewhere.",
                                       name, name_of(role)));
      }
    }
  }
  return warnings;
}

}  // namespace tallycast::cli
