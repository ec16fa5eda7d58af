// The cluster as the fast lane sees it.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "protocol/base/clock_line.hpp"
#include "tallycast/cluster.hpp"
#include "tallycast/node.hpp"

namespace tallycast {

/// The fast lane has no shards and no witnesses. Every aggregator meters all keys, and goes by its place in the file.
inline Cluster fast_view(Cluster whole) {
  whole.shards = 1;
  whole.witnesses.clear();
  return whole;
}

/// Without aggregators every subscriber takes every signal, which past this many costs twice what their updates do.
inline constexpr std::ptrdiff_t kMostOwnMeters = 64;

/// What to tell the operator of such a cluster, or nothing.
inline std::optional<std::string> advice_on_meters(const Cluster& cluster) {
  const auto meters =
      std::ranges::count_if(cluster.replicas, [](const NodeSpec& one) { return one.serves_peers && !one.retired; });
  if (!cluster.aggregators.empty() || meters <= kMostOwnMeters) {
    return std::nullopt;
  }
  return "The cluster has no aggregators, so each of its " + std::to_string(meters) +
         " subscribers meters every signal, which can overload the switches. Past " + std::to_string(kMostOwnMeters) +
         ", add three [[aggregator]] sections to the cluster file and restart every node. Replicas can still take "
         "updates.";
}

/// For a node of a cluster with regions. `is_wrong` if its switches contradict the host's clock.
inline void add_clock_problem(NodeStatus& status, const HostClock& host, bool is_wrong = false) {
  if (!host.synchronised || is_wrong) {
    status.problems.push_back(
        std::string(host.synchronised ? "This host's clock is called synchronised, but its switches contradict it"
                                      : "This host's clock is not synchronised") +
        ", so it takes the time from other nodes, and its traffic may count for less. A cluster with regions needs "
        "chrony or ntpd to keep every host within 1 ms.");
  }
}

}  // namespace tallycast
