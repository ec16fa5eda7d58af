// The shape of a simulated cluster and of its traffic.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "sim/world/capacity.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::sim {

/// Gives one tick of a replica's ordinary traffic to `add`, which takes a variable and an entry.
using Background =
    std::function<void(std::uint16_t replica, Time now, const std::function<void(std::uint32_t, const Entry&)>& add)>;

/// Limits on subjects that are not keys, their traffic, and who checks their alerts.
struct Targets {
  /// Takes counts, when they passed, and how many packets each of their samples stands for.
  using Add = std::function<void(const RateTarget&, Counts, Period, std::uint32_t)>;

  std::vector<detector::TargetRule> rules;
  /// Gives what has passed a replica in that period.
  std::function<void(std::uint16_t replica, Period, const Add&)> traffic;
  /// For each alert that starts, is proved, or ends.
  std::function<void(Role, std::uint16_t, const detector::Alert&)> on_alert;
};

/// A cluster this small may have rings and logs that hold only a few updates.
inline constexpr std::size_t kFewReplicas = 16;

/// With this many subscribers and no aggregators, a few of them meter for all.
inline constexpr std::size_t kPooledReplicas = 66;

struct Plan {
  std::uint64_t seed = 1;
  Cluster cluster;
  /// For each replica, as in ReplicaOptions.
  std::vector<std::optional<std::vector<Topic>>> topics;
  Background background;
  /// By variable: how many keys it comes to have, if the variables grow or more are added.
  std::vector<std::uint32_t> last_keys;
  /// Replicas also call publish(), several times in some ticks.
  bool makes_calls = false;
  /// The detector's, on the first variable.
  Duration window = 20ms;
  double threshold_gbps = 1;
  /// If not empty, the sum of these keys has the same limit as each key.
  std::vector<Key> summed;
  Targets targets;
  /// By key: ordinary traffic may come near the threshold, so a flag proves nothing. May be empty.
  std::vector<bool> popular;
  /// Each node lies at most this far, one way, from the middle of the network.
  Duration radius = 100us;
  Duration longest_sync = 1ms;
  /// Datagrams that wait for a process beyond this many are lost.
  std::size_t socket_room = 4096;
  /// Reading totals makes a node finish its lazy merging, so some runs seldom do.
  unsigned inspections_per_read = 1;
  /// Without one, code takes no time, and links and disks carry any amount.
  std::optional<Capacity> capacity;
};

/// Two switches and full subscribers of one variable of 64 keys, with no traffic.
Plan small_plan(std::size_t replicas);

/// Keys of the first variable below this get no ordinary traffic from random_background, and so are free for floods.
inline constexpr std::uint32_t kFloodKeys = 8;

/// The keys that are free for floods, in turn. With several shards, every other one is from the end of the variable,
/// where as many are free.
Key flood_key(const Plan& plan, std::uint32_t nth);
/// Draws one of a variable's keys that is not among the `reserved` which are free for floods.
Key draw_ordinary_key(Dice& dice, std::uint32_t keys, std::uint32_t reserved, std::uint8_t shards);

/// Up to `most` entries a tick. Those of the first variable are far below the threshold, and others' may be huge.
Background random_background(const Plan& plan, std::size_t most);

/// The seed picks the cluster's size and limits. With `replicas` zero, it picks a few.
Plan draw_plan(std::uint64_t seed, std::size_t replicas);

/// Divides the first variable among up to five shards, each with as many witnesses and registers as the plan had. Give
/// the plan its subscriptions, traffic and aggregators afterwards.
Plan with_shards(Plan plan, std::uint8_t shards);

/// Adds traffic that reaches ever higher keys, and two more variables. Each replica comes to them at its own pace.
Plan with_growth(Plan plan);

/// Adds aggregators, and makes every replica take sums.
Plan with_sums(Plan plan, std::size_t aggregators);
/// Adds one to three aggregators, and makes all or most replicas take sums.
Plan draw_sums(Plan plan);

}  // namespace tallycast::sim
