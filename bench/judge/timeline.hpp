// Which nodes were faulted or catching up, and when. It comes from the faults made, never from the system's opinion.
#pragma once

#include <bitset>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "bench/judge/evidence.hpp"

namespace tallycast::bench {

struct CatchUp {
  NodeId node;
  Duration healed{};
  /// kNever if it had not served by the end.
  Duration took{};
};

/// The times at which at least `too_many` of the intervals ran at once.
std::vector<Interval> together(std::span<const Interval> intervals, std::size_t too_many);

/// A node *works* again as soon as it is resumed or healed. Only after a kill does that wait until it serves.
class Timeline {
 public:
  Timeline(const Brief& brief, const RunEvidence& evidence);

  /// Whether the node was faulted or catching up at any time from `begin` to `end`.
  [[nodiscard]] bool down(NodeId node, Duration begin, Duration end) const;
  /// The same, for not working.
  [[nodiscard]] bool stopped(NodeId node, Duration begin, Duration end) const;
  /// The same, for faults that keep a node from sending.
  [[nodiscard]] bool muted(NodeId node, Duration begin, Duration end) const;
  [[nodiscard]] bool faulted_for_good(NodeId node) const;
  /// Whether the shard had at any time no working switch, or aggregators and none that worked.
  [[nodiscard]] bool blind(std::size_t shard, Duration begin, Duration end) const;
  /// The end of the first `length` after `from` in which the subscriber was up, no replica muted, no shard blind, and
  /// no region cut off.
  [[nodiscard]] Duration first_clear_view(NodeId subscriber, Duration from, Duration length) const;
  /// When a pause, a throttle or a cut ended, or faults ceased to hold all switches, all aggregators or two witnesses.
  [[nodiscard]] const std::vector<Duration>& reliefs() const { return reliefs_; }
  /// Whether faults that never end keep the shard's totals from coming to rest.
  [[nodiscard]] bool ends_in_outage(std::size_t shard) const { return ends_in_outage_[shard]; }
  [[nodiscard]] bool ends_in_any_outage() const { return ends_in_outage_.any(); }
  /// Whether every node was up, and none throttled, all the time from `begin` to `end`.
  [[nodiscard]] bool calm(Duration begin, Duration end) const;
  [[nodiscard]] const std::vector<CatchUp>& catch_ups() const { return catch_ups_; }

 private:
  using Intervals = std::map<NodeId, std::vector<Interval>>;

  /// By node, each time that it began to serve.
  using Served = std::map<NodeId, std::set<Duration>>;

  void add_spells(const RunEvidence& evidence, Served& served);
  void add_cut(const Fault& cut, Served& served);
  void add_outages(std::size_t shard, Role role, std::size_t too_many);

  Intervals faulted_;
  Intervals stopped_;
  Intervals muted_;
  Intervals down_;
  std::vector<Interval> disturbed_;
  std::vector<Interval> cuts_;
  /// Cuts that never heal keep these from the witnesses.
  std::set<NodeId> stranded_;
  /// By shard.
  std::vector<std::vector<Interval>> blind_;
  std::vector<Duration> reliefs_;
  std::vector<CatchUp> catch_ups_;
  std::bitset<kMaxShards> ends_in_outage_;
};

}  // namespace tallycast::bench
