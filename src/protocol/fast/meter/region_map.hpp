// The regions as one meter sees them.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "protocol/fast/signal/signal.hpp"
#include "protocol/machine/places.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::rates {

class RegionMap {
 public:
  struct Region {
    /// As in Signal.
    std::uint32_t digest = 0;
    /// One way, from there to this meter's region.
    Duration path{};
    /// Its replicas that are not retired.
    SomeReplicas members;
  };

  /// The cluster must outlive it.
  RegionMap(const Cluster& cluster, RegionId own) : cluster_(&cluster), own_(own) {
    const Places places(cluster);
    for (RegionId region = 0; regions_.size() < places.regions(); ++region) {
      regions_.push_back({digest_of_region(places.name_of(region)), places.round_trip(region, own) / 2});
      reach_ = std::max(reach_, regions_.back().path);
    }
    follow();
  }

  /// Takes in the replicas that have been added or retired.
  void follow() {
    const std::vector<NodeSpec>& replicas = cluster_->replicas;
    for (std::size_t index = homes_.size(); index < replicas.size(); ++index) {
      homes_.push_back(size() == 1 ? 0 : find(digest_of_region(replicas[index].region)).value_or(own_));
    }
    for (Region& region : regions_) {
      region.members.count = 0;
      region.members.named.clear();
    }
    for (std::uint16_t index = 0; const NodeSpec& replica : replicas) {
      if (!replica.retired) {
        regions_[homes_[index]].members.add(index);
      }
      ++index;
    }
  }

  [[nodiscard]] RegionId size() const { return static_cast<RegionId>(regions_.size()); }
  [[nodiscard]] RegionId own() const { return own_; }
  [[nodiscard]] const Region& operator[](std::size_t region) const { return regions_.at(region); }
  [[nodiscard]] std::optional<RegionId> find(std::uint32_t digest) const {
    const auto found = std::ranges::find(regions_, digest, &Region::digest);
    return found != regions_.end() ? std::optional(static_cast<RegionId>(found - regions_.begin())) : std::nullopt;
  }
  [[nodiscard]] RegionId home_of(std::size_t replica) const { return replica < homes_.size() ? homes_[replica] : own_; }
  /// Its part of all replicas, and so of a flood that is spread evenly.
  [[nodiscard]] float share_of(RegionId region) const {
    return static_cast<float>(std::max<std::size_t>(regions_[region].members.count, 1)) /
           static_cast<float>(std::max<std::size_t>(homes_.size(), 1));
  }
  /// The longest path.
  [[nodiscard]] Duration reach() const { return reach_; }

 private:
  const Cluster* cluster_;
  RegionId own_;
  std::vector<Region> regions_;
  Duration reach_{};
  /// By replica.
  std::vector<RegionId> homes_;
};

}  // namespace tallycast::rates
