// Which switches and meters serve each region.
#pragma once

#include <vector>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/signal/messages.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// The switches of one region, and the aggregators that take signals from them. An aggregator whose region has no
/// switch belongs to the nearest core.
struct Core {
  RegionId region = 0;
  /// Both are in order of id.
  std::vector<NodeId> switches;
  std::vector<NodeId> meters;
};

/// Whether a replica has other ways to turn to than the ones that it always uses.
inline bool has_spare_ways(const Context& context) {
  return context.cluster.switches.size() > kWays || context.places.regions() > 1;
}

/// A meter and a switch of its core count as apart after this long. It is short only where another core could stand in.
inline Duration meter_silence(const Context& context) {
  return context.places.regions() > 1 ? timers::kMeterSilence : timers::kFastSilence;
}

/// The core of a region that has switches.
inline Core core_of(const Context& context, RegionId region) {
  Core core{region};
  for (const std::uint16_t index : context.places.nodes_in(region, Role::kSwitch)) {
    core.switches.push_back(node_id(Role::kSwitch, index));
  }
  for (std::size_t index = 0; index < context.cluster.aggregators.size(); ++index) {
    const NodeId meter = node_id(Role::kAggregator, index);
    if (context.places.regions_from(context.places.region_of(meter), Role::kSwitch).front() == region) {
      core.meters.push_back(meter);
    }
  }
  return core;
}

/// Those that can flag a flood, nearest to this node first. So a region with no meter is served by the nearest with
/// one.
inline std::vector<Core> cores_near(const Context& context) {
  std::vector<Core> cores;
  for (const RegionId region : context.places.regions_from(context.places.region_of(context.self), Role::kSwitch)) {
    if (Core core = core_of(context, region); !core.meters.empty() || context.cluster.aggregators.empty()) {
      cores.push_back(std::move(core));
    }
  }
  return cores;
}

}  // namespace tallycast
