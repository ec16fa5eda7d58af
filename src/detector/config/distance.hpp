// What a cluster's regions mean for those who wait for other nodes, and for whom they ask first.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "detector/config/node_name.hpp"

namespace tallycast::detector {

/// The round trips of a call on a new connection: one each for TCP, for TLS and for the call.
inline constexpr int kTripsInCall = 3;
/// A node turns a caller's first signed call down, to name its run.
inline constexpr int kTripsInFirstCall = 2 * kTripsInCall;

bool has_region(const Cluster& cluster, const std::string& name);

/// Between any two regions, as declared. It is zero in a cluster with none, so a wait that adds it is the same there.
Duration longest_round_trip(const Cluster& cluster);

/// The age up to which distance alone makes totals stale, even while a witness is down. Empty if there are no regions.
std::optional<Duration> usual_age(const Cluster& cluster);

/// Those at one distance keep their order. A `from` that the cluster lacks is taken to be in the first region.
std::vector<NodeName> nearest_first(std::vector<NodeName> nodes, const Cluster& cluster, NodeName from);

}  // namespace tallycast::detector
