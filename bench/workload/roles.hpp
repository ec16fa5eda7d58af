// Which nodes a scenario has, what each replica subscribes to, and which nodes each fault strikes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/workload/scenario.hpp"

namespace tallycast::bench {

struct NodeId {
  Role role{};
  std::uint16_t id = 0;
  friend auto operator<=>(const NodeId&, const NodeId&) = default;
};

/// Such as "witness 2".
std::string name_of(NodeId node);

/// Switches, leaves, witnesses, replicas, then aggregators. An absent number counts as none.
std::vector<NodeId> nodes_of(const ClusterShape& cluster);

/// Which shard has each key, worked out apart from the library.
class ShardKeys {
 public:
  explicit ShardKeys(const ClusterShape& cluster);

  [[nodiscard]] std::uint8_t of(Key key) const {
    std::uint8_t shard = 0;
    for (const Key first : firsts_) {
      shard += key >= first ? 1 : 0;
    }
    return shard;
  }

 private:
  /// The first key of each shard after shard 0.
  std::vector<Key> firsts_;
};

/// What the scenario's network does to the datagrams that a node receives.
Impairment impairment_of(const Scenario& scenario, NodeId node);

/// By how much a node's synchronised clock is ahead, in all its lives.
Duration clock_offset_of(const Scenario& scenario, NodeId node);

enum class Subscription : std::uint8_t { kNone, kRates, kHalf, kAll };

/// Subscribers are spread evenly over the replicas, so that their own traffic is typical.
Subscription subscription_of(const ClusterShape& cluster, std::uint16_t replica);

/// Whether a replica takes a topic. Half of an odd number of topics is rounded up.
bool takes_topic(const Scenario& scenario, std::uint16_t replica, Topic topic);
bool takes_key(const Scenario& scenario, std::uint16_t replica, Key key);
/// Whether a replica must flag a flood on a key.
bool detects_key(const Scenario& scenario, std::uint16_t replica, Key key);

/// In the form of ReplicaOptions::topics.
std::optional<std::vector<Topic>> topics_of(const Scenario& scenario, std::uint16_t replica);

/// One occurrence of a fault. Times count from the start of the run.
struct Fault {
  Duration begin{};
  /// Absent: for good.
  std::optional<Duration> end;
  Harm harm = Harm::kKill;
  Disk disk = Disk::kKept;
  /// For a cut, those of its region, which count as up. A lengthening has none.
  std::vector<NodeId> nodes;
  /// Only for a throttle.
  double datagrams_per_s = 0;
};

/// Every fault that finishes within the run, in order of `begin`. Each role's nodes are struck in turn, passing over
/// those under another fault while there are others. Switches start with number 0, which carries the traffic.
std::vector<Fault> plan_faults(const Scenario& scenario);

}  // namespace tallycast::bench
