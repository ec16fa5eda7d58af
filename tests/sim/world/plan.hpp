// The shape of a simulated cluster and of its traffic.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "sim/world/capacity.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::sim {

/// Gives one tick of a replica's ordinary traffic to `add`, which takes a variable and an entry.
using Background =
    std::function<void(std::uint16_t replica, Time now, const std::function<void(std::uint32_t, const Entry&)>& add)>;

struct Plan {
  std::uint64_t seed = 1;
  Cluster cluster;
  /// For each replica, as in ReplicaOptions.
  std::vector<std::optional<std::vector<Topic>>> topics;
  Background background;
  /// The detector's, on the first variable.
  Duration window = 20ms;
  double threshold_gbps = 1;
  /// By key: ordinary traffic may come near the threshold, so a flag proves nothing. May be empty.
  std::vector<bool> popular;
  /// Each node lies at most this far, one way, from the middle of the network.
  Duration radius = 100us;
  Duration longest_sync = 1ms;
  /// Datagrams that wait for a process beyond this many are lost.
  std::size_t socket_room = 4096;
  /// Reading totals makes a node finish its lazy merging, so some runs seldom do.
  unsigned inspections_per_read = 1;
  std::size_t spool_bytes = std::size_t{32} << 10U;
  /// Without one, code takes no time, and links and disks carry any amount.
  std::optional<Capacity> capacity;
};

/// Two switches and full subscribers of one variable of 64 keys, with no traffic.
Plan small_plan(std::size_t replicas);

/// Keys of the first variable below this get no ordinary traffic from random_background, and so are free for floods.
inline constexpr std::uint32_t kFloodKeys = 8;

/// Up to `most` entries a tick. Those of the first variable are far below the threshold, and others' may be huge.
Background random_background(const Plan& plan, std::size_t most);

/// The seed picks the cluster's size and limits. With `replicas` zero, it picks a few.
Plan draw_plan(std::uint64_t seed, std::size_t replicas);

/// Adds aggregators, and makes every replica take sums.
Plan with_sums(Plan plan, std::size_t aggregators);
/// Adds one to three aggregators, and makes all or most replicas take sums.
Plan draw_sums(Plan plan);

}  // namespace tallycast::sim
