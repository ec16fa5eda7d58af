// Where a cluster's nodes are, and in which order a node should turn to the others. Both lanes go by this.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/wire/frame.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast {

/// Regions are numbered as the cluster's paths first name them, so all shards and all nodes agree.
using RegionId = std::uint8_t;

/// A pure function of the cluster. One that names no region is one region.
class Places {
 public:
  /// Throws Error unless the paths join the regions of all nodes.
  explicit Places(const Cluster& cluster);

  /// For the next node of the role. Throws Error if no path names its region.
  void add(Role role, const NodeSpec& node);

  [[nodiscard]] std::size_t regions() const { return names_.size(); }
  [[nodiscard]] const std::string& name_of(RegionId region) const { return names_.at(region); }
  /// Region 0 for a node that the cluster lacks.
  [[nodiscard]] RegionId region_of(NodeId node) const { return spot_of(node).region; }
  [[nodiscard]] bool same_region(NodeId one, NodeId other) const { return region_of(one) == region_of(other); }
  /// False if either names no site.
  [[nodiscard]] bool same_site(NodeId one, NodeId other) const;
  /// As declared, by the shortest way where there is no path. Zero within a region.
  [[nodiscard]] Duration round_trip(RegionId one, RegionId other) const { return trips_[(one * regions()) + other]; }
  [[nodiscard]] Duration round_trip(NodeId one, NodeId other) const {
    return round_trip(region_of(one), region_of(other));
  }
  [[nodiscard]] Duration longest_round_trip() const;

  /// The numbers of the role's nodes there, in order. Retired replicas are among them.
  [[nodiscard]] const std::vector<std::uint16_t>& nodes_in(RegionId region, Role role) const {
    return members_.at(region).at(raw(role));
  }
  /// All regions that have a node of the role, nearest first. So the first is `from` itself, if that has one.
  [[nodiscard]] std::vector<RegionId> regions_from(RegionId from, Role role) const;
  /// The numbers of all nodes of the role, by regions_from(). A region's nodes come in their order, beginning `turn`
  /// places on, but its sites take turns: so its first two are in different sites, if it has two.
  [[nodiscard]] std::vector<std::uint16_t> order_from(RegionId from, Role role, std::size_t turn = 0) const;

 private:
  struct Spot {
    RegionId region = 0;
    /// Zero for none.
    std::uint16_t site = 0;
  };

  [[nodiscard]] Spot spot_of(NodeId node) const {
    const bool is_known = raw(role_of(node)) < spots_.size() && index_of(node) < spots_.at(raw(role_of(node))).size();
    return is_known ? spots_.at(raw(role_of(node)))[index_of(node)] : Spot{};
  }
  void join(const std::vector<PathSpec>& paths);

  std::vector<std::string> names_;
  std::vector<std::string> sites_{""};
  std::vector<Duration> trips_;
  std::array<std::vector<Spot>, kAllRoles.size()> spots_;
  std::vector<std::array<std::vector<std::uint16_t>, kAllRoles.size()>> members_;
};

}  // namespace tallycast
