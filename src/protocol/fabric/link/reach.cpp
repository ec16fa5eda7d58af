#include "protocol/fabric/link/reach.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/timers.hpp"

namespace tallycast {

Reach::Reach(const Context& context, Duration batch)
    : context_(&context),
      own_(context.places.region_of(context.self)),
      order_(context.places.regions_from(own_, Role::kSwitch)) {
  for (std::size_t number = 0; number < context.places.regions(); ++number) {
    const auto region = static_cast<RegionId>(number);
    regions_.push_back({.round_trip = RoundTrip(batch, context.places.round_trip(own_, region)),
                        .rank = static_cast<std::size_t>(std::ranges::find(order_, region) - order_.begin())});
  }
  for (std::size_t index = 0; index < context.cluster.switches.size(); ++index) {
    region_of_.at(index) = context.places.region_of(node_id(Role::kSwitch, index));
  }
}

bool Reach::widen(bool any_answers, Time now) {
  unserved_since_ = any_answers ? kNever : std::min(unserved_since_, now);
  // A switch may count as lost for a moment's queue, and one that has just been greeted needs time to answer.
  if (any_answers || reach_ + 1 == order_.size() ||
      now - unserved_since_ < timers::kHelloInterval + regions_[order_[reach_]].round_trip.timeout()) {
    return false;
  }
  ++reach_;
  unserved_since_ = now;
  return true;
}

bool Reach::narrow(std::size_t to_switch) {
  const std::size_t rank = std::min(rank_of(to_switch), reach_);
  return std::exchange(reach_, rank) != rank;
}

void Reach::sample(std::size_t of_switch, Time sent, Time now) {
  Region& region = regions_[region_of_[of_switch]];
  region.round_trip.sample(sent, now);
  region.quickest.observe(now - sent, now);
}

Duration Reach::distance(RegionId region) const {
  const Duration quickest = regions_[region].quickest.least();
  return region == own_ || quickest > timers::kLongestRoundTrip ? context_->places.round_trip(own_, region) : quickest;
}

Duration Reach::horizon() const {
  Duration longest{};
  for (std::size_t number = 0; number < regions_.size(); ++number) {
    const auto region = static_cast<RegionId>(number);
    if (!context_->places.nodes_in(region, Role::kReplica).empty()) {
      longest = std::max({longest, distance(region), context_->places.round_trip(own_, region)});
    }
  }
  return longest;
}

}  // namespace tallycast
