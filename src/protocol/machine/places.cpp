#include "protocol/machine/places.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

namespace tallycast {
namespace {

/// Adds the name if it is new.
std::size_t number_in(std::vector<std::string>& names, const std::string& name) {
  const auto number = static_cast<std::size_t>(std::ranges::find(names, name) - names.begin());
  if (number == names.size()) {
    names.push_back(name);
  }
  return number;
}

}  // namespace

Places::Places(const Cluster& cluster) {
  for (const PathSpec& path : cluster.paths) {
    if (path.between[0].empty() || path.between[1].empty() || path.between[0] == path.between[1]) {
      throw Error(fmt::format("a path must join two regions, not {:?} and {:?}", path.between[0], path.between[1]));
    }
    number_in(names_, path.between[0]);
    number_in(names_, path.between[1]);
    if (regions() > kMaxRegions) {
      throw Error(fmt::format("a cluster can have at most {} regions", kMaxRegions));
    }
  }
  if (names_.empty()) {
    names_.push_back(cluster.switches.empty() ? "" : cluster.switches.front().region);
  }
  join(cluster.paths);
  members_.resize(regions());
  for (const Role role : kAllRoles) {
    for (const NodeSpec& node : cluster.nodes(role)) {
      add(role, node);
    }
  }
}

void Places::join(const std::vector<PathSpec>& paths) {
  constexpr Duration kApart = Duration::max() / 2;
  const std::size_t count = regions();
  std::vector<Duration> stated(count * count, kApart);
  for (const PathSpec& path : paths) {
    const std::size_t one = number_in(names_, path.between[0]);
    const std::size_t other = number_in(names_, path.between[1]);
    if (stated[(one * count) + other] != kApart) {
      throw Error(fmt::format("two paths join {} and {}", names_[one], names_[other]));
    }
    stated[(one * count) + other] = stated[(other * count) + one] = path.round_trip;
  }
  for (std::size_t region = 0; region < count; ++region) {
    stated[(region * count) + region] = {};
  }
  trips_ = stated;
  for (std::size_t via = 0; via < count; ++via) {
    for (std::size_t pair = 0; pair < trips_.size(); ++pair) {
      if (stated[pair] == kApart) {
        const Duration around = trips_[(pair / count * count) + via] + trips_[(via * count) + (pair % count)];
        trips_[pair] = std::min(trips_[pair], around);
      }
    }
  }
  for (std::size_t region = 0; region < count; ++region) {
    if (trips_[region] == kApart) {
      throw Error(fmt::format("no paths lead from {} to {}; add a [[path]] between them", names_[0], names_[region]));
    }
  }
}

void Places::add(Role role, const NodeSpec& node) {
  const auto region = static_cast<std::size_t>(std::ranges::find(names_, node.region) - names_.begin());
  if (region == regions()) {
    const std::string who = fmt::format("the {} at {}", tallycast::name_of(role), node.address);
    if (node.region.empty() || names_[0].empty()) {
      throw Error(fmt::format("{} names {} region, unlike others; every node must name one, or none may", who,
                              node.region.empty() ? "no" : "a"));
    }
    throw Error(fmt::format("{} is in the region {}, which no [[path]] joins to {}", who, node.region, names_[0]));
  }
  std::vector<Spot>& spots = spots_.at(raw(role));
  members_[region].at(raw(role)).push_back(static_cast<std::uint16_t>(spots.size()));
  spots.push_back({static_cast<RegionId>(region), static_cast<std::uint16_t>(number_in(sites_, node.site))});
}

bool Places::same_site(NodeId one, NodeId other) const {
  return same_region(one, other) && spot_of(one).site != 0 && spot_of(one).site == spot_of(other).site;
}

Duration Places::longest_round_trip() const { return std::ranges::max(trips_); }

std::vector<RegionId> Places::regions_from(RegionId from, Role role) const {
  std::vector<RegionId> found;
  for (std::size_t index = 0; index < regions(); ++index) {
    if (const auto region = static_cast<RegionId>(index); !nodes_in(region, role).empty()) {
      found.push_back(region);
    }
  }
  std::ranges::sort(found, {},
                    [&](RegionId region) { return std::tuple(round_trip(from, region), region != from, region); });
  return found;
}

std::vector<std::uint16_t> Places::order_from(RegionId from, Role role, std::size_t turn) const {
  std::vector<std::uint16_t> order;
  for (const RegionId region : regions_from(from, role)) {
    const std::vector<std::uint16_t>& nodes = nodes_in(region, role);
    // By how many of the same site come earlier.
    std::multimap<std::size_t, std::uint16_t> rounds;
    std::map<std::uint16_t, std::size_t> taken;
    for (std::size_t step = 0; step < nodes.size(); ++step) {
      const std::uint16_t node = nodes[(turn + step) % nodes.size()];
      const std::uint16_t site = spots_.at(raw(role))[node].site;
      rounds.emplace(site == 0 ? 0 : taken[site]++, node);
    }
    for (const auto& [round, node] : rounds) {
      order.push_back(node);
    }
  }
  return order;
}

}  // namespace tallycast
