// Which nodes were faulted or catching up, and when. It comes from the faults made, never from the system's opinion.
#pragma once

#include <bitset>
#include <map>
#include <vector>

#include "bench/judge/evidence.hpp"

namespace tallycast::bench {

struct CatchUp {
  NodeId node;
  Duration healed{};
  /// kNever if it had not served by the end.
  Duration took{};
};

class Timeline {
 public:
  Timeline(const ClusterShape& cluster, const Evidence& evidence);

  /// Whether the node was faulted or catching up at any time from `begin` to `end`.
  [[nodiscard]] bool down(NodeId node, Duration begin, Duration end) const;
  /// The same, for faults that keep a node from sending.
  [[nodiscard]] bool muted(NodeId node, Duration begin, Duration end) const;
  [[nodiscard]] bool faulted_for_good(NodeId node) const;
  /// Whether the shard had at any time no working switch, no two witnesses, or no aggregator where sums are taken.
  [[nodiscard]] bool outage(std::size_t shard, Duration begin, Duration end) const;
  /// By shard.
  [[nodiscard]] const std::vector<std::vector<Interval>>& outages() const { return outages_; }
  /// Whether faults that never end made an outage last to the end.
  [[nodiscard]] bool ends_in_outage(std::size_t shard) const { return ends_in_outage_[shard]; }
  [[nodiscard]] bool ends_in_any_outage() const { return ends_in_outage_.any(); }
  /// Whether every node was up for some `length` on end between `begin` and `end`.
  [[nodiscard]] bool calm(Duration begin, Duration end, Duration length) const;
  [[nodiscard]] const std::vector<CatchUp>& catch_ups() const { return catch_ups_; }

 private:
  void add_outages(const ClusterShape& cluster, std::size_t shard, Role role, std::size_t too_many);

  std::map<NodeId, std::vector<Interval>> down_;
  std::map<NodeId, std::vector<Interval>> muted_;
  std::map<NodeId, Duration> last_healed_;
  std::vector<Interval> all_down_;
  std::vector<std::vector<Interval>> outages_;
  std::vector<CatchUp> catch_ups_;
  std::bitset<kMaxShards> ends_in_outage_;
};

}  // namespace tallycast::bench
