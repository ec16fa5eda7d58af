// Which regions' switches a node uses, and how far away each region is.
#pragma once

#include <array>
#include <vector>

#include "protocol/fabric/link/round_trip.hpp"
#include "protocol/machine/context.hpp"
#include "protocol/machine/recent_least.hpp"

namespace tallycast {

/// A node uses the switches of the nearest region that has any, which is normally its own. While none of those answers
/// it adds the next region's, and so on, and it gives those up again as soon as a nearer one works.
class Reach {
 public:
  /// An answer may wait at a switch for as long as `batch`. The context must outlive it.
  Reach(const Context& context, Duration batch);

  [[nodiscard]] bool includes(std::size_t of_switch) const { return rank_of(of_switch) <= reach_; }
  /// Whether it is in the first of those regions.
  [[nodiscard]] bool is_nearest(std::size_t of_switch) const { return rank_of(of_switch) == 0; }
  /// Call at each poll. Returns whether it has added a region.
  bool widen(bool any_answers, Time now);
  /// That switch works. Returns whether farther regions have been given up for it.
  bool narrow(std::size_t to_switch);

  void sample(std::size_t of_switch, Time sent, Time now);
  [[nodiscard]] const RoundTrip& round_trip(std::size_t of_switch) const {
    return regions_[region_of_[of_switch]].round_trip;
  }
  [[nodiscard]] Duration quickest(std::size_t of_switch) const {
    return regions_[region_of_[of_switch]].quickest.least();
  }
  /// The quickest round trip to that node's region, as measured or else as declared. Zero for this node's own.
  [[nodiscard]] Duration distance(NodeId node) const { return distance(context_->places.region_of(node)); }
  /// The longest round trip to a region that has replicas, as measured or as declared.
  [[nodiscard]] Duration horizon() const;

 private:
  struct Region {
    RoundTrip round_trip;
    RecentLeast quickest;
    /// Its place among the regions that have switches, nearest first.
    std::size_t rank = 0;
  };

  [[nodiscard]] std::size_t rank_of(std::size_t of_switch) const { return regions_[region_of_[of_switch]].rank; }
  [[nodiscard]] Duration distance(RegionId region) const;

  const Context* context_;
  RegionId own_;
  std::vector<Region> regions_;
  std::array<RegionId, kMaxSwitches> region_of_{};
  /// Those that have switches, by rank, and the last of them that is in use.
  std::vector<RegionId> order_;
  std::size_t reach_ = 0;
  /// Since then no switch in use has answered, and no region has been added.
  Time unserved_since_ = kNever;
};

}  // namespace tallycast
